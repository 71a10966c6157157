package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.resolution.Coercions;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.text.Utf8;
import io.wharf.type.DateTimes;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.Locale;

/** The conversions that {@link Coercions} permits. */
final class CastFunctions {
  private CastFunctions() {}

  static RowFunction create(Cast cast, EvaluationContext context) {
    Type source = cast.operand().type();
    Type target = cast.type();
    if (target.isString()) {
      return call -> convertToString(call, cast.explicit());
    }
    if (source.isString() && target.isArray() && target.getElementType().holdsAnyString()) {
      return new ArrayFunctions()::normalizeStrings;
    }
    if (source.isArray() && target.isArray() && !ArrayCast.convertsText(source, target)) {
      return new ArrayCast(cast, context);
    }
    if (source.isString()
        || source.isArray()
        || source.isJson()
        || source.kind() == TypeKind.UNKNOWN) {
      return CastFunctions::parseString;
    }
    if (source.isDecimalFloat()) {
      return switch (target.kind()) {
        case REAL -> call -> returnApproximation(call, call.getBigDecimal(0).floatValue());
        case DOUBLE -> call -> returnApproximation(call, call.getBigDecimal(0).doubleValue());
        default ->
            call ->
                call.returnExact(
                    call.loadDecimalFloat(0).roundToType(target, call.getAccumulator()));
      };
    }
    boolean fromFloat = source.getPhysicalType() == PhysicalType.DOUBLE;
    if (target.isUnconstrained() && source.scale() > target.scale()) {
      return call -> call.returnExact(call.getAccumulator().set(call.getBigDecimal(0), target));
    }
    if (target.isInexact() && source.scale() > target.scale()) {
      return CastFunctions::roundUnlessUnderflow;
    }
    return switch (target.kind()) {
      case BOOLEAN -> call -> call.returnBoolean(call.getLong(0) != 0);
      case SMALLINT, INTEGER, BIGINT, DECIMAL, DECFLOAT ->
          fromFloat
              ? CastFunctions::convertFloatToExact
              : call ->
                  call.returnExact(
                      call.loadAccumulator(0).rescale(target.scale() - source.scale()));
      case REAL ->
          fromFloat
              ? call ->
                  call.returnFloat(
                      call.getDouble(0),
                      Double.isInfinite(call.getDouble(0)),
                      call.getDouble(0) == 0)
              : call -> call.returnDouble(call.getBigDecimal(0).floatValue());
      case DOUBLE ->
          fromFloat
              ? call -> call.returnDouble(call.getDouble(0))
              : call -> call.returnDouble(call.loadAccumulator(0).toDouble(source.scale()));
      case INTERVAL -> call -> call.returnWords(call.loadAccumulator(0));
      default ->
          switch (source.kind()) {
            case TIMESTAMPTZ -> call -> returnInstant(call, call.getLong(0));
            case TIME -> call -> call.returnLong(target.roundMicroseconds(call.getLong(0)));
            case DATE ->
                call -> returnLocalTimestamp(call, DateTimes.createTimestamp(call.getLong(0), 0));
            default -> call -> returnLocalTimestamp(call, call.getLow(0));
          };
    };
  }

  /** Returns a timestamptz value as the call's date or time type, in the session's time zone. */
  static void returnInstant(Invocation call, long instant) {
    if (call.getResultType().kind() == TypeKind.TIMESTAMPTZ) {
      call.returnLong(call.getResultType().roundMicroseconds(instant));
    } else {
      returnLocalTimestamp(call, DateTimes.requireTimestamp(call.getZone().toLocal(instant)));
    }
  }

  /** Returns a timestamp value as the call's date or time type, in the session's time zone. */
  static void returnLocalTimestamp(Invocation call, long timestamp) {
    call.returnLong(
        call.getResultType()
            .roundMicroseconds(
                switch (call.getResultType().kind()) {
                  case DATE -> DateTimes.getDate(timestamp);
                  case TIME -> DateTimes.getTime(timestamp);
                  case TIMESTAMPTZ -> call.getZone().toUtc(timestamp);
                  default -> timestamp;
                }));
  }

  private static void convertToString(Invocation call, boolean truncates) {
    TextBuffer text = call.startBuffer();
    if (call.getType(0).kind() == TypeKind.BOOLEAN) {
      text.append(Boolean.toString(call.getLong(0) != 0));
    } else if (call.getType(0).isString()) {
      call.appendBytes(0);
    } else {
      call.appendText(0);
    }
    Type target = call.getResultType();
    int end =
        truncates && target.precision() > 0
            ? Utf8.skipCharacters(text.getData(), 0, text.getLength(), target.precision())
            : text.getLength();
    text.setLength(TextCodec.fitLength(target, text.getData(), 0, end));
    call.returnBuffer();
  }

  private static void parseString(Invocation call) {
    boolean dateTime =
        switch (call.getResultType().kind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
          default -> false;
        };
    if (dateTime
        && call.getByteCount(0) > 0
        && !Character.isDigit(call.getData(0)[call.getStart(0)])
        && Coercions.isRelativeDate(call.getString(0))) {
      returnRelativeDate(call, call.getString(0).strip().toLowerCase(Locale.ROOT));
    } else {
      call.getCodec()
          .parse(
              call.getResultType(),
              call.getData(0),
              call.getStart(0),
              call.getEnd(0),
              call.getOutput());
    }
  }

  private static void returnRelativeDate(Invocation call, String name) {
    if (name.equals("now")) {
      returnInstant(call, call.getTransactionTime());
      return;
    }
    long today = DateTimes.getDate(call.getZone().toLocal(call.getTransactionTime()));
    returnLocalTimestamp(
        call,
        DateTimes.createTimestamp(
            today + List.of("yesterday", "today", "tomorrow").indexOf(name) - 1, 0));
  }

  private static void returnApproximation(Invocation call, double value) {
    call.returnFloat(value, /* infinityAllowed= */ false, /* zeroAllowed= */ call.getHigh(0) == 0);
  }

  private static void roundUnlessUnderflow(Invocation call) {
    Int128 value =
        call.loadAccumulator(0).rescale(call.getResultType().scale() - call.getType(0).scale());
    if (value.mayUnderflow()) {
      call.returnDecimal(call.getBigDecimal(0));
    } else {
      call.returnExact(value);
    }
  }

  private static void convertFloatToExact(Invocation call) {
    double value = call.getDouble(0);
    if (call.getResultType().isInteger()) {
      if (Double.isNaN(value) || value < -0x1p63 || value >= 0x1p63) {
        throw call.createRangeError();
      }
      call.returnLong((long) Math.rint(value));
    } else if (Double.isFinite(value)) {
      int digits = Decimals.getSignificantDigits(call.getType(0));
      call.returnExact(
          call.getResultType().isDecimalFloat()
              ? new DecimalFloat().setDouble(value, digits).encode(call.getAccumulator())
              : call.getAccumulator().setDouble(value, digits, call.getResultType()));
    } else {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot convert %s to numeric", value);
    }
  }
}
