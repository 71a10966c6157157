package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Shipment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A write and its assumed commit time, which defines the serial order.
 *
 * <p>Invariant: the commit time lies between the write's send time and its acknowledgement, so the
 * serial order always agrees with real time.
 */
final class OrderedWrite {
  static final long NEVER = Long.MAX_VALUE;
  static final Comparator<OrderedWrite> SERIAL_ORDER =
      Comparator.<OrderedWrite>comparingLong(write -> write.commitNanos)
          .thenComparingInt(write -> write.index);

  final WriteEvent event;
  final long acknowledgedNanos;
  final List<ChangedRow> rows = new ArrayList<>();
  private final int index;
  private long commitNanos;

  /** A row and the writes that select it, in serial order. */
  record ChangedRow(long id, OrderedWrite[] writes) {
    Shipment replay(Shipment cursor, Predicate<OrderedWrite> isVisible) {
      cursor.reset(id);
      for (OrderedWrite write : writes) {
        if (isVisible.test(write)) {
          write.event.write().apply(cursor);
        }
      }
      return cursor;
    }
  }

  OrderedWrite(WriteEvent event, int index) {
    this.event = event;
    this.index = index;
    acknowledgedNanos = event.rowCount().isPresent() ? event.completedNanos() : NEVER;
    commitNanos = acknowledgedNanos;
  }

  /** Returns {@link #NEVER} for a write with an unknown outcome that is assumed to have failed. */
  long getCommitNanos() {
    return commitNanos;
  }

  void setCommitNanos(long nanos) {
    commitNanos = Math.clamp(nanos, event.sentNanos(), acknowledgedNanos);
    rows.forEach(row -> Arrays.sort(row.writes(), SERIAL_ORDER));
  }

  boolean overlaps(OrderedWrite other) {
    return event.sentNanos() <= other.acknowledgedNanos
        && other.event.sentNanos() <= acknowledgedNanos;
  }
}
