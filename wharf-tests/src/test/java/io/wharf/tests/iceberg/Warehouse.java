package io.wharf.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.PartitionUtil;

/** A cluster that is written through one coordinator, and read through the other's catalog. */
final class Warehouse implements AutoCloseable {
  final TestCluster cluster;
  final RESTCatalog catalog = new RESTCatalog();
  private final Connection connection;

  Warehouse(Path directory) throws SQLException {
    cluster = TestCluster.start(directory, 2, 1);
    connection = cluster.connect(0);
    catalog.setConf(new Configuration());
    // The client retries a refusal, by default for 30 seconds.
    catalog.initialize("wharf", Map.of("uri", getCatalogUri(), "rest.client.max-retries", "1"));
  }

  /** Runs {@code sql} in DuckDB, whose Parquet files have no field ids by default. */
  static void executeInDuckDb(String sql) throws SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a script of {@code resources/iceberg} with PyIceberg and pyarrow, and expects success. */
  static void runPython(String scriptName, String... arguments)
      throws IOException, InterruptedException {
    Path scripts =
        Path.of(System.getProperty("wharf.root"), "wharf-tests/src/test/resources/iceberg");
    List<String> command =
        new ArrayList<>(
            List.of(System.getProperty("wharf.python"), scripts.resolve(scriptName).toString()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String log = process.inputReader().lines().collect(Collectors.joining("\n"));
    assertThat(process.waitFor()).as(log).isZero();
  }

  String getCatalogUri() {
    return cluster.getHttpUrl(1) + "/iceberg";
  }

  /** Runs each statement in its own transaction. */
  void execute(String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns the values of the first row, separated by spaces. */
  String queryRow(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      StringJoiner values = new StringJoiner(" ");
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        values.add(rows.getString(i));
      }
      return values.toString();
    }
  }

  void assertRefused(String sql, String sqlState) {
    assertThatThrownBy(() -> execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState));
  }

  Table loadTable(String tableName) {
    return catalog.loadTable(TableIdentifier.of("public", tableName));
  }

  /** Asserts that the library reads the table's rows through the catalog. */
  void assertPublished(String tableName) throws IOException, SQLException {
    Table table = loadTable(tableName);
    assertSameRows(table, table.schema(), Expressions.alwaysTrue(), tableName);
  }

  /** Returns, by the value of column {@code id}, the published row id and sequence number. */
  Map<Object, List<Object>> readLineage(String tableName) throws IOException {
    Table table = loadTable(tableName);
    Map<Object, List<Object>> lineage = new HashMap<>();
    try (var records =
        IcebergGenerics.read(table)
            .project(MetadataColumns.schemaWithRowLineage(table.schema()))
            .build()) {
      records.forEach(
          row ->
              lineage.put(
                  row.getField("id"),
                  List.of(row.getField("_row_id"), row.getField("_last_updated_sequence_number"))));
    }
    return lineage;
  }

  /**
   * Asserts that the rows of {@code table} that match {@code filter} are those of a FROM clause.
   */
  void assertSameRows(Table table, Schema schema, Expression filter, String from)
      throws IOException, SQLException {
    String columns =
        schema.columns().stream()
            .map(Types.NestedField::name)
            .collect(Collectors.joining("\", \"", "\"", "\""));
    List<String> wharfRows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT " + columns + " FROM " + from)) {
      while (rows.next()) {
        List<Object> values = new ArrayList<>();
        for (Types.NestedField field : schema.columns()) {
          values.add(readValue(rows, field));
        }
        wharfRows.add(formatRow(values));
      }
    }
    assertThat(wharfRows.stream().sorted().toList())
        .isNotEmpty()
        .isEqualTo(readRows(table, schema, filter));
  }

  static List<String> readRows(Table table, Schema schema, Expression filter) throws IOException {
    List<String> rows = new ArrayList<>();
    try (var records = readRecords(table, schema, filter)) {
      for (Record row : records) {
        rows.add(
            formatRow(schema.columns().stream().map(field -> row.getField(field.name())).toList()));
      }
    }
    return rows.stream().sorted().toList();
  }

  /** {@code IcebergGenerics} ignores name mappings, so it is used only for tables without one. */
  private static CloseableIterable<Record> readRecords(
      Table table, Schema schema, Expression filter) {
    String mapping = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping == null) {
      return IcebergGenerics.read(table).project(schema).where(filter).build();
    }
    return CloseableIterable.concat(
        CloseableIterable.transform(
            table.newScan().planFiles(),
            task -> {
              GenericDeleteFilter deletes =
                  new GenericDeleteFilter(table.io(), task, table.schema(), schema);
              Map<Integer, ?> constants =
                  PartitionUtil.constantsMap(task, IdentityPartitionConverters::convertConstant);
              return deletes.filter(
                  Parquet.read(table.io().newInputFile(task.file()))
                      .project(deletes.requiredSchema())
                      .withNameMapping(NameMappingParser.fromJson(mapping))
                      .createReaderFunc(
                          fileSchema ->
                              GenericParquetReaders.buildReader(
                                  deletes.requiredSchema(), fileSchema, constants))
                      .build());
            }));
  }

  private static String formatRow(List<Object> values) {
    return Arrays.deepToString(
        values.stream()
            .map(
                value -> value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value)
            .toArray());
  }

  private static Object readValue(ResultSet rows, Types.NestedField field) throws SQLException {
    return switch (field.type()) {
      case Types.DateType _ -> rows.getObject(field.name(), LocalDate.class);
      case Types.TimeType _ -> rows.getObject(field.name(), LocalTime.class);
      case Types.TimestampType type when type.shouldAdjustToUTC() ->
          rows.getObject(field.name(), OffsetDateTime.class);
      case Types.TimestampType _ -> rows.getObject(field.name(), LocalDateTime.class);
      default -> rows.getObject(field.name());
    };
  }

  @Override
  public void close() throws IOException, SQLException {
    try (cluster;
        connection) {
      catalog.close();
    }
  }
}
