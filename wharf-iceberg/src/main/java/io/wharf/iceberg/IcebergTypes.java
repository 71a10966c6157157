package io.wharf.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type.PrimitiveType;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Converts types, and values in the Iceberg library's internal representation. */
final class IcebergTypes {
  private static final int INT128_BYTES = 16;

  private IcebergTypes() {}

  static Types.NestedField exportField(Field field) {
    List<Types.NestedField> children =
        field.getChildren().stream().map(IcebergTypes::exportField).toList();
    Types.NestedField.Builder builder =
        Types.NestedField.builder()
            .withId(field.id())
            .withName(field.name())
            .isOptional(field.nullable());
    if (children.isEmpty()) {
      // A file that depends on a default of 24:00 is not published.
      if (!field.initialDefault().isNull()
          && !ReaderLimits.isEndOfDay(field, field.initialDefault())) {
        builder.withInitialDefault(
            Expressions.lit(
                Objects.requireNonNull(exportValue(field.type(), field.initialDefault()))));
      }
      return builder.ofType(exportType(field.type())).build();
    }
    Types.NestedField first = children.getFirst();
    Types.NestedField last = children.getLast();
    return builder
        .ofType(
            switch (field.type().variant()) {
              case ROW -> Types.StructType.of(children);
              case MAP ->
                  Types.MapType.ofOptional(
                      first.fieldId(), last.fieldId(), first.type(), last.type());
              default -> Types.ListType.ofOptional(first.fieldId(), first.type());
            })
        .build();
  }

  /** Returns the fields within {@code field} at all depths, each before its own. */
  static Stream<Types.NestedField> streamDescendants(Types.NestedField field) {
    return field.type().isNestedType()
        ? field.type().asNestedType().fields().stream()
            .flatMap(child -> Stream.concat(Stream.of(child), streamDescendants(child)))
        : Stream.of();
  }

  static PrimitiveType exportType(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case VARCHAR, TEXT, JSON, JSONB -> Types.StringType.get();
      case BYTEA -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case INTERVAL -> Types.FixedType.ofLength(INT128_BYTES);
      case UUID -> Types.UUIDType.get();
      default -> throw new IllegalArgumentException("no column has type " + type);
    };
  }

  static Type importType(Types.NestedField field) {
    return switch (field.type()) {
      case Types.BooleanType _ -> Type.BOOLEAN;
      case Types.IntegerType _ -> Type.INTEGER;
      case Types.LongType _ -> Type.BIGINT;
      case Types.FloatType _ -> Type.REAL;
      case Types.DoubleType _ -> Type.DOUBLE;
      case Types.DecimalType decimal -> Type.decimal(decimal.precision(), decimal.scale());
      case Types.StringType _ -> Type.TEXT;
      case Types.BinaryType _, Types.FixedType _ -> Type.BYTEA;
      case Types.DateType _ -> Type.DATE;
      case Types.TimeType _ -> Type.TIME;
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
      case Types.UUIDType _ -> Type.UUID;
      case Types.ListType list -> importType(list.fields().getFirst()).getListType();
      case Types.MapType map when map.keyType().isPrimitiveType() ->
          Type.map(importType(map.fields().getFirst()), importType(map.fields().getLast()));
      case Types.StructType struct
          when !struct.fields().isEmpty()
              && struct.fields().stream().allMatch(member -> member.initialDefault() == null) ->
          Type.row(
              struct.fields().stream()
                  .map(member -> new Type.Member(member.name(), importType(member)))
                  .toList());
      default ->
          throw WharfException.format(
              SqlState.FEATURE_NOT_SUPPORTED,
              "column \"%s\" has Iceberg type %s, which is not supported",
              field.name(),
              field.type());
    };
  }

  /** Returns null for NULL. */
  static @Nullable Object exportValue(Type type, Value value) {
    if (type.kind() == TypeKind.DECIMAL && !value.isNull()) {
      return Decimals.toBigDecimal(type, value);
    }
    return switch (value) {
      case Value.NullValue() -> null;
      case Value.LongValue(long number) when type.kind() == TypeKind.BOOLEAN ->
          Boolean.valueOf(number != 0);
      case Value.LongValue(long number)
          when Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.DATE).contains(type.kind()) ->
          Integer.valueOf(Math.toIntExact(number));
      case Value.LongValue(long number) -> Long.valueOf(number);
      case Value.DoubleValue(double number) when type.kind() == TypeKind.REAL ->
          Float.valueOf((float) number);
      case Value.DoubleValue(double number) -> Double.valueOf(number);
      case Value.BytesValue(byte[] bytes) ->
          type.isString() || type.isJson() ? new String(bytes, UTF_8) : ByteBuffer.wrap(bytes);
      case Value.Int128Value(long high, long low) ->
          type.kind() == TypeKind.UUID
              ? new UUID(high, low)
              : ByteBuffer.allocate(INT128_BYTES).putLong(high).putLong(low).flip();
    };
  }

  /** Converts null to NULL. */
  static Value importValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> Value.NULL;
      case Boolean flag -> Value.of(flag.booleanValue());
      case BigDecimal decimal -> Decimals.toValue(type, decimal);
      case Number number ->
          type.getPhysicalType() == PhysicalType.DOUBLE
              ? new Value.DoubleValue(number.doubleValue())
              : Value.of(number.longValue());
      case CharSequence text -> Value.of(text.toString());
      case UUID id ->
          new Value.Int128Value(id.getMostSignificantBits(), id.getLeastSignificantBits());
      case ByteBuffer bytes -> new Value.BytesValue(ByteBuffers.toByteArray(bytes));
      default ->
          throw new IllegalArgumentException("unexpected Iceberg value of " + value.getClass());
    };
  }
}
