package io.wharf.table.backup;

import static io.wharf.table.ErasureActivity.DROPPED_TABLES_ID;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that may have replaced {@code table} between the snapshots {@code saved} and {@code
 * newer}. A rebuilt table has a new id and nothing records its origin, so this is a superset.
 *
 * <p>A later ERASE on a new or a dropped table may concern every table that has lost its name. One
 * on a table that the backup has too concerns another only if that may have been copied into it.
 */
record TableSuccessors(TableDefinition table, Snapshot saved, Snapshot newer) {
  /** Returns the live successors that have an erase key. */
  List<TableDefinition> listLiveTables() {
    return newer.getTables().stream()
        .map(TableState::getDefinition)
        .filter(other -> TableKind.of(other) == TableKind.USER)
        .filter(other -> TableKeys.findEraseKey(other) != null && other.id() != table.id())
        .filter(this::mayBeSuccessor)
        .toList();
  }

  /** Returns whether a successor has been dropped with the tombstones of later erasures. */
  boolean hasDroppedErasures() {
    return hasLaterEraseStatement(DROPPED_TABLES_ID)
        && (!hasKeptName(table.id())
            || newer.getErasures().keySet().stream()
                .anyMatch(id -> newer.findTable(id) == null && hasErasedUnderName(id)));
  }

  /**
   * Returns whether a row of {@code table} may have got another erase key where its row id is
   * unknown: in a successor, or in the table itself if that has been dropped.
   */
  boolean hasUntrackedReassignments() {
    Stream<Long> newMemberIds =
        newer.getTables().stream()
            .map(TableState::getDefinition)
            .filter(other -> EraseDomains.isMember(other) && saved.findTable(other.id()) == null)
            .map(TableDefinition::id);
    return !hasKeptName(table.id())
        && Stream.of(
                Stream.of(DROPPED_TABLES_ID),
                newMemberIds,
                listLiveTables().stream().map(TableDefinition::id))
            .flatMap(ids -> ids)
            .anyMatch(id -> getEvents(id).reassignmentSequence() > saved.getSequence());
  }

  /**
   * Returns whether {@code table}, which has been dropped, or a dropped successor may have joined a
   * domain that has erasures. A member of a domain without tombstones gets no batch.
   */
  boolean mayHaveJoinedDomain() {
    DomainIndex later = new DomainIndex(newer);
    return later.listDomains().stream()
        .filter(domain -> later.countTombstones(TableKeys.listTombstoneSets(domain)) > 0)
        .anyMatch(
            domain ->
                hasDroppedNewMember(domain.id())
                    || (!isNameInUse()
                        && new DomainIndex(saved)
                                .countTombstones(List.of(TableKeys.getOwnSet(domain)))
                            == 0));
  }

  /**
   * Returns whether a successor may have joined a domain as a copy, and has been dropped. A copy
   * reserves no name, so only its batches remain.
   */
  boolean hasDroppedCopy() {
    List<TableDefinition> domains = new DomainIndex(newer).listDomains();
    if (domains.stream().noneMatch(domain -> hasLaterEraseStatement(domain.id()))) {
      return false;
    }
    List<String> droppedNames =
        newer.getErasures().keySet().stream()
            .filter(id -> saved.findTable(id) == null && newer.findTable(id) == null)
            .flatMap(id -> newer.getErasures(id).stream())
            .map(ErasureBatch::tableName)
            .toList();
    // A batch names no schema. Those under another live table's name are of its earlier builds.
    Set<String> liveNames =
        newer.getTables().stream()
            .map(TableState::getDefinition)
            .filter(other -> TableKeys.findEraseKey(other) != null)
            .map(TableDefinition::name)
            .collect(Collectors.toSet());
    if (isNameInUse()) {
      return droppedNames.contains(table.name()) && !liveNames.contains(table.name());
    }
    return droppedNames.contains(table.name())
        || (domains.stream().anyMatch(this::hasLaterTombstones)
            && (!liveNames.containsAll(droppedNames)
                || ErasureRetention.mayOmitDroppedTables(newer)));
  }

  /** Returns whether the domain of {@code member}, which may be that domain, has got tombstones. */
  private boolean hasLaterTombstones(TableDefinition member) {
    return countDomainTombstones(newer, member) > countDomainTombstones(saved, member);
  }

