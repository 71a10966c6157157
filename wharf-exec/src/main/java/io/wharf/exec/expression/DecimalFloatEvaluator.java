package io.wharf.exec.expression;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic, rounding and casts in decimal floating point. Each operand is an integer, a DECIMAL
 * or a DECFLOAT, and the result is a DECIMAL or a DECFLOAT.
 */
final class DecimalFloatEvaluator implements Evaluator {
  private enum Operation {
    CAST,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    ROUND,
    TRUNC,
    FLOOR,
    CEIL,
    ROUND_UNLESS_UNDERFLOW,
    ROUND_SIGNIFICANT,
    ROUND_DIFFERENCE,
    ROUND_AS_STORED
  }

  /** The significant digits that PostgreSQL gives a quotient at least. */
  private static final int COMPARED_DIGIT_COUNT = 16;

  /** A number that ends in this many zeros at its column's scale counts as exact. */
  private static final int EXACT_ZERO_COUNT = 3;

  private final Operation operation;
  private final Evaluator[] operands;
  private final Type leftType;
  private final Type rightType;
  private final Type resultType;
  private final boolean roundsComparedValue;
  private final ResultBuffers buffers = new ResultBuffers();
  private final DecimalFloat value = new DecimalFloat();
  private final DecimalFloat operand = new DecimalFloat();
  private final Int128 result = new Int128();

  private DecimalFloatEvaluator(
      Operation operation, List<Expression> arguments, Evaluator[] operands, Type resultType) {
    this.operation = operation;
    this.operands = operands;
    this.leftType = arguments.getFirst().type();
    this.rightType = arguments.getLast().type();
    this.resultType = resultType;
    this.roundsComparedValue =
        switch (operation) {
          case ROUND,
              ROUND_UNLESS_UNDERFLOW,
              ROUND_SIGNIFICANT,
              ROUND_DIFFERENCE,
              ROUND_AS_STORED ->
              resultType.isDecimalFloat();
          case CAST, ADD, SUBTRACT, MULTIPLY, DIVIDE, TRUNC, FLOOR, CEIL -> false;
        };
  }

  /** Returns null if {@code call}, whose compiled operands are {@code operands}, has no loop. */
  static @Nullable Evaluator findForCall(Call call, Evaluator... operands) {
    Operation operation =
        switch (call.function()) {
          case ADD -> Operation.ADD;
          case SUBTRACT -> Operation.SUBTRACT;
          case MULTIPLY -> Operation.MULTIPLY;
          case DIVIDE -> Operation.DIVIDE;
          case ROUND -> Operation.ROUND;
          case TRUNC -> Operation.TRUNC;
          case FLOOR -> Operation.FLOOR;
          case CEIL -> Operation.CEIL;
          case ROUND_UNLESS_UNDERFLOW -> Operation.ROUND_UNLESS_UNDERFLOW;
          case ROUND_SIGNIFICANT -> Operation.ROUND_SIGNIFICANT;
          case ROUND_DIFFERENCE -> Operation.ROUND_DIFFERENCE;
          case ROUND_AS_STORED -> Operation.ROUND_AS_STORED;
          default -> null;
        };
    if (operation == null
        || !(call.type().isDecimalFloat() || call.arguments().getFirst().type().isDecimalFloat())) {
      return null;
    }
    // An explicit rounding does not underflow.
    return new DecimalFloatEvaluator(
        operation, call.arguments(), operands, call.type().withVariant(Type.Variant.DECLARED));
  }

