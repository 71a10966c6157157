package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.settings.Setting;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.binder.EraseSteps;
import io.wharf.table.ErasureObligation;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.TableSuccession;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Meets the {@link ErasureObligation}s of a transaction that is about to commit, or throws 55000.
 *
 * <p>Invariant: unless its owner sets {@code wharf.ignore_erasures}, a permanent table keeps every
 * tombstone of an erased table, and so does the next relation under that table's name.
 */
final class ErasureTransfer {
  private record Repetition(TableDefinition source, TableDefinition target) {}

  private final EraseRunner erasures;
  private final StatementScope scope;
  private final Transaction transaction;
  private final Snapshot base;
  private final Snapshot end;
  private final List<TableSuccession> successions;
  private final List<Repetition> repetitions = new ArrayList<>();
  private final Map<Long, ErasureGuard> guards = new TreeMap<>();
  private final Set<Long> receiverIds = new HashSet<>();

  private ErasureTransfer(EraseRunner erasures, StatementScope scope) {
    this.erasures = erasures;
    this.scope = scope;
    transaction = scope.transactions().getTransaction();
    base = transaction.getBase();
    end = scope.catalog().getSnapshot();
    successions = TableSuccession.listAll(base, transaction.listChanges());
  }

  /** Calls {@code scopeFactory}, which moves to the newest snapshot, only for an obligation. */
  static void prepareCommit(
      Transaction transaction, EraseRunner erasures, Supplier<StatementScope> scopeFactory) {
    if (ErasureObligation.listAll(transaction.getBase(), transaction.listChanges()).isEmpty()) {
      recordAbsenceReads(transaction, List.of());
    } else {
      new ErasureTransfer(erasures, scopeFactory.get()).meetObligations();
    }
  }

