package io.wharf.coordinator.view;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Finds the groups of a base that have one value in a key, so that a dashboard's filter need not
 * test the others. A key is indexed at its first use. Thread-safe.
 */
final class BaseIndex {
  /** Testing fewer groups takes no longer than a lookup. */
  private static final int MIN_GROUP_COUNT = 128;

  /** An index of more values would take as much heap as their groups. */
  private static final int MIN_GROUPS_PER_VALUE = 8;

  final GroupStates states;

  /** For each batch, its rows by value. The list is empty if the key has too many values. */
  private final Map<Integer, List<Map<Value, int[]>>> rowsByKeyIndex = new ConcurrentHashMap<>(2);

  BaseIndex(GroupStates states) {
    this.states = states;
  }

  /** Returns the groups whose key {@code keyIndex} is {@code value}, and possibly others. */
  GroupStates selectGroups(int keyIndex, Value value) {
    List<Map<Value, int[]>> indexes =
        states.groupCount() < MIN_GROUP_COUNT
            ? List.of()
            : rowsByKeyIndex.computeIfAbsent(keyIndex, this::indexKey);
    if (indexes.isEmpty()) {
      return states;
    }
    List<Batch> batches = new ArrayList<>(indexes.size());
    int groupCount = 0;
    for (int index = 0; index < indexes.size(); index++) {
      int[] rows = indexes.get(index).get(value);
      if (rows != null) {
        batches.add(Batches.gather(states.batches().get(index), rows, 0, rows.length));
        groupCount += rows.length;
      }
    }
    return new GroupStates(batches, groupCount, /* rowCount= */ 0, /* retainedBytes= */ 0);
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
    return valueCount * MIN_GROUPS_PER_VALUE > states.groupCount() ? List.of() : indexes;
  }
}
