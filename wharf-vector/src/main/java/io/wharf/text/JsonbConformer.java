package io.wharf.text;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Converts jsonb to a list, map or row type. The result is the text that a data file returns for
 * the value: each scalar is converted to its declared type, a missing field is null, and instants
 * are in UTC. Not thread-safe.
 */
final class JsonbConformer {
  private final JsonScalars parser;
  private final JsonScalars formatter = new JsonScalars(new TextCodec(ZoneOffset.UTC));
  private final TextBuffer output = new TextBuffer();
  private final TextBuffer key = new TextBuffer();
  private final JsonbObjectWriter objects = new JsonbObjectWriter(output);
  private final Map<PhysicalType, ColumnBuilder> builders = new EnumMap<>(PhysicalType.class);

  JsonbConformer(TextCodec codec) {
    parser = new JsonScalars(codec);
  }

  /** Returns the converted text of the valid JSON {@code data[start, end)}, until the next call. */
  TextBuffer conform(Type type, byte[] data, int start, int end) {
    objects.reset();
    int valueStart = JsonText.skipSpaces(data, start);
    if (data[valueStart] == 'n') {
      // A data file could not tell it from SQL's NULL.
      throw JsonText.createCastError(data[valueStart], type);
    }
    appendValue(type, data, valueStart, JsonText.findValueEnd(data, valueStart, end));
    return output;
  }

  private void appendValue(Type type, byte[] data, int start, int end) {
    boolean isList = type.isList();
    if (data[start] == 'n') {
      JsonText.appendNull(output);
    } else if (type.isNested()
        ? data[start] != (isList ? '[' : '{')
        : JsonText.isContainer(data[start])) {
      throw JsonText.createCastError(data[start], type);
    } else if (isList) {
      appendList(type.getChildren().getFirst().type(), data, start);
    } else if (type.variant() == Type.Variant.MAP) {
      appendMap(type.members().getFirst().type(), type.members().getLast().type(), data, start);
    } else if (type.variant() == Type.Variant.ROW) {
      appendRow(type, data, start);
    } else {
      formatter.appendJsonb(type, parseScalar(type, data, start, end), 0, output);
    }
  }

  private void appendList(Type elementType, byte[] data, int start) {
    output.appendByte('[');
    for (JsonCursor element = new JsonCursor().open(data, start); element.advance(); ) {
      JsonText.startElement(output);
      appendValue(elementType, data, element.getStart(), element.getEnd());
    }
    output.appendByte(']');
  }

  private void appendMap(Type keyType, Type valueType, byte[] data, int start) {
    int firstMember = objects.startObject();
    for (JsonCursor entry = new JsonCursor().open(data, start); entry.advance(); ) {
      objects.startKey();
      formatter.appendString(
          keyType, parseScalar(keyType, data, entry.getKeyStart(), entry.getKeyEnd()), 0, output);
      objects.finishKey();
      appendValue(valueType, data, entry.getStart(), entry.getEnd());
    }
    objects.finishObject(firstMember);
  }

  private void appendRow(Type type, byte[] data, int start) {
    Map<String, Type> fieldTypes = new HashMap<>();
    int firstMember = objects.startObject();
    // A field that the object has replaces its null.
    for (Type.Member field : type.members()) {
      fieldTypes.put(field.name(), field.type());
      byte[] name = JsonText.quote(field.name());
      objects.appendKey(name, 0, name.length);
      JsonText.appendNull(output);
    }
    for (JsonCursor member = new JsonCursor().open(data, start); member.advance(); ) {
      key.reset();
      JsonText.appendUnquoted(data, member.getKeyStart(), member.getKeyEnd(), key);
      Type fieldType = fieldTypes.get(key.toString());
      if (fieldType == null) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE, "type %s has no field \"%s\"", type, key);
      }
      objects.appendKey(data, member.getKeyStart(), member.getKeyEnd());
      appendValue(fieldType, data, member.getStart(), member.getEnd());
    }
    objects.finishObject(firstMember);
  }

  private ColumnVector parseScalar(Type type, byte[] data, int start, int end) {
    ColumnBuilder builder =
        builders.computeIfAbsent(type.getPhysicalType(), _ -> new ColumnBuilder(type));
    builder.reset();
    parser.parse(type, data, start, end, builder);
    return builder.getView();
  }
}
