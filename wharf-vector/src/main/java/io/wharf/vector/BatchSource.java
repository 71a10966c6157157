package io.wharf.vector;

/** Input that is divided into morsels, which threads read independently and in any order. */
public interface BatchSource {
  int getMorselCount();

  /** Returns about the size of the rows in an exchange, or {@code Long.MAX_VALUE} if unknown. */
  default long estimateByteCount() {
    return Long.MAX_VALUE;
  }

  /** Returns a reader for one thread at a time. It reuses its buffers between morsels. */
  Reader openReader();

  /** Reads morsels. */
  interface Reader {
    /**
     * Passes the morsel's rows to {@code sink}, and returns false if the sink needs no more input.
     */
    boolean read(int morselIndex, BatchSink sink);
  }
}
