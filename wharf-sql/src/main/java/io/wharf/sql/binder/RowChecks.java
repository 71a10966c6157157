package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.When;
import io.wharf.type.Type;
import java.util.List;

/**
 * What a value of its column's type must also satisfy to be stored, for plans in which a row may
 * not reach the file writer: the proposed rows of an upsert, and the omitted executions of a batch.
 */
final class RowChecks {
  private RowChecks() {}

  /** Returns each condition under which {@code value} is invalid, with its error. */
  static List<When> listViolations(TableDefinition table, Field field, Expression value) {
    if (field.nullable()) {
      return List.of();
    }
    String message =
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(field.name(), table.name());
    return List.of(
        new When(
            new Expression.IsNull(value),
            new Expression.Fail(SqlState.NOT_NULL_VIOLATION, message, Type.BOOLEAN)));
  }

  /**
   * Returns whether a value can be invalid without one of {@link #listViolations}. A nested plain
   * numeric keeps its own scale until it is written.
   */
  static boolean isCheckedOnlyByWriter(Type type) {
    return type.getChildren().stream()
        .anyMatch(child -> child.type().isUnconstrained() || isCheckedOnlyByWriter(child.type()));
  }
}
