package io.wharf.sql.plan;

import io.wharf.sql.function.WindowFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One function of a Window node. */
public sealed interface WindowCall {
  Variable output();

  Frame frame();

  /** A ranking or navigation function. */
  record Builtin(Variable output, WindowFunction function, List<Variable> arguments, Frame frame)
      implements WindowCall {}

  /** An aggregate over each row's frame. */
  record Aggregated(AggregateCall call, Frame frame) implements WindowCall {
    @Override
    public Variable output() {
      return call.output();
    }
  }

  /** The rows of the partition that a function sees. */
  record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);
  }

  /** The rows between a frame's bounds that are left out of it. */
  enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /**
   * One end of a frame.
   *
   * @param offset null unless the kind is PRECEDING or FOLLOWING. For ROWS and GROUPS, a bigint
   *     column with the offset. For RANGE, a column with the boundary value (sort key minus or plus
   *     offset), in the representation of the sort key.
   */
  record Bound(BoundKind kind, @Nullable Variable offset) {}

  /** What a frame's offsets count. */
  enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The position of a bound relative to the current row. */
  enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
