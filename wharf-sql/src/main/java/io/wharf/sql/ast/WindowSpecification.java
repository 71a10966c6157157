package io.wharf.sql.ast;

import io.wharf.sql.plan.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An OVER clause, or a definition in a WINDOW clause.
 *
 * @param baseName the named window that this one uses or extends, or null if there is none
 * @param parenthesized false for {@code OVER name}, which also takes the named window's frame
 * @param frame null for the default frame
 */
public record WindowSpecification(
    @Nullable String baseName,
    boolean parenthesized,
    List<Expr> partitionBy,
    List<OrderItem> orderBy,
    @Nullable FrameClause frame) {
  /** ROWS, RANGE or GROUPS with its bounds. */
  public record FrameClause(
      WindowCall.Unit unit, FrameBound start, FrameBound end, WindowCall.Exclusion exclusion) {}

  /**
   * One end of a frame.
   *
   * @param offset null unless the kind is PRECEDING or FOLLOWING
   */
  public record FrameBound(WindowCall.BoundKind kind, @Nullable Expr offset) {}
}
