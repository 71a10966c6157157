package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A top-level column of a Parquet file. */
public final class ParquetColumn {
  /** The field id of a column that has none. */
  public static final int NO_FIELD_ID = -1;

  private final String name;
  private final int fieldId;
  private final int index;
  private final boolean nullable;
  private final boolean hasNullType;
  private final boolean hasOrderedBounds;

  /** Null if the column cannot be read. */
  private final @Nullable ColumnFormat format;

  /** {@code boundsTest} tells whether the file's bounds of a column of that format are usable. */
  ParquetColumn(
      SchemaElement element,
      int index,
      Predicate<ColumnFormat> boundsTest,
      boolean writtenByWharf) {
    this.name = requireNonNull(element.getName());
    this.fieldId = element.isSetField_id() ? element.getField_id() : NO_FIELD_ID;
    this.index = index;
    this.nullable = element.getRepetition_type() != FieldRepetitionType.REQUIRED;
    LogicalType logical = element.getLogicalType();
    this.hasNullType = logical != null && logical.isSetUNKNOWN();
    boolean primitive =
        element.isSetType()
            && element.getNum_children() == 0
            && element.getRepetition_type() != FieldRepetitionType.REPEATED;
    this.format = primitive ? ColumnFormat.find(element, writtenByWharf) : null;
    this.hasOrderedBounds = format != null && boundsTest.test(format);
  }

  public String getName() {
    return name;
  }

  public int getFieldId() {
    return fieldId;
  }

  /** Returns whether the column has Parquet's null type, whose every value is NULL. */
  public boolean hasNullType() {
    return hasNullType;
  }

  public boolean isSupported() {
    return format != null;
  }

  /**
   * Returns the type of the decoded values, or fails with 0A000 for an unsupported column. Every
   * string column has the type {@code text}.
   */
  public Type getType() {
    return getFormat().type();
  }

  /**
   * Returns whether every decoded value is, without conversion, the same value of {@code target}.
   */
  public boolean isReadableAs(Type target) {
    Type stored = getType();
    return switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          stored.isInteger() && stored.kind().compareTo(target.kind()) <= 0;
      case DOUBLE -> stored.getPhysicalType() == PhysicalType.DOUBLE;
      case DECIMAL ->
          stored.kind() == TypeKind.DECIMAL
              && stored.scale() == target.scale()
              && stored.precision() <= target.precision()
              && stored.getPhysicalType() == target.getPhysicalType();
      case VARCHAR -> stored.isString() && target.holdsAnyString();
      // INT96 does not say whether it is an instant.
      case TIMESTAMPTZ ->
          stored.kind() == target.kind() || getFormat().storedType() == StoredType.INT96;
      case TIME, TIMESTAMP -> stored.kind() == target.kind();
      default -> stored.equals(target);
    };
  }

  /** Returns whether the column is a decimal that {@code target} holds once it has 128 bits. */
  public boolean needsWidening(Type target) {
    Type stored = getType();
    return stored.kind() == TypeKind.DECIMAL
        && target.kind() == TypeKind.DECIMAL
        && stored.scale() == target.scale()
        && stored.getPhysicalType() == PhysicalType.LONG
        && target.getPhysicalType() != PhysicalType.LONG;
  }

  /** Returns whether Iceberg's type for the decoded values has another unit, sign or width. */
  public boolean hasNonIcebergType() {
    return switch (getFormat().conversion()) {
      case FROM_UNSIGNED_32,
          FROM_UNSIGNED_64,
          FROM_NANOSECONDS,
          FROM_FLOAT_16,
          FROM_LEGACY_INTERVAL ->
          true;
      case NONE,
          FROM_MILLISECONDS,
          FROM_INT96,
          FROM_FLOAT_32,
          FROM_FLOAT_64,
          SIGN_EXTEND,
          FROM_BIG_ENDIAN ->
          false;
    };
  }

  public boolean isNullable() {
    return nullable;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ParquetColumn column
        && name.equals(column.name)
        && fieldId == column.fieldId
        && index == column.index
        && nullable == column.nullable
        && hasNullType == column.hasNullType
        && hasOrderedBounds == column.hasOrderedBounds
        && Objects.equals(format, column.format);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + fieldId;
  }

  int getIndex() {
    return index;
  }

  ColumnFormat getFormat() {
    if (format == null) {
      throw createUnsupportedError();
    }
    return format;
  }

  WharfException createUnsupportedError() {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "Parquet column \"%s\" is not supported: it is a list, a map, a struct, a time in an"
            + " unknown unit or a decimal of more than %d digits",
        name,
        Type.MAX_DECIMAL_PRECISION);
  }

  /** Decodes statistics, where a null bound or a negative count is unknown. */
  ColumnStatistics createStatistics(
      byte @Nullable [] minimum, byte @Nullable [] maximum, long nullCount, long nanCount) {
    long unknown = ColumnStatistics.UNKNOWN_COUNT;
    Value lower = decodeBound(minimum);
    Value upper = decodeBound(maximum);
    // Reversed bounds prove that the writer used another order, such as the wrong signedness.
    boolean reversed =
        !lower.isNull() && !upper.isNull() && Ordering.compare(getType(), lower, upper) > 0;
    return new ColumnStatistics(
        fieldId,
        reversed ? Value.NULL : lower,
        reversed ? Value.NULL : upper,
        nullable ? Math.max(nullCount, unknown) : 0,
        getType().getPhysicalType() == PhysicalType.DOUBLE ? Math.max(nanCount, unknown) : 0,
        null);
  }

  private Value decodeBound(byte @Nullable [] bound) {
    return bound == null || !hasOrderedBounds ? Value.NULL : Bounds.decode(getFormat(), bound);
  }
}
