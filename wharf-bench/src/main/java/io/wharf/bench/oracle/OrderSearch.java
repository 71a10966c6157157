package io.wharf.bench.oracle;

import io.wharf.bench.oracle.AnswerChecker.Observation;
import io.wharf.bench.oracle.AnswerChecker.Read;
import io.wharf.bench.oracle.AnswerChecker.RowCount;
import io.wharf.bench.oracle.History.ReadEvent;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Searches for a serial order of the writes, for engines that report none.
 *
 * <p>The order starts as that of the acknowledgements, with unknown outcomes taken as failures. A
 * local search then reorders overlapping writes that share a row, and commits unknown ones, where
 * that explains more. The verdict always comes from a complete check under a single order, so the
 * search can miss a valid order but cannot accept a wrong answer.
 */
final class OrderSearch {
  private static final int MAX_ROUND_COUNT = 8;
  private static final int MAX_FAILED_REPAIRS_PER_ROUND = 20;

  /** Bounds the row replays that the moves for one read may take. */
  private static final long MAX_REPLAYS_PER_READ = 20_000_000;

  private static final int MIN_MOVES_PER_READ = 12;
  private static final int MAX_MOVES_PER_SCAN = 90;

  private final TableModel model;
  private final AnswerChecker checker;

  /** A write is retracted once, or one that committed late would alternate between two guesses. */
  private final Set<OrderedWrite> retractedWrites = new HashSet<>();

  OrderSearch(AnswerChecker checker) {
    this.checker = checker;
    model = checker.model;
  }

  /** Row counts and lookups are cheap and implicate few writes, so they fix the order first. */
  List<Observation> findUnexplainedObservations() {
    List<ReadEvent> lookups = checker.reads.stream().filter(AnswerChecker::isLookup).toList();
    repairOrder(() -> checker.findWrongObservations(lookups));
    return repairOrder(() -> checker.findWrongObservations(checker.reads));
  }

  /** Returns the observations that {@code check} finds wrong under the resulting order. */
  private List<Observation> repairOrder(Supplier<List<Observation>> check) {
    List<Observation> wrong = check.get();
    for (int round = 0; round < MAX_ROUND_COUNT && applyMoves(wrong); round++) {
      wrong = check.get();
    }
    return wrong;
  }

  /** Returns whether the order changed. */
  private boolean applyMoves(List<Observation> wrong) {
    boolean isChanged = false;
    int failureCount = 0;
    for (Observation observation : wrong) {
      if (checker.isExplained(observation)) {
        continue;
      }
      if (findMoves(observation).stream().anyMatch(move -> tryMove(move, observation))) {
        isChanged = true;
      } else if (++failureCount == MAX_FAILED_REPAIRS_PER_ROUND) {
        break;
      }
    }
    return isChanged;
  }

  private List<Move> findMoves(Observation observation) {
    Set<List<OrderedWrite>> writesOfRows = new LinkedHashSet<>();
    if (model.merge != null) {
      writesOfRows.add(List.of(model.merge));
    }
    RowReplayer replayer = new RowReplayer(model);
    LongConsumer collector =
        id -> {
          replayer.moveTo(id);
          if (!writesOfRows.contains(replayer.writes)) {
            writesOfRows.add(List.copyOf(replayer.writes));
          }
        };
    long sentNanos;
    long completedNanos;
    long moveCount = Move.MAX_COUNT_PER_OBSERVATION;
    switch (observation) {
      case Read(ReadEvent event) -> {
        sentNanos = event.sentNanos();
        completedNanos = event.completedNanos();
        Snapshot snapshot = checker.readChecker.createOldestSnapshot(event);
        snapshot.forEachChangedId(
            id -> {
              if (event.query().matches(model.dataset, id)) {
                collector.accept(id);
              }
            });
        moveCount =
            Math.clamp(
                MAX_REPLAYS_PER_READ / (snapshot.getChangedRowCount() + 1),
                MIN_MOVES_PER_READ,
                AnswerChecker.isLookup(event) ? moveCount : MAX_MOVES_PER_SCAN);
      }
      case RowCount(OrderedWrite write) -> {
        sentNanos = write.event.sentNanos();
        completedNanos = write.event.completedNanos();
        write.group.ids.forEach(collector);
      }
    }
    return writesOfRows.stream()
        .flatMap(writes -> Move.findForRow(writes, sentNanos, completedNanos).stream())
        .distinct()
        .filter(move -> !(move.isRetraction() && retractedWrites.contains(move.write())))
        .sorted(Move.byLikelihood(completedNanos))
        .limit(moveCount)
        .toList();
  }

  /**
   * Keeps the move if it improves {@code observation} and the moved writes' row counts allow it.
   */
  private boolean tryMove(Move move, Observation observation) {
    long errorBefore = sumRowCountErrors(move, observation);
    Move inverse = move.apply();
    long errorAfter = sumRowCountErrors(move, observation);
    if (observation instanceof RowCount
        ? errorAfter < errorBefore
        : errorAfter <= errorBefore && checker.isExplained(observation)) {
      if (move.isRetraction()) {
        retractedWrites.add(move.write());
      }
      return true;
    }
    inverse.apply();
    return false;
  }

  private long sumRowCountErrors(Move move, Observation observation) {
    OrderedWrite observed =
        observation instanceof RowCount(OrderedWrite write) ? write : move.write();
    return Stream.of(move.write(), move.other(), observed)
        .distinct()
        .mapToLong(checker::getRowCountError)
        .sum();
  }
}
