package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The data page that is being read. Loading verifies and decompresses it and decodes its levels;
 * values are decoded on demand, at most once. Results may refer to the bytes that were loaded.
 */
final class DataPage {
  /** With at most one row in this many selected, extracting codes beats unpacking all of them. */
  private static final int SPARSE_RATIO = 16;

  /**
   * With at most one row in this many selected, PLAIN values are copied before they are decoded.
   */
  private static final int LOOKUP_RATIO = 256;

  private static final ByteInput NO_BYTES = new ByteInput(new byte[0], 0, 0);

  private final PageContent content = new PageContent();
  private final Gatherer nullExpander = new Gatherer();
  private final Gatherer selector = new Gatherer();
  private final ByteOutput extractedValues = new ByteOutput();
  private final DictionaryPage dictionary;
  private int[] codes = {};
  private int[] valueIndexes = {};
  private boolean[] nulls = {};

  private int rowCount;
  private int valueCount;
  private Encoding encoding = Encoding.PLAIN;
  private ByteInput encodedValues = NO_BYTES;

  /** Finding a string walks all those before it, so a second selection decodes the page. */
  private boolean hasExtractedValues;

  /** All rows, or null if they have not been decoded. */
  private @Nullable ColumnVector rows;

  DataPage(DictionaryPage dictionary) {
    this.dictionary = dictionary;
  }

  /** Returns the row count of a data page, or -1 for another kind of page. */
  static int getRowCount(PageHeader header) {
    if (header.isSetData_page_header_v2()) {
      return requireNonNull(header.getData_page_header_v2()).getNum_values();
    }
    return header.isSetData_page_header()
        ? requireNonNull(header.getData_page_header()).getNum_values()
        : -1;
  }

  void load(LeafChunk chunk, ByteInput input, int expectedRowCount) {
    PageHeader header = input.readThrift("a page header", Util::readPageHeader);
    if (getRowCount(header) != expectedRowCount) {
      throw new MalformedDataException(
          "a page has %d rows instead of %d", getRowCount(header), expectedRowCount);
    }
    rows = null;
    hasExtractedValues = false;
    rowCount = expectedRowCount;
    valueCount = expectedRowCount;
    ByteInput body = PageContent.readBody(header, input);
    if (header.isSetData_page_header_v2()) {
      loadVersion2(
          chunk,
          requireNonNull(header.getData_page_header_v2()),
          body,
          header.getUncompressed_page_size());
    } else {
      loadVersion1(
          chunk,
          requireNonNull(header.getData_page_header()),
          body,
          header.getUncompressed_page_size());
    }
    if (!chunk.allowsEncoding(encoding)) {
      throw new MalformedDataException("the footer does not list encoding %s", encoding);
    }
  }

  /**
   * Loads the {@code count} non-null values of a page of a nested column, as if they were its rows.
   */
  void loadValues(Encoding valueEncoding, ByteInput values, int count) {
    rows = null;
    rowCount = count;
    valueCount = count;
    encoding = valueEncoding;
    encodedValues = values;
  }

  private void loadVersion1(LeafChunk chunk, DataPageHeader header, ByteInput body, int length) {
    encoding = requireNonNull(header.getEncoding());
    encodedValues = content.decompress(chunk, chunk.getCodec(), body, length);
    if (!chunk.isNullable()) {
      return;
    }
    if (header.getDefinition_level_encoding() == Encoding.BIT_PACKED) {
      // The deprecated encoding packs from the most significant bit.
      int start = encodedValues.consume(BitPacking.computeByteCount(rowCount, 1));
      valueIndexes = ByteArrays.reserve(valueIndexes, rowCount);
      for (int row = 0; row < rowCount; row++) {
        valueIndexes[row] = (encodedValues.getData()[start + (row >>> 3)] >>> (~row & 7)) & 1;
      }
      convertLevels();
    } else {
      decodeLevels(chunk, encodedValues.readSlice(encodedValues.readInt()));
    }
  }

  private void loadVersion2(LeafChunk chunk, DataPageHeaderV2 header, ByteInput body, int length) {
    encoding = requireNonNull(header.getEncoding());
    int bodyStart = body.getPosition();
    ByteInput repetitionLevels = body.readSlice(header.getRepetition_levels_byte_length());
    ByteInput definitionLevels = body.readSlice(header.getDefinition_levels_byte_length());
    if (chunk.isNullable()) {
      decodeLevels(chunk, definitionLevels);
    }
    if (chunk.isWrittenByWharf()) {
      PageContent.requireConsumed(repetitionLevels);
      PageContent.requireConsumed(definitionLevels);
    }
    encodedValues =
        content.decompressValues(chunk, header, body, length - (body.getPosition() - bodyStart));
  }

