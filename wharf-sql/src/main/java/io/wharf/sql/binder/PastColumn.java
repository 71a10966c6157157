package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.schema.ReplacedFields;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A present column whose values were in another column in a past version.
 *
 * @param predecessor the column of that version that {@code field} has replaced since
 * @param isConvertible whether the version lacks {@code field}, and the table now lacks {@code
 *     predecessor}, so that the two never have different values
 */
record PastColumn(Field field, Field predecessor, boolean isConvertible) {
  /** Returns the columns of {@code table} that have replaced one of {@code past}. */
  static List<PastColumn> listAll(TableDefinition table, @Nullable TableDefinition past) {
    List<PastColumn> columns = new ArrayList<>();
    if (past == null) {
      return columns;
    }
    for (Field field : table.fields()) {
      Field predecessor = ReplacedFields.findPredecessor(table, field, past);
      if (predecessor == null) {
        // Log formats 1 to 4 recorded no replacement.
        predecessor = past.findField(field.name());
      }
      if (predecessor == null || predecessor.id() == field.id()) {
        continue;
      }
      boolean isAdded = !past.hasField(field.id());
      if (!table.hasField(predecessor.id())) {
        columns.add(new PastColumn(field, predecessor.withNullable(true), isAdded));
      } else if (isAdded && field.equals(TableKeys.findEraseKey(table))) {
        columns.add(new PastColumn(field, table.getField(predecessor.id()), false));
      }
    }
    return columns;
  }

  /** Returns the predicate that {@code value} is the one that {@code field} was added with. */
  static Expression testUnfilled(Expression value, Field field) {
    return new Expression.Comparison(
        ComparisonOperator.NOT_DISTINCT,
        value,
        new Expression.Constant(value.type(), field.initialDefault()));
  }

  /**
   * Returns {@link #field} of {@code scan} for a write. It fails with 55000 for a row that has a
   * value only in {@link #predecessor}.
   */
  Expression requireFilled(PlanNode.Scan scan, long sequence) {
    Expression value = KeyLookups.getColumn(scan, field);
    Expression losesValue =
        new Expression.And(
            List.of(
                testUnfilled(value, field),
                new Expression.Not(
                    new Expression.IsNull(KeyLookups.getColumn(scan, predecessor)))));
    String message =
        "cannot write back the rows of version %d of table \"%s\", because column \"%s\" has replaced the column that held their values: copy them from a query with FOR VERSION AS OF"
            .formatted(sequence, scan.tableName(), field.name());
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                losesValue,
                new Expression.Fail(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, field.type()))),
        value);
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
