package io.wharf.table.backup;

import static io.wharf.table.ErasureActivity.DROPPED_TABLES_ID;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.DomainIndex;
import io.wharf.table.ErasureActivity.LastEvents;
import io.wharf.table.Snapshot;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.TableState;
import io.wharf.table.backup.KeyColumns.KeyColumn;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The other tables whose later erasures may concern the rows that {@code table} has in a backup.
 *
 * <p>Its successors are the tables that {@link LineageGraph#findSuccessorNames} reaches. A table
 * that was only derived from it counts too if its name is new, unless {@code table} is unchanged
 * and has no erase key. Where the lineage starts after the backup, every table succeeds one that
 * has lost its name.
 */
final class TableSuccessors {
  /**
   * A table that may have got rows of {@code table}, and has later erasures.
   *
   * @param owner has the tombstones: the table, or its domain if it was dropped
   */
  record ErasedTarget(Name name, String keyName, TableDefinition owner) {}

  private final TableDefinition table;
  private final Snapshot saved;
  private final Snapshot newer;
  private final LineageGraph graph;
  private final KeyColumns keyColumns;
  private final boolean hasKeptName;
  private final boolean isUnrecorded;

  /** The names whose erasures and key reassignments count. */
  private final Set<Name> names;

  private final Set<Name> successorNames;

  /** The successors' names, without those that follow a copy to a member of the backup. */
  private final Set<Name> replacementNames;

  TableSuccessors(
      TableDefinition table,
      Snapshot saved,
      Snapshot newer,
      LineageGraph graph,
      KeyColumns keyColumns) {
    this.keyColumns = keyColumns;
    this.table = table;
    this.saved = saved;
    this.newer = newer;
    this.graph = graph;
    TableState holder = newer.findTable(table.schemaName(), table.name());
    hasKeptName = holder != null && holder.getDefinition().id() == table.id();
    isUnrecorded = !hasKeptName && !graph.isComplete();
    boolean hasOwnKey = TableKeys.findEraseKey(table) != null && !EraseDomains.isMember(table);
    successorNames =
        isUnrecorded ? graph.getLiveNames() : graph.findSuccessorNames(Name.of(table), _ -> true);
    names = new HashSet<>(successorNames);
    if (hasOwnKey || !hasKeptName) {
      names.addAll(graph.findNewDerivedNames(Name.of(table)));
    }
    replacementNames = graph.findSuccessorNames(Name.of(table), name -> !isSavedMember(name));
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
   * other than that of {@code restored}. For a replacement, all erasures of its domain are later.
   *
   * @param restored the definition that the restore gives {@code table}
   * @param mayKeepErasedRows accepts the members whose erased keys {@code restored} may have
   */
  boolean hasForeignDomainErasures(
      TableDefinition restored, Predicate<TableDefinition> mayKeepErasedRows) {
    Predicate<Long> isForeign =
        id -> !EraseDomains.isMember(restored) || id != EraseDomains.getDomainId(restored);
    Predicate<Long> hasLaterErasures = isForeign.and(this::hasLaterTombstones);
    return (isUnrecorded
            ? new DomainIndex(newer)
                .listDomains().stream().map(TableDefinition::id).anyMatch(hasLaterErasures)
            : hasMember(
                listMemberNames(),
                hasLaterErasures,
                member -> !isPlainCopy(member) || mayKeepErasedRows.test(member)))
        || hasMember(
            replacementNames,
            isForeign.and(id -> countTombstones(newer, id) > 0),
            mayKeepErasedRows);
  }

  /** Returns those of {@link #names} whose domains count. */
  private Set<Name> listMemberNames() {
    Set<Name> memberNames = new HashSet<>(successorNames);
    if (!hasKeptName) {
      names.stream().filter(name -> !hasKeysOfOtherMember(name)).forEach(memberNames::add);
    }
    return memberNames;
  }

  /**
   * Returns whether the tables under {@code name} were also filled from another member of the
   * backup. They may have their keys from there, so only {@link #listErasedCopyTargets} has them.
   */
  private boolean hasKeysOfOtherMember(Name name) {
    return graph.findSourceNames(name).stream()
        .anyMatch(source -> !source.equals(Name.of(table)) && isSavedMember(source));
  }

  private boolean hasMember(
      Set<Name> tableNames, Predicate<Long> acceptsDomain, Predicate<TableDefinition> isRelevant) {
    return graph
            .streamLaterEvents(tableNames, Kind.MEMBERSHIP)
            .map(Event::domainId)
            .anyMatch(acceptsDomain)
        || streamLiveTables(tableNames)
            .filter(EraseDomains::isMember)
            .filter(member -> acceptsDomain.test(EraseDomains.getDomainId(member)))
            .anyMatch(isRelevant);
  }

  /**
   * Returns whether the erasures of {@code other} concern {@code table} only if it has rows with
   * their keys: {@code table} needs none of its tombstones, and the copied rows kept their keys.
   */
  boolean isPlainCopy(TableDefinition other) {
    return !isUnrecorded
        && (hasKeptName || TableKeys.findEraseKey(table) == null)
        && !graph.findLaterNames(Name.of(table)).contains(Name.of(other))
        && !hasLaterReassignments(names);
  }

  /**
   * Returns the columns of {@code table} that may have filled the erase key of {@code owner}. These
   * are all its columns if only a client can have carried the rows.
   */
  List<KeyColumn> listKeyColumns(TableDefinition owner) {
    return graph.findSourceNames(Name.of(owner)).contains(Name.of(table))
        ? keyColumns.listSources(table, Name.of(owner), getKeyName(owner))
        : KeyColumns.listAll(table);
  }

  /** A key that was assigned in {@code target} counts as computed from the copied one. */
  List<KeyColumn> listKeyColumns(ErasedTarget target) {
    boolean hasAssignedKeys = hasLaterReassignments(graph.findLaterNames(target.name()));
    List<KeyColumn> sources = keyColumns.listSources(table, target.name(), target.keyName());
    boolean hasDirectSource =
        !keyColumns.listDirectSources(table, target.name(), target.keyName()).isEmpty();
    return Stream.concat(
            sources.stream(),
            hasDirectSource ? Stream.empty() : listUnexplainedNamesake(target).stream())
        .map(column -> new KeyColumn(column.field(), column.isComputed() || hasAssignedKeys))
        .toList();
  }

  /**
   * Rows can get their key from a lookup or a later UPDATE, which the lineage cannot tell from a
   * join with a dimension. So the column of the key's name is tested.
   */
  private List<KeyColumn> listUnexplainedNamesake(ErasedTarget target) {
    Field namesake = table.findField(target.keyName());
    return namesake == null || !TableKeys.isKeyType(namesake.type())
        ? List.of()
        : List.of(new KeyColumn(namesake, false));
  }

  /**
   * Returns the tables with later erasures to which a client may have moved the rows of {@code
   * table}. The log cannot tell such rows from any others of a client.
   */
  List<ErasedTarget> listErasedReloadTargets() {
    return listErasedTargets(graph.findReloadNames(Name.of(table)));
  }

  /** Returns the tables with later erasures that statements filled from {@code table}. */
  List<ErasedTarget> listErasedCopyTargets() {
    return listErasedTargets(graph.findDerivedNames(Name.of(table)));
  }

  /**
   * Returns a table with later erasures that may have got rows of {@code table} under a key that
   * the lineage does not lead back to them, or null if there is none.
   *
   * @param isRepeated accepts the tables whose erasures the restore repeats on {@code table}
   */
  @Nullable Name findUntracedTarget(Predicate<ErasedTarget> isRepeated) {
    Set<Name> targetNames = graph.findRelatedNames(Name.of(table));
    targetNames.addAll(graph.getLoadTargetNames());
    return listErasedTargets(targetNames).stream()
        .filter(isRepeated.negate())
        .filter(
            target ->
                graph.getLoadTargetNames().contains(target.name())
                    || !keyColumns.isFilledOnlyFrom(table, target.name(), target.keyName()))
        .map(ErasedTarget::name)
        .findFirst()
        .or(() -> findDroppedTarget(targetNames))
        .orElse(null);
  }

  /**
   * Returns whether {@code table}, which the source no longer has, is a version of a model: a table
   * that is recomputed from other tables. A backup may have the version that a run has set aside,
   * which lacks the erasures of the model itself.
   */
  boolean isModel() {
    Name name = Name.of(table);
    if (newer.findTable(table.schemaName(), table.name()) == null) {
      return graph.listRenamedNames(name, 0).stream()
          .anyMatch(
              former ->
                  saved.findTable(former.schemaName(), former.name()) != null
                      && isRecomputed(former, graph.listRenamedNames(former, 0), 0)
                      && (EraseDomains.isMember(table)
                          || listErasedTargets(Set.of(former)).isEmpty()));
    }
    List<Name> renamedNames = graph.listRenamedNames(name, saved.getSequence());
    // A table that a client had filled is the only record of its rows, whatever has replaced it.
    return isRecomputed(
            name, renamedNames.isEmpty() ? List.of(name) : renamedNames, saved.getSequence())
        && (!saved.getLineage().hasLoad(table) || saved.getLineage().hasRenameTo(table));
  }

  private boolean isRecomputed(Name name, List<Name> filledNames, long sequence) {
    return !filledNames.isEmpty()
        && filledNames.stream()
            .allMatch(filled -> graph.isFilledFromOthers(filled, sequence, name));
  }

  /** Returns whether any table has erasures since the backup. */
  boolean hasAnyErasedTable() {
    return !listErasedTargets(graph.getLiveNames()).isEmpty();
  }

  /** Returns a table that was filled from {@code table} and dropped with later tombstones. */
  @Nullable Name findDroppedTarget() {
    return findDroppedTarget(graph.findRelatedNames(Name.of(table))).orElse(null);
  }

  private Optional<Name> findDroppedTarget(Set<Name> targetNames) {
    return graph.streamLaterEvents(targetNames, Kind.ERASURE).map(Event::name).sorted().findFirst();
  }

  /** Returns {@link #listErasedCopyTargets}, and those that renames before the backup lead to. */
  List<ErasedTarget> listErasedRelatives() {
    return listErasedTargets(graph.findRelatedNames(Name.of(table)));
  }

  boolean hasKeptName() {
    return hasKeptName;
  }

  /**
   * Returns the columns that may ever have filled the key of {@code target}. One that was also
   * computed is tested like the others, since another write may have copied it unchanged.
   */
  List<KeyColumn> listCopiedColumns(ErasedTarget target) {
    return keyColumns
        .listSourcesOfAnyAge(
            table, graph.findFormerNames(Name.of(table)), target.name(), target.keyName())
        .stream()
        .filter(column -> TableKeys.isKeyType(column.field().type()))
        .map(column -> new KeyColumn(column.field(), false))
        .toList();
  }

  /**
   * Returns the live columns that continue {@code column}, under the name of {@code table} and its
   * later names. Those that fill the key of {@code target} in its place count too.
   */
  Map<TableState, List<Field>> findLiveColumns(KeyColumn column, ErasedTarget target) {
    // Each part of a composite key may occur in other rows.
    if (column.isComputed()
        && keyColumns.listSources(table, target.name(), target.keyName()).stream()
                .filter(KeyColumn::isComputed)
                .count()
            > 1) {
      return Map.of();
    }
    return findLiveColumns(
        column.field(),
        (live, field) ->
            !column.isComputed()
                && keyColumns.hasUnchangedCopy(live, field, target.name(), target.keyName()));
  }

  /** Returns the live columns that continue {@code column}. */
  Map<TableState, List<Field>> findLiveColumns(Field column) {
    return findLiveColumns(column, (_, _) -> false);
  }

  private Map<TableState, List<Field>> findLiveColumns(
      Field column, BiPredicate<TableDefinition, Field> isSubstitute) {
    Map<TableState, List<Field>> fieldsByHolder = new LinkedHashMap<>();
    for (TableState holder : streamHolders(newer, graph.findLaterNames(Name.of(table))).toList()) {
      TableDefinition live = holder.getDefinition();
      fieldsByHolder.put(
          holder,
          live.fields().stream()
              .filter(field -> !field.type().isNested())
              .filter(field -> continuesColumn(live, field, column, isSubstitute))
              .toList());
    }
    return fieldsByHolder;
  }

  /** A live column that has also got values of another column of {@code table} proves nothing. */
  private boolean continuesColumn(
      TableDefinition live,
      Field field,
      Field column,
      BiPredicate<TableDefinition, Field> isSubstitute) {
    Name name = Name.of(live);
    return keyColumns.listDirectSources(table, name, field.name()).stream()
            .allMatch(source -> source.field().id() == column.id())
        && (keyColumns.hasUnchangedCopy(table, column, name, field.name())
            || isSubstitute.test(live, field));
  }

  /** A dropped table with tombstones of its own is refused as a successor of some table. */
  private List<ErasedTarget> listErasedTargets(Set<Name> tableNames) {
    Stream<ErasedTarget> liveTargets =
        streamLiveTables(tableNames)
            .filter(
                other ->
                    getEvents(other.id()).erasureSequence() > saved.getSequence()
                        || (EraseDomains.isMember(other)
                            && hasLaterTombstones(EraseDomains.getDomainId(other))))
            .map(other -> new ErasedTarget(Name.of(other), getKeyName(other), other));
    Stream<ErasedTarget> droppedMembers =
        graph
            .streamLaterEvents(tableNames, Kind.MEMBERSHIP)
            .sorted()
            .filter(event -> hasLaterTombstones(event.domainId()))
            .flatMap(
                event ->
                    Stream.ofNullable(newer.findTable(event.domainId()))
                        .map(
                            domain ->
                                new ErasedTarget(
                                    event.name(), event.keyName(), domain.getDefinition())));
    return Stream.concat(liveTargets, droppedMembers).toList();
  }

  /** Returns whether a member that replaced {@code table} had its erase key in another column. */
  boolean hasMovedKey(Field key) {
    Set<Name> tracedNames =
        graph.findTracedSuccessorNames(Name.of(table), name -> !isSavedMember(name));
    List<TableDefinition> members = new ArrayList<>();
    for (TableDefinition member :
        streamLiveTables(tracedNames).filter(EraseDomains::isMember).toList()) {
      Name name = Name.of(member);
      Predicate<String> continuesKey =
          column -> keyColumns.hasUnchangedCopy(table, key, name, column);
      // If it has further sources beside the key, listErasedCopyTargets has them tested.
      if (!continuesKey.test(getKeyName(member))
          && (hasOtherSource(key, name, getKeyName(member))
              || member.fields().stream().map(Field::name).anyMatch(continuesKey))) {
        return true;
      }
      members.add(member);
    }
    TableState present = newer.findTable(table.id());
    if (present != null && TableKeys.findEraseKey(present.getDefinition()) != null) {
      members.add(present.getDefinition());
    }
    // A dropped member's other columns are unknown, so its key must continue an accepted one.
    return graph
        .streamLaterEvents(tracedNames, Kind.MEMBERSHIP)
        .filter(event -> !keyColumns.hasUnchangedCopy(table, key, event.name(), event.keyName()))
        .anyMatch(
            event ->
                hasOtherSource(key, event.name(), event.keyName())
                    || members.stream()
                        .noneMatch(
                            member ->
                                keyColumns.hasUnchangedCopy(
                                    member,
                                    requireNonNull(TableKeys.findEraseKey(member)),
                                    event.name(),
                                    event.keyName())));
  }

  /** Returns whether {@code column} of {@code target} may have other values than {@code key}. */
  private boolean hasOtherSource(Field key, Name target, String column) {
    return keyColumns.listDirectSources(table, target, column).stream()
        .anyMatch(source -> source.isComputed() || source.field().id() != key.id());
  }

  private static String getKeyName(TableDefinition owner) {
    return requireNonNull(TableKeys.findEraseKey(owner)).name();
  }

  /**
   * Returns whether a row of {@code table} may have got another erase key where its row id is
   * unknown: in a successor, in the table itself if that has been dropped, or in a source of its
   * rebuild.
   */
  boolean hasUntrackedReassignments() {
    if (hasKeptName) {
      return false;
    }
    boolean isRebuilt = newer.findTable(table.schemaName(), table.name()) != null;
    return hasLaterReassignments(names)
        || (isUnrecorded
            && getEvents(DROPPED_TABLES_ID).reassignmentSequence() > saved.getSequence())
        || (isRebuilt && hasLaterReassignments(graph.findSourceNames(Name.of(table))));
  }

  private boolean hasLaterReassignments(Set<Name> tableNames) {
    return streamLiveTables(tableNames)
            .anyMatch(other -> getEvents(other.id()).reassignmentSequence() > saved.getSequence())
        || graph.streamLaterEvents(tableNames, Kind.REASSIGNMENT).findAny().isPresent();
  }

  private boolean isSavedMember(Name name) {
    TableState holder = saved.findTable(name.schemaName(), name.name());
    return holder != null && EraseDomains.isMember(holder.getDefinition());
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
    return streamHolders(newer, tableNames)
        .map(TableState::getDefinition)
        .filter(other -> other.id() != table.id() && TableKeys.findEraseKey(other) != null);
  }

  private static Stream<TableState> streamHolders(Snapshot snapshot, Set<Name> tableNames) {
    return tableNames.stream()
        .sorted()
        .flatMap(name -> Stream.ofNullable(snapshot.findTable(name.schemaName(), name.name())));
  }

  private LastEvents getEvents(long tableId) {
    return newer.getErasureActivity().getEvents(tableId);
  }
}
