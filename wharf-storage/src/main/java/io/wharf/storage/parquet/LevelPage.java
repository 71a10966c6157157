package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.Arrays;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * A data page of a leaf of a nested column: the levels of its entries, and its encoded values. Not
 * thread-safe.
 */
final class LevelPage {
  private final PageContent content = new PageContent();
  private int[] repetitions = {};
  private int[] definitions = {};
  private int entryCount;
  private Encoding encoding = Encoding.PLAIN;
  private ByteInput encodedValues = new ByteInput(new byte[0], 0, 0);

  /** Reads the next page of {@code input}. Pages other than data pages have no entries. */
  void load(LeafChunk chunk, ByteInput input) {
    PageHeader header = input.readThrift("a page header", Util::readPageHeader);
    ByteInput body = PageContent.readBody(header, input);
    entryCount = Math.max(DataPage.getRowCount(header), 0);
    if (entryCount > Math.min(chunk.getEntryCount(), PageLocations.MAX_PAGE_ROWS)) {
      throw new MalformedDataException("a page declares %d values", entryCount);
    }
    if (entryCount == 0) {
      return;
    }
    repetitions = ByteArrays.reserve(repetitions, entryCount);
    definitions = ByteArrays.reserve(definitions, entryCount);
    int length = header.getUncompressed_page_size();
    if (header.isSetData_page_header_v2()) {
      loadVersion2(chunk, requireNonNull(header.getData_page_header_v2()), body, length);
    } else {
      loadVersion1(chunk, requireNonNull(header.getData_page_header()), body, length);
    }
    if (!chunk.allowsEncoding(encoding)) {
      throw new MalformedDataException("the footer does not list encoding %s", encoding);
    }
  }

  private void loadVersion1(LeafChunk chunk, DataPageHeader header, ByteInput body, int length) {
    encoding = requireNonNull(header.getEncoding());
    encodedValues = content.decompress(chunk, chunk.getCodec(), body, length);
    readVersion1Levels(
        header.getRepetition_level_encoding(), chunk.getLevels().repetition(), repetitions);
    readVersion1Levels(
        header.getDefinition_level_encoding(), chunk.getLevels().definition(), definitions);
  }

  private void readVersion1Levels(@Nullable Encoding levelEncoding, int maxLevel, int[] levels) {
    if (maxLevel > 0 && levelEncoding != Encoding.RLE) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "nested levels in encoding %s are not supported",
          String.valueOf(levelEncoding));
    }
    decodeLevels(
        encodedValues.readSlice(maxLevel == 0 ? 0 : encodedValues.readInt()), maxLevel, levels);
  }

  private void loadVersion2(LeafChunk chunk, DataPageHeaderV2 header, ByteInput body, int length) {
    encoding = requireNonNull(header.getEncoding());
    int bodyStart = body.getPosition();
    decodeLevels(
        body.readSlice(header.getRepetition_levels_byte_length()),
        chunk.getLevels().repetition(),
        repetitions);
    decodeLevels(
        body.readSlice(header.getDefinition_levels_byte_length()),
        chunk.getLevels().definition(),
        definitions);
    encodedValues =
        content.decompressValues(chunk, header, body, length - (body.getPosition() - bodyStart));
  }

  private void decodeLevels(ByteInput input, int maxLevel, int[] levels) {
    if (maxLevel == 0) {
      Arrays.fill(levels, 0, entryCount, 0);
      return;
    }
    HybridEncoding.decode(input, BitPacking.computeWidth(maxLevel), levels, entryCount);
    int signs = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      signs |= maxLevel - levels[entry];
    }
    if (signs < 0) {
      throw new MalformedDataException("a level exceeds the maximum of %d", maxLevel);
    }
  }

  /** Passes the values of the entries with {@code definitionLevel} to {@code target}. */
  void loadValues(int definitionLevel, DataPage target) {
    target.loadValues(encoding, encodedValues, countEntries(definitions, definitionLevel));
  }

  int countRowStarts() {
    return countEntries(repetitions, 0);
  }

  private int countEntries(int[] levels, int level) {
    int count = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      count += levels[entry] == level ? 1 : 0;
    }
    return count;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getRepetitionLevel(int entry) {
    return repetitions[entry];
  }

  int getDefinitionLevel(int entry) {
    return definitions[entry];
  }
}
