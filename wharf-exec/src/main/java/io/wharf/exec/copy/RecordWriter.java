package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.text.TextBuffer;
import io.wharf.text.TextCodec;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as text or CSV, with PostgreSQL's quoting, so that reading them gives the same
 * values.
 */
final class RecordWriter implements BatchSink {
  private final OutputStream output;
  private final @Nullable Writer transcoder; // Null for UTF-8.
  private final List<ResultColumn> columns;
  private final CopyOptions options;
  private final TextCodec codec;
  private final byte[] nullMarker;
  private final boolean[] forceQuote;
  private final TextBuffer value = new TextBuffer();
  private final TextBuffer line = new TextBuffer();

  RecordWriter(
      OutputStream output, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
    if (!options.getCharset().canEncode()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY TO does not support ENCODING '%s'",
          options.encoding());
    }
    this.output = output;
    this.columns = columns;
    this.options = options;
    transcoder =
        options.getCharset().equals(UTF_8)
            ? null
            : new OutputStreamWriter(output, options.getCharset().newEncoder());
    codec = new TextCodec(timeZone);
    nullMarker = options.nullText().getBytes(UTF_8);
    forceQuote =
        CopyOptions.selectColumns(
            options.forceQuote(), columns.stream().map(ResultColumn::name).toList());
    if (options.header() == CopyOptions.Header.PRESENT) {
      for (int i = 0; i < columns.size(); i++) {
        beginField(i);
        value.append(columns.get(i).name());
        appendValue(false);
      }
      writeLine();
    }
  }

  @Override
  public boolean accept(Batch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int i = 0; i < columns.size(); i++) {
        beginField(i);
        if (batch.getColumn(i).isNull(row)) {
          line.append(nullMarker, 0, nullMarker.length);
        } else {
          codec.format(columns.get(i).type(), batch.getColumn(i), row, value);
          appendValue(forceQuote[i]);
        }
      }
      writeLine();
    }
    return true;
  }

  private void beginField(int index) {
    value.reset();
    if (index > 0) {
      line.appendByte(options.delimiter());
    }
  }

  private void appendValue(boolean forcesQuotes) {
    if (options.format() == CopyOptions.Format.TEXT) {
      appendEscaped();
    } else if (forcesQuotes || needsQuotes()) {
      appendQuoted();
    } else {
      line.append(value.getData(), 0, value.getLength());
    }
  }

  private void appendEscaped() {
    for (int i = 0; i < value.getLength(); i++) {
      byte character = value.getData()[i];
      boolean isControl = character >= '\b' && character <= '\r';
      if (isControl || character == '\\' || character == options.delimiter()) {
        line.appendByte('\\');
      }
      line.appendByte(
          isControl ? TextRecordReader.ESCAPE_LETTERS.charAt(character - '\b') : character);
    }
  }

  private boolean needsQuotes() {
    for (int i = 0; i < value.getLength(); i++) {
      byte character = value.getData()[i];
      if (character == options.delimiter()
          || character == options.quote()
          || character == '\n'
          || character == '\r') {
        return true;
      }
    }
    return valueEquals(nullMarker) || (columns.size() == 1 && valueEquals(RecordInput.END_MARKER));
  }

  private boolean valueEquals(byte[] marker) {
    return Arrays.equals(value.getData(), 0, value.getLength(), marker, 0, marker.length);
  }

  private void appendQuoted() {
    line.appendByte(options.quote());
    for (int i = 0; i < value.getLength(); i++) {
      byte character = value.getData()[i];
      if (character == options.quote() || character == options.escape()) {
        line.appendByte(options.escape());
      }
      line.appendByte(character);
    }
    line.appendByte(options.quote());
  }

  private void writeLine() {
    line.appendByte('\n');
    try {
      if (transcoder == null) {
        output.write(line.getData(), 0, line.getLength());
      } else {
        char[] text = line.toString().toCharArray();
        Encodings.prepareEncoding(options.getCharset(), text, 0, text.length);
        transcoder.write(text);
        transcoder.flush();
      }
    } catch (CharacterCodingException e) {
      throw new WharfException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in ENCODING '" + options.encoding() + "'",
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    line.reset();
  }
}
