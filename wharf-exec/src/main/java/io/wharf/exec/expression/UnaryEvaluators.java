package io.wharf.exec.expression;

import io.wharf.exec.function.LikePattern;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/** NOT and IS NULL. */
final class UnaryEvaluators {
  private UnaryEvaluators() {}

  static Evaluator createNot(Evaluator operand) {
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      int rowCount = batch.rowCount();
      LongColumn column = (LongColumn) operand.evaluate(batch);
      long[] values = column.values();
      long[] mask = buffers.getLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        mask[row] = values[row] ^ 1;
      }
      return Masks.toColumn(mask, column.nulls());
    };
  }

  static Evaluator createIsNull(Evaluator operand) {
    ResultBuffers buffers = new ResultBuffers();
    Evaluator allFalse = new LiteralEvaluator(Type.BOOLEAN, Value.FALSE);
    return batch -> {
      int rowCount = batch.rowCount();
      boolean[] nulls = Masks.findNulls(operand.evaluate(batch), rowCount);
      if (nulls == null) {
        return allFalse.evaluate(batch);
      }
      long[] mask = buffers.getLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        mask[row] = nulls[row] ? 1 : 0;
      }
      return Masks.toColumn(mask, null);
    };
  }

  /** Returns null unless {@code call} is LIKE or ILIKE with a constant pattern that is valid. */
  static @Nullable Evaluator findLike(Call call, Evaluator[] arguments) {
    boolean ignoresCase = call.function() == ScalarFunction.ILIKE;
    if (!(ignoresCase || call.function() == ScalarFunction.LIKE)
        || !(call.arguments().getLast() instanceof Constant(var _, Value.BytesValue pattern))
        || pattern.toString().endsWith("\\")) {
      return null;
    }
    LikePattern.ColumnMatcher matcher =
        LikePattern.createColumnMatcher(pattern.toString(), ignoresCase);
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      BytesColumn column = (BytesColumn) arguments[0].evaluate(batch);
      long[] mask = buffers.getLongs(batch.rowCount());
      matcher.matchRows(column, batch.rowCount(), mask);
      return Masks.toColumn(mask, column.nulls());
    };
  }
}
