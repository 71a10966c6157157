package io.wharf.bench.suite;

import static java.util.Objects.requireNonNull;

import io.wharf.bench.driver.Dialect;
import io.wharf.bench.workload.DuckDb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The Parquet files of a suite: one subdirectory for each table. Parts may be written concurrently.
 */
public final class SuiteFiles {
  private final Path directory;

  private SuiteFiles(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /**
   * Generates the files unless {@code directory} exists. It appears only when they are complete.
   */
  public static SuiteFiles generateIfAbsent(Suite suite, double scaleFactor, Path directory)
      throws IOException {
    return generateIfAbsent(files -> suite.generateTables(files, scaleFactor), directory);
  }

  public static SuiteFiles generateIfAbsent(Consumer<SuiteFiles> generator, Path directory)
      throws IOException {
    if (!Files.exists(directory)) {
      Path parent = Files.createDirectories(requireNonNull(directory.toAbsolutePath().getParent()));
      Path staging = Files.createTempDirectory(parent, "incomplete-");
      generator.accept(new SuiteFiles(staging));
      Files.move(staging, directory);
    }
    return new SuiteFiles(directory);
  }

  /** Writes the result of a DuckDB query as one part of {@code table}. */
  public void writeQuery(String table, int part, String query) {
    try (Connection duckDb = DuckDb.connect("")) {
      writeQuery(duckDb, table, part, query);
    } catch (SQLException e) {
      throw new IllegalStateException("could not open DuckDB to write table " + table, e);
    }
  }

  /** Writes the result of a query that depends on the macros or tables of {@code duckDb}. */
  public void writeQuery(Connection duckDb, String table, int part, String query) {
    try (Statement statement = duckDb.createStatement()) {
      Path file =
          Files.createDirectories(directory.resolve(table))
              .resolve("part-%03d.parquet".formatted(part));
      statement.execute(
          "COPY (%s) TO %s (FORMAT parquet, COMPRESSION zstd)".formatted(query, quotePath(file)));
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(
          "could not write part %d of table %s: %s".formatted(part, table, e.getMessage()), e);
    }
  }

  /** Writes {@code lines}, whose fields each end in "|", as one part of {@code table}. */
  public void writeLines(
      String table, int part, Map<String, String> typesByColumn, Stream<String> lines) {
    Path textFile = directory.resolve(table + "-" + part + ".txt");
    try {
      try (Writer writer = Files.newBufferedWriter(textFile)) {
        for (Iterator<String> iterator = lines.iterator(); iterator.hasNext(); ) {
          String line = iterator.next();
          writer.write(line, 0, line.length() - 1);
          writer.write('\n');
        }
      }
      String columns =
          typesByColumn.entrySet().stream()
              .map(column -> "'%s': '%s'".formatted(column.getKey(), column.getValue()))
              .collect(Collectors.joining(", "));
      writeQuery(
          table,
          part,
          "FROM read_csv(%s, auto_detect = false, header = false, delim = '|', quote = '', columns = {%s})"
              .formatted(quotePath(textFile), columns));
      Files.delete(textFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<String> listTables() throws IOException {
    try (Stream<Path> tables = Files.list(directory)) {
      return tables.map(table -> String.valueOf(table.getFileName())).sorted().toList();
    }
  }

  /** Replaces the suite's tables. Trino reads the files from {@code local:///import/TABLE}. */
  public void loadTables(Statement statement, Dialect dialect) throws IOException, SQLException {
    loadTables(statement, dialect, Map.of());
  }

  /** Only Wharf takes {@code partitioningByTable}, as the table option {@code partitioning}. */
  public void loadTables(
      Statement statement, Dialect dialect, Map<String, String> partitioningByTable)
      throws IOException, SQLException {
    for (String table : listTables()) {
      String files = quotePath(directory.resolve(table).resolve("*.parquet"));
      statement.execute("DROP TABLE IF EXISTS " + table);
      String options =
          dialect == Dialect.WHARF && partitioningByTable.containsKey(table)
              ? " WITH (partitioning = '%s')".formatted(partitioningByTable.get(table))
              : "";
      String columns = describeColumns(files);
      if (dialect == Dialect.WHARF) {
        columns = columns.replace("STRUCT(", "ROW(").replace(" JSON", " JSONB");
      }
      statement.execute("CREATE TABLE %s (%s)%s".formatted(table, columns, options));
      switch (dialect) {
        case WHARF -> statement.execute("COPY %s FROM %s (FORMAT parquet)".formatted(table, files));
        case DUCKDB ->
            statement.execute(
                "INSERT INTO %s FROM read_parquet(%s); CHECKPOINT".formatted(table, files));
        case TRINO -> {
          statement.execute(
              "ALTER TABLE %1$s EXECUTE add_files(location => 'local:///import/%1$s', format => 'PARQUET')"
                  .formatted(table));
          statement.execute("ANALYZE " + table);
        }
      }
    }
  }

  private static String describeColumns(String files) throws SQLException {
    try (Connection duckDb = DuckDb.connect("");
        Statement statement = duckDb.createStatement()) {
      return Rows.read(statement, "DESCRIBE FROM read_parquet(" + files + ")").stream()
          .map(row -> row.get(0) + " " + row.get(1))
          .collect(Collectors.joining(", "))
          .replace("DOUBLE", "DOUBLE PRECISION");
    }
  }

  private static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }
}
