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
public record Type(TypeKind kind, int precision, int scale, Variant variant) {
  /** Distinguishes types that have one representation, but convert values differently. */
  public enum Variant {
    /** The precision and scale, if any, were declared. A DECIMAL rounds its input to the scale. */
    DECLARED,
    /** A DECIMAL whose precision and scale were derived from a literal or from operands. */
    DERIVED,
    /**
     * A derived DECIMAL that is already rounded, such as a quotient, and may be rounded further.
     */
    INEXACT,
    /**
     * Plain {@code numeric}. It refuses input that exceeds the scale, and prints no trailing zeros.
     */
    UNCONSTRAINED,
    /** {@code char(n)}: a VARCHAR that is held without trailing spaces, and padded on output. */
    BLANK_PADDED,
    /** A time or a timestamp that rounds its input to {@code precision} fractional digits. */
    ROUNDED
  }

  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;
  public static final int MAX_SECOND_PRECISION = 6;
  private static final long YEAR_2000_MICROSECONDS = 946_684_800_000_000L;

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
    return new Type(kind, 0, 0, Variant.DECLARED);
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
    return new Type(TypeKind.DECIMAL, precision, scale, Variant.DECLARED);
  }

  public static Type varchar(int maxLength) {
    return new Type(TypeKind.VARCHAR, maxLength, 0, Variant.DECLARED);
  }

  /** Returns {@code char(length)}, or {@code bpchar} if {@code length} is 0. */
  public static Type character(int length) {
    return varchar(length).withVariant(Variant.BLANK_PADDED);
  }

  public Type withVariant(Variant newVariant) {
    return new Type(kind, precision, scale, newVariant);
  }

  public boolean isInexact() {
    return variant == Variant.INEXACT;
  }

  public boolean isUnconstrained() {
    return variant == Variant.UNCONSTRAINED;
  }

  public boolean isRounded() {
    return variant == Variant.ROUNDED;
  }

  /** Rounds a value of this type to its precision: away from the year 2000, as PostgreSQL does. */
  public long roundMicroseconds(long microseconds) {
    if (!isRounded()) {
      return microseconds;
    }
    long unit = Math.powExact(10L, MAX_SECOND_PRECISION - precision);
    boolean roundsTiesUp = kind == TypeKind.TIME || microseconds >= YEAR_2000_MICROSECONDS;
    return Math.floorDiv(Math.addExact(microseconds, unit / 2 - (roundsTiesUp ? 0 : 1)), unit)
        * unit;
  }

  public boolean isBlankPadded() {
    return variant == Variant.BLANK_PADDED;
  }

  /** Returns whether every string converts to this type unchanged. */
  public boolean holdsAnyString() {
    return isString() && precision == 0 && !isBlankPadded();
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
    return elementKind == TypeKind.DECIMAL && precision == 0
        ? Decimals.PARSED_TYPE
        : new Type(elementKind, precision, scale, variant);
  }

  /** Returns the type of an array of this type. Only a DECIMAL passes its modifiers on. */
  public Type getArrayType() {
    for (TypeKind candidate : TypeKind.values()) {
      if (candidate.getElementKind() == kind) {
        return kind == TypeKind.DECIMAL
            ? new Type(candidate, precision, scale, variant)
            : of(candidate);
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
    String name = isBlankPadded() ? "character" : kind.getSqlName();
    return (precision == 0 && !isRounded()) || isArray() ? name : name + "(" + precision + ")";
  }
}
