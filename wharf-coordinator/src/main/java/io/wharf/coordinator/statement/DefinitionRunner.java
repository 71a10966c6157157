package io.wharf.coordinator.statement;

import io.wharf.coordinator.adopt.AdoptionService;
import io.wharf.coordinator.adopt.LedgerUpgrade;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.table.AdoptionRule;
import io.wharf.table.MovedNames;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the statements that change the catalog or adopt files. Thread-safe. */
public final class DefinitionRunner {
  private final AdoptionService adoptions;
  private final LedgerUpgrade ledgerUpgrade;
  private final KeyConstraints keyConstraints;
  private final StatementExecutor executor;

  public DefinitionRunner(
      AdoptionService adoptions,
      LedgerUpgrade ledgerUpgrade,
      KeyConstraints keyConstraints,
      StatementExecutor executor) {
    this.adoptions = adoptions;
    this.ledgerUpgrade = ledgerUpgrade;
    this.keyConstraints = keyConstraints;
    this.executor = executor;
  }

  Results runAddFiles(StatementScope initialScope, BoundStatement.AddFiles add) {
    AdoptionRule.CopiedFiles option =
        AdoptionRule.CopiedFiles.resolveOption(add.table(), add.options());
    StatementScope scope = awaitUpgradedLedger(initialScope);
    // The statement skips the adopted locations, which a TRUNCATE resets.
    scope
        .transactions()
        .getTransaction()
        .record(List.of(ScanRead.ofNoRows(add.table())), List.of());
    return runAdoption(
        scope,
        "ALTER TABLE",
        snapshot -> {
          Transaction transaction = scope.transactions().getTransaction();
          AdoptionService.AdoptionPlan plan =
              adoptions.planAddFiles(
                  snapshot,
                  add.table().id(),
                  MovedNames.findMovedNames(
                      transaction.getBase(), transaction.listChanges(), add.table()),
                  add.pattern(),
                  option,
                  scope.session().getSettings().timeZone,
                  scope.binding()::reservePlanMemory,
                  scope.cancellation());
          List<UUID> absentDigests = new ArrayList<>(plan.absentDigests());
          if (option != AdoptionRule.CopiedFiles.ADD) {
            absentDigests.addAll(plan.rowMarkers().values());
            absentDigests.addAll(plan.firstMarkers());
          }
          transaction.recordCatalogReads(
              List.of(
                  CatalogRead.AbsentDigests.of(
                      add.table().id(), absentDigests, transaction.getBase())));
          return new RewrittenFiles(executor, scope, add.table().id()).applyOption(plan, option);
        });
  }

  private StatementScope awaitUpgradedLedger(StatementScope scope) {
    if (!scope.catalog().getSnapshot().getFileLedger().needsUpgrade()) {
      return scope;
    }
    ledgerUpgrade.completeUpgrade(scope.cancellation());
    StatementScope refreshed = scope.refreshSnapshot();
    if (refreshed.catalog().getSnapshot().getFileLedger().needsUpgrade()) {
      throw new WharfException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: the transaction's snapshot precedes the upgrade of the file ledger");
    }
    return refreshed;
  }

  Results runImportTable(StatementScope scope, BoundStatement.ImportTable create) {
    return runAdoption(
        scope,
        "CREATE TABLE",
        snapshot ->
            adoptions.planImport(
                snapshot,
                create.target(),
                create.location(),
                scope.binding()::reservePlanMemory,
                scope.cancellation()));
  }

  Results runDropSchemas(StatementScope scope, BoundStatement.DropSchemas drop) {
    return define(
        scope,
        "DROP SCHEMA",
        drop.names().stream().flatMap(name -> dropSchema(scope, name, drop.cascade())).toList());
  }

  Results runAlterTable(StatementScope initialScope, BoundStatement.AlterTable alter) {
    List<Change> changes = List.of(new Change.AlterTable(alter.table()));
    initialScope.transactions().requireWritable(alter.commandTag());
    StatementScope scope =
        alter.uniqueCheck() == null
            ? initialScope
            : Reservations.reserveTableIfNeeded(
                initialScope,
                alter.table(),
                initialScope.withChanges(changes).plan(alter.uniqueCheck()));
    scope
        .transactions()
        .getTransaction()
        .record(
            keyConstraints.checkNotNull(
                scope.withChanges(changes), alter.previous(), alter.table()),
            List.of());
    if (alter.uniqueCheck() != null) {
      scope
          .transactions()
          .getTransaction()
          .record(
              keyConstraints.checkUnique(
                  scope.withChanges(changes), alter.table(), alter.uniqueCheck()),
              List.of());
    }
    // A new schema version would fail the table's open writers.
    boolean isUnchanged =
        alter.table().equals(alter.previous().withProperties(alter.previous().properties()));
    return define(scope, alter.commandTag(), isUnchanged ? List.of() : changes);
  }

  Results define(StatementScope scope, String commandTag, List<Change> changes) {
    scope.transactions().requireWritable(commandTag);
    scope.transactions().recordChanges(List.of(), ViewMigration.prependTo(changes, scope));
    return Results.ofWrite(new WriteResult(commandTag, 0));
  }

  private Results runAdoption(
      StatementScope scope,
      String commandTag,
      Function<Snapshot, AdoptionService.AdoptionPlan> planner) {
    scope.transactions().requireWritable(commandTag);
    AdoptionService.AdoptionPlan plan = planner.apply(scope.catalog().getSnapshot());
    scope
        .transactions()
        .recordChanges(keyConstraints.checkAddedFiles(scope, plan.changes()), plan.changes());
    scope
        .binding()
        .sendNotice(
            "adopted %d files with %d rows".formatted(plan.files().size(), plan.rowCount()));
    return Results.ofWrite(new WriteResult(commandTag, plan.rowCount()));
  }

  private static Stream<Change> dropSchema(StatementScope scope, String name, boolean cascade) {
    List<Change> changes = new ArrayList<>();
    if (cascade) {
      changes.addAll(scope.catalog().getSnapshot().planRelationDrops(name::equals));
    }
    changes.add(new Change.DropSchema(name));
    return changes.stream();
  }

  static Change dropTable(TableDefinition table) {
    return new Change.DropTable(table.id());
  }

  static Change dropView(ViewDefinition view) {
    return new Change.DropView(view.schemaName(), view.name());
  }
}
