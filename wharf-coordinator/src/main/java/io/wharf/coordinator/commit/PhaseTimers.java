package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import java.util.function.ObjLongConsumer;

/** Times the phases of read barriers and commits. Thread-safe. */
public final class PhaseTimers {
  /** The names are the values of a metric's label. */
  public enum Phase {
    /** A read barrier that the coordinators' reports have confirmed. */
    BARRIER_REPORTS,
    /** A read barrier that has probed the store. */
    BARRIER_STORE,
    /** A whole commit on the statement's coordinator, with its waits for reservations. */
    COMMIT,
    /** The leader's validation of one submission, outside the commit thread. */
    VALIDATION,
    /** The wait of one submission for the commit thread. */
    QUEUE,
    /** The commit thread's work on one batch, with the append of its entry. */
    BATCH
  }

  private final Clock clock;
  private volatile ObjLongConsumer<Phase> recorder = (_, _) -> {};

  PhaseTimers(Clock clock) {
    this.clock = clock;
  }

  /** Passes each later measurement, in nanoseconds, to {@code recorder}, which must not block. */
  public void setRecorder(ObjLongConsumer<Phase> recorder) {
    this.recorder = recorder;
  }

  /** Records a phase that began when the clock read {@code startNanos}. */
  void recordEnd(Phase phase, long startNanos) {
    recorder.accept(phase, clock.getNanos() - startNanos);
  }
}
