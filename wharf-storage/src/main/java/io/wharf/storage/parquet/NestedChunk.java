package io.wharf.storage.parquet;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A list, map or struct column of one row group, with a chunk for each of its leaves. It has no
 * bounds.
 */
record NestedChunk(ParquetColumn column, List<LeafChunk> leaves) implements ColumnChunk {
  /** About the text of a number, or the punctuation of a string, without its field's name. */
  private static final int ENTRY_TEXT_BYTES = 8;

  /** Leaves of different structs can be equal, so this compares identities. */
  @SuppressWarnings("ReferenceEquality")
  LeafChunk getLeaf(ParquetColumn leafColumn) {
    return leaves.stream().filter(leaf -> leaf.getColumn() == leafColumn).findFirst().orElseThrow();
  }

  @Override
  public ColumnStatistics getStatistics() {
    return column.createStatistics(null, null, ColumnStatistics.UNKNOWN_COUNT, 0);
  }

  @Override
  public long getStringBytes() {
    return leaves.stream()
        .mapToLong(
            leaf ->
                leaf.getExpandedStringBytes()
                    + leaf.getEntryCount()
                        * (ENTRY_TEXT_BYTES
                            + (column.getType().isArray()
                                ? 0
                                : leaf.getColumn().getName().length())))
        .sum();
  }

  @Override
  public long getCompressedBytes() {
    return leaves.stream().mapToLong(LeafChunk::getCompressedBytes).sum();
  }

  @Override
  public PageIndex getPageIndex(RangeReader input) {
    return new PageIndex(new int[] {0, getRowCount()}, List.of(getStatistics()));
  }

  @Override
  public List<ByteRange> listRanges() {
    return leaves.stream().flatMap(leaf -> leaf.listRanges().stream()).toList();
  }

  @Override
  public boolean needsNetwork(RangeReader input) {
    return leaves.stream().anyMatch(leaf -> leaf.needsNetwork(input));
  }

  @Override
  public List<ByteRange> locateRows(RangeReader input, int startRow, int endRow) {
    List<ByteRange> ranges = new ArrayList<>();
    for (LeafChunk leaf : leaves) {
      for (ByteRange range : leaf.locateRows(input, startRow, endRow)) {
        boolean isAdjacent =
            !ranges.isEmpty() && ranges.getLast().endOffset() == range.startOffset();
        ranges.add(
            isAdjacent
                ? new ByteRange(ranges.removeLast().startOffset(), range.endOffset())
                : range);
      }
    }
    return ranges;
  }

  @Override
  public long estimateFetchedBytes(int fetchedRowCount) {
    return leaves.stream().mapToLong(leaf -> leaf.estimateFetchedBytes(fetchedRowCount)).sum();
  }

  @Override
  public long estimateDecodedPageBytes() {
    return leaves.stream().mapToLong(LeafChunk::estimateDecodedPageBytes).sum();
  }

  @Override
  public long getRetainedBytes() {
    return leaves.stream().mapToLong(LeafChunk::getRetainedBytes).sum();
  }

  @Override
  public int getRowCount() {
    return leaves.getFirst().getRowCount();
  }
}
