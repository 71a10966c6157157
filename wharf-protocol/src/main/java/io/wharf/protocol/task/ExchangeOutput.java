package io.wharf.protocol.task;

import java.util.List;

/**
 * The pages that one attempt wrote to one exchange. A page is one serialized batch. Pages are
 * numbered in the order of their buckets, so any range of buckets is one range of pages.
 *
 * @param pageOffsets for each bucket, and for their end, the number of pages before it
 * @param byteOffsets likewise, the bytes of those pages
 * @param inlinePages all pages if they travel in the reply, else none
 */
public record ExchangeOutput(int[] pageOffsets, long[] byteOffsets, List<byte[]> inlinePages) {
  /** Returns the bucket count of the stage, or 1 for a small inline output that is undivided. */
  public int getBucketCount() {
    return pageOffsets.length - 1;
  }

  /** Returns whether the pages stay on the attempt's node, where {@link FetchPages} reads them. */
  public boolean isRetained() {
    return inlinePages.size() < pageOffsets[pageOffsets.length - 1];
  }
}
