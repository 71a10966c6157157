package io.wharf.exec.copy;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.text.TextBuffer;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV. The parser sees each byte as one Latin-1 character: its control characters are ASCII,
 * and malformed UTF-8 is then found where the line and the column are known.
 */
final class CsvRecordReader extends CsvCallbackHandler<RecordChunk> implements RecordReader {
  private final CsvCharacters input;
  private final boolean trimsSpaces;
  private final boolean skipsEmptyLines;
  private final Iterator<RecordChunk> records;
  private @Nullable RecordChunk chunk; // Null before the first record.
  private long lineNumber;
  private boolean isEmptyLine;

  CsvRecordReader(
      CsvCharacters input, char delimiter, CopyOptions options, boolean skipsEmptyLines) {
    this.skipsEmptyLines = skipsEmptyLines;
    this.input = input;
    trimsSpaces = options.spaces() == CopyOptions.Spaces.TRIM;
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .trimWhitespacesAroundQuotes(trimsSpaces)
            .quoteCharacter(options.quote())
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .maxBufferSize(RecordChunk.MAX_RECORD_BYTES)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .build(this, input)
            .iterator();
  }

  @Override
  public boolean readRecord(RecordChunk target) {
    chunk = target;
    try {
      if (!records.hasNext()) {
        input.finishInput();
        return false;
      }
      records.next().finishRecord(lineNumber);
      input.finishRecord(lineNumber, skipsEmptyLines && isEmptyLine);
      return true;
    } catch (CsvParseException e) {
      // The parser wraps the failures of the input and of this handler.
      throw e.getCause() != null
          ? WharfException.from(e.getCause())
          : new WharfException(
              SqlState.BAD_COPY_FILE_FORMAT,
              e.getMessage() + ": check the quoting, and the DELIMITER and QUOTE options",
              e);
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = startingLineNumber;
    isEmptyLine = false;
  }

  @Override
  protected void addField(char[] characters, int offset, int length, boolean quoted) {
    input.finishField();
    if (trimsSpaces && !quoted) {
      for (; length > 0 && characters[offset] == ' '; length--) {
        offset++;
      }
      while (length > 0 && characters[offset + length - 1] == ' ') {
        length--;
      }
    }
    RecordChunk target = buildRecord();
    TextBuffer buffer = target.getBuffer();
    byte[] bytes = buffer.reserve(length);
    int start = buffer.getLength();
    for (int i = 0; i < length; i++) {
      bytes[start + i] = (byte) characters[offset + i];
    }
    buffer.setLength(start + length);
    target.finishField(quoted);
  }

  @Override
  protected void setEmpty() {
    isEmptyLine = true;
    input.finishField();
    buildRecord().finishField(false);
  }

  @Override
  protected void setComment(char[] characters, int offset, int length) {
    throw new IllegalStateException("comments are disabled");
  }

  @Override
  protected RecordChunk buildRecord() {
    return requireNonNull(chunk);
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  /** Unused, because the parser does not compare field counts. */
  @Override
  protected int getFieldCount() {
    return 0;
  }
}
