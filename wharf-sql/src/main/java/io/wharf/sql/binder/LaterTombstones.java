package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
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

/**
 * The tombstones that {@code set} got after {@code startSequence}, up to the past version {@code
 * end}. If {@code end} is {@link ScanVersion.Written}, they are all those in its files.
 */
public record LaterTombstones(TombstoneSet set, long startSequence, ScanVersion end) {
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
    PlanNode keys = PlanBuilders.removeDuplicates(copyScan(scan, List.of(key), state));
    return createQuery(selectErasedRows(keys, keys.outputs().getFirst(), state), 1, state);
  }

  /**
   * Returns the query for one row that passes {@code scan}'s filter, and whose {@code key} a write
   * in {@code range} has replaced by one with a tombstone.
   *
   * @param present the table's definition at the end of {@code range}
   */
  public LogicalStatement.Query bindReassignedMatch(
      PlanNode.Scan scan,
      Field key,
      TableDefinition present,
      ScanVersion.Reassigned range,
      BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    PlanNode rows = copyScan(scan, List.of(Field.ROW_ID, key), state);
    PlanNode.Scan assigned =
        RelationBinder.createScan(present, range, List.of(Field.ROW_ID), state);
    Variable newKey =
        KeyLookups.getColumn(assigned, requireNonNull(TableKeys.findEraseKey(present)));
    Variable rowId = rows.outputs().getFirst();
    Expression keepsKey =
        KeyLookups.equate(
            KeyLookups.hashKey(set, rows.outputs().getLast()), KeyLookups.hashKey(set, newKey));
    Expression condition =
        Expressions.combineConjuncts(
            List.of(
                KeyLookups.equate(rowId, KeyLookups.getColumn(assigned, Field.ROW_ID)),
                new Expression.Not(
                    new Expression.Coalesce(List.of(keepsKey, Expression.FALSE), Type.BOOLEAN))));
    Projection projection =
        new Projection(
            KeyLookups.filterByMatch(
                PlanNode.JoinKind.SEMI, rows, selectErasedRows(assigned, newKey, state), condition),
            state);
    projection.append(rowId.name(), rowId);
    return createQuery(projection.build(), 1, state);
  }

  private PlanNode selectErasedRows(PlanNode rows, Variable key, BindState state) {
    PlanNode hashes = scanHashes(state);
    Expression condition =
        KeyLookups.equate(KeyLookups.hashKey(set, key), hashes.outputs().getFirst());
    return KeyLookups.filterByMatch(PlanNode.JoinKind.SEMI, rows, hashes, condition);
  }

  /** Returns the {@code fields} of the rows that pass {@code scan}'s filter. */
  private static PlanNode copyScan(PlanNode.Scan scan, List<Field> fields, BindState state) {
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
    for (Field field : fields) {
      if (columns.stream().noneMatch(column -> column.field().id() == field.id())) {
        copy = RelationBinder.addColumns(copy, List.of(field), state);
      }
    }
    Projection projection =
        new Projection(new PlanNode.Filter(copy, renameVariables(scan.filter(), renaming)), state);
    for (Field field : fields) {
      projection.append(field.name(), KeyLookups.getColumn(copy, field));
    }
    return projection.build();
  }

  private PlanNode scanHashes(BindState state) {
    if (end instanceof ScanVersion.Written) {
      return KeyLookups.scanTombstones(set, end, state);
    }
    PlanNode.Scan scan =
        RelationBinder.createScan(
            set.describeTable(), end, List.of(Field.LAST_UPDATED_SEQUENCE), state);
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
