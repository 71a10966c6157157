package io.wharf.sql.binder;

import static io.wharf.sql.binder.KeyLookups.filterByMatch;
import static io.wharf.sql.binder.KeyLookups.getColumn;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.KeyLookup;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import java.util.Set;

/** Builds the queries that look up whole rows of new files in their table. */
public final class RowLookups {
  private RowLookups() {}

  /**
   * Returns the query for the id of each written file, and the number of its distinct rows that
   * equal rows of the table in {@code fields}.
   *
   * @param matchOperator compares the number of those rows with 1
   * @param nonNullFieldIds fields that have no NULL in the written files, and may prune the table
   */
  public static KeyLookup countRepeatedRows(
      TableDefinition table,
      List<Field> fields,
      Set<Integer> nonNullFieldIds,
      ComparisonOperator matchOperator,
      BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    PlanNode.Scan present =
        RelationBinder.createScan(table, new ScanVersion.Unvalidated(), List.of(), state);
    // The table's rows are counted before they meet a file's id, or equal rows would multiply.
    PlanNode.Scan probes = scanWrittenFiles(table, state);
    PlanNode groups =
        countRows(
            filterByMatch(
                JoinKind.SEMI,
                present,
                probes,
                compareRows(present, probes, fields, nonNullFieldIds)),
            Lists.mapAll(fields, field -> getColumn(present, field)),
            state);
    PlanNode.Scan written = scanWrittenFiles(table, state);
    PlanNode repeated =
        filterByMatch(
            JoinKind.SEMI,
            written,
            new PlanNode.Filter(
                groups, PlanBuilders.compareWith(groups.outputs().getLast(), matchOperator, 1)),
            compareRows(present, written, fields, nonNullFieldIds));
    List<Variable> fileId = List.of(getColumn(written, Field.FILE_ID));
    PlanNode distinct =
        new PlanNode.Aggregate(
            repeated,
            Lists.concatenate(fileId, Lists.mapAll(fields, field -> getColumn(written, field))),
            List.of(),
            PlanNode.Step.SINGLE);
    PlanNode root = countRows(distinct, fileId, state);
    return new KeyLookup(root, present.scanId(), state.getNextVariableId());
  }

  /**
   * Returns the query for the id of each file of the table, the number of its rows that equal rows
   * of the written files, and the lowest position of those. The parameters are those of {@link
   * #countRepeatedRows}.
   */
  public static KeyLookup locateRepeatedRows(
      TableDefinition table,
      List<Field> fields,
      Set<Integer> nonNullFieldIds,
      BindContext context) {
    BindState state = new BindState(context, new ParameterTypes(List.of()));
    PlanNode.Scan present =
        RelationBinder.createScan(
            table, new ScanVersion.Unvalidated(), List.of(Field.FILE_ID, Field.POSITION), state);
    PlanNode.Scan written = scanWrittenFiles(table, state);
    List<AggregateCall> calls =
        List.of(
            AggregateCall.countRows(state.allocateVariable("count", Type.BIGINT), null),
            new AggregateCall(
                state.allocateVariable("position", Type.BIGINT),
                AggregateFunction.MIN,
                List.of(getColumn(present, Field.POSITION)),
                List.of(Type.BIGINT),
                /* distinct= */ false,
                null,
                List.of()));
    PlanNode root =
        new PlanNode.Aggregate(
            filterByMatch(
                JoinKind.SEMI,
                present,
                written,
                compareRows(present, written, fields, nonNullFieldIds)),
            List.of(getColumn(present, Field.FILE_ID)),
            calls,
            PlanNode.Step.SINGLE);
    return new KeyLookup(root, present.scanId(), state.getNextVariableId());
  }

  private static Expression compareRows(
      PlanNode.Scan present,
      PlanNode.Scan written,
      List<Field> fields,
      Set<Integer> nonNullFieldIds) {
    return Expressions.combineConjuncts(
        Lists.mapAll(
            fields,
            field ->
                new Expression.Comparison(
                    nonNullFieldIds.contains(field.id())
                        ? ComparisonOperator.EQUAL
                        : ComparisonOperator.NOT_DISTINCT,
                    getColumn(present, field),
                    getColumn(written, field))));
  }

  private static PlanNode.Scan scanWrittenFiles(TableDefinition table, BindState state) {
    return RelationBinder.createScan(
        table, new ScanVersion.Written(), List.of(Field.FILE_ID), state);
  }

  private static PlanNode countRows(PlanNode rows, List<Variable> keys, BindState state) {
    Variable rowCount = state.allocateVariable("count", Type.BIGINT);
    return new PlanNode.Aggregate(
        rows, keys, List.of(AggregateCall.countRows(rowCount, null)), PlanNode.Step.SINGLE);
  }
}
