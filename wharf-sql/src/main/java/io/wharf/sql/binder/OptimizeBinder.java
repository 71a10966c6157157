package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Command;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import java.util.List;

/** Binds OPTIMIZE. */
final class OptimizeBinder {
  private OptimizeBinder() {}

  static BoundStatement bind(Command.Optimize optimize, BindState state) {
    TableDefinition table = state.getRelations().resolveTableOrStoredView(optimize.table());
    LogicalStatement.Query rows = optimize.full() ? bindRows(optimize, table, state) : null;
    return new BoundStatement.Optimize(
        table, optimize.purge(), rows, state.getParameters().getTypes());
  }

  private static LogicalStatement.Query bindRows(
      Command.Optimize optimize, TableDefinition table, BindState state) {
    PlanNode.Scan scan =
        RelationBinder.createScan(table, PlanNode.Scan.CURRENT_VERSION, List.of(), state);
    List<NamedValue> columns =
        NamedValue.zip(Lists.mapAll(table.fields(), Field::name), scan.outputs());
    Expression condition =
        Scope.createRoot(state)
            .createChild(
                Namespace.of(table.schemaName(), table.name(), columns, null), Clause.WHERE)
            .bindCondition(optimize.condition(), "WHERE");
    if (hasSubquery(condition)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the condition of OPTIMIZE cannot have a subquery, because only constants select files");
    }
    return new LogicalStatement.Query(
        new PlanNode.Project(new PlanNode.Filter(scan, condition), List.of()),
        List.of(),
        state.getNextVariableId());
  }

  private static boolean hasSubquery(Expression expression) {
    return expression instanceof Expression.Subquery
        || Expressions.getChildren(expression).stream().anyMatch(OptimizeBinder::hasSubquery);
  }
}
