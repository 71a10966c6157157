package io.wharf.bench.history;

import static java.util.Objects.requireNonNull;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.ListOperation.ListKey;
import io.wharf.bench.history.Violation.Promise;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether a history of list appends is strictly serializable. Write ids are unique, so a
 * list's longest read is the order of its writes, and no search is needed (the method of Kingsbury
 * and Alvaro's Elle). The history must end with a read of every list.
 */
final class ListChecker {
  private final List<ListOperation> operations;
  private final Map<Integer, Integer> operationIndexesByWriteId = new HashMap<>();
  private final Map<ListKey, List<Integer>> longestLists = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();

  private ListChecker(Collection<ListOperation> history) {
    operations =
        history.stream()
            .sorted(Comparator.comparingLong(operation -> operation.call().completedNanos()))
            .toList();
    for (int index = 0; index < operations.size(); index++) {
      ListOperation operation = operations.get(index);
      if (!operation.appendedKeys().isEmpty()) {
        operationIndexesByWriteId.put(operation.writeId(), index);
      }
      operation
          .reads()
          .forEach(
              (key, ids) ->
                  longestLists.merge(
                      key, ids, (left, right) -> left.size() >= right.size() ? left : right));
    }
  }

  static List<Violation> check(Collection<ListOperation> history) {
    ListChecker checker = new ListChecker(history);
    checker.checkElements();
    checker.checkReadsArePrefixes();
    checker.checkWritesAreComplete();
    checker.checkVersions();
    if (checker.violations.isEmpty()) {
      checker.checkFreshness();
      checker.checkSerialOrder();
    }
    return checker.violations;
  }

  private void checkElements() {
    longestLists.forEach(
        (key, ids) -> {
          Set<Integer> seenIds = new HashSet<>();
          for (int id : ids) {
            Integer writerIndex = operationIndexesByWriteId.get(id);
            if (writerIndex == null || !operations.get(writerIndex).appendedKeys().contains(key)) {
              report(Promise.P3, key + " holds " + id + ", which nobody appended to it");
            } else if (!seenIds.add(id)) {
              report(Promise.P2, key + " holds a write twice: " + operations.get(writerIndex));
            } else if (operations.get(writerIndex).call().outcome() == Outcome.FAILED) {
              report(Promise.P2, key + " holds a refused write: " + operations.get(writerIndex));
            }
          }
        });
  }

  private void checkReadsArePrefixes() {
    for (ListOperation operation : operations) {
      operation
          .reads()
          .forEach(
              (key, ids) -> {
                if (!getLongestList(key).subList(0, ids.size()).equals(ids)) {
                  report(
                      Promise.P4,
                      key + " was both " + ids + " and " + getLongestList(key) + ": " + operation);
                }
              });
    }
  }

  private void checkWritesAreComplete() {
    for (ListOperation operation : operations) {
      List<ListKey> missingKeys =
          operation.appendedKeys().stream()
              .filter(key -> !getLongestList(key).contains(operation.writeId()))
              .toList();
      if (!missingKeys.isEmpty() && operation.call().hasSucceeded()) {
        report(Promise.P1, missingKeys + " lost an acknowledged write: " + operation);
      } else if (!missingKeys.isEmpty() && missingKeys.size() < operation.appendedKeys().size()) {
        report(Promise.P2, "only " + missingKeys + " lack a write: " + operation);
      }
    }
  }

  /** A version always has the same content, and a later version has at least that content. */
  private void checkVersions() {
    Map<ListKey, ListOperation> previousReaders = new HashMap<>();
    operations.stream()
        .filter(operation -> operation.version().isPresent())
        .sorted(Comparator.comparingLong(operation -> operation.version().orElseThrow()))
        .forEach(
            operation ->
                operation
                    .reads()
                    .forEach(
                        (key, ids) -> {
                          ListOperation previous = previousReaders.put(key, operation);
                          if (previous != null) {
                            int growth =
                                ids.size() - requireNonNull(previous.reads().get(key)).size();
                            if (growth < 0
                                || (growth > 0 && previous.version().equals(operation.version()))) {
                              report(
                                  Promise.P3,
                                  key
                                      + " differs between "
                                      + previous.version()
                                      + " ("
                                      + previous
                                      + ") and "
                                      + operation.version()
                                      + " ("
                                      + operation
                                      + ")");
                            }
                          }
                        }));
  }

  /** The serial order implies this, but a direct check names every stale read. */
  private void checkFreshness() {
    for (ListOperation operation : operations) {
      if (operation.call().category() != Category.STALE_READ) {
        operation
            .reads()
            .forEach(
                (key, ids) ->
                    getLongestList(key).stream()
                        .skip(ids.size())
                        .map(id -> operations.get(getWriterIndex(id)))
                        .filter(
                            writer ->
                                writer.call().hasSucceeded()
                                    && writer.call().completedNanos()
                                        < operation.call().sentNanos())
                        .findFirst()
                        .ifPresent(writer -> report(Promise.P1, operation + " missed " + writer)));
      }
    }
  }

  /**
   * Node {@code i} is operation {@code i}, and node {@code count + i} is the instant of its
   * completion.
   */
  private void checkSerialOrder() {
    int count = operations.size();
    DependencyGraph graph = new DependencyGraph(2 * count);
    for (List<Integer> ids : longestLists.values()) {
      for (int index = 1; index < ids.size(); index++) {
        graph.addEdge(getWriterIndex(ids.get(index - 1)), getWriterIndex(ids.get(index)));
      }
    }
    NavigableMap<Long, Integer> instantsByNanos = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      Call call = operations.get(index).call();
      addReadEdges(graph, index);
      Map.Entry<Long, Integer> earlierInstant = instantsByNanos.lowerEntry(call.sentNanos());
      if (earlierInstant != null && call.category() != Category.STALE_READ) {
        graph.addEdge(earlierInstant.getValue(), index);
      }
      if (call.outcome() != Outcome.UNKNOWN) {
        graph.addEdge(index, count + index);
      }
      if (index > 0) {
        graph.addEdge(count + index - 1, count + index);
      }
      instantsByNanos.put(call.completedNanos(), count + index);
    }
    IntList cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      report(
          Promise.P4,
          cycle
              .intStream()
              .filter(node -> node < count)
              .mapToObj(node -> operations.get(node).toString())
              .collect(
                  Collectors.joining(
                      "\n  before ",
                      "no serial order exists, because\n  ",
                      "\n  before the first")));
    }
  }

  /** A read follows the last write that it saw, and precedes the next one. */
  private void addReadEdges(DependencyGraph graph, int readerIndex) {
    operations
        .get(readerIndex)
        .reads()
        .forEach(
            (key, ids) -> {
              if (!ids.isEmpty()) {
                graph.addEdge(getWriterIndex(ids.getLast()), readerIndex);
              }
              List<Integer> allIds = getLongestList(key);
              if (ids.size() < allIds.size()) {
                graph.addEdge(readerIndex, getWriterIndex(allIds.get(ids.size())));
              }
            });
  }

  private List<Integer> getLongestList(ListKey key) {
    return longestLists.getOrDefault(key, List.of());
  }

  private int getWriterIndex(int writeId) {
    return requireNonNull(operationIndexesByWriteId.get(writeId));
  }

  private void report(Promise promise, String description) {
    violations.add(new Violation(promise, description));
  }
}
