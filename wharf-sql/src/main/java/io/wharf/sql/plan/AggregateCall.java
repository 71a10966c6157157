package io.wharf.sql.plan;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of an Aggregate node.
 *
 * <p>A PARTIAL step outputs one column of the function's state type. The FINAL step's call is the
 * same but for {@code output}, {@code filter} (null) and {@code arguments} (that one state column).
 *
 * @param argumentTypes the types of the original arguments, at every step
 * @param filter a boolean column that selects the rows to aggregate, or null for all
 * @param ordering the ORDER BY inside the call, or WITHIN GROUP
 */
public record AggregateCall(
    Variable output,
    AggregateFunction function,
    List<Variable> arguments,
    List<Type> argumentTypes,
    boolean distinct,
    @Nullable Variable filter,
    List<SortKey> ordering) {
  /** Returns {@code count(*)} of the rows that {@code filter} selects, or of all if it is null. */
  public static AggregateCall countRows(Variable output, @Nullable Variable filter) {
    return new AggregateCall(
        output, AggregateFunction.COUNT, List.of(), List.of(), false, filter, List.of());
  }

  /**
   * Returns whether DISTINCT compares the sort keys, of which the argument is only the text, as for
   * {@code array_agg}.
   */
  public boolean isDistinctByOrdering() {
    return distinct
        && !ordering.isEmpty()
        && ordering.stream().noneMatch(key -> arguments.contains(key.variable()));
  }

  public boolean isDistinctCount() {
    return function == AggregateFunction.COUNT && distinct;
  }

  /** Returns this call without DISTINCT, and in the order {@code newOrdering}. */
  public AggregateCall withoutDistinct(List<SortKey> newOrdering) {
    return new AggregateCall(
        output, function, arguments, argumentTypes, false, filter, newOrdering);
  }

  public AggregateCall withOutput(Variable newOutput) {
    return new AggregateCall(
        newOutput, function, arguments, argumentTypes, distinct, filter, ordering);
  }

  /** Returns the call of a step that reads the column {@code state} instead of the arguments. */
  public AggregateCall withState(Variable state) {
    return new AggregateCall(
        output,
        function,
        List.of(state),
        argumentTypes,
        distinct,
        null,
        ordering.stream()
            .map(key -> new SortKey(state, key.descending(), key.nullsFirst()))
            .toList());
  }

  /** Returns whether this is a percentile of 64-bit values, whose state is the array of them. */
  public boolean isPercentileOfWords() {
    if (function != AggregateFunction.PERCENTILE_CONT
        && function != AggregateFunction.PERCENTILE_DISC) {
      return false;
    }
    PhysicalType type = argumentTypes.getFirst().getPhysicalType();
    return (type == PhysicalType.LONG || type == PhysicalType.DOUBLE)
        && ordering.size() == 1
        && ordering.getFirst().variable().equals(arguments.getFirst());
  }

  /** Returns whether a group's state grows with its values, up to at least a few KiB. */
  public boolean keepsValues() {
    return distinct || !ordering.isEmpty() || function.usesSketch();
  }
}