  private static long countDomainTombstones(Snapshot snapshot, TableDefinition member) {
    DomainIndex index = new DomainIndex(snapshot);
    TableDefinition domain = index.findDomainOf(member);
    return domain == null ? 0 : index.countTombstones(TableKeys.listTombstoneSets(domain));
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

  /** {@code other} is a live table with an erase key. */
  private boolean mayBeSuccessor(TableDefinition other) {
    boolean isRenamedOrNew = !hasKeptName(other.id());
    if (isRenamedOrNew
        && (hasSameName(other, table)
            || (other.schemaName().equals(table.schemaName()) && hasErasedUnderName(other.id())))) {
      return true;
    }
    boolean hasOwnErasures = hasLaterEraseStatement(other.id());
    if (hasKeptName(table.id())) {
      return isRenamedOrNew && hasOwnErasures && hasSameSecret(other);
    }
    if (hasSameSecret(other) && (hasOwnErasures || hasLaterEraseStatement(DROPPED_TABLES_ID))) {
      return true;
    }
    TableState earlier = saved.findTable(other.schemaName(), other.name());
    if (earlier == null) {
      return hasOwnErasures || (EraseDomains.isMember(other) && mayBeNewMember(other));
    }
    return !isNameInUse()
        && (hasOwnErasures
            || (EraseDomains.isMember(other)
                && hasLaterEraseStatement(EraseDomains.getDomainId(other))))
        && mayBeTargetOfRebuild(earlier);
  }

  /** A job that adds a model and rebuilds {@code table} creates a copy of another member. */
  private boolean mayBeNewMember(TableDefinition member) {
    return saved.findTable(member.id()) == null
        && ((!isNameInUse() && (!EraseDomains.isCopy(member) || hasLaterTombstones(member)))
            || (!EraseDomains.isCopy(member)
                && !EraseDomains.isMember(table)
                && (TableKeys.findEraseKey(table) != null
                    || table.findField(requireNonNull(TableKeys.findEraseKey(member)).name())
                        != null))
            || mayBeCopyOfRotatedTable(member));
  }

  /**
   * The new holder of the name of {@code table} vouches for it only if it has taken over its
   * erasures. Otherwise {@code table} may have been renamed, and rebuilt as {@code member}.
   */
  private boolean mayBeCopyOfRotatedTable(TableDefinition member) {
    Field key = TableKeys.findEraseKey(table);
    TableState holder = newer.findTable(table.schemaName(), table.name());
    if (key == null
        || holder == null
        || EraseDomains.isMember(table)
        || !hasLaterTombstones(member)) {
      return false;
    }
    boolean isRebuilt =
        hasSameSecret(holder.getDefinition()) && hasLaterErasures(holder.getDefinition().id());
    return !isRebuilt
        && (table.fields().size() == 1
            || table.fields().stream()
                .anyMatch(field -> !field.equals(key) && member.findField(field.name()) != null));
  }

  /** Returns whether the backup may have caught a rebuild of {@code table} into {@code target}. */
  private boolean mayBeTargetOfRebuild(TableState target) {
    TableDefinition definition = target.getDefinition();
    return target.getLiveRowCount() == 0
        || TableKeys.findEraseKey(definition) == null
        || (TableKeys.findEraseKey(table) != null
            && table.fields().stream()
                .allMatch(field -> definition.findField(field.name()) != null));
  }

  private boolean hasLaterEraseStatement(long tableId) {
    return getEvents(tableId).erasureSequence() > saved.getSequence();
  }

  private LastEvents getEvents(long tableId) {
    return newer.getErasureActivity().getEvents(tableId);
  }

  /** The members of a domain share its secret without being each other's successors. */
  private boolean hasSameSecret(TableDefinition other) {
    return !EraseDomains.isMember(table)
        && Objects.equals(
            table.properties().get(TableKeys.ERASE_SECRET),
            other.properties().get(TableKeys.ERASE_SECRET));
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

  private boolean isNameInUse() {
    return newer.findTable(table.schemaName(), table.name()) != null;
  }

  static boolean hasSameName(TableDefinition left, TableDefinition right) {
    return left.schemaName().equals(right.schemaName()) && left.name().equals(right.name());
  }

  private static long countErasedKeys(Snapshot snapshot, long tableId) {
    return snapshot.getErasures(tableId).stream().mapToLong(ErasureBatch::keyCount).sum();
  }
}
