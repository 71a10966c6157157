package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigInteger;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.LogicalTypes;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/**
 * How a column's values are stored, and the SQL type that they have.
 *
 * @param byteWidth the size of a PLAIN value, or 0 for booleans and variable-length values
 */
record ColumnFormat(StoredType storedType, int byteWidth, Conversion conversion, Type type) {
  private static final int MAX_INT32_DECIMAL_PRECISION = 9;
  private static final int INT96_BYTES = 12;
  private static final int LEGACY_INTERVAL_BYTES = 12;
  private static final int INT128_BYTES = 16;

  /** The function from stored values to those of the SQL type. */
  enum Conversion {
    NONE,
    FROM_UNSIGNED_32,
    FROM_UNSIGNED_64,
    FROM_MILLISECONDS,
    FROM_NANOSECONDS,
    FROM_INT96,
    FROM_FLOAT_16,
    FROM_FLOAT_32,
    FROM_FLOAT_64,
    SIGN_EXTEND,
    FROM_BIG_ENDIAN,
    FROM_LEGACY_INTERVAL
  }

  /** Returns the format in which Wharf writes {@code type}: Iceberg's, where it defines one. */
  static ColumnFormat of(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> new ColumnFormat(StoredType.BOOLEAN, 0, Conversion.NONE, type);
      case SMALLINT, INTEGER, DATE -> new ColumnFormat(StoredType.INT32, 4, Conversion.NONE, type);
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ ->
          new ColumnFormat(StoredType.INT64, 8, Conversion.NONE, type);
      case REAL -> new ColumnFormat(StoredType.FLOAT, 4, Conversion.FROM_FLOAT_32, type);
      case DOUBLE -> new ColumnFormat(StoredType.DOUBLE, 8, Conversion.FROM_FLOAT_64, type);
      case VARCHAR, TEXT, BYTEA ->
          new ColumnFormat(StoredType.BYTE_ARRAY, 0, Conversion.NONE, type);
      // Iceberg has no JSON type.
      case JSON, JSONB -> of(Type.TEXT);
      case INTERVAL, UUID -> ofBigEndian(INT128_BYTES, type);
      case DECIMAL -> {
        if (type.precision() <= MAX_INT32_DECIMAL_PRECISION) {
          yield new ColumnFormat(StoredType.INT32, 4, Conversion.NONE, type);
        }
        yield type.getPhysicalType() == PhysicalType.LONG
            ? new ColumnFormat(StoredType.INT64, 8, Conversion.NONE, type)
            : ofBigEndian(BigInteger.TEN.pow(type.precision()).bitLength() / Byte.SIZE + 1, type);
      }
      default -> throw new IllegalArgumentException("type " + type + " cannot be stored");
    };
  }

  /** Like {@link #of}, but with Parquet's JSON and INTERVAL types, which other engines read. */
  static ColumnFormat ofExport(Type type) {
    if (type.isJson()) {
      return new ColumnFormat(StoredType.BYTE_ARRAY, 0, Conversion.NONE, type);
    }
    return type.kind() == TypeKind.INTERVAL
        ? new ColumnFormat(
            StoredType.FIXED_LEN_BYTE_ARRAY,
            LEGACY_INTERVAL_BYTES,
            Conversion.FROM_LEGACY_INTERVAL,
            type)
        : of(type);
  }

  private static ColumnFormat ofBigEndian(int byteWidth, Type type) {
    return new ColumnFormat(
        StoredType.FIXED_LEN_BYTE_ARRAY, byteWidth, Conversion.FROM_BIG_ENDIAN, type);
  }

  /** Returns an element without a type. */
  static SchemaElement createElement(Field field) {
    return new SchemaElement(field.name())
        .setField_id(field.id())
        .setRepetition_type(
            field.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
  }

  /** Describes {@code field}, with both the logical type and its legacy equivalent. */
  SchemaElement toSchemaElement(Field field) {
    SchemaElement element = createElement(field).setType(storedType.toThrift());
    if (storedType == StoredType.FIXED_LEN_BYTE_ARRAY) {
      element.setType_length(byteWidth);
    }
    TimeUnit microseconds = TimeUnit.MICROS(new MicroSeconds());
    return switch (type.kind()) {
      case SMALLINT ->
          element
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)))
              .setConverted_type(ConvertedType.INT_16);
      case DECIMAL ->
          element
              .setLogicalType(LogicalTypes.DECIMAL(type.scale(), type.precision()))
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(type.precision())
              .setScale(type.scale());
      case VARCHAR, TEXT ->
          element.setLogicalType(LogicalTypes.UTF8).setConverted_type(ConvertedType.UTF8);
      case JSON, JSONB ->
          element.setLogicalType(LogicalTypes.JSON).setConverted_type(ConvertedType.JSON);
      case DATE -> element.setLogicalType(LogicalTypes.DATE).setConverted_type(ConvertedType.DATE);
      case TIME ->
          element
              .setLogicalType(LogicalType.TIME(new TimeType(false, microseconds)))
              .setConverted_type(ConvertedType.TIME_MICROS);
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, microseconds)))
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS);
      case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
      case INTERVAL ->
          conversion == Conversion.FROM_LEGACY_INTERVAL
              ? element.setConverted_type(ConvertedType.INTERVAL)
              : element;
      default -> element;
    };
  }

  /** Returns the format of a primitive column, or null if no SQL type can hold its values. */
  static @Nullable ColumnFormat find(SchemaElement element, boolean writtenByWharf) {
    StoredType storedType = StoredType.of(element);
    LogicalType logical = getLogicalType(element);
    if (logical.isSetDECIMAL()) {
      return findDecimal(element, storedType, logical.getDECIMAL());
    }
    return switch (storedType) {
      case BOOLEAN -> of(Type.BOOLEAN);
      case FLOAT -> of(Type.REAL);
      case DOUBLE -> of(Type.DOUBLE);
      case INT96 ->
          new ColumnFormat(storedType, INT96_BYTES, Conversion.FROM_INT96, Type.TIMESTAMP);
      case INT32, INT64 -> findInteger(storedType, logical);
      case BYTE_ARRAY ->
          of(
              logical.isSetSTRING() || logical.isSetENUM() || logical.isSetJSON()
                  ? Type.TEXT
                  : Type.BYTEA);
      case FIXED_LEN_BYTE_ARRAY -> findFixed(element, logical, writtenByWharf);
    };
  }

  static boolean isUnsigned(SchemaElement element) {
    LogicalType logical = getLogicalType(element);
    return logical.isSetINTEGER() && !logical.getINTEGER().isIsSigned();
  }

  /** Raises the precision of a decimal column to the maximum. Other columns are left unchanged. */
  static void widenDecimal(SchemaElement element) {
    LogicalType logical = getLogicalType(element);
    if (logical.isSetDECIMAL()) {
      element.setLogicalType(
          LogicalTypes.DECIMAL(logical.getDECIMAL().getScale(), Type.MAX_DECIMAL_PRECISION));
    }
  }

  private static @Nullable ColumnFormat findDecimal(
      SchemaElement element, StoredType storedType, DecimalType decimal) {
    int precision = decimal.getPrecision();
    int scale = decimal.getScale();
    if (precision < 1 || precision > Type.MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      return null;
    }
    Type type = Type.decimal(precision, scale);
    Conversion fromInteger =
        type.getPhysicalType() == PhysicalType.LONG ? Conversion.NONE : Conversion.SIGN_EXTEND;
    return switch (storedType) {
      case INT32 -> new ColumnFormat(storedType, 4, fromInteger, type);
      case INT64 -> new ColumnFormat(storedType, 8, fromInteger, type);
      case BYTE_ARRAY -> new ColumnFormat(storedType, 0, Conversion.FROM_BIG_ENDIAN, type);
      case FIXED_LEN_BYTE_ARRAY ->
          element.getType_length() > 0 ? ofBigEndian(element.getType_length(), type) : null;
      case BOOLEAN, INT96, FLOAT, DOUBLE -> null;
    };
  }

  private static @Nullable ColumnFormat findInteger(StoredType storedType, LogicalType logical) {
    boolean narrow = storedType == StoredType.INT32;
    Conversion conversion = Conversion.NONE;
    Type type = narrow ? Type.INTEGER : Type.BIGINT;
    if (logical.isSetDATE()) {
      type = Type.DATE;
    } else if (logical.isSetTIME()) {
      conversion = findConversion(requireNonNull(logical.getTIME().getUnit()));
      type = Type.TIME;
    } else if (logical.isSetTIMESTAMP()) {
      conversion = findConversion(requireNonNull(logical.getTIMESTAMP().getUnit()));
      type = logical.getTIMESTAMP().isIsAdjustedToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
    } else if (logical.isSetINTEGER()) {
      IntType integer = logical.getINTEGER();
      int signedBits = integer.getBitWidth() + (integer.isIsSigned() ? 0 : 1);
      if (narrow && signedBits <= Short.SIZE) {
        type = Type.SMALLINT;
      } else if (narrow && signedBits > Integer.SIZE) {
        conversion = Conversion.FROM_UNSIGNED_32;
        type = Type.BIGINT;
      } else if (signedBits > Long.SIZE) {
        conversion = Conversion.FROM_UNSIGNED_64;
        type = Type.decimal(20, 0);
      }
    }
    return conversion == null
        ? null
        : new ColumnFormat(storedType, narrow ? 4 : 8, conversion, type);
  }

  /** Returns null for a unit that is newer than the Thrift library. */
  private static @Nullable Conversion findConversion(TimeUnit unit) {
    if (unit.isSetMILLIS()) {
      return Conversion.FROM_MILLISECONDS;
    }
    if (unit.isSetNANOS()) {
      return Conversion.FROM_NANOSECONDS;
    }
    return unit.isSetMICROS() ? Conversion.NONE : null;
  }

  private static @Nullable ColumnFormat findFixed(
      SchemaElement element, LogicalType logical, boolean writtenByWharf) {
    int width = element.getType_length();
    StoredType fixed = StoredType.FIXED_LEN_BYTE_ARRAY;
    if (width == INT128_BYTES && (logical.isSetUUID() || writtenByWharf)) {
      return of(logical.isSetUUID() ? Type.UUID : Type.INTERVAL);
    }
    if (width == Short.BYTES && logical.isSetFLOAT16()) {
      return new ColumnFormat(fixed, width, Conversion.FROM_FLOAT_16, Type.REAL);
    }
    if (width == LEGACY_INTERVAL_BYTES && element.getConverted_type() == ConvertedType.INTERVAL) {
      return new ColumnFormat(fixed, width, Conversion.FROM_LEGACY_INTERVAL, Type.INTERVAL);
    }
    return width > 0 ? new ColumnFormat(fixed, width, Conversion.NONE, Type.BYTEA) : null;
  }

  /** Returns the logical type or its legacy equivalent. No member is set if there is neither. */
  private static LogicalType getLogicalType(SchemaElement element) {
    LogicalType declared = element.getLogicalType();
    if (declared != null && declared.isSet()) {
      return declared;
    }
    return switch (element.getConverted_type()) {
      case UTF8, ENUM, JSON -> LogicalTypes.UTF8;
      case DECIMAL -> LogicalTypes.DECIMAL(element.getScale(), element.getPrecision());
      case DATE -> LogicalTypes.DATE;
      case TIME_MILLIS -> LogicalTypes.TIME_MILLIS;
      case TIME_MICROS -> LogicalTypes.TIME_MICROS;
      case TIMESTAMP_MILLIS -> LogicalTypes.TIMESTAMP_MILLIS;
      case TIMESTAMP_MICROS -> LogicalTypes.TIMESTAMP_MICROS;
      case INT_8 -> LogicalTypes.INT_8;
      case INT_16 -> LogicalTypes.INT_16;
      case UINT_8 -> LogicalTypes.UINT_8;
      case UINT_16 -> LogicalTypes.UINT_16;
      case UINT_32 -> LogicalTypes.UINT_32;
      case UINT_64 -> LogicalTypes.UINT_64;
      case null, default -> new LogicalType();
    };
  }

  boolean isBinaryDecimal() {
    return storedType.isBinary() && type.kind() == TypeKind.DECIMAL;
  }

  /** Returns whether the order of Parquet's statistics is the order of the SQL type. */
  boolean hasOrderedBounds() {
    return storedType != StoredType.INT96 && type.kind() != TypeKind.INTERVAL;
  }
}
