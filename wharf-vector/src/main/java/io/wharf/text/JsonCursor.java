package io.wharf.text;

import java.util.Arrays;

/** Iterates over the members of a valid JSON object or array. Reusable, not thread-safe. */
public final class JsonCursor {
  private byte[] data = {};
  private boolean isObject;
  private int keyStart;
  private int keyEnd;
  private int start;

  /** The end of the value, or 0 until it is needed. */
  private int end;

  /** Moves before the first member of the container whose bracket is at {@code containerStart}. */
  public JsonCursor open(byte[] json, int containerStart) {
    data = json;
    isObject = json[containerStart] == '{';
    end = containerStart + 1;
    return this;
  }

  /** Moves to the next member, or returns false if there is none. */
  public boolean advance() {
    int position = JsonText.skipSpaces(data, getEnd());
    if (data[position] == ',') {
      position = JsonText.skipSpaces(data, position + 1);
    } else if (JsonText.isClosing(data[position])) {
      return false;
    }
    if (isObject) {
      keyStart = position;
      keyEnd = JsonText.findStringEnd(data, position);
      position = JsonText.skipSpaces(data, JsonText.skipSpaces(data, keyEnd) + 1);
    }
    start = position;
    end = 0;
    return true;
  }

  /** Moves past the remaining members, and returns their number. */
  public int countRemaining() {
    int count = 0;
    while (advance()) {
      count++;
    }
    return count;
  }

  /**
   * Moves to the member of a jsonb object whose key, with its quotes, is {@code key[from, to)}, or
   * returns false.
   */
  public boolean seekKey(byte[] key, int from, int to) {
    while (advance()) {
      if (keyEnd - keyStart == to - from && Arrays.equals(data, keyStart, keyEnd, key, from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the opening quote of the member's key. */
  public int getKeyStart() {
    return keyStart;
  }

  public int getKeyEnd() {
    return keyEnd;
  }

  /** Returns the index of the first byte of the member's value. */
  public int getStart() {
    return start;
  }

  public int getEnd() {
    if (end == 0) {
      end = JsonText.findValueEnd(data, start, data.length);
    }
    return end;
  }
}
