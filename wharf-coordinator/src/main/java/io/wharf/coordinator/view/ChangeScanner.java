package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.view.ChangeKey;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.text.DateOrder;
import io.wharf.vector.Batch;
import io.wharf.vector.LongColumn;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Reads changed rows on the nodes that cache their files. Thread-safe. */
final class ChangeScanner {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The most rows that are read of one write, in its table and in one partition. */
  static final int MAX_TABLE_ROW_COUNT = 65_536;

  private static final int MAX_PARTITION_ROW_COUNT = 16_384;

  /** The scan has no expressions. */
  private static final EvaluationContext EVALUATION =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 0);

  /**
   * Row indexes of {@code batch}, which other changes share, and whose columns are {@code fields}.
   */
  record Rows(List<Field> fields, Batch batch, int[] removedRows, int[] addedRows) {}

  private record RowAddress(long fileId, long position) {}

  private final ViewRuntime runtime;
  private final LongAdder scannedFileCount = new LongAdder();

  ChangeScanner(ViewRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns whether the changes of one partition are small enough for {@link #readChanges}. */
  static boolean canRead(List<FileChange> files) {
    return FileChange.sumRowCounts(files) <= MAX_PARTITION_ROW_COUNT
        && files.stream().allMatch(FileChange::hasInlinePositions);
  }

  /** Returns {@code fields} of each of {@code changes}. It scans the rows that are not captured. */
  Map<ChangeKey, Rows> readChanges(
      TableDefinition table,
      List<Field> fields,
      Map<ChangeKey, List<FileChange>> changes,
      List<CapturedRows> captured) {
    CapturedRows known = new CapturedRows(fields);
    captured.forEach(known::appendRowsOf);
    scanMissingRows(table, known, changes.values().stream().flatMap(List::stream).toList());
    Map<RowAddress, Integer> rowIndexes = indexRows(known);
    Batch batch = known.getRows();
    Map<ChangeKey, Rows> results = new HashMap<>();
    for (Map.Entry<ChangeKey, List<FileChange>> partition : changes.entrySet()) {
      IntStream.Builder removed = IntStream.builder();
      IntStream.Builder added = IntStream.builder();
      for (FileChange change : partition.getValue()) {
        IntStream.Builder rows = change.positionDeletes() == null ? added : removed;
        for (int position : change.getPositions().toArray()) {
          rows.add(requireNonNull(rowIndexes.get(new RowAddress(change.file().id(), position))));
        }
      }
      results.put(
          partition.getKey(),
          new Rows(fields, batch, removed.build().toArray(), added.build().toArray()));
    }
    return results;
  }

  long getScannedFileCount() {
    return scannedFileCount.sum();
  }

  private static Map<RowAddress, Integer> indexRows(CapturedRows known) {
    Batch rows = known.getRows();
    long[] fileIds = ((LongColumn) rows.getColumn(known.fields.size())).values();
    long[] positions = ((LongColumn) rows.getColumn(known.fields.size() + 1)).values();
    Map<RowAddress, Integer> rowIndexes = HashMap.newHashMap(rows.rowCount());
    for (int row = 0; row < rows.rowCount(); row++) {
      rowIndexes.put(new RowAddress(fileIds[row], positions[row]), row);
    }
    return rowIndexes;
  }

  private void scanMissingRows(
      TableDefinition table, CapturedRows known, List<FileChange> changes) {
    Set<RowAddress> addresses = indexRows(known).keySet();
    Map<Long, DataFile> files = new HashMap<>();
    Map<Long, RoaringBitmap> missingPositions = new HashMap<>();
    boolean readsOnlyNewFiles = true;
    for (FileChange change : changes) {
      long fileId = change.file().id();
      for (int position : change.getPositions().toArray()) {
        if (!addresses.contains(new RowAddress(fileId, position))) {
          files.put(fileId, change.file());
          missingPositions.computeIfAbsent(fileId, _ -> new RoaringBitmap()).add(position);
          readsOnlyNewFiles &= change.positionDeletes() == null;
        }
      }
    }
    List<FileVersion> versions = new ArrayList<>();
    missingPositions.forEach(
        (fileId, positions) ->
            versions.add(FileChange.selectRows(requireNonNull(files.get(fileId)), positions)));
    if (!versions.isEmpty()) {
      scannedFileCount.add(versions.size());
      // No worker has cached a new file.
      scanFiles(
          table,
          known,
          versions,
          readsOnlyNewFiles ? Fragment.Distribution.SINGLE : Fragment.Distribution.SOURCE);
    }
  }

  private void scanFiles(
      TableDefinition table,
      CapturedRows known,
      List<FileVersion> files,
      Fragment.Distribution distribution) {
    List<Field> fields = CapturedRows.listColumns(known.fields);
    VariableAllocator allocator = new VariableAllocator(0);
    List<PlanNode.ScanColumn> columns =
        Lists.mapAll(
            fields,
            field ->
                new PlanNode.ScanColumn(allocator.allocate(field.name(), field.type()), field));
    PlanNode.Scan scan =
        new PlanNode.Scan(
            0,
            table.id(),
            table.name(),
            PlanNode.Scan.CURRENT_VERSION,
            columns,
            Expression.TRUE,
            List.of(),
            false,
            Lists.mapAll(columns, PlanNode.ScanColumn::variable),
            /* buckets= */ null);
    // A write or a query waits for these rows, so the priority is not BACKGROUND.
    runtime
        .workers()
        .createRunner(EVALUATION, Priority.INTERACTIVE, TIMEOUT, null)
        .runPlan(
            List.of(new Fragment(0, scan, distribution, new Fragment.ToClient())),
            PlanInputs.ofFiles((_, _) -> files, LocalInputs.NONE, null),
            known::appendRows);
  }
}
