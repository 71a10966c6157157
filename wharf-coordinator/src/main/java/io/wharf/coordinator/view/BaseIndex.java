package io.wharf.coordinator.view;

import io.wharf.exec.result.GroupStates;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of a base that have one value in a key, so that a dashboard's filter need not
 * test the others. A key is indexed at its first use. It also caches those groups in the newest
 * snapshot that a query has read, so that the next query need not add the same deltas. Thread-safe.
 *
 * <p>Invariant: it belongs to one partition of one view. It retains no constant of a query that the
 * base lacks.
 */
final class BaseIndex {
  /** An index of more values would take as much heap as their groups. */
  private static final int MIN_GROUPS_PER_VALUE = 8;

  /** The groups that satisfy a filter from the snapshot {@code sequence} until the next change. */
  record Selection(long sequence, GroupStates states) {}

  private static final int[] NO_ROWS = {};

  final GroupStates states;

  private final Map<KeyFilter, Selection> selections = new ConcurrentHashMap<>(2);

  /** For each batch, its rows by value. The list is empty if the key has too many values. */
  private final Map<Integer, List<Map<Value, int[]>>> rowsByKeyIndex = new ConcurrentHashMap<>(2);

  BaseIndex(GroupStates states) {
    this.states = states;
  }

  /** Returns the index of a later base, with the keys that queries have used in this one. */
  BaseIndex createSuccessor(GroupStates base) {
    BaseIndex successor = new BaseIndex(base);
    rowsByKeyIndex.keySet().forEach(successor::getIndexes);
    return successor;
  }

  /**
   * Returns {@code filter} if its key is worth an index, and otherwise the filter of all groups.
   */
  KeyFilter relaxFilter(KeyFilter filter) {
    return FastPath.VIEW_KEY_INDEX.recordUseIf(
            !filter.equals(KeyFilter.ALL) && !getIndexes(filter.keyIndex()).isEmpty())
        ? filter
        : KeyFilter.ALL;
  }

  /** {@code filter} is a result of {@link #relaxFilter}. */
  GroupStates selectGroups(KeyFilter filter) {
    return filter.equals(KeyFilter.ALL)
        ? states
        : KeyFilter.gatherGroups(
            states,
            index ->
                getIndexes(filter.keyIndex()).get(index).getOrDefault(filter.value(), NO_ROWS));
  }

  @Nullable Selection findSelection(KeyFilter filter) {
    return selections.get(filter);
  }

  void offerSelection(KeyFilter filter, Selection selection) {
    if (filter.equals(KeyFilter.ALL)
        || getIndexes(filter.keyIndex()).stream()
            .anyMatch(rows -> rows.containsKey(filter.value()))) {
      selections.merge(
          filter, selection, BinaryOperator.maxBy(Comparator.comparingLong(Selection::sequence)));
    }
  }

  long getSelectionBytes() {
    return selections.values().stream()
        .mapToLong(selection -> selection.states.retainedBytes())
        .sum();
  }

  void clearSelections() {
    selections.clear();
  }

  private List<Map<Value, int[]>> getIndexes(int keyIndex) {
    return !FastPath.VIEW_KEY_INDEX.admits(states.groupCount())
        ? List.of()
        : rowsByKeyIndex.computeIfAbsent(keyIndex, this::indexKey);
  }

  private List<Map<Value, int[]>> indexKey(int keyIndex) {
    List<Map<Value, int[]>> indexes = new ArrayList<>();
    int valueCount = 0;
    for (Batch batch : states.batches()) {
      Map<Value, IntStream.Builder> builders = new HashMap<>();
      for (int row = 0; row < batch.rowCount(); row++) {
        builders
            .computeIfAbsent(batch.getColumn(keyIndex).getValue(row), _ -> IntStream.builder())
            .add(row);
      }
      valueCount += builders.size();
      Map<Value, int[]> rowsByValue = HashMap.newHashMap(builders.size());
      builders.forEach((value, rows) -> rowsByValue.put(value, rows.build().toArray()));
      indexes.add(rowsByValue);
    }
    return valueCount * FastPath.VIEW_KEY_INDEX.scaleLimit(MIN_GROUPS_PER_VALUE)
            > states.groupCount()
        ? List.of()
        : indexes;
  }
}
