package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's conversions between types.
 *
 * <p>An unknown literal is parsed when it is coerced, unless its value depends on the session. An
 * unknown {@link Parameter} is replaced by one of the target type without modifiers, so the
 * inferred types can be read from the bound statement. A numeric parameter is inferred as {@link
 * Decimals#DEFAULT_TYPE}; to keep it exact, bind again with {@link Decimals#inferType} of its
 * value.
 */
public final class Coercions {
  private static final Set<String> RELATIVE_DATES = Set.of("now", "today", "tomorrow", "yesterday");

  private static final Set<String> ORDER_OPERATORS = Set.of("<", "<=", ">", ">=");

  private Coercions() {}

  public static boolean canCoerce(Type source, Type target, CastContext context) {
    CastContext required = findRequiredContext(source.kind(), target.kind());
    return required != null && required.compareTo(context) <= 0;
  }

  /** Returns the first context that permits the conversion, or null if there is none. */
  static @Nullable CastContext findRequiredContext(TypeKind source, TypeKind target) {
    TypeCategory sourceCategory = TypeCategory.of(source);
    TypeCategory targetCategory = TypeCategory.of(target);
    if (source == target || source == TypeKind.UNKNOWN) {
      return CastContext.IMPLICIT;
    }
    if (targetCategory == TypeCategory.STRING) {
      return sourceCategory == TypeCategory.STRING ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
    }
    if (sourceCategory == TypeCategory.STRING) {
      return CastContext.EXPLICIT;
    }
    if (sourceCategory == TypeCategory.JSON) {
      boolean isScalarCast =
          source == TypeKind.JSONB
              && (targetCategory == TypeCategory.NUMERIC || target == TypeKind.BOOLEAN);
      return targetCategory == TypeCategory.JSON
          ? CastContext.ASSIGNMENT
          : isScalarCast ? CastContext.EXPLICIT : null;
    }
    TypeKind sourceElement = source.getElementKind();
    TypeKind targetElement = target.getElementKind();
    if (sourceElement != null && targetElement != null) {
      return findRequiredContext(sourceElement, targetElement);
    }
    if (target == TypeKind.TIME) {
      return source == TypeKind.TIMESTAMP
              || source == TypeKind.TIMESTAMPTZ
              || source == TypeKind.INTERVAL
          ? CastContext.ASSIGNMENT
          : null;
    }
    if (source == TypeKind.TIME) {
      return target == TypeKind.INTERVAL ? CastContext.IMPLICIT : null;
    }
    if (sourceCategory == targetCategory) {
      return sourceCategory.getRank(source) < sourceCategory.getRank(target)
          ? CastContext.IMPLICIT
          : CastContext.ASSIGNMENT;
    }
    return EnumSet.of(source, target).equals(EnumSet.of(TypeKind.INTEGER, TypeKind.BOOLEAN))
        ? CastContext.EXPLICIT
        : null;
  }

  /**
   * Returns {@code expression} with exactly the type {@code target}, or throws 42846 (explicit) or
   * 42804.
   */
  public static Expression coerce(Expression expression, Type target, CastContext context) {
    Type source = expression.type();
    if (source.equals(target)) {
      return expression;
    }
    boolean explicit = context == CastContext.EXPLICIT;
    if (!canCoerce(source, target, context)) {
      throw WharfException.format(
          explicit ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
          "cannot %s type %s to %s",
          explicit ? "cast" : "convert",
          source.kind().getSqlName(),
          target.kind().getSqlName());
    }
    if (expression instanceof Constant constant && constant.value().isNull()) {
      return new Constant(target, Value.NULL);
    }
    if (source.equals(Type.MIXED_CHARACTER)) {
      return coerce(BlankPadding.removePadding(expression), target, context);
    }
    if (source.equals(BlankPadding.MIXED_ARRAY) && target.isArray()) {
      return coerce(BlankPadding.removeElementPadding(expression), target, context);
    }
    if (target.equals(Type.MIXED_CHARACTER) && source.isBlankPadded()) {
      return new Cast(BlankPadding.padToLength(expression), target, explicit);
    }
    if (target.isString()
        && source.equals(Decimals.PARSED_TYPE)
        && expression instanceof Cast parsed
        && parsed.operand().type().isString()) {
      return coerce(ArrayCalls.normalizeNumericText(parsed.operand()), target, context);
    }
    if (target.getPhysicalType() == PhysicalType.DOUBLE
        && source.equals(Decimals.PARSED_TYPE)
        && expression instanceof Cast(Constant literal, _, _)
        && literal.type().isString()) {
      return coerceLiteral(literal.value(), target, explicit);
    }
    if (source.isJson() && !target.isJson() && !target.isString()) {
      return new Expression.Call(ScalarFunction.JSONB_CAST, List.of(expression), target);
    }
    if (source.kind() != TypeKind.UNKNOWN) {
      return new Cast(expression, target, explicit);
    }
    if (expression instanceof Constant(_, Value value)) {
      return coerceLiteral(value, target, explicit);
    }
    if (expression instanceof Parameter parameter) {
      Type inferred =
          target.kind() == TypeKind.DECIMAL
              ? Decimals.DEFAULT_TYPE
              : target.equals(Type.OID_ARRAY) ? target : Type.of(target.kind());
      return coerce(new Parameter(parameter.index(), inferred), target, context);
    }
    return new Cast(expression, target, explicit);
  }

  private static Expression coerceLiteral(Value literal, Type target, boolean explicit) {
    if (target.holdsAnyString()) {
      return new Constant(target, literal);
    }
    String text = literal.toString();
    boolean dependsOnSession =
        target.kind() == TypeKind.TIMESTAMPTZ
            || target.kind() == TypeKind.TIMESTAMPTZ_ARRAY
            || !target.members().isEmpty()
            || (isDateTime(target) && (isRelativeDate(text) || DateOrder.affects(text)));
    return dependsOnSession || target.isString()
        ? new Cast(new Constant(Type.TEXT, literal), target, explicit)
        : new Constant(target, new TextCodec(ZoneOffset.UTC).parse(target, text));
  }

  /** Returns whether {@code type} is a date, a time or a timestamp, or has one within it. */
  public static boolean isDateTime(Type type) {
    return TypeCategory.DATETIME.contains(type.kind())
        || type.getChildren().stream().anyMatch(child -> isDateTime(child.type()));
  }

  /** Returns whether {@code expression} is a string literal that has no type yet. */
  public static boolean isUntypedLiteral(Expression expression) {
    return expression instanceof Constant(Type type, Value.BytesValue _)
        && type.equals(Type.UNKNOWN);
  }

  /** Returns whether {@code text} is now, today, tomorrow or yesterday. */
  public static boolean isRelativeDate(String text) {
    return RELATIVE_DATES.contains(text.strip().toLowerCase(Locale.ROOT));
  }

  /**
   * Converts to {@code numeric} without modifiers, keeping the operand's own scale if it has one.
   */
  public static Expression coerceToNumeric(Expression expression, CastContext context) {
    return coerce(expression, getNumericType(expression), context);
  }

  /**
   * Gives an unknown literal or parameter the type text, and returns other expressions unchanged.
   */
  public static Expression resolveUnknown(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN
        ? coerce(expression, Type.TEXT, CastContext.IMPLICIT)
        : expression;
  }

  /** Returns the narrowest decimal type for the values of {@code expression}. */
  static Type getNumericType(Expression expression) {
    Type type = expression.type();
    if (expression instanceof Constant(_, Value value) && type.kind() != TypeKind.DECIMAL) {
      if (value.isNull()) {
        return Decimals.createType(1, 0);
      }
      if (type.isInteger()) {
        return Decimals.inferType(Decimals.toBigDecimal(type, value));
      }
      if (type.kind() == TypeKind.UNKNOWN || type.isString()) {
        return Decimals.inferType(TextCodec.parseNumeric(value.toString()));
      }
    }
    if (type.isString() || type.isJson()) {
      return Decimals.PARSED_TYPE;
    }
    return type.isInteger() || type.kind() == TypeKind.DECIMAL
        ? Decimals.toDecimalType(type)
        : Decimals.DEFAULT_TYPE;
  }

  /**
   * Returns the type to which all {@code expressions} convert implicitly, or throws 42804.
   *
   * @param construct the name for the error message, such as CASE or UNION
   */
  public static Type getCommonType(String construct, List<? extends Expression> expressions) {
    Type common = Type.UNKNOWN;
    for (Expression expression : expressions) {
      Type merged = mergeTypes(common, expression.type());
      if (merged == null) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched",
            construct,
            common.kind().getSqlName(),
            expression.type().kind().getSqlName());
      }
      common = merged;
    }

    for (Expression expression : expressions) {
      boolean adoptsType =
          common.equals(BlankPadding.MIXED_ARRAY)
              || (common.equals(Type.OID_ARRAY) && expression.type().equals(Type.UNKNOWN))
              || (common.isBlankPadded() && expression instanceof Constant(_, Value.NullValue _));
      if (!expression.type().equals(common) && !adoptsType) {
        if (common.kind() == TypeKind.DECIMAL) {
          return getCommonNumericType(expressions);
        }
        common =
            BlankPadding.toStoredType(common).isBlankPadded()
                ? Type.MIXED_CHARACTER
                : Type.of(common.kind());
      }
    }
    return common.kind() == TypeKind.UNKNOWN ? Type.TEXT : common;
  }

  /** Returns {@code expressions} converted to their {@linkplain #getCommonType common type}. */
  public static List<Expression> coerceToCommonType(
      String construct, List<Expression> expressions) {
    Type common = getCommonType(construct, expressions);
    return Lists.mapAll(
        expressions, expression -> coerce(expression, common, CastContext.IMPLICIT));
  }

  /** Returns the type to which the other converts implicitly, or null if there is none. */
  private static @Nullable Type mergeTypes(Type left, Type right) {
    if (left.kind() == TypeKind.UNKNOWN || right.kind() == TypeKind.UNKNOWN) {
      return left.kind() == TypeKind.UNKNOWN ? right : left;
    }
    if (TypeCategory.of(left.kind()) != TypeCategory.of(right.kind())) {
      return null;
    }
    if (canCoerce(right, left, CastContext.IMPLICIT)) {
      return left;
    }
    return canCoerce(left, right, CastContext.IMPLICIT) ? right : null;
  }

  private static Type getCommonNumericType(List<? extends Expression> expressions) {
    int integerDigits = 0;
    int scale = 0;
    for (Expression expression : expressions) {
      Type type = getNumericType(expression);
      integerDigits = Math.max(integerDigits, Decimals.getIntegerDigits(type));
      scale = Math.max(scale, type.scale());
    }
    Type common = Decimals.createType(integerDigits, scale);
    for (Expression expression : expressions) {
      common = Decimals.inheritVariant(common, expression.type());
    }
    return common;
  }

  /**
   * Returns the operands of a comparison or an IN list in one representation, or throws 42883. An
   * operand that already has that representation gets no cast, so its type may differ from the
   * others'. Arrays and jsonb are replaced by their {@link ComparisonKeys}.
   */
  public static List<Expression> coerceComparisonOperands(
      String operator, List<Expression> operands) {
    boolean needsOrder = ORDER_OPERATORS.contains(operator);
    return Lists.mapAll(
        promoteComparisonOperands(operator, operands),
        operand -> ComparisonKeys.createKey(operand, needsOrder));
  }

  /** Like {@link #coerceComparisonOperands}, without keys. */
  public static List<Expression> promoteComparisonOperands(
      String operator, List<Expression> originals) {
    List<Expression> operands = Lists.mapAll(originals, BlankPadding::removePadding);
    Type common = Type.UNKNOWN;
    for (Expression operand : operands) {
      Type type = operand.type();
      Type merged = mergeTypes(common, type);
      if (merged == null) {
        throw WharfException.format(
            SqlState.UNDEFINED_FUNCTION,
            "operator does not exist: %s %s %s",
            common.kind().getSqlName(),
            operator,
            type.kind().getSqlName());
      }

      boolean mixed =
          common.kind() != type.kind()
              && common.kind() != TypeKind.UNKNOWN
              && type.kind() != TypeKind.UNKNOWN;
      common = mixed && merged.kind() == TypeKind.REAL ? Type.DOUBLE : merged;
    }
    if (operands.stream().anyMatch(operand -> operand.type().equals(BlankPadding.MIXED_ARRAY))) {
      return Lists.mapAll(
          operands, operand -> coerce(operand, BlankPadding.MIXED_ARRAY, CastContext.IMPLICIT));
    }
    // Trailing spaces are insignificant beside char(n), unless an operand is text.
    if (common.kind() == TypeKind.VARCHAR
        && operands.stream().noneMatch(operand -> operand.type().equals(Type.TEXT))
        && operands.stream().anyMatch(operand -> operand.type().isBlankPadded())) {
      return Lists.mapAll(
          operands,
          operand ->
              operand.type().isBlankPadded()
                  ? operand
                  : coerce(operand, Type.character(0), CastContext.IMPLICIT));
    }
    Type target =
        switch (common.kind()) {
          case DECIMAL -> getCommonNumericType(operands);
          case UNKNOWN, VARCHAR -> Type.TEXT;

          default -> Type.of(common.kind());
        };
    return Lists.mapAll(
        operands,
        operand ->
            hasRepresentation(operand.type(), target)
                ? operand
                : coerce(operand, target, CastContext.IMPLICIT));
  }

  /**
   * Returns whether values of {@code source} are, unchanged, values of the wider {@code target}.
   */
  static boolean hasRepresentation(Type source, Type target) {
    if (source.kind() == TypeKind.DECIMAL && target.kind() == TypeKind.DECIMAL) {
      return source.scale() == target.scale()
          && source.getPhysicalType() == target.getPhysicalType();
    }
    return source.kind() == target.kind()
        || (source.isInteger() && target.isInteger())
        || (source.isString() && target.isString());
  }
}
