package io.wharf.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.type.Decimals;
import java.util.Arrays;

/** A growable, reusable array of bytes. Not thread-safe. */
public final class TextBuffer {
  /** The longest buffer, which is also PostgreSQL's limit on one value. */
  public static final int MAX_LENGTH = 1 << 30;

  private byte[] data = {};
  private int length;

  /** Returns the backing array, which is valid until the next append. */
  public byte[] getData() {
    return data;
  }

  public int getLength() {
    return length;
  }

  /** Truncates the content, or extends it over bytes written after {@link #reserve}. */
  public void setLength(int newLength) {
    length = newLength;
  }

  public void reset() {
    length = 0;
  }

  /** Returns the backing array, with capacity for {@code byteCount} more bytes. */
  public byte[] reserve(long byteCount) {
    if (byteCount > data.length - length) {
      grow(length + byteCount);
    }
    return data;
  }

  private void grow(long requiredLength) {
    if (requiredLength > MAX_LENGTH) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length of %d bytes exceeds the limit of %d",
          requiredLength,
          MAX_LENGTH);
    }
    int newLength = Math.clamp(Math.max(2L * data.length, requiredLength), 64, MAX_LENGTH);
    HeapGuard.requireSpace(newLength);
    data = Arrays.copyOf(data, newLength);
  }

  public void appendByte(int value) {
    reserve(1)[length++] = (byte) value;
  }

  public void append(byte[] source, int start, int end) {
    System.arraycopy(source, start, reserve(end - start), length, end - start);
    length += end - start;
  }

  public void append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    append(bytes, 0, bytes.length);
  }

  public void appendLong(long value) {
    if (value < 0) {
      appendByte('-');
      if (value == Long.MIN_VALUE) {
        append("9223372036854775808");
        return;
      }
    }
    appendPadded(Math.abs(value), 1);
  }

  /** Appends the non-negative {@code value} with leading zeros up to {@code minimumDigitCount}. */
  public void appendPadded(long value, int minimumDigitCount) {
    int digitCount = Math.max(Decimals.countDigits(value), minimumDigitCount);
    byte[] output = reserve(digitCount);
    long remaining = value;
    for (int index = length + digitCount - 1; index >= length; index--) {
      long quotient = remaining / 10;
      output[index] = (byte) ('0' + remaining - quotient * 10);
      remaining = quotient;
    }
    length += digitCount;
  }

  @Override
  public String toString() {
    return new String(data, 0, length, UTF_8);
  }
}
