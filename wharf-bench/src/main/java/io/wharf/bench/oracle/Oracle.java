package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.OrderedWrite.ChangedRow;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks every answer and row count of a history against one serial order of its writes.
 *
 * <p>The order starts as that of the acknowledgements, with unknown outcomes taken as failures. A
 * local search then reorders overlapping writes that share a row, and commits unknown ones, where
 * that explains more. The verdict always comes from a complete check under a single order, so the
 * search can miss a valid order but cannot accept a wrong answer.
 */
public final class Oracle {
  private static final int MAX_ROUND_COUNT = 8;
  private static final int MAX_MOVES_PER_OBSERVATION = 500;
  private static final int MAX_FAILED_REPAIRS_PER_ROUND = 20;
  private static final int MAX_DESCRIPTION_COUNT = 5;

  private final TableModel model;
  private final List<Observation> observations = new ArrayList<>();

  /** The result of a check, with descriptions of the first wrong answers. */
  public record Verdict(int checkedCount, int wrongCount, List<String> descriptions) {}

  private sealed interface Observation {
    long getSentNanos();

    long getCompletedNanos();
  }

  private record Read(ReadEvent event) implements Observation {
    @Override
    public long getSentNanos() {
      return event.sentNanos();
    }

    @Override
    public long getCompletedNanos() {
      return event.completedNanos();
    }
  }

  private record RowCount(OrderedWrite write) implements Observation {
    @Override
    public long getSentNanos() {
      return write.event.sentNanos();
    }

    @Override
    public long getCompletedNanos() {
      return write.event.completedNanos();
    }
  }

  /** New commit times for two writes, which are the same write if only one moves. */
  private record Move(OrderedWrite write, long writeNanos, OrderedWrite other, long otherNanos) {
    /** Reverses the order of two overlapping writes. */
    static Move swap(OrderedWrite write, OrderedWrite other) {
      int direction = OrderedWrite.SERIAL_ORDER.compare(write, other) < 0 ? 1 : -1;
      long writeNanos =
          Math.clamp(
              other.getCommitNanos() + direction, write.event.sentNanos(), write.acknowledgedNanos);
      return new Move(write, writeNanos, other, writeNanos - direction);
    }

    /**
     * Commits an unknown write when its connection failed, or just before or after an observation.
     */
    static List<Move> resolve(OrderedWrite write, Observation observation) {
      return LongStream.of(
              write.event.completedNanos(),
              observation.getSentNanos() - 1,
              observation.getCompletedNanos() + 1)
          .mapToObj(nanos -> new Move(write, nanos, write, nanos))
          .toList();
    }
  }

  private Oracle(Dataset dataset, History history) {
    List<ReadEvent> reads = history.getReads();
    model = new TableModel(dataset, history.getWrites(), reads);
    model.writes.stream()
        .filter(write -> write.event.rowCount().isPresent())
        .forEach(write -> observations.add(new RowCount(write)));
    reads.forEach(read -> observations.add(new Read(read)));
  }

  /** Checks a history that starts from freshly loaded tables and has at most one MERGE. */
  public static Verdict check(Dataset dataset, History history) {
    return new Oracle(dataset, history).check();
  }

  private Verdict check() {
    List<Observation> wrong = findWrongObservations();
    for (int round = 0; round < MAX_ROUND_COUNT && repairOrder(wrong); round++) {
      wrong = findWrongObservations();
    }
    return new Verdict(
        observations.size(),
        wrong.size(),
        wrong.stream().limit(MAX_DESCRIPTION_COUNT).map(this::describe).toList());
  }

  /**
   * Returns the queries that verify the final table. Rows with several point updates or an unknown
   * one are also read singly, which tells the search the outcome of each.
   */
  public static List<Query> getFinalQueries(Dataset dataset, History history) {
    Set<Query> queries = new LinkedHashSet<>();
    Set<Long> updatedIds = new HashSet<>();
    for (History.WriteEvent event : history.getWrites()) {
      boolean isUnknown = event.rowCount().isEmpty();
      if (event.write() instanceof Write.UpdateStatus(long id, _)
          && (!updatedIds.add(id) || isUnknown)) {
        queries.add(new Query(Kind.D5, dataset.getDay(id), id));
      } else if (isUnknown && event.write() instanceof Write.Ingest(_, long batch)) {
        queries.add(new Query(Kind.D5, Dataset.LAST_DAY, dataset.getFirstIngestedId(batch)));
      } else if (isUnknown && event.write() instanceof Write.DeleteCustomer(long customer, _)) {
        IntStream.iterate(Dataset.LAST_DAY, day -> day >= 0, day -> day - 90)
            .forEach(day -> queries.add(new Query(Kind.D4, day, customer)));
      }
    }
    IntStream.range(0, Dataset.DAY_COUNT)
        .forEach(day -> queries.add(new Query(Kind.CHECKSUM, day, 0)));
    queries.add(new Query(Kind.ROW_COUNT, 0, 0));
    return List.copyOf(queries);
  }

