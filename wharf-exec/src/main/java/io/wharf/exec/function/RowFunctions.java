package io.wharf.exec.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.schema.PartitionField;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.text.JsonText;
import io.wharf.type.DateTimes;
import io.wharf.type.IntervalArithmetic;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Ordering;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Pairs each {@link ScalarFunction} with its implementation. The switch is exhaustive. */
final class RowFunctions {
  private RowFunctions() {}

  static RowFunction create(Call expression) {
    Type type = expression.type();
    return switch (expression.function()) {
      case ADD_UNCHECKED -> call -> call.returnDouble(call.getDouble(0) + call.getDouble(1));
      case ADD -> ArithmeticFunctions.createAddition(expression, false);
      case SUBTRACT -> ArithmeticFunctions.createAddition(expression, true);
      case MULTIPLY -> ArithmeticFunctions.createMultiplication(expression);
      case DIVIDE -> ArithmeticFunctions.createDivision(expression);
      case MODULO -> ArithmeticFunctions.createModulo(type);
      case NEGATE -> ArithmeticFunctions.createNegation(type);
      case BIT_AND -> call -> call.returnLong(call.getLong(0) & call.getLong(1));
      case BIT_OR -> call -> call.returnLong(call.getLong(0) | call.getLong(1));
      case BIT_XOR -> call -> call.returnLong(call.getLong(0) ^ call.getLong(1));
      case BIT_NOT -> call -> call.returnLong(~call.getLong(0));
      case SHIFT_LEFT -> ArithmeticFunctions::shiftLeft;
      case SHIFT_RIGHT ->
          call ->
              call.returnLong(
                  type.kind() == TypeKind.BIGINT
                      ? call.getLong(0) >> call.getInt(1)
                      : call.getInt(0) >> call.getInt(1));

      case ABS ->
          MathFunctions.createFloatOrExact(
              type, Math::abs, call -> call.returnExact(call.loadAccumulator(0).abs()));
      case SIGN ->
          MathFunctions.createFloatOrExact(
              type,
              value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0,
              call -> call.returnLong(call.loadAccumulator(0).getSign()));
      case ROUND -> MathFunctions.createRounding(type, Math::rint, RoundingMode.HALF_UP);
      case TRUNC ->
          MathFunctions.createRounding(
              type, value -> value < 0 ? Math.ceil(value) : Math.floor(value), RoundingMode.DOWN);
      case CEIL -> MathFunctions.createRounding(type, Math::ceil, RoundingMode.CEILING);
      case FLOOR -> MathFunctions.createRounding(type, Math::floor, RoundingMode.FLOOR);
      case ROUND_UNLESS_UNDERFLOW, ROUND_SIGNIFICANT, ROUND_DIFFERENCE, ROUND_AS_STORED ->
          throw new IllegalArgumentException("DecimalFloatEvaluator evaluates " + expression);
      case DIV ->
          call ->
              call.returnDecimal(
                  call.getBigDecimal(0)
                      .divide(ArithmeticFunctions.getDivisor(call), 0, RoundingMode.DOWN));
      case GCD ->
          call ->
              call.returnExact(
                  call.getAccumulator()
                      .set(
                          BigInteger.valueOf(call.getLong(0))
                              .gcd(BigInteger.valueOf(call.getLong(1)))));
      case POWER -> MathFunctions::computePower;
      case SQRT -> MathFunctions::computeSquareRoot;
      case CBRT -> MathFunctions.createFloatFunction(Math::cbrt);
      case EXP -> MathFunctions::computeExponential;
      case LN -> MathFunctions.createLogarithm(Math::log, BigDecimalMath::log);
      case LOG10 -> MathFunctions.createLogarithm(Math::log10, BigDecimalMath::log10);
      case LOG -> MathFunctions::computeLogarithmWithBase;
      case PI -> call -> call.returnDouble(Math.PI);
      case DEGREES -> MathFunctions.createAngleConversion(value -> value / (Math.PI / 180));
      case RADIANS -> MathFunctions.createAngleConversion(value -> value * (Math.PI / 180));
      case SIN -> MathFunctions.createFloatFunction(Math::sin);
      case COS -> MathFunctions.createFloatFunction(Math::cos);
      case TAN -> MathFunctions.createFloatFunction(Math::tan);
      case COT -> MathFunctions.createFloatFunction(value -> 1 / Math.tan(value));
      case ASIN -> MathFunctions.createFloatFunction(Math::asin);
      case ACOS -> MathFunctions.createFloatFunction(Math::acos);
      case ATAN -> MathFunctions.createFloatFunction(Math::atan);
      case ATAN2 -> call -> call.returnDouble(Math.atan2(call.getDouble(0), call.getDouble(1)));
      case SIND ->
          MathFunctions.createFloatFunction(
              degrees -> MathFunctions.computeSineOfDegrees(degrees % 360));
      case COSD ->
          MathFunctions.createFloatFunction(
              degrees -> MathFunctions.computeSineOfDegrees(90 - Math.abs(degrees % 360)) + 0.0);
      case SINH -> MathFunctions.createFloatFunction(Math::sinh);
      case COSH -> MathFunctions.createFloatFunction(Math::cosh);
      case TANH -> MathFunctions.createFloatFunction(Math::tanh);
      case WIDTH_BUCKET -> MathFunctions::computeWidthBucket;
      case RANDOM -> MathFunctions::generateRandom;
      case GREATEST ->
          ComparisonKeys.isHeldAsText(type)
              ? SortKeys.createExtreme(type, 1)
              : call -> selectExtreme(call, 1);
      case LEAST ->
          ComparisonKeys.isHeldAsText(type)
              ? SortKeys.createExtreme(type, -1)
              : call -> selectExtreme(call, -1);

      case CONCATENATE -> StringFunctions::concatenate;
      case STRING_TO_ARRAY -> ArrayFunctions::splitString;
      case PARSE_IDENT -> ArrayFunctions::parseIdentifier;
      case ARRAY -> ArrayFunctions::construct;
      case ARRAY_ELEMENT -> new ArrayFunctions()::getElement;
      case ARRAY_CAT -> ArrayFunctions::concatenate;
      case ARRAY_TO_STRING -> new ArrayFunctions()::joinElements;
      case CARDINALITY -> ArrayFunctions::countElements;
      case EQUALS_ANY -> new ArraySearch(expression)::testEqualsAny;
      case ARRAY_SLICE -> new ArrayFunctions()::takeSlice;
      case ARRAY_CONTAINS -> new ArraySearch(expression)::testContains;
      case ARRAY_OVERLAPS -> new ArraySearch(expression)::testOverlaps;
      case ARRAY_POSITION -> new ArraySearch(expression)::findPosition;
      case ARRAY_REPLACE -> new ArraySearch(expression)::replaceElements;
      case SORT_KEY -> SortKeys.createFunction(expression.arguments().getFirst().type());
      case JSON_MEMBER, JSON_MEMBER_TEXT, JSON_PATH, JSON_PATH_TEXT ->
          new JsonAccessors(expression)::getMember;
      case JSON_ARRAY_LENGTH -> new JsonAccessors(expression).createCounter('[');
      case JSON_OBJECT_SIZE -> new JsonAccessors(expression).createCounter('{');
      case JSON_KEY_AT -> new JsonAccessors(expression).createNumberedLookup(true);
      case JSON_VALUE_AT -> new JsonAccessors(expression).createNumberedLookup(false);
      case JSON_TYPEOF ->
          call ->
              call.returnString(
                  JsonText.getTypeName(
                      call.getData(0)[JsonText.skipSpaces(call.getData(0), call.getStart(0))]));
      case JSONB_CAST -> JsonAccessors::castScalar;
      case JSONB_EXISTS, JSONB_EXISTS_ANY ->
          new JsonAccessors(expression).createExistenceTest(false);
      case JSONB_EXISTS_ALL -> new JsonAccessors(expression).createExistenceTest(true);
      case JSONB_CONTAINS -> new JsonbContainment();
      case JSONB_CONCAT -> new JsonbEditor(expression)::concatenate;
      case JSONB_DELETE -> new JsonbEditor(expression)::removeMembers;
      case JSONB_DELETE_PATH -> new JsonbEditor(expression)::deletePath;
      case JSONB_SET -> new JsonbEditor(expression)::setPath;
      case JSONB_INSERT -> new JsonbEditor(expression)::insertAtPath;
      case JSON_STRIP_NULLS -> JsonFormatters::stripNulls;
      case JSONB_PRETTY -> JsonFormatters::indentJsonb;
      case TO_JSON -> new JsonFormatters()::formatValue;
      case JSON_BUILD_ARRAY -> new JsonFormatters()::buildArray;
      case JSON_BUILD_OBJECT -> new JsonFormatters().createObjectBuilder(" : ", ", ");
      case ROW_TO_JSON -> new JsonFormatters().createObjectBuilder(":", ",");
      case FORMAT_ARRAY_ELEMENT -> ArrayFunctions::formatElement;
      case CONCAT -> FormatFunctions::concatenateAll;
      case CONCAT_WS -> FormatFunctions::concatenateWithSeparator;
      case FORMAT -> FormatFunctions::format;
      case LENGTH ->
          call ->
              call.returnLong(
                  call.getType(0).isString()
                      ? StringFunctions.countCharacters(call, 0)
                      : call.getByteCount(0));
      case OCTET_LENGTH -> call -> call.returnLong(call.getByteCount(0));
      case LOWER -> call -> StringFunctions.convertCase(call, false);
      case UPPER -> call -> StringFunctions.convertCase(call, true);
      case INITCAP -> StringFunctions::capitalizeWords;
      case SUBSTRING -> StringFunctions::takeSubstring;
      case OVERLAY -> StringFunctions::overlay;
      case LEFT -> StringFunctions::takeLeft;
      case RIGHT -> StringFunctions::takeRight;
      case STRPOS -> StringFunctions::findPosition;
      case BTRIM -> call -> StringFunctions.trim(call, true, true);
      case LTRIM -> call -> StringFunctions.trim(call, true, false);
      case RTRIM -> call -> StringFunctions.trim(call, false, true);
      case LPAD -> call -> StringFunctions.pad(call, true);
      case RPAD -> call -> StringFunctions.pad(call, false);
      case REPLACE -> StringFunctions::replace;
      case TRANSLATE -> StringFunctions::translate;
      case REPEAT -> StringFunctions::repeat;
      case REVERSE ->
          call -> call.returnString(new StringBuilder(call.getString(0)).reverse().toString());
      case SPLIT_PART -> StringFunctions::splitPart;
      case STARTS_WITH -> StringFunctions::testPrefix;
      case ASCII ->
          call -> call.returnLong(call.getByteCount(0) == 0 ? 0 : call.getString(0).codePointAt(0));
      case CHR -> EncodingFunctions::convertCodePoint;
      case MD5 -> EncodingFunctions.createDigest("MD5");
      case KEYED_HASH -> EncodingFunctions.createKeyedHash();
      case PARTITION_BUCKET ->
          call ->
              call.returnLong(
                  PartitionField.computeBucket(
                      call.getType(0), call.getColumn(0).getValue(call.getRow()), call.getInt(1)));
      case HASHTEXT ->
          call ->
              call.returnLong(
                  JenkinsHash.hashBytes(call.getData(0), call.getStart(0), call.getEnd(0)));
      case SHA256 -> EncodingFunctions.createDigest("SHA-256");
      case TO_HEX ->
          call ->
              call.returnString(
                  call.getType(0).kind() == TypeKind.BIGINT
                      ? Long.toHexString(call.getLong(0))
                      : Integer.toHexString(call.getInt(0)));
      case QUOTE_IDENT ->
          call -> call.returnString(FormatFunctions.quoteIdentifier(call.getString(0)));
      case QUOTE_LITERAL ->
          call -> call.returnString(FormatFunctions.quoteLiteral(call.getString(0)));
      case ENCODE -> EncodingFunctions::encode;
      case DECODE -> EncodingFunctions::decode;

      case LIKE -> LikePattern.createMatcher();
      case ILIKE -> LikePattern.createCaseInsensitiveMatcher();
      case LIKE_ESCAPE ->
          call ->
              call.returnString(
                  PatternSyntax.convertLikeEscape(call.getString(0), call.getString(1)));
      case SIMILAR_TO_ESCAPE ->
          call ->
              call.returnString(
                  PatternSyntax.convertSimilarTo(call.getString(0), call.getString(1, "\\")));
      case SUBSTRING_REGEX -> new RegexFunctions()::takeSubstring;
      case REGEXP_LIKE -> new RegexFunctions()::testMatch;
      case REGEXP_ILIKE -> new RegexFunctions()::testMatchIgnoringCase;
      case REGEXP_REPLACE -> new RegexFunctions()::replaceMatches;
      case REGEXP_MATCH -> new RegexFunctions()::listGroups;
      case TRY_CAST -> throw new IllegalArgumentException("a cast needs its evaluation context");
      case REGEXP_MATCH_TEXTS -> new RegexFunctions()::listMatches;
      case REGEXP_SPLIT_TO_ARRAY -> new RegexFunctions()::splitString;
      case REGEXP_SUBSTR -> new RegexFunctions()::takeMatch;
      case REGEXP_COUNT -> new RegexFunctions()::countMatches;

      case NOW, CURRENT_DATE, LOCALTIMESTAMP, LOCALTIME ->
          call -> CastFunctions.returnInstant(call, call.getTransactionTime());
      case CLOCK_TIMESTAMP ->
          call ->
              call.returnLong(
                  TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, Instant.now())));
      case EXTRACT, DATE_PART -> new ExtractFunction();
      case DATE_TRUNC -> new TruncateFunction();
      case DATE_BIN -> DateTimeFunctions::computeBin;
      case AGE -> DateTimeFunctions::computeAge;
      case MAKE_DATE -> call -> call.returnLong(DateTimeFunctions.readDate(call));
      case MAKE_TIME -> call -> call.returnLong(DateTimeFunctions.readTime(call, 0));
      case MAKE_TIMESTAMP -> call -> call.returnLong(DateTimeFunctions.readTimestamp(call));
      case MAKE_TIMESTAMPTZ -> DateTimeFunctions.createMakeTimestamptz();
      case MAKE_INTERVAL -> DateTimeFunctions::makeInterval;
      case TO_CHAR ->
          NumberTemplate.supports(expression.arguments().getFirst().type())
              ? NumberTemplate.createFormatter()
              : DateTimeTemplate.createFormatter();
      case TO_NUMBER_TEXT -> NumberParser.createParser();
      case TO_DATE -> TemplateParser.createParser();
      case TO_TIMESTAMP ->
          expression.arguments().size() == 2
              ? TemplateParser.createParser()
              : DateTimeFunctions::convertEpochSeconds;
      case TIMEZONE -> DateTimeFunctions.createZoneConversion();
      case JUSTIFY_DAYS ->
          ArithmeticFunctions.createIntervalFunction(IntervalArithmetic::justifyDays);
      case JUSTIFY_HOURS ->
          ArithmeticFunctions.createIntervalFunction(IntervalArithmetic::justifyHours);
      case JUSTIFY_INTERVAL ->
          ArithmeticFunctions.createIntervalFunction(IntervalArithmetic::justify);

