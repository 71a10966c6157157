package io.wharf.exec.function;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.text.JsonCursor;
import io.wharf.text.JsonText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The operator {@code @>} of jsonb. */
final class JsonbContainment implements RowFunction {
  /** Arrays are compared element by element, which for long ones must remain cancelable. */
  private static final int COMPARISONS_PER_CHECKPOINT = 1 << 16;

  private final List<JsonCursor> cursors = new ArrayList<>();
  private byte[] outer = {};
  private byte[] inner = {};
  private int comparisonCount;

  @Override
  public void apply(Invocation call) {
    outer = call.getData(0);
    inner = call.getData(1);
    int outerStart = call.getStart(0);
    int innerStart = call.getStart(1);
    if (JsonText.isContainer(inner[innerStart])) {
      call.returnBoolean(containsMembers(outerStart, innerStart, 0));
    } else if (outer[outerStart] == '[') {
      call.returnBoolean(hasElement(outerStart, innerStart, call.getEnd(1), 0));
    } else {
      call.returnBoolean(equalsScalar(outerStart, call.getEnd(0), innerStart, call.getEnd(1)));
    }
  }

  private boolean containsMembers(int outerStart, int innerStart, int depth) {
    if (outer[outerStart] != inner[innerStart]) {
      return false;
    }
    // The keys of both objects are in one order.
    JsonCursor candidate = getCursor(2 * depth).open(outer, outerStart);
    for (JsonCursor member = getCursor(2 * depth + 1).open(inner, innerStart); member.advance(); ) {
      boolean isContained =
          inner[innerStart] == '['
              ? hasElement(outerStart, member.getStart(), member.getEnd(), depth)
              : candidate.seekKey(inner, member.getKeyStart(), member.getKeyEnd())
                  && containsValue(candidate, member.getStart(), member.getEnd(), depth);
      if (!isContained) {
        return false;
      }
    }
    return true;
  }

  private boolean hasElement(int arrayStart, int innerStart, int innerEnd, int depth) {
    for (JsonCursor candidate = getCursor(2 * depth).open(outer, arrayStart);
        candidate.advance(); ) {
      if (++comparisonCount % COMPARISONS_PER_CHECKPOINT == 0) {
        TaskRuntime.checkpointCurrentTask();
      }
      if (containsValue(candidate, innerStart, innerEnd, depth)) {
        return true;
      }
    }
    return false;
  }

  private boolean containsValue(JsonCursor candidate, int innerStart, int innerEnd, int depth) {
    return JsonText.isContainer(inner[innerStart])
        ? containsMembers(candidate.getStart(), innerStart, depth + 1)
        : equalsScalar(candidate.getStart(), candidate.getEnd(), innerStart, innerEnd);
  }

  private boolean equalsScalar(int outerStart, int outerEnd, int innerStart, int innerEnd) {
    if (!isNumber(outer[outerStart]) || !isNumber(inner[innerStart])) {
      return Arrays.equals(outer, outerStart, outerEnd, inner, innerStart, innerEnd);
    }
    int outerDigitsEnd = trimFraction(outer, outerStart, outerEnd);
    int innerDigitsEnd = trimFraction(inner, innerStart, innerEnd);
    return Arrays.equals(
        outer,
        skipSignOfZero(outer, outerStart, outerDigitsEnd),
        outerDigitsEnd,
        inner,
        skipSignOfZero(inner, innerStart, innerDigitsEnd),
        innerDigitsEnd);
  }

  private static boolean isNumber(byte firstByte) {
    return firstByte >= '-' && firstByte <= '9';
  }

  /** Returns the end of a number without the trailing zeros of its fraction. */
  private static int trimFraction(byte[] data, int start, int end) {
    int point = start;
    while (point < end && data[point] != '.') {
      point++;
    }
    int position = end;
    while (position > point && data[position - 1] <= '0') {
      position--;
    }
    return position;
  }

  private static int skipSignOfZero(byte[] data, int start, int end) {
    return end - start == 2 && data[start] == '-' && data[start + 1] == '0' ? start + 1 : start;
  }

  private JsonCursor getCursor(int index) {
    if (index == cursors.size()) {
      cursors.add(new JsonCursor());
    }
    return cursors.get(index);
  }
}
