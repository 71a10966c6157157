package io.wharf.memory;

/** Gives the tests of other packages access to the reaction of {@link HeapGuard}. */
public final class FullHeap {
  private FullHeap() {}

  /** Evicts what the guard does before it fails tasks. */
  public static void emptyCaches() {
    long _ = HeapGuard.emptyCaches(HeapShare.HEAP_BYTES);
  }
}
