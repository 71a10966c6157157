package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonText;
import io.wharf.text.JsonbObjectWriter;
import io.wharf.text.TextBuffer;
import java.util.List;

/** Functions that return a changed copy of a jsonb. An instance serves one call. */
final class JsonbEditor {
  /** What happens at the end of a path. */
  private enum Edit {
    DELETE,
    REPLACE,
    REPLACE_OR_ADD,
    INSERT_BEFORE,
    INSERT_AFTER;

    boolean addsMissingMember() {
      return this != DELETE && this != REPLACE;
    }
  }

  private final TextBuffer output = new TextBuffer();
  private final JsonbObjectWriter objects = new JsonbObjectWriter(output);
  private final ParsedArgument<List<JsonStep>> path;

  JsonbEditor(Expression.Call call) {
    path = JsonStep.createArgument(call.arguments().get(1).type());
  }

  void concatenate(Invocation call) {
    objects.reset();
    boolean mergesObjects = getFirstByte(call, 0) == '{' && getFirstByte(call, 1) == '{';
    int firstMember = startContainer(mergesObjects);
    for (int index = 0; index < 2; index++) {
      if (mergesObjects || getFirstByte(call, index) == '[') {
        for (JsonCursor member = new JsonCursor().open(call.getData(index), call.getStart(index));
            member.advance(); ) {
          copyMember(call.getData(index), member, mergesObjects);
        }
      } else {
        appendElement(call, index);
      }
    }
    finishContainer(mergesObjects, firstMember);
    returnOutput(call);
  }

