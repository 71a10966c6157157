package io.wharf.type;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * A SQL type.
 *
 * @param precision the digit count of a DECIMAL, or the maximum length of a VARCHAR (0 for none)
 * @param scale the fractional digit count of a DECIMAL, fixed for all values of the type
 * @param members the parts of a JSONB with the variant LIST, MAP or ROW; empty for other types
 */
public record Type(TypeKind kind, int precision, int scale, Variant variant, List<Member> members) {
  /** A list's element, a map's key or value, or a row's field. */
  public record Member(String name, Type type) {}

  /** Distinguishes types that have one representation, but convert values differently. */
  public enum Variant {
    /** The precision and scale, if any, were declared. A DECIMAL rounds its input to the scale. */
    DECLARED,
    /** A DECIMAL whose precision and scale were derived from a literal or from operands. */
    DERIVED,
    /**
     * A derived DECIMAL that may lack digits of its value, such as a quotient. Rounding a value to
     * it must leave {@link Decimals#MIN_SIGNIFICANT_DIGITS} digits.
     */
    INEXACT,
    /**
     * Plain {@code numeric}. It refuses input that exceeds the scale, and prints no trailing zeros.
     */
    UNCONSTRAINED,
    /** {@code char(n)}: a VARCHAR that is held without trailing spaces, and padded on output. */
    BLANK_PADDED,
    /** A time or a timestamp that rounds its input to {@code precision} fractional digits. */
    ROUNDED,
    /** An array of smallint in a result, whose text has spaces and no braces. Never stored. */
    INT2VECTOR,
    /** An array of bigint that the protocol describes and encodes as {@code oid[]}. */
    OID_ARRAY,
    /** A JSONB array whose elements have one nested type. It is stored as a Parquet list. */
    LIST,
    /**
     * A JSONB object whose keys, and whose values, have one type. It is stored as a Parquet map.
     */
    MAP,
    /** A JSONB object with exactly the declared fields. It is stored as a Parquet struct. */
    ROW,
    /**
     * Values of {@code char(n)} with several lengths, which are held with their trailing spaces.
     * Never stored.
     */
    MIXED_CHARACTER
  }

  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;
  public static final int MAX_SECOND_PRECISION = 6;

  /** The most lists, maps and rows that a type has within each other. */
  public static final int MAX_NESTING_DEPTH = 24;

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
  public static final Type JSON = of(TypeKind.JSON);
  public static final Type JSONB = of(TypeKind.JSONB);
  public static final Type OID_ARRAY = BIGINT.getArrayType().withVariant(Variant.OID_ARRAY);

  public static final Type MIXED_CHARACTER = VARCHAR.withVariant(Variant.MIXED_CHARACTER);

  /** Its scale is that of no DECIMAL, so that no check finds them to have one representation. */
  public static final Type DECFLOAT =
      new Type(TypeKind.DECFLOAT, 0, -1, Variant.DECLARED, List.of());

  public static Type of(TypeKind kind) {
    return new Type(kind, 0, 0, Variant.DECLARED, List.of());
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
    return new Type(TypeKind.DECIMAL, precision, scale, Variant.DECLARED, List.of());
  }

  public static Type varchar(int maxLength) {
    return new Type(TypeKind.VARCHAR, maxLength, 0, Variant.DECLARED, List.of());
  }

  /** Returns {@code char(length)}, or {@code bpchar} if {@code length} is 0. */
  public static Type character(int length) {
    return varchar(length).withVariant(Variant.BLANK_PADDED);
  }

  /** Returns the JSONB type of arrays of {@code element}. */
  public static Type list(Type element) {
    return new Type(TypeKind.JSONB, 0, 0, Variant.LIST, List.of(new Member("element", element)));
  }

  public static Type map(Type key, Type value) {
    return new Type(
        TypeKind.JSONB,
        0,
        0,
        Variant.MAP,
        List.of(new Member("key", key), new Member("value", value)));
  }

  public static Type row(List<Member> fields) {
    return new Type(TypeKind.JSONB, 0, 0, Variant.ROW, List.copyOf(fields));
  }

  public Type withVariant(Variant newVariant) {
    return new Type(kind, precision, scale, newVariant, members);
  }

  public boolean isInexact() {
    return variant == Variant.INEXACT;
  }

  public boolean isDecimalFloat() {
    return kind == TypeKind.DECFLOAT;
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
   * 24 hours. The text of a timestamptz[] is in the time zone in which it was written.
   */
  public boolean hasUnequalEquivalents() {
    return isArray()
        ? kind == TypeKind.DECIMAL_ARRAY
            || kind == TypeKind.TIMESTAMPTZ_ARRAY
            || getElementType().hasUnequalEquivalents()
        : getPhysicalType() == PhysicalType.DOUBLE
            || kind == TypeKind.INTERVAL
            || isJson()
            || variant == Variant.MIXED_CHARACTER;
  }

  public boolean isArray() {
    return kind.getElementKind() != null;
  }

  public boolean isJson() {
    return kind == TypeKind.JSON || kind == TypeKind.JSONB;
  }

  /** Returns whether values are stored as Parquet lists, maps or structs. */
  public boolean isNested() {
    return isArray() || !members.isEmpty();
  }

  /** Returns whether this is an array, or a JSONB list. */
  public boolean isList() {
    return isArray() || variant == Variant.LIST;
  }

  /** Returns the {@link #members}, or the element of an array. */
  public List<Member> getChildren() {
    return isArray() ? list(getElementType()).members : members;
  }

  /** Returns the number of children at all depths. */
  public int countDescendants() {
    return getChildren().stream().mapToInt(child -> 1 + child.type.countDescendants()).sum();
  }

  /** Returns 0 for a type that is not nested. */
  public int computeNestingDepth() {
    return getChildren().stream()
        .mapToInt(child -> 1 + child.type.computeNestingDepth())
        .max()
        .orElse(0);
  }

  /** Returns the type of this array's elements. */
  public Type getElementType() {
    TypeKind elementKind = Objects.requireNonNull(kind.getElementKind());
    if (variant == Variant.OID_ARRAY) {
      return BIGINT;
    }
    return elementKind == TypeKind.DECIMAL && precision == 0
        ? Decimals.PARSED_TYPE
        : new Type(elementKind, precision, scale, variant, members);
  }

  /** Returns the type of an array of this type. Only a DECIMAL passes its modifiers on. */
  public Type getArrayType() {
    if (isArray()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
    }
    return (kind == TypeKind.DECIMAL ? this : of(kind)).getListType();
  }

  /** Returns the type of a column of lists of this type: an array, unless this type is nested. */
  public Type getListType() {
    if (isNested()) {
      return list(this);
    }
    for (TypeKind candidate : TypeKind.values()) {
      if (candidate.getElementKind() == kind) {
        return new Type(candidate, precision, scale, variant, members);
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
    if (isArray()) {
      return precision == 0 || isUnconstrained() ? kind.getSqlName() : getElementType() + "[]";
    }
    if (isNested()) {
      return members.stream()
          .map(member -> (variant == Variant.ROW ? quoteName(member.name) + " " : "") + member.type)
          .collect(
              Collectors.joining(
                  ", ",
                  variant == Variant.LIST ? "array(" : variant == Variant.MAP ? "map(" : "row(",
                  ")"));
    }
    if (kind == TypeKind.DECIMAL) {
      return "numeric(" + precision + "," + scale + ")";
    }
    String name =
        isBlankPadded() || variant == Variant.MIXED_CHARACTER ? "character" : kind.getSqlName();
    return precision == 0 && !isRounded() ? name : name + "(" + precision + ")";
  }

  private static String quoteName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
