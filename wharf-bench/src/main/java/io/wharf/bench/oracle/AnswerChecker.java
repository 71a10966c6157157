package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query.Kind;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Compares the answers and row counts of a history with those of the model's serial order. */
final class AnswerChecker {
  final TableModel model;
  final ReadChecker readChecker;
  final List<ReadEvent> reads;
  private final StableRows stableRows;
  private final List<OrderedWrite> acknowledgedWrites;

  /** A result that a client received. */
  sealed interface Observation {}

  record Read(ReadEvent event) implements Observation {}

  record RowCount(OrderedWrite write) implements Observation {}

  AnswerChecker(Dataset dataset, History history) {
    reads = history.getReads();
    model = new TableModel(dataset, history.getWrites());
    stableRows = new StableRows(model, reads);
    readChecker = new ReadChecker(model, stableRows);
    acknowledgedWrites =
        model.writes.stream().filter(write -> write.event.rowCount().isPresent()).toList();
  }

  int getObservationCount() {
    return reads.size() + acknowledgedWrites.size();
  }

  static boolean isLookup(ReadEvent read) {
    return read.query().kind() == Kind.D4 || read.query().kind() == Kind.D5;
  }

  List<Observation> findWrongObservations(List<ReadEvent> checkedReads) {
    List<Observation> wrong = new ArrayList<>();
    acknowledgedWrites.parallelStream()
        .filter(write -> getRowCountError(write) != 0)
        .forEachOrdered(write -> wrong.add(new RowCount(write)));
    readChecker.findWrongReads(checkedReads).stream()
        .sorted(Comparator.comparing(read -> !isLookup(read)))
        .forEach(read -> wrong.add(new Read(read)));
    return wrong;
  }

  boolean isExplained(Observation observation) {
    return switch (observation) {
      case Read(ReadEvent event) -> readChecker.findWrongReads(List.of(event)).isEmpty();
      case RowCount(OrderedWrite write) -> getRowCountError(write) == 0;
    };
  }

  /** Returns the row count that {@code write} reports in the current serial order. */
  private long getRowCount(OrderedWrite write) {
    long rowCount = write.equals(model.merge) ? stableRows.getMergedRowCount() : 0;
    RowReplayer replayer = new RowReplayer(model);
    LongList ids = write.group.ids;
    for (int index = 0; index < ids.size(); index++) {
      replayer.moveTo(ids.getLong(index));
      boolean isCounted =
          write
              .event
              .write()
              .apply(replayer.replay(other -> OrderedWrite.SERIAL_ORDER.compare(other, write) < 0));
      rowCount += isCounted ? 1 : 0;
    }
    return rowCount;
  }

  long getRowCountError(OrderedWrite write) {
    return write.event.rowCount().isEmpty()
        ? 0
        : Math.abs(getRowCount(write) - write.event.rowCount().orElseThrow());
  }

  String describe(Observation observation) {
    return switch (observation) {
      case Read(ReadEvent event) -> readChecker.describeMismatch(event);
      case RowCount(OrderedWrite write) ->
          "%s: expected row count %d, actual %d"
              .formatted(
                  write.event.write(), getRowCount(write), write.event.rowCount().orElseThrow());
    };
  }
}
