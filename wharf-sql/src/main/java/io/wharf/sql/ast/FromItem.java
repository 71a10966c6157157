package io.wharf.sql.ast;

import io.wharf.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a FROM clause. A null {@code alias} means that none was written. */
public sealed interface FromItem {
  /** {@code AS name (columnNames)}. */
  record Alias(String name, List<String> columnNames) {}

  /** FOR TIMESTAMP AS OF if {@code byTimestamp}, else FOR VERSION AS OF. */
  record AsOf(boolean byTimestamp, Expr value) {}

  /**
   * A table, view or common table expression.
   *
   * @param asOf null for the statement's snapshot
   */
  record Named(QualifiedName name, @Nullable AsOf asOf, @Nullable Alias alias)
      implements FromItem {}

  /**
   * TABLESAMPLE.
   *
   * @param seed null without REPEATABLE
   */
  record Sampled(Named table, Expr percentage, @Nullable Expr seed) implements FromItem {}

  /** A subquery. */
  record Derived(Query query, boolean lateral, @Nullable Alias alias) implements FromItem {}

  /** A function call, whose arguments may refer to earlier entries. */
  record FunctionTable(Expr.FunctionCall call, boolean hasOrdinality, @Nullable Alias alias)
      implements FromItem {}

  /**
   * A join. CROSS JOIN is an INNER join without a condition.
   *
   * @param condition null without an ON clause
   */
  record Joined(
      PlanNode.JoinKind kind,
      FromItem left,
      FromItem right,
      @Nullable Expr condition,
      List<String> usingColumns,
      boolean natural,
      @Nullable Alias alias)
      implements FromItem {}
}
