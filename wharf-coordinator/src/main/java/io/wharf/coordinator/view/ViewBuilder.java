package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.result.GroupStates;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Role;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the missing segments of views in the background. The leader scans them, one batch of
 * partitions at a time, and the other coordinators copy its states. Thread-safe.
 */
final class ViewBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewBuilder.class);
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  /** A batch is at most this many times as large as the partitions whose size is known. */
  private static final int BATCH_GROWTH_FACTOR = 7;

  private static final int MAX_BATCH_PARTITION_COUNT = 64;
  private static final long MAX_BATCH_BYTES = 16 << 20;

  /** While a batch is scanned, its hash tables reserve several times the bytes of its states. */
  private static final int BATCH_MEMORY_RATIO = 8;

  /** Filling leaves one in this many bytes for the growth of segments. */
  private static final int HEADROOM_RATIO = 8;

  /** The limit of an automatic view's states in one partition. */
  private static final long MAX_AUTOMATIC_BYTES = 1 << 20;

  /** The first rows of one file show whether an automatic view has too many groups. */
  private static final int SAMPLE_ROW_COUNT = 1 << 17;

  /** Fewer groups are worth keeping however few rows they have. */
  private static final int FEW_GROUP_COUNT = 1 << 14;

  private final ViewRuntime runtime;
  private final ViewRegistry registry;
  private final ViewAdvisor advisor;
  private final long maxBytes;
  private final LongAdder scannedCount = new LongAdder();
  private final Set<String> busyOwnerNames = ConcurrentHashMap.newKeySet();

  /** The bytes of the deltas that segments have received since the last eviction. */
  private final AtomicLong uncheckedBytes = new AtomicLong();

  ViewBuilder(ViewRuntime runtime, ViewRegistry registry, ViewAdvisor advisor, long maxBytes) {
    this.runtime = runtime;
    this.registry = registry;
    this.advisor = advisor;
    this.maxBytes = maxBytes;
    HeapGuard.addCache(this, ViewBuilder::shrinkSegments);
  }

  /** Returns the number of partitions that this coordinator has scanned in the background. */
  long getScannedCount() {
    return scannedCount.sum();
  }

  long getRetainedBytes() {
    return registry.listViews().stream().mapToLong(View::getRetainedBytes).sum();
  }

  /**
   * Starts to add one batch of segments to each view. The views of one owner take turns, and so do
   * the automatic ones, but none waits for another owner's.
   */
  void fillViews() {
    if (HeapGuard.isUnderPressure()) {
      return;
    }
    Map<String, List<View>> viewsByOwner = new LinkedHashMap<>();
    for (View view : registry.listViews()) {
      Role owner = view.owner;
      if (owner == null && view.isDeclared()) {
        // Its declaration is being published, so its limits are not yet known.
        continue;
      }
      viewsByOwner
          .computeIfAbsent(owner == null ? "" : owner.name(), _ -> new ArrayList<>())
          .add(view);
    }
    viewsByOwner.forEach(
        (ownerName, views) -> {
          if (busyOwnerNames.add(ownerName)) {
            runtime
                .executor()
                .execute(
                    () -> {
                      try {
                        fillViews(views);
                      } finally {
                        busyOwnerNames.remove(ownerName);
                      }
                    });
          }
        });
  }

  /** Evicts segments as soon as deltas may have used up the headroom. It does not block. */
  void recordGrowth(long bytes) {
    if (uncheckedBytes.addAndGet(bytes) > maxBytes / HEADROOM_RATIO) {
      uncheckedBytes.set(0);
      runtime.executor().execute(this::evictExcessSegments);
    }
  }

  private void fillViews(List<View> views) {
    for (View view : views) {
      TrackedTable table = registry.trackTable(view.shape.table().id());
      Map<List<Value>, Partition> partitions = table == null ? null : table.findPartitions();
      if (table == null || partitions == null) {
        view.failure = "the table has unverified files, or partitions that a view cannot list";
        continue;
      }
      Set<List<Value>> missing =
          view.demand.listTargets(
              partitions.keySet(), view.isDeclared(), runtime.clock().getNanos());
      missing.removeAll(view.segments.keySet());
      if (missing.isEmpty()) {
        view.failure = null;
        continue;
      }
      List<NodeAddress> coordinators = runtime.commits().listResponsiveCoordinators();
      // A batch ends with the partition that exceeds its bytes, so that one must still fit.
      view.maxBaseBytes =
          Math.max(view.maxBaseBytes, view.summarizeBases(GroupStates::retainedBytes).getMax());
      long freeBytes =
          Math.min(
              maxBytes - maxBytes / HEADROOM_RATIO - getRetainedBytes() - view.maxBaseBytes,
              Math.min(
                  MAX_BATCH_BYTES,
                  runtime.pools().getMaintenanceLimitBytes() / BATCH_MEMORY_RATIO));
      try (StateMemory memory = runtime.pools().createBuildMemory()) {
        if (freeBytes <= 0) {
          view.failure = "the views exceed their limit of %d bytes".formatted(maxBytes);
          evictAutomaticView(view);
        } else if (runtime.commits().isCommitter()) {
          scanPartitions(view, table, acquireBatch(view, missing, freeBytes), memory);
        } else if (!coordinators.isEmpty()) {
          fetchPartitions(view, missing, freeBytes, coordinators.getFirst());
        }
      } catch (RuntimeException e) {
        view.failure = ViewRuntime.logFailure(LOGGER, "fill a partition", view, e);
        if (!view.isDeclared() && WharfException.from(e).getSqlState().isExpressionFailure()) {
          advisor.rejectView(view);
        }
      }
    }
  }

  /**
   * Removes segments of the largest views, automatic ones first, if all have outgrown their limit.
   */
  synchronized void evictExcessSegments() {
    uncheckedBytes.set(0);
    evictSegments(maxBytes, Comparator.comparing(View::isDeclared));
  }

  /** Removes segments of the largest views of any kind, because the heap is nearly full. */
  private synchronized void shrinkSegments() {
    evictSegments(HeapShare.RETAINED_VIEW_SEGMENTS.getBytes(), (_, _) -> 0);
  }

  private void evictSegments(long limitBytes, Comparator<View> priority) {
    long excessBytes = getRetainedBytes() - limitBytes;
    if (excessBytes > 0) {
      for (View view : listByEvictionOrder(priority)) {
        for (Iterator<Segment> segments = view.segments.values().iterator();
            excessBytes > 0 && segments.hasNext(); ) {
          Segment segment = segments.next();
          view.maxBaseBytes = Math.max(view.maxBaseBytes, segment.getBaseBytes());
          excessBytes -= segment.getRetainedBytes();
          segments.remove();
        }
      }
    }
  }

  ViewMessages.FetchedStates handleFetch(ViewMessages.FetchViewStates request) {
    View view = registry.findView(request.digest());
    List<ViewMessages.PartitionStates> found = new ArrayList<>();
    if (view != null && registry.awaitSequence(request.sequence())) {
      long bytes = 0;
      for (List<Value> partition : request.partitions()) {
        Segment segment = view.segments.get(partition);
        GroupStates states =
            segment == null || bytes >= request.maxBytes()
                ? null
                : view.findStates(
                    segment,
                    request.sequence(),
                    change ->
                        runtime
                            .clock()
                            .awaitCompletion(
                                change.delta(),
                                change.commitNanos()
                                    + ChangeScanner.TIMEOUT.toNanos()
                                    - runtime.clock().getNanos()));
        if (states != null) {
          found.add(
              new ViewMessages.PartitionStates(
                  partition, null, ViewMessages.EncodedStates.encode(states)));
          bytes += states.retainedBytes();
        }
      }
    }
    return new ViewMessages.FetchedStates(
        view == null && advisor.isRejected(request.digest()),
        view == null ? null : view.failure,
        found);
  }

  private void evictAutomaticView(View needy) {
    listByEvictionOrder(Comparator.comparing(View::isDeclared)).stream()
        .filter(view -> needy.isDeclared() && !view.isDeclared())
        .findFirst()
        .ifPresent(advisor::rejectView);
  }

  /** Returns the views by {@code priority}, and then the largest first. */
  private List<View> listByEvictionOrder(Comparator<View> priority) {
    Map<View, Long> sizes = new LinkedHashMap<>();
    registry.listViews().forEach(view -> sizes.put(view, view.getRetainedBytes()));
    return sizes.keySet().stream()
        .sorted(priority.thenComparing(view -> -requireNonNull(sizes.get(view))))
        .toList();
  }

  private void fetchPartitions(
      View view, Set<List<Value>> missing, long freeBytes, NodeAddress leader) {
    registry.fillPartitions(
        view,
        missing,
        snapshot -> {
          ViewMessages.FetchedStates reply =
              runtime
                  .clock()
                  .join(
                      runtime
                          .transport()
                          .call(
                              leader,
                              new ViewMessages.FetchViewStates(
                                  view.digest,
                                  snapshot.getSequence(),
                                  List.copyOf(missing),
                                  freeBytes)));
          view.failure = reply.failure();
          if (reply.isRejected() && !view.isDeclared()) {
            advisor.rejectView(view);
          }
          return reply.partitions().stream()
              .collect(
                  Collectors.toMap(
                      ViewMessages.PartitionStates::partitionValues,
                      states -> states.added().decode()));
        });
  }

  /** After a failure it takes one partition at random, so that a failing one blocks no other. */
  private Set<List<Value>> acquireBatch(View view, Set<List<Value>> missing, long freeBytes) {
    LongSummaryStatistics sizes = view.summarizeBases(GroupStates::retainedBytes);
    long maxCount =
        sizes.getCount() == 0 || view.failure != null
            ? 1
            : Math.min(
                BATCH_GROWTH_FACTOR * sizes.getCount(), freeBytes / Math.max(1, sizes.getMax()));
    return missing.stream()
        .skip(view.failure == null ? 0 : runtime.random().nextInt(missing.size()))
        .limit(Math.clamp(maxCount, 1, MAX_BATCH_PARTITION_COUNT))
        .takeWhile(view.demand::tryAcquireScan)
        .collect(Collectors.toSet());
  }

  private void scanPartitions(
      View view, TrackedTable table, Set<List<Value>> batch, StateMemory memory) {
    registry.fillPartitions(
        view,
        batch,
        snapshot -> {
          StateRunner runner =
              new StateRunner(
                  view, table, snapshot, runtime, Priority.BACKGROUND, SCAN_TIMEOUT, memory);
          List<FileVersion> files = runner.listFiles(batch);
          if (view.summarizeBases(GroupStates::rowCount).getSum() == 0 && !view.isDeclared()) {
            checkSizes(
                view,
                runner.scanFiles(selectSample(files), PlanNode.Scan.CURRENT_VERSION, maxBytes / 2));
          }
          Map<List<Value>, GroupStates> states =
              new HashMap<>(runner.scanFiles(files, PlanNode.Scan.CURRENT_VERSION, maxBytes / 2));
          scannedCount.add(batch.size());
          checkSizes(view, states);
          batch.forEach(partition -> states.putIfAbsent(partition, GroupStates.EMPTY));
          view.failure = null;
          return states;
        });
    long groupCount = view.summarizeBases(GroupStates::groupCount).getSum();
    if (!view.isDeclared()
        && groupCount > FEW_GROUP_COUNT
        && !GroupStates.reducesRows(
            groupCount, view.summarizeBases(GroupStates::rowCount).getSum())) {
      advisor.rejectView(view);
    }
  }

  private static List<FileVersion> selectSample(List<FileVersion> files) {
    return files.stream()
        .map(FileVersion::file)
        .filter(file -> file.rowCount() > 2 * SAMPLE_ROW_COUNT)
        .limit(1)
        .map(file -> FileChange.selectRows(file, RoaringBitmap.bitmapOfRange(0, SAMPLE_ROW_COUNT)))
        .toList();
  }

  private static void checkSizes(View view, Map<List<Value>, GroupStates> states) {
    if (!view.isDeclared()
        && states.values().stream()
            .anyMatch(partition -> partition.retainedBytes() > MAX_AUTOMATIC_BYTES)) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the states of a partition exceed %d bytes",
          MAX_AUTOMATIC_BYTES);
    }
  }
}
