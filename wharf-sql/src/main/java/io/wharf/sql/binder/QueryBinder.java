package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Binds a query: its WITH clause, its body, and the ordering and limit of its result. */
final class QueryBinder {
  /** The depth that one query adds, for the several plan nodes that it becomes. */
  private static final int QUERY_DEPTH = 5;

  private QueryBinder() {}

  static BoundQuery bind(Query query, Scope outer) {
    BindState state = outer.state();
    state.addDepth(QUERY_DEPTH);
    Scope scope = bindWithClause(query.with(), outer);
    BoundQuery result =
        switch (query.body()) {
          case Query.Select select -> new SelectBinder(select, scope).bind(query);
          case Query.ValuesList values -> orderAndLimit(bindValues(values, scope), query, scope);
          case Query.SetOperation operation ->
              orderAndLimit(SetOperationBinder.bind(operation, scope), query, scope);
        };
    state.addDepth(-QUERY_DEPTH);
    return result;
  }

  /** Returns the scope in which the queries of {@code with} are visible. */
  static Scope bindWithClause(List<Query.CommonTable> with, Scope outer) {
    if (with.isEmpty()) {
      return outer;
    }
    BindState state = outer.state();
    Map<String, Scope.CommonTable> tables = new HashMap<>();
    Scope scope = outer.createWithChild(tables);
    for (Query.CommonTable table : with) {
      if (table.recursive()) {
        tables.put(table.name(), new Scope.PendingTable());
      }
    }
    for (Query.CommonTable table : with) {
      int previousCount = state.getRelationCount();
      BoundQuery query =
          table.recursive()
              ? RecursionBinder.bind(table, scope)
              : bind(table.query(), scope).project(state);
      List<String> names =
          NamedValue.getNames(
              NamedValue.rename(query.columns(), table.columnNames(), table.name()));
      Scope.CommonTable defined =
          new Scope.DefinedTable(
              state.allocateCteId(),
              table.materialized() && !(query.plan() instanceof PlanNode.Recursion)
                  ? new PlanNode.Barrier(query.plan())
                  : query.plan(),
              names,
              state.getRelationCount() - previousCount);
      if (tables.put(table.name(), defined) instanceof Scope.DefinedTable) {
        throw WharfException.format(
                SqlState.DUPLICATE_ALIAS,
                "WITH query name \"%s\" specified more than once",
                table.name())
            .withPosition(table.position());
      }
    }
    return scope;
  }

  private static BoundQuery bindValues(Query.ValuesList values, Scope outer) {
    BindState state = outer.state();
    Scope scope = outer.createChild(Namespace.EMPTY, Clause.VALUES);
    List<List<Expression>> rows = Lists.mapAll(values.rows(), scope::bindAll);
    SelectBinder.checkColumnCount(rows.getFirst().size());
    List<Variable> outputs = new ArrayList<>();
    for (int index = 0; index < rows.getFirst().size(); index++) {
      Type type = unifyColumn("VALUES", rows, index, state);
      outputs.add(state.allocateVariable("column" + (index + 1), type));
    }
    return new BoundQuery(
        createValues(rows, outputs, state),
        NamedValue.zip(Lists.mapAll(outputs, Variable::name), outputs));
  }

  /** Converts column {@code index} of all {@code rows} to its common type, which it returns. */
  static Type unifyColumn(
      String construct, List<List<Expression>> rows, int index, BindState state) {
    Type type = Coercions.getCommonType(construct, Lists.mapAll(rows, row -> row.get(index)));
    for (List<Expression> row : rows) {
      row.set(
          index, LiteralConversions.fold(state.coerce(row.get(index), type, CastContext.IMPLICIT)));
    }
    return type;
  }

  /** Returns the plan of {@code rows}. A Values node cannot hold a row with a subquery. */
  static PlanNode createValues(
      List<List<Expression>> rows, List<Variable> outputs, BindState state) {
    if (rows.stream().flatMap(List::stream).noneMatch(state.getSharedOperands()::needsInput)) {
      return new PlanNode.Values(rows, outputs);
    }
    state.addRelations(rows.size());
    List<String> names = Lists.mapAll(outputs, Variable::name);
    return new PlanNode.UnionAll(
        Lists.mapAll(
            rows,
            row ->
                new BoundQuery(PlanBuilders.ONE_ROW, NamedValue.zip(names, row))
                    .project(state)
                    .plan()),
        outputs);
  }

  /** Applies the trailing clauses of {@code query} to a body whose columns are variables. */
  private static BoundQuery orderAndLimit(BoundQuery body, Query query, Scope outer) {
    Scope scope = outer.createChild(Namespace.of(body.columns(), null), Clause.VALUES);
    List<SortExpression> ordering =
        SortExpression.bindAll(
            query.orderBy(),
            key -> OutputReferences.bindSortKey(key, body.columns(), scope, "ORDER BY"));
    PlanNode plan = body.plan();
    if (!ordering.isEmpty()) {
      Projection projection = Projection.extend(plan, scope.state());
      List<SortKey> keys = projection.defineOrdering(ordering);
      plan = new PlanNode.Sort(projection.build(), keys);
    }
    return new BoundQuery(LimitBinder.bind(plan, query, scope), body.columns());
  }
}
