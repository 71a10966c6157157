package io.wharf.table.commit;

import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.table.Change;
import io.wharf.table.ScanRead;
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

  /**
   * Rows of one file.
   *
   * @param positions null for all rows
   */
  record FileRows(DataFile file, @Nullable DeletedSet positions) {}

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
      if (file.rowCount() > 0 && read.mayMatch(file)) {
        rows.add(new FileRows(file, null));
      }
    }
    if (markedFiles != null) {
      for (Map.Entry<Long, DeletedSet> markers : write.markers().entrySet()) {
        DataFile file = markedFiles.apply(markers.getKey());
        if (file != null && markers.getValue().cardinality() > 0 && read.mayMatch(file)) {
          rows.add(new FileRows(file, markers.getValue()));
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
        DeletedSet positions = rows.positions();
        cost +=
            FILE_COST_ROWS + (positions == null ? rows.file().rowCount() : positions.cardinality());
      }
    }
    return cost;
  }
}
