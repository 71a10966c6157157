package io.wharf.coordinator.statement;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.table.DomainIndex;
import io.wharf.table.Snapshot;
import io.wharf.table.TableLineage;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the erasures that cannot be tested against the rows that a cursor reads from {@code table}.
 * Nothing records which key a row got in a rebuild. So once the table is dropped or renamed, each
 * ERASE since {@code start} on a table that may continue it can have erased any of its rows.
 *
 * @param start the cursor's committed snapshot
 */
record RebuildErasures(TableDefinition table, Snapshot start) {
  /** Returns whether the table is dropped or renamed in {@code snapshot}. */
  boolean isReplaced(Snapshot snapshot) {
    TableState holder = snapshot.findTable(table.schemaName(), table.name());
    return holder == null || holder.getDefinition().id() != table.id();
  }

  /** Returns the other tables of {@code snapshot} that have an erase key and may continue it. */
  List<TableDefinition> listSuccessors(Snapshot snapshot) {
    Set<Name> names = findSuccessorNames(snapshot.getLineage());
    boolean isLineageComplete = snapshot.getLineage().startSequence() <= start.getSequence();
    return snapshot.getTables().stream()
        .map(TableState::getDefinition)
        .filter(other -> other.id() != table.id() && TableKeys.findEraseKey(other) != null)
        .filter(
            other ->
                !isLineageComplete
                    || names.contains(TableLineage.getName(other))
                    || (!EraseDomains.isDomainOrMember(other) && hasSameSecret(other)))
        .toList();
  }

  /**
   * Returns whether there is such an ERASE in {@code newest} or in the uncommitted {@code changes}.
   *
   * @param visible the snapshot that includes {@code changes}
   */
  boolean hasErasure(Snapshot newest, Snapshot visible, List<Change> changes) {
    Snapshot current = changes.stream().anyMatch(this::changesDefinition) ? visible : newest;
    boolean isDropped = current.findTable(table.id()) == null || isDropped(newest);
    if (!isDropped && !isReplaced(current)) {
      return false;
    }
    List<TableDefinition> successors =
        Stream.of(newest, visible)
            .distinct()
            .flatMap(snapshot -> listSuccessors(snapshot).stream())
            .toList();
    return Stream.concat(successors.stream(), isDropped ? Stream.of(table) : Stream.empty())
            .anyMatch(other -> hasCommittedErasure(other, newest))
        || hasErasureInDroppedTable(newest)
        || hasUncommittedErasure(successors, changes);
  }

  private boolean changesDefinition(Change change) {
    return (change instanceof Change.CreateTable create && create.definition().id() == table.id())
        || (change instanceof Change.AlterTable alter && alter.tableId() == table.id())
        || change.equals(new Change.DropTable(table.id()));
  }

  /** A table that the cursor's open transaction has created is in no committed snapshot. */
  private boolean isDropped(Snapshot newest) {
    return start.findTable(table.id()) != null && newest.findTable(table.id()) == null;
  }

  /** The copies of a keyless table that a swap has replaced, such as a dimension, do not count. */
  private Set<Name> findSuccessorNames(TableLineage lineage) {
    Name name = TableLineage.getName(table);
    TableLineage.Event removal = new TableLineage.Event(name, Kind.REMOVAL, name, 0, "");
    return TableKeys.findEraseKey(table) != null
            || lineage.sequencesByEvent().getOrDefault(removal, 0L) > start.getSequence()
        ? lineage.findTargetNames(name, Kind.RENAME, Kind.COPY)
        : lineage.findTargetNames(name, Kind.RENAME);
  }

  private boolean hasSameSecret(TableDefinition other) {
    String secret = TableKeys.getOwnSet(other).secret();
    return TableKeys.listTombstoneSets(table).stream()
        .map(TombstoneSet::secret)
        .anyMatch(secret::equals);
  }

  /** The erasures that a rebuild takes over keep their sequence in the activity. */
  private boolean hasCommittedErasure(TableDefinition other, Snapshot newest) {
    return newest.getErasureActivity().getEvents(other.id()).erasureSequence() > start.getSequence()
        || (EraseDomains.isMember(other) && hasRequest(EraseDomains.getDomainId(other), newest));
  }

  /** The activity of a domain also counts the joins of members, so this compares its tombstones. */
  private boolean hasRequest(long domainId, Snapshot newest) {
    return newest.findTable(domainId) == null
        ? start.findTable(domainId) != null || newest.getDroppedTables().findEntry(domainId) != null
        : countTombstones(domainId, newest) != countTombstones(domainId, start);
  }

  private static long countTombstones(long domainId, Snapshot snapshot) {
    TableState domain = snapshot.findTable(domainId);
    return domain == null
        ? 0
        : new DomainIndex(snapshot)
            .countTombstones(TableKeys.listTombstoneSets(domain.getDefinition()));
  }

  /** The lineage has no erasures of temporary tables, or of the time before its start. */
  private boolean hasErasureInDroppedTable(Snapshot newest) {
    TableLineage lineage = newest.getLineage();
    Set<Name> names = findSuccessorNames(lineage);
    boolean isTemporary = TableDefinition.isTemporarySchema(table.schemaName());
    return lineage.sequencesByEvent().entrySet().stream()
            .filter(entry -> entry.getValue() > start.getSequence())
            .map(Map.Entry::getKey)
            .filter(event -> names.contains(event.name()))
            .anyMatch(
                event ->
                    event.kind() == Kind.ERASURE
                        || (event.kind() == Kind.MEMBERSHIP
                            && hasRequest(event.domainId(), newest)))
        || newest.getErasures().entrySet().stream()
            .filter(entry -> entry.getValue().getLast().lastSequence() > start.getSequence())
            .anyMatch(
                entry ->
                    lineage.startSequence() > start.getSequence()
                        || (isTemporary && newest.isTemporaryTable(entry.getKey())));
  }

  /** The lineage lacks uncommitted events, so each table that they concern may be a successor. */
  private boolean hasUncommittedErasure(List<TableDefinition> successors, List<Change> changes) {
    Set<Long> tableIds =
        successors.stream().map(TableDefinition::id).collect(Collectors.toCollection(HashSet::new));
    tableIds.add(table.id());
    for (Change change : changes) {
      if (change instanceof Change.CreateTable(TableDefinition created)) {
        tableIds.add(created.id());
      } else if (change instanceof Change.AlterTable alter) {
        tableIds.add(alter.tableId());
      } else if (change instanceof Change.CopyRows copy) {
        tableIds.add(copy.tableId());
      }
    }
    return changes.stream()
        .anyMatch(
            change ->
                change instanceof Change.Erase erase
                    && erase.keyCount() > 0
                    && tableIds.contains(erase.tableId())
                    && !tableIds.contains(erase.sourceId()));
  }
}
