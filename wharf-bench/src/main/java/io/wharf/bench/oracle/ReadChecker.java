package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.OrderedWrite.ChangedRow;
import io.wharf.bench.workload.Shipment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Searches for a snapshot that explains one read. A snapshot has every write acknowledged before
 * the read was sent, none sent after it completed, and a subset of the others, each whole and all
 * applied in the model's serial order.
 */
final class ReadChecker {
  /** Bounds the search of one read. Reaching it reports the answer as wrong. */
  private static final int MAX_SNAPSHOT_COUNT = 4096;

  private final TableModel model;
  private final ReadEvent read;
  private final Shipment cursor;
  private final Aggregate settledAggregate;
  private final List<ChangedRow> unsettledRows = new ArrayList<>();
  private final List<OrderedWrite> concurrentWrites;
  private final Set<OrderedWrite> visibleWrites = new HashSet<>();
  private final Map<Boolean, Aggregate> stableAggregatesByMergeVisibility = new HashMap<>();
  private int snapshotCount;

  ReadChecker(TableModel model, ReadEvent read) {
    this.model = model;
    this.read = read;
    cursor = new Shipment(model.dataset);
    settledAggregate = new Aggregate(model.dataset, read.query().kind());
    Set<OrderedWrite> concurrent = new HashSet<>();
    if (model.merge != null && isConcurrent(model.merge)) {
      concurrent.add(model.merge);
    }
    for (ChangedRow row : model.findChangedRows(read.query())) {
      boolean isSettled = true;
      for (OrderedWrite write : row.writes()) {
        if (isConcurrent(write)) {
          concurrent.add(write);
          isSettled = false;
        }
      }
      if (isSettled) {
        settledAggregate.add(row.replay(cursor, this::isRequired));
      } else {
        unsettledRows.add(row);
      }
    }
    concurrentWrites = concurrent.stream().sorted(OrderedWrite.SERIAL_ORDER).toList();
  }

  /** Tries the prefixes of the serial order first, because they explain nearly every read. */
  boolean isExplained() {
    for (OrderedWrite write : concurrentWrites) {
      if (matchesVisibleWrites()) {
        return true;
      }
      visibleWrites.add(write);
    }
    if (matchesVisibleWrites()) {
      return true;
    }
    visibleWrites.clear();
    return !concurrentWrites.isEmpty() && searchSubsets(0, OrderedWrite.NEVER);
  }

  /** Describes the mismatch with the snapshot that has none of the concurrent writes. */
  String describeMismatch() {
    visibleWrites.clear();
    List<String> expected = Answer.format(computeRows()).text().lines().toList();
    List<String> actual = read.answer().text().lines().toList();
    return "%s %s, with %d concurrent writes%n  expected %d rows without them, including %s%n  actual %d rows, including %s"
        .formatted(
            read.query().kind(),
            read.query().getParameters(),
            concurrentWrites.size(),
            expected.size(),
            sampleDifference(expected, actual),
            actual.size(),
            sampleDifference(actual, expected));
  }

  private static List<String> sampleDifference(List<String> lines, List<String> otherLines) {
    return lines.stream().filter(line -> !otherLines.contains(line)).limit(10).toList();
  }

  /** A snapshot cannot have a write that was sent after an omitted one was acknowledged. */
  private boolean searchSubsets(int index, long omittedAcknowledgedNanos) {
    if (index == concurrentWrites.size()) {
      return matchesVisibleWrites();
    }
    if (snapshotCount > MAX_SNAPSHOT_COUNT) {
      return false;
    }
    OrderedWrite write = concurrentWrites.get(index);
    if (searchSubsets(index + 1, Math.min(omittedAcknowledgedNanos, write.acknowledgedNanos))) {
      return true;
    }
    visibleWrites.add(write);
    boolean isFound =
        write.event.sentNanos() <= omittedAcknowledgedNanos
            && searchSubsets(index + 1, omittedAcknowledgedNanos);
    visibleWrites.remove(write);
    return isFound;
  }

  private boolean matchesVisibleWrites() {
    snapshotCount++;
    return read.answer().matches(computeRows(), read.query().kind().isOrdered());
  }

  private List<List<?>> computeRows() {
    Aggregate total = new Aggregate(model.dataset, read.query().kind());
    total.merge(
        stableAggregatesByMergeVisibility.computeIfAbsent(
            model.merge != null && isVisible(model.merge),
            isMerged -> model.aggregateStableRows(read.query(), isMerged)));
    total.merge(settledAggregate);
    unsettledRows.forEach(row -> total.add(row.replay(cursor, this::isVisible)));
    return total.getRows();
  }

  private boolean isVisible(OrderedWrite write) {
    return isRequired(write) || visibleWrites.contains(write);
  }

  private boolean isRequired(OrderedWrite write) {
    return Math.max(write.event.completedNanos(), write.getCommitNanos()) < read.sentNanos();
  }

  private boolean isConcurrent(OrderedWrite write) {
    return !isRequired(write)
        && write.event.sentNanos() <= read.completedNanos()
        && write.getCommitNanos() <= Math.max(write.event.completedNanos(), read.completedNanos());
  }
}
