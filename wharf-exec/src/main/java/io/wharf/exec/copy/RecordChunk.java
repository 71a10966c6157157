package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import io.wharf.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Consecutive records of a text input, split into fields of unescaped UTF-8. Reusable, and not
 * thread-safe.
 */
final class RecordChunk {
  static final int MAX_RECORD_BYTES = 64 << 20;
  private static final int MAX_FIELD_COUNT = 10_000;
  private static final int TARGET_BYTES = 1 << 20;

  private final TextBuffer data = new TextBuffer();
  private final int[] firstFields = new int[Batch.MAX_ROWS + 1];
  private final long[] lineNumbers = new long[Batch.MAX_ROWS];
  private int[] fieldOffsets = new int[64];
  private boolean[] literalFlags = new boolean[64];
  private int fieldCount;
  private int recordCount;

  void reset() {
    data.reset();
    fieldCount = 0;
    recordCount = 0;
  }

  /** Returns the buffer to which the bytes of the next field are appended. */
  TextBuffer getBuffer() {
    return data;
  }

  /**
   * Ends a field. A literal one was quoted or escaped, so that it does not match the NULL marker by
   * default.
   */
  void finishField(boolean literal) {
    if (fieldCount + 1 == fieldOffsets.length) {
      fieldOffsets = Arrays.copyOf(fieldOffsets, 2 * fieldOffsets.length);
      literalFlags = Arrays.copyOf(literalFlags, fieldOffsets.length);
    }
    literalFlags[fieldCount++] = literal;
    fieldOffsets[fieldCount] = data.getLength();
    if (fieldCount - firstFields[recordCount] > MAX_FIELD_COUNT
        || data.getLength() - getStart(recordCount, 0) > MAX_RECORD_BYTES) {
      throw createLimitError();
    }
  }

  static WharfException createLimitError() {
    return WharfException.format(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "record exceeds the limit of %d fields or %d bytes",
        MAX_FIELD_COUNT,
        MAX_RECORD_BYTES);
  }

  void finishRecord(long lineNumber) {
    lineNumbers[recordCount++] = lineNumber;
    firstFields[recordCount] = fieldCount;
  }

  void removeLastRecord() {
    fieldCount = firstFields[--recordCount];
    data.setLength(fieldOffsets[fieldCount]);
  }

  boolean isFull() {
    return recordCount == Batch.MAX_ROWS || data.getLength() + 4L * fieldCount >= TARGET_BYTES;
  }

  int getRecordCount() {
    return recordCount;
  }

  long getLineNumber(int record) {
    return lineNumbers[record];
  }

  int getFieldCount(int record) {
    return firstFields[record + 1] - firstFields[record];
  }

  int getStart(int record, int field) {
    return fieldOffsets[firstFields[record] + field];
  }

  int getEnd(int record, int field) {
    return getStart(record, field + 1);
  }

  boolean isLiteral(int record, int field) {
    return literalFlags[firstFields[record] + field];
  }

  boolean fieldEquals(int record, int field, byte[] expected) {
    return Arrays.equals(
        data.getData(),
        getStart(record, field),
        getEnd(record, field),
        expected,
        0,
        expected.length);
  }

  /** Returns whether the record consists of nothing but delimiters. */
  boolean isEmpty(int record) {
    return getStart(record, 0) == getStart(record + 1, 0)
        && IntStream.range(0, getFieldCount(record)).noneMatch(field -> isLiteral(record, field));
  }

  /** Returns whether the record is one unquoted field of spaces. */
  boolean isBlankLine(int record) {
    return getFieldCount(record) == 1
        && !isLiteral(record, 0)
        && IntStream.range(getStart(record, 0), getEnd(record, 0))
            .allMatch(index -> data.getData()[index] == ' ');
  }

  /** Joins the fields up to about {@code maxBytes}, replacing bytes that are not valid text. */
  String abbreviateRecord(int record, char delimiter, int maxBytes) {
    StringJoiner text = new StringJoiner(String.valueOf(delimiter));
    for (int field = 0; field < getFieldCount(record) && text.length() < maxBytes; field++) {
      int start = getStart(record, field);
      text.add(
          new String(
              data.getData(),
              start,
              Math.min(getEnd(record, field) - start, maxBytes - text.length()),
              UTF_8));
    }
    return text.toString().replace('\0', '\uFFFD');
  }

  List<String> decodeFields(int record) {
    return IntStream.range(0, getFieldCount(record))
        .mapToObj(
            field -> Utf8.decode(data.getData(), getStart(record, field), getEnd(record, field)))
        .toList();
  }
}