      case GEN_RANDOM_UUID -> RowFunctions::generateUuid;
      case PG_SLEEP ->
          call ->
              call.returnString(
                  MorselScheduler.callBlocking(() -> sleepSeconds(call.getDouble(0))));
    };
  }

  /**
   * Returns the greatest non-null argument if {@code direction} is 1, and the least if it is -1.
   */
  private static void selectExtreme(Invocation call, int direction) {
    int best = 0;
    for (int i = 1; i < call.getArgumentCount(); i++) {
      if (!call.isNull(i)
          && (call.isNull(best) || compareArguments(call, i, best) * direction > 0)) {
        best = i;
      }
    }
    call.getOutput().appendRow(call.getColumn(best), call.getRow());
  }

  private static int compareArguments(Invocation call, int left, int right) {
    if (call.getResultType().variant() == Type.Variant.MIXED_CHARACTER) {
      return Arrays.compareUnsigned(
          call.getData(left),
          call.getStart(left),
          findUnpaddedEnd(call, left),
          call.getData(right),
          call.getStart(right),
          findUnpaddedEnd(call, right));
    }
    int row = call.getRow();
    return Ordering.compareRows(
        call.getResultType().kind(), call.getColumn(left), row, call.getColumn(right), row);
  }

  private static int findUnpaddedEnd(Invocation call, int index) {
    int end = call.getEnd(index);
    while (end > call.getStart(index) && call.getData(index)[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  private static void generateUuid(Invocation call) {
    UUID uuid = UUID.randomUUID();
    call.getOutput().appendInt128(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  private static String sleepSeconds(double seconds) {
    CompletableFuture<String> timer =
        new CompletableFuture<String>()
            .completeOnTimeout(
                "", (long) (seconds * DateTimes.MICROSECONDS_PER_SECOND), TimeUnit.MICROSECONDS);
    try {
      return Completions.await(timer, CancellationScope::throwIfCanceled);
    } finally {
      timer.cancel(false);
    }
  }
}
