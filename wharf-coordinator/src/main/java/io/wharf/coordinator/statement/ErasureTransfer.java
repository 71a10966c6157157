package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.settings.Setting;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.EraseSteps;
import io.wharf.table.DomainIndex;
import io.wharf.table.ErasureObligation;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.TableSuccession;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.ErasureGuard.Name;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.Securable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Meets the {@link ErasureObligation}s of a transaction that is about to commit, or throws 55000.
 *
 * <p>Invariant: unless its owner sets {@code wharf.ignore_erasures}, a permanent table keeps every
 * tombstone of an erased table, and so does the next relation under any name that the table lost.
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
  private final Map<Long, List<Name>> inheritedNames = new TreeMap<>();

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
        recordGuardRead(transaction, table.id());
        if (!TableDefinition.isTemporarySchema(table.schemaName())) {
          // DROP SCHEMA and DROP OWNED name no table, so the validation of reads may be suspended.
          transaction.beginDurableWrite();
        }
        if (!EraseDomains.isMember(table)
            && obligations.stream().noneMatch(known -> known.table().id() == table.id())) {
          transaction.record(
              List.of(ScanRead.ofWholeTable(TableKeys.describeTombstones(table))), List.of());
        }
      }
    }
  }

  private static void recordGuardRead(Transaction transaction, long tableId) {
    transaction.recordCatalogReads(
        List.of(new CatalogRead.Guard(tableId, transaction.getBase().getErasureGuard(tableId))));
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
    inheritedNames.forEach(
        (tableId, names) -> {
          names.addAll(guards.getOrDefault(tableId, end.getErasureGuard(tableId)).reservedNames());
          guards.put(tableId, new ErasureGuard(false, names));
        });
    guards.forEach(
        (tableId, guard) -> {
          recordGuardRead(transaction, tableId);
          recordGuard(
              requireNonNull(scope.keepSnapshot().catalog().findDefinition(tableId)), guard);
        });
    transaction.recordCatalogReads(scope.catalog().getLookups().listCatalogReads());
  }

  /** Whether a member is only a copy is in its definition, which no ERASE changes. */
  private void recordGuard(TableDefinition table, ErasureGuard guard) {
    if (EraseDomains.isMember(table) && EraseDomains.isCopy(table) != guard.isReleased()) {
      EraseRunner.recordChange(
          scope, new Change.AlterTable(EraseDomains.withCopyFlag(table, guard.isReleased())));
    }
    EraseRunner.recordChange(scope, new Change.SetErasureGuard(table.id(), guard));
  }

  private void planObligation(ErasureObligation obligation) {
    TableDefinition source = obligation.table();
    recordGuardRead(transaction, source.id());
    List<Name> committedNames = base.getErasureGuard(source.id()).reservedNames();
    boolean isIgnored = isIgnored(source);
    boolean isDropped = end.findTable(source.id()) == null;
    List<Long> successorIds = new ArrayList<>();
    List<Name> freeNames = new ArrayList<>();
    for (Name name : obligation.lostNames()) {
      TableState holder = end.findTable(name.schemaName(), name.name());
      if (!end.hasRelation(name.schemaName(), name.name())) {
        if (!isIgnored || committedNames.contains(name)) {
          freeNames.add(name);
        }
      } else if (holder != null && !StoredViews.isStoredView(holder.getDefinition())) {
        TableDefinition target = holder.getDefinition();
        // Its tombstones are no longer a copy, even if it gets none of the source's.
        inheritNames(target.id(), List.of());
        if (!isIgnored) {
          planNameTransfer(obligation, target);
          // A table that lost the name earlier may be in use under its present one.
          if (isDropped || !committedNames.contains(name)) {
            successorIds.add(target.id());
          }
        }
      } else if (!isIgnored) {
        throw createNameError(source, name.name(), "a view cannot hold erasures");
      }
    }
    boolean isReplaced = !successorIds.isEmpty() && !obligation.hasErasedName();
    if (!isDropped) {
      guards.put(
          source.id(), isReplaced ? ErasureGuard.RELEASED : new ErasureGuard(false, freeNames));
    }
    if (isReplaced) {
      inheritNames(successorIds.getFirst(), freeNames);
    } else if (isDropped && !isIgnored) {
      DomainIndex domains = new DomainIndex(end);
      if (!EraseDomains.isMember(source) || domains.hasOwnErasures(source)) {
        planDrop(obligation);
        inheritNames(obligation.heirIds().getFirst(), freeNames);
      } else if (domains.findDomainOf(source) != null) {
        inheritNames(EraseDomains.getDomainId(source), freeNames);
      }
    }
  }

  /** Guards the tombstones of the table {@code tableId}, which also reserves {@code names}. */
  private void inheritNames(long tableId, List<Name> names) {
    inheritedNames.computeIfAbsent(tableId, _ -> new ArrayList<>()).addAll(names);
  }

  private void planDrop(ErasureObligation obligation) {
    TableDefinition source = obligation.table();
    if (obligation.heirIds().isEmpty() && EraseDomains.isMember(source)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop table \"%s\", because it has erasures that its domain lacks: first run ALTER ERASE DOMAIN %s ADD ERASURES FROM %s, or as its owner discard them with SET LOCAL wharf.ignore_erasures = on",
          source.name(),
          EraseDomains.getDomainName(source),
          source.name());
    }
    if (obligation.heirIds().isEmpty()) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop table \"%s\", because its erased keys could be loaded again: in the same transaction, first run ERASE FROM <successor> LIKE %s, or as its owner discard the erasures with SET LOCAL wharf.ignore_erasures = on",
          source.name(),
          source.name());
    }
    for (long heirId : obligation.heirIds()) {
      TableDefinition heir = requireNonNull(end.findTable(heirId)).getDefinition();
      if (precedesMembership(heir, source) && !repetitions.contains(new Repetition(source, heir))) {
        throw WharfException.format(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot drop table \"%s\", because it joined erase domain \"%s\" after it passed its erasures to table \"%s\": run ERASE FROM %s LIKE %s after it joins, so that both join, or do not let it join",
            source.name(),
            EraseDomains.getDomainName(source),
            heir.name(),
            heir.name(),
            source.name());
      }
      if (!erasures.hasAllTombstones(scope, heir, source)) {
        repetitions.add(new Repetition(source, heir));
      }
    }
  }

  /**
   * Returns whether {@code heir} ran {@code ERASE ... LIKE} before {@code source} joined a domain.
   * That statement is no consent to the domain's erasures.
   */
  private static boolean precedesMembership(TableDefinition heir, TableDefinition source) {
    return EraseDomains.isMember(source) && !EraseDomains.isMember(heir);
  }

  /** Nobody owns the dropped members whose names a domain reserves. */
  private boolean isIgnored(TableDefinition source) {
    return scope.session().getSettings().isOn(Setting.IGNORE_ERASURES)
        && (base.findTable(source.id()) == null
            || EraseDomains.isDomain(source)
            || base.getAccess()
                .isOwner(scope.binding().getAccessPolicy().role(), Securable.ofTable(source.id())));
  }

  private void planNameTransfer(ErasureObligation obligation, TableDefinition target) {
    TableDefinition source = obligation.table();
    if (CopiedKeys.hasJoinedAsCopy(target) && movesEraseKey(source, target)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot reuse the name \"%s\" of a table with erase_key \"%s\", because the new table joined an erase domain as a copy with erase_key \"%s\": create it with the options erase_key and erase_domain, or create it empty and fill it in this transaction",
          target.name(),
          requireNonNull(TableKeys.findEraseKey(source)).name(),
          requireNonNull(TableKeys.findEraseKey(target)).name());
    }
    if (TableKeys.findEraseKey(target) != null
        && erasures.hasAllTombstones(scope, target, source)) {
      return;
    }
    if (!obligation.heirIds().contains(target.id()) || precedesMembership(target, source)) {
      requireRebuild(obligation, target);
    }
    repetitions.add(new Repetition(source, target));
  }

  /** Returns whether {@code target} has the key column of {@code source}, but another erase key. */
  static boolean movesEraseKey(TableDefinition source, TableDefinition target) {
    Field key = EraseDomains.isDomain(source) ? null : TableKeys.findEraseKey(source);
    Field column = key == null ? null : target.findField(key.name());
    return column != null && !column.equals(TableKeys.findEraseKey(target));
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
      BoundStatement.CopyErasures copy =
          EraseSteps.bindRepetition(target, next.source(), current.catalog());
      if (EraseDomains.isMember(copy.table())) {
        new DomainRunner(erasures).shareErasures(current, copy);
        continue;
      }
      long rowCount = erasures.repeatErasures(current, copy);
      scope
          .session()
          .channel()
          .bufferNotice(
              "repeated the erasures of the table that \"%s\" replaces, which removed %d rows"
                  .formatted(target.name(), rowCount));
    }
  }

  private static WharfException createNameError(TableDefinition source, String name, String cause) {
    if (EraseDomains.isDomain(source)) {
      return WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot reuse the name \"%s\" of a dropped member of erase domain \"%s\": give the new table the options erase_key and erase_domain, or SET LOCAL wharf.ignore_erasures = on",
          name,
          EraseDomains.getDomainName(source));
    }
    return WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot reuse the name \"%s\" of a table with erasures, because %s: in the same transaction, run ERASE FROM <new table> LIKE %s, or as the erased table's owner SET LOCAL wharf.ignore_erasures = on",
        name,
        cause,
        source.name());
  }
}
