package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import io.wharf.exec.cache.FileBundle;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.Value;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The columns of a {@link FileBundle}. Loading one column reads all of the bundle's files, so a
 * load also takes the other columns that the scan is likely to need. Not thread-safe.
 */
final class BundleColumns implements ScanColumns {
  private static final Logger LOGGER = LoggerFactory.getLogger(BundleColumns.class);

  /** A scan of more columns loads its outputs only for the bundles that have a matching row. */
  static final int MAX_EAGER_COLUMN_COUNT = 8;

  /** A scan of more columns reads no bundle, since a morsel holds all rows of each column. */
  static final int MAX_COLUMN_COUNT = 32;

  private final TableScan scan;
  private final ScanWorkspace workspace;
  private final FileBundle bundle;
  private final DataFile description;
  private final @Nullable ColumnCursor[] cursors;
  private boolean isPrepared;

  /** {@code description} has the statistics of {@code bundle}. */
  BundleColumns(TableScan scan, ScanWorkspace workspace, FileBundle bundle, DataFile description) {
    this.scan = scan;
    this.workspace = workspace;
    this.bundle = bundle;
    this.description = description;
    cursors = new ColumnCursor[scan.filter.getFields().size()];
  }

  /** Returns false if a file cannot be read, such as one that has left the table. */
  boolean tryOpenAll() {
    try {
      openCursors(IntStream.range(0, cursors.length).toArray());
      return true;
    } catch (WharfException | UncheckedIOException e) {
      LOGGER.debug("cannot open a bundle of files: {}", e.toString());
      return false;
    }
  }

  @Override
  public boolean isCoveredBy(int columnIndex, Domain domain) {
    ColumnStatistics statistics = findStatistics(columnIndex);
    return statistics != null && ScanFilter.covers(domain, statistics, description.rowCount());
  }

  @Override
  public ColumnCursor getCursor(int columnIndex) {
    if (cursors[columnIndex] == null) {
      prepare(new int[] {columnIndex}, description.rowCount());
    }
    return requireNonNull(cursors[columnIndex]);
  }

  @Override
  public void prepare(int[] columnIndexes, int rowCount) {
    if (!isPrepared && cursors.length <= MAX_EAGER_COLUMN_COUNT) {
      openCursors(IntStream.range(0, cursors.length).filter(this::isRead).toArray());
    }
    isPrepared = true;
    openCursors(columnIndexes);
  }

  /** Returns false for a column that is not output, and whose conditions the statistics prove. */
  private boolean isRead(int columnIndex) {
    return Arrays.stream(scan.outputIndexes).anyMatch(index -> index == columnIndex)
        || scan.filter.getConjuncts().stream()
            .anyMatch(
                conjunct ->
                    Arrays.stream(conjunct.columnIndexes()).anyMatch(index -> index == columnIndex)
                        && !(conjunct instanceof ScanFilter.DomainConjunct exact
                            && isCoveredBy(columnIndex, exact.domain())));
  }

  private void openCursors(int[] columnIndexes) {
    List<Integer> storedIndexes = new ArrayList<>();
    for (int index : columnIndexes) {
      if (cursors[index] != null) {
        continue;
      }
      ColumnStatistics statistics = findStatistics(index);
      if (statistics != null && statistics.isConstantLong()) {
        cursors[index] =
            new ColumnCursor.Linear(
                ((Value.LongValue) statistics.minimum()).value(), 0, workspace.getBuffers(index));
      } else {
        storedIndexes.add(index);
      }
    }
    List<PackedColumn> columns =
        scan.cache.getBundleColumns(
            bundle,
            storedIndexes.stream().map(scan.filter.getFields()::get).toList(),
            () ->
                scan.hotFields.listFields().stream()
                    .filter(field -> bundle.needsColumn(field) && !bundle.isTooLarge(field))
                    .toList(),
            scan.storeBytes);
    for (int i = 0; i < columns.size(); i++) {
      int index = storedIndexes.get(i);
      if (cursors.length <= MAX_EAGER_COLUMN_COUNT && findStatistics(index) != null) {
        scan.markHot(index);
      }
      cursors[index] = new ColumnCursor.Resident(columns.get(i), workspace.getBuffers(index));
    }
  }

  private @Nullable ColumnStatistics findStatistics(int columnIndex) {
    return PackedStatistics.find(description, scan.filter.getFields().get(columnIndex));
  }
}
