package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Hashing;
import java.util.List;

/** Binds TABLESAMPLE to a filter that selects each row independently. */
final class SampleBinder {
  /** A power of two, so that all buckets of the 31-bit hash are equally likely. */
  private static final int BUCKET_COUNT = 1 << 30;

  private SampleBinder() {}

  static FromBinder.Source bind(FromItem.Sampled sample, Scope scope) {
    BindState state = scope.state();
    double percentage = evaluateArgument(sample.percentage(), state);
    if (!(percentage >= 0 && percentage <= 100)) {
      throw WharfException.format(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT,
          "sample percentage %s is not between 0 and 100",
          percentage);
    }
    FromBinder.Source source = RelationBinder.bind(sample.table(), scope);
    PlanNode plan = source.plan();
    Expression draw = FunctionCatalog.resolveFunction("random", List.of());
    double limit = percentage / 100;
    if (sample.seed() != null) {
      if (!(plan instanceof PlanNode.Scan scan)) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "REPEATABLE needs the current version of a table, which \"%s\" is not",
            sample.table().name());
      }
      PlanNode.Scan extended =
          RelationBinder.addColumns(
              scan, List.of(Field.ROW_ID, Field.FILE_ID, Field.POSITION), state);
      plan = extended;
      draw = hashRow(extended, evaluateArgument(sample.seed(), state));
      limit *= BUCKET_COUNT;
    }
    Expression selects =
        FunctionCatalog.resolveComparison(
            ComparisonOperator.LESS,
            draw,
            new Expression.Constant(Type.DOUBLE, new Value.DoubleValue(limit)));
    return new FromBinder.Source(new PlanNode.Filter(plan, selects), source.namespace());
  }

  /** A row keeps its id in a compaction. An uncommitted row has none, so its address is hashed. */
  private static Expression hashRow(PlanNode.Scan scan, double seed) {
    Expression salt =
        new Expression.Constant(Type.BIGINT, Value.of(Hashing.mix(Double.doubleToLongBits(seed))));
    Expression address =
        FunctionCatalog.resolveOperator(
            "#",
            List.of(
                KeyLookups.getColumn(scan, Field.FILE_ID),
                KeyLookups.getColumn(scan, Field.POSITION)));
    Expression identity =
        new Expression.Coalesce(
            List.of(KeyLookups.getColumn(scan, Field.ROW_ID), address), Type.BIGINT);
    Expression key = FunctionCatalog.resolveOperator("#", List.of(salt, identity));
    return new Expression.Call(
        ScalarFunction.PARTITION_BUCKET,
        List.of(key, PlanBuilders.createInteger(BUCKET_COUNT)),
        Type.INTEGER);
  }

  private static double evaluateArgument(Expr argument, BindState state) {
    return ((Value.DoubleValue)
            ExpressionBinder.evaluateConstant(argument, Type.DOUBLE, "TABLESAMPLE", state))
        .value();
  }
}
