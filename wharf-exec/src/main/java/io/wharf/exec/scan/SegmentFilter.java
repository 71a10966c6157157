package io.wharf.exec.scan;

import io.wharf.error.WharfException;
import io.wharf.exec.cache.EqualityKernels;
import io.wharf.exec.cache.OrderedKeys;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.PackedIntegers;
import io.wharf.exec.cache.RowSelection;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.RowFilter;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.Domain;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.FlatBytesColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a scan's conjuncts to a mask. Domain conjuncts never fail, so they run first, ordered by
 * the selectivity that they have shown so far. Not thread-safe.
 */
final class SegmentFilter {
  /**
   * A predicate is evaluated on a dictionary that has at least this many selected rows per entry.
   */
  private static final int MIN_ROWS_PER_ENTRY = 2;

  private static final int MAX_ROWS_PER_LOOKED_UP_ROW = 6;
  private static final double MAX_KEY_SET_PASS_RATE = 0.9;
  private static final int MAX_SKIPPED_BATCH_COUNT = 31;

  private final TableScan scan;
  private final Step[] steps;

  SegmentFilter(TableScan scan) {
    this.scan = scan;
    List<ScanFilter.Conjunct> conjuncts = scan.filter.getConjuncts();
    steps = new Step[conjuncts.size()];
    Arrays.setAll(steps, i -> new Step(conjuncts.get(i)));
  }

  /**
   * Removes the rows that fail from the workspace's mask, which has {@code rowCount}, and returns
   * the new count.
   */
  int apply(ScanColumns columns, ScanWorkspace workspace, int rowCount) {
    int remainingCount = rowCount;
    for (int i = 0; i < steps.length && remainingCount > 0; i++) {
      Step step = steps[i];
      if (step.conjunct instanceof ScanFilter.DomainConjunct exact
          && columns.isCoveredBy(exact.columnIndexes()[0], exact.domain())) {
        continue;
      }
      step.inputCount += remainingCount;
      step.apply(columns, workspace, remainingCount);
      int scannedCount = remainingCount;
      remainingCount = workspace.mask.countRows();
      if (step.conjunct.columnIndexes().length == 1) {
        columns.recordSelection(step.conjunct.columnIndexes()[0], scannedCount, remainingCount);
      }
      step.outputCount += remainingCount;
      if (i > 0
          && step.conjunct instanceof ScanFilter.DomainConjunct
          && step.getPassRate() < steps[i - 1].getPassRate()) {
        steps[i] = steps[i - 1];
        steps[i - 1] = step;
      }
    }
    return remainingCount;
  }

  /** Returns false unless {@code domain} is one value, and {@code column} has a kernel for it. */
  private static boolean tryApplyEquality(
      @Nullable PackedColumn column, Domain domain, ScanWorkspace workspace) {
    if (domain.nullAllowed() || domain.ranges().size() != 1) {
      return false;
    }
    Value value = domain.ranges().getFirst().low();
    if (!domain.ranges().getFirst().equals(Domain.Range.between(value, value))) {
      return false;
    }
    if (column instanceof PackedColumn.Strings strings
        && domain.type().isString()
        && value instanceof Value.BytesValue(byte[] bytes)) {
      EqualityKernels.retainEqual(strings, bytes, workspace.mask);
      return true;
    }
    // Equal intervals may have different bits.
    if (column instanceof PackedColumn.Int128s words
        && domain.type().kind() != TypeKind.INTERVAL
        && value instanceof Value.Int128Value wide) {
      EqualityKernels.retainEqual(words, wide, workspace.mask, workspace.matchWords);
      return true;
    }
    return false;
  }

  /** {@code flags} has a 1 for each entry of {@code dictionary} that satisfies a conjunct. */
  private record AcceptedCodes(Dictionary dictionary, byte[] flags, boolean nullAllowed) {}

  private final class Step {
    private final ScanFilter.Conjunct conjunct;
    private @Nullable RowFilter compiledFilter;

