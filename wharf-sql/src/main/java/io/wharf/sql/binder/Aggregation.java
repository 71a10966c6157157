package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans the grouping of a SELECT, and rewrites the expressions that are evaluated after it. */
final class Aggregation {
  private final BindState state;
  private final SelectCalls calls;
  private final List<List<Expression>> groupingSets;
  private final List<Expression> keys;
  private final Set<Variable> ungroupedColumns;
  private final Map<Variable, Expression> groupingValues = new HashMap<>();
  private final Set<Variable> rewrittenOperands = new HashSet<>();
  private final List<Variable> keyColumns = new ArrayList<>();
  private final PlanNode plan;

  /** {@code results} are the expressions that will be rewritten. */
  Aggregation(
      PlanNode input,
      List<List<Expression>> groupingSets,
      List<Expression> results,
      SelectCalls calls,
      BindState state) {
    this.state = state;
    this.calls = calls;
    this.groupingSets = groupingSets;
    this.keys = groupingSets.stream().flatMap(List::stream).distinct().toList();
    this.ungroupedColumns = new HashSet<>(input.outputs());
    addDependentColumns(input, results, calls);
    this.plan = groupingSets.size() == 1 ? planSingleSet(input, calls) : planSets(input, calls);
  }

  /** A group has one value of each column of a table whose primary key every grouping set has. */
  private void addDependentColumns(PlanNode node, List<Expression> results, SelectCalls calls) {
    if (node instanceof PlanNode.Join
        || node instanceof PlanNode.Filter
        || node instanceof PlanNode.Barrier
        || node instanceof PlanNode.Project) {
      PlanNodes.getChildren(node).forEach(child -> addDependentColumns(child, results, calls));
    } else if (node instanceof PlanNode.Scan scan && isGroupedByKey(scan)) {
      Set<Variable> used = new HashSet<>();
      results.forEach(result -> state.getSharedOperands().collectColumns(result, used));
      for (Variable column : scan.outputs()) {
        if (used.contains(column) && !keys.contains(column) && ungroupedColumns.remove(column)) {
          groupingValues.put(
              column,
              calls.addAggregate(
                  new BoundAggregate(
                      AggregateFunction.ANY_VALUE,
                      List.of(column),
                      false,
                      null,
                      List.of(),
                      column.type())));
        }
      }
    }
  }

  /** Rows with a NULL in a unique key are distinct, but would form one group. */
  private boolean isGroupedByKey(PlanNode.Scan scan) {
    TableDefinition table = state.getContext().getCatalog().findDefinition(scan.tableId());
    List<Field> key =
        table != null && scan.version() instanceof ScanVersion.Current
            ? TableKeys.getUniqueKey(table)
            : List.of();
    return !key.isEmpty()
        && key.stream()
            .allMatch(
                field ->
                    !field.nullable()
                        && groupingSets.stream()
                            .allMatch(set -> set.contains(KeyLookups.getColumn(scan, field))));
  }

  /** Returns the plan of the groups that satisfy {@code having}. */
  PlanNode filterGroups(Expression having) {
    return PlanBuilders.createFilter(plan, rewriteNested(having), state);
  }

  private PlanNode planSingleSet(PlanNode input, SelectCalls calls) {
    Projection projection = new Projection(input, state);
    keys.forEach(
        key ->
            keyColumns.add(
                projection.append(key instanceof Variable column ? column.name() : "key", key)));
    List<AggregateCall> aggregates = new ArrayList<>();
    calls
        .getAggregates()
        .forEach((call, output) -> aggregates.add(call.createCall(output, projection::define)));
    defineGroupingValues(calls, PlanBuilders.createInteger(0));
    if (keys.isEmpty() && aggregates.isEmpty()) {
      return PlanBuilders.ONE_ROW;
    }
    return new PlanNode.Aggregate(projection.build(), keyColumns, aggregates, PlanNode.Step.SINGLE);
  }

