package io.wharf.exec.operator;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.concurrent.atomic.AtomicLong;

/** Passes on the rows whose position, counted over all drivers, is in [start, end). */
public final class LimitSink extends StreamingSink {
  private final AtomicLong nextPosition;
  private final long start;
  private final long end;

  public LimitSink(AtomicLong nextPosition, long start, long end, BatchSink downstream) {
    super(downstream);
    this.nextPosition = nextPosition;
    this.start = start;
    this.end = end;
  }

  @Override
  public boolean accept(Batch batch) {
    long position = nextPosition.getAndAdd(batch.rowCount());
    int firstRow = Math.clamp(start - position, 0, batch.rowCount());
    int endRow = Math.clamp(end - position, 0, batch.rowCount());
    return (firstRow == endRow || downstream.accept(Batches.slice(batch, firstRow, endRow)))
        && position + batch.rowCount() < end;
  }
}
