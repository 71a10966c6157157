package io.wharf.bench.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** A directed graph whose edges say "must be serialized before". */
final class DependencyGraph {
  private final List<IntList> successors;

  DependencyGraph(int nodeCount) {
    successors = Stream.<IntList>generate(IntArrayList::new).limit(nodeCount).toList();
  }

  /** Ignores an edge from a node to itself. */
  void addEdge(int source, int target) {
    if (source != target) {
      successors.get(source).add(target);
    }
  }

  /** Returns the nodes of one cycle in order, or nothing if a serial order exists. */
  IntList findCycle() {
    int[] nextEdgeIndexes = new int[successors.size()];
    BitSet isOnPath = new BitSet();
    IntArrayList path = new IntArrayList();
    for (int root = 0; root < successors.size(); root++) {
      path.add(root);
      while (!path.isEmpty()) {
        int node = path.topInt();
        isOnPath.set(node);
        if (nextEdgeIndexes[node] == successors.get(node).size()) {
          isOnPath.clear(path.popInt());
          continue;
        }
        int target = successors.get(node).getInt(nextEdgeIndexes[node]++);
        if (isOnPath.get(target)) {
          return findShortestCycle(target);
        }
        path.add(target);
      }
    }
    return IntList.of();
  }

  private IntList findShortestCycle(int start) {
    int[] parents = new int[successors.size()];
    Arrays.fill(parents, -1);
    IntList queue = IntArrayList.of(start);
    for (int head = 0; parents[start] < 0; head++) {
      int node = queue.getInt(head);
      for (int target : successors.get(node).toIntArray()) {
        if (parents[target] < 0) {
          parents[target] = node;
          queue.add(target);
        }
      }
    }
    IntList cycle = IntArrayList.of(start);
    for (int node = parents[start]; node != start; node = parents[node]) {
      cycle.add(1, node);
    }
    return cycle;
  }
}
