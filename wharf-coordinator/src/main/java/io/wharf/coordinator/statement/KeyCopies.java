package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.StatementPrivileges;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.KeyCopyBinder;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.ErasureObligation;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureGuard.Name;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.Securable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Follows the keys of the erase domains' members into other tables.
 *
 * <p>Invariant: a permanent table that a statement gives such keys, or values computed from them,
 * is committed only as a member, or with {@code erase_domain = ''}. It joins by itself only through
 * a column whose every value came unchanged from a member.
 */
final class KeyCopies {
  private KeyCopies() {}

  /**
   * Returns the results of {@code action}, which runs {@code statement}, and records its copies.
   */
  static Results runWrite(
      StatementScope scope, BoundStatement statement, Supplier<Results> action) {
    List<Change> changes =
        KeyCopyBinder.recordCopiedKeys(
                statement,
                table -> mayJoin(scope, table),
                table -> isEmpty(scope, table),
                scope.catalog())
            .stream()
            .<Change>map(Change.AlterTable::new)
            .toList();
    if (changes.isEmpty()
        && statement instanceof BoundStatement.Modify modify
        && isFirstWrite(scope, modify.modification().table())) {
      reportOutsideCopy(scope, modify.modification());
    }
    // All writes of the statement have the definitions that it was bound with.
    Results results = action.get();
    changes.forEach(change -> EraseRunner.recordChange(scope, change));
    return results;
  }

  private static boolean isFirstWrite(StatementScope scope, TableDefinition table) {
    return !CopiedKeys.isDecided(table)
        && CopiedKeys.getOrigins(table).isEmpty()
        && !TableDefinition.isTemporarySchema(table.schemaName())
        && isEmpty(scope, table);
  }

  /** Sends a notice if {@code write}, whose table stays outside the domains, reads a member. */
  static void reportOutsideCopy(StatementScope scope, LogicalStatement.Modification write) {
    PlanNodes.collect(write.root(), PlanNode.Scan.class).stream()
        .map(scan -> scope.catalog().findDefinition(scan.tableId()))
        .filter(source -> source != null && EraseDomains.isMember(source))
        .findFirst()
        .ifPresent(
            source ->
                scope
                    .binding()
                    .sendNotice(
                        "table \"%s\" has data of table \"%s\", but is not a member of its erase domain \"%s\""
                            .formatted(
                                write.table().name(),
                                source.name(),
                                EraseDomains.getDomainName(source))));
  }

  private static boolean isEmpty(StatementScope scope, TableDefinition table) {
    TableState state = scope.catalog().getSnapshot().findTable(table.id());
    return state != null && state.getLiveRowCount() == 0;
  }

  /**
   * Joining is final and deletes rows, so it needs the table's owner, and a table without committed
   * rows.
   */
  private static boolean mayJoin(StatementScope scope, TableDefinition table) {
    Snapshot base = scope.transactions().getTransaction().getBase();
    TableState committed = base.findTable(table.id());
    return committed == null
        || TableDefinition.isTemporarySchema(table.schemaName())
        || (committed.getNextRowId() == 0
            && base.getAccess()
                .isOwner(scope.binding().getAccessPolicy().role(), Securable.ofTable(table.id())));
  }

  /**
   * Makes the undecided tables join whose domain is unambiguous, or throws 42501. Calls {@code
   * scopeFactory}, which moves to the newest snapshot, only for an undecided table.
   */
  static void joinDomains(Transaction transaction, Supplier<StatementScope> scopeFactory) {
    for (TableDefinition table : listUndecidedTables(transaction)) {
      StatementScope scope = scopeFactory.get();
      BoundStatement.AlterTable join = KeyCopyBinder.bindJoin(table, scope.catalog());
      if (join != null && mayJoin(scope, table) && !takesOtherKey(transaction, join.table())) {
        TableState committed = transaction.getBase().findTable(table.id());
        if (committed != null) {
          // A concurrent row has no recorded origin, and the join may delete it.
          transaction.record(List.of(ScanRead.ofWholeTable(committed.getDefinition())), List.of());
        }
        StatementPrivileges.check(join, scope.session().user().getAuthorizer());
        transaction.recordCatalogReads(scope.catalog().getLookups().listCatalogReads());
        EraseRunner.recordChange(scope, new Change.AlterTable(join.table()));
      }
    }
  }

  /** The erase key of the table that {@code member} replaces has precedence over a copied one. */
  private static boolean takesOtherKey(Transaction transaction, TableDefinition member) {
    return ErasureObligation.listAll(transaction.getBase(), transaction.listChanges()).stream()
        .filter(obligation -> obligation.lostNames().contains(Name.of(member)))
        .anyMatch(obligation -> ErasureTransfer.movesEraseKey(obligation.table(), member));
  }

  /** Throws 55000 if {@code transaction} leaves a table undecided. */
  static void requireDecided(Transaction transaction) {
    List<TableDefinition> tables = listUndecidedTables(transaction);
    if (tables.isEmpty()) {
      return;
    }
    TableDefinition table = tables.getFirst();
    Map<Integer, Set<String>> origins = CopiedKeys.getOrigins(table);
    throw WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" would get %s of an erase domain in %s, but its membership is ambiguous: its owner must set the options erase_key and erase_domain, or erase_domain = '' for a copy that no erasure reaches",
        table.name(),
        origins.values().stream().anyMatch(CopiedKeys::hasUnchangedKeys)
            ? "the keys"
            : "values computed from the keys",
        origins.keySet().stream()
            .map(fieldId -> "column \"" + table.getField(fieldId).name() + "\"")
            .collect(Collectors.joining(" and ")));
  }

  private static List<TableDefinition> listUndecidedTables(Transaction transaction) {
    Map<Long, TableDefinition> definitions = new LinkedHashMap<>();
    for (Change change : transaction.listChanges()) {
      if (change instanceof Change.CreateTable(TableDefinition table)) {
        definitions.put(table.id(), table);
      } else if (change instanceof Change.AlterTable(TableDefinition table)) {
        definitions.put(table.id(), table);
      } else if (change instanceof Change.DropTable(long tableId)) {
        definitions.remove(tableId);
      }
    }
    return definitions.values().stream()
        .filter(
            table ->
                !TableDefinition.isTemporarySchema(table.schemaName())
                    && !CopiedKeys.getOrigins(table).isEmpty())
        .toList();
  }
}
