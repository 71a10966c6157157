package io.wharf.coordinator.view;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.protocol.view.ViewShape;
import io.wharf.sql.collection.Lists;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import io.wharf.type.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the leader's views, and deletes the chains that those replace. Thread-safe. */
final class SegmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);

  /** A restart reads all objects of a chain. */
  private static final int MAX_CHAIN_LENGTH = 64;

  /** A new base also removes the values of deleted rows from the store. */
  private static final Duration MAX_DELTA_AGE = Duration.ofHours(1);

  /** The stored states of {@code partitions} are those of the snapshot {@code sequence}. */
  private record Progress(
      SegmentStore.Chain chain,
      int objectCount,
      long sequence,
      int epoch,
      PurgeProgress purges,
      Set<List<Value>> partitions,
      long baseNanos) {}

  /**
   * A purge deletes every chain with constants, even if its view survives. It does so after its
   * eviction and before its completion, so a chain outlives neither.
   */
  private record PurgeProgress(long evictedSequence, long completedSequence) {}

  private final ViewRuntime runtime;
  private final ViewRegistry registry;

  @GuardedBy("this")
  private final Map<View, Progress> progressByView = new HashMap<>();

  @GuardedBy("this")
  private boolean mayHaveObsoleteChains;

  SegmentWriter(ViewRuntime runtime, ViewRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
  }

  /** Has the next {@link #storeViews} of a leader delete the chains that no view uses. */
  synchronized void requestSweep() {
    mayHaveObsoleteChains = true;
  }

  synchronized void storeViews(boolean isLeader) {
    try {
      mayHaveObsoleteChains |= progressByView.keySet().removeIf(view -> view.isClosed);
      for (View view : registry.listViews()) {
        if (isLeader) {
          storeView(view);
        } else {
          progressByView.remove(view);
          view.storedSequence = Long.MAX_VALUE;
        }
      }
      if (isLeader && mayHaveObsoleteChains) {
        Snapshot snapshot = registry.getSnapshot();
        Set<SegmentStore.Chain> current =
            progressByView.values().stream().map(Progress::chain).collect(Collectors.toSet());
        Set<String> unstored =
            registry.listViews().stream()
                .map(view -> view.digest)
                .collect(Collectors.toCollection(HashSet::new));
        current.forEach(chain -> unstored.remove(chain.digest()));
        boolean _ =
            SegmentStore.deleteChains(
                runtime.store(),
                chain ->
                    chain.isObsolete(snapshot)
                        || !(current.contains(chain) || unstored.contains(chain.digest())));
        mayHaveObsoleteChains = false;
      }
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  @GuardedBy("this")
  private void storeView(View view) {
    Progress last = progressByView.get(view);
    int epoch = view.epoch;
    Snapshot snapshot = registry.getSnapshot();
    long nowNanos = runtime.clock().getNanos();
    PurgeProgress purges = getPurgeProgress(view, snapshot);
    boolean continuesChain =
        last != null
            && last.epoch == epoch
            && !last.chain.isObsolete(snapshot)
            && last.chain.origin() == SegmentStore.Origin.of(view)
            && !(last.chain.origin() == SegmentStore.Origin.LITERAL && !last.purges.equals(purges))
            && last.objectCount < MAX_CHAIN_LENGTH
            && (last.objectCount == 1 || nowNanos - last.baseNanos < MAX_DELTA_AGE.toNanos());
    Progress start =
        last != null && continuesChain
            ? last
            : new Progress(
                new SegmentStore.Chain(
                    Lists.mapAll(view.shape.listTables(), ViewShape.Table::id),
                    view.digest,
                    snapshot.getSequence(),
                    runtime.random().nextLong(),
                    SegmentStore.Origin.of(view)),
                0,
                snapshot.getSequence(),
                epoch,
                purges,
                Set.of(),
                nowNanos);
    try (StateMemory memory = runtime.pools().createDeltaMemory()) {
      Progress next = writeObject(view, start, snapshot, memory);
      if (next.objectCount > 0 || last != null) {
        mayHaveObsoleteChains |= !continuesChain;
        progressByView.put(view, next);
        view.storedSequence = next.sequence;
      }
    } catch (IOException | RuntimeException e) {
      // The write may still complete, so the chain cannot be continued.
      progressByView.remove(view);
      view.storedSequence = Long.MAX_VALUE;
      mayHaveObsoleteChains = true;
      ViewRuntime.logFailure(LOGGER, "store a segment", view, WharfException.from(e));
    }
  }

  private PurgeProgress getPurgeProgress(View view, Snapshot snapshot) {
    return new PurgeProgress(
        registry.getPurgeSequence(),
        view.shape.listTables().stream()
            .mapToLong(table -> ErasureBatch.getLastPurgeSequence(snapshot.getErasures(table.id())))
            .reduce(0, Math::max));
  }

  /**
   * Writes the next object of a chain, unless the view is unchanged. Partitions that do not fit
   * into {@code memory} are left to a later object.
   */
  private Progress writeObject(View view, Progress last, Snapshot snapshot, StateMemory memory)
      throws IOException {
    long sequence = snapshot.getSequence();
    long deadlineNanos = runtime.clock().getNanos() + ChangeScanner.TIMEOUT.toNanos();
    Consumer<Segment.Change> waiter =
        change ->
            runtime
                .clock()
                .awaitCompletion(change.delta(), deadlineNanos - runtime.clock().getNanos());
    Set<List<Value>> storedPartitions = new HashSet<>();
    List<ViewMessages.PartitionStates> records = new ArrayList<>();
    Predicate<List<Value>> hasRows = createPartitionTest(view, snapshot);
    Map.copyOf(view.segments)
        .forEach(
            (partition, segment) -> {
              List<StateDelta> deltas =
                  last.partitions.contains(partition)
                      ? segment.listDeltas(last.sequence, sequence, waiter)
                      : null;
              long bytes =
                  deltas == null
                      ? segment.getRetainedBytes()
                      : deltas.stream().mapToLong(StateDelta::getRetainedBytes).sum();
              if (!memory.tryAddBytes(SegmentStore.COPY_COUNT * bytes)) {
                return;
              }
              if (deltas != null) {
                storedPartitions.add(partition);
                if (!deltas.isEmpty()) {
                  StateDelta delta = StateDelta.combine(view.states, deltas);
                  records.add(
                      new ViewMessages.PartitionStates(
                          partition,
                          ViewMessages.EncodedStates.encode(delta.removed()),
                          ViewMessages.EncodedStates.encode(delta.added())));
                }
                return;
              }
              GroupStates states = view.findStates(segment, sequence, waiter);
              if (states != null && (states.groupCount() > 0 || hasRows.test(partition))) {
                storedPartitions.add(partition);
                records.add(
                    new ViewMessages.PartitionStates(
                        partition, null, ViewMessages.EncodedStates.encode(states)));
              }
            });
    List<List<Value>> dropped =
        last.partitions.stream()
            .filter(partition -> !storedPartitions.contains(partition))
            .toList();
    boolean isChanged = !records.isEmpty() || !dropped.isEmpty();
    if (isChanged) {
      SegmentStore.writeObject(
          runtime.store(),
          last.chain,
          last.objectCount,
          new ViewMessages.StoredSegment(
              last.objectCount == 0 ? view.shape : null,
              sequence,
              view.listStamps(snapshot),
              records,
              dropped));
    }
    return new Progress(
        last.chain,
        last.objectCount + (isChanged ? 1 : 0),
        sequence,
        last.epoch,
        last.purges,
        storedPartitions,
        last.baseNanos);
  }

  /** The values of a partition without rows may be erased ones. It lists the files at most once. */
  private Predicate<List<Value>> createPartitionTest(View view, Snapshot snapshot) {
    TableState state = snapshot.findTable(view.shape.table().id());
    TrackedTable table = state == null ? null : new TrackedTable(state, 0, 0);
    return partition ->
        table != null
            && Objects.requireNonNullElse(table.findPartitions(), Map.of()).containsKey(partition);
  }
}
