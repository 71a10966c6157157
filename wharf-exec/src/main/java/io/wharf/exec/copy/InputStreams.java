package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.TaggedInputStream;

/** Opens text inputs as UTF-8. */
final class InputStreams {
  private static final int BLOCK_BYTES = 4 << 20;
  private static final int BLOCK_CHARACTERS = 8192;
  private static final int GZIP_BLOCK_BYTES = 64 << 10;
  private static final byte[] GZIP_PREFIX = HexFormat.of().parseHex("1f8b");

  private InputStreams() {}

  static InputStream open(RangeReader file) {
    AtomicLong offset = new AtomicLong();
    return new BlockInputStream(
        () -> {
          byte[] block = new byte[(int) Math.min(BLOCK_BYTES, file.getSize() - offset.get())];
          if (block.length > 0) {
            file.read(offset.getAndAdd(block.length), block.length, block);
          }
          return ByteBuffer.wrap(block);
        });
  }

  /** Decompresses {@code input} if it starts as gzip does. */
  static InputStream decompressIfGzip(InputStream input) throws IOException {
    PushbackInputStream peeked = new PushbackInputStream(input, GZIP_PREFIX.length);
    byte[] prefix = peeked.readNBytes(GZIP_PREFIX.length);
    peeked.unread(prefix);
    if (!Arrays.equals(prefix, GZIP_PREFIX)) {
      return peeked;
    }
    TaggedInputStream source = new TaggedInputStream(peeked);
    try {
      // The JDK's decoder ends silently at a later member whose header is damaged.
      InputStream content =
          GzipCompressorInputStream.builder()
              .setInputStream(source)
              .setDecompressConcatenated(true)
              .get();
      return new BlockInputStream(
          () -> {
            try {
              return ByteBuffer.wrap(content.readNBytes(GZIP_BLOCK_BYTES));
            } catch (IOException e) {
              source.throwIfCauseOf(e);
              throw createGzipError(e);
            }
          });
    } catch (IOException e) {
      source.throwIfCauseOf(e);
      throw createGzipError(e);
    }
  }

  private static WharfException createGzipError(IOException cause) {
    return new WharfException(
        SqlState.BAD_COPY_FILE_FORMAT, "the gzip input is truncated or corrupt", cause);
  }

  /** Converts {@code input} to UTF-8 without a byte-order mark. */
  static InputStream convertToUtf8(InputStream input, Charset charset) throws IOException {
    PushbackInputStream converted =
        new PushbackInputStream(charset.equals(UTF_8) ? input : transcode(input, charset), 4);
    byte[] prefix = converted.readNBytes(4);
    String hex = HexFormat.of().formatHex(prefix);
    if (hex.startsWith("fffe") || hex.startsWith("feff")) {
      throw new WharfException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "the input starts with a UTF-16 byte-order mark: add ENCODING 'UTF-16'");
    }
    if (hex.startsWith("1f8b") || hex.equals("504b0304")) {
      throw new WharfException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the input is compressed or a spreadsheet: decompress it, or save it as CSV");
    }
    int markLength = hex.startsWith("efbbbf") ? 3 : 0;
    converted.unread(prefix, markLength, prefix.length - markLength);
    return converted;
  }

  private static InputStream transcode(InputStream input, Charset charset) {
    // A decoder of our own reports malformed input, and never splits a surrogate pair between
    // reads.
    Reader reader = new InputStreamReader(input, charset.newDecoder());
    char[] characters = new char[BLOCK_CHARACTERS];
    return new BlockInputStream(
        () -> {
          int count = Math.max(0, reader.read(characters));
          Encodings.correctDecoded(charset, characters, 0, count);
          return UTF_8.encode(CharBuffer.wrap(characters, 0, count));
        });
  }
}
