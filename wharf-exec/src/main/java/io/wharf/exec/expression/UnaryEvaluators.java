package io.wharf.exec.expression;

import io.wharf.exec.function.CaseConverter;
import io.wharf.exec.function.LikePattern;
import io.wharf.exec.function.RowKernel;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.text.Utf8;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/** NOT, IS NULL, and the string functions that have a loop over one column. */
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

  /** Evaluates {@code lower} or {@code upper}. {@code kernel} converts the other characters. */
  static Evaluator createCaseConversion(Call call, Evaluator operand, RowKernel kernel) {
    CaseConverter converter = new CaseConverter(call.function() == ScalarFunction.UPPER);
    return batch -> {
      BytesColumn column = (BytesColumn) operand.evaluate(batch);
      ColumnVector result = converter.tryConvert(column, batch.rowCount());
      return result != null ? result : kernel.apply(batch.rowCount(), column);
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

  /**
   * Returns null unless {@code call} is a substring of text between constant, positive positions.
   * It copies no bytes.
   */
  static @Nullable Evaluator findSubstring(Call call, Evaluator[] arguments) {
    if (call.function() != ScalarFunction.SUBSTRING
        || !call.type().isString()
        || arguments.length != 3
        || !(call.arguments().get(1) instanceof Constant(var _, Value.LongValue(long first))
            && first > 0)
        || !(call.arguments().get(2) instanceof Constant(var _, Value.LongValue(long length))
            && length >= 0)) {
      return null;
    }
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      BytesColumn column = (BytesColumn) arguments[0].evaluate(batch);
      ByteRanges ranges = new ByteRanges(column);
      byte[] data = column.data();
      int[] starts = buffers.getStarts(batch.rowCount());
      int[] ends = buffers.getEnds(batch.rowCount());
      for (int row = 0; row < batch.rowCount(); row++) {
        starts[row] =
            Utf8.skipCharacters(data, ranges.getStart(row), ranges.getEnd(row), first - 1);
        ends[row] = Utf8.skipCharacters(data, starts[row], ranges.getEnd(row), length);
      }
      return new FlatBytesColumn(data, starts, ends, column.nulls());
    };
  }
}
