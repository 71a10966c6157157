package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.text.ArrayText;
import io.wharf.text.DateOrder;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.text.Utf8;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.PostgresType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one session's parameters and rows, in text or binary format. Not thread-safe. */
final class RowCodec {
  private final TextCodec textCodec;
  private final BinaryCodec binaryCodec = new BinaryCodec();
  private final ZoneId timeZone;
  private final DateOrder dateOrder;

  RowCodec(ZoneId timeZone, DateOrder dateOrder) {
    this.dateOrder = dateOrder;
    this.timeZone = timeZone;
    textCodec = new TextCodec(timeZone, dateOrder);
  }

  boolean hasSettings(ZoneId otherZone, DateOrder otherOrder) {
    return timeZone.equals(otherZone) && dateOrder == otherOrder;
  }

  /** Reads the parameter formats and values of a Bind message. */
  List<Constant> readParameters(FrontendMessage message, ParsedStatement statement) {
    List<Type> types = statement.getParameterTypes();
    Formats formats = Formats.read(message);
    int parameterCount = message.readUnsignedShort();
    formats.requireCount(parameterCount, "parameters");
    if (parameterCount != types.size()) {
      throw WharfException.format(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the prepared statement requires %d",
          parameterCount,
          types.size());
    }
    List<Constant> parameters = new ArrayList<>(parameterCount);
    Map<PhysicalType, ColumnBuilder> builders = new EnumMap<>(PhysicalType.class);
    for (Type type : types) {
      int length = message.readInt();
      if (length == -1) {
        parameters.add(new Constant(type, Value.NULL));
        continue;
      }
      int start = message.skipBytes(length);
      while (statement.parameterOids()[parameters.size()] == TypeOids.BPCHAR
          && length > 0
          && message.getBody()[start + length - 1] == ' ') {
        length--; // A char(n) is held without its padding.
      }
      if (statement.parameterOids()[parameters.size()] == TypeOids.OID
          && formats.isBinary(parameters.size())
          && length == Integer.BYTES) {
        int oid = ByteBuffer.wrap(message.getBody()).getInt(start);
        parameters.add(new Constant(type, Value.of(Integer.toUnsignedLong(oid))));
        continue;
      }
      try {
        parameters.add(
            decodeParameter(
                type,
                formats.isBinary(parameters.size()),
                message.getBody(),
                start,
                length,
                builders));
      } catch (WharfException e) {
        throw new WharfException(
            e.getSqlState(), e.getMessage() + " (parameter $" + (parameters.size() + 1) + ")", e);
      }
    }
    return parameters;
  }

  Constant decodeParameter(
      Type type,
      boolean binary,
      byte[] data,
      int start,
      int length,
      Map<PhysicalType, ColumnBuilder> builders) {
    if (type.kind() == TypeKind.DECIMAL) {
      BigDecimal number =
          NumericParameters.shortenFraction(
              binary
                  ? BinaryNumeric.decode(ByteBuffer.wrap(data, start, length))
                  : TextCodec.parseNumeric(Utf8.decode(data, start, start + length)));
      Type exactType = Decimals.inferType(number);
      return new Constant(exactType, Decimals.toValue(exactType, number));
    }
    if (binary && type.isArray()) {
      return decodeArray(type, Arrays.copyOfRange(data, start, start + length), builders);
    }
    boolean hasVersion = binary && type.kind() == TypeKind.JSONB;
    if (hasVersion && (length == 0 || data[start] != BinaryCodec.JSONB_VERSION)) {
      throw new WharfException(
          SqlState.INVALID_BINARY_REPRESENTATION, "a binary jsonb must start with version 1");
    }
    if (binary && !type.isString() && !type.isJson() && type.kind() != TypeKind.UNKNOWN) {
      return new Constant(
          type, BinaryCodec.decode(type.kind(), ByteBuffer.wrap(data, start, length)));
    }
    ColumnBuilder builder =
        builders.computeIfAbsent(type.getPhysicalType(), _ -> new ColumnBuilder(type));
    builder.reset();
    textCodec.parse(type, data, hasVersion ? start + 1 : start, start + length, builder);
    Value value = builder.getView().getValue(0);
    return new Constant(ArrayText.inferType(type, value), value);
  }

