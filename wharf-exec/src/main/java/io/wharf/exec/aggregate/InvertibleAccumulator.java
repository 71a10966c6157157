package io.wharf.exec.aggregate;

/** An accumulator from whose states rows can be removed exactly. */
interface InvertibleAccumulator extends Accumulator {
  /** Replaces each group's state by the one that cancels it when the two are merged. */
  void negateStates();

  /** Returns false if {@link #negateStates} must not be called. */
  default boolean isInvertible() {
    return true;
  }
}
