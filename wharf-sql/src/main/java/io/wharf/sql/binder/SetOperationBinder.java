package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Query.SetOperator;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/** Binds UNION, INTERSECT and EXCEPT to a concatenation of the operands and an aggregation. */
final class SetOperationBinder {
  private SetOperationBinder() {}

  static BoundQuery bind(Query.SetOperation operation, Scope scope) {
    BindState state = scope.state();
    String keyword = operation.operator().name();
    List<BoundQuery> operands =
        Lists.mapAll(operation.operands(), operand -> QueryBinder.bind(operand, scope));
    List<String> names = NamedValue.getNames(operands.getFirst().columns());
    List<List<Expression>> rows =
        Lists.mapAll(operands, operand -> NamedValue.getValues(operand.columns()));
    if (rows.stream().anyMatch(row -> row.size() != names.size())) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR, "each %s query must have the same number of columns", keyword);
    }
    if (names.isEmpty()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "%s requires at least one column", keyword);
    }
    List<Variable> columns = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      columns.add(
          state.allocateVariable(
              names.get(index), QueryBinder.unifyColumn(keyword, rows, index, state)));
    }
    List<Variable> tags = appendOperandTags(operation.operator(), rows, state);
    List<Variable> outputs = Lists.concatenate(columns, tags);
    List<String> outputNames = Lists.mapAll(outputs, Variable::name);
    List<PlanNode> inputs = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      inputs.add(
          new BoundQuery(operands.get(index).plan(), NamedValue.zip(outputNames, rows.get(index)))
              .project(state)
              .plan());
    }
    PlanNode plan = new PlanNode.UnionAll(inputs, outputs);
    if (operation.operator() != SetOperator.UNION) {
      plan = keepByCounts(operation, plan, columns, tags, state);
    } else if (!operation.all()) {
      plan = PlanBuilders.removeDuplicates(plan);
    }
    return new BoundQuery(plan, NamedValue.zip(names, columns));
  }

  /**
   * Appends boolean columns that say which operand a row is from: one for each operand of
   * INTERSECT, and for EXCEPT one for the first operand and one for all others.
   */
  private static List<Variable> appendOperandTags(
      SetOperator operator, List<List<Expression>> rows, BindState state) {
    int tagCount =
        switch (operator) {
          case UNION -> 0;
          case INTERSECT -> rows.size();
          case EXCEPT -> 2;
        };
    SelectBinder.checkColumnCount(tagCount);
    List<Variable> tags = new ArrayList<>();
    for (int tag = 0; tag < tagCount; tag++) {
      tags.add(state.allocateVariable("operand" + (tag + 1), Type.BOOLEAN));
      for (int index = 0; index < rows.size(); index++) {
        rows.get(index)
            .add(Math.min(index, tagCount - 1) == tag ? Expression.TRUE : Expression.FALSE);
      }
    }
    return tags;
  }

  /** Counts each distinct row in each operand, and emits it as often as the operator prescribes. */
  private static PlanNode keepByCounts(
      Query.SetOperation operation,
      PlanNode input,
      List<Variable> columns,
      List<Variable> tags,
      BindState state) {
    List<AggregateCall> calls =
        Lists.mapAll(
            tags,
            tag -> AggregateCall.countRows(state.allocateVariable("count", Type.BIGINT), tag));
    List<Expression> counts = Lists.mapAll(calls, AggregateCall::output);
    PlanNode.Aggregate plan = new PlanNode.Aggregate(input, columns, calls, PlanNode.Step.SINGLE);
    state.recordSetOperation(plan, operation);
    boolean intersect = operation.operator() == SetOperator.INTERSECT;
    Expression repetitions =
        intersect
            ? FunctionCatalog.resolveFunction("least", counts)
            : FunctionCatalog.resolveOperator("-", counts);
    if (operation.all()) {
      Expression one = new Expression.Constant(Type.BIGINT, Value.of(1));
      return new SeriesCall(one, repetitions, one)
          .createPlan(plan, state.allocateVariable("repetition", Type.BIGINT), state);
    }
    return new PlanNode.Filter(
        plan,
        intersect
            ? PlanBuilders.compareWith(repetitions, ComparisonOperator.GREATER, 0)
            : PlanBuilders.compareWith(counts.getLast(), ComparisonOperator.EQUAL, 0));
  }
}
