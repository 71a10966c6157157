package io.wharf.text;

import io.wharf.memory.HeapGuard;
import java.util.Arrays;

/**
 * Writes the punctuation of jsonb objects, which may be within each other, and sorts their members.
 * Of members with equal keys, the last one remains. The caller appends keys and values to the
 * output. Not thread-safe.
 */
public final class JsonbObjectWriter {
  private static final int SEPARATOR_LENGTH = ", ".length();

  private final TextBuffer output;
  private final TextBuffer scratch = new TextBuffer();

  /** The locations in the output of the keys of all unfinished objects. */
  private int[] keyStarts = new int[16];

  private int[] keyEnds = new int[16];
  private boolean[] escapeFlags = new boolean[16];
  private int memberCount;

  public JsonbObjectWriter(TextBuffer output) {
    this.output = output;
  }

  /** Empties the output, and forgets the objects that a failure left unfinished. */
  public void reset() {
    output.reset();
    memberCount = 0;
  }

  /** Returns the argument for {@link #finishObject}. */
  public int startObject() {
    output.appendByte('{');
    return memberCount;
  }

  /** Starts a member with the jsonb string {@code data[start, end)} as its key. */
  public void appendKey(byte[] data, int start, int end) {
    startKey();
    output.append(data, start, end);
    finishKey();
  }

  public void startKey() {
    if (memberCount + 1 == keyStarts.length) {
      HeapGuard.requireSpace(64L * keyStarts.length);
      keyStarts = Arrays.copyOf(keyStarts, 2 * keyStarts.length);
      keyEnds = Arrays.copyOf(keyEnds, keyStarts.length);
      escapeFlags = Arrays.copyOf(escapeFlags, keyStarts.length);
    }
    appendSeparator();
    keyStarts[memberCount] = output.getLength();
  }

  public void finishKey() {
    escapeFlags[memberCount] =
        JsonText.hasEscapes(output.getData(), keyStarts[memberCount], output.getLength());
    keyEnds[memberCount++] = output.getLength();
    output.appendByte(':');
    output.appendByte(' ');
  }

  public void finishObject(int firstMember) {
    for (int member = firstMember + 1; member < memberCount; member++) {
      if (compareKeys(member - 1, member) >= 0) {
        sortMembers(firstMember);
        break;
      }
    }
    memberCount = firstMember;
    output.appendByte('}');
  }

  private void appendSeparator() {
    if (output.getData()[output.getLength() - 1] != '{') {
      output.appendByte(',');
      output.appendByte(' ');
    }
  }

  private void sortMembers(int firstMember) {
    Integer[] members = new Integer[memberCount - firstMember];
    Arrays.setAll(members, index -> memberCount - 1 - index);
    Arrays.sort(members, this::compareKeys);
    int distinctCount = 1;
    for (int index = 1; index < members.length; index++) {
      if (compareKeys(members[distinctCount - 1], members[index]) != 0) {
        members[distinctCount++] = members[index];
      }
    }
    int origin = keyStarts[firstMember];
    keyStarts[memberCount] = output.getLength() + SEPARATOR_LENGTH;
    scratch.reset();
    scratch.append(output.getData(), origin, output.getLength());
    output.setLength(origin);
    for (int index = 0; index < distinctCount; index++) {
      int member = members[index];
      appendSeparator();
      output.append(
          scratch.getData(),
          keyStarts[member] - origin,
          keyStarts[member + 1] - SEPARATOR_LENGTH - origin);
    }
  }

  private int compareKeys(int left, int right) {
    byte[] data = output.getData();
    if (!escapeFlags[left] && !escapeFlags[right]) {
      return JsonText.compareKeys(
          data, keyStarts[left], keyEnds[left], keyStarts[right], keyEnds[right]);
    }
    scratch.reset();
    JsonText.appendUnquoted(data, keyStarts[left], keyEnds[left], scratch);
    int leftEnd = scratch.getLength();
    JsonText.appendUnquoted(data, keyStarts[right], keyEnds[right], scratch);
    return JsonText.compareKeys(scratch.getData(), 0, leftEnd, leftEnd, scratch.getLength());
  }
}
