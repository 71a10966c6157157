package io.wharf.bench.oracle;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What clients sent and received since the tables were loaded, timed in nanoseconds by one
 * monotonic clock. Refused writes are not recorded, so any effect of one is a wrong answer.
 * Thread-safe.
 */
public final class History {
  @GuardedBy("this")
  private final List<ReadEvent> reads = new ArrayList<>();

  @GuardedBy("this")
  private final List<WriteEvent> writes = new ArrayList<>();

  /** One statement. */
  public sealed interface Event extends TimedEvent {}

  /** A read that returned an answer. */
  public record ReadEvent(
      Query query,
      long sentNanos,
      long completedNanos,
      Answer answer,
      Optional<LogPosition> position)
      implements Event {}

  /**
   * A write that committed, or may have.
   *
   * @param rowCount empty if the outcome is unknown: the write may then take effect at any time
   *     after it was sent, or never
   */
  public record WriteEvent(
      Write write,
      long sentNanos,
      long completedNanos,
      OptionalLong rowCount,
      Optional<LogPosition> position)
      implements Event {
    boolean overlaps(WriteEvent other) {
      return (rowCount.isEmpty() || other.sentNanos <= completedNanos)
          && (other.rowCount.isEmpty() || sentNanos <= other.completedNanos);
    }
  }

  public synchronized void add(ReadEvent read) {
    reads.add(read);
  }

  public synchronized void add(WriteEvent write) {
    writes.add(write);
  }

  public synchronized List<ReadEvent> getReads() {
    return List.copyOf(reads);
  }

  public synchronized List<WriteEvent> getWrites() {
    return List.copyOf(writes);
  }

  synchronized List<Event> getEvents() {
    List<Event> events = new ArrayList<>(writes);
    events.addAll(reads);
    return events;
  }
}
