package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.sql.plan.Expression;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonScalars;
import io.wharf.text.JsonText;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.ColumnBuilder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions that read parts of a json or a jsonb. An instance serves one call. */
final class JsonAccessors {
  private final JsonCursor cursor = new JsonCursor();
  private final ParsedArgument<List<JsonStep>> path;
  private final TextBuffer keyText = new TextBuffer();

  /** For each member, the offsets within the argument of its key and of its value. */
  private final ParsedArgument<int[]> memberOffsets =
      new ParsedArgument<>(0, this::indexMembers, /* reusesResult= */ true);

  private int[] offsets = new int[16];
  private int memberCount;

  /** Null until its first use. */
  private @Nullable JsonScalars scalars;

  JsonAccessors(Expression.Call call) {
    path = JsonStep.createArgument(call.arguments().getLast().type());
  }

  void getMember(Invocation call) {
    byte[] data = call.getData(0);
    int start = JsonText.skipSpaces(data, call.getStart(0));
    if (call.getType(1).isInteger()) {
      // PostgreSQL holds a scalar jsonb as an array of one element.
      boolean isScalar =
          call.getType(0).kind() == TypeKind.JSONB && !JsonText.isContainer(data[start]);
      int index = call.getInt(1);
      returnValue(
          call,
          data[start] == '['
              ? findElement(data, start, index)
              : isScalar && (index == 0 || index == -1) ? start : -1);
      return;
    }
    List<JsonStep> steps = path.getValue(call);
    for (int level = 0; level < steps.size() && start >= 0; level++) {
      JsonStep step = steps.get(level);
      if (data[start] == '{' && !step.isNull()) {
        start =
            call.getType(0).kind() == TypeKind.JSONB
                ? JsonText.findJsonbMember(data, start, step.key())
                : findJsonMember(data, start, step);
      } else {
        start =
            data[start] == '[' && step.index() != null
                ? findElement(data, start, step.index())
                : -1;
      }
    }
    returnValue(call, start);
  }

  /** Returns the start of the element, or -1. A negative {@code index} counts from the end. */
  private int findElement(byte[] data, int start, int index) {
    int remaining = index < 0 ? index + cursor.open(data, start).countRemaining() : index;
    for (cursor.open(data, start); remaining >= 0 && cursor.advance(); remaining--) {
      if (remaining == 0) {
        return cursor.getStart();
      }
    }
    return -1;
  }

  /** A json may spell a key with other escapes, and its last occurrence counts. */
  private int findJsonMember(byte[] data, int start, JsonStep step) {
    int valueStart = -1;
    for (cursor.open(data, start); cursor.advance(); ) {
      keyText.reset();
      JsonText.appendUnquoted(data, cursor.getKeyStart(), cursor.getKeyEnd(), keyText);
      int keyEnd = keyText.getLength();
      JsonText.appendUnquoted(step.key(), 0, step.key().length, keyText);
      if (JsonText.compareKeys(keyText.getData(), 0, keyEnd, keyEnd, keyText.getLength()) == 0) {
        valueStart = cursor.getStart();
      }
    }
    return valueStart;
  }

  /** Counts the members of an argument that must start with {@code bracket}. */
  RowFunction createCounter(char bracket) {
    return call -> countMembers(call, bracket);
  }

