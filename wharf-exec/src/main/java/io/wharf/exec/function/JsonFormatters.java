package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonScalars;
import io.wharf.text.JsonText;
import io.wharf.text.TextBuffer;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** Functions that write JSON, with PostgreSQL's spacing. An instance serves one call. */
final class JsonFormatters {
  private static final String INDENT = "    ";

  /** Null until its first use. */
  private @Nullable JsonScalars scalars;

  void formatValue(Invocation call) {
    appendArgument(call, 0, call.startBuffer());
    call.returnBuffer();
  }

  void buildArray(Invocation call) {
    TextBuffer text = call.startBuffer();
    text.appendByte('[');
    for (int index = 0; index < call.getArgumentCount(); index++) {
      JsonText.startElement(text);
      appendArgument(call, index, text);
    }
    text.appendByte(']');
    call.returnBuffer();
  }

  /** The arguments are keys and values in turn. A result of type text has no braces. */
  RowFunction createObjectBuilder(String keySeparator, String memberSeparator) {
    byte[] colon = keySeparator.getBytes(UTF_8);
    byte[] comma = memberSeparator.getBytes(UTF_8);
    return call -> {
      TextBuffer text = call.startBuffer();
      text.appendByte('{');
      for (int index = 0; index < call.getArgumentCount(); index += 2) {
        if (call.isNull(index)) {
          throw new WharfException(
              SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
        }
        text.append(comma, 0, index == 0 ? 0 : comma.length);
        getScalars(call)
            .appendString(call.getType(index), call.getColumn(index), call.getRow(), text);
        text.append(colon, 0, colon.length);
        appendArgument(call, index + 1, text);
      }
      text.appendByte('}');
      int margin = call.getResultType().isJson() ? 0 : 1;
      call.getOutput().appendBytes(text.getData(), margin, text.getLength() - margin);
    };
  }

  private void appendArgument(Invocation call, int index, TextBuffer text) {
    if (call.isNull(index) || !call.getType(index).isArray()) {
      appendValue(call, call.getType(index), call.getColumn(index), call.getRow(), text);
      return;
    }
    Type type = call.getType(index).getElementType();
    // The text of an exact number is its JSON, and has the element's own scale.
    Type parsedType = type.isInteger() || type.kind() == TypeKind.DECIMAL ? Type.JSON : type;
    ColumnBuilder values = new ColumnBuilder(parsedType);
    int count =
        call.getCodec()
            .getArrayCodec()
            .parseElements(
                parsedType, call.getData(index), call.getStart(index), call.getEnd(index), values);
    ColumnVector column = values.getView();
    text.appendByte('[');
    for (int row = 0; row < count; row++) {
      if (row > 0) {
        text.appendByte(',');
      }
      appendValue(call, parsedType, column, row, text);
    }
    text.appendByte(']');
  }

  private void appendValue(
      Invocation call, Type type, ColumnVector column, int row, TextBuffer text) {
    if (column.isNull(row)) {
      JsonText.appendNull(text);
    } else if (type.isJson()) {
      call.getCodec().format(type, column, row, text);
    } else {
      getScalars(call).appendJson(type, column, row, text);
    }
  }

  private JsonScalars getScalars(Invocation call) {
    if (scalars == null) {
      scalars = new JsonScalars(call.getCodec());
    }
    return scalars;
  }

  static void stripNulls(Invocation call) {
    byte[] data = call.getData(0);
    int start = JsonText.skipSpaces(data, call.getStart(0));
    appendWithoutNulls(
        data,
        start,
        JsonText.findValueEnd(data, start, call.getEnd(0)),
        call.getResultType().kind() == TypeKind.JSONB,
        call.startBuffer());
    call.returnBuffer();
  }

  private static void appendWithoutNulls(
      byte[] data, int start, int end, boolean hasSpaces, TextBuffer text) {
    if (!JsonText.isContainer(data[start])) {
      appendWithCanonicalEscapes(data, start, end, text);
      return;
    }
    text.appendByte(data[start]);
    int emptyLength = text.getLength();
    for (JsonCursor member = new JsonCursor().open(data, start); member.advance(); ) {
      if (data[start] == '{' && data[member.getStart()] == 'n') {
        continue;
      }
      if (text.getLength() > emptyLength) {
        text.append(hasSpaces ? ", " : ",");
      }
      if (data[start] == '{') {
        appendWithCanonicalEscapes(data, member.getKeyStart(), member.getKeyEnd(), text);
        text.append(hasSpaces ? ": " : ":");
      }
      appendWithoutNulls(data, member.getStart(), member.getEnd(), hasSpaces, text);
    }
    text.appendByte(data[end - 1]);
  }

  private static void appendWithCanonicalEscapes(byte[] data, int start, int end, TextBuffer text) {
    if (!JsonText.hasEscapes(data, start, end)) {
      text.append(data, start, end);
      return;
    }
    TextBuffer unquoted = new TextBuffer();
    JsonText.appendUnquoted(data, start, end, unquoted);
    JsonText.appendQuoted(unquoted.getData(), 0, unquoted.getLength(), text);
  }

  static void indentJsonb(Invocation call) {
    appendIndented(call.getData(0), call.getStart(0), call.getEnd(0), "\n", call.startBuffer());
    call.returnBuffer();
  }

  private static void appendIndented(
      byte[] data, int start, int end, String lineStart, TextBuffer text) {
    if (!JsonText.isContainer(data[start])) {
      text.append(data, start, end);
      return;
    }
    text.appendByte(data[start]);
    String separator = "";
    for (JsonCursor member = new JsonCursor().open(data, start);
        member.advance();
        separator = ",") {
      text.append(separator + lineStart + INDENT);
      if (data[start] == '{') {
        text.append(data, member.getKeyStart(), member.getStart());
      }
      appendIndented(data, member.getStart(), member.getEnd(), lineStart + INDENT, text);
    }
    text.append(lineStart);
    text.appendByte(data[end - 1]);
  }
}
