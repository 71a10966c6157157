package io.wharf.storage;

import java.io.IOException;

/** Runs steps of which none may prevent another. */
final class StoreSteps {
  interface Step<T> {
    void run(T argument) throws IOException;
  }

  private StoreSteps() {}

  /** Runs {@code step} for every argument, and then throws the first failure. */
  static <T> void attemptAll(Iterable<T> arguments, Step<T> step) throws IOException {
    IOException firstFailure = null;
    for (T argument : arguments) {
      try {
        step.run(argument);
      } catch (IOException e) {
        firstFailure = firstFailure == null ? e : firstFailure;
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }
}