  /** Makes the commit fail with 40001 if a concurrent one adds to {@code obligations}. */
  private static void recordAbsenceReads(
      Transaction transaction, List<ErasureObligation> obligations) {
    Snapshot base = transaction.getBase();
    for (Change change : transaction.listChanges()) {
      TableState previous = null;
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        recordNameRead(transaction, table.schemaName(), table.name());
      } else if (change instanceof Change.CreateView(var view)) {
        recordNameRead(transaction, view.schemaName(), view.name());
      } else if (change instanceof Change.ReplaceView(_, var view)) {
        recordNameRead(transaction, view.schemaName(), view.name());
      } else if (change instanceof Change.DropTable(long tableId)) {
        previous = base.findTable(tableId);
      } else if (change instanceof Change.AlterTable(TableDefinition table)) {
        recordNameRead(transaction, table.schemaName(), table.name());
        previous = base.findTable(table.id());
        if (previous != null && previous.getDefinition().name().equals(table.name())) {
          continue;
        }
      }
      if (previous != null && TableKeys.findEraseKey(previous.getDefinition()) != null) {
        TableDefinition table = previous.getDefinition();
        transaction.recordCatalogReads(
            List.of(new CatalogRead.Guard(table.id(), base.getErasureGuard(table.id()))));
        if (obligations.stream().noneMatch(known -> known.table().id() == table.id())) {
          transaction.record(
              List.of(ScanRead.ofWholeTable(TableKeys.describeTombstones(table))), List.of());
        }
      }
    }
  }

  private static void recordNameRead(Transaction transaction, String schemaName, String name) {
    transaction.recordCatalogReads(
        List.of(CatalogRead.ReservedName.of(schemaName, name, transaction.getBase())));
  }

  private void meetObligations() {
    List<ErasureObligation> obligations =
        ErasureObligation.listAll(base, transaction.listChanges());
    recordAbsenceReads(transaction, obligations);
    obligations.forEach(this::planObligation);
    runRepetitions();
    for (long tableId : receiverIds) {
      guards.put(
          tableId,
          new ErasureGuard(
              false, guards.getOrDefault(tableId, end.getErasureGuard(tableId)).reservedNames()));
    }
    guards.forEach(
        (tableId, guard) ->
            transaction.record(List.of(), List.of(new Change.SetErasureGuard(tableId, guard))));
  }

  private void planObligation(ErasureObligation obligation) {
    TableDefinition source = obligation.table();
    ErasureGuard committedGuard = base.getErasureGuard(source.id());
    transaction.recordCatalogReads(List.of(new CatalogRead.Guard(source.id(), committedGuard)));
    boolean isIgnored = isIgnored(source);
    boolean hasSuccessor = false;
    List<String> reservedNames = new ArrayList<>();
    for (String name : obligation.lostNames()) {
      if (!end.hasRelation(source.schemaName(), name)) {
        if (!isIgnored || committedGuard.reservedNames().contains(name)) {
          reservedNames.add(name);
        }
      } else if (!isIgnored) {
        planNameTransfer(obligation, name);
        // A table that lost the name earlier may be in use under its present one.
        hasSuccessor |=
            end.findTable(source.id()) == null || !committedGuard.reservedNames().contains(name);
      }
    }
    if (end.findTable(source.id()) != null) {
      guards.put(
          source.id(),
          hasSuccessor ? ErasureGuard.RELEASED : new ErasureGuard(false, reservedNames));
    } else if (!isIgnored && !hasSuccessor) {
      if (obligation.heirIds().isEmpty()) {
        throw WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot drop table \"%s\", because its erased keys could be loaded again: in the same transaction, first run ERASE FROM <successor> LIKE %s, or as its owner discard the erasures with SET LOCAL wharf.ignore_erasures = on",
            source.name(),
            source.name());
      }
      for (long heirId : obligation.heirIds()) {
        TableDefinition heir = requireNonNull(end.findTable(heirId)).getDefinition();
        if (!erasures.hasAllTombstones(scope, heir, source)) {
          repetitions.add(new Repetition(source, heir));
        }
      }
    }
  }

  private boolean isIgnored(TableDefinition source) {
    return scope.session().getSettings().isOn(Setting.IGNORE_ERASURES)
        && (base.findTable(source.id()) == null
            || base.getAccess()
                .isOwner(scope.binding().getAccessPolicy().role(), Securable.ofTable(source.id())));
  }

  private void planNameTransfer(ErasureObligation obligation, String name) {
    TableDefinition source = obligation.table();
    TableState holder = end.findTable(source.schemaName(), name);
    if (holder == null) {
      throw createNameError(source, name, "a view cannot hold erasures");
    }
    TableDefinition target = holder.getDefinition();
    receiverIds.add(target.id());
    if (TableKeys.findEraseKey(target) != null
        && erasures.hasAllTombstones(scope, target, source)) {
      return;
    }
    if (!obligation.heirIds().contains(target.id())) {
      requireRebuild(obligation, target);
    }
    repetitions.add(new Repetition(source, target));
  }

  private void requireRebuild(ErasureObligation obligation, TableDefinition target) {
    TableDefinition source = obligation.table();
    String name = target.name();
    if (!successions.contains(new TableSuccession(source.id(), target.id(), name))) {
      throw createNameError(source, name, "an earlier transaction freed the name");
    }
    String ownerName = end.getAccess().getList(Securable.ofTable(target.id())).ownerName();
    if (!ownerName.equals(obligation.ownerName())) {
      throw createNameError(source, name, "the new table has another owner");
    }
    Field key = requireNonNull(TableKeys.findEraseKey(source));
    Field column = target.findField(key.name());
    if (column == null || !column.type().equals(key.type())) {
      throw createNameError(
          source,
          name,
          "the new table has no column \"%s\" of type %s".formatted(key.name(), key.type()));
    }
    Field targetKey = TableKeys.findEraseKey(target);
    if (targetKey != null && targetKey.id() != column.id()) {
      throw createNameError(source, name, "the new table has another erase_key");
    }
  }

  /** A table passes its erasures on before it receives any, which its successor must not get. */
  private void runRepetitions() {
    while (!repetitions.isEmpty()) {
      Repetition first = repetitions.getFirst();
      Repetition next =
          repetitions.stream()
              .filter(
                  candidate ->
                      repetitions.stream()
                          .noneMatch(other -> other.source().id() == candidate.target().id()))
              .findFirst()
              .orElseThrow(
                  () ->
                      createNameError(
                          first.source(), first.target().name(), "erased tables exchange names"));
      repetitions.remove(next);
      StatementScope current = scope.refreshSnapshot();
      TableDefinition target = requireNonNull(current.catalog().findDefinition(next.target().id()));
      long rowCount =
          erasures.repeatErasures(current, EraseSteps.bindRepetition(target, next.source()));
      scope
          .session()
          .channel()
          .bufferNotice(
              "repeated the erasures of the table that \"%s\" replaces, which removed %d rows"
                  .formatted(target.name(), rowCount));
    }
  }

  private static WharfException createNameError(TableDefinition source, String name, String cause) {
    return WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot reuse the name \"%s\" of a table with erasures, because %s: in the same transaction, run ERASE FROM <new table> LIKE %s, or as the erased table's owner SET LOCAL wharf.ignore_erasures = on",
        name,
        cause,
        source.name());
  }
}
