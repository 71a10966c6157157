package io.wharf.bench.workload;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Writes a dataset as zstd Parquet files. A directory is reused only if it was completed. */
public final class ParquetGenerator {
  /** Increase this when a generated value changes. */
  private static final int FORMAT_VERSION = 1;

  private final RowGenerator generator;
  private final Path directory;

  private record OutputFile(Table table, int index) {}

  private ParquetGenerator(Dataset dataset, Path dataDirectory) {
    this.generator = new RowGenerator(dataset);
    this.directory = dataDirectory.toAbsolutePath().normalize().resolve(getDirectoryName(dataset));
  }

  public static String getDirectoryName(Dataset dataset) {
    return "v%d-seed%d-rows%d-files%d"
            .formatted(FORMAT_VERSION, dataset.seed(), dataset.rowCount(), dataset.fileCount())
        + (dataset.correctionFraction() == Dataset.DEFAULT_CORRECTION_FRACTION
            ? ""
            : "-corrections" + Math.round(dataset.correctionFraction() * dataset.rowCount()))
        + (dataset.hasSparseCustomerIds() ? "-sparse" : "");
  }

  /** Returns the dataset's absolute directory under {@code dataDirectory}, generated if absent. */
  public static Path generate(Dataset dataset, Path dataDirectory) throws IOException {
    ParquetGenerator generator = new ParquetGenerator(dataset, dataDirectory);
    Path marker = generator.directory.resolve("complete");
    if (!Files.exists(marker)) {
      generator.writeShard(0, 1, _ -> {});
      Files.writeString(marker, "");
    }
    return generator.directory;
  }

  /**
   * Writes one of {@code shardCount} disjoint parts of the dataset's files, and passes each
   * finished file to {@code consumer}, on any thread.
   */
  public static void generateShard(
      Dataset dataset, Path dataDirectory, int shardIndex, int shardCount, Consumer<Path> consumer)
      throws IOException {
    new ParquetGenerator(dataset, dataDirectory).writeShard(shardIndex, shardCount, consumer);
  }

  private void writeShard(int shardIndex, int shardCount, Consumer<Path> consumer)
      throws IOException {
    List<OutputFile> files = new ArrayList<>();
    // The other tables' files take longest, so they start first.
    for (Table table : List.of(Table.values()).reversed()) {
      Files.createDirectories(directory.resolve(table.getName()));
      for (int index = shardIndex; index < generator.getFileCount(table); index += shardCount) {
        files.add(new OutputFile(table, index));
      }
    }
    Queue<OutputFile> queue = new ConcurrentLinkedQueue<>(files);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> writeFiles(queue, consumer));
  }

  private void writeFiles(Queue<OutputFile> queue, Consumer<Path> consumer) {
    try (DuckDBConnection connection = (DuckDBConnection) DuckDb.connect(";threads=1")) {
      for (OutputFile file = queue.poll(); file != null; file = queue.poll()) {
        consumer.accept(writeFile(connection, file.table(), file.index()));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(
          "cannot write the tables in %s: %s".formatted(directory, e.getMessage()), e);
    }
  }

  private Path writeFile(DuckDBConnection connection, Table table, int index) throws SQLException {
    boolean isShuffled = table == Table.CORRECTIONS || table == Table.SCATTERED_CORRECTIONS;
    Path file = directory.resolve(table.getName(), Dataset.padWithZeros(index, 7) + ".parquet");
    try (Statement statement = connection.createStatement()) {
      statement.execute("CREATE OR REPLACE TABLE staged (" + table.getColumnDefinitions() + ")");
      try (DuckDBAppender appender = connection.createAppender("main", "staged")) {
        generator.generateRows(table, index, values -> appendRow(appender, values));
        appender.flush();
      }
      statement.execute(
          "COPY (FROM staged %s) TO '%s' (COMPRESSION zstd)"
              .formatted(
                  isShuffled ? "ORDER BY tracking_number" : "",
                  file.toString().replace("'", "''")));
    }
    return file;
  }

  private static void appendRow(DuckDBAppender appender, List<? extends @Nullable Object> values)
      throws SQLException {
    appender.beginRow();
    for (Object value : values) {
      switch (value) {
        case null -> appender.appendNull();
        case Long number -> appender.append(number.longValue());
        case Integer number -> appender.append(number.intValue());
        case BigDecimal number -> appender.append(number);
        case LocalDate date -> appender.append(date);
        case LocalDateTime timestamp -> appender.append(timestamp);
        default -> appender.append((String) value);
      }
    }
    appender.endRow();
  }
}