    /** The result for the last dictionary, or null if there is none. */
    private @Nullable AcceptedCodes accepted;

    /** Null until a domain without a range kernel is looked up. */
    private long @Nullable [] manyRanges;

    private int skipLength;

    /** The next batches that pass untested. */
    private int skippedBatchCount;

    private long inputCount;
    private long outputCount;

    Step(ScanFilter.Conjunct conjunct) {
      this.conjunct = conjunct;
    }

    double getPassRate() {
      return (outputCount + 1.0) / (inputCount + 1.0);
    }

    void apply(ScanColumns columns, ScanWorkspace workspace, int rowCount) {
      int[] columnIndexes = conjunct.columnIndexes();
      if (columnIndexes.length == 1
          && tryApplyPacked(
              columns.getCursor(columnIndexes[0]).prepare(rowCount), workspace, rowCount)) {
        return;
      }
      columns.prepare(columnIndexes, rowCount);
      RowSelection selection = workspace.selection;
      for (selection.start(workspace.mask); selection.advance(workspace.mask); ) {
        if (skippedBatchCount > 0) {
          skippedBatchCount--;
          continue;
        }
        int count = selectRows(columns.read(columnIndexes, selection), workspace);
        planSkippedBatches(count, selection.getCount());
        workspace.mask.retain(selection, workspace.selectedRows, count);
        TaskRuntime.checkpointCurrentTask();
      }
    }

    /**
     * Tests ever fewer batches against a key set while it removes almost no row. Its join removes
     * the others.
     */
    private void planSkippedBatches(int keptCount, int rowCount) {
      boolean isUseless =
          conjunct instanceof ScanFilter.KeyConjunct keys
              && keys.allowsSampling()
              && keptCount >= MAX_KEY_SET_PASS_RATE * rowCount
              && FastPath.SAMPLED_KEY_SET.tryUse(rowCount);
      skipLength = isUseless ? Math.min(2 * skipLength + 1, MAX_SKIPPED_BATCH_COUNT) : 0;
      skippedBatchCount = skipLength;
    }

    private boolean tryApplyPacked(
        @Nullable PackedColumn column, ScanWorkspace workspace, int rowCount) {
      if (column instanceof PackedColumn.Codes codes) {
        return tryApplyToCodes(codes, workspace, rowCount);
      }
      if (column instanceof PackedColumn.Strings strings
          && strings.nullWords() != null
          && rejectsNull(workspace)) {
        workspace.mask.removeRows(strings.nullWords());
      }
      if (conjunct instanceof ScanFilter.DomainConjunct exact
          && tryApplyEquality(column, exact.domain(), workspace)) {
        return true;
      }
      PackedIntegers keys =
          switch (column) {
            case PackedColumn.Longs longs -> longs.values();
            case PackedColumn.Doubles doubles -> doubles.keys();
            case null, default -> null;
          };
      if (keys != null
          && conjunct instanceof ScanFilter.DomainConjunct exact
          && exact.ranges() != null) {
        keys.retainRanges(
            exact.ranges(), exact.domain().nullAllowed(), workspace.mask, workspace.matchWords);
        return true;
      }
      // A long list is worth a lookup table unless few of the mask's rows are left.
      if (column instanceof PackedColumn.Longs(PackedIntegers values)
          && conjunct instanceof ScanFilter.DomainConjunct exact
          && rowCount >= exact.domain().ranges().size()
          && rowCount
              >= (workspace.mask.getEndRow() - workspace.mask.getFirstRow())
                  / MAX_ROWS_PER_LOOKED_UP_ROW) {
        manyRanges = manyRanges == null ? OrderedKeys.toRanges(exact.domain()) : manyRanges;
        return values.tryRetainManyRanges(
            manyRanges, exact.domain().nullAllowed(), workspace.mask, workspace.matchWords);
      }
      return false;
    }

