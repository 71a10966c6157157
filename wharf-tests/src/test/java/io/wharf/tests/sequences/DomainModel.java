package io.wharf.tests.sequences;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The invariant of a sequence's erase domain: no member has one of its keys, and every table that
 * is committed under the name of a declared member is a member.
 */
final class DomainModel {
  /** The keys that members must lack, and those that they may lack. */
  private final TableModel keys = new TableModel();

  private final Set<String> declaredNames = new HashSet<>();

  /** The names that a possible member has ever had. Their next table may join. */
  private final Set<String> formerNames = new HashSet<>();

  private final Map<String, TableModel> uncommittedDeclarations = new HashMap<>();
  private final Set<TableModel> uncommittedCopies = new HashSet<>();

  void declareMember(String name, TableModel table) {
    table.hasEraseKey = true;
    table.isMember = true;
    table.mayBeMember = true;
    table.erasableKeys.addAll(keys.erasableKeys);
    uncommittedDeclarations.put(name, table);
  }

  /** The table can keep rows with the domain's keys until its transaction commits. */
  void inheritMembership(TableModel table, TableModel source) {
    table.isMember |= source.isMember;
    table.hasEraseKey |= source.isMember;
    table.mayBeMember |= source.mayBeMember;
    if (table.mayBeMember) {
      table.erasableKeys.addAll(keys.erasableKeys);
    }
  }

  /** A table that is given a member's keys is committed only as a member. */
  void recordInsertion(TableModel table, TableModel source) {
    if (source.isMember) {
      uncommittedCopies.add(table);
    }
    table.mayBeMember |= source.mayBeMember;
    allowOmissions(List.of(table));
  }

  void eraseKey(long key, Collection<TableModel> tables) {
    keys.eraseKeys(Set.of(key));
    tables.stream().filter(table -> table.isMember).forEach(table -> table.eraseKeys(Set.of(key)));
    allowOmissions(tables);
  }

  void addErasures(TableModel member, Collection<TableModel> tables) {
    keys.copyErasures(member);
    allowOmissions(tables);
  }

  private void allowOmissions(Collection<TableModel> tables) {
    tables.stream()
        .filter(table -> table.mayBeMember)
        .forEach(table -> table.erasableKeys.addAll(keys.erasableKeys));
  }

  void recordName(String name, TableModel table) {
    if (table.mayBeMember) {
      formerNames.add(name);
    }
  }

  /**
   * A member whose name passes to another table becomes a copy, even if its transaction declared
   * it.
   */
  void recordReplacement(TableModel table) {
    uncommittedDeclarations.values().removeIf(table::equals);
  }

  boolean isFormerName(String name) {
    return formerNames.contains(name);
  }

  void applyCommit(Map<String, TableModel> tables) {
    uncommittedDeclarations.forEach(
        (name, table) -> {
          if (table.equals(tables.get(name))) {
            declaredNames.add(name);
          }
        });
    uncommittedDeclarations.clear();
    uncommittedCopies.stream()
        .filter(tables::containsValue)
        .forEach(table -> table.isMember = true);
    uncommittedCopies.clear();
    tables.forEach(
        (name, table) -> {
          table.isMember |= declaredNames.contains(name);
          table.mayBeMember |= formerNames.contains(name);
          if (table.isMember) {
            table.eraseKeys(keys.erasedKeys);
          }
        });
    allowOmissions(tables.values());
  }
}