  private void decodeLevels(LeafChunk chunk, ByteInput levels) {
    int valueLevel = chunk.getLevels().definition();
    if (valueLevel > 1) {
      // A field is also NULL where a struct that contains it is.
      valueIndexes = ByteArrays.reserve(valueIndexes, rowCount);
      HybridEncoding.decode(levels, BitPacking.computeWidth(valueLevel), valueIndexes, rowCount);
      for (int row = 0; row < rowCount; row++) {
        valueIndexes[row] = valueIndexes[row] == valueLevel ? 1 : 0;
      }
      convertLevels();
    } else if (!HybridEncoding.consumeAllOnes(levels, rowCount)) {
      valueIndexes = ByteArrays.reserve(valueIndexes, rowCount);
      HybridEncoding.decode(levels, 1, valueIndexes, rowCount);
      convertLevels();
    }
  }

  /** Replaces each level by the index of the row's value, or by 0 for a NULL. */
  private void convertLevels() {
    nulls = ByteArrays.reserve(nulls, rowCount);
    int[] indexes = valueIndexes;
    boolean[] flags = nulls;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int level = indexes[row];
      flags[row] = level == 0;
      indexes[row] = count & -level;
      count += level;
    }
    valueCount = count;
  }

  /** Returns all rows of the page. */
  ColumnVector getRows(LeafChunk chunk) {
    ColumnVector decoded = rows;
    if (decoded == null) {
      decoded = decodeValues(chunk);
      if (valueCount < rowCount) {
        decoded = Vectors.withNulls(nullExpander.gather(decoded, valueIndexes, 0, rowCount), nulls);
      }
      rows = decoded;
    }
    return decoded;
  }

  /** Returns the rows at {@code indexes[0, count)}, which ascend from the start of the page. */
  ColumnVector selectRows(LeafChunk chunk, int[] indexes, int count) {
    if (rows == null && valueCount == rowCount) {
      if (isDictionaryEncoded() && count <= rowCount / SPARSE_RATIO) {
        return extractCodes(indexes, count);
      }
      if (encoding == Encoding.PLAIN
          && count <= rowCount / LOOKUP_RATIO
          && !hasExtractedValues
          && !chunk.isWrittenByWharf()
          && chunk.getFormat().storedType() != StoredType.BOOLEAN) {
        return extractPlainValues(chunk, indexes, count);
      }
    }
    return selector.gather(getRows(chunk), indexes, 0, count);
  }

  /** Another writer's page can hold a whole row group, whose values would all be validated. */
  private ColumnVector extractPlainValues(LeafChunk chunk, int[] indexes, int count) {
    hasExtractedValues = true;
    extractedValues.truncate(0);
    ByteInput input = encodedValues.duplicate();
    int width = chunk.getFormat().byteWidth();
    int firstStart = input.consume((long) valueCount * width);
    int start = firstStart;
    int nextIndex = 0;
    for (int i = 0; i < count; i++) {
      if (width > 0) {
        extractedValues.write(input.getData(), firstStart + indexes[i] * width, width);
        continue;
      }
      for (; nextIndex <= indexes[i]; nextIndex++) {
        start = input.consume(input.readInt()) - Integer.BYTES;
      }
      extractedValues.write(input.getData(), start, input.getPosition() - start);
    }
    // Converters load whole words.
    int length = extractedValues.extend(2 * Long.BYTES);
    return content.decodeValues(
        chunk, Encoding.PLAIN, new ByteInput(extractedValues.getData(), 0, length), count);
  }

  private ColumnVector extractCodes(int[] indexes, int count) {
    ByteInput input = encodedValues.duplicate();
    codes = ByteArrays.reserve(codes, count);
    HybridEncoding.decodeSelected(
        input, input.readUnsignedByte(), valueCount, indexes, count, codes);
    return lookUpCodes(count);
  }

  private boolean isDictionaryEncoded() {
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
  }

  /** Returns the non-null values, or one placeholder if there are none. */
  private ColumnVector decodeValues(LeafChunk chunk) {
    if (valueCount == 0) {
      return dictionary.getEntryCount() > 0
          ? dictionary.lookUp(new int[1], 1)
          : Vectors.createPlaceholder(chunk.getFormat().type());
    }
    if (!isDictionaryEncoded()) {
      return content.decodeValues(chunk, encoding, encodedValues, valueCount);
    }
    codes = ByteArrays.reserve(codes, valueCount);
    HybridEncoding.decode(encodedValues, encodedValues.readUnsignedByte(), codes, valueCount);
    return lookUpCodes(valueCount);
  }

  private ColumnVector lookUpCodes(int count) {
    int[] pageCodes = codes;
    int lastCode = dictionary.getEntryCount() - 1;
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= pageCodes[i] | (lastCode - pageCodes[i]);
    }
    if (signs < 0) {
      throw new MalformedDataException(
          "a code is outside the dictionary of %d entries", lastCode + 1);
    }
    return dictionary.lookUp(pageCodes, count);
  }
}
