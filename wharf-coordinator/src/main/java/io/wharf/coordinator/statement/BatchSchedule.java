package io.wharf.coordinator.statement;

import io.wharf.sql.binder.BoundBatch;
import io.wharf.sql.binder.BoundBatch.Precedence;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides the executions of a batch into rounds, each of which runs as one statement.
 *
 * <p>Invariant: no round has two executions with one key, and those with one key keep their order.
 * An execution is in no round only if {@link Precedence} proves that it has no effect.
 */
final class BatchSchedule {
  private static final int NO_ROUND = -1;

  /** What {@link BoundBatch#inspection} returns for one execution. */
  private record Inspection(
      boolean isSubjectToPrecedence, List<Value> key, List<Value> comparedValues) {
    boolean isInterchangeable(Inspection other) {
      return isSubjectToPrecedence
          && other.isSubjectToPrecedence
          && comparedValues.equals(other.comparedValues);
    }
  }

  private final BoundBatch batch;
  private final Inspection[] inspections;

  /** For each execution, the later one that overwrites it, or else itself. */
  private final int[] overwriterIndexes;

  BatchSchedule(BoundBatch batch, int executionCount) {
    this.batch = batch;
    inspections = new Inspection[executionCount];
    overwriterIndexes = IntStream.range(0, executionCount).toArray();
  }

  /** Adds rows of {@link BoundBatch#inspection}. */
  void addInspections(Batch rows) {
    int keyEnd = 2 + batch.keyColumnCount();
    for (int row = 0; row < rows.rowCount(); row++) {
      List<Value> values = new ArrayList<>();
      for (int column = 0; column < keyEnd + batch.comparedColumnCount(); column++) {
        values.add(rows.getColumn(column).getValue(row));
      }
      inspections[(int) ((Value.LongValue) values.getFirst()).value()] =
          new Inspection(
              values.get(1).equals(Value.TRUE),
              values.subList(2, keyEnd),
              values.subList(keyEnd, values.size()));
    }
  }

  boolean areAllSubjectToPrecedence() {
    return Arrays.stream(inspections).allMatch(Inspection::isSubjectToPrecedence);
  }

  /** Returns the indexes of each round's executions. */
  List<List<Integer>> planRounds() {
    int[] roundNumbers = new int[inspections.length];
    Map<List<Value>, Integer> lastIndexByKey = new HashMap<>();
    for (int index = 0; index < inspections.length; index++) {
      List<Value> key = inspections[index].key();
      Integer previous =
          key.isEmpty() || key.contains(Value.NULL) ? null : lastIndexByKey.put(key, index);
      if (previous == null) {
        continue;
      }
      switch (inspections[index].isInterchangeable(inspections[previous])
          ? batch.precedence()
          : Precedence.NONE) {
        case NONE -> roundNumbers[index] = roundNumbers[previous] + 1;
        case FIRST -> {
          roundNumbers[index] = NO_ROUND;
          lastIndexByKey.put(key, previous);
        }
        case LAST -> {
          roundNumbers[index] = roundNumbers[previous];
          roundNumbers[previous] = NO_ROUND;
          overwriterIndexes[previous] = index;
        }
      }
    }
    return List.copyOf(
        IntStream.range(0, roundNumbers.length)
            .filter(index -> roundNumbers[index] != NO_ROUND)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> roundNumbers[index], TreeMap::new, Collectors.toList()))
            .values());
  }

  /** Gives each overwritten execution the row count of the one that ran. */
  void completeRowCounts(long[] rowCounts) {
    for (int index = rowCounts.length - 1; index >= 0; index--) {
      rowCounts[index] = rowCounts[overwriterIndexes[index]];
    }
  }
}
