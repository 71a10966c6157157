package io.wharf.table.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.table.Environment;
import io.wharf.table.PositionMap;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Committer;
import io.wharf.table.commit.Submission;
import io.wharf.table.commit.Transaction;
import io.wharf.table.commit.Validator;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogRedactor;
import io.wharf.table.log.LogSummaries;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.Reservation;
import io.wharf.table.simulation.SerialOracle.Step;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Runs random transactions, queries and maintenance, and reports what it sees to the oracle. */
final class SimulatedClient {
  private static final int MAX_SUBMISSIONS = 8;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final SerialOracle oracle;

  SimulatedClient(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random;
    oracle = simulation.oracle;
  }

  void runOperations(int count, boolean isMaintenance) {
    for (int i = 0; i < count; i++) {
      simulation.fibers.sleep(random.nextInt(20));
      SimulatedNode node = simulation.pickNode();
      long tableId = pickTable();
      long startSequence = node.log.getLatest().getSequence();
      try {
        switch (isMaintenance ? random.nextInt(10) : random.nextInt(10, 16)) {
          case 0, 1, 2, 3, 4 -> compact(node, tableId);
          case 5, 6 -> fold(node, tableId);
          case 7 -> {
            node.log.getLogStore().writeCheckpoint(node.log.getLatest());
            node.summaries.writeIfDue();
          }
          case 8, 9 -> collect(node, tableId);
          case 10 -> query(node, tableId);
          default -> runTransaction(node);
        }
      } catch (IOException | WharfException e) {
        checkFailure(WharfException.from(e), startSequence);
      }
    }
  }

  /** Commits as a coordinator does: with resubmission to any node, until the outcome is known. */
  CommitOutcome commit(CommitRequest request) {
    boolean resubmitted = false;
    CommitOutcome outcome = null;
    for (int i = 0; i < MAX_SUBMISSIONS; i++) {
      CommitOutcome.Aborted abortRequest =
          resubmitted && random.nextInt(4) == 0
              ? new CommitOutcome.Aborted(SqlState.LOCK_NOT_AVAILABLE, "withdrawn")
              : null;
      Submission submission =
          new Submission(
              request, resubmitted && simulation.bug != PlantedBug.UNLOGGED_REFUSAL, abortRequest);
      outcome =
          abortRequest != null && simulation.bug == PlantedBug.UNLOGGED_REFUSAL
              ? abortRequest
              : simulation.pickNode().submit(submission, simulation.drawCommitTimeout());
      simulation.count(
          outcome instanceof CommitOutcome.Aborted refused
              ? refused.sqlState().name()
              : outcome.getClass().getSimpleName());
      if (outcome instanceof CommitOutcome.Committed || outcome instanceof CommitOutcome.Aborted) {
        break;
      }
      resubmitted |= outcome instanceof CommitOutcome.Unknown;
      simulation.fibers.sleep(outcome instanceof CommitOutcome.Blocked ? 50 : 0);
    }
    oracle.checkOutcome(request.summary(), outcome);
    return outcome;
  }

  private void query(SimulatedNode node, long tableId) throws IOException {
    Snapshot snapshot = getFreshSnapshot(node);
    if (random.nextBoolean()) {
      long sequence = random.nextLong(1, snapshot.getSequence() + 1);
      snapshot.requireRetained(tableId, sequence);
      try {
        oracle.checkRows(
            sequence, tableId, node.engine.readTable(node.log.loadSnapshot(sequence), tableId));
      } catch (IOException | WharfException e) {
        checkFailure(WharfException.from(e), sequence);
      }
    } else {
      oracle.checkRows(snapshot.getSequence(), tableId, node.engine.readTable(snapshot, tableId));
    }
  }

  private void runTransaction(SimulatedNode node) throws IOException {
    Transaction transaction = new Transaction(node.validator, random.nextInt(4) == 0);
    List<Step> steps = new ArrayList<>();
    oracle.registerTransaction(transaction.getId(), steps);
    long firstSequence = node.log.getLatest().getSequence();
    boolean reserves = random.nextInt(8) == 0;
    try {
      for (int remaining = random.nextInt(3) == 0 ? 3 : 1; remaining > 0; remaining--) {
        long tableId = pickTable();
        Filter filter = createFilter();
        if (reserves) {
          commitChange(
              node,
              new Change.Reserve(
                  new Reservation(
                      transaction.getId(),
                      firstSequence,
                      List.of(tableId),
                      List.of(filter.toRead(tableId, false, Map.of())),
                      false)));
        }
        Snapshot snapshot = transaction.beginStatement(getFreshSnapshot(node));
        FakeEngine.Effects effects = execute(node.engine, snapshot, tableId, filter, steps);
        transaction.record(effects.reads(), effects.changes());
      }
      IdempotencyKey key =
          random.nextInt(10) == 0
              ? new IdempotencyKey("job" + random.nextInt(2), "digest", false, null)
              : null;
      if (commit(transaction.toRequest("TEST", random.nextInt(100), key))
          instanceof CommitOutcome.Aborted refused) {
        throw refused.toException();
      }
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      oracle.checkConflict(firstSequence, steps, e.getMessage());
    } finally {
      if (reserves) {
        commitChange(node, new Change.Release(transaction.getId()));
      }
    }
  }

