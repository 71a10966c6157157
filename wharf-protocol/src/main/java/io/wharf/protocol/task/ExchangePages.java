package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import java.util.List;

/**
 * What one task reads from one exchange. Element i of each array describes the pages [firstPage,
 * endPage) that an attempt of the same statement retains on {@code nodes[i]}. These are columns
 * rather than records, because a shuffle has one element for each producer and consumer.
 */
public record ExchangePages(
    List<byte[]> inlinePages,
    List<NodeAddress> nodes,
    int[] attemptNumbers,
    int[] firstPages,
    int[] endPages,
    long[] byteCounts) {
  public static final ExchangePages EMPTY =
      new ExchangePages(List.of(), List.of(), new int[0], new int[0], new int[0], new long[0]);
}
