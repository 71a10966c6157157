package io.wharf.type;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.Objects;

/**
 * A SQL type.
 *
 * @param precision the digit count of a DECIMAL, or the maximum length of a VARCHAR (0 for none)
 * @param scale the fractional digit count of a DECIMAL, fixed for all values of the type
 */
public record Type(TypeKind kind, int precision, int scale) {
  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;

  public static final Type UNKNOWN = of(TypeKind.UNKNOWN);
  public static final Type BOOLEAN = of(TypeKind.BOOLEAN);
  public static final Type SMALLINT = of(TypeKind.SMALLINT);
  public static final Type INTEGER = of(TypeKind.INTEGER);
  public static final Type BIGINT = of(TypeKind.BIGINT);
  public static final Type REAL = of(TypeKind.REAL);
  public static final Type DOUBLE = of(TypeKind.DOUBLE);
  public static final Type VARCHAR = of(TypeKind.VARCHAR);
  public static final Type TEXT = of(TypeKind.TEXT);
  public static final Type BYTEA = of(TypeKind.BYTEA);
  public static final Type DATE = of(TypeKind.DATE);
  public static final Type TIME = of(TypeKind.TIME);
  public static final Type TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final Type INTERVAL = of(TypeKind.INTERVAL);
  public static final Type UUID = of(TypeKind.UUID);

  public static Type of(TypeKind kind) {
    return new Type(kind, 0, 0);
  }

  public static Type decimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric(%d,%d) is invalid: precision must be between 1 and %d, and scale between 0 and precision",
          precision,
          scale,
          MAX_DECIMAL_PRECISION);
    }
    return new Type(TypeKind.DECIMAL, precision, scale);
  }

  public static Type varchar(int maxLength) {
    return new Type(TypeKind.VARCHAR, maxLength, 0);
  }

  public PhysicalType getPhysicalType() {
    return kind == TypeKind.DECIMAL && precision <= MAX_LONG_DECIMAL_PRECISION
        ? PhysicalType.LONG
        : kind.getPhysicalType();
  }

  public boolean isInteger() {
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  /**
   * Returns whether values that compare as equal can be told apart, such as 0 and -0, or 1 day and
   * 24 hours.
   */
  public boolean hasUnequalEquivalents() {
    return getPhysicalType() == PhysicalType.DOUBLE || kind == TypeKind.INTERVAL;
  }

  public boolean isArray() {
    return kind.getElementKind() != null;
  }

  /** Returns the type of this array's elements. */
  public Type getElementType() {
    TypeKind elementKind = Objects.requireNonNull(kind.getElementKind());
    return elementKind == TypeKind.DECIMAL ? Decimals.DEFAULT_TYPE : of(elementKind);
  }

  /** Returns the type of an array of this type, which has no modifiers. */
  public Type getArrayType() {
    for (TypeKind candidate : TypeKind.values()) {
      if (candidate.getElementKind() == kind) {
        return of(candidate);
      }
    }
    throw WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED, "arrays of type %s are not supported", this);
  }

  public boolean isString() {
    return kind == TypeKind.VARCHAR || kind == TypeKind.TEXT;
  }

  @Override
  public String toString() {
    if (kind == TypeKind.DECIMAL) {
      return "numeric(" + precision + "," + scale + ")";
    }
    return precision == 0 ? kind.getSqlName() : kind.getSqlName() + "(" + precision + ")";
  }
}
