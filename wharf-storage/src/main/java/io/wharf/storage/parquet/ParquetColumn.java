package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A top-level column of a Parquet file, or an element, key, value or field within one. */
public final class ParquetColumn {
  /** The field id of a column that has none. */
  public static final int NO_FIELD_ID = -1;

  private final String name;
  private final int fieldId;
  private final int index;
  private final Levels levels;
  private final boolean hasNullType;
  private final boolean isUnsigned;
  private final boolean hasOrderedBounds;

  /** Null if the column is nested or cannot be read. */
  private final @Nullable ColumnFormat format;

  /** Null if the column cannot be read. */
  private final @Nullable Type type;

  private final List<ParquetColumn> children;

  /** {@code index} is that of the top-level column. */
  ParquetColumn(
      SchemaElement element,
      int index,
      Levels levels,
      @Nullable ColumnFormat format,
      boolean hasOrderedBounds,
      @Nullable Type type,
      List<ParquetColumn> children) {
    this.name = requireNonNull(element.getName());
    this.fieldId = element.isSetField_id() ? element.getField_id() : NO_FIELD_ID;
    this.index = index;
    this.levels = levels;
    LogicalType logical = element.getLogicalType();
    this.hasNullType = format != null && logical != null && logical.isSetUNKNOWN();
    this.isUnsigned = ColumnFormat.isUnsigned(element);
    this.format = format;
    this.hasOrderedBounds = hasOrderedBounds;
    this.type = type;
    this.children = children;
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
    return type != null;
  }

  /**
   * Returns the type of the decoded values, or fails with 0A000 for an unsupported column. Every
   * string column has the type {@code text}. A list of scalars is an array, and other nested
   * columns are jsonb.
   */
  public Type getType() {
    if (type == null) {
      throw createUnsupportedError();
    }
    return type;
  }

