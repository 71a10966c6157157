package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.result.GroupStates;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.view.ChangeKey;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.Clock;
import io.wharf.schema.Field;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The views of a coordinator. It follows the commit log, and appends each commit to the segments of
 * the partitions that it changed. Thread-safe.
 *
 * <p>Invariant: a segment is added only under this object's lock, at the last recorded entry, so it
 * misses no commit.
 */
final class ViewRegistry {
  /** A snapshot is published just before its entry's listeners run. */
  private static final long LISTENER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Each costs a large write two scans of its changed rows. */
  private static final int MAX_AUTOMATIC_VIEW_COUNT = 32;

  /** Starts to compute the deltas of a committed write, and returns one for each view and key. */
  interface DeltaSource {
    BiFunction<View, ChangeKey, CompletableFuture<Optional<StateDelta>>> requestDeltas(
        TrackedTable table, Snapshot snapshot, Map<ChangeKey, List<FileChange>> changes);
  }

  private final Clock clock;
  private final DeltaSource deltas;
  private final Map<Long, TrackedTable> tables = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private CompletableFuture<Void> nextEntry = new CompletableFuture<>();

  /** The state after the last recorded entry; null before {@link #start}. */
  private volatile @Nullable Snapshot snapshot;

  /** Messages from before it may hold purged values. */
  private volatile long purgeSequence;

  ViewRegistry(Clock clock, DeltaSource deltas) {
    this.clock = clock;
    this.deltas = deltas;
  }

  /** Starts at the newest snapshot. {@link #recordEntry} must already be a listener. */
  synchronized void start(Supplier<Snapshot> newestSnapshot) {
    snapshot = newestSnapshot.get();
  }

  synchronized void recordEntry(AppliedEntry entry) {
    Snapshot next = entry.snapshot();
    if (snapshot == null || next.getSequence() <= snapshot.getSequence()) {
      return;
    }
    if (entry.bytes().length == 0 || next.getSequence() != snapshot.getSequence() + 1) {
      listViews().forEach(ViewRegistry::clearSegments);
      List.copyOf(tables.keySet()).forEach(tableId -> retrackTable(tableId, next));
    } else if (!tables.isEmpty()) {
      recordCommits(entry.commits(), next);
    }
    snapshot = next;
    nextEntry.complete(null);
    nextEntry = new CompletableFuture<>();
  }

  Snapshot getSnapshot() {
    return requireNonNull(snapshot);
  }

  /** Runs {@code action} on the last recorded snapshot, and records no entry meanwhile. */
  synchronized <T extends @Nullable Object> T callAtSnapshot(Function<Snapshot, T> action) {
    return action.apply(getSnapshot());
  }

  long getPurgeSequence() {
    return purgeSequence;
  }

  boolean precedesPurge(long sequence) {
    return sequence < purgeSequence;
  }

  List<View> listViews() {
    return tables.values().stream().flatMap(table -> table.views.stream()).toList();
  }

  @Nullable View findView(String digest) {
    return listViews().stream().filter(view -> view.digest.equals(digest)).findFirst().orElse(null);
  }

  @Nullable TrackedTable findTable(long tableId) {
    return tables.get(tableId);
  }

