package io.wharf.sql.function;

import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Aggregate functions and their type rules.
 *
 * <p>An ordered-set function takes its WITHIN GROUP expression as the first argument and as the
 * only sort key; the direct argument (the fraction) is the second argument.
 */
public enum AggregateFunction {
  /** With no argument, {@code count(*)}. */
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  ANY_VALUE,
  BOOL_AND,
  BOOL_OR,
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  VAR_POP,
  VAR_SAMP,
  STDDEV_POP,
  STDDEV_SAMP,
  COVAR_POP,
  COVAR_SAMP,
  CORR,
  REGR_COUNT,
  REGR_AVGX,
  REGR_AVGY,
  REGR_SXX,
  REGR_SYY,
  REGR_SXY,
  REGR_SLOPE,
  REGR_INTERCEPT,
  REGR_R2,
  STRING_AGG,
  PERCENTILE_CONT,
  PERCENTILE_DISC,
  MODE,
  APPROX_COUNT_DISTINCT,
  /** The value, then the fraction. */
  APPROX_PERCENTILE,
  /** The result, which may be NULL, then the key. */
  MIN_BY,
  MAX_BY,
  /**
   * {@code (array_agg(x ORDER BY ...))[1]}, for which a NULL counts. SQL cannot call it by name.
   */
  FIRST_ELEMENT;

  private static final Map<String, AggregateFunction> FUNCTIONS_BY_NAME = indexByName();

