package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.Event;
import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * The serial order that an engine claims for the statements of a history.
 *
 * <p>The claim is not trusted. If it is a total order that respects real time, and executing the
 * statements in it gives every answer and row count, then the history is strictly serializable,
 * wherever the order came from. A false claim can therefore only make a check fail.
 */
public final class ReportedOrder {
  private final List<Event> orderedEvents;
  private final List<Event> unorderedEvents;

  ReportedOrder(History history) {
    List<Event> events = history.getEvents();
    orderedEvents = sortByPosition(events);
    unorderedEvents = events.stream().filter(event -> event.position().isEmpty()).toList();
  }

  boolean isEmpty() {
    return orderedEvents.isEmpty();
  }

  /** Describes each statement whose position is missing, not unique, or against real time. */
  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    unorderedEvents.forEach(event -> violations.add(describe(event)));
    violations.addAll(findViolations(orderedEvents, ReportedOrder::describe));
    return violations;
  }

  /** Describes each of {@code orderedEvents} that repeats a commit or is against real time. */
  public static <E extends TimedEvent> List<String> findViolations(
      List<E> orderedEvents, Function<E, String> describer) {
    List<String> violations = new ArrayList<>();
    E previous = null;
    E lastSent = null;
    for (E event : orderedEvents) {
      if (previous != null
          && !event.position().orElseThrow().isSnapshot()
          && previous.position().equals(event.position())) {
        violations.add(
            "%s has the position of %s"
                .formatted(describer.apply(event), describer.apply(previous)));
      }
      if (lastSent != null && event.completedNanos() < lastSent.sentNanos()) {
        violations.add(
            "%s completed %d ns before %s was sent"
                .formatted(
                    describer.apply(event),
                    lastSent.sentNanos() - event.completedNanos(),
                    describer.apply(lastSent)));
      }
      if (lastSent == null || event.sentNanos() > lastSent.sentNanos()) {
        lastSent = event;
      }
      previous = event;
    }
    return violations;
  }

  /** Returns the events that have a position, in their reported order. */
  public static <E extends TimedEvent> List<E> sortByPosition(List<E> events) {
    return events.stream()
        .filter(event -> event.position().isPresent())
        .sorted(
            Comparator.comparing((E event) -> event.position().orElseThrow())
                .thenComparingLong(TimedEvent::sentNanos))
        .toList();
  }

  /** Returns the statements with their ranks in this order as their times, so that none overlap. */
  History toSerialHistory() {
    History serial = new History();
    for (int rank = 0; rank < orderedEvents.size(); rank++) {
      switch (orderedEvents.get(rank)) {
        case ReadEvent read ->
            serial.add(new ReadEvent(read.query(), rank, rank, read.answer(), read.position()));
        case WriteEvent write ->
            serial.add(
                new WriteEvent(write.write(), rank, rank, write.rowCount(), write.position()));
      }
    }
    return serial;
  }

  private static String describe(Event event) {
    Object statement =
        switch (event) {
          case ReadEvent read -> read.query();
          case WriteEvent write -> write.write();
        };
    return statement
        + event.position().map(position -> " at " + position).orElse(" has no reported position");
  }
}
