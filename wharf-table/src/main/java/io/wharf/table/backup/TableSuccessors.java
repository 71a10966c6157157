package io.wharf.table.backup;

import static io.wharf.table.ErasureActivity.DROPPED_TABLES_ID;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.table.DomainIndex;
import io.wharf.table.ErasureActivity.LastEvents;
import io.wharf.table.ErasureRetention;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The tables that may have replaced {@code table} between the snapshots {@code saved} and {@code
 * newer}. A rebuilt table has a new id and nothing records its origin, so this is a superset.
 *
 * <p>A table that has the name of one in {@code saved} continues that one. Any other new table may
 * continue each table that has lost its name.
 */
record TableSuccessors(TableDefinition table, Snapshot saved, Snapshot newer) {
  /** Returns the live successors that have an erase key. */
  List<TableDefinition> listLiveTables() {
    return newer.getTables().stream()
        .map(TableState::getDefinition)
        .filter(other -> TableKind.of(other) == TableKind.USER)
        .filter(other -> TableKeys.findEraseKey(other) != null && isCandidate(other.id()))
        .filter(
            other ->
                hasSameName(other, table)
                    || (other.schemaName().equals(table.schemaName())
                        && hasErasedUnderName(other.id()))
                    || (!hasName(saved, other) && mayHaveRowsOfTable(other)))
        .toList();
  }

  /** Returns whether a successor has been dropped with the tombstones of later erasures. */
  boolean hasDroppedErasures() {
    if (getEvents(DROPPED_TABLES_ID).erasureSequence() <= saved.getSequence()) {
      return false;
    }
    // A table under the same name has taken over the erasures, unless their owner discarded them.
    return (!hasKeptName(table.id())
            && (!hasName(newer, table) || ErasureRetention.mayOmitDroppedTables(newer)))
        || newer.getErasures().keySet().stream()
            .anyMatch(
                id -> newer.findTable(id) == null && isCandidate(id) && hasErasedUnderName(id));
  }

  /**
   * Returns whether a row of {@code table} may have got another erase key where its row id is
   * unknown: in a successor, or in the table itself if that has been dropped.
   */
  boolean hasUntrackedReassignments() {
    return !hasKeptName(table.id())
        && Stream.concat(
                Stream.of(DROPPED_TABLES_ID), listLiveTables().stream().map(TableDefinition::id))
            .anyMatch(id -> getEvents(id).reassignmentSequence() > saved.getSequence());
  }

  /**
   * Returns whether {@code table}, which has been dropped, or a dropped successor may have joined a
   * domain that has erasures. A member of a domain without tombstones gets no batch.
   */
  boolean mayHaveJoinedDomain() {
    DomainIndex later = new DomainIndex(newer);
    return !hasName(newer, table)
        && later.listDomains().stream()
            .filter(domain -> later.countTombstones(TableKeys.listTombstoneSets(domain)) > 0)
            .anyMatch(
                domain ->
                    new DomainIndex(saved).countTombstones(List.of(TableKeys.getOwnSet(domain)))
                            == 0
                        || hasDroppedNewMember(domain.id()));
  }

  boolean hasLaterErasures(long tableId) {
    return countErasedKeys(newer, tableId) > countErasedKeys(saved, tableId);
  }

  /** A domain reserves the names of its dropped members. */
  private boolean hasDroppedNewMember(long domainId) {
    List<Name> savedNames =
        Stream.concat(
                saved.getErasureGuard(domainId).reservedNames().stream(),
                new DomainIndex(saved).listMembers(domainId).stream().map(Name::of))
            .toList();
    return !savedNames.containsAll(newer.getErasureGuard(domainId).reservedNames());
  }

  /** {@code other} has an erase key, and a name that no table of the backup has. */
  private boolean mayHaveRowsOfTable(TableDefinition other) {
    boolean hasOwnErasures = getEvents(other.id()).erasureSequence() > saved.getSequence();
    if (hasKeptName(table.id())) {
      return hasOwnErasures && hasSameSecret(other, table);
    }
    if (hasName(newer, table)) {
      return hasOwnErasures
          && (hasSameSecret(other, table)
              || table.findField(requireNonNull(TableKeys.findEraseKey(other)).name()) != null);
    }
    return hasOwnErasures || (EraseDomains.isMember(other) && saved.findTable(other.id()) == null);
  }

  private LastEvents getEvents(long tableId) {
    return newer.getErasureActivity().getEvents(tableId);
  }

  private static boolean hasSameSecret(TableDefinition left, TableDefinition right) {
    return Objects.equals(
        left.properties().get(TableKeys.ERASE_SECRET),
        right.properties().get(TableKeys.ERASE_SECRET));
  }

  private boolean isCandidate(long tableId) {
    return tableId != table.id() && !hasKeptName(tableId);
  }

  private boolean hasKeptName(long tableId) {
    TableState before = saved.findTable(tableId);
    TableState after = newer.findTable(tableId);
    return before != null
        && after != null
        && hasSameName(before.getDefinition(), after.getDefinition());
  }

  private boolean hasErasedUnderName(long tableId) {
    return hasLaterErasures(tableId)
        && newer.getErasures(tableId).stream()
            .anyMatch(batch -> batch.tableName().equals(table.name()));
  }

  private static boolean hasName(Snapshot snapshot, TableDefinition named) {
    return snapshot.findTable(named.schemaName(), named.name()) != null;
  }

  private static boolean hasSameName(TableDefinition left, TableDefinition right) {
    return left.schemaName().equals(right.schemaName()) && left.name().equals(right.name());
  }

  private static long countErasedKeys(Snapshot snapshot, long tableId) {
    return snapshot.getErasures(tableId).stream().mapToLong(ErasureBatch::keyCount).sum();
  }
}
