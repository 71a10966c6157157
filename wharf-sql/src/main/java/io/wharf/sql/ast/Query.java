package io.wharf.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query with the clauses that apply to its whole result.
 *
 * @param limit null without a LIMIT or FETCH clause
 * @param withTies whether the peers of the last row within the limit are returned too
 * @param offset null without an OFFSET clause
 */
public record Query(
    List<CommonTable> with,
    Body body,
    List<OrderItem> orderBy,
    @Nullable Expr limit,
    boolean withTies,
    @Nullable Expr offset)
    implements Statement {
  public static Query ofBody(Body body) {
    return new Query(List.of(), body, List.of(), null, false, null);
  }

  /**
   * One entry of a WITH clause.
   *
   * @param recursive whether the clause is WITH RECURSIVE
   */
  public record CommonTable(
      String name,
      List<String> columnNames,
      Query query,
      boolean recursive,
      boolean materialized,
      int position) {}

  /** What produces a query's rows. */
  public sealed interface Body {}

  /**
   * SELECT.
   *
   * @param distinct whether DISTINCT appears without ON
   * @param where null without a WHERE clause
   * @param groupBy null without a GROUP BY clause; else its grouping sets, fully expanded
   * @param having null without a HAVING clause
   * @param qualify null without a QUALIFY clause
   */
  public record Select(
      boolean distinct,
      List<Expr> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expr where,
      @Nullable List<List<Expr>> groupBy,
      @Nullable Expr having,
      Map<String, WindowSpecification> windows,
      @Nullable Expr qualify)
      implements Body {}

  /** VALUES. All rows have the same length. */
  public record ValuesList(List<List<Expr>> rows) implements Body {}

  /** The set operators. */
  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Two or more operands, combined from left to right. */
  public record SetOperation(SetOperator operator, boolean all, List<Query> operands)
      implements Body {}
}
