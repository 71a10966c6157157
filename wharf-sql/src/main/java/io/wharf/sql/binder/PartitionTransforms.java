package io.wharf.sql.binder;

import io.wharf.schema.PartitionField;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.Locale;

/** Computes partition values from rows. */
public final class PartitionTransforms {
  private PartitionTransforms() {}

  /** Returns the expression form of {@link PartitionField#applyTransform}. */
  public static Expression applyTransform(PartitionField partition, Expression column) {
    Expression value = column;
    if (partition.transform() == PartitionField.Transform.IDENTITY) {
      return value;
    }
    if (partition.transform() == PartitionField.Transform.BUCKET) {
      return new Expression.Call(
          ScalarFunction.PARTITION_BUCKET,
          List.of(value, PlanBuilders.createInteger(partition.bucketCount())),
          Type.INTEGER);
    }
    if (value.type().kind() == TypeKind.TIMESTAMPTZ) {
      value =
          FunctionCatalog.resolveFunction(
              "timezone", List.of(PlanBuilders.createText("UTC"), value));
    }
    if (partition.transform() != PartitionField.Transform.DAY) {
      Expression unit =
          PlanBuilders.createText(partition.transform().name().toLowerCase(Locale.ROOT));
      value =
          FunctionCatalog.resolveFunction(
              "date_trunc",
              List.of(unit, Coercions.coerce(value, Type.TIMESTAMP, CastContext.IMPLICIT)));
    }
    return Coercions.coerce(value, partition.getResultType(column.type()), CastContext.ASSIGNMENT);
  }
}
