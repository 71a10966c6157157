package io.wharf.exec.function;

/** Computes one row of a function or cast. It may keep state between rows. */
interface RowFunction {
  /** Reads the current row's arguments, and calls exactly one {@code return} method. */
  void apply(Invocation call);
}