  private void countMembers(Invocation call, char bracket) {
    byte[] data = call.getData(0);
    int start = JsonText.skipSpaces(data, call.getStart(0));
    if (data[start] != bracket) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected a JSON %s, but the value is of type %s",
          JsonText.getTypeName((byte) bracket),
          JsonText.getTypeName(data[start]));
    }
    call.returnLong(cursor.open(data, start).countRemaining());
  }

  /** Returns the key or the value of the member whose number, from 1, is the second argument. */
  RowFunction createNumberedLookup(boolean returnsKey) {
    return call -> {
      int[] starts = memberOffsets.getValue(call);
      int index = call.getInt(1) - 1;
      returnValue(
          call,
          index < memberCount ? call.getStart(0) + starts[2 * index + (returnsKey ? 0 : 1)] : -1);
    };
  }

  private int[] indexMembers(byte[] data, int start, int unusedEnd) {
    memberCount = 0;
    for (cursor.open(data, JsonText.skipSpaces(data, start)); cursor.advance(); memberCount++) {
      if (2 * memberCount == offsets.length) {
        HeapGuard.requireSpace(8L * offsets.length);
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      offsets[2 * memberCount] = cursor.getKeyStart() - start;
      offsets[2 * memberCount + 1] = cursor.getStart() - start;
    }
    return offsets;
  }

  /** Returns the part of the first argument at {@code start} as the result type, or NULL for -1. */
  private void returnValue(Invocation call, int start) {
    byte[] data = call.getData(0);
    Type type = call.getResultType();
    if (start < 0 || (data[start] == 'n' && (!type.isJson() || type.isNested()))) {
      call.returnNull();
      return;
    }
    int end = JsonText.findValueEnd(data, start, call.getEnd(0));
    if (type.isJson() || (type.isString() && data[start] != '"')) {
      call.returnRange(start, end);
    } else if (type.holdsAnyString() && !JsonText.hasEscapes(data, start, end)) {
      call.returnRange(start + 1, end - 1);
    } else if (type.isArray()) {
      returnArray(call, start);
    } else {
      getScalars(call).parse(type, data, start, end, call.getOutput());
    }
  }

  private void returnArray(Invocation call, int start) {
    byte[] data = call.getData(0);
    Type type = call.getResultType().getElementType();
    ColumnBuilder elements = new ColumnBuilder(type);
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (cursor.open(data, start); cursor.advance(); ) {
      if (data[cursor.getStart()] == 'n') {
        elements.appendNull();
      } else {
        getScalars(call).parse(type, data, cursor.getStart(), cursor.getEnd(), elements);
      }
      call.getCodec()
          .getArrayCodec()
          .appendElement(type, elements.getView(), elements.getRowCount() - 1, text);
    }
    text.appendByte('}');
    call.returnBuffer();
  }

  private JsonScalars getScalars(Invocation call) {
    if (scalars == null) {
      scalars = new JsonScalars(call.getCodec());
    }
    return scalars;
  }

  /** Casts a jsonb to a number or a boolean. */
  static void castScalar(Invocation call) {
    byte firstByte = call.getData(0)[call.getStart(0)];
    Type type = call.getResultType();
    if (firstByte == 'n') {
      call.returnNull();
    } else if (!JsonText.getTypeName(firstByte)
        .equals(type.kind() == TypeKind.BOOLEAN ? "boolean" : "number")) {
      throw JsonText.createCastError(firstByte, type);
    } else if (type.isInteger()) {
      call.returnExact(
          call.getAccumulator()
              .set(
                  TextCodec.parseNumeric(call.getString(0)),
                  Type.decimal(Type.MAX_DECIMAL_PRECISION, 0)));
    } else {
      call.getCodec()
          .parse(type, call.getData(0), call.getStart(0), call.getEnd(0), call.getOutput());
    }
  }

  /** Tests whether all, or else any, of the second argument's strings are keys or elements. */
  RowFunction createExistenceTest(boolean requiresAll) {
    return call -> {
      for (JsonStep step : path.getValue(call)) {
        if (!step.isNull() && hasString(call, step) != requiresAll) {
          call.returnBoolean(!requiresAll);
          return;
        }
      }
      call.returnBoolean(requiresAll);
    };
  }

  private boolean hasString(Invocation call, JsonStep step) {
    byte[] data = call.getData(0);
    int start = call.getStart(0);
    if (data[start] != '[') {
      return data[start] == '{'
          ? JsonText.findJsonbMember(data, start, step.key()) >= 0
          : step.isSpelledAs(data, start, call.getEnd(0));
    }
    for (cursor.open(data, start); cursor.advance(); ) {
      if (step.isSpelledAs(data, cursor.getStart(), cursor.getEnd())) {
        return true;
      }
    }
    return false;
  }
}
