package io.wharf.exec.aggregate;

import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;

/**
 * The state of one aggregate call for every group. It receives only the rows that count: {@link
 * CallInput} has removed NULLs and applied FILTER.
 *
 * <p>Not thread-safe, but after {@link #prepareOutput} and until the next addition, threads may
 * append states and results concurrently.
 */
public interface Accumulator {
  /** Makes room for the groups below {@code groupCount}. A new group is empty. */
  void reserveGroups(int groupCount);

  void addInput(GroupIds groups, Batch arguments);

  /** Merges non-null values that {@link #appendState} produced. */
  void addStates(GroupIds groups, ColumnVector states);

  /** Called after additions and before states or results are read. */
  default void prepareOutput() {}

  /** Appends the group's state, which may be NULL if the group is empty. */
  void appendState(int group, ColumnBuilder output);

  void appendResult(int group, ColumnBuilder output);

  /** Appends the states of {@code groups[start, end)}. */
  default void appendStates(int[] groups, int start, int end, ColumnBuilder output) {
    for (int i = start; i < end; i++) {
      appendState(groups[i], output);
    }
  }

  /** Appends the results of {@code groups[start, end)}. */
  default void appendResults(int[] groups, int start, int end, ColumnBuilder output) {
    for (int i = start; i < end; i++) {
      appendResult(groups[i], output);
    }
  }

  /** Empties every group and keeps the memory, or returns false if that is not supported. */
  default boolean tryClear() {
    return false;
  }

  long getRetainedBytes();
}
