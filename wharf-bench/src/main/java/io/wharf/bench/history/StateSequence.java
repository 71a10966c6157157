package io.wharf.bench.history;

import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.Violation.Promise;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The states through which one writer takes its rows, each as the row that a query must return.
 * Thread-safe.
 *
 * <p>Invariant: a read returns a state that was not refused, and none older than a state that was
 * acknowledged or read before that read was sent.
 */
final class StateSequence {
  private final String name;
  private final List<List<String>> states = new ArrayList<>();
  private final BitSet refusedIndexes = new BitSet();
  private final BitSet readIndexes = new BitSet();
  private int minIndex;

  StateSequence(String name, List<String> initialState) {
    this.name = name;
    states.add(initialState);
  }

  /** Call it before the write that leads to {@code state} is sent. */
  synchronized void beginWrite(List<String> state) {
    states.add(state);
  }

  /** No write may follow one whose {@code outcome} is unknown. */
  synchronized void endWrite(Outcome outcome) {
    switch (outcome) {
      case SUCCEEDED -> minIndex = states.size() - 1;
      case FAILED -> refusedIndexes.set(states.size() - 1);
      case UNKNOWN -> {}
    }
  }

  /** Returns the index of the oldest state that a read may return if it is sent now. */
  synchronized int getMinIndex() {
    return minIndex;
  }

  /** {@code minIndexAtSend} is the result of {@link #getMinIndex} before {@code query} was sent. */
  synchronized List<Violation> checkRead(String query, int minIndexAtSend, List<String> state) {
    int index = states.subList(minIndexAtSend, states.size()).indexOf(state);
    if (index >= 0) {
      readIndexes.set(minIndexAtSend + index);
      minIndex = Math.max(minIndex, minIndexAtSend + index);
      return List.of();
    }
    int staleIndex = states.lastIndexOf(state);
    return List.of(
        new Violation(
            staleIndex < 0 ? Promise.P3 : Promise.P1,
            "%s returned %s for %s, which is %s; expected state %d, %s, or a later one"
                .formatted(
                    query,
                    state,
                    name,
                    staleIndex < 0 ? "none of its states" : "its state " + staleIndex,
                    minIndexAtSend,
                    states.get(minIndexAtSend))));
  }

  synchronized List<Violation> checkRefusedWrites() {
    return refusedIndexes.stream()
        .filter(readIndexes::get)
        .mapToObj(
            index ->
                new Violation(
                    Promise.P2, "the refused write %d of %s was read".formatted(index, name)))
        .toList();
  }
}
