package io.wharf.vector;

/** Consumes batches on one thread at a time. */
public interface BatchSink {
  /**
   * Consumes 1 to {@link Batch#MAX_ROWS} rows, which are valid only during the call.
   *
   * @return false if the sink needs no more input
   */
  boolean accept(Batch batch);

  /** Flushes buffered rows. Called once after the last batch, and never after a failure. */
  default void finish() {}
}
