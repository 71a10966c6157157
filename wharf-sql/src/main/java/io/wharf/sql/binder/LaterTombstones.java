package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tombstones that {@code set} got after {@code startSequence}, up to {@code endSequence}. */
public record LaterTombstones(TombstoneSet set, long startSequence, long endSequence) {
  /** Returns the query for up to {@code maxCount} of the hashes. */
  public LogicalStatement.Query bindHashes(long maxCount, BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    return createQuery(scanHashes(state), maxCount, state);
  }

  /**
   * Returns the query for one {@code key} that has a tombstone and passes {@code scan}'s filter.
   */
  public LogicalStatement.Query bindMatch(PlanNode.Scan scan, Field key, BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    Map<Variable, Variable> renaming = new HashMap<>();
    List<PlanNode.ScanColumn> columns = new ArrayList<>();
    for (PlanNode.ScanColumn column : scan.columns()) {
      Variable variable = state.allocateVariable(column.field().name(), column.variable().type());
      renaming.put(column.variable(), variable);
      columns.add(new PlanNode.ScanColumn(variable, column.field()));
    }
    PlanNode.Scan copy =
        new PlanNode.Scan(
            state.allocateScanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            columns,
            Expression.TRUE,
            List.of(),
            false,
            Lists.mapAll(columns, PlanNode.ScanColumn::variable),
            /* buckets= */ null);
    if (columns.stream().noneMatch(column -> column.field().id() == key.id())) {
      copy = RelationBinder.addColumns(copy, List.of(key), state);
    }
    Projection projection =
        new Projection(new PlanNode.Filter(copy, renameVariables(scan.filter(), renaming)), state);
    projection.append(key.name(), KeyLookups.getColumn(copy, key));
    PlanNode keys = PlanBuilders.removeDuplicates(projection.build());
    PlanNode hashes = scanHashes(state);
    Expression condition =
        KeyLookups.equate(
            KeyLookups.hashKey(set, keys.outputs().getFirst()), hashes.outputs().getFirst());
    return createQuery(
        KeyLookups.filterByMatch(PlanNode.JoinKind.SEMI, keys, hashes, condition), 1, state);
  }

  private PlanNode scanHashes(BindState state) {
    PlanNode.Scan scan =
        RelationBinder.createScan(
            set.describeTable(),
            new ScanVersion.Past(endSequence),
            List.of(Field.LAST_UPDATED_SEQUENCE),
            state);
    Expression isLater =
        new Expression.Comparison(
            ComparisonOperator.GREATER,
            KeyLookups.getColumn(scan, Field.LAST_UPDATED_SEQUENCE),
            new Expression.Constant(Type.BIGINT, Value.of(startSequence)));
    Projection projection = new Projection(new PlanNode.Filter(scan, isLater), state);
    projection.append("hash", scan.outputs().getFirst());
    return projection.build();
  }

  private static Expression renameVariables(
      Expression expression, Map<Variable, Variable> renaming) {
    return expression instanceof Variable variable
        ? renaming.getOrDefault(variable, variable)
        : Expressions.mapChildren(expression, child -> renameVariables(child, renaming));
  }

  private static LogicalStatement.Query createQuery(PlanNode rows, long maxCount, BindState state) {
    return new LogicalStatement.Query(
        new PlanNode.Limit(
            rows,
            new Expression.Constant(Type.BIGINT, Value.of(maxCount)),
            PlanBuilders.createNull(Type.BIGINT)),
        List.of("value"),
        state.getNextVariableId());
  }
}
