package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One text or CSV input, from which many threads take chunks. Thread-safe.
 *
 * <p>Invariant: after a failure every call fails, so a truncated input is never taken for a
 * complete one.
 */
final class RecordInput implements AutoCloseable {
  static final byte[] END_MARKER = {'\\', '.'};

  private static final int MAX_HEADER_BYTES = 64 << 10;

  private final String name;
  private final InputStream input;
  private final List<Field> fields;

  /** Has its own lock, because {@link #close} must not wait for a blocked read. */
  private final MemoryReservation parserMemory;

  private final CopyOptions options;
  private @Nullable RecordReader reader; // Null before the first chunk and after the last.

  @GuardedBy("this")
  private @Nullable RecordLayout layout; // Of the chunks after the first; null before the first.

  @GuardedBy("this")
  private @Nullable WharfException failure; // Null unless reading has failed.

  RecordInput(
      String name, InputStream input, List<Field> fields, CopyOptions options, MemoryPool pool) {
    this.name = name;
    this.input = input;
    this.fields = fields;
    this.parserMemory = pool.createReservation();
    this.options = options;
  }

  String getName() {
    return name;
  }

  /**
   * Replaces the content of {@code chunk} and returns its layout, or returns null at the end. It
   * may block.
   */
  synchronized @Nullable RecordLayout readChunk(RecordChunk chunk) {
    if (failure != null) {
      throw failure;
    }
    try {
      if (layout != null) {
        return fillChunk(chunk) ? layout : null;
      }
      InputStream utf8 =
          InputStreams.convertToUtf8(InputStreams.decompressIfGzip(input), options.getCharset());
      reader =
          options.format() == CopyOptions.Format.CSV
              ? openCsv(new BufferedInputStream(utf8))
              : new TextRecordReader(utf8, options, fields.size() > 1);
      fillChunk(chunk);
      RecordLayout firstLayout = RecordLayout.detect(chunk, fields, options);
      layout = new RecordLayout(0, firstLayout.columnIndexes());
      return firstLayout;
    } catch (IOException | RuntimeException e) {
      WharfException error = WharfException.from(e);
      failure =
          error.getCause() instanceof CharacterCodingException
              ? WharfException.format(
                  SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                  "%s: invalid byte sequence for ENCODING '%s'",
                  name,
                  options.encoding())
              : new WharfException(error.getSqlState(), name + ": " + error.getMessage(), error);
      throw failure;
    }
  }

  private RecordReader openCsv(BufferedInputStream utf8) throws IOException {
    char delimiter = options.delimiter();
    if (options.hasDefaultDelimiter() && options.header() != CopyOptions.Header.ABSENT) {
      utf8.mark(MAX_HEADER_BYTES);
      delimiter =
          RecordLayout.findDelimiter(
              new String(utf8.readNBytes(MAX_HEADER_BYTES), UTF_8),
              fields.stream().map(Field::name).toList(),
              options);
      utf8.reset();
    }
    return new CsvRecordReader(
        new CsvCharacters(utf8, this::reserveParserMemory), delimiter, options, fields.size() > 1);
  }

  private void reserveParserMemory(long byteCount) {
    synchronized (parserMemory) {
      if (byteCount > parserMemory.getBytes() && !parserMemory.tryResize(byteCount)) {
        throw WharfException.format(
            SqlState.OUT_OF_MEMORY,
            "out of memory: a long field needs %d bytes; check that its closing quote is present",
            byteCount);
      }
    }
  }

  /** Releases the parser's memory. It does not close the stream. */
  @Override
  public void close() {
    synchronized (parserMemory) {
      parserMemory.close();
    }
  }

  private boolean fillChunk(RecordChunk chunk) throws IOException {
    chunk.reset();
    while (reader != null && !chunk.isFull()) {
      if (!readRecord(reader, chunk)) {
        reader = null;
      }
    }
    return chunk.getRecordCount() > 0;
  }

  private static boolean readRecord(RecordReader reader, RecordChunk chunk) throws IOException {
    int record = chunk.getRecordCount();
    try {
      if (!reader.readRecord(chunk)) {
        return false;
      }
    } catch (WharfException e) {
      throw e.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
          ? new WharfException(
              e.getSqlState(), "line " + reader.getLineNumber() + ": " + e.getMessage(), e)
          : e;
    }
    if (chunk.getFieldCount(record) > 1
        || chunk.isLiteral(record, 0)
        || !chunk.fieldEquals(record, 0, END_MARKER)) {
      return true;
    }
    chunk.removeLastRecord();
    while (reader.readRecord(chunk)) {
      if (!chunk.isEmpty(record)) {
        throw WharfException.format(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d follows the end-of-data marker \\.",
            chunk.getLineNumber(record));
      }
      chunk.removeLastRecord();
    }
    return false;
  }
}