  /**
   * Returns whether every decoded value is, without conversion, the same value of {@code target}.
   */
  public boolean isReadableAs(Type target) {
    Type stored = getType();
    if (stored.isNested()) {
      return isReadableAs(createUnnumberedField(target), true);
    }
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

  /**
   * Returns whether scans can read the column in place as {@code field}. Fields of a row that the
   * file lacks are NULL.
   *
   * @param requiresNames false if struct fields that have ids may have been renamed or dropped
   */
  public boolean isReadableAs(Field field, boolean requiresNames) {
    Type target = field.type();
    if (!getType().isNested()) {
      return !target.isNested()
          && ((hasNullType && levels.isNested())
              || (!target.isRounded() && (isReadableAs(target) || needsWidening(target))));
    }
    if (getType().isList() ? !target.isList() : getType().variant() != target.variant()) {
      return false;
    }
    List<Field> fields = field.getChildren();
    for (int i = 0; i < children.size(); i++) {
      ParquetColumn child = children.get(i);
      Field match = findChildField(i, fields);
      boolean isRenamedOrDropped =
          getType().variant() == Type.Variant.ROW
              && (match == null || !match.name().equals(child.name));
      if ((isRenamedOrDropped && (requiresNames || child.fieldId == NO_FIELD_ID))
          || (match != null
              && (!child.isReadableAs(match, requiresNames)
                  || (child.matchesById(match) && child.fieldId != match.id())))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the one of {@code fields} that the child at {@code childIndex} holds, or null if there
   * is none.
   */
  @Nullable Field findChildField(int childIndex, List<Field> fields) {
    if (getType().variant() != Type.Variant.ROW) {
      return fields.get(childIndex);
    }
    ParquetColumn child = children.get(childIndex);
    return fields.stream()
        .filter(
            field ->
                child.matchesById(field)
                    ? child.fieldId == field.id()
                    : child.name.equals(field.name()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns this column, or its descendant for a field of a row; null if the file has no values of
   * that field.
   */
  public @Nullable ParquetColumn findPart(Field field) {
    int childDepth = levels.depth() + 1;
    if (childDepth > field.ancestors().size()) {
      return hasNullType && levels.isNested() ? null : this;
    }
    Field.Ancestor step =
        childDepth < field.ancestors().size()
            ? field.ancestors().get(childDepth)
            : new Field.Ancestor(field.id(), field.name());
    for (ParquetColumn child : children) {
      if (child.fieldId == NO_FIELD_ID
          ? child.name.equals(step.name())
          : child.fieldId == step.id()) {
        return child.findPart(field);
      }
    }
    return null;
  }

  private boolean matchesById(Field field) {
    return fieldId != NO_FIELD_ID && field.id() != NO_FIELD_ID;
  }

  /** Returns a field whose parts match those of a file by name. */
  static Field createUnnumberedField(Type type) {
    return new Field(
        NO_FIELD_ID,
        "",
        type,
        true,
        null,
        Value.NULL,
        Collections.nCopies(type.countDescendants(), NO_FIELD_ID),
        List.of());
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
    if (!children.isEmpty()) {
      return children.stream().anyMatch(ParquetColumn::hasNonIcebergType);
    }
    if (isUnsigned) {
      return true;
    }
    return switch (getFormat().conversion()) {
      case FROM_UNSIGNED_32,
          FROM_UNSIGNED_64,
          FROM_MILLISECONDS,
          FROM_NANOSECONDS,
          FROM_INT96,
          FROM_FLOAT_16,
          FROM_LEGACY_INTERVAL ->
          true;
      case NONE -> getFormat().storedType() == StoredType.FIXED_LEN_BYTE_ARRAY;
      case FROM_FLOAT_32, FROM_FLOAT_64, SIGN_EXTEND, FROM_BIG_ENDIAN -> false;
    };
  }

  public boolean isNullable() {
    return levels.definition() > 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ParquetColumn column
        && name.equals(column.name)
        && fieldId == column.fieldId
        && index == column.index
        && levels.equals(column.levels)
        && Objects.equals(type, column.type)
        && children.equals(column.children)
        && hasNullType == column.hasNullType
        && isUnsigned == column.isUnsigned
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

  String describe(RangeReader input) {
    return "column \"%s\" of Parquet file \"%s\"".formatted(name, input.getName());
  }

  /** Converts a failure to decode the column into an error that names it. */
  RuntimeException describeFailure(RangeReader input, RuntimeException failure) {
    String location = describe(input);
    return switch (failure) {
      case MalformedDataException malformed -> malformed.toCorruptionError(location);
      case ArithmeticException _ ->
          new WharfException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "%s has a value that is out of range for type %s: %s"
                  .formatted(location, getType(), failure.getMessage()),
              failure);
      case WharfException error ->
          new WharfException(error.getSqlState(), location + ": " + error.getMessage(), error);
      default -> failure;
    };
  }

  Levels getLevels() {
    return levels;
  }

  /** Returns the element of a list, the key and value of a map, or the fields of a struct. */
  public List<ParquetColumn> getChildren() {
    return children;
  }

  /** Returns the columns that have pages, in the order of their chunks. */
  Stream<ParquetColumn> streamLeaves() {
    return children.isEmpty()
        ? Stream.of(this)
        : children.stream().flatMap(ParquetColumn::streamLeaves);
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
        "Parquet column \"%s\" is not supported: it has a time in an unknown unit, a decimal of more than"
            + " %d digits, a variant, a map with nested keys, a struct with repeated names, or more than %d levels",
        name,
        Type.MAX_DECIMAL_PRECISION,
        Type.MAX_NESTING_DEPTH);
  }

  /** Decodes statistics, where a null bound or a negative count is unknown. */
  ColumnStatistics createStatistics(
      byte @Nullable [] minimum, byte @Nullable [] maximum, long nullCount, long nanCount) {
    long unknown = ColumnStatistics.UNKNOWN_COUNT;
    // Adoption does not verify the statistics of leaves.
    if (levels.isNested()) {
      return new ColumnStatistics(
          fieldId,
          Value.NULL,
          Value.NULL,
          unknown,
          getType().getPhysicalType() == PhysicalType.DOUBLE ? unknown : 0,
          null);
    }
    Value lower = decodeBound(minimum);
    Value upper = decodeBound(maximum);
    // Reversed bounds prove that the writer used another order, such as the wrong signedness.
    boolean reversed =
        !lower.isNull() && !upper.isNull() && Ordering.compare(getType(), lower, upper) > 0;
    return new ColumnStatistics(
        fieldId,
        reversed ? Value.NULL : lower,
        reversed ? Value.NULL : upper,
        isNullable() ? Math.max(nullCount, unknown) : 0,
        getType().getPhysicalType() == PhysicalType.DOUBLE ? Math.max(nanCount, unknown) : 0,
        null);
  }

  private Value decodeBound(byte @Nullable [] bound) {
    return bound == null || !hasOrderedBounds ? Value.NULL : Bounds.decode(getFormat(), bound);
  }
}
