package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.result.GroupStates;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a view from the snapshot {@code sequence} on. Immutable.
 *
 * <p>Invariant: {@code changes} has each applied commit after {@code sequence} that changed the
 * partition, in order.
 *
 * @param index of the states at {@code sequence}; null while they are being computed
 */
record Segment(long sequence, @Nullable BaseIndex index, List<Change> changes) {
  /** Adding a delta to a selection copies it, so a larger one would delay its query. */
  private static final int MAX_CACHED_GROUP_COUNT = 256;

  static Segment of(long sequence, GroupStates base, List<Change> changes) {
    return new Segment(sequence, new BaseIndex(base), changes);
  }

  @Nullable GroupStates findBase() {
    return index == null ? null : index.states;
  }

  /** {@code delta} completes with an empty value if it could not be computed. */
  record Change(long sequence, long commitNanos, CompletableFuture<Optional<StateDelta>> delta) {}

  Segment appendChange(Change change) {
    return new Segment(sequence, index, Lists.concatenate(changes, List.of(change)));
  }

  /** Returns the heap of the base and of the computed deltas. */
  long getRetainedBytes() {
    long bytes = getBaseBytes();
    for (Change change : changes) {
      bytes += change.delta.getNow(Optional.empty()).map(StateDelta::getRetainedBytes).orElse(0L);
    }
    return bytes;
  }

  long getBaseBytes() {
    return index == null ? 0 : index.states.retainedBytes();
  }

  boolean covers(long snapshotSequence) {
    return index != null && sequence <= snapshotSequence;
  }

  /** Returns the base and the deltas up to {@code endSequence}, or null if one is missing. */
  @Nullable List<StateDelta> listParts(long endSequence, Consumer<Change> waiter) {
    List<StateDelta> deltas = index == null ? null : listDeltas(sequence, endSequence, waiter);
    return deltas == null
        ? null
        : Lists.concatenate(List.of(StateDelta.ofBase(requireNonNull(index).states)), deltas);
  }

  /**
   * Like {@link #listParts}, but it may omit the groups that {@code keyFilter} rejects, and returns
   * the sum of the parts if that is small. Requires {@link #covers}.
   *
   * @param node describes the states
   */
  @Nullable List<StateDelta> selectParts(
      PlanNode.Aggregate node, KeyFilter keyFilter, long endSequence, Consumer<Change> waiter) {
    BaseIndex base = requireNonNull(index);
    KeyFilter filter = base.relaxFilter(keyFilter);
    BaseIndex.Selection known = base.findSelection(filter);
    boolean isCached =
        FastPath.VIEW_SELECTION_CACHE.recordUseIf(known != null && known.sequence() <= endSequence);
    BaseIndex.Selection start =
        known != null && isCached
            ? known
            : new BaseIndex.Selection(sequence, base.selectGroups(filter));
    List<StateDelta> deltas = listDeltas(start.sequence(), endSequence, waiter);
    if (deltas == null) {
      return null;
    }
    List<StateDelta> parts = new ArrayList<>(List.of(StateDelta.ofBase(start.states())));
    for (StateDelta delta : deltas) {
      StateDelta selected =
          new StateDelta(filter.selectGroups(delta.removed()), filter.selectGroups(delta.added()));
      if (selected.getGroupCount() > 0) {
        parts.add(selected);
      }
    }
    if ((deltas.isEmpty() && (isCached || filter.equals(KeyFilter.ALL)))
        || start.states().groupCount() > MAX_CACHED_GROUP_COUNT
        || parts.stream().mapToLong(StateDelta::getGroupCount).sum()
            > GroupMerger.MAX_UNMERGED_GROUP_COUNT
        || !FastPath.VIEW_SELECTION_CACHE.isEnabled()) {
      return parts;
    }
    GroupStates sum =
        parts.size() > 1
            ? StateDelta.sum(node, parts)
            : isCached || filter.equals(KeyFilter.ALL)
                ? start.states()
                : GroupStates.collect(sink -> start.states().batches().forEach(sink::accept));
    if (sum == null) {
      return parts;
    }
    long lastSequence =
        changes.stream()
            .mapToLong(Change::sequence)
            .filter(change -> change <= endSequence)
            .reduce(sequence, Math::max);
    base.offerSelection(filter, new BaseIndex.Selection(lastSequence, sum));
    return List.of(StateDelta.ofBase(sum));
  }

  /**
   * Returns the deltas from one snapshot to another, or null if one is missing.
   *
   * @param waiter may wait for a delta that is being computed
   */
  @Nullable List<StateDelta> listDeltas(
      long startSequence, long endSequence, Consumer<Change> waiter) {
    if (startSequence < sequence || endSequence < startSequence) {
      return null;
    }
    List<StateDelta> deltas = new ArrayList<>();
    for (Change change : changes) {
      if (change.sequence > startSequence && change.sequence <= endSequence) {
        if (!change.delta.isDone()) {
          waiter.accept(change);
        }
        StateDelta delta = change.delta.getNow(Optional.empty()).orElse(null);
        if (delta == null) {
          return null;
        }
        deltas.add(delta);
      }
    }
    return deltas;
  }
}
