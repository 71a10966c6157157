package io.wharf.rpc;

/** A record whose reply has type {@code R}. It must implement this interface directly. */
@SuppressWarnings("UnusedTypeParameter") // R is read by reflection, and types the result of a call.
public interface Request<R> {
  /**
   * Returns whether the call moves much data that no short statement waits for. Such calls have
   * their own connection, so that probes, cancellations and short tasks do not queue behind them.
   */
  default boolean isBulk() {
    return false;
  }
}
