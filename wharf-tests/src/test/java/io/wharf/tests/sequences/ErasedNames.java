package io.wharf.tests.sequences;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The erasure invariant for names: after {@code ERASE FROM n} commits, no table that is committed
 * under the name n has the key. A rename extends that to the table's new name.
 *
 * <p>A name is exempt only if it is vacant when the erasures are passed on: when another table takes
 * one of their names, or when the transaction that drops their table repeats them on another one.
 */
final class ErasedNames {
  /** No table under one of {@code names} may have {@code key}, which {@code table} has erased. */
  private record Erasure(long key, TableModel table, Set<String> names) {}

  private record Repetition(TableModel source, TableModel target) {}

  private final Set<Erasure> erasures = new LinkedHashSet<>();
  private final List<Repetition> uncommittedRepetitions = new ArrayList<>();

  void recordErasure(long key, TableModel table, String name) {
    erasures.add(new Erasure(key, table, Set.of(name)));
  }

  void recordRepetition(TableModel source, TableModel target) {
    uncommittedRepetitions.add(new Repetition(source, target));
  }

  /** Erases the keys from the {@code tables} that a commit leaves under erased names. */
  void applyCommit(Map<String, TableModel> tables) {
    List<Erasure> previous = List.copyOf(erasures);
    erasures.clear();
    for (Erasure erasure : previous) {
      boolean isDropped = !tables.containsValue(erasure.table());
      Set<String> names = new HashSet<>(erasure.names());
      List<Erasure> successors = new ArrayList<>();
      List<Erasure> repetitions = new ArrayList<>();
      tables.forEach(
          (name, table) -> {
            if (table.equals(erasure.table())) {
              names.add(name);
            } else if (erasure.names().contains(name)) {
              successors.add(new Erasure(erasure.key(), table, Set.of(name)));
            } else if (isDropped && uncommittedRepetitions.contains(new Repetition(erasure.table(), table))) {
              repetitions.add(new Erasure(erasure.key(), table, Set.of(name)));
            }
          });
      List<Erasure> transferred = successors.isEmpty() ? repetitions : successors;
      transferred.forEach(successor -> successor.table().eraseKeys(Set.of(successor.key())));
      erasures.addAll(transferred.isEmpty() ? List.of(new Erasure(erasure.key(), erasure.table(), names)) : transferred);
    }
    uncommittedRepetitions.clear();
  }
}
