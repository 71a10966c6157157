package io.wharf.bench.history;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A call that read some lists and then appended {@code writeId} to some. Its reads count even if it
 * failed later.
 *
 * @param version of an explicit-version read
 */
record ListOperation(
    Call call,
    Map<ListKey, List<Integer>> reads,
    int writeId,
    Set<ListKey> appendedKeys,
    OptionalLong version) {
  record ListKey(ListTable table, int value) {
    @Override
    public String toString() {
      return table + "[" + value + "]";
    }
  }

  @Override
  public String toString() {
    return call
        + (appendedKeys.isEmpty() ? "" : ", appending " + writeId + " to " + appendedKeys)
        + (reads.isEmpty() || reads.size() > 30
            ? ""
            : reads.entrySet().stream()
                .map(read -> read.getKey() + "=" + read.getValue().size())
                .collect(Collectors.joining(" ", ", reading lengths ", "")));
  }
}