  /**
   * Reads the dimension count, a flag, the element OID, the length, the lower bound and the
   * elements.
   */
  private Constant decodeArray(Type type, byte[] data, Map<PhysicalType, ColumnBuilder> builders) {
    ByteBuffer input = ByteBuffer.wrap(data);
    List<@Nullable String> elements = new ArrayList<>();
    try {
      int dimensionCount = input.getInt();
      input.getInt();
      int elementOid = input.getInt();
      if (TypeOids.getType(elementOid).kind() != type.getElementType().kind()) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH, "the elements of a binary %s have another type", type);
      }
      int elementCount = dimensionCount == 0 ? 0 : input.getInt();
      if (dimensionCount != 0 && (dimensionCount != 1 || input.getInt() != 1)) {
        throw new WharfException(
            SqlState.FEATURE_NOT_SUPPORTED, "an array must have one dimension that starts at 1");
      }
      while (elements.size() < elementCount) {
        int length = input.getInt();
        if (length == -1) {
          elements.add(null);
          continue;
        }
        int start = Objects.checkFromIndexSize(input.position(), length, input.limit());
        input.position(start + length);
        if (elementOid == TypeOids.OID && length == Integer.BYTES) {
          elements.add(Integer.toUnsignedString(input.getInt(start)));
          continue;
        }
        Constant element =
            decodeParameter(type.getElementType(), true, data, start, length, builders);
        elements.add(textCodec.format(element.type(), element.value()));
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new WharfException(
          SqlState.INVALID_BINARY_REPRESENTATION, "a binary " + type + " is truncated", e);
    }
    Value array = Value.of(ArrayText.format(elements));
    return new Constant(ArrayText.inferType(type, array), array);
  }

  private void encodeArray(Type type, Value array, TextBuffer body) {
    List<@Nullable String> elements = ArrayText.parse(array.toString());
    NetworkOrder.appendInt(body, elements.isEmpty() ? 0 : 1);
    NetworkOrder.appendInt(body, elements.contains(null) ? 1 : 0);
    boolean hasOids = type.equals(Type.OID_ARRAY);
    NetworkOrder.appendInt(body, hasOids ? TypeOids.OID : TypeOids.getOid(type.getElementType()));
    if (!elements.isEmpty()) {
      NetworkOrder.appendInt(body, elements.size());
      NetworkOrder.appendInt(body, 1);
    }
    for (String element : elements) {
      NetworkOrder.appendInt(body, -1);
      if (element != null) {
        Type elementType = ArrayText.inferElementType(type, element);
        ColumnBuilder builder = new ColumnBuilder(elementType);
        builder.appendValue(textCodec.parse(elementType, element));
        int start = body.getLength();
        if (hasOids) {
          encodeOid(Long.parseLong(element), body);
        } else {
          binaryCodec.encode(elementType, builder.getView(), 0, body);
        }
        NetworkOrder.setInt(body, start - 4, body.getLength() - start);
      }
    }
  }

  private static void encodeOid(long oid, TextBuffer body) {
    if (oid != Integer.toUnsignedLong((int) oid)) {
      throw WharfException.format(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID %d is out of range", oid);
    }
    NetworkOrder.appendInt(body, (int) oid);
  }

  /** Appends the body of a RowDescription message. */
  static void encodeDescription(List<ResultColumn> columns, Formats formats, TextBuffer body) {
    NetworkOrder.appendShort(body, columns.size());
    for (int i = 0; i < columns.size(); i++) {
      Type type = columns.get(i).type();
      MessageWriter.appendString(body, columns.get(i).name());
      NetworkOrder.appendInt(body, 0); // No source table,
      NetworkOrder.appendShort(body, 0); // and no source column.
      NetworkOrder.appendInt(body, TypeOids.getOid(type));
      NetworkOrder.appendShort(body, PostgresType.of(type.kind()).length());
      NetworkOrder.appendInt(body, PostgresType.getModifier(type));
      NetworkOrder.appendShort(body, formats.isBinary(i) ? 1 : 0);
    }
  }

  /** Appends the body of a DataRow message. */
  void encodeRow(
      List<ResultColumn> columns, Formats formats, Batch batch, int row, TextBuffer body) {
    NetworkOrder.appendShort(body, columns.size());
    for (int i = 0; i < columns.size(); i++) {
      ColumnVector column = batch.getColumn(i);
      NetworkOrder.appendInt(body, -1);
      if (column.isNull(row)) {
        continue;
      }
      int start = body.getLength();
      if (formats.isBinary(i) && columns.get(i).type().isArray()) {
        encodeArray(columns.get(i).type(), column.getValue(row), body);
      } else if (formats.isBinary(i) && !columns.get(i).type().isBlankPadded()) {
        binaryCodec.encode(columns.get(i).type(), column, row, body);
      } else if (columns.get(i).type().variant() == Type.Variant.INT2VECTOR) {
        byte[] text =
            String.join(" ", ArrayText.parse(column.getValue(row).toString()))
                .getBytes(StandardCharsets.UTF_8);
        body.append(text, 0, text.length);
      } else {
        textCodec.format(columns.get(i).type(), column, row, body);
      }
      NetworkOrder.setInt(body, start - 4, body.getLength() - start);
    }
  }
}
