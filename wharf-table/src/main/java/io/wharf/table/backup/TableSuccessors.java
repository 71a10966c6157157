package io.wharf.table.backup;

import static io.wharf.table.ErasureActivity.DROPPED_TABLES_ID;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.DomainIndex;
import io.wharf.table.ErasureActivity.LastEvents;
import io.wharf.table.Snapshot;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The other tables whose later erasures may concern the rows that {@code table} has in a backup.
 *
 * <p>Its successors are the tables that {@link LineageGraph#findSuccessorNames} reaches. A table
 * that was only derived from it counts too if its name is new, unless {@code table} is unchanged
 * and has no erase key. Where the lineage starts after the backup, every table succeeds one that
 * has lost its name.
 */
final class TableSuccessors {
  private final TableDefinition table;
  private final Snapshot saved;
  private final Snapshot newer;
  private final LineageGraph graph;
  private final boolean hasKeptName;
  private final boolean isUnrecorded;

  /** The names whose erasures and key reassignments count. */
  private final Set<Name> names;

  /** Those of {@link #names} whose domains count. */
  private final Set<Name> memberNames;

  TableSuccessors(TableDefinition table, Snapshot saved, Snapshot newer, LineageGraph graph) {
    this.table = table;
    this.saved = saved;
    this.newer = newer;
    this.graph = graph;
    TableState holder = newer.findTable(table.schemaName(), table.name());
    hasKeptName = holder != null && holder.getDefinition().id() == table.id();
    isUnrecorded = !hasKeptName && !graph.isComplete();
    boolean hasOwnKey = TableKeys.findEraseKey(table) != null && !EraseDomains.isMember(table);
    Set<Name> successorNames =
        isUnrecorded ? graph.getLiveNames() : graph.findSuccessorNames(Name.of(table));
    names = new HashSet<>(successorNames);
    if (hasOwnKey || !hasKeptName) {
      names.addAll(graph.findNewDerivedNames(Name.of(table)));
    }
    // A job derives new members of a domain from the tables that it rebuilds.
    memberNames = hasOwnKey && !hasKeptName ? names : successorNames;
  }

  /**
   * Returns the live tables that may have got tombstones since the backup, except from a domain.
   * Those of a dropped table may have been copied to any of them.
   */
  List<TableDefinition> listErasedTables() {
    boolean hasDroppedErasures = hasDroppedErasures();
    return streamLiveTables(names)
        .filter(
            other ->
                hasDroppedErasures || getEvents(other.id()).erasureSequence() > saved.getSequence())
        .toList();
  }

  /** Returns whether {@code table} or a successor was dropped with such tombstones. */
  boolean hasDroppedErasures() {
    return isUnrecorded
        ? getEvents(DROPPED_TABLES_ID).erasureSequence() > saved.getSequence()
        : graph.streamLaterEvents(names, Kind.ERASURE).findAny().isPresent();
  }

  /**
   * Returns whether {@code table} or a successor has been a member of a domain with later erasures,
   * other than that of {@code restored}.
   *
   * @param restored the definition that the restore gives {@code table}
   */
  boolean hasForeignDomainErasures(TableDefinition restored) {
    Stream<Long> domainIds =
        isUnrecorded
            ? new DomainIndex(newer).listDomains().stream().map(TableDefinition::id)
            : Stream.concat(
                graph.streamLaterEvents(memberNames, Kind.MEMBERSHIP).map(Event::domainId),
                streamLiveTables(memberNames)
                    .filter(EraseDomains::isMember)
                    .map(EraseDomains::getDomainId));
    return domainIds
        .filter(id -> !EraseDomains.isMember(restored) || id != EraseDomains.getDomainId(restored))
        .anyMatch(this::hasLaterTombstones);
  }

  /**
   * Returns whether a row of {@code table} may have got another erase key where its row id is
   * unknown: in a successor, or in the table itself if that has been dropped.
   */
  boolean hasUntrackedReassignments() {
    if (hasKeptName) {
      return false;
    }
    return Stream.concat(
                streamLiveTables(names).map(TableDefinition::id),
                isUnrecorded ? Stream.of(DROPPED_TABLES_ID) : Stream.empty())
            .anyMatch(id -> getEvents(id).reassignmentSequence() > saved.getSequence())
        || graph.streamLaterEvents(names, Kind.REASSIGNMENT).findAny().isPresent();
  }

  /** A domain can get tombstones without an ERASE, from one of its members. */
  private boolean hasLaterTombstones(long domainId) {
    return newer.findTable(domainId) == null
        ? getEvents(DROPPED_TABLES_ID).erasureSequence() > saved.getSequence()
        : countTombstones(newer, domainId) != countTombstones(saved, domainId);
  }

  private static long countTombstones(Snapshot snapshot, long domainId) {
    TableState domain = snapshot.findTable(domainId);
    return domain == null
        ? 0
        : new DomainIndex(snapshot)
            .countTombstones(TableKeys.listTombstoneSets(domain.getDefinition()));
  }

  /** Returns the tables with an erase key under {@code tableNames}, other than {@code table}. */
  private Stream<TableDefinition> streamLiveTables(Set<Name> tableNames) {
    return tableNames.stream()
        .sorted()
        .flatMap(name -> Stream.ofNullable(newer.findTable(name.schemaName(), name.name())))
        .map(TableState::getDefinition)
        .filter(other -> other.id() != table.id() && TableKeys.findEraseKey(other) != null);
  }

  private LastEvents getEvents(long tableId) {
    return newer.getErasureActivity().getEvents(tableId);
  }
}
