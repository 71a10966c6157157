package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.AdoptionHistory;
import io.wharf.table.FormerNames;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a table's {@link AdoptionHistory} to the table that restores or replaces it.
 *
 * <p>Invariant: {@link TableState#listSourceTableIds} follows the rows through every copy, and the
 * commit that gives a table both the rows and the name of such a source gives it that source's
 * locations or their copy markers. So ADD FILES reads no history, and other copies log only ids.
 * Rows can also bypass that tracking, so a table's first write falls back on the name alone.
 */
final class InheritedAdoptions {
  private InheritedAdoptions() {}

  /**
   * A table replaces the one whose name it takes. If an earlier commit freed the name, the table
   * must have rows and have existed beside that one. A table that gets its own name back undoes a
   * rebuild, unless it has been refilled to the same row count.
   *
   * @return the changes that follow the rename, and give the table the former names of its columns
   */
  static List<Change> recordRename(StatementScope scope, TableDefinition renamed) {
    List<TableDefinition> replacedTables = new ArrayList<>();
    Snapshot current = scope.catalog().getSnapshot();
    TableState committed =
        scope
            .transactions()
            .getTransaction()
            .getBase()
            .findTable(renamed.schemaName(), renamed.name());
    TableState target = requireNonNull(current.findTable(renamed.id()));
    long rowCount = target.getLiveRowCount();
    if (committed == null
        && rowCount == 0
        && current.getFormerNames().findLastAdopter(renamed, current).isPresent()) {
      // The table inherits nothing only because it is empty.
      scope
          .transactions()
          .getTransaction()
          .record(List.of(ScanRead.ofWholeTable(target.getDefinition())), List.of());
    }
    Set<Long> sourceIds = new TreeSet<>(rowCount == 0 ? List.of() : target.listSourceTableIds());
    boolean regainsName =
        current
            .getFormerNames()
            .hadNameAfter(renamed.id(), renamed.schemaName(), renamed.name(), 0);
    List<Long> replacedIds =
        committed != null
            ? List.of(committed.getDefinition().id())
            : current.getFormerNames().listLastHolders(renamed.schemaName(), renamed.name());
    for (long replacedId : replacedIds) {
      if (replacedId == renamed.id() || (committed == null && rowCount == 0)) {
        continue;
      }
      Snapshot source = findLastSnapshot(scope, replacedId);
      if (source != null
          && (committed != null || source.findTable(renamed.id()) != null)
          && (!regainsName
              || requireNonNull(source.findTable(replacedId)).getLiveRowCount() == rowCount)) {
        recordInheritance(scope, replacedId, source, renamed.id());
        TableState replaced = requireNonNull(source.findTable(replacedId));
        replacedTables.add(replaced.getDefinition());
        sourceIds.remove(replacedId);
        replaced.listSourceTableIds().forEach(sourceIds::remove);
      }
    }
    recordCopyMarkers(scope, sourceIds, renamed);
    return planFormerNames(replacedTables, renamed);
  }

  private static List<Change> planFormerNames(
      List<TableDefinition> replacedTables, TableDefinition target) {
    List<Change> changes = new ArrayList<>();
    for (TableDefinition replaced : replacedTables) {
      TableDefinition next = new FieldNames(replaced).copyFormerNames(target);
      if (!next.equals(target)) {
        changes.add(new Change.AlterTable(next));
        target = next;
      }
    }
    return changes;
  }

  /**
   * A table also replaces one that had its name, if {@code insertion} reads it and writes as many
   * rows as it has. Any other copy from that table, or from one that has taken the target's former
   * name, may be partial.
   */
  static void recordCopy(StatementScope scope, ModificationKind kind, long writtenRowCount) {
    LogicalStatement.Modification insertion = kind.modification();
    Snapshot current = scope.catalog().getSnapshot();
    FormerNames names = current.getFormerNames();
    TableState targetState = current.findTable(insertion.table().id());
    TableDefinition target = targetState == null ? insertion.table() : targetState.getDefinition();
    Transaction transaction = scope.transactions().getTransaction();
    List<TableDefinition> replacedTables = new ArrayList<>();
    Set<Long> sourceIds = new TreeSet<>();
    Set<Long> inheritedIds = new HashSet<>();
    List<PlanNode.Scan> scans = streamCopiedScans(insertion.root()).toList();
    List<Long> copiedIds = scans.stream().map(PlanNode.Scan::tableId).distinct().toList();
    scans.stream()
        .filter(scan -> scan.tableId() != target.id())
        .forEach(scan -> sourceIds.addAll(listPastSourceIds(scope, scan)));
    for (long sourceId : copiedIds) {
      TableState sourceState = current.findTable(sourceId);
      if (sourceId == target.id() || sourceState == null) {
        continue;
      }
      if (sourceState.hasAdoptedLocations()) {
        sourceIds.add(sourceId);
      }
      sourceIds.addAll(sourceState.listSourceTableIds());
      TableDefinition source = sourceState.getDefinition();
      boolean hadTargetName = names.hadNameAfter(sourceId, target.schemaName(), target.name(), 0);
      if (hadTargetName && sourceState.getLiveRowCount() == writtenRowCount) {
        recordInheritance(scope, sourceId, current, target.id());
        inheritedIds.add(sourceId);
        if (sourceState.hasAdoptedLocations()) {
          // Otherwise it has no markers of its sources, having copied them under another name.
          inheritedIds.addAll(sourceState.listSourceTableIds());
        }
        replacedTables.add(source);
      } else if (hadTargetName) {
        replacedTables.add(source);
      } else if (names.hadNameAfter(target.id(), source.schemaName(), source.name(), 0)) {
        if (sourceState.hasAdoptedLocations()) {
          recordChanges(
              scope,
              AdoptionHistory.planPartialInheritance(current, sourceId, current, target.id()));
        }
        replacedTables.add(source);
      }
    }
    sourceIds.removeIf(
        id -> id == target.id() || (current.findTable(id) == null && names.getNames(id).isEmpty()));
    Set<Long> knownIds =
        targetState == null ? Set.of() : Set.copyOf(targetState.listSourceTableIds());
    transaction.record(
        List.of(),
        AdoptionHistory.planSourceMarkers(
            target.id(), sourceIds.stream().filter(id -> !knownIds.contains(id)).toList()));

    boolean copiesFormerHolder =
        Stream.concat(copiedIds.stream(), sourceIds.stream())
            .anyMatch(id -> names.findEndSequence(id, target) > 0);

    boolean copiesAdoptedRows = !sourceIds.isEmpty();

    // Only a live source can have adopted more files since an earlier copy.
    sourceIds.removeIf(
        id ->
            inheritedIds.contains(id) || (knownIds.contains(id) && current.findTable(id) == null));
    if (!copiesFormerHolder && (targetState == null || targetState.getNextRowId() == 0)) {
      // The first rows of a recreated table may be an export of the one that had its name.
      if (copiedIds.isEmpty()) {
        names.findDroppedAdopter(target).ifPresent(sourceIds::add);
      }
      boolean onlySummarizesTables =
          copiedIds.isEmpty()
              && PlanNodes.containsMatch(insertion.root(), PlanNode.Scan.class::isInstance)
              && !PlanNodes.containsMatch(
                  insertion.root(), PlanNode.ExternalInput.class::isInstance);
      if (!onlySummarizesTables && !copiesAdoptedRows) {
        names
            .findLastAdopter(target, current)
            .filter(id -> !sourceIds.contains(id))
            .ifPresent(id -> recordGuess(scope, id, target, writtenRowCount, copiedIds));
      }
    }
    recordCopyMarkers(scope, sourceIds, target);
    transaction.record(List.of(), planFormerNames(replacedTables, target));
  }

  /**
   * The table that {@code scan} reads in a past version may have been truncated or dropped since.
   */
  private static List<Long> listPastSourceIds(StatementScope scope, PlanNode.Scan scan) {
    TableState source =
        scan.version() instanceof ScanVersion.Past past
            ? scope.catalog().getPastSnapshot(past.sequence()).findTable(scan.tableId())
            : null;
    if (source == null) {
      return List.of();
    }
    List<Long> sourceIds = new ArrayList<>(source.listSourceTableIds());
    if (source.hasAdoptedLocations()) {
      sourceIds.add(scan.tableId());
    }
    return sourceIds;
  }

  /**
   * Unrelated tables and repeated rebuilds share staging names, so the write must resemble an
   * export of the holder: it has as many rows, and one table has all columns of the other.
   *
   * <p>The target's purges do not wait for originals that a live holder may need. Nor do they if it
   * copies a table with an erase key, as in that table's rebuild.
   */
  private static void recordGuess(
      StatementScope scope,
      long holderId,
      TableDefinition target,
      long writtenRowCount,
      List<Long> copiedIds) {
    Snapshot source = findLastSnapshot(scope, holderId);
    if (source == null) {
      return;
    }
    TableState holder = requireNonNull(source.findTable(holderId));
    Set<String> holderColumns = collectColumnNames(holder.getDefinition());
    Set<String> targetColumns = collectColumnNames(target);
    if (holder.getLiveRowCount() == writtenRowCount
        && (holderColumns.containsAll(targetColumns) || targetColumns.containsAll(holderColumns))) {
      Snapshot current = scope.catalog().getSnapshot();
      boolean includesOriginals =
          current.findTable(holderId) == null
              && copiedIds.stream()
                  .map(current::findTable)
                  .noneMatch(
                      copied ->
                          copied != null && TableKeys.findEraseKey(copied.getDefinition()) != null);
      recordChanges(
          scope,
          AdoptionHistory.planGuess(source, holderId, current, target.id(), includesOriginals));
    }
  }

  private static Set<String> collectColumnNames(TableDefinition table) {
    return table.fields().stream().map(Field::name).collect(Collectors.toSet());
  }

  /**
   * A purge redacts the locations of the table's dropped predecessors. So before its first rows, a
   * table's first erasure takes the originals of the last one whose rows another table still has.
   */
  static void recordErasure(StatementScope scope, TableDefinition table) {
    Snapshot current = scope.catalog().getSnapshot();
    TableState state = current.findTable(table.id());
    if (state == null || state.getNextRowId() > 0 || !current.getErasures(table.id()).isEmpty()) {
      return;
    }
    FormerNames names = current.getFormerNames();
    Optional<Long> holderId =
        current.getTables().stream()
            .flatMap(other -> other.listSourceTableIds().stream())
            .filter(id -> current.findTable(id) == null && names.findEndSequence(id, table) > 0)
            .max(Comparator.comparingLong(id -> names.findEndSequence(id, table)));
    Snapshot source = holderId.map(id -> findLastSnapshot(scope, id)).orElse(null);
    if (source != null) {
      recordChanges(
          scope,
          AdoptionHistory.planOriginals(
              source, holderId.orElseThrow(), current, table.id(), _ -> true));
    }
  }

  private static void recordChanges(StatementScope scope, List<Change> changes) {
    scope.transactions().getTransaction().record(List.of(), changes);
  }

  /** Marks the locations of the tables among {@code sourceIds} that had {@code target}'s name. */
  private static void recordCopyMarkers(
      StatementScope scope, Collection<Long> sourceIds, TableDefinition target) {
    Snapshot current = scope.catalog().getSnapshot();
    FormerNames names = current.getFormerNames();
    List<Long> holderIds =
        sourceIds.stream()
            .filter(id -> id != target.id() && names.findEndSequence(id, target) > 0)
            .sorted(Comparator.comparingLong(id -> -names.findEndSequence(id, target)))
            .toList();
    // A later holder of the name has the markers of its own sources.
    Set<Long> coveredIds = new HashSet<>();
    for (long holderId : holderIds) {
      Snapshot source = coveredIds.contains(holderId) ? null : findLastSnapshot(scope, holderId);
      if (source != null) {
        coveredIds.addAll(requireNonNull(source.findTable(holderId)).listSourceTableIds());
        recordChanges(
            scope, AdoptionHistory.planPartialInheritance(source, holderId, current, target.id()));
      }
    }
  }

  /**
   * An aggregate without keys copies no row, except with {@code string_agg}, to which the array and
   * JSON aggregates are bound too.
   */
  private static Stream<PlanNode.Scan> streamCopiedScans(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return Stream.of(scan);
    }
    return node instanceof PlanNode.Aggregate aggregate
            && aggregate.keys().isEmpty()
            && aggregate.calls().stream()
                .noneMatch(call -> call.function() == AggregateFunction.STRING_AGG)
        ? Stream.empty()
        : PlanNodes.getChildren(node).stream().flatMap(InheritedAdoptions::streamCopiedScans);
  }

  /** Returns the transaction's last state that has the table, or null if that has expired. */
  private static @Nullable Snapshot findLastSnapshot(StatementScope scope, long tableId) {
    Snapshot current = scope.catalog().getSnapshot();
    if (current.findTable(tableId) != null) {
      return current;
    }
    Transaction transaction = scope.transactions().getTransaction();
    List<Change> changes = transaction.listChanges();
    int dropIndex = changes.indexOf(new Change.DropTable(tableId));
    if (dropIndex >= 0) {
      return transaction.getBase().overlay(changes.subList(0, dropIndex));
    }
    long sequence = current.getFormerNames().getNames(tableId).getLast().endSequence() - 1;
    if (sequence < current.getWarehouseWatermark().snapshotSequence()) {
      return null;
    }
    Snapshot past = scope.catalog().getPastSnapshot(sequence);
    return past.findTable(tableId) == null ? null : past;
  }

  /** A RESTORE may undo a TRUNCATE, which has reset the adopted locations. */
  static void recordRestore(StatementScope scope, LogicalStatement.Modification restore) {
    long restoredSequence = scope.catalog().getSnapshot().getSequence();
    for (PlanNode.Scan scan : PlanNodes.collect(restore.root(), PlanNode.Scan.class)) {
      ScanVersion version =
          scan.version() instanceof ScanVersion.Difference difference
              ? difference.included()
              : scan.version();
      if (version instanceof ScanVersion.Past past) {
        restoredSequence = Math.min(restoredSequence, past.sequence());
      }
    }
    recordInheritance(scope, restore.table().id(), restoredSequence, restore.table().id());
  }

  static void recordInheritance(StatementScope scope, long sourceId, long sequence, long targetId) {
    recordInheritance(scope, sourceId, scope.catalog().getPastSnapshot(sequence), targetId);
  }

  private static void recordInheritance(
      StatementScope scope, long sourceId, Snapshot source, long targetId) {
    TableState target = scope.catalog().getSnapshot().findTable(targetId);
    recordChanges(scope, AdoptionHistory.planInheritance(source, sourceId, targetId, target));
  }
}