  private List<Observation> findWrongObservations() {
    return observations.parallelStream().filter(observation -> !isExplained(observation)).toList();
  }

  private boolean isExplained(Observation observation) {
    return switch (observation) {
      case Read(ReadEvent event) -> new ReadChecker(model, event).isExplained();
      case RowCount(OrderedWrite write) -> getRowCountError(write) == 0;
    };
  }

  private long getRowCountError(OrderedWrite write) {
    return write.event.rowCount().isEmpty()
        ? 0
        : Math.abs(model.getRowCount(write) - write.event.rowCount().orElseThrow());
  }

  private String describe(Observation observation) {
    return switch (observation) {
      case Read(ReadEvent event) -> new ReadChecker(model, event).describeMismatch();
      case RowCount(OrderedWrite write) ->
          "%s: expected row count %d, actual %d"
              .formatted(
                  write.event.write(),
                  model.getRowCount(write),
                  write.event.rowCount().orElseThrow());
    };
  }

  /** Returns whether the order changed. Lookups come first, because they implicate few writes. */
  private boolean repairOrder(List<Observation> wrong) {
    boolean isChanged = false;
    int failureCount = 0;
    for (Observation observation :
        wrong.stream().sorted(Comparator.comparing(Oracle::isScan)).toList()) {
      if (isExplained(observation)) {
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

  private static boolean isScan(Observation observation) {
    return observation instanceof Read(ReadEvent event)
        && event.query().kind() != Kind.D4
        && event.query().kind() != Kind.D5;
  }

  /** Returns the moves that can change {@code observation}, those of its nearest writes first. */
  private List<Move> findMoves(Observation observation) {
    List<ChangedRow> rows =
        switch (observation) {
          case Read(ReadEvent event) -> model.findChangedRows(event.query());
          case RowCount(OrderedWrite write) -> write.rows;
        };
    long observedNanos = observation.getCompletedNanos();
    Set<Move> moves = new LinkedHashSet<>();
    if (model.merge != null && model.merge.acknowledgedNanos == OrderedWrite.NEVER) {
      moves.addAll(Move.resolve(model.merge, observation));
    }
    for (ChangedRow row : rows) {
      List<OrderedWrite> writes =
          Arrays.stream(row.writes())
              .filter(write -> write.event.sentNanos() <= observedNanos)
              .sorted(
                  Comparator.comparingLong(
                      write -> Math.abs(write.event.completedNanos() - observedNanos)))
              .limit(MAX_MOVES_PER_OBSERVATION)
              .toList();
      for (OrderedWrite write : writes) {
        if (write.acknowledgedNanos == OrderedWrite.NEVER) {
          moves.addAll(Move.resolve(write, observation));
        }
        for (OrderedWrite other : writes) {
          if (moves.size() >= MAX_MOVES_PER_OBSERVATION) {
            return List.copyOf(moves);
          }
          if (!other.equals(write)
              && other.overlaps(write)
              && other.getCommitNanos() != OrderedWrite.NEVER) {
            moves.add(Move.swap(write, other));
          }
        }
      }
    }
    return List.copyOf(moves);
  }

  /**
   * Keeps the move if it improves {@code observation} and the moved writes' row counts allow it.
   */
  private boolean tryMove(Move move, Observation observation) {
    OrderedWrite write = move.write();
    OrderedWrite other = move.other();
    long writeNanos = write.getCommitNanos();
    long otherNanos = other.getCommitNanos();
    long errorBefore = sumRowCountErrors(move, observation);
    write.setCommitNanos(move.writeNanos());
    other.setCommitNanos(move.otherNanos());
    long errorAfter = sumRowCountErrors(move, observation);
    if (observation instanceof RowCount
        ? errorAfter < errorBefore
        : errorAfter <= errorBefore && isExplained(observation)) {
      return true;
    }
    other.setCommitNanos(otherNanos);
    write.setCommitNanos(writeNanos);
    return false;
  }

  private long sumRowCountErrors(Move move, Observation observation) {
    OrderedWrite observed =
        observation instanceof RowCount(OrderedWrite write) ? write : move.write();
    return Stream.of(move.write(), move.other(), observed)
        .distinct()
        .mapToLong(this::getRowCountError)
        .sum();
  }
}
