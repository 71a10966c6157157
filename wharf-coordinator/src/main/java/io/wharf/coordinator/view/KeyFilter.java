package io.wharf.coordinator.view;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Selects the groups of a view whose key {@code keyIndex} is {@code value}, or all groups. */
record KeyFilter(int keyIndex, Value value) {
  static final KeyFilter ALL = new KeyFilter(-1, Value.NULL);

  /** The result does not count its rows and bytes. */
  GroupStates selectGroups(GroupStates states) {
    if (equals(ALL) || states.groupCount() == 0) {
      return states;
    }
    return gatherGroups(
        states,
        index -> {
          Batch batch = states.batches().get(index);
          ColumnVector keys = batch.getColumn(keyIndex);
          return IntStream.range(0, batch.rowCount())
              .filter(row -> keys.getValue(row).equals(value))
              .toArray();
        });
  }

  /** {@code rowFinder} returns the selected rows of the batch with an index. */
  static GroupStates gatherGroups(GroupStates states, IntFunction<int[]> rowFinder) {
    List<Batch> batches = new ArrayList<>();
    int groupCount = 0;
    for (int index = 0; index < states.batches().size(); index++) {
      int[] rows = rowFinder.apply(index);
      if (rows.length > 0) {
        batches.add(Batches.gather(states.batches().get(index), rows, 0, rows.length));
        groupCount += rows.length;
      }
    }
    return new GroupStates(batches, groupCount, /* rowCount= */ 0, /* retainedBytes= */ 0);
  }
}
