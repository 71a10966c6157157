package io.wharf.bench.history;

import io.wharf.bench.history.ListOperation.ListKey;
import io.wharf.bench.history.Violation.Promise;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads lists of any tables in one query, and checks that the rows of each agree. */
final class ListReader {
  private static final int MAX_ENUMERATED_KEY_COUNT = 100;

  private ListReader() {}

  /** {@code tableSuffix} is empty or an AS OF clause. */
  static Map<ListKey, List<Integer>> readLists(
      RecordingSession session,
      Collection<ListKey> keys,
      String tableSuffix,
      Consumer<Violation> violations)
      throws SQLException {
    String sql =
        keys.stream()
            .collect(Collectors.groupingBy(ListKey::table, TreeMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .map(entry -> entry.getKey().formatRead(formatPredicate(entry.getValue())))
            .collect(Collectors.joining(" UNION ALL "));
    return decodeLists(keys, session.query(sql.formatted(tableSuffix)), violations);
  }

  static Map<ListKey, List<Integer>> decodeLists(
      Collection<ListKey> keys, List<List<String>> rows, Consumer<Violation> violations) {
    Map<ListKey, List<Integer>> lists = new HashMap<>();
    for (List<String> row : rows) {
      ListKey key = new ListKey(ListTable.valueOf(row.get(0)), Integer.parseInt(row.get(1)));
      int[] ids =
          Arrays.stream(row.get(2).split(" "))
              .filter(id -> !id.isEmpty())
              .mapToInt(Integer::parseInt)
              .toArray();
      List<String> expectedSums = key.table().getExpectedSums(ids);
      if (lists.put(key, new IntImmutableList(ids)) != null
          || !row.subList(3, row.size()).equals(expectedSums)) {
        Promise promise =
            key.table() == ListTable.ENTRIES
                ? Promise.P4
                : Long.parseLong(row.get(3)) > key.table().rowsPerKey ? Promise.P8 : Promise.P3;
        violations.accept(
            new Violation(
                promise,
                "the rows of "
                    + key
                    + " disagree: expected one group with sums "
                    + expectedSums
                    + ", got "
                    + row));
      }
    }
    for (ListKey key : keys) {
      if (lists.putIfAbsent(key, List.of()) == null && !key.table().startsWithoutRows()) {
        violations.accept(new Violation(Promise.P6, key + " has no rows"));
      }
    }
    return lists;
  }

  private static String formatPredicate(List<ListKey> keys) {
    return keys.size() > MAX_ENUMERATED_KEY_COUNT
        ? "true"
        : "list_key IN ("
            + keys.stream()
                .map(key -> Integer.toString(key.value()))
                .collect(Collectors.joining(", "))
            + ")";
  }
}