  /** Returns false if the entry {@code sequence} is not recorded within a short time. */
  boolean awaitSequence(long sequence) {
    long deadlineNanos = clock.getNanos() + LISTENER_TIMEOUT_NANOS;
    while (getSnapshot().getSequence() < sequence) {
      CompletableFuture<Void> entry;
      synchronized (this) {
        entry =
            getSnapshot().getSequence() < sequence
                ? nextEntry
                : CompletableFuture.completedFuture(null);
      }
      if (!clock.awaitCompletion(entry, deadlineNanos - clock.getNanos())) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if the table is dropped, or has files that may misstate their partition. */
  @Nullable TrackedTable trackTable(long tableId) {
    TableState state = getSnapshot().findTable(tableId);
    if (state == null || state.hasUntrustedFiles()) {
      return null;
    }
    TrackedTable table = tables.get(tableId);
    if (table == null) {
      table =
          this.<@Nullable TrackedTable>callAtSnapshot(
              current -> {
                TableState latest = current.findTable(tableId);
                return latest == null
                    ? null
                    : tables.computeIfAbsent(
                        tableId,
                        _ -> new TrackedTable(latest, current.getSequence(), clock.getNanos()));
              });
    }
    if (table != null) {
      table.lastUseNanos = clock.getNanos();
    }
    return table;
  }

  /**
   * Returns the view of {@code shape}, which is added if necessary, or null if that is impossible.
   *
   * @param names those of the declarations, or none to keep the present ones
   */
  synchronized @Nullable View addView(ViewShape shape, List<String> names) {
    TrackedTable table = isValid(shape, getSnapshot()) ? trackTable(shape.table().id()) : null;
    if (table == null) {
      return null;
    }
    String digest = SegmentStore.computeDigest(shape, table.partitioning, getSnapshot());
    View view = findView(digest);
    if (view == null) {
      if (names.isEmpty()
          && listViews().stream().filter(other -> !other.isDeclared()).count()
              >= MAX_AUTOMATIC_VIEW_COUNT) {
        return null;
      }
      view = new View(shape, digest, clock.getNanos());
      view.names = names;
      table.views.add(view);
    } else if (!names.isEmpty()) {
      view.names = names;
    }
    return view;
  }

  synchronized void removeView(View view) {
    view.isClosed = true;
    clearSegments(view);
    tables.values().forEach(table -> table.views.remove(view));
  }

  synchronized void removeIdleTables(long maxIdleNanos) {
    tables
        .values()
        .removeIf(
            table ->
                table.views.isEmpty() && clock.getNanos() - table.lastUseNanos >= maxIdleNanos);
  }

  /**
   * Gives segments to those of {@code partitions} that have none. Commits are recorded while {@code
   * source} finds their states in the snapshot that it is given. It may omit partitions.
   */
  void fillPartitions(
      View view,
      Collection<List<Value>> partitions,
      Function<Snapshot, Map<List<Value>, GroupStates>> source) {
    List<List<Value>> started = new ArrayList<>();
    Snapshot start =
        callAtSnapshot(
            current -> {
              for (List<Value> partition : partitions) {
                if (!view.isClosed
                    && !hasUntrustedFiles(current, view.shape.table().id())
                    && view.segments.putIfAbsent(
                            partition, new Segment(current.getSequence(), null, List.of()))
                        == null) {
                  started.add(partition);
                }
              }
              return current;
            });
    Map<List<Value>, GroupStates> bases = new HashMap<>();
    try {
      if (!started.isEmpty()) {
        bases.putAll(source.apply(start));
      }
    } finally {
      for (List<Value> partition : started) {
        view.segments.computeIfPresent(
            partition,
            (_, segment) -> {
              if (segment.findBase() != null || segment.sequence() != start.getSequence()) {
                return segment;
              }
              GroupStates base = bases.get(partition);
              return base == null ? null : Segment.of(segment.sequence(), base, segment.changes());
            });
      }
    }
  }

  /**
   * Removes all that may derive from erased rows. States after an ERASE hold none of its rows, so a
   * segment survives if its base can be moved to the purge.
   */
  void applyPurge(ManagedCache.Purge purge) {
    purgeSequence = Math.max(getSnapshot().getSequence(), purge.sequence());
    for (View view : listViews()) {
      if (view.shape.listTables().stream()
          .allMatch(table -> purge.isUnaffectedTable().test(table.id()))) {
        continue;
      }
      if (getSnapshot().getSequence() < purge.sequence()) {
        clearSegments(view);
      }
      view.segments.forEach(
          (partition, segment) -> {
            if (hasChangeUpTo(segment, purge.sequence())) {
              view.foldChanges(partition, segment, purge.sequence());
            }
          });
      view.segments.values().removeIf(segment -> hasChangeUpTo(segment, purge.sequence()));
      if (view.hasQueryLiterals() && !view.hasOnlyLiveLiterals()) {
        removeView(view);
      }
    }
    synchronized (this) {
      for (long tableId : List.copyOf(tables.keySet())) {
        if (!purge.isUnaffectedTable().test(tableId)) {
          retrackTable(tableId, getSnapshot());
        }
      }
    }
  }

  private static boolean hasChangeUpTo(Segment segment, long sequence) {
    return !segment.changes().isEmpty() && segment.changes().getFirst().sequence() <= sequence;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Any change of the epoch will do.
  private static void clearSegments(View view) {
    view.epoch++;
    view.maxBaseBytes = 0;
    view.segments.clear();
  }

  /** Returns whether each field of {@code shape} exists in {@code state}, with the same type. */
  private static boolean isValid(ViewShape shape, Snapshot state) {
    return shape.listTables().stream()
        .allMatch(
            table -> {
              TableState current = state.findTable(table.id());
              return current != null
                  && table.fields().stream()
                      .allMatch(field -> hasField(current.getDefinition().fields(), field));
            });
  }

  private static boolean hasField(List<Field> fields, Field field) {
    return fields.stream()
        .anyMatch(
            other ->
                other.id() == field.id()
                    ? other.type().equals(field.type())
                        && other.initialDefault().equals(field.initialDefault())
                    : !field.ancestors().isEmpty() && hasField(other.getChildren(), field));
  }

  /** Lists the table's partitions anew, and keeps the views that still apply to it. */
  @GuardedBy("this")
  private void retrackTable(long tableId, Snapshot current) {
    TrackedTable previous = tables.get(tableId);
    if (previous == null) {
      return;
    }
    TableState state = current.findTable(tableId);
    TrackedTable table =
        state == null || previous.views.isEmpty()
            ? null
            : new TrackedTable(state, current.getSequence(), clock.getNanos());
    Map<List<Value>, Partition> partitions = table == null ? null : table.findPartitions();
    for (View view : previous.views) {
      if (table != null
          && partitions != null
          && isValid(view.shape, current)
          && table.partitioning.fields.equals(previous.partitioning.fields)) {
        view.segments.keySet().retainAll(partitions.keySet());
        view.demand.retainPartitions(partitions.keySet());
        table.views.add(view);
      } else {
        removeView(view);
      }
    }
    tables.compute(tableId, (_, _) -> table);
  }

  /** An entry that changes a table's definition and its rows is not applied to its segments. */
  @GuardedBy("this")
  private void recordCommits(List<CommitRecord> commits, Snapshot next) {
    Set<Long> redefinedIds = new HashSet<>();
    Set<Long> changedIds = new HashSet<>();
    Set<Long> unappliedIds = new HashSet<>();
    for (CommitRecord commit : commits) {
      for (Change change : commit.changes()) {
        if (!(change instanceof Change.TableChange tableChange)) {
          continue;
        }
        long tableId = tableChange.tableId();
        // The verification and rewrite of such files can move rows between partitions.
        if (hasUntrustedFiles(getSnapshot(), tableId) || hasUntrustedFiles(next, tableId)) {
          unappliedIds.add(tableId);
        }
        switch (tableChange) {
          case Change.WriteRows write -> {
            changedIds.add(tableId);
            TrackedTable table = tables.get(tableId);
            if (table != null
                && (redefinedIds.contains(tableId)
                    || unappliedIds.contains(tableId)
                    || !recordWrite(table, write, commit, next))) {
              unappliedIds.add(tableId);
            }
          }
          case Change.Truncate _, Change.DropTable _ -> {
            changedIds.add(tableId);
            unappliedIds.add(tableId);
          }
          case Change.AlterTable _ -> redefinedIds.add(tableId);
          case Change.Rewrite _,
              Change.Fold _,
              Change.RecordVerification _,
              Change.ReplaceIndexes _ -> {}
        }
      }
    }
    for (View view : listViews()) {
      long tableId = view.shape.table().id();
      if (unappliedIds.contains(tableId)
          || (redefinedIds.contains(tableId) && changedIds.contains(tableId))
          || view.shape.joins().stream()
              .anyMatch(
                  join ->
                      changedIds.contains(join.table().id())
                          || unappliedIds.contains(join.table().id()))) {
        clearSegments(view);
      }
      if (!(redefinedIds.isEmpty() && unappliedIds.isEmpty()) && !isValid(view.shape, next)) {
        removeView(view);
      }
    }
    redefinedIds.addAll(unappliedIds);
    redefinedIds.forEach(tableId -> retrackTable(tableId, next));
  }

  private static boolean hasUntrustedFiles(Snapshot state, long tableId) {
    TableState table = state.findTable(tableId);
    return table != null && table.hasUntrustedFiles();
  }

  /** Returns false if the partition of a changed file is unknown. */
  @GuardedBy("this")
  private boolean recordWrite(
      TrackedTable table, Change.WriteRows write, CommitRecord commit, Snapshot next) {
    TableState state = next.findTable(write.tableId());
    if (state == null
        || Stream.concat(
                write.addedFiles().stream(),
                write.positionDeletes().keySet().stream()
                    .map(fileId -> requireNonNull(commit.markedFiles().get(fileId))))
            .anyMatch(table.partitioning::isRedacted)) {
      return false;
    }
    if (!table.views.isEmpty() && table.findPartitions() == null) {
      return false;
    }
    for (DataFile file : write.addedFiles()) {
      if (table.addPartition(file)) {
        for (View view : table.views) {
          view.segments.put(
              table.partitioning.getValues(file),
              Segment.of(next.getSequence() - 1, GroupStates.EMPTY, List.of()));
        }
      }
    }
    if (table.views.isEmpty()) {
      return true;
    }
    Map<ChangeKey, List<FileChange>> changes =
        FileChange.splitWrite(
            write, table.partitioning, fileId -> requireNonNull(commit.markedFiles().get(fileId)));
    var finder = deltas.requestDeltas(table, next, changes);
    long nowNanos = clock.getNanos();
    for (View view : table.views) {
      for (ChangeKey key : changes.keySet()) {
        view.segments.computeIfPresent(
            key.partitionValues(),
            (_, segment) ->
                segment.appendChange(
                    new Segment.Change(next.getSequence(), nowNanos, finder.apply(view, key))));
      }
    }
    return true;
  }
}
