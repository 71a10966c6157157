package io.wharf.bench.oracle;

import java.util.Optional;

/** When a statement ran, by the client's monotonic clock and by the engine's log. */
public interface TimedEvent {
  long sentNanos();

  long completedNanos();

  /** Empty if the engine reported no position. */
  Optional<LogPosition> position();
}
