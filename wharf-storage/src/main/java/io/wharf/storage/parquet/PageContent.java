package io.wharf.storage.parquet;

import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;

/** The steps that data pages and dictionary pages share, with their reused buffers. */
final class PageContent {
  private final ValueDecoder decoder = new ValueDecoder();
  private final ValueConverter converter = new ValueConverter();
  private byte[] decompressed = {};

  /** Moves {@code input} past the bytes that follow {@code header}, and returns them verified. */
  static ByteInput readBody(PageHeader header, ByteInput input) {
    ByteInput body = input.readSlice(header.getCompressed_page_size());
    if (header.isSetCrc()) {
      Checksums.verify(
          "a page", body.getData(), body.getPosition(), body.available(), header.getCrc());
    }
    return body;
  }

  /** Returns the {@code length} bytes that the rest of {@code input} stands for. */
  ByteInput decompress(LeafChunk chunk, CompressionCodec codec, ByteInput input, int length) {
    boolean stored = codec == CompressionCodec.UNCOMPRESSED || input.available() == 0;
    if (length < 0 || length > chunk.getMaxPageBytes() || (stored && length != input.available())) {
      throw new MalformedDataException(
          "a page of %d bytes declares %d uncompressed bytes", input.available(), length);
    }
    if (stored) {
      return input;
    }
    decompressed = ByteArrays.reserve(decompressed, length);
    Codecs.decompress(codec, input, decompressed, length);
    return new ByteInput(decompressed, 0, length);
  }

  /** Like {@link #decompress}, for the values of a page of version 2, which may be uncompressed. */
  ByteInput decompressValues(
      LeafChunk chunk, DataPageHeaderV2 header, ByteInput input, int length) {
    boolean compressed = !header.isSetIs_compressed() || header.isIs_compressed();
    return decompress(
        chunk, compressed ? chunk.getCodec() : CompressionCodec.UNCOMPRESSED, input, length);
  }

  /** Returns {@code count} non-null values of the column's SQL type. */
  ColumnVector decodeValues(LeafChunk chunk, Encoding encoding, ByteInput input, int count) {
    ColumnFormat format = chunk.getFormat();
    ColumnVector stored = decoder.decode(format, encoding, input, count);
    if (chunk.getLevels().isNested() || chunk.isExact()) {
      ValueConverter.requireMicroseconds(format, stored, count, chunk.getLevels().isNested());
    }
    ColumnVector values = converter.convert(format, stored, count);
    if (chunk.isWrittenByWharf()) {
      requireConsumed(input);
    } else {
      ValueValidator.validate(format.type(), values, count);
    }
    HybridCalendar calendar = chunk.getCalendar();
    if (calendar != null) {
      calendar.requireExactValues(format, (LongColumn) values, count);
    }
    return values;
  }

  /** No checksum covers page headers. In Wharf's files, a wrong length or count leaves bytes. */
  static void requireConsumed(ByteInput input) {
    if (input.available() != 0) {
      throw new MalformedDataException("a page has %d excess bytes", input.available());
    }
  }
}
