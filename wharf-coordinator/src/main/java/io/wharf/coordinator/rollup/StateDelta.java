package io.wharf.coordinator.rollup;

import io.wharf.exec.result.GroupStates;
import java.util.function.UnaryOperator;

/** The states of the rows that a write removes from one partition, and of those that it adds. */
record StateDelta(GroupStates removed, GroupStates added) {
  StateDelta mapStates(UnaryOperator<GroupStates> mapper) {
    return new StateDelta(mapper.apply(removed), mapper.apply(added));
  }

  long getRetainedBytes() {
    return removed.retainedBytes() + added.retainedBytes();
  }
}
