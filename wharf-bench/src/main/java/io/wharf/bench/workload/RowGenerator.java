package io.wharf.bench.workload;

import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates the initial rows of a dataset's tables, file by file. */
record RowGenerator(Dataset dataset) {
  /** Up to this many shipments, each other table has one file. */
  private static final long MAX_UNSPLIT_ROW_COUNT = 400_000_000;

  /** Beyond that, it has one file for each this many shipments. */
  private static final long SHIPMENTS_PER_SIDE_FILE = 20_000_000;

  interface RowSink {
    void acceptRow(List<? extends @Nullable Object> values) throws SQLException;
  }

  int getFileCount(Table table) {
    return switch (table) {
      case SHIPMENTS -> dataset.fileCount();
      case HUBS -> 1;
      case CUSTOMERS, CORRECTIONS, SCATTERED_CORRECTIONS ->
          dataset.rowCount() <= MAX_UNSPLIT_ROW_COUNT
              ? 1
              : Math.toIntExact(dataset.rowCount() / SHIPMENTS_PER_SIDE_FILE);
    };
  }

  void generateRows(Table table, int fileIndex, RowSink sink) throws SQLException {
    switch (table) {
      case SHIPMENTS -> generateShipments(fileIndex, sink);
      case HUBS -> generateHubs(sink);
      case CUSTOMERS -> generateCustomers(fileIndex, sink);
      case CORRECTIONS -> generateCorrections(Corrections.RECENT, fileIndex, sink);
      case SCATTERED_CORRECTIONS -> generateCorrections(Corrections.SCATTERED, fileIndex, sink);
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

  private void generateShipments(int fileIndex, RowSink sink) throws SQLException {
    Shipment row = new Shipment(dataset);
    long endId = getFirstIdOfFile(fileIndex + 1);
    for (long id = getFirstIdOfFile(fileIndex); id < endId; id++) {
      sink.acceptRow(row.reset(id).getValues());
    }
  }

  private void generateCorrections(Corrections corrections, int fileIndex, RowSink sink)
      throws SQLException {
    Shipment row = new Shipment(dataset);
    int fileCount = getFileCount(Table.CORRECTIONS);
    for (long id = fileIndex + 1L; id <= 2 * dataset.rowCount(); id += fileCount) {
      Action action = dataset.getAction(id, corrections);
      if (action != Action.NONE) {
        row.reset(id).applyCorrection();
        List<@Nullable Object> values = new ArrayList<>(row.getValues());
        values.add(action.name().substring(0, 1));
        sink.acceptRow(values);
      }
    }
  }

  private static void generateHubs(RowSink sink) throws SQLException {
    for (int hub = 1; hub <= Dataset.HUB_COUNT; hub++) {
      sink.acceptRow(List.of(hub, "Hub " + hub, "REGION_" + Dataset.getRegion(hub)));
    }
  }

  private void generateCustomers(int fileIndex, RowSink sink) throws SQLException {
    int fileCount = getFileCount(Table.CUSTOMERS);
    long first = fileIndex * dataset.getCustomerCount() / fileCount + 1;
    long last = (fileIndex + 1L) * dataset.getCustomerCount() / fileCount;
    for (long customer = first; customer <= last; customer++) {
      sink.acceptRow(
          List.of(
              dataset.getCustomerId(customer),
              "Customer " + customer,
              "SEGMENT_" + dataset.getSegment(customer)));
    }
  }
}
