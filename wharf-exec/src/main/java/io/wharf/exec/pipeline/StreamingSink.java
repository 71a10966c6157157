package io.wharf.exec.pipeline;

import io.wharf.vector.BatchSink;

/** An operator that buffers no rows between batches. */
public abstract class StreamingSink implements BatchSink {
  protected final BatchSink downstream;

  protected StreamingSink(BatchSink downstream) {
    this.downstream = downstream;
  }

  @Override
  public final void finish() {
    downstream.finish();
  }
}
