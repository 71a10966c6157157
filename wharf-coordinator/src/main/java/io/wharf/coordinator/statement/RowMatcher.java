package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.adopt.AdoptionService.AdoptionPlan;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.RowLookups;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.LogicalStatement.KeyLookup;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.vector.Batch;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Runs the queries that compare whole rows of an ADD FILES with those of its table. */
record RowMatcher(StatementExecutor executor, StatementScope scope, long tableId) {
  /** The coordinator keeps the bounds of each column by which it has pruned. */
  private static final int MAX_PRUNING_COLUMN_COUNT = 8;

  /** The live rows of one file of the table that a new file also has. */
  record FileOverlap(FileVersion version, long rowCount, long minPosition) {}

  /**
   * Returns, by file id, the distinct rows among {@code maxSampleCount} of each new file that the
   * table has. {@code matchOperator} compares with 1 how often it must have them.
   */
  Map<Long, Long> countRepeatedRows(
      AdoptionPlan plan, int maxSampleCount, ComparisonOperator matchOperator) {
    return countMatches(
        selectSamples(plan, maxSampleCount), plan.files(), matchOperator, null, null);
  }

  /** Returns how many sampled rows of the only file of {@code plan} occur once in that file. */
  long countSingleRows(AdoptionPlan plan, int maxSampleCount) {
    DataFile file = plan.files().getFirst();
    return countMatches(
            selectSamples(plan, maxSampleCount),
            plan.files(),
            ComparisonOperator.EQUAL,
            null,
            List.of(FileVersion.ofNewFile(file)))
        .getOrDefault(file.id(), 0L);
  }

  /**
   * Returns the distinct rows among {@code maxSampleCount} of each of the table's {@code files}
   * that the table has more than once. {@code plan} supplies only the statistics of a sample.
   */
  long countDuplicateRows(AdoptionPlan plan, List<DataFile> files, int maxSampleCount) {
    List<FileVersion> samples =
        files.stream()
            .map(
                file ->
                    new FileVersion(
                        file,
                        FileVersion.UNASSIGNED,
                        FileVersion.UNASSIGNED,
                        omitUnsampledRows(file, maxSampleCount),
                        /* committed= */ false))
            .toList();
    return countMatches(
            selectSamples(plan, maxSampleCount), files, ComparisonOperator.GREATER, samples, null)
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Looks up all rows of {@code plan}, and returns the table's files that have any of them. */
  List<FileOverlap> listOverlaps(AdoptionPlan plan) {
    StatementScope written = scope.withChanges(plan.changes());
    TableDefinition table = getTable(written).getDefinition();
    KeyLookup lookup =
        RowLookups.locateRepeatedRows(
            table, listFields(table), listNonNullFieldIds(table, plan.files()), written.binding());
    return runLookup(written, lookup, null, null).stream()
        .map(
            row ->
                new FileOverlap(requireNonNull(getTable(scope).findFile(row[0])), row[1], row[2]))
        .toList();
  }

  private TableState getTable(StatementScope source) {
    return requireNonNull(source.catalog().getSnapshot().findTable(tableId));
  }

  private Map<Long, Long> countMatches(
      StatementScope sampled,
      List<DataFile> files,
      ComparisonOperator matchOperator,
      @Nullable List<FileVersion> writtenFiles,
      @Nullable List<FileVersion> presentFiles) {
    TableDefinition table = getTable(sampled).getDefinition();
    KeyLookup lookup =
        RowLookups.countRepeatedRows(
            table,
            listFields(table),
            listNonNullFieldIds(table, files),
            matchOperator,
            sampled.binding());
    return runLookup(sampled, lookup, writtenFiles, presentFiles).stream()
        .collect(Collectors.toMap(row -> row[0], row -> row[1]));
  }

  /**
   * Returns the rows of {@code lookup}, whose columns are integers.
   *
   * @param writtenFiles replaces the new files of {@code written}, unless it is null
   * @param presentFiles replaces the files of the table, unless it is null
   */
  private List<long[]> runLookup(
      StatementScope written,
      KeyLookup lookup,
      @Nullable List<FileVersion> writtenFiles,
      @Nullable List<FileVersion> presentFiles) {
    PlanInputs inputs =
        PlanInputs.ofFiles(
            (scan, keySets) -> {
              boolean isWritten = scan.version() instanceof ScanVersion.Written;
              List<FileVersion> files = isWritten ? writtenFiles : presentFiles;
              return files != null
                  ? files
                  : executor.listFiles(isWritten ? written : scope, scan, keySets);
            },
            LocalInputs.NONE,
            null);
    int columnCount = lookup.root().outputs().size();
    List<long[]> rows = new ArrayList<>();
    try (Execution execution =
        executor.execute(written, written.plan(lookup).fragments(), inputs)) {
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          long[] values = new long[columnCount];
          for (int column = 0; column < columnCount; column++) {
            values[column] = ((LongColumn) batch.getColumn(column)).values()[row];
          }
          rows.add(values);
        }
      }
    }
    return rows;
  }

  /** No adopted file has a value of the type json, which has no equality. */
  private static List<Field> listFields(TableDefinition table) {
    return table.fields().stream()
        .filter(field -> ComparisonKeys.isComparable(field.type()))
        .toList();
  }

  static Set<Integer> listPruningFieldIds(TableDefinition table) {
    return Stream.concat(
            table.partitioning().stream().map(PartitionField::fieldId),
            table.fields().stream()
                .filter(field -> !field.type().isNested() && !field.type().isJson())
                .limit(MAX_PRUNING_COLUMN_COUNT)
                .map(Field::id))
        .collect(Collectors.toSet());
  }

  private static Set<Integer> listNonNullFieldIds(TableDefinition table, List<DataFile> files) {
    Set<Integer> fieldIds = new HashSet<>(listPruningFieldIds(table));
    for (DataFile file : files) {
      fieldIds.retainAll(
          file.statistics().stream()
              .filter(column -> column.nullCount() == 0)
              .map(ColumnStatistics::fieldId)
              .collect(Collectors.toSet()));
    }
    return fieldIds;
  }

  /** Returns a scope in which only the sampled rows of the files of {@code plan} are live. */
  private StatementScope selectSamples(AdoptionPlan plan, int maxSampleCount) {
    Map<Long, DeletionVector> omittedRows = new HashMap<>();
    for (DataFile file : plan.files()) {
      if (file.rowCount() > maxSampleCount) {
        omittedRows.put(file.id(), omitUnsampledRows(file, maxSampleCount));
      }
    }
    List<Change> changes = new ArrayList<>(plan.changes());
    int schemaVersion = ((Change.WriteRows) changes.getLast()).schemaVersion();
    changes.add(new Change.WriteRows(tableId, schemaVersion, List.of(), omittedRows));
    return scope.withChanges(changes);
  }

  /**
   * Keeps one row in each equal range of {@code file}. Its offset varies, because a sorted file can
   * have the period of the ranges.
   */
  private static DeletionVector omitUnsampledRows(DataFile file, int maxSampleCount) {
    if (file.rowCount() <= maxSampleCount) {
      return DeletionVector.EMPTY;
    }
    RoaringBitmap positions = RoaringBitmap.bitmapOfRange(0, file.rowCount());
    for (long index = 0; index < maxSampleCount; index++) {
      int start = (int) (index * file.rowCount() / maxSampleCount);
      int end = (int) ((index + 1) * file.rowCount() / maxSampleCount);
      positions.remove(start + Hashing.toBucket(Hashing.mix(end), end - start));
    }
    return DeletionVector.of(positions);
  }
}
