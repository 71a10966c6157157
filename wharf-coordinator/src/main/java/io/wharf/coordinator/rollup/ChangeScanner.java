package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.text.DateOrder;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.LongColumn;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Reads changed rows on the workers that cache their files. Thread-safe. */
final class ChangeScanner {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_STRING_BYTES = 8 << 20;

  /** The scan has no expressions. */
  private static final EvaluationContext EVALUATION =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 0);

  private record RowAddress(long fileId, long position) {}

  private final Scheduler scheduler;

  ChangeScanner(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Completes the changes of {@code requests} with the used columns, and returns their bytes. */
  long readChanges(TrackedTable table, List<ChangeFetcher.Request> requests) {
    List<Field> fields = table.listUsedFields(System.nanoTime());
    Batch scanned =
        scanFiles(
            table.definition,
            Lists.concatenate(fields, List.of(Field.FILE_ID, Field.POSITION)),
            selectChangedRows(requests));
    long[] fileIds = ((LongColumn) scanned.getColumn(fields.size())).values();
    long[] positions = ((LongColumn) scanned.getColumn(fields.size() + 1)).values();
    Map<RowAddress, Integer> rowIndexes = HashMap.newHashMap(scanned.rowCount());
    for (int row = 0; row < scanned.rowCount(); row++) {
      rowIndexes.put(new RowAddress(fileIds[row], positions[row]), row);
    }
    Batch batch = Batches.copy(scanned.selectColumns(Buffers.createRange(0, fields.size())));
    long bytes =
        Batches.getRetainedBytes(batch) + (long) PartitionChange.OVERHEAD_BYTES * fields.size();
    for (ChangeFetcher.Request request : requests) {
      IntStream.Builder removed = IntStream.builder();
      IntStream.Builder added = IntStream.builder();
      for (FileChange change : request.files()) {
        IntStream.Builder rows = change.positionDeletes() == null ? added : removed;
        for (int position : change.getPositions().toArray()) {
          rows.add(requireNonNull(rowIndexes.get(new RowAddress(change.file().id(), position))));
        }
      }
      PartitionChange.Rows rows =
          new PartitionChange.Rows(
              fields, batch, removed.build().toArray(), added.build().toArray());
      request.change().rows.complete(Optional.of(rows));
      bytes += (long) Integer.BYTES * request.change().rowCount;
    }
    return bytes;
  }

  /** Returns versions of the changed files in which exactly the changed rows are live. */
  private static List<FileVersion> selectChangedRows(List<ChangeFetcher.Request> requests) {
    Map<Long, List<FileChange>> changesByFileId =
        requests.stream()
            .flatMap(request -> request.files().stream())
            .collect(Collectors.groupingBy(change -> change.file().id()));
    List<FileVersion> versions = new ArrayList<>();
    for (List<FileChange> changes : changesByFileId.values()) {
      DataFile file = changes.getFirst().file();
      RoaringBitmap skipped = RoaringBitmap.bitmapOfRange(0, file.rowCount());
      changes.forEach(change -> skipped.andNot(change.getPositions()));
      skipped.runOptimize();
      versions.add(
          new FileVersion(
              file,
              FileVersion.UNASSIGNED,
              FileVersion.UNASSIGNED,
              DeletionVector.of(skipped),
              false));
    }
    return versions;
  }

  private Batch scanFiles(TableDefinition table, List<Field> fields, List<FileVersion> files) {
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
            Lists.mapAll(columns, PlanNode.ScanColumn::variable));
    BatchBuilder rows = new BatchBuilder(Expressions.getTypes(scan.outputs()));
    // A query at the newest snapshot waits for these rows, so the priority is not BACKGROUND.
    try (Execution execution =
        scheduler.execute(
            List.of(new Fragment(0, scan, Fragment.Distribution.SOURCE, new Fragment.ToClient())),
            PlanInputs.ofFiles((_, _) -> files, LocalInputs.NONE, null),
            scheduler.createContext(EVALUATION, 0, Priority.INTERACTIVE, false),
            new Cancellation(TIMEOUT))) {
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        rows.append(batch);
        if (rows.getStringBytes() > MAX_STRING_BYTES) {
          throw WharfException.format(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "their strings exceed %d bytes", MAX_STRING_BYTES);
        }
      }
    }
    return rows.getView();
  }
}
