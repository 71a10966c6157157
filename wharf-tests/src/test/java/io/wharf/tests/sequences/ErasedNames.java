package io.wharf.tests.sequences;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The erasure invariant for names: after {@code ERASE FROM n} commits, no table that is committed
 * under the name n has the key. A rename extends that to the table's new name.
 *
 * <p>The names pass with the erasures: to the table that takes one of them, or else to those on
 * which the transaction that drops their table repeats them. A live table that lost the name in an
 * earlier transaction is not replaced, so it passes on only that name.
 */
final class ErasedNames {
  /** No table under one of {@code names} may have {@code key}, which {@code table} has erased. */
  private record Erasure(long key, TableModel table, Set<String> names) {}

  private record Repetition(TableModel source, TableModel target) {}

  private final Set<Erasure> erasures = new LinkedHashSet<>();
  private final List<Repetition> uncommittedRepetitions = new ArrayList<>();

  /** For each erased table, the names that it had lost by the last commit. */
  private final Map<TableModel, Set<String>> lostNames = new HashMap<>();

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
      // A table's erasures are passed on together, so they share their names.
      Set<String> names = new HashSet<>();
      previous.stream()
          .filter(other -> other.table().equals(erasure.table()))
          .forEach(other -> names.addAll(other.names()));
      List<TableModel> successors = new ArrayList<>();
      List<TableModel> heirs = new ArrayList<>();
      tables.forEach(
          (name, table) -> {
            if (table.equals(erasure.table())) {
              return;
            }
            if (!isDropped && lostNames.getOrDefault(erasure.table(), Set.of()).contains(name)) {
              table.eraseKeys(Set.of(erasure.key()));
              erasures.add(new Erasure(erasure.key(), table, Set.of(name)));
            } else if (names.contains(name)) {
              successors.add(table);
            } else if (isDropped
                && uncommittedRepetitions.contains(new Repetition(erasure.table(), table))) {
              heirs.add(table);
            }
          });
      List<TableModel> holders =
          !successors.isEmpty() ? successors : !heirs.isEmpty() ? heirs : List.of(erasure.table());
      for (TableModel holder : holders) {
        holder.eraseKeys(Set.of(erasure.key()));
        Set<String> holderNames = new HashSet<>(names);
        tables.forEach(
            (name, table) -> {
              if (table.equals(holder)) {
                holderNames.add(name);
              } else {
                holderNames.remove(name);
              }
            });
        erasures.add(new Erasure(erasure.key(), holder, holderNames));
      }
    }
    uncommittedRepetitions.clear();
    lostNames.clear();
    for (Erasure erasure : erasures) {
      erasure.names().stream()
          .filter(name -> !tables.containsKey(name))
          .forEach(lostNames.computeIfAbsent(erasure.table(), _ -> new HashSet<>())::add);
    }
  }
}
