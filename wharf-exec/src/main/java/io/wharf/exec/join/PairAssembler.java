package io.wharf.exec.join;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds batches of chosen variables from pairs of a probe row and a build row. A result is valid
 * until the next call. Not thread-safe.
 */
final class PairAssembler {
  private final List<Variable> variables;

  /** For each variable, its index among the probe columns, or -1. */
  private final int[] probeIndexes;

  /** Null for a variable that is not a build column. */
  private final BuildColumn.@Nullable Reader[] buildReaders;

  private final Gatherer[] gatherers;

  /** Null until it is needed. */
  private final @Nullable ColumnVector[] nullColumns;

  private int nullRowCount;
  private long[] marks = {};

  PairAssembler(List<Variable> variables, JoinLayout layout, JoinTable table) {
    this(variables, List.of(), layout, table);
  }

  /** Creates an assembler that makes the build columns {@code skippedVariables} NULL. */
  PairAssembler(
      List<Variable> variables,
      List<Variable> skippedVariables,
      JoinLayout layout,
      JoinTable table) {
    this.variables = variables;
    probeIndexes = variables.stream().mapToInt(layout.probeColumns::indexOf).toArray();
    buildReaders = new BuildColumn.Reader[variables.size()];
    for (int i = 0; i < buildReaders.length; i++) {
      int buildIndex = layout.buildColumns.indexOf(variables.get(i));
      if (buildIndex >= 0 && !skippedVariables.contains(variables.get(i))) {
        buildReaders[i] = table.columns()[buildIndex].openReader();
      }
    }
    gatherers = Gatherer.createArray(variables.size());
    nullColumns = new ColumnVector[variables.size()];
  }

  /**
   * Returns {@code count} rows.
   *
   * @param probe null to make the probe columns NULL
   * @param probeRows null for the rows of {@code probe} as they are
   * @param buildIds null to make the build columns NULL
   */
  Batch assemble(
      @Nullable Batch probe, int @Nullable [] probeRows, int @Nullable [] buildIds, int count) {
    ColumnVector[] columns = new ColumnVector[probeIndexes.length];
    for (int i = 0; i < columns.length; i++) {
      BuildColumn.Reader reader = buildReaders[i];
      if (probe != null && probeIndexes[i] >= 0) {
        ColumnVector column = probe.getColumn(probeIndexes[i]);
        columns[i] = probeRows == null ? column : gatherers[i].gather(column, probeRows, 0, count);
      } else if (buildIds != null && reader != null) {
        columns[i] = reader.gather(buildIds, count);
      } else {
        columns[i] = getNullColumn(i, count);
      }
    }
    return new Batch(count, columns);
  }

  /** Returns all rows of {@code probe}, with {@code matched} as the mark column. */
  Batch assembleMarked(Batch probe, boolean[] matched) {
    marks = Buffers.reserve(marks, probe.rowCount());
    for (int row = 0; row < probe.rowCount(); row++) {
      marks[row] = matched[row] ? 1 : 0;
    }
    ColumnVector[] columns = new ColumnVector[probeIndexes.length];
    Arrays.setAll(
        columns,
        i ->
            probeIndexes[i] >= 0
                ? probe.getColumn(probeIndexes[i])
                : new LongColumn(marks, null, 0, 1));
    return new Batch(probe.rowCount(), columns);
  }

  private ColumnVector getNullColumn(int index, int count) {
    if (count > nullRowCount) {
      nullRowCount = Gatherer.roundCapacity(count);
      Arrays.fill(nullColumns, null);
    }
    ColumnVector column = nullColumns[index];
    if (column == null) {
      ColumnBuilder builder = new ColumnBuilder(variables.get(index).type());
      for (int row = 0; row < nullRowCount; row++) {
        builder.appendNull();
      }
      column = builder.getView();
      nullColumns[index] = column;
    }
    return column;
  }
}
