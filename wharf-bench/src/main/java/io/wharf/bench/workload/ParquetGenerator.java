package io.wharf.bench.workload;

import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Writes a dataset as zstd Parquet files. A directory is reused only if it was completed. */
public final class ParquetGenerator {
  /** Increase this when a generated value changes. */
  private static final int FORMAT_VERSION = 1;

  private final Dataset dataset;
  private final Path directory;

  private interface RowSource {
    void appendRows(int fileIndex, DuckDBAppender appender) throws SQLException;
  }

  private ParquetGenerator(Dataset dataset, Path directory) {
    this.dataset = dataset;
    this.directory = directory;
  }

  /** Returns the dataset's absolute directory under {@code dataDirectory}, generated if absent. */
  public static Path generate(Dataset dataset, Path dataDirectory) throws IOException {
    String name =
        "v%d-seed%d-rows%d-files%d"
            .formatted(FORMAT_VERSION, dataset.seed(), dataset.rowCount(), dataset.fileCount());
    Path directory = dataDirectory.toAbsolutePath().normalize().resolve(name);
    Path marker = directory.resolve("complete");
    if (!Files.exists(marker)) {
      for (Table table : Table.values()) {
        Files.createDirectories(directory.resolve(table.getName()));
      }
      new ParquetGenerator(dataset, directory).writeTables();
      Files.writeString(marker, "");
    }
    return directory;
  }

  private void writeTables() {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> writeFiles(Table.HUBS, 0, 1, (_, appender) -> appendHubs(appender)));
    tasks.add(() -> writeFiles(Table.CUSTOMERS, 0, 1, (_, appender) -> appendCustomers(appender)));
    tasks.add(
        () ->
            writeFiles(
                Table.CORRECTIONS,
                0,
                1,
                (_, appender) -> appendCorrections(Corrections.RECENT, appender)));
    tasks.add(
        () ->
            writeFiles(
                Table.SCATTERED_CORRECTIONS,
                0,
                1,
                (_, appender) -> appendCorrections(Corrections.SCATTERED, appender)));
    int fileCount = dataset.fileCount();
    int filesPerTask = Math.ceilDiv(fileCount, 4 * Runtime.getRuntime().availableProcessors());
    IntStream.iterate(0, first -> first < fileCount, first -> first + filesPerTask)
        .forEach(
            first ->
                tasks.add(
                    () ->
                        writeFiles(
                            Table.SHIPMENTS,
                            first,
                            Math.min(first + filesPerTask, fileCount),
                            this::appendShipments)));
    tasks.parallelStream().forEach(Runnable::run);
  }

  private void writeFiles(Table table, int firstIndex, int endIndex, RowSource source) {
    boolean isShuffled = table == Table.CORRECTIONS || table == Table.SCATTERED_CORRECTIONS;
    try (DuckDBConnection connection =
            (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:;threads=1");
        Statement statement = connection.createStatement()) {
      for (int index = firstIndex; index < endIndex; index++) {
        statement.execute("CREATE OR REPLACE TABLE staged (" + table.getColumnDefinitions() + ")");
        try (DuckDBAppender appender = connection.createAppender("main", "staged")) {
          source.appendRows(index, appender);
          appender.flush();
        }
        Path file = directory.resolve(table.getName(), Dataset.padWithZeros(index, 7) + ".parquet");
        statement.execute(
            "COPY (FROM staged %s) TO '%s' (COMPRESSION zstd)"
                .formatted(
                    isShuffled ? "ORDER BY tracking_number" : "",
                    file.toString().replace("'", "''")));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(
          "cannot write table %s in %s: %s".formatted(table.getName(), directory, e.getMessage()),
          e);
    }
  }

  /** Given at least one file per day, no file spans two days. */
  private long getFirstIdOfFile(int fileIndex) {
    long fileCount = dataset.fileCount();
    if (fileCount < Dataset.DAY_COUNT || fileIndex == fileCount) {
      return fileIndex * dataset.rowCount() / fileCount + 1;
    }
    int day = (int) ((long) fileIndex * Dataset.DAY_COUNT / fileCount);
    long firstFile = Math.ceilDiv(day * fileCount, Dataset.DAY_COUNT);
    long endFile = Math.ceilDiv((day + 1) * fileCount, Dataset.DAY_COUNT);
    long dayRowCount = dataset.getFirstId(day + 1) - dataset.getFirstId(day);
    return dataset.getFirstId(day) + (fileIndex - firstFile) * dayRowCount / (endFile - firstFile);
  }

  private void appendShipments(int fileIndex, DuckDBAppender appender) throws SQLException {
    Shipment row = new Shipment(dataset);
    long endId = getFirstIdOfFile(fileIndex + 1);
    for (long id = getFirstIdOfFile(fileIndex); id < endId; id++) {
      appendRow(appender, row.reset(id).getValues());
    }
  }

  private void appendCorrections(Corrections corrections, DuckDBAppender appender)
      throws SQLException {
    Shipment row = new Shipment(dataset);
    for (long id = 1; id <= 2 * dataset.rowCount(); id++) {
      Action action = dataset.getAction(id, corrections);
      if (action != Action.NONE) {
        row.reset(id).applyCorrection();
        List<@Nullable Object> values = new ArrayList<>(row.getValues());
        values.add(action.name().substring(0, 1));
        appendRow(appender, values);
      }
    }
  }

  private static void appendHubs(DuckDBAppender appender) throws SQLException {
    for (int hub = 1; hub <= Dataset.HUB_COUNT; hub++) {
      appendRow(appender, List.of(hub, "Hub " + hub, "REGION_" + Dataset.getRegion(hub)));
    }
  }

  private void appendCustomers(DuckDBAppender appender) throws SQLException {
    for (long customer = 1; customer <= dataset.getCustomerCount(); customer++) {
      appendRow(
          appender,
          List.of(customer, "Customer " + customer, "SEGMENT_" + dataset.getSegment(customer)));
    }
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