  /** Returns null if no aggregate function has the lower-case {@code name}. */
  public static @Nullable AggregateFunction find(String name) {
    return FUNCTIONS_BY_NAME.get(name);
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether a call needs WITHIN GROUP. Such a function cannot have an OVER clause. */
  public boolean isOrderedSet() {
    return this == PERCENTILE_CONT || this == PERCENTILE_DISC || this == MODE;
  }

  /** Returns whether the result is a quotient, which is inexact even for exact arguments. */
  public boolean dividesByCount() {
    return switch (this) {
      case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> true;
      default -> false;
    };
  }

  public boolean usesSketch() {
    return this == APPROX_COUNT_DISTINCT || this == APPROX_PERCENTILE;
  }

  /** Returns whether DISTINCT cannot change the result. */
  public boolean ignoresDuplicates() {
    return switch (this) {
      case MIN, MAX, ANY_VALUE, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, APPROX_COUNT_DISTINCT -> true;
      default -> false;
    };
  }

  /** Returns whether the result is one of the values of the first argument. */
  public boolean selectsValue() {
    return switch (this) {
      case MIN, MAX, ANY_VALUE, MODE, PERCENTILE_DISC, MIN_BY, MAX_BY, FIRST_ELEMENT -> true;
      default -> false;
    };
  }

  /** Returns whether the result depends on the ORDER BY inside the call. */
  public boolean isOrderSensitive() {
    return this == STRING_AGG || this == FIRST_ELEMENT || isOrderedSet();
  }

  /** Returns whether a call may be split into a PARTIAL and a FINAL step. */
  public boolean isDecomposable(List<Type> argumentTypes, boolean distinct) {
    if (distinct && !ignoresDuplicates()) {
      return this == COUNT && argumentTypes.getFirst().getPhysicalType() == PhysicalType.LONG;
    }
    return !isOrderSensitive();
  }

  /** Returns the type of the column that a PARTIAL step outputs. */
  public Type getStateType(List<Type> argumentTypes, boolean distinct) {
    if (distinct && !ignoresDuplicates()) {
      return Type.BYTEA;
    }
    return switch (this) {
      case COUNT, REGR_COUNT -> Type.BIGINT;
      case MIN, MAX, ANY_VALUE, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, BIT_XOR ->
          argumentTypes.getFirst();
      case SUM -> {
        Type argument = argumentTypes.getFirst();
        if (isExact(argument)) {
          yield Decimals.inheritVariant(
              Decimals.createType(Type.MAX_DECIMAL_PRECISION, argument.scale()), argument);
        }
        yield switch (argument.kind()) {
          case REAL -> Type.DOUBLE;
          case DECFLOAT -> Type.BYTEA;
          default -> argument;
        };
      }
      default -> Type.BYTEA;
    };
  }

  /**
   * Returns the types of a call with arguments of {@code argumentTypes}, or throws 42883. Resolving
   * the returned argument types gives the same signature.
   */
  public ResolvedSignature resolve(List<Type> argumentTypes) {
    ResolvedSignature signature =
        switch (argumentTypes.size()) {
          case 0 -> this == COUNT ? ResolvedSignature.of(Type.BIGINT) : null;
          case 1 -> resolveUnary(ResolvedSignature.resolveUnknown(argumentTypes.getFirst()));
          case 2 -> resolveBinary(argumentTypes.get(0), argumentTypes.get(1));
          default -> null;
        };
    if (signature == null) {
      throw ResolvedSignature.createUndefinedError(getSqlName(), argumentTypes);
    }
    return signature;
  }

  /** Returns null if the function does not accept {@code type}. */
  private @Nullable ResolvedSignature resolveUnary(Type type) {
    Type resultType =
        switch (this) {
          case COUNT, APPROX_COUNT_DISTINCT -> Type.BIGINT;
          case ANY_VALUE, FIRST_ELEMENT -> type;
          case MIN, MAX, MODE -> type.isJson() ? null : type;
          case BOOL_AND, BOOL_OR -> type.kind() == TypeKind.BOOLEAN ? type : null;
          case BIT_AND, BIT_OR, BIT_XOR -> type.isInteger() ? type : null;
          case SUM ->
              switch (type.kind()) {
                case SMALLINT, INTEGER -> Type.BIGINT;
                case BIGINT, DECIMAL ->
                    Decimals.inheritVariant(
                        Decimals.createType(Type.MAX_DECIMAL_PRECISION, type.scale()), type);
                case REAL, DOUBLE, DECFLOAT, INTERVAL -> type;
                default -> null;
              };
          case AVG -> type.kind() == TypeKind.INTERVAL ? type : findQuotientType(type);
          case STDDEV_POP, STDDEV_SAMP -> findQuotientType(type);
          case VAR_POP, VAR_SAMP -> findQuotientType(type);
          default -> null;
        };
    return resultType == null ? null : ResolvedSignature.of(resultType, type);
  }

  /** Returns null if the function does not accept the types. */
  private @Nullable ResolvedSignature resolveBinary(Type first, Type second) {
    if (this == PERCENTILE_CONT && first.kind() == TypeKind.INTERVAL && convertsToDouble(second)) {
      return ResolvedSignature.of(Type.INTERVAL, first, Type.DOUBLE);
    }
    boolean numeric = convertsToDouble(first) && convertsToDouble(second);
    return switch (this) {
      case COVAR_POP,
          COVAR_SAMP,
          CORR,
          REGR_AVGX,
          REGR_AVGY,
          REGR_SXX,
          REGR_SYY,
          REGR_SXY,
          REGR_SLOPE,
          REGR_INTERCEPT,
          REGR_R2,
          APPROX_PERCENTILE,
          PERCENTILE_CONT ->
          numeric ? ResolvedSignature.of(Type.DOUBLE, Type.DOUBLE, Type.DOUBLE) : null;
      case REGR_COUNT ->
          numeric ? ResolvedSignature.of(Type.BIGINT, Type.DOUBLE, Type.DOUBLE) : null;
      case MIN_BY, MAX_BY -> {
        Type type = ResolvedSignature.resolveUnknown(first);
        yield second.isArray() || second.isJson()
            ? null
            : ResolvedSignature.of(type, type, ResolvedSignature.resolveUnknown(second));
      }
      case PERCENTILE_DISC -> {
        Type type = ResolvedSignature.resolveUnknown(first);
        yield convertsToDouble(second) ? ResolvedSignature.of(type, type, Type.DOUBLE) : null;
      }
      case STRING_AGG -> {
        Type type = first.kind() == TypeKind.BYTEA ? Type.BYTEA : Type.TEXT;
        yield convertsToBytes(first, type) && convertsToBytes(second, type)
            ? ResolvedSignature.of(type, type, type)
            : null;
      }
      default -> null;
    };
  }

  /** Returns the type of a mean of values of {@code type}, or null if the type is not numeric. */
  private static @Nullable Type findQuotientType(Type type) {
    if (type.isDecimalFloat()) {
      return type;
    }
    if (!isExact(type)) {
      return type.getPhysicalType() == PhysicalType.DOUBLE ? Type.DOUBLE : null;
    }
    return Decimals.createType(
            Type.MAX_DECIMAL_PRECISION, Math.max(Decimals.DEFAULT_TYPE.scale(), type.scale()))
        .withVariant(Type.Variant.INEXACT);
  }

  private static boolean isExact(Type type) {
    return type.isInteger() || type.kind() == TypeKind.DECIMAL;
  }

  private static boolean convertsToDouble(Type type) {
    return isExact(type)
        || type.getPhysicalType() == PhysicalType.DOUBLE
        || type.kind() == TypeKind.UNKNOWN;
  }

  private static boolean convertsToBytes(Type type, Type target) {
    return type.kind() == TypeKind.UNKNOWN
        || type.kind() == target.kind()
        || (type.isString() && target.isString());
  }

  private static Map<String, AggregateFunction> indexByName() {
    Map<String, AggregateFunction> functions = new HashMap<>();
    for (AggregateFunction function : values()) {
      functions.put(function.getSqlName(), function);
    }
    functions.remove(FIRST_ELEMENT.getSqlName());
    functions.putAll(Map.of("every", BOOL_AND, "variance", VAR_SAMP, "stddev", STDDEV_SAMP));
    return Map.copyOf(functions);
  }
}