  /** Returns null if {@code cast} has no loop. */
  static @Nullable Evaluator findForCast(Cast cast, Evaluator operand) {
    Type source = cast.operand().type();
    boolean isSupported =
        source.isDecimalFloat()
            ? cast.type().kind() == TypeKind.DECIMAL
            : cast.type().isDecimalFloat() && ExactVectors.isExactNumber(source);
    return isSupported
        ? new DecimalFloatEvaluator(
            Operation.CAST, List.of(cast.operand()), new Evaluator[] {operand}, cast.type())
        : null;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector left = operands[0].evaluate(batch);
    ColumnVector right = operands.length == 1 ? left : operands[1].evaluate(batch);
    boolean[] nulls = buffers.mergeNulls(left, right, rowCount);
    long[] highs = buffers.getHighs(rowCount);
    long[] lows = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        result.set(0);
      } else if (repeatsPreviousRow(left, right, row)) {
        result.set(highs[row - 1], lows[row - 1]);
      } else if (resultType.isDecimalFloat()) {
        computeRow(left, right, row).encode(result);
      } else {
        computeRow(left, right, row).roundToType(resultType, result);
      }
      highs[row] = result.getHigh();
      lows[row] = result.getLow();
    }
    return DecimalEvaluators.createColumn(resultType, highs, lows, nulls);
  }

  /**
   * A compared mean is the same in a run of rows, and its rounding costs more than the comparison.
   */
  private boolean repeatsPreviousRow(ColumnVector left, ColumnVector right, int row) {
    return roundsComparedValue
        && row > 0
        && left instanceof Int128Column words
        && words.low()[row] == words.low()[row - 1]
        && words.high()[row] == words.high()[row - 1]
        && !left.isNull(row - 1)
        && !right.isNull(row - 1)
        && getScale(right, row) == getScale(right, row - 1);
  }

  private DecimalFloat computeRow(ColumnVector left, ColumnVector right, int row) {
    DecimalFloat first = loadRow(left, leftType, row, value);
    return switch (operation) {
      case CAST -> first;
      case ADD -> first.add(loadRow(right, rightType, row, operand));
      case SUBTRACT -> first.add(loadRow(right, rightType, row, operand).negate());
      case MULTIPLY -> first.multiply(loadRow(right, rightType, row, operand));
      case DIVIDE -> first.divide(loadRow(right, rightType, row, operand));
      case ROUND -> first.round(getScale(right, row), RoundingMode.HALF_UP);
      case TRUNC -> first.round(getScale(right, row), RoundingMode.DOWN);
      case FLOOR -> first.round(0, RoundingMode.FLOOR);
      case CEIL -> first.round(0, RoundingMode.CEILING);
      case ROUND_UNLESS_UNDERFLOW ->
          first.mayUnderflow(getScale(right, row))
              ? first
              : first.round(getScale(right, row), RoundingMode.HALF_UP);
      case ROUND_SIGNIFICANT -> roundSignificant(first, getScale(right, row));
      case ROUND_DIFFERENCE -> {
        int scale = getScale(right, row);
        yield first.countIntegerDigits() <= -scale
                && loadRow(left, leftType, row, operand).round(scale, RoundingMode.HALF_UP).isZero()
            ? operand
            : roundSignificant(first, scale);
      }
      case ROUND_AS_STORED -> roundAsStored(left, row, getScale(right, row));
    };
  }

  /** Requires that {@code value} holds the {@code row} of {@code numbers}. */
  private DecimalFloat roundAsStored(ColumnVector numbers, int row, int scale) {
    if (value.mayUnderflow(scale)) {
      return value;
    }
    loadRow(numbers, leftType, row, operand).round(scale - EXACT_ZERO_COUNT, RoundingMode.HALF_UP);
    boolean endsInZeros = value.round(scale, RoundingMode.HALF_UP).add(operand.negate()).isZero();
    DecimalFloat number = loadRow(numbers, leftType, row, value);
    return endsInZeros ? number : number.round(scale, RoundingMode.HALF_UP);
  }

  private static DecimalFloat roundSignificant(DecimalFloat number, int scale) {
    return number.round(
        Math.max(scale, COMPARED_DIGIT_COUNT - number.countIntegerDigits()), RoundingMode.HALF_UP);
  }

  private int getScale(ColumnVector scales, int row) {
    return operands.length == 1 ? 0 : (int) ((LongColumn) scales).values()[row];
  }

  private static DecimalFloat loadRow(
      ColumnVector column, Type type, int row, DecimalFloat target) {
    if (column instanceof Int128Column wide) {
      return target.set(wide.high()[row], wide.low()[row], type);
    }
    long narrow = ((LongColumn) column).values()[row];
    return target.set(narrow >> 63, narrow, type);
  }
}
