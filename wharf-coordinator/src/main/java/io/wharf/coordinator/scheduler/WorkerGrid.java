package io.wharf.coordinator.scheduler;

import io.wharf.rpc.NodeAddress;
import java.util.Collections;
import java.util.List;

/**
 * The roster as about as many rows as columns. A row is a group of the dispatch tree, and a {@link
 * TwoLevelExchange} moves rows along a row and then along a column. So each worker keeps talking to
 * the same few others.
 *
 * @param workers the roster, in the order of the addresses
 */
record WorkerGrid(List<NodeAddress> workers) {

  int getRowCount() {
    return Math.max(1, (int) Math.round(Math.sqrt(workers.size())));
  }

  /** Some rows have one more worker, which is in no column. */
  int getColumnCount() {
    return workers.size() / getRowCount();
  }

  /** Returns the row of {@code node}, or of its neighbor if it is not in the roster. */
  int findRow(NodeAddress node) {
    int index = Collections.binarySearch(workers, node);
    int position = index >= 0 ? index : Math.max(0, ~index - 1);
    return (int) ((long) position * getRowCount() / Math.max(1, workers.size()));
  }

  List<NodeAddress> listRow(int row) {
    return workers.subList(getRowStart(row), getRowStart(row + 1));
  }

  private int getRowStart(int row) {
    return Math.ceilDiv(row * workers.size(), getRowCount());
  }
}
