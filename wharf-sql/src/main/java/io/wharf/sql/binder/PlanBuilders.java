package io.wharf.sql.binder;

import static io.wharf.sql.collection.Lists.concatenate;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Collections;
import java.util.List;

/** Builds the plan fragments and constants that several binders need. */
final class PlanBuilders {
  /** The input of a SELECT without FROM. */
  static final PlanNode ONE_ROW = new PlanNode.Values(List.of(List.of()), List.of());

  private PlanBuilders() {}

  static Expression createNull(Type type) {
    return new Expression.Constant(type, Value.NULL);
  }

  static Expression createInteger(int value) {
    return new Expression.Constant(Type.INTEGER, Value.of(value));
  }

  static Expression createText(String value) {
    return new Expression.Constant(Type.TEXT, Value.of(value));
  }

  /** Returns {@code text} between {@code prefix} and {@code suffix}, parsed as {@code type}. */
  static Expression encloseText(String prefix, Expression text, String suffix, Type type) {
    Expression opened = FunctionCatalog.resolveOperator("||", List.of(createText(prefix), text));
    return new Expression.Cast(
        FunctionCatalog.resolveOperator("||", List.of(opened, createText(suffix))), type, true);
  }

  /** Compares an integer or bigint {@code operand} with {@code value}. */
  static Expression compareWith(Expression operand, ComparisonOperator operator, int value) {
    return new Expression.Comparison(
        operator, operand, new Expression.Constant(operand.type(), Value.of(value)));
  }

  static Expression createCase(List<Expression.When> branches, Expression otherwise) {
    return branches.isEmpty()
        ? otherwise
        : new Expression.Case(branches, otherwise, otherwise.type());
  }

  /**
   * Returns an equivalent of {@code expression} that equals no other variant, so that a projection
   * gives it its own column. The optimizer removes the COALESCE with NULL.
   */
  static Expression createVariant(Expression expression, int variant) {
    return variant == 0
        ? expression
        : new Expression.Coalesce(
            concatenate(
                List.of(expression), Collections.nCopies(variant, createNull(expression.type()))),
            expression.type());
  }

  static PlanNode createFilter(PlanNode input, Expression predicate, BindState state) {
    return predicate.equals(Expression.TRUE)
        ? input
        : new PlanNode.Filter(state.getSharedOperands().defineUsed(input, predicate), predicate);
  }

  static PlanNode createJoin(JoinKind kind, PlanNode left, PlanNode right, Expression condition) {
    return new PlanNode.Join(
        kind,
        left,
        right,
        List.of(),
        condition,
        null,
        concatenate(left.outputs(), right.outputs()),
        /* unmatchedOnlyOutputs= */ List.of());
  }

  /** Joins on a {@code condition} that the user wrote, which may use shared operands. */
  static PlanNode createJoin(
      JoinKind kind, PlanNode left, PlanNode right, Expression condition, BindState state) {
    if (!state.getSharedOperands().isUsedBy(condition)) {
      return createJoin(kind, left, right, condition);
    }
    if (kind != JoinKind.INNER) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an outer join condition cannot have a subquery or a volatile function as the operand of"
              + " BETWEEN, CASE, NULLIF, ANY or a row comparison");
    }
    return createFilter(createJoin(kind, left, right, Expression.TRUE), condition, state);
  }

  static PlanNode removeDuplicates(PlanNode input) {
    return new PlanNode.Aggregate(input, input.outputs(), List.of(), PlanNode.Step.SINGLE);
  }

  /** Keeps the first row, by {@code ordering}, of each group of rows with equal {@code keys}. */
  static PlanNode keepFirstRows(
      PlanNode input, List<Variable> keys, List<SortKey> ordering, BindState state) {
    Variable rowNumber = state.allocateVariable("row_number", Type.BIGINT);
    return new PlanNode.Filter(
        numberRows(input, keys, ordering, rowNumber),
        compareWith(rowNumber, ComparisonOperator.EQUAL, 1));
  }

  /** Adds the column {@code rowNumber}, which counts the rows with equal {@code keys} from 1. */
  static PlanNode numberRows(
      PlanNode input, List<Variable> keys, List<SortKey> ordering, Variable rowNumber) {
    WindowCall call =
        new WindowCall.Builtin(
            rowNumber, WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    return new PlanNode.Window(
        input, keys, ordering, /* tieBreakers= */ List.of(), List.of(call), /* rankLimit= */ 0);
  }
}
