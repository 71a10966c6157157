package io.wharf.worker.protocol;

import io.wharf.rpc.NodeAddress;
import java.util.List;

/** The rows that one attempt wrote to one bucket of an exchange. A page is one serialized batch. */
public sealed interface PageSet {
  long byteCount();

  /** Pages that travel in messages. */
  record Inline(List<byte[]> pages, long byteCount) implements PageSet {}

  /** Pages that {@link FetchPages} reads from {@code node}. */
  record Retained(
      NodeAddress node,
      AttemptId attempt,
      int exchangeId,
      int bucket,
      int pageCount,
      long byteCount)
      implements PageSet {}
}
