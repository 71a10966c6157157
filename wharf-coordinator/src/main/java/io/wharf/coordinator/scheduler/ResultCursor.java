package io.wharf.coordinator.scheduler;

import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import org.jspecify.annotations.Nullable;

/** The rows that a plan sends to its client. They can be read once, on the statement's thread. */
public interface ResultCursor {
  /** Returns the next rows as an encoded batch, or null after the last. */
  byte @Nullable [] nextPage();

  /** Estimates the most bytes of heap that the cursor holds while its client does not read. */
  long getMaxRetainedBytes();

  /** Returns null after the last rows. */
  default @Nullable Batch nextBatch() {
    byte[] page = nextPage();
    return page == null ? null : BatchCodec.decode(page);
  }
}