  private FakeEngine.Effects execute(
      FakeEngine engine, Snapshot snapshot, long tableId, Filter filter, List<Step> steps) {
    int kind = random.nextInt(40);
    if (kind == 0) {
      steps.add(new Step(tableId, null, List.of(), null, List.of()));
      return new FakeEngine.Effects(List.of(), List.of(new Change.Truncate(tableId)));
    }
    if (kind < 12) {
      List<Row> rows = simulation.createRows(random.nextInt(1, 5));
      steps.add(new Step(tableId, null, List.of(), List.of(), rows));
      return engine.insert(snapshot, tableId, rows);
    }
    long delta = random.nextInt(1, 4);
    UnaryOperator<Row> update =
        switch (kind % 5) {
          case 0 -> _ -> null;
          case 1 -> row -> new Row((row.id() + delta) % simulation.keyCount, row.value());
          case 2 -> row -> row.id() % 2 == 0 ? row : new Row(row.id(), row.value() + delta);
          case 3 -> row -> new Row(row.id(), row.value() + delta);
          default -> row -> row;
        };
    List<FakeEngine.LocatedRow> matches = engine.scan(snapshot, tableId, filter);
    List<Row> observed = matches.stream().map(FakeEngine.LocatedRow::row).toList();
    List<Row> removed = observed.stream().filter(row -> !row.equals(update.apply(row))).toList();
    steps.add(
        new Step(
            tableId,
            filter,
            observed,
            removed,
            removed.stream().map(update).filter(Objects::nonNull).toList()));
    return engine.modify(snapshot, tableId, filter, matches, update, random.nextBoolean());
  }

  private void compact(SimulatedNode node, long tableId) throws IOException {
    Snapshot snapshot = getFreshSnapshot(node);
    List<FileVersion> inputs =
        snapshot.findTable(tableId).getFiles().stream().filter(_ -> random.nextInt(4) > 0).toList();
    int outputRowCount = random.nextInt(8, 40);
    Change.Rewrite rewrite =
        node.engine.rewrite(snapshot, tableId, inputs, random.nextBoolean(), outputRowCount);
    if (simulation.bug == PlantedBug.WRONG_POSITION_MAP) {
      List<PositionMap.Input> mapInputs = new ArrayList<>();
      for (FileVersion input : inputs) {
        mapInputs.add(
            new PositionMap.Input(
                input.file().id(),
                input.file().rowCount(),
                PuffinFiles.read(simulation.store, input.deleted())));
      }
      PositionMap map =
          PositionMap.ofOrder(
              mapInputs,
              rewrite.outputs().stream()
                  .map(file -> new PositionMap.Output(file.id(), file.rowCount()))
                  .toList());
      simulation.store.put(rewrite.positionMapName(), List.of(ByteBuffer.wrap(map.serialize())));
    }
    Snapshot claimed =
        simulation.bug == PlantedBug.NO_TRANSLATION ? getFreshSnapshot(node) : snapshot;
    CommitOutcome outcome = commit(simulation.createRequest(claimed, rewrite));
    if (outcome instanceof CommitOutcome.Aborted refused) {
      if (refused.sqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw refused.toException();
      }
      assertThat(refused.message())
          .containsAnyOf("rewrote one of its input", "truncated", "began to purge");
    } else if (outcome instanceof CommitOutcome.Committed) {
      simulation.count("Rewrite");
    }
  }

  private void fold(SimulatedNode node, long tableId) throws IOException {
    Snapshot snapshot = getFreshSnapshot(node);
    for (FileVersion file : snapshot.findTable(tableId).getFiles()) {
      if (file.deleted().cardinality() > 0) {
        if (commit(simulation.createRequest(snapshot, node.engine.fold(snapshot, tableId, file)))
            instanceof CommitOutcome.Aborted refused) {
          throw refused.toException();
        }
        return;
      }
    }
  }

  private void collect(SimulatedNode node, long tableId) throws IOException {
    if (!simulation.collectsGarbage) {
      return;
    }
    GarbageCollector collector =
        simulation.bug == PlantedBug.NO_WATERMARK
            ? createUnfencedCollector(node)
            : new GarbageCollector(
                node.log,
                node.summaries,
                request -> {
                  if (!(commit(request) instanceof CommitOutcome.Committed committed)) {
                    throw new WharfException(
                        SqlState.IO_ERROR, "injected: the fence was not logged");
                  }
                  try {
                    node.log.readUpTo(committed.sequence());
                  } catch (IOException e) {
                    throw WharfException.from(e);
                  }
                });
    // The retention of an unfenced collector keeps all history, so only prepared files are at risk.
    int retentionHours =
        simulation.bug == PlantedBug.NO_WATERMARK
            ? 10_000
            : List.of(0, 6, 30).get(random.nextInt(3));
    Duration retention = Duration.ofHours(retentionHours);
    OptionalLong scope = random.nextInt(3) == 0 ? OptionalLong.of(tableId) : OptionalLong.empty();
    try {
      if (simulation.bug != PlantedBug.NO_WATERMARK && random.nextInt(3) == 0) {
        purge(node, tableId, collector);
      }
      if (!collector.collect(scope, retention, false).objects().isEmpty()) {
        simulation.count("Collection");
      }
      for (int i = random.nextInt(3); i > 0; i--) {
        simulation.fibers.sleep(random.nextInt(150));
        if (collector.collectExpired(retention) > 0) {
          simulation.count("PeriodicCollection");
        }
      }
    } catch (IOException | WharfException e) {
      // Another collector may expire the history that this one reads.
      checkFailure(WharfException.from(e), 0);
    }
  }

