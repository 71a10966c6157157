package io.wharf.sql.ast;

import io.wharf.sql.plan.PlanNode;
import java.util.List;
import java.util.Map;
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

  /**
   * {@code read_parquet} or {@code read_csv}.
   *
   * @param options as those of COPY, with the format
   * @param columnTypes those of the alias's columns; empty without a column definition list
   */
  record Files(
      String functionName,
      String pattern,
      Map<String, String> options,
      @Nullable Alias alias,
      List<TypeName> columnTypes)
      implements FromItem {}

  /**
   * A function call, whose arguments may refer to earlier entries.
   *
   * @param columnTypes as in {@link Files}
   */
  record FunctionTable(
      Expr.FunctionCall call,
      boolean hasOrdinality,
      @Nullable Alias alias,
      List<TypeName> columnTypes)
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
