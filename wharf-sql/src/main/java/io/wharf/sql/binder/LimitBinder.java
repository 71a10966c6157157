package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds LIMIT, FETCH and OFFSET. Bounds that are known before execution become a Limit node. Other
 * bounds, and WITH TIES, become a filter on the rows' ranks.
 */
final class LimitBinder {
  private LimitBinder() {}

  /** {@code input} is a Sort node if {@code query} has an ORDER BY clause. */
  static PlanNode bind(PlanNode input, Query query, Scope scope) {
    if (query.limit() == null && query.offset() == null) {
      return input;
    }
    BindState state = scope.state();
    Expression count = bindRowCount(query.limit(), "LIMIT", scope);
    Expression offset = bindRowCount(query.offset(), "OFFSET", scope);
    if (!query.withTies()
        && isKnownBeforeExecution(count, state)
        && isKnownBeforeExecution(offset, state)) {
      return new PlanNode.Limit(input, count, offset);
    }
    List<SortKey> keys = input instanceof PlanNode.Sort sort ? sort.keys() : List.of();
    // Keys beyond those of ORDER BY order the rows of a set-returning function, which are ties.
    int peerKeyCount = query.withTies() ? SortExpression.countKeys(query.orderBy()) : keys.size();
    List<WindowCall> calls = new ArrayList<>();
    Variable rowNumber = addCall(WindowFunction.ROW_NUMBER, calls, state);
    Variable rank = query.withTies() ? addCall(WindowFunction.RANK, calls, state) : rowNumber;
    Expression skippedCount =
        checkRowCount(
            offset, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, state);
    Expression keptCount =
        checkRowCount(
            count, Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, state);
    Expression isInRange =
        new Expression.And(
            List.of(
                PlanBuilders.compareWith(keptCount, ComparisonOperator.GREATER, 0),
                new Expression.Comparison(ComparisonOperator.GREATER, rowNumber, skippedCount),
                new Expression.Comparison(
                    ComparisonOperator.LESS_OR_EQUAL,
                    FunctionCatalog.resolveOperator("-", List.of(rank, skippedCount)),
                    keptCount)));
    PlanNode ranked =
        new PlanNode.Window(
            input instanceof PlanNode.Sort sort ? sort.input() : input,
            List.of(),
            keys.subList(0, peerKeyCount),
            /* tieBreakers= */ keys.subList(peerKeyCount, keys.size()),
            calls,
            /* rankLimit= */ 0);
    PlanNode kept = PlanBuilders.createFilter(ranked, isInRange, state);
    return keys.isEmpty() ? kept : new PlanNode.Sort(kept, keys);
  }

  private static boolean isKnownBeforeExecution(Expression bound, BindState state) {
    return !state.getSharedOperands().needsInput(bound)
        && Expressions.collectVariables(bound).isEmpty();
  }

  private static Variable addCall(
      WindowFunction function, List<WindowCall> calls, BindState state) {
    Variable output = state.allocateVariable("rank", Type.BIGINT);
    calls.add(new WindowCall.Builtin(output, function, List.of(), WindowCall.Frame.DEFAULT));
    return output;
  }

  /**
   * Returns {@code unchecked}, with {@code defaultCount} for NULL, and guarded against negative
   * values.
   */
  private static Expression checkRowCount(
      Expression unchecked,
      long defaultCount,
      String construct,
      SqlState negativeState,
      BindState state) {
    Expression count = state.getSharedOperands().share(unchecked, 4);
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                PlanBuilders.compareWith(count, ComparisonOperator.LESS, 0),
                new Expression.Fail(
                    negativeState, construct + " must not be negative", Type.BIGINT))),
        new Expression.Coalesce(
            List.of(count, new Expression.Constant(Type.BIGINT, Value.of(defaultCount))),
            Type.BIGINT));
  }

  private static Expression bindRowCount(@Nullable Expr count, String construct, Scope scope) {
    if (count == null) {
      return PlanBuilders.createNull(Type.BIGINT);
    }
    Expression bound = scope.withClause(Clause.LIMIT).bindArgument(count, Type.BIGINT, construct);
    Set<Variable> columns = new HashSet<>();
    scope.state().getSharedOperands().collectColumns(bound, columns);
    if (scope.namespace().definesAny(columns)) {
      throw WharfException.format(
              SqlState.INVALID_COLUMN_REFERENCE,
              "argument of %s must not contain variables",
              construct)
          .withPosition(count.position());
    }
    return LiteralConversions.fold(bound);
  }
}
