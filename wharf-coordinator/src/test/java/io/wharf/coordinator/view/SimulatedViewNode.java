package io.wharf.coordinator.view;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.exec.result.GroupStates;
import io.wharf.memory.ManagedCache;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Fragment;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.type.Value;
import io.wharf.worker.LocalInputs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;

/** One process with the production commit service and views, and its clients' statements. */
final class SimulatedViewNode {
  private final EventLoop loop;
  private final SimulatedTables tables;
  private final ViewBug bug;
  private final SimulatedRunner runner;
  private final ViewRuntime runtime;
  private final MaterializedViews views;
  private final SimulatedWriter writer;
  private final long heapBytes;
  private final MemoryPool memory = new MemoryPool("node", 1L << 30);

  SimulatedViewNode(
      EventLoop loop,
      SimulatedProcess process,
      CommitService commits,
      ObjectStore store,
      SimulatedTables tables,
      ViewBug bug,
      double faultProbability) {
    this.loop = loop;
    this.tables = tables;
    this.bug = bug;
    heapBytes = loop.drawElement(List.of(48L << 10, 4L << 20, 1L << 30, 1L << 30));
    runner = new SimulatedRunner(loop, process, tables, faultProbability);
    runtime =
        new ViewRuntime(
            commits,
            runner,
            process.getTransport(),
            new SimulatedSegmentStore(store, loop, process, bug, faultProbability),
            process,
            process,
            loop.getRandom(),
            new StatePools(memory));
    process.getTransport().setInterceptor((_, request, sender) -> sendWithBug(request, sender));
    views =
        new MaterializedViews(
            runtime,
            listener -> commits.addListener(entry -> listener.accept(reportWithBug(entry))),
            heapBytes);
    process.getTransport().register(SimulatedWriter.EvictPurgedRows.class, this::handleEviction);
    writer = new SimulatedWriter(loop, tables, runtime, views, store);
    views.start(
        (definition, _, _) ->
            List.of(SimulatedAggregation.parseView(definition.name()).planFragment()));
  }

  void checkHeapLimit() {
    long retainedBytes = views.listViews().stream().mapToLong(View::getRetainedBytes).sum();
    loop.checkInvariant(
        retainedBytes <= heapBytes / 8,
        "segments take %d of %d heap bytes",
        retainedBytes,
        heapBytes);
  }

  void checkPurgedValues() {
    for (View view : views.listViews()) {
      for (Segment segment : view.segments.values()) {
        List<StateDelta> parts = new ArrayList<>();
        Optional.ofNullable(segment.findBase()).map(StateDelta::ofBase).ifPresent(parts::add);
        segment
            .changes()
            .forEach(change -> change.delta().getNow(Optional.empty()).ifPresent(parts::add));
        for (StateDelta part : parts) {
          tables.checkPurgedValues("a segment", view.shape, part.added());
          tables.checkPurgedValues("a segment", view.shape, part.removed());
        }
      }
    }
  }

  /** Repeats the deletion of chains, as the production {@code PurgeAuditor} does. */
  void auditChains() {
    try {
      boolean _ =
          SegmentStore.deletePurgedChains(
              runtime.store(), runtime.commits().getFreshSnapshot(), Set.of());
    } catch (IOException e) {
      auditChains();
    }
  }

  void runRandomStatement() {
    if (loop.drawBoolean(0.25)) {
      writer.runRandomStatement();
    } else {
      runQuery();
      checkPurgedValues();
    }
  }