    private boolean tryApplyToCodes(
        PackedColumn.Codes column, ScanWorkspace workspace, int rowCount) {
      Dictionary dictionary = column.dictionary();
      if (accepted == null || !accepted.dictionary().equals(dictionary)) {
        if (dictionary.getSize() > rowCount / MIN_ROWS_PER_ENTRY || !isDeterministic()) {
          return false;
        }
        accepted = tryEvaluateEntries(dictionary, workspace);
      }
      if (accepted != null) {
        column
            .codes()
            .retainCodes(
                accepted.flags(), accepted.nullAllowed(), workspace.mask, workspace.matchWords);
      }
      return accepted != null;
    }

    /** Returns null if the predicate fails on an entry, which no selected row needs to have. */
    private @Nullable AcceptedCodes tryEvaluateEntries(
        Dictionary dictionary, ScanWorkspace workspace) {
      byte[] data = dictionary.getData();
      int[] offsets = dictionary.getOffsets();
      byte[] acceptedCodes = new byte[dictionary.getSize()];
      boolean nullAllowed;
      try {
        for (int start = 0; start < acceptedCodes.length; start += Batch.MAX_ROWS) {
          int end = Math.min(acceptedCodes.length, start + Batch.MAX_ROWS);
          ColumnVector entries =
              new FlatBytesColumn(
                  data,
                  Arrays.copyOfRange(offsets, start, end),
                  Arrays.copyOfRange(offsets, start + 1, end + 1),
                  findNullEntries(offsets, start, end));
          int count = selectRows(new Batch(end - start, entries), workspace);
          for (int i = 0; i < count; i++) {
            acceptedCodes[start + workspace.selectedRows[i]] = 1;
          }
        }
        nullAllowed = acceptsNull(workspace);
      } catch (WharfException _) {
        // The failing value may be in no selected row. If it is, the filter of the rows fails too.
        compiledFilter = null;
        return null;
      }
      return new AcceptedCodes(dictionary, acceptedCodes, nullAllowed);
    }

    /**
     * Flags the entries in [start, end) that only NULL rows use, or returns null if each is a
     * value. Such an entry is empty, which no JSON or nested value is.
     */
    private boolean @Nullable [] findNullEntries(int[] offsets, int start, int end) {
      Type type = scan.filter.getVariable(conjunct.columnIndexes()[0]).type();
      if (!type.isJson() && !type.isNested()) {
        return null;
      }
      boolean[] nulls = new boolean[end - start];
      for (int code = start; code < end; code++) {
        nulls[code - start] = offsets[code] == offsets[code + 1];
      }
      return nulls;
    }

    private boolean isDeterministic() {
      return !(conjunct instanceof ScanFilter.ResidualConjunct residual)
          || residual.deterministic();
    }

    private boolean acceptsNull(ScanWorkspace workspace) {
      return selectRows(new Batch(1, ColumnCursor.Absent.of(PhysicalType.BYTES).nulls()), workspace)
          == 1;
    }

    private boolean rejectsNull(ScanWorkspace workspace) {
      try {
        return isDeterministic() && !acceptsNull(workspace);
      } catch (WharfException _) {
        // If a selected row is NULL, the filter of the rows fails too.
        compiledFilter = null;
        return false;
      }
    }

    private int selectRows(Batch batch, ScanWorkspace workspace) {
      return switch (conjunct) {
        case ScanFilter.KeyConjunct filter ->
            filter
                .keys()
                .selectRows(batch, workspace.hashes, workspace.selectedRows, filter.exact());
        case ScanFilter.DomainConjunct exact ->
            getFilter(exact.predicate()).select(batch, workspace.selectedRows);
        case ScanFilter.ResidualConjunct residual ->
            getFilter(residual.predicate()).select(batch, workspace.selectedRows);
      };
    }

    private RowFilter getFilter(Expression predicate) {
      if (compiledFilter == null) {
        List<Variable> inputs =
            Arrays.stream(conjunct.columnIndexes()).mapToObj(scan.filter::getVariable).toList();
        compiledFilter =
            ExpressionCompiler.compileFilter(
                predicate, inputs, scan.context.getEvaluationContext());
      }
      return compiledFilter;
    }
  }
}
