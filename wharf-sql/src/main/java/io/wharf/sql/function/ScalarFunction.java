package io.wharf.sql.function;

/** Scalar functions and operators. */
public enum ScalarFunction {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  RANDOM;

  /** Returns whether two evaluations on the same arguments in one statement may differ. */
  public boolean isVolatile() {
    return this == RANDOM;
  }
}
