package io.wharf.bench.oracle;

import static java.util.stream.Collectors.groupingBy;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.workload.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Finds the reads that no snapshot explains under the model's serial order. The reads of one scope
 * share a {@link Snapshot}, which advances with their send times.
 */
final class ReadChecker {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  private final TableModel model;
  private final StableRows stableRows;
  private final long[] writeCompletionNanos;

  /** The reads of a scope are split by the progress of the writes, so that threads share them. */
  private record Batch(Query scope, int period) {}

  ReadChecker(TableModel model, StableRows stableRows) {
    this.model = model;
    this.stableRows = stableRows;
    writeCompletionNanos =
        model.writes.stream().mapToLong(write -> write.event.completedNanos()).sorted().toArray();
  }

  /** Tries the prefixes of the serial order first, because they explain nearly every read. */
  List<ReadEvent> findWrongReads(List<ReadEvent> reads) {
    List<ReadEvent> wrong = reads;
    for (boolean searchesSubsets : List.of(false, true)) {
      for (boolean isMerged : List.of(false, true)) {
        wrong = removeExplained(wrong, isMerged, searchesSubsets);
      }
    }
    return wrong.stream().sorted(Comparator.comparingLong(ReadEvent::sentNanos)).toList();
  }

  /** Returns the snapshot that has only the writes which {@code read} requires. */
  Snapshot createOldestSnapshot(ReadEvent read) {
    return new Snapshot(model, stableRows, List.of(read), !mayExplain(read, false));
  }

  String describeMismatch(ReadEvent read) {
    Snapshot snapshot = createOldestSnapshot(read);
    List<String> expected = Answer.format(snapshot.getRows(read.query())).text().lines().toList();
    List<String> actual = read.answer().text().lines().toList();
    long concurrentCount =
        model.writes.stream().filter(write -> write.isConcurrentWith(read)).count();
    return "%s %s %s%n  expected %d rows, including %s%n  actual %d rows, including %s"
        .formatted(
            read.query().kind(),
            read.query().getParameters(model.dataset),
            read.position()
                .map(position -> "at " + position)
                .orElse("before %d concurrent writes".formatted(concurrentCount)),
            expected.size(),
            sampleDifference(expected, actual),
            actual.size(),
            sampleDifference(actual, expected));
  }

  private static List<String> sampleDifference(List<String> lines, List<String> otherLines) {
    return lines.stream().filter(line -> !otherLines.contains(line)).limit(10).toList();
  }

  private List<ReadEvent> removeExplained(
      List<ReadEvent> reads, boolean isMerged, boolean searchesSubsets) {
    Map<Boolean, List<ReadEvent>> readsByEligibility =
        reads.stream().collect(groupingBy(read -> mayExplain(read, isMerged)));
    Queue<ReadEvent> wrong =
        new ConcurrentLinkedQueue<>(readsByEligibility.getOrDefault(false, List.of()));
    // A queue balances the batches, whose costs differ by orders of magnitude.
    Queue<List<ReadEvent>> batches =
        new ConcurrentLinkedQueue<>(
            readsByEligibility.getOrDefault(true, List.of()).stream()
                .sorted(Comparator.comparingLong(ReadEvent::sentNanos))
                .collect(groupingBy(this::getBatch))
                .values());
    IntStream.range(0, Math.min(THREAD_COUNT, batches.size()))
        .parallel()
        .forEach(
            _ -> {
              for (var batch = batches.poll(); batch != null; batch = batches.poll()) {
                wrong.addAll(checkBatch(batch, isMerged, searchesSubsets));
              }
            });
    return List.copyOf(wrong);
  }

  private Batch getBatch(ReadEvent read) {
    long position = Math.abs(Arrays.binarySearch(writeCompletionNanos, read.sentNanos()) + 1);
    return new Batch(
        ReadScopes.getScope(read.query()),
        (int) (position * THREAD_COUNT / (writeCompletionNanos.length + 1)));
  }

  private boolean mayExplain(ReadEvent read, boolean isMerged) {
    OrderedWrite merge = model.merge;
    return merge == null
        ? !isMerged
        : merge.isConcurrentWith(read) || merge.isRequiredBy(read) == isMerged;
  }

  private List<ReadEvent> checkBatch(
      List<ReadEvent> reads, boolean isMerged, boolean searchesSubsets) {
    Snapshot snapshot = new Snapshot(model, stableRows, reads, isMerged);
    Queue<OrderedWrite> unsentWrites =
        new ArrayDeque<>(
            snapshot.groups.stream()
                .flatMap(group -> group.writes.stream())
                .filter(
                    write -> !write.equals(model.merge) && !write.isRequiredBy(reads.getFirst()))
                .sorted(Comparator.comparingLong(write -> write.event.sentNanos()))
                .toList());
    List<OrderedWrite> pendingWrites = new ArrayList<>();
    List<ReadEvent> wrong = new ArrayList<>();
    for (ReadEvent read : reads) {
      while (!unsentWrites.isEmpty()
          && unsentWrites.element().event.sentNanos() <= read.completedNanos()) {
        pendingWrites.add(unsentWrites.remove());
      }
      List<OrderedWrite> concurrentWrites = new ArrayList<>();
      for (OrderedWrite write : pendingWrites) {
        if (write.isRequiredBy(read)) {
          snapshot.setVisible(write, true);
        } else if (write.isConcurrentWith(read) && snapshot.mayAffect(write, read.query())) {
          concurrentWrites.add(write);
        }
      }
      pendingWrites.removeIf(write -> write.isRequiredBy(read));
      if (model.merge != null && model.merge.isConcurrentWith(read)) {
        concurrentWrites.add(model.merge);
      }
      concurrentWrites.sort(OrderedWrite.SERIAL_ORDER);
      SnapshotSearch search =
          new SnapshotSearch(snapshot, read, concurrentWrites, model.merge, isMerged);
      if (!(searchesSubsets ? search.findSubset() : search.findPrefix())) {
        wrong.add(read);
      }
    }
    return wrong;
  }
}
