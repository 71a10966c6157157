package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a starting coordinator the stored views. It moves their states to the present by the
 * difference between the stored snapshot and the present one.
 */
final class SegmentLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLoader.class);

  /** The states of a chain in the snapshot of its {@code last} readable object. */
  private record Loaded(
      View view, ViewMessages.StoredSegment last, Map<List<Value>, GroupStates> states) {}

  private final ViewRuntime runtime;
  private final ViewRegistry registry;
  private final long maxBytes;

  /** The decoded states of all views. */
  private final AtomicLong loadedBytes = new AtomicLong();

  SegmentLoader(ViewRuntime runtime, ViewRegistry registry, long maxBytes) {
    this.runtime = runtime;
    this.registry = registry;
    this.maxBytes = maxBytes;
  }

  /**
   * Loads the newest chain of each view, and returns whether the store has any chain.
   *
   * @param unchangedListener runs once the partitions that need no scan have their segments
   */
  boolean loadViews(Runnable unchangedListener) throws IOException {
    Map<String, Long> objectSizes = new HashMap<>();
    runtime
        .store()
        .list(SegmentStore.PREFIX)
        .forEach(object -> objectSizes.put(object.name(), object.size()));
    Map<SegmentStore.Chain, List<Integer>> chains = SegmentStore.listChains(runtime.store());
    Map<String, SegmentStore.Chain> newestByDigest = new HashMap<>();
    chains.keySet().stream()
        .filter(
            chain ->
                !chain.isObsolete(registry.getSnapshot())
                    && requireNonNull(chains.get(chain)).contains(0))
        .forEach(
            chain ->
                newestByDigest.merge(
                    chain.digest(),
                    chain,
                    BinaryOperator.maxBy(
                        Comparator.comparingLong(SegmentStore.Chain::baseSequence))));
    List<Loaded> views =
        mapConcurrently(
                newestByDigest.values(),
                chain -> {
                  try (StateMemory memory = runtime.pools().createBulkMemory()) {
                    return readChain(chain, reserveObjects(chain, objectSizes, memory));
                  }
                })
            .stream()
            .flatMap(Optional::stream)
            .toList();
    var _ = mapConcurrently(views, loaded -> fillView(loaded, false));
    unchangedListener.run();
    var _ = mapConcurrently(views, loaded -> fillView(loaded, true));
    return !chains.isEmpty();
  }

  private <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> mapper) {
    return inputs.stream()
        .map(input -> runtime.supplyAsync(() -> mapper.apply(input)))
        .toList()
        .stream()
        .map(runtime.clock()::join)
        .toList();
  }

  /** Returns how many of the chain's first objects fit into {@code memory}. */
  private static int reserveObjects(
      SegmentStore.Chain chain, Map<String, Long> objectSizes, StateMemory memory) {
    for (int count = 0; ; count++) {
      Long size = objectSizes.get(chain.getObjectName(count));
      if (size == null || !memory.tryAddBytes(SegmentStore.COPY_COUNT * size)) {
        return count;
      }
    }
  }

  private Optional<Loaded> readChain(SegmentStore.Chain chain, int objectCount) {
    if (chain.origin() == SegmentStore.Origin.DECLARED
        && registry.findView(chain.digest()) == null) {
      return Optional.empty();
    }
    List<ViewMessages.StoredSegment> objects =
        mapConcurrently(
                IntStream.range(0, objectCount).boxed().toList(), index -> readObject(chain, index))
            .stream()
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .takeWhile(object -> object.sequence() <= registry.getSnapshot().getSequence())
            .toList();
    View view =
        objects.isEmpty()
            ? null
            : registry.addView(requireNonNull(objects.getFirst().shape()), List.of());
    if (view == null || !view.digest.equals(chain.digest())) {
      return Optional.empty();
    }
    Map<List<Value>, List<ViewMessages.PartitionStates>> recordsByPartition = new HashMap<>();
    for (ViewMessages.StoredSegment object : objects) {
      object.droppedPartitions().forEach(recordsByPartition::remove);
      for (ViewMessages.PartitionStates record : object.partitions()) {
        if (record.removed() == null) {
          recordsByPartition.put(record.partitionValues(), new ArrayList<>());
        }
        requireNonNull(recordsByPartition.get(record.partitionValues())).add(record);
      }
    }
    Map<List<Value>, GroupStates> states = new HashMap<>();
    for (List<ViewMessages.PartitionStates> records : recordsByPartition.values()) {
      GroupStates sum =
          loadedBytes.get() > maxBytes
              ? null
              : StateDelta.sum(
                  view.states,
                  Lists.mapAll(
                      records,
                      record ->
                          new StateDelta(
                              record.removed() == null
                                  ? GroupStates.EMPTY
                                  : record.removed().decode(),
                              record.added().decode())));
      if (sum != null) {
        states.put(records.getFirst().partitionValues(), sum);
        loadedBytes.addAndGet(sum.retainedBytes());
      }
    }
    return Optional.of(new Loaded(view, objects.getLast(), states));
  }

  private Optional<ViewMessages.StoredSegment> readObject(SegmentStore.Chain chain, int index) {
    try {
      return Optional.ofNullable(SegmentStore.readObject(runtime.store(), chain, index));
    } catch (IOException | WharfException e) {
      LOGGER.info("could not read object {}: {}", chain.getObjectName(index), e.toString());
      return Optional.empty();
    }
  }

  /** Returns false after a failure, which leaves the partitions to the {@link ViewBuilder}. */
  private boolean fillView(Loaded loaded, boolean scansChanges) {
    View view = loaded.view;
    TrackedTable table = registry.trackTable(view.shape.table().id());
    Map<List<Value>, Partition> partitions = table == null ? null : table.findPartitions();
    if (table == null || partitions == null) {
      return false;
    }
    Set<List<Value>> missing = new HashSet<>(loaded.states.keySet());
    missing.retainAll(partitions.keySet());
    missing.removeAll(view.segments.keySet());
    try (StateMemory memory = runtime.pools().createBulkMemory()) {
      registry.fillPartitions(
          view,
          missing,
          snapshot -> moveStates(loaded, table, missing, snapshot, scansChanges, memory));
      return true;
    } catch (RuntimeException e) {
      ViewRuntime.logFailure(LOGGER, "load the segments", view, e);
      return false;
    }
  }

  /** Returns the states in {@code snapshot} of those of {@code partitions} that it can tell. */
  private Map<List<Value>, GroupStates> moveStates(
      Loaded loaded,
      TrackedTable table,
      Set<List<Value>> partitions,
      Snapshot snapshot,
      boolean scansChanges,
      StateMemory memory) {
    View view = loaded.view;
    List<ViewMessages.TableStamp> stamps = loaded.last.stamps();
    if (stamps.equals(view.listStamps(snapshot))) {
      return loaded.states;
    }
    if (!stamps.subList(1, stamps.size()).equals(view.listJoinedStamps(snapshot))) {
      return Map.of();
    }
    long tableId = view.shape.table().id();
    snapshot.requireRetained(tableId, loaded.last.sequence());
    TableState past =
        requireNonNull(
            runtime.commits().getHistory().getSnapshot(loaded.last.sequence()).findTable(tableId));
    TableState present = requireNonNull(snapshot.findTable(tableId));
    List<FileVersion> removed =
        new ArrayList<>(runtime.commits().subtractRows(past, present).getFiles());
    List<FileVersion> added =
        new ArrayList<>(runtime.commits().subtractRows(present, past).getFiles());
    if (past.hasUntrustedFiles()
        || removed.stream().anyMatch(version -> table.partitioning.isRedacted(version.file()))) {
      return Map.of();
    }
    Map<List<Value>, GroupStates> states = new HashMap<>(loaded.states);
    states.keySet().retainAll(partitions);
    for (List<FileVersion> files : List.of(removed, added)) {
      files.removeIf(version -> !partitions.contains(table.partitioning.getValues(version.file())));
      if (!scansChanges) {
        files.forEach(version -> states.remove(table.partitioning.getValues(version.file())));
      }
    }
    if (scansChanges) {
      StateRunner runner =
          new StateRunner(
              view,
              table,
              snapshot,
              runtime,
              Priority.INTERACTIVE,
              DeltaService.LARGE_WRITE_TIMEOUT,
              memory);
      List<Map<List<Value>, GroupStates>> changes =
          mapConcurrently(
              List.of(removed, added),
              files -> runner.scanFiles(files, PlanNode.Scan.CURRENT_VERSION, maxBytes));
      for (List<Value> partition : partitions) {
        states.computeIfPresent(
            partition,
            (_, base) ->
                StateDelta.sum(
                    view.states,
                    List.of(
                        StateDelta.ofBase(base),
                        new StateDelta(
                            changes.getFirst().getOrDefault(partition, GroupStates.EMPTY),
                            changes.getLast().getOrDefault(partition, GroupStates.EMPTY)))));
      }
    }
    return states;
  }
}
