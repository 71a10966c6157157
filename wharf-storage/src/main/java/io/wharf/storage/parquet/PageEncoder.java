package io.wharf.storage.parquet;

import java.util.Arrays;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** Compresses and frames pages, in scratch buffers that the columns of one file share. */
final class PageEncoder {
  /** Fewer values take less space as PLAIN than in a padded miniblock. */
  static final int MIN_DELTA_VALUES = 32;

  private static final int MIN_COMPRESSED_BYTES = 256;

  /** Compression must save one byte in this many to be worth the reader's time. */
  private static final int MIN_SAVING_RATIO = 8;

  private final ByteOutput body = new ByteOutput();
  private final ByteOutput compressedBody = new ByteOutput();
  private final ByteOutput header = new ByteOutput();
  private final boolean usesPlainStrings;
  private long[] deltas = {};

  /** A page with its header. */
  record EncodedPage(byte[] bytes, int uncompressedSize, boolean compressed) {}

  PageEncoder(boolean usesPlainStrings) {
    this.usesPlainStrings = usesPlainStrings;
  }

  /** Returns whether strings without a dictionary are always PLAIN. */
  boolean usesPlainStrings() {
    return usesPlainStrings;
  }

  /** Returns the empty buffer for the levels and values of the next page. */
  ByteOutput startPage() {
    body.truncate(0);
    return body;
  }

  void writeDeltas(long[] values, int count, int valueBits) {
    deltas = ByteArrays.grow(deltas, DeltaEncoding.BLOCK_SIZE);
    DeltaEncoding.encode(values, count, valueBits, deltas, body);
  }

  void writeCodes(long[] codes, int count, int entryCount) {
    int width = Math.max(1, BitPacking.computeWidth(entryCount - 1));
    body.write(width);
    HybridEncoding.encode(codes, count, width, body);
  }

  EncodedPage finishDataPage(DataPageHeaderV2 description, boolean tryCompression) {
    int levelBytes =
        description.getRepetition_levels_byte_length()
            + description.getDefinition_levels_byte_length();
    int valueBytes = body.getSize() - levelBytes;
    boolean compressed = tryCompression && valueBytes >= MIN_COMPRESSED_BYTES;
    if (compressed) {
      compressBody(levelBytes);
      compressed = body.getSize() - compressedBody.getSize() >= valueBytes / MIN_SAVING_RATIO;
    }
    PageHeader pageHeader =
        new PageHeader()
            .setType(PageType.DATA_PAGE_V2)
            .setData_page_header_v2(description.setIs_compressed(compressed));
    return frame(pageHeader, compressed);
  }

  /** A dictionary page has no flag of its own, so it is compressed if its chunk has a codec. */
  EncodedPage finishDictionaryPage(int entryCount, boolean compressed) {
    if (compressed) {
      compressBody(0);
    }
    PageHeader pageHeader =
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(new DictionaryPageHeader(entryCount, Encoding.PLAIN));
    return frame(pageHeader, compressed);
  }

  private void compressBody(int levelBytes) {
    compressedBody.truncate(0);
    compressedBody.write(body.getData(), 0, levelBytes);
    Codecs.compress(body.getData(), levelBytes, body.getSize() - levelBytes, compressedBody);
  }

  private EncodedPage frame(PageHeader pageHeader, boolean compressed) {
    ByteOutput stored = compressed ? compressedBody : body;
    pageHeader
        .setUncompressed_page_size(body.getSize())
        .setCompressed_page_size(stored.getSize())
        .setCrc(Checksums.compute(stored.getData(), 0, stored.getSize()));
    header.truncate(0);
    header.writeThrift(pageHeader, Util::writePageHeader);
    byte[] bytes = Arrays.copyOf(header.getData(), header.getSize() + stored.getSize());
    System.arraycopy(stored.getData(), 0, bytes, header.getSize(), stored.getSize());
    return new EncodedPage(bytes, header.getSize() + body.getSize(), compressed);
  }

  long getRetainedBytes() {
    return (long) body.getData().length + compressedBody.getData().length;
  }
}
