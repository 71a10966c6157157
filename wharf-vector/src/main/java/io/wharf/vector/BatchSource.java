package io.wharf.vector;

/** Input that is divided into morsels, which threads read independently and in any order. */
public interface BatchSource {
  int getMorselCount();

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
