package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.text.TextBuffer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Reads PostgreSQL's text format: one record on each line, with backslash escapes. */
final class TextRecordReader implements RecordReader {
  /**
   * The letters that follow a backslash for the control characters from backspace (8) to carriage
   * return (13).
   */
  static final String ESCAPE_LETTERS = "btnvfr";

  private final InputStream input;
  private final char delimiter;
  private final boolean skipsEmptyLines;
  private final byte[] nullMarker;
  private final byte[] buffer = new byte[64 << 10];
  private final LineEndCheck lineEnds = new LineEndCheck();
  private int position;
  private int limit;
  private long lineNumber;

  TextRecordReader(InputStream input, CopyOptions options, boolean skipsEmptyLines) {
    this.skipsEmptyLines = skipsEmptyLines;
    this.input = input;
    delimiter = options.delimiter();
    nullMarker = options.nullText().getBytes(UTF_8);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  public boolean readRecord(RecordChunk chunk) throws IOException {
    if (peekByte() < 0) {
      return false;
    }
    lineNumber++;
    int terminator;
    do {
      terminator = readField(chunk);
    } while (terminator == delimiter);
    if (terminator == '\r' && peekByte() == '\n') {
      terminator = readByte();
    }
    if (terminator >= 0 && !(skipsEmptyLines && terminator == '\r' && peekByte() == '\r')) {
      lineEnds.addRecordEnd(lineNumber, terminator == '\r');
    }
    chunk.finishRecord(lineNumber);
    return true;
  }

  /** Returns the byte that ends the field, or -1 at the end of the input. */
  private int readField(RecordChunk chunk) throws IOException {
    TextBuffer output = chunk.getBuffer();
    int start = output.getLength();
    boolean hasEscapes = false;
    int value = readByte();
    for (; value >= 0 && value != delimiter && value != '\n' && value != '\r'; value = readByte()) {
      output.appendByte(value);
      if (value == '\\' && peekByte() >= 0) {
        hasEscapes = true;
        output.appendByte(readByte());
      }
      if (output.getLength() - start > RecordChunk.MAX_RECORD_BYTES) {
        throw RecordChunk.createLimitError();
      }
    }
    // The markers of NULL and of the end of the data are matched before escapes are replaced.
    boolean literal =
        hasEscapes
            && !endsWith(output, start, nullMarker)
            && !endsWith(output, start, RecordInput.END_MARKER);
    if (literal) {
      output.setLength(replaceEscapes(output.getData(), start, output.getLength()));
    }
    chunk.finishField(literal);
    return value;
  }

  private static boolean endsWith(TextBuffer output, int start, byte[] marker) {
    return Arrays.equals(output.getData(), start, output.getLength(), marker, 0, marker.length);
  }

  /** Works in place, and returns the new end. */
  private static int replaceEscapes(byte[] data, int start, int end) {
    int target = start;
    int source = start;
    while (source < end) {
      int value = data[source++];
      if (value == '\\' && source < end) {
        boolean isHexadecimal =
            data[source] == 'x' && source + 1 < end && Character.digit(data[source + 1], 16) >= 0;
        if (isHexadecimal || Character.digit(data[source], 8) >= 0) {
          int radix = isHexadecimal ? 16 : 8;
          int digitLimit = Math.min(end, source + 3);
          value = 0;
          for (source += isHexadecimal ? 1 : 0;
              source < digitLimit && Character.digit(data[source], radix) >= 0;
              source++) {
            value = value * radix + Character.digit(data[source], radix);
          }
        } else {
          value = data[source++];
          int letterIndex = ESCAPE_LETTERS.indexOf(value);
          value = letterIndex < 0 ? value : '\b' + letterIndex;
        }
      }
      data[target++] = (byte) value;
    }
    return target;
  }

  private int readByte() throws IOException {
    return peekByte() < 0 ? -1 : buffer[position++] & 0xFF;
  }

  private int peekByte() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(0, input.read(buffer));
    }
    return limit == 0 ? -1 : buffer[position] & 0xFF;
  }
}
