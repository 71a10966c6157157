package io.wharf.storage.parquet;

import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;

/** Reads and writes Parquet files with DuckDB. */
final class DuckDbOracle implements AutoCloseable {
  private final Connection connection;

  DuckDbOracle() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("threads", "2");
    settings.setProperty("autoinstall_known_extensions", "false");
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    execute("SET TimeZone = 'UTC'");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<Value> readColumn(Path path, String name, Type type) throws SQLException {
    String expression =
        switch (type.kind()) {
          case BOOLEAN -> "\"%s\"::INTEGER";
          case DATE -> "\"%s\" - DATE '1970-01-01'";
          case TIME, TIMESTAMP, TIMESTAMPTZ -> "epoch_us(\"%s\")";
          // DuckDB does not read a legacy timestamp as an instant.
          case JSONB -> "replace(to_json(\"%s\"), '+00', '')";
          case DECIMAL, UUID -> "\"%s\"::VARCHAR";
          default -> "\"%s\"";
        };
    List<Value> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT %s FROM read_parquet('%s')".formatted(expression.formatted(name), path))) {
      while (rows.next()) {
        values.add(rows.getObject(1) == null ? Value.NULL : getValue(rows, type));
      }
    }
    return values;
  }

  private static Value getValue(ResultSet row, Type type) throws SQLException {
    return switch (type.kind()) {
      case REAL -> new Value.DoubleValue(row.getFloat(1));
      case DOUBLE -> new Value.DoubleValue(row.getDouble(1));
      case DECIMAL ->
          RandomTable.toDecimal(
              type, new BigDecimal(row.getString(1)).setScale(type.scale()).unscaledValue());
      case JSONB -> new TextCodec(ZoneOffset.UTC).parse(type, row.getString(1));
      case TEXT -> Value.of(row.getString(1));
      case BYTEA -> new Value.BytesValue(row.getBytes(1));
      case UUID -> {
        UUID id = UUID.fromString(row.getString(1));
        yield new Value.Int128Value(id.getMostSignificantBits(), id.getLeastSignificantBits());
      }
      case INTERVAL -> {
        ByteBuffer bytes = ByteBuffer.wrap(row.getBytes(1));
        yield new Value.Int128Value(bytes.getLong(), bytes.getLong());
      }
      default -> Value.of(row.getLong(1));
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
