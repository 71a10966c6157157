package io.wharf.table.commit;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.format.PackedStatistics;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A question that statistics and bitmaps leave open: does any of these rows match {@code read}?
 *
 * @param otherId the committed statement that changed the rows, or the owner of the read
 * @param rows never empty
 */
record RowCheck(ScanRead read, UUID otherId, List<FileRows> rows) {
  /** Opening a file costs about as much as testing this many rows. */
  private static final int FILE_COST_ROWS = 1000;

  /** The most stored files that a small write is expected to bring into one check. */
  private static final int MAX_SMALL_WRITE_FILE_COUNT = 4;

  /**
   * Rows of one file.
   *
   * @param positions null for all rows
   */
  record FileRows(DataFile file, @Nullable DeletionVector positions) {}

  /**
   * Adds a check for the rows of {@code write} that may match {@code read}, if there are any.
   *
   * @param markedFiles finds the files whose removed rows count; it returns null for the others
   */
  static void collect(
      ScanRead read,
      UUID otherId,
      Change.WriteRows write,
      @Nullable LongFunction<@Nullable DataFile> markedFiles,
      List<RowCheck> checks) {
    List<FileRows> rows = new ArrayList<>();
    for (DataFile file : write.addedFiles()) {
      if (file.rowCount() > 0 && mayMatch(read, file)) {
        rows.add(new FileRows(file, null));
      }
    }
    if (markedFiles != null) {
      for (Map.Entry<Long, DeletionVector> positionDeletes : write.positionDeletes().entrySet()) {
        DataFile file = markedFiles.apply(positionDeletes.getKey());
        if (file != null && positionDeletes.getValue().cardinality() > 0 && mayMatch(read, file)) {
          rows.add(new FileRows(file, positionDeletes.getValue()));
        }
      }
    }
    if (!rows.isEmpty()) {
      checks.add(new RowCheck(read, otherId, rows));
    }
  }

  /** Estimates the cost of {@code checks} as a number of rows. */
  static long estimateCost(List<RowCheck> checks) {
    long cost = 0;
    for (RowCheck check : checks) {
      for (FileRows rows : check.rows) {
        DeletionVector positions = rows.positions();
        cost +=
            FILE_COST_ROWS + (positions == null ? rows.file().rowCount() : positions.cardinality());
      }
    }
    return cost;
  }

  /** Returns whether one of {@code checks} may have to wait for the store or for a worker. */
  static boolean readsStore(List<RowCheck> checks) {
    return checks.stream().anyMatch(check -> check.hasStoredKeys() || check.countStoredFiles() > 0);
  }

  /**
   * Returns whether one of {@code checks} has the keys or the files of a bulk change. Those are new
   * to the caches, so it probably takes several requests to the store in sequence.
   */
  static boolean involvesBulkChange(List<RowCheck> checks) {
    return checks.stream()
        .anyMatch(
            check ->
                check.hasStoredKeys() || check.countStoredFiles() > MAX_SMALL_WRITE_FILE_COUNT);
  }

  private boolean hasStoredKeys() {
    return !read.objectNames().isEmpty();
  }

  private long countStoredFiles() {
    return rows.stream().filter(fileRows -> fileRows.file().inlineContent() == null).count();
  }

  /** Returns false only if the statistics of {@code file} exclude all of its rows. */
  private static boolean mayMatch(ScanRead read, DataFile file) {
    for (Map.Entry<Integer, Domain> entry : read.domains().entrySet()) {
      if (entry.getValue().ranges().isEmpty() && !entry.getValue().nullAllowed()) {
        return false;
      }
      ColumnStatistics statistics =
          PackedStatistics.find(file, entry.getKey(), entry.getValue().type().getPhysicalType());
      if (statistics != null && !entry.getValue().mayOverlap(statistics, file.rowCount())) {
        return false;
      }
    }
    return true;
  }
}
