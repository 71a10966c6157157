package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.schema.ReplacedFields;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A present column whose values were in another column in a past version.
 *
 * @param source the column to read: {@code field}, or its latest dropped predecessor if the version
 *     lacks it
 * @param predecessors the other columns of that version that {@code field} has replaced since
 */
record PastColumn(Field field, Field source, List<Field> predecessors) {
  /** Returns the columns of {@code table} that have replaced one of {@code past}. */
  static List<PastColumn> listAll(TableDefinition table, @Nullable TableDefinition past) {
    List<PastColumn> columns = new ArrayList<>();
    if (past == null) {
      return columns;
    }
    for (Field field : table.fields()) {
      List<Field> replaced = new ArrayList<>(ReplacedFields.listPredecessors(table, field, past));
      Field namesake = past.findField(field.name());
      if (replaced.isEmpty() && namesake != null && namesake.id() != field.id()) {
        // Log formats 1 to 4 recorded no replacement.
        replaced.add(namesake);
      }
      boolean isAdded = !past.hasField(field.id());
      // A column that remains gets its own values back, but no ERASE would find the row by them.
      boolean isAddedKey = isAdded && field.equals(TableKeys.findEraseKey(table));
      replaced.removeIf(column -> table.hasField(column.id()) && !isAddedKey);
      if (!replaced.isEmpty()) {
        Field source =
            isAdded && !table.hasField(replaced.getFirst().id()) ? replaced.removeFirst() : field;
        columns.add(new PastColumn(field, source, replaced));
      }
    }
    return columns;
  }

  boolean needsConversion() {
    return source.id() != field.id();
  }

  /** Returns this column as one that is read without a conversion. */
  PastColumn withoutConversion() {
    return needsConversion() ? new PastColumn(field, field, listFields()) : this;
  }

  List<Field> listFields() {
    return Lists.concatenate(List.of(source), predecessors);
  }

  /** Returns the value in {@code scan}, with the type of {@link #field}. */
  Expression convertValue(PlanNode.Scan scan, BindState state) {
    Expression value = KeyLookups.getColumn(scan, source);
    return needsConversion() ? TargetColumns.convertValue(value, field, state) : value;
  }

  /** Returns the predicate that {@code value} is the one that {@code field} was added with. */
  static Expression testUnfilled(Expression value, Field field) {
    return new Expression.Comparison(
        ComparisonOperator.NOT_DISTINCT,
        value,
        new Expression.Constant(value.type(), field.initialDefault()));
  }

  /**
   * Returns {@link #convertValue} for a write. It fails with 55000 for a row that has a value only
   * in {@link #predecessors}.
   */
  Expression requireFilled(PlanNode.Scan scan, long sequence, BindState state) {
    String message =
        "cannot write back the rows of version %d of table \"%s\", because column \"%s\" has replaced the column that held their values: copy them from a query with FOR VERSION AS OF"
            .formatted(sequence, scan.tableName(), field.name());
    Expression failure =
        new Expression.Fail(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, field.type());
    Expression isUnfilled = testUnfilled(KeyLookups.getColumn(scan, source), source);
    return PlanBuilders.createCase(
        Lists.mapAll(
            predecessors,
            column ->
                new Expression.When(
                    new Expression.And(
                        List.of(
                            isUnfilled,
                            new Expression.Not(
                                new Expression.IsNull(KeyLookups.getColumn(scan, column))))),
                    failure)),
        convertValue(scan, state));
  }

  /** Returns {@code scan} with those of {@code fields} that it lacks as further outputs. */
  static PlanNode.Scan addMissingFields(PlanNode.Scan scan, List<Field> fields, BindState state) {
    return RelationBinder.addColumns(
        scan,
        fields.stream()
            .filter(
                field ->
                    scan.columns().stream().noneMatch(column -> column.field().id() == field.id()))
            .map(field -> field.withNullable(true))
            .distinct()
            .toList(),
        state);
  }
}
