package io.wharf.coordinator.rollup;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.rpc.Request;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Fragment;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.type.Value;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;

/** One process with the production commit service and rollup cache, and its clients' statements. */
final class SimulatedRollupNode {
  private final EventLoop loop;
  private final SimulatedProcess process;
  private final CommitService commits;
  private final RollupBug bug;
  private final SimulatedRunner runner;
  private final RollupCache cache;
  private final long heapBytes;

  SimulatedRollupNode(
      EventLoop loop,
      SimulatedProcess process,
      CommitService commits,
      RollupBug bug,
      double faultProbability) {
    this.loop = loop;
    this.process = process;
    this.commits = commits;
    this.bug = bug;
    this.heapBytes = loop.drawElement(List.of(48L << 10, 4L << 20, 1L << 30, 1L << 30));
    this.runner = new SimulatedRunner(loop, process, faultProbability);
    process.getTransport().setInterceptor((_, request, sender) -> sendWithBug(request, sender));
    this.cache =
        new RollupCache(
            new RollupRuntime(
                process.getTransport(),
                process,
                process,
                commits::listResponsiveCoordinators,
                (_, _, _) -> runner),
            listener -> commits.addListener(entry -> listener.accept(reportWithBug(entry))),
            commits::getLastKnownSnapshot,
            heapBytes);
  }

  void checkHeapLimit() {
    loop.checkInvariant(
        cache.getHotEntryBytes() <= heapBytes / 16,
        "hot entries take %d of %d heap bytes",
        cache.getHotEntryBytes(),
        heapBytes);
  }

  void runRandomStatement() {
    if (loop.drawBoolean(0.002)) {
      loop.countEvent("Purge");
      cache.clear();
    } else if (loop.drawBoolean(0.25)) {
      runWrite();
    } else {
      runQuery();
    }
  }

  private void runWrite() {
    Snapshot snapshot = commits.getFreshSnapshot();
    TableState events = snapshot.findTable(SimulatedTables.EVENTS.id());
    List<Change> changes = new ArrayList<>();
    if (loop.drawBoolean(0.005)) {
      changes.addAll(
          List.of(
              new Change.Truncate(SimulatedTables.EVENTS.id()), SimulatedTables.loadEvents(loop)));
    } else {
      Change.WriteRows write = SimulatedTables.drawWrite(loop, events);
      cache.prepareWrite(events, write, null).awaitEnd(new Cancellation(Duration.ZERO));
      changes.add(write);
    }
    if (loop.drawBoolean(0.02)) {
      changes.add(SimulatedTables.insertKinds(loop));
    }
    if (loop.drawBoolean(0.1)) {
      loop.countEvent("RolledBackWrite");
      return;
    }
    Transaction transaction = commits.begin(false);
    transaction.beginStatement(snapshot);
    transaction.record(List.of(), changes);
    commits.commit(transaction.toRequest("TEST", 1, null), Duration.ZERO);
  }

  private void runQuery() {
    Snapshot snapshot = commits.getFreshSnapshot();
    if (loop.drawBoolean(0.1)) {
      process.sleep(loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(10), TimeUnit.SECONDS.toNanos(3)));
    }
    boolean isOld = snapshot.getSequence() < commits.getLastKnownSnapshot().getSequence();
    SimulatedAggregation aggregation = SimulatedAggregation.drawQuery(loop);
    List<Fragment> executed = new ArrayList<>();
    CachedQuery query =
        cache.prepareQuery(
            List.of(aggregation.planFragment()),
            new RollupStatement(
                snapshot,
                SimulatedRunner.EVALUATION.getConventions(),
                PlanInputs.ofFiles(
                    (scan, _) -> snapshot.findTable(scan.tableId()).getFiles(),
                    LocalInputs.NONE,
                    null),
                (fragments, inputs, sink) -> {
                  executed.addAll(fragments);
                  runner.runPlan(fragments, inputs, sink);
                },
                new Cancellation(Duration.ZERO)));
    List<Long> results = new ArrayList<>(List.of(0L));
    SimulatedRunner.interpretPlan(
        query.getFragments(),
        query.createInputs(),
        batch -> results.add(convertState(batch.getColumn(0).getValue(0))));
    query.offerCandidates(_ -> LongStream.of(100).summaryStatistics());
    executed.addAll(query.getFragments());
    boolean hasScanned =
        executed.stream()
            .anyMatch(fragment -> fragment.distribution() == Fragment.Distribution.SOURCE);
    loop.countEvent(hasScanned ? "Miss" : isOld ? "OldSnapshotHit" : "Hit");
    long expected = aggregation.computeExpected(snapshot);
    loop.checkInvariant(
        results.getLast() == expected,
        "wrong answer of %s at sequence %d: %d instead of %d",
        aggregation,
        snapshot.getSequence(),
        results.getLast(),
        expected);
  }

  private static long convertState(Value state) {
    if (state instanceof Value.Int128Value wide) {
      return wide.low();
    }
    return state.isNull() ? 0 : ((Value.LongValue) state).value();
  }

  private AppliedEntry reportWithBug(AppliedEntry entry) {
    if (bug != RollupBug.STALE_CACHED_PARTITION) {
      return entry;
    }
    List<CommitRecord> reported =
        entry.commits().stream()
            .filter(
                commit ->
                    !Lists.mapAll(
                            List.copyOf(commit.markedFiles().values()), DataFile::partitionValues)
                        .equals(List.of(List.of(Value.of(1)))))
            .toList();
    return new AppliedEntry(entry.snapshot(), reported, entry.manifestNames(), entry.bytes());
  }

  private CompletableFuture<?> sendWithBug(
      Request<?> request, Function<Request<?>, CompletableFuture<?>> sender) {
    loop.countEvent(request.getClass().getSimpleName());
    if (request instanceof RollupMessages.FetchRollupEntries) {
      return sender
          .apply(request)
          .thenApply(reply -> receiveWithBug((RollupMessages.RollupEntries) reply));
    }
    if (request instanceof RollupMessages.ShareStateDeltas share
        && bug == RollupBug.DELTA_WITHOUT_REMOVED_ROWS) {
      RollupMessages.EncodedStates empty = RollupMessages.EncodedStates.encode(GroupStates.EMPTY);
      return sender.apply(
          new RollupMessages.ShareStateDeltas(
              share.definition(),
              Lists.mapAll(
                  share.deltas(),
                  delta -> new RollupMessages.EncodedDelta(delta.key(), empty, delta.added()))));
    }
    return sender.apply(request);
  }

  private RollupMessages.RollupEntries receiveWithBug(RollupMessages.RollupEntries reply) {
    if (!reply.entries().isEmpty()) {
      loop.countEvent("CopiedEntries");
    }
    return bug == RollupBug.STALE_COPIED_ENTRY
        ? new RollupMessages.RollupEntries(
            reply.isRejected(),
            Math.max(reply.sequence(), commits.getLastKnownSnapshot().getSequence()),
            reply.entries())
        : reply;
  }
}
