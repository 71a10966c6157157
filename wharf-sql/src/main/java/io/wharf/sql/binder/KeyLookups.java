package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.KeyLookup;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds the queries that enforce {@code unique_key}, {@code erase_key} and a new NOT NULL
 * constraint.
 */
public final class KeyLookups {
  private KeyLookups() {}

  /** Returns the query for a duplicate among the keys of files that were added without a plan. */
  public static KeyLookup findWrittenDuplicate(TableDefinition table, BindContext context) {
    return findDuplicate(
        table,
        new ScanVersion.Written(),
        false,
        new BindState(context, new ParameterTypes(List.of())));
  }

  /**
   * Returns for each field that {@code table} makes NOT NULL the query for one row in which it is
   * NULL.
   */
  public static Map<Field, KeyLookup> findNulls(
      TableDefinition previous, TableDefinition table, BindContext context) {
    Map<Field, KeyLookup> lookups = new LinkedHashMap<>();
    for (Field field : ColumnEvolution.listUncheckedFields(previous, table)) {
      BindState state = new BindState(context, new ParameterTypes(List.of()));
      PlanNode.Scan scan =
          RelationBinder.createScan(
              table.withNullableFields(), PlanNode.Scan.CURRENT_VERSION, List.of(), state);
      Projection projection =
          new Projection(
              new PlanNode.Filter(scan, new Expression.IsNull(getColumn(scan, field))), state);
      projection.append(field.name(), getColumn(scan, field));
      lookups.put(field, createLookup(projection.build(), scan, state));
    }
    return lookups;
  }

  /** Returns the query for the tombstones of the keys of files that were added without a plan. */
  public static KeyLookup findWrittenTombstones(
      TableDefinition table, TombstoneSet set, BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    PlanNode.Scan written =
        RelationBinder.createScan(table, new ScanVersion.Written(), List.of(), state);
    Variable key = getColumn(written, requireNonNull(TableKeys.findEraseKey(table)));
    // A keyed hash costs much more than grouping, and an erase key usually has many rows.
    PlanNode distinctKeys =
        new PlanNode.Aggregate(written, List.of(key), List.of(), PlanNode.Step.SINGLE);
    return findTombstones(
        set, new BoundQuery(distinctKeys, List.of(new NamedValue(key.name(), key))), state);
  }

  /**
   * Returns the query for one unique key of {@code checkedRows} that several current rows have. A
   * key with a NULL equals no other.
   *
   * @param skipsUpdatedRows whether to check only inserted rows, which have no row id yet
   */
  static KeyLookup findDuplicate(
      TableDefinition table, ScanVersion checkedRows, boolean skipsUpdatedRows, BindState state) {
    PlanNode.Scan all =
        RelationBinder.createScan(table, PlanNode.Scan.CURRENT_VERSION, List.of(), state);
    List<Field> key = TableKeys.getUniqueKey(table);
    List<Variable> columns = Lists.mapAll(key, field -> getColumn(all, field));
    PlanNode rows;
    if (checkedRows instanceof ScanVersion.Current) {
      rows =
          new PlanNode.Filter(
              all,
              Expressions.combineConjuncts(
                  Lists.mapAll(
                      columns, column -> new Expression.Not(new Expression.IsNull(column)))));
    } else {
      PlanNode.Scan checked =
          RelationBinder.createScan(table, checkedRows, List.of(Field.ROW_ID), state);
      rows =
          filterByMatch(
              JoinKind.SEMI,
              all,
              skipsUpdatedRows
                  ? new PlanNode.Filter(
                      checked, new Expression.IsNull(getColumn(checked, Field.ROW_ID)))
                  : checked,
              Expressions.combineConjuncts(
                  Lists.mapAll(
                      key, field -> equate(getColumn(all, field), getColumn(checked, field)))));
    }
    Variable rowCount = state.allocateVariable("count", Type.BIGINT);
    PlanNode groups =
        new PlanNode.Aggregate(
            rows, columns, List.of(AggregateCall.countRows(rowCount, null)), PlanNode.Step.SINGLE);
    return createLookup(
        new PlanNode.Filter(
            groups, PlanBuilders.compareWith(rowCount, ComparisonOperator.GREATER, 1)),
        all,
        state);
  }

  /** Returns the query for one tombstone of a value in the only column of {@code keys}. */
  static KeyLookup findTombstones(TombstoneSet set, BoundQuery keys, BindState state) {
    PlanNode.Scan tombstones = scanTombstones(set, PlanNode.Scan.CURRENT_VERSION, state);
    Expression condition =
        equate(tombstones.outputs().getFirst(), hashKey(set, keys.columns().getFirst().value()));
    return createLookup(
        filterByMatch(JoinKind.SEMI, tombstones, keys.plan(), condition), tombstones, state);
  }

  static PlanNode.Scan scanTombstones(TombstoneSet set, ScanVersion version, BindState state) {
    return RelationBinder.createScan(set.describeTable(), version, List.of(), state);
  }

  /** Returns the tombstone of {@code key}, which is a keyed hash of its text. */
  static Expression hashKey(TombstoneSet set, Expression key) {
    Expression secret = PlanBuilders.createText(set.secret());
    return new Expression.Call(
        ScalarFunction.KEYED_HASH,
        List.of(secret, Coercions.coerce(key, Type.TEXT, CastContext.EXPLICIT)),
        Type.UUID);
  }

  /** Returns the SEMI or ANTI join of {@code rows} with {@code others}. */
  static PlanNode filterByMatch(
      JoinKind kind, PlanNode rows, PlanNode others, Expression condition) {
    return new PlanNode.Join(
        kind,
        rows,
        others,
        List.of(),
        condition,
        null,
        rows.outputs(),
        /* unmatchedOnlyOutputs= */ List.of());
  }

  static Expression equate(Expression left, Expression right) {
    return new Expression.Comparison(ComparisonOperator.EQUAL, left, right);
  }

  static Variable getColumn(PlanNode.Scan scan, Field field) {
    return scan.columns().stream()
        .filter(column -> column.field().id() == field.id())
        .findFirst()
        .orElseThrow()
        .variable();
  }

  private static KeyLookup createLookup(PlanNode rows, PlanNode.Scan target, BindState state) {
    return new KeyLookup(
        new PlanNode.Limit(
            rows,
            new Expression.Constant(Type.BIGINT, Value.of(1)),
            PlanBuilders.createNull(Type.BIGINT)),
        target.scanId(),
        state.getNextVariableId());
  }
}
