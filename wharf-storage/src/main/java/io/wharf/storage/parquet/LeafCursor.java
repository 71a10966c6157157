package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.RangeReader;
import io.wharf.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/**
 * A position among the entries of one leaf of a nested column. An entry is a value, a NULL or an
 * empty list. Not thread-safe.
 */
final class LeafCursor {
  private final PageFetcher fetcher = new PageFetcher();
  private final DictionaryPage dictionary = new DictionaryPage();
  private final DataPage valuePage = new DataPage(dictionary);
  private final LevelPage page = new LevelPage();

  /** Both are null before the first call of {@link #open}. */
  private @Nullable RangeReader input;

  private @Nullable LeafChunk chunk;

  /** Null until the chunk's first read. */
  private @Nullable PageLocations locations;

  /** The bytes after the loaded page, up to the next page that starts a row. */
  private ByteInput continuation = new ByteInput(new byte[0], 0, 0);

  private int valueLevel;
  private int nextRow;
  private int pageEndRow;
  private int entry;
  private int entryCount;
  private int valueIndex;

  void open(RangeReader file, LeafChunk leaf) {
    input = file;
    chunk = leaf;
    valueLevel = leaf.getLevels().definition();
    locations = null;
    pageEndRow = 0;
  }

  /**
   * Moves to the first entry of {@code row}. The caller consumes all its entries, and then reads on
   * to {@code lastRow} at most.
   */
  void startRow(int row, int lastRow) {
    if (row < nextRow || row >= pageEndRow) {
      fetchPage(row, lastRow);
    }
    for (; nextRow < row; nextRow++) {
      do {
        advance();
      } while (getRepetitionLevel() > 0);
    }
    nextRow++;
  }

  private void fetchPage(int row, int lastRow) {
    RangeReader file = requireNonNull(input);
    LeafChunk leaf = requireNonNull(chunk);
    if (locations == null) {
      dictionary.clear();
      locations = fetcher.start(file, leaf);
      long dictionaryEnd = locations.offsets()[0];
      if (leaf.getStartOffset() < dictionaryEnd) {
        dictionary.load(leaf, fetcher.fetch(file, leaf.getStartOffset(), dictionaryEnd));
      }
    }
    int index = locations.findPage(row);
    continuation = fetcher.fetchPage(file, locations, index, locations.findPage(lastRow));
    nextRow = locations.firstRows()[index];
    pageEndRow = locations.firstRows()[index + 1];
    entry = 0;
    entryCount = 0;
  }

  private boolean hasEntry() {
    return entry < entryCount || loadNextPage();
  }

  private boolean loadNextPage() {
    while (entry == entryCount && continuation.available() > 0) {
      page.load(requireNonNull(chunk), continuation);
      page.loadValues(valueLevel, valuePage);
      entry = 0;
      entryCount = page.getEntryCount();
      valueIndex = 0;
    }
    return entry < entryCount;
  }

  /** Returns 0 after the last entry of a row. */
  int getRepetitionLevel() {
    return hasEntry() ? page.getRepetitionLevel(entry) : 0;
  }

  int getDefinitionLevel() {
    if (!hasEntry()) {
      throw new MalformedDataException("its pages end before row %d does", nextRow - 1);
    }
    return page.getDefinitionLevel(entry);
  }

  /** Returns the values of the entry's page. */
  ColumnVector getValues() {
    return valuePage.getRows(requireNonNull(chunk));
  }

  int getValueIndex() {
    return valueIndex;
  }

  void advance() {
    if (getDefinitionLevel() == valueLevel) {
      valueIndex++;
    }
    entry++;
  }
}