  /** Removes the element at an index, or the members with some keys or string values. */
  void removeMembers(Invocation call) {
    requireContainer(call);
    byte[] data = call.getData(0);
    boolean isObject = getFirstByte(call, 0) == '{';
    boolean isByIndex = call.getType(1).isInteger();
    if (isObject && isByIndex) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot delete from object using integer index");
    }
    int removedIndex = isByIndex ? resolveIndex(data, call.getStart(0), call.getInt(1)) : -1;
    List<JsonStep> keys = isByIndex ? List.of() : path.getValue(call);
    objects.reset();
    int firstMember = startContainer(isObject);
    JsonCursor member = new JsonCursor().open(data, call.getStart(0));
    for (int index = 0; member.advance(); index++) {
      boolean isRemoved = index == removedIndex;
      for (JsonStep key : keys) {
        isRemoved |=
            isObject
                ? key.isSpelledAs(data, member.getKeyStart(), member.getKeyEnd())
                : key.isSpelledAs(data, member.getStart(), member.getEnd());
      }
      if (!isRemoved) {
        copyMember(data, member, isObject);
      }
    }
    finishContainer(isObject, firstMember);
    returnOutput(call);
  }

  void deletePath(Invocation call) {
    applyEdit(call, Edit.DELETE);
  }

  void setPath(Invocation call) {
    applyEdit(
        call,
        call.getArgumentCount() == 3 || call.getLong(3) != 0 ? Edit.REPLACE_OR_ADD : Edit.REPLACE);
  }

  void insertAtPath(Invocation call) {
    applyEdit(
        call,
        call.getArgumentCount() == 3 || call.getLong(3) == 0
            ? Edit.INSERT_BEFORE
            : Edit.INSERT_AFTER);
  }

  private void applyEdit(Invocation call, Edit edit) {
    requireContainer(call);
    if (path.getValue(call).isEmpty()
        || (call.getByteCount(0) == "{}".length() && !edit.addsMissingMember())) {
      call.returnRange(call.getStart(0), call.getEnd(0));
      return;
    }
    objects.reset();
    editValue(call, edit, call.getStart(0), call.getEnd(0), 0);
    returnOutput(call);
  }

  /** Appends a part of the first argument, which the path's steps before {@code level} lead to. */
  private void editValue(Invocation call, Edit edit, int start, int end, int level) {
    byte[] data = call.getData(0);
    JsonStep step = path.getValue(call).get(level);
    if (step.isNull()) {
      throw WharfException.format(
          SqlState.NULL_VALUE_NOT_ALLOWED, "path element at position %d is null", level + 1);
    }
    if (!JsonText.isContainer(data[start])) {
      output.append(data, start, end);
      return;
    }
    boolean isObject = data[start] == '{';
    int editedIndex = isObject ? 0 : resolveIndex(data, start, requireIndex(step, level));
    boolean isLast = level == path.getValue(call).size() - 1;
    boolean addsMember = isLast && edit.addsMissingMember();
    int firstMember = startContainer(isObject);
    if (addsMember && editedIndex < 0) {
      appendElement(call, 2);
      addsMember = false;
    }
    JsonCursor member = new JsonCursor().open(data, start);
    for (int index = 0; member.advance(); index++) {
      if (isObject
          ? !step.isSpelledAs(data, member.getKeyStart(), member.getKeyEnd())
          : index != editedIndex) {
        copyMember(data, member, isObject);
      } else if (isLast) {
        editMember(call, edit, member, isObject);
        addsMember = false;
      } else {
        startMember(data, member, isObject);
        editValue(call, edit, member.getStart(), member.getEnd(), level + 1);
      }
    }
    if (addsMember && isObject) {
      objects.appendKey(step.key(), 0, step.key().length);
      appendArgument(call, 2);
    } else if (addsMember) {
      appendElement(call, 2);
    }
    finishContainer(isObject, firstMember);
  }

  private void editMember(Invocation call, Edit edit, JsonCursor member, boolean isObject) {
    switch (edit) {
      case DELETE -> {}
      case REPLACE, REPLACE_OR_ADD -> {
        startMember(call.getData(0), member, isObject);
        appendArgument(call, 2);
      }
      case INSERT_BEFORE, INSERT_AFTER -> {
        if (isObject) {
          throw new WharfException(
              SqlState.INVALID_PARAMETER_VALUE, "cannot replace existing key: use jsonb_set");
        }
        if (edit == Edit.INSERT_BEFORE) {
          appendElement(call, 2);
        }
        copyMember(call.getData(0), member, false);
        if (edit == Edit.INSERT_AFTER) {
          appendElement(call, 2);
        }
      }
    }
  }

  private static int requireIndex(JsonStep step, int level) {
    if (step.index() == null) {
      throw WharfException.format(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "path element at position %d is not an integer: %s",
          level + 1,
          new String(step.key(), UTF_8));
    }
    return step.index();
  }

  /**
   * A negative {@code index} counts from the end. The result is negative if it precedes the array.
   */
  private static int resolveIndex(byte[] data, int arrayStart, int index) {
    return index < 0 ? index + new JsonCursor().open(data, arrayStart).countRemaining() : index;
  }

  private static void requireContainer(Invocation call) {
    if (!JsonText.isContainer(getFirstByte(call, 0))) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot change a member of a jsonb %s",
          JsonText.getTypeName(getFirstByte(call, 0)));
    }
  }

  private static byte getFirstByte(Invocation call, int index) {
    return call.getData(index)[call.getStart(index)];
  }

  private int startContainer(boolean isObject) {
    if (isObject) {
      return objects.startObject();
    }
    output.appendByte('[');
    return 0;
  }

  private void finishContainer(boolean isObject, int firstMember) {
    if (isObject) {
      objects.finishObject(firstMember);
    } else {
      output.appendByte(']');
    }
  }

  private void startMember(byte[] data, JsonCursor member, boolean isObject) {
    if (isObject) {
      objects.appendKey(data, member.getKeyStart(), member.getKeyEnd());
    } else {
      JsonText.startElement(output);
    }
  }

  private void copyMember(byte[] data, JsonCursor member, boolean isObject) {
    startMember(data, member, isObject);
    output.append(data, member.getStart(), member.getEnd());
  }

  private void appendElement(Invocation call, int index) {
    JsonText.startElement(output);
    appendArgument(call, index);
  }

  private void appendArgument(Invocation call, int index) {
    output.append(call.getData(index), call.getStart(index), call.getEnd(index));
  }

  private void returnOutput(Invocation call) {
    call.getOutput().appendBytes(output.getData(), 0, output.getLength());
  }
}