  /**
   * Repeats each row for each set, with the set's index and NULL for the keys outside it. An empty
   * set must produce a group even without input, so it also gets one row that no aggregate counts.
   */
  private PlanNode planSets(PlanNode input, SelectCalls calls) {
    Map<BoundAggregate, Variable> aggregates = calls.getAggregates();
    boolean hasEmptySet = groupingSets.contains(List.<Expression>of());
    List<BoundAggregate> guarded = new ArrayList<>();
    for (BoundAggregate call : aggregates.keySet()) {
      boolean ignoresNullRow =
          call.filter() != null
              || (call.arguments().size() == 1
                  && call.function() != AggregateFunction.FIRST_ELEMENT);
      guarded.add(hasEmptySet && !ignoresNullRow ? call.withFilter(Expression.TRUE) : call);
    }
    List<Expression> inputs =
        guarded.stream().flatMap(call -> call.getInputs().stream()).distinct().toList();

    Projection projection = new Projection(input, state);
    List<Variable> keySources = projection.defineAll(keys);
    List<Variable> inputSources = projection.defineAll(inputs);
    List<Variable> columns = state.copyVariables(Lists.concatenate(keySources, inputSources));
    columns.add(state.allocateVariable("grouping_set", Type.INTEGER));
    state.addExpressions(groupingSets.size() * columns.size());
    List<List<Expression>> projections = new ArrayList<>();
    List<List<Expression>> nullRows = new ArrayList<>();
    for (List<Expression> set : groupingSets) {
      List<Expression> row =
          Lists.mapAll(columns, column -> PlanBuilders.createNull(column.type()));
      row.set(row.size() - 1, PlanBuilders.createInteger(projections.size()));
      if (set.isEmpty()) {
        nullRows.add(List.copyOf(row));
      }
      set.forEach(key -> row.set(keys.indexOf(key), keySources.get(keys.indexOf(key))));
      for (int index = 0; index < inputSources.size(); index++) {
        row.set(keys.size() + index, inputSources.get(index));
      }
      projections.add(row);
    }
    PlanNode expanded =
        new PlanNode.Expand(
            projection.build(), projections, hasEmptySet ? state.copyVariables(columns) : columns);
    if (hasEmptySet) {
      PlanNode padding = new PlanNode.Values(nullRows, state.copyVariables(columns));
      expanded = new PlanNode.UnionAll(List.of(expanded, padding), columns);
    }

    keyColumns.addAll(columns.subList(0, keys.size()));
    keyColumns.add(columns.getLast());
    defineGroupingValues(calls, columns.getLast());
    List<AggregateCall> planCalls = new ArrayList<>();
    for (Variable output : aggregates.values()) {
      planCalls.add(
          guarded
              .get(planCalls.size())
              .createCall(output, value -> columns.get(keys.size() + inputs.indexOf(value))));
    }
    return new PlanNode.Aggregate(expanded, keyColumns, planCalls, PlanNode.Step.SINGLE);
  }

  private void defineGroupingValues(SelectCalls calls, Expression setIndex) {
    calls
        .getGroupings()
        .forEach(
            (arguments, variable) -> {
              if (!keys.containsAll(arguments)) {
                throw new WharfException(
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
              }
              List<Expression.When> branches = new ArrayList<>();
              for (int index = 0; index < groupingSets.size(); index++) {
                int mask = 0;
                for (Expression argument : arguments) {
                  mask = (mask << 1) | (groupingSets.get(index).contains(argument) ? 0 : 1);
                }
                if (mask != 0) {
                  branches.add(
                      new Expression.When(
                          PlanBuilders.compareWith(setIndex, ComparisonOperator.EQUAL, index),
                          PlanBuilders.createInteger(mask)));
                }
              }
              groupingValues.put(
                  variable, PlanBuilders.createCase(branches, PlanBuilders.createInteger(0)));
            });
  }

  /** Returns {@code expression} over the outputs of the aggregation, or throws 42803. */
  Expression rewrite(Expression expression) {
    return keys.contains(expression)
        ? keyColumns.get(keys.indexOf(expression))
        : rewriteNested(expression);
  }

  /** Leaves constants, which are the same in every grouping set even if they equal a key. */
  private Expression rewriteNested(Expression expression) {
    if (expression instanceof Expression.Constant) {
      return expression;
    }
    int keyIndex = keys.indexOf(expression);
    if (keyIndex >= 0 && standsForKey(expression)) {
      return keyColumns.get(keyIndex);
    }
    if (expression instanceof Variable variable) {
      return rewriteVariable(variable);
    }
    Expression rewritten = Expressions.mapChildren(expression, this::rewriteNested);
    return rewritten instanceof Subquery subquery
        ? new Subquery(
            subquery.kind(), rewritePlan(subquery.plan()), subquery.test(), subquery.type())
        : rewritten;
  }

  /**
   * Returns whether {@code expression}, which equals a key, is NULL in the sets without that key. A
   * part of an expansion, such as the comparison in a simple CASE, is computed from other keys if
   * possible.
   */
  private boolean standsForKey(Expression expression) {
    return !calls.hasSeveralGroupingSets()
        || calls.isWritten(expression)
        || needsUngroupedColumn(expression);
  }

  private boolean needsUngroupedColumn(Expression expression) {
    return expression instanceof Subquery
        || (expression instanceof Variable
            && (ungroupedColumns.contains(expression) || keys.contains(expression)))
        || Expressions.getChildren(expression).stream()
            .anyMatch(child -> !keys.contains(child) && needsUngroupedColumn(child));
  }

  private Expression rewriteVariable(Variable variable) {
    if (ungroupedColumns.contains(variable)) {
      throw WharfException.format(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
          variable.name());
    }
    if (rewrittenOperands.add(variable)) {
      state.getSharedOperands().mapDefinition(variable, this::rewriteNested);
    }
    return groupingValues.getOrDefault(variable, variable);
  }

  private PlanNode rewritePlan(PlanNode node) {
    return PlanNodes.mapExpressions(
        PlanNodes.mapChildren(node, this::rewritePlan), this::rewriteNested);
  }
}
