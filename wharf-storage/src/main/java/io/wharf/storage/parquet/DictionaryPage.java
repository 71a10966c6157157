package io.wharf.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Gatherer;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The dictionary of the chunk that is being read. It is empty if the chunk has none. */
final class DictionaryPage {
  private final PageContent content = new PageContent();
  private final Gatherer gatherer = new Gatherer();
  private int entryCount;

  /** The entries, or null if there are none. Strings are a column without rows. */
  private @Nullable ColumnVector entries;

  void clear() {
    entryCount = 0;
    entries = null;
  }

  /** Decodes the page at the start of {@code input}, and retains none of its bytes. */
  void load(LeafChunk chunk, ByteInput input) {
    PageHeader header = input.readThrift("a page header", Util::readPageHeader);
    // Without a dictionary, only empty data pages can precede the first page with rows.
    if (DataPage.getRowCount(header) == 0) {
      return;
    }
    DictionaryPageHeader dictionaryHeader = header.getDictionary_page_header();
    if (dictionaryHeader == null || dictionaryHeader.getNum_values() < 0) {
      throw new MalformedDataException("expected a dictionary page, but found %s", header);
    }
    ByteInput body =
        content.decompress(
            chunk,
            chunk.getCodec(),
            PageContent.readBody(header, input),
            header.getUncompressed_page_size());
    int count = dictionaryHeader.getNum_values();
    ColumnVector values = content.decodeValues(chunk, Encoding.PLAIN, body, count);
    entryCount = count;
    if (count > 0) {
      entries =
          values instanceof FlatBytesColumn strings
              ? new DictionaryColumn(copyStrings(strings, count), new int[0], null)
              : values;
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the entries that {@code codes} name. Each code is below {@link #getEntryCount}. */
  ColumnVector lookUp(int[] codes, int count) {
    return entries instanceof DictionaryColumn strings
        ? new DictionaryColumn(strings.dictionary(), codes, null)
        : gatherer.gather(requireNonNull(entries), codes, 0, count);
  }

  private static Dictionary copyStrings(FlatBytesColumn strings, int count) {
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = offsets[i] + strings.getEnd(i) - strings.getStart(i);
    }
    byte[] data = new byte[offsets[count]];
    for (int i = 0; i < count; i++) {
      System.arraycopy(
          strings.data(), strings.getStart(i), data, offsets[i], offsets[i + 1] - offsets[i]);
    }
    return new Dictionary(data, offsets, count);
  }
}