  /**
   * Logs an erasure of no row and the steps of its purge, and redacts the log beside its writers.
   */
  private void purge(SimulatedNode node, long tableId, GarbageCollector collector)
      throws IOException {
    Snapshot snapshot = getFreshSnapshot(node);
    commit(simulation.createRequest(snapshot, Change.Erase.of(tableId, 1)));
    commit(
        simulation.createRequest(
            snapshot,
            new Change.AdvancePurge(tableId, ErasureBatch.State.CLOSED, Long.MAX_VALUE, 0, 0),
            new Change.AdvancePurge(tableId, ErasureBatch.State.REWRITTEN, Long.MAX_VALUE, 0, 0)));
    collector.expirePurgedHistory(OptionalLong.of(tableId), 0);
    LogRedactor.redact(node.log, node.summaries);
    simulation.count("Redaction");
  }

  private GarbageCollector createUnfencedCollector(SimulatedNode node) throws IOException {
    InterceptingStore store = new InterceptingStore(simulation.store);
    NavigableMap<String, byte[]> privateEntries = new TreeMap<>();
    store.setInterceptor(
        (operation, name, call) ->
            switch (operation) {
              // Later entries of the shared log would not continue the private ones.
              case GET ->
                  name.startsWith(SlotNames.PREFIX) && privateEntries.floorKey(name) != null
                      ? privateEntries.get(name)
                      : call.run();
              case LIST -> call.run();
              default -> name.startsWith(ObjectNames.DATA_PREFIX) ? call.run() : true;
            });
    AtomicLong nowMillis = new AtomicLong(node.log.getLatest().getTimestampMillis());
    CommitLog log =
        CommitLog.open(Environment.createSteady(store, random, nowMillis::get, Runnable::run), 0);
    // Objects age by the running time, which passes only while a log is open.
    nowMillis.addAndGet(Duration.ofDays(2).toMillis());
    log.addListener(
        entry ->
            privateEntries.put(
                SlotNames.of(entry.snapshot()).getName(entry.snapshot().getSequence()),
                entry.bytes()));
    Committer committer = new Committer(new Validator(log, node.engine, _ -> {}), "collector");
    return new GarbageCollector(
        log,
        new LogSummaries(log, LogSummaries.DEFAULT_SEGMENT_ENTRIES),
        request -> committer.commit(List.of(new Submission(request, false, null))));
  }

  /**
   * A failure must be injected, or the result of a watermark that has passed {@code startSequence}.
   */
  private void checkFailure(WharfException failure, long startSequence) {
    boolean isFenced =
        SerialOracle.TABLE_IDS.stream()
            .anyMatch(
                tableId ->
                    oracle.getLatest().getWatermark(tableId).statementSequence() > startSequence);
    boolean isExpected =
        switch (failure.getSqlState()) {
          case IO_ERROR -> failure.getMessage().contains("injected") || isFenced;
          case SNAPSHOT_TOO_OLD ->
              isFenced || failure.getMessage().contains("oldest retained version");
          case LOCK_NOT_AVAILABLE -> true;
          default -> false;
        };
    if (!isExpected) {
      throw new AssertionError("unexpected failure: " + failure.getMessage(), failure);
    }
  }

  private Snapshot getFreshSnapshot(SimulatedNode node) throws IOException {
    long acknowledgedSequence = oracle.getAcknowledgedSequence();
    Snapshot snapshot = node.log.readToTail();
    assertThat(snapshot.getSequence())
        .as("a fresh sequence")
        .isGreaterThanOrEqualTo(acknowledgedSequence);
    return snapshot;
  }

  private void commitChange(SimulatedNode node, Change change) {
    commit(simulation.createRequest(node.log.getLatest(), change));
  }

  private long pickTable() {
    return SerialOracle.TABLE_IDS.get(random.nextInt(4) == 0 ? 1 : 0);
  }

  private Filter createFilter() {
    long low = random.nextInt(simulation.keyCount);
    return random.nextInt(8) == 0
        ? new Filter(Row.VALUE_FIELD, 1 + low % 3, 1 + low % 3)
        : Filter.ofIds(low, low + random.nextInt(4));
  }
}
