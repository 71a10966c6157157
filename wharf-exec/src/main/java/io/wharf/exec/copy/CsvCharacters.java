package io.wharf.exec.copy;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * The input of the CSV parser, with one Latin-1 character for each byte. It observes what the
 * parser does not report: how each line ends, and how far its buffer must grow. Not thread-safe.
 */
final class CsvCharacters extends Reader {
  /** Shorter fields, and the parser's read-ahead, need no reservation. */
  private static final int MIN_RESERVED_FIELD_BYTES = 1 << 20;

  private static final int MAX_RETAINED_LINE_COUNT = 1 << 16;

  private final InputStream input;
  private final LongConsumer memoryReserver;
  private final LineEndCheck lineEnds = new LineEndCheck();
  private final byte[] block = new byte[8192];

  /** Bit i is set if line {@code firstRetainedLine + i} ends with a lone CR. */
  private BitSet carriageReturnLines = new BitSet();

  private long firstRetainedLine = 1;
  private long endedLineCount;
  private byte lastByte;
  private long fieldBytes;

  /** {@code memoryReserver} receives the size that the parser's buffer may reach, or throws. */
  CsvCharacters(InputStream input, LongConsumer memoryReserver) {
    this.input = input;
    this.memoryReserver = memoryReserver;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    int count = input.read(block, 0, Math.min(length, block.length));
    for (int index = 0; index < count; index++) {
      byte value = block[index];
      target[offset + index] = (char) (value & 0xFF);
      if (value == '\n' && lastByte == '\r') {
        carriageReturnLines.clear(getBitIndex(endedLineCount));
      } else if (value == '\n' || value == '\r') {
        carriageReturnLines.set(getBitIndex(++endedLineCount), value == '\r');
      }
      lastByte = value;
    }
    fieldBytes += Math.max(0, count);
    if (fieldBytes >= MIN_RESERVED_FIELD_BYTES) {
      // The buffer doubles when the field has nearly filled it.
      long capacity = Long.highestOneBit(fieldBytes + 4L * block.length) * 2;
      memoryReserver.accept(Character.BYTES * Math.min(capacity, RecordChunk.MAX_RECORD_BYTES));
    }
    return count;
  }

  void finishField() {
    fieldBytes = 0;
  }

  /**
   * Checks the end of the record before the one that the parser has read from {@code firstLine}. A
   * lone CR before a skipped line, as in CR CR LF, splits no row.
   */
  void finishRecord(long firstLine, boolean isSkipped) {
    if (firstLine > 1 && !(isSkipped && carriageReturnLines.get(getBitIndex(firstLine - 1)))) {
      checkLineEnd(firstLine - 1);
    }
    if (firstLine - firstRetainedLine > MAX_RETAINED_LINE_COUNT) {
      int start = getBitIndex(firstLine);
      carriageReturnLines =
          carriageReturnLines.get(start, Math.max(start, carriageReturnLines.length()));
      firstRetainedLine = firstLine;
    }
  }

  /** Checks the end of the last record. */
  void finishInput() {
    if (lastByte == '\n' || lastByte == '\r') {
      checkLineEnd(endedLineCount);
    }
  }

  private void checkLineEnd(long line) {
    lineEnds.addRecordEnd(line, carriageReturnLines.get(getBitIndex(line)));
  }

  private int getBitIndex(long line) {
    return Math.toIntExact(line - firstRetainedLine);
  }

  /** The caller owns the stream. */
  @Override
  public void close() {}
}
