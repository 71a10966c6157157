package io.wharf.tests.sequences;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The expected customer of each row of one table, in each of its versions. */
final class RowHistory {
  /**
   * @param columnName the column that holds the customers
   * @param replacementCount how often that column had been replaced
   */
  record Version(long sequence, Map<Long, Long> rows, String columnName, int replacementCount) {}

  final List<Version> versions = new ArrayList<>();
  final Set<Long> erasedKeys = new HashSet<>();

  /** The present customers by row id. */
  final Map<Long, Long> rows = new TreeMap<>();

  /** Throws a {@link Violation} unless {@code actual} may be read from version {@code index}. */
  void checkPastRows(int index, Map<Long, Long> actual) {
    for (long id : listIds(actual)) {
      checkRow(id, actual, listPastValues(index, id));
    }
  }

  /** Checks the result of a REVERT of the commit that created version {@code index}. */
  void checkRevertedRows(int index, Map<Long, Long> actual) {
    List<Version> later = versions.subList(index, versions.size());
    for (long id : listIds(actual)) {
      Long written = later.getFirst().rows().get(id);
      Set<@Nullable Long> allowed = new HashSet<>();
      boolean isWritten = !Objects.equals(written, versions.get(index - 1).rows().get(id));
      boolean isChangedLater =
          later.stream().anyMatch(version -> !Objects.equals(written, version.rows().get(id)));
      if (isWritten && (rows.containsKey(id) || !isChangedLater)) {
        allowed.addAll(listPastValues(index - 1, id));
      }
      // REVERT skips a live row that any later statement has rewritten.
      if (!isWritten || isChangedLater || (written != null && later.size() > 1)) {
        allowed.add(rows.get(id));
      }
      checkRow(id, actual, allowed);
    }
  }

  void checkPresentRows(Map<Long, Long> actual) {
    for (long id : listIds(actual)) {
      Set<@Nullable Long> allowed = new HashSet<>();
      allowed.add(rows.get(id));
      checkRow(id, actual, allowed);
    }
  }

  /** Returns the customers that the row may have in version {@code index}; null if it is absent. */
  private Set<@Nullable Long> listPastValues(int index, long id) {
    Version version = versions.get(index);
    Long customer = version.rows().get(id);
    boolean wasErased =
        versions.subList(index, versions.size()).stream()
            .anyMatch(later -> erasedKeys.contains(later.rows().get(id)));
    boolean isHidden = wasErased && !Objects.equals(customer, rows.get(id));
    // No change of a column is recorded once another has replaced it.
    boolean precedesKey = version.replacementCount() < versions.getLast().replacementCount();
    Set<@Nullable Long> values = new HashSet<>();
    values.add(isHidden ? null : customer);
    if (precedesKey && !erasedKeys.contains(customer)) {
      values.add(customer);
    }
    return values;
  }

  private Set<Long> listIds(Map<Long, Long> actual) {
    Set<Long> ids =
        versions.stream()
            .flatMap(version -> version.rows().keySet().stream())
            .collect(Collectors.toCollection(HashSet::new));
    ids.addAll(actual.keySet());
    ids.addAll(rows.keySet());
    return ids;
  }

  private void checkRow(long id, Map<Long, Long> actual, Set<@Nullable Long> allowed) {
    Long customer = actual.get(id);
    if (!allowed.contains(customer)) {
      throw new Violation(
          customer == null
              ? Violation.Kind.MISSING_ROW
              : erasedKeys.contains(customer)
                  ? Violation.Kind.ERASED_KEY
                  : Violation.Kind.UNEXPECTED_ROW,
          "row %d has customer %s, expected one of %s".formatted(id, customer, allowed));
    }
  }
}
