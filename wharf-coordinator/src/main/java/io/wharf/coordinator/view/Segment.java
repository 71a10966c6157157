package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.result.GroupStates;
import io.wharf.sql.collection.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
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

  long getRetainedBytes() {
    return index == null ? 0 : index.states.retainedBytes();
  }

  boolean covers(long snapshotSequence) {
    return index != null && sequence <= snapshotSequence;
  }

  /**
   * Returns what {@code selector} takes from the base, and the deltas up to {@code endSequence}, or
   * null if one is missing.
   */
  @Nullable List<StateDelta> listParts(
      long endSequence, Function<BaseIndex, GroupStates> selector, Consumer<Change> waiter) {
    List<StateDelta> deltas = index == null ? null : listDeltas(sequence, endSequence, waiter);
    return deltas == null
        ? null
        : Lists.concatenate(
            List.of(StateDelta.ofBase(selector.apply(requireNonNull(index)))), deltas);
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