  private void runQuery() {
    Snapshot snapshot = runtime.commits().getFreshSnapshot();
    if (loop.drawBoolean(0.1)) {
      runtime
          .clock()
          .sleep(loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(10), TimeUnit.SECONDS.toNanos(3)));
    }
    boolean isOld = snapshot.getSequence() < runtime.commits().getLastKnownSnapshot().getSequence();
    SimulatedAggregation aggregation = SimulatedAggregation.drawQuery(loop);
    List<Fragment> executed = new ArrayList<>();
    RewrittenQuery query =
        views.matchQuery(
            List.of(aggregation.planFragment()),
            new ViewStatement(
                snapshot,
                SimulatedRunner.EVALUATION,
                PlanInputs.ofFiles(
                    (scan, _) -> snapshot.findTable(scan.tableId()).getFiles(),
                    LocalInputs.NONE,
                    null),
                (fragments, inputs, sink) -> {
                  executed.addAll(fragments);
                  runner.runPlan(fragments, inputs, sink);
                },
                new Cancellation(Duration.ZERO)));
    boolean _ = query.readViews();
    List<Long> states = new ArrayList<>();
    runner.interpretPlan(
        query.getFragments(),
        query.createInputs(),
        batch -> {
          for (int row = 0; row < batch.rowCount(); row++) {
            states.add(convertState(batch.getColumn(0).getValue(row)));
          }
          return true;
        });
    query.releaseViews();
    query.recordUses(_ -> LongStream.of(100).summaryStatistics());
    executed.addAll(query.getFragments());
    boolean hasScanned =
        executed.stream()
            .anyMatch(fragment -> fragment.distribution() == Fragment.Distribution.SOURCE);
    loop.countEvent(hasScanned ? "Miss" : isOld ? "OldSnapshotHit" : "Hit");
    if (!hasScanned && query.describePlan(_ -> true).getFirst().contains("automatic_")) {
      loop.countEvent("AutomaticViewHit");
    }
    long actual = aggregation.mergeStates(states);
    long expected = aggregation.computeExpected(tables, snapshot);
    loop.checkInvariant(
        actual == expected,
        "wrong answer of %s at sequence %d: %d instead of %d",
        aggregation,
        snapshot.getSequence(),
        actual,
        expected);
  }

  private static long convertState(Value state) {
    if (state instanceof Value.Int128Value wide) {
      return wide.low();
    }
    return state.isNull() ? 0 : ((Value.LongValue) state).value();
  }

  private Acknowledgement handleEviction(SimulatedWriter.EvictPurgedRows request) {
    views.invalidate(
        new ManagedCache.Purge(
            request.sequence(),
            _ -> true,
            _ -> true,
            tableId ->
                tableId != SimulatedTables.EVENTS.id() || bug == ViewBug.PURGE_SKIPS_SEGMENTS));
    return Acknowledgement.INSTANCE;
  }

  private AppliedEntry reportWithBug(AppliedEntry entry) {
    List<CommitRecord> reported =
        entry.commits().stream().filter(commit -> !isMissed(commit)).toList();
    return new AppliedEntry(entry.snapshot(), reported, entry.manifestNames(), entry.bytes());
  }

  private boolean isMissed(CommitRecord commit) {
    if (bug == ViewBug.MISSED_DELETE) {
      return Lists.mapAll(List.copyOf(commit.markedFiles().values()), DataFile::partitionValues)
          .equals(List.of(List.of(Value.of(1))));
    }
    return bug == ViewBug.MISSED_JOINED_CHANGE
        && commit.changes().size() == 1
        && commit.changes().getFirst() instanceof Change.WriteRows write
        && write.tableId() == SimulatedTables.KINDS.id();
  }

  private CompletableFuture<?> sendWithBug(
      Request<?> request, Function<Request<?>, CompletableFuture<?>> sender) {
    loop.countEvent(request.getClass().getSimpleName());
    if (request instanceof ViewMessages.FetchViewStates fetch) {
      long sequence = fetch.sequence() - (bug == ViewBug.STALE_COPIED_STATES ? 1 : 0);
      return sender
          .apply(
              new ViewMessages.FetchViewStates(
                  fetch.digest(), sequence, fetch.partitions(), fetch.maxBytes()))
          .whenComplete(
              (reply, _) -> {
                if (reply instanceof ViewMessages.FetchedStates states
                    && !states.partitions().isEmpty()) {
                  loop.countEvent("CopiedStates");
                }
              });
    }
    if (request instanceof ViewMessages.ShareViewDeltas share
        && bug == ViewBug.DELTA_WITHOUT_REMOVED_ROWS) {
      ViewMessages.EncodedStates empty = ViewMessages.EncodedStates.encode(GroupStates.EMPTY);
      return sender.apply(
          new ViewMessages.ShareViewDeltas(
              share.sequence(),
              Lists.mapAll(
                  share.deltas(),
                  delta ->
                      new ViewMessages.SharedDelta(
                          delta.digest(),
                          delta.joinedStamps(),
                          delta.key(),
                          empty,
                          delta.added()))));
    }
    return sender.apply(request);
  }
}
