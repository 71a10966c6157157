package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function or cast to each row. A strict function never sees a NULL argument. Not
 * thread-safe.
 */
public final class RowKernel {
  /** The cost of a row grows with its strings, and a batch has a bounded number of bytes. */
  private static final int CHECKPOINTS_PER_BATCH = 16;

  private final RowFunction function;
  private final boolean strict;

  /** Whether each result is a part of the first argument, which then need not be copied. */
  private final boolean returnsRanges;

  private final Invocation invocation;

  private RowKernel(
      RowFunction function, boolean strict, boolean returnsRanges, Invocation invocation) {
    this.returnsRanges = returnsRanges;
    this.function = function;
    this.strict = strict;
    this.invocation = invocation;
  }

  public static RowKernel createForCall(Call call, EvaluationContext context) {
    return new RowKernel(
        call.function() == ScalarFunction.TRY_CAST
            ? createTryCast(call, context)
            : RowFunctions.create(call),
        call.function().isStrict(),
        switch (call.function()) {
          case SUBSTRING, LEFT, RIGHT, BTRIM, LTRIM, RTRIM, SPLIT_PART -> true;
          default -> false;
        },
        new Invocation(call.arguments(), call.type(), context));
  }

  public static RowKernel createForCast(Cast cast, EvaluationContext context) {
    return new RowKernel(
        CastFunctions.create(cast, context),
        true,
        false,
        new Invocation(List.of(cast.operand()), cast.type(), context));
  }

  private static RowFunction createTryCast(Call call, EvaluationContext context) {
    RowFunction cast =
        CastFunctions.create(new Cast(call.arguments().getFirst(), call.type(), true), context);
    // Without a declared precision, a number that does not fit is valid, and NULL would lose it.
    boolean isPlainNumeric =
        call.type().kind() == TypeKind.DECIMAL && call.type().variant() != Type.Variant.DECLARED;
    return invocation -> {
      try {
        cast.apply(invocation);
      } catch (WharfException e) {
        if (!e.getSqlState().isDataException()
            || (isPlainNumeric && e.getSqlState() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE)) {
          throw e;
        }
        invocation.returnNull();
      }
    };
  }

  /** Returns a result that is valid until the next call. */
  public ColumnVector apply(int rowCount, ColumnVector... arguments) {
    boolean[] nulls = strict ? mergeNulls(rowCount, arguments) : null;
    invocation.startBatch(arguments);
    ColumnVector ranges = returnsRanges ? invocation.startRanges(rowCount, nulls) : null;
    int checkpointInterval = Math.ceilDiv(rowCount, CHECKPOINTS_PER_BATCH);
    int checkpointRow = checkpointInterval;
    for (int row = 0; row < rowCount; row++) {
      if (row == checkpointRow) {
        TaskRuntime.checkpointCurrentTask();
        checkpointRow += checkpointInterval;
      }
      if (invocation.getOutput().getStringBytes() > Batch.MAX_STRING_BYTES) {
        throw new BatchTooLargeException(row);
      }
      invocation.setRow(row);
      if (nulls != null && nulls[row]) {
        invocation.returnNull();
      } else {
        function.apply(invocation);
      }
    }
    return ranges != null ? ranges : invocation.getOutput().getView();
  }

  /** Flags the rows in which any argument is NULL, or returns null if there are none. */
  private static boolean @Nullable [] mergeNulls(int rowCount, ColumnVector[] arguments) {
    boolean[] merged = null;
    for (ColumnVector argument : arguments) {
      boolean[] nulls = argument.nulls();
      if (nulls != null) {
        merged = merged == null ? new boolean[rowCount] : merged;
        for (int row = 0; row < rowCount; row++) {
          merged[row] |= nulls[row];
        }
      }
    }
    return merged;
  }
}
