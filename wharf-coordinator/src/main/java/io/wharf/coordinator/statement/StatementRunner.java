package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.PrivilegeCommands;
import io.wharf.coordinator.access.StatementPrivileges;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.table.AdoptionTransfers;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Passes a bound statement to the runner of its family. Thread-safe. */
public final class StatementRunner {
  private final QueryRunner queries;
  private final ModificationRunner modifications;
  private final EraseRunner erasures;
  private final DomainRunner domains;
  private final DefinitionRunner definitions;
  private final MaintenanceRunner maintenance;
  private final SessionDirectory sessions;

  public StatementRunner(
      QueryRunner queries,
      ModificationRunner modifications,
      EraseRunner erasures,
      DefinitionRunner definitions,
      MaintenanceRunner maintenance,
      SessionDirectory sessions) {
    this.queries = queries;
    this.modifications = modifications;
    this.erasures = erasures;
    this.domains = new DomainRunner(erasures);
    this.definitions = definitions;
    this.maintenance = maintenance;
    this.sessions = sessions;
  }

  /**
   * A missing object is a loss of data, unless VACUUM has expired a snapshot that is being read, or
   * has deleted the transaction's own files.
   */
  Results run(StatementScope scope, BoundStatement statement) {
    try {
      Results results = dispatch(scope, statement);
      domains.applyAddedSets(scope, statement);
      // A query's rows may be read after its transaction has ended.
      boolean hasChanges = scope.transactions().hasChanges();
      return statement instanceof BoundStatement.Select
          ? results.onMissingFile(() -> scope.catalog().requireRetained(hasChanges))
          : results;
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.UNDEFINED_FILE
          && !(statement instanceof BoundStatement.CopyFrom)) {
        scope
            .catalog()
            .requireRetained(
                !(statement instanceof BoundStatement.Select) || scope.transactions().hasChanges());
        scope.transactions().getTransaction().requireChangesRetained();
      }
      throw e;
    }
  }

  /** Passes the state of the tables that {@code transaction} replaces to their successors. */
  void prepareCommit(Transaction transaction, Supplier<StatementScope> scopeFactory) {
    transaction.record(
        List.of(),
        AdoptionTransfers.planRebuilds(
            transaction.getBase(), transaction.listChanges(), maintenance::getPastSnapshot));
    KeyCopies.joinDomains(transaction, scopeFactory);
    ErasureTransfer.prepareCommit(transaction, erasures, scopeFactory);
    // A table that takes the name of a member has now joined.
    KeyCopies.requireDecided(transaction);
    DomainEnrollment.prepareCommit(transaction, domains, scopeFactory);
  }

  boolean maySetErasedKey(StatementScope scope, LogicalStatement.Modification modification) {
    return modifications.maySetErasedKey(scope, modification);
  }

  private Results dispatch(StatementScope scope, BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Select select -> queries.runSelect(scope, select);
      case BoundStatement.Modify _, BoundStatement.Undo _, BoundStatement.CopyFrom _ ->
          KeyCopies.runWrite(scope, statement, () -> modifications.run(scope, statement));
      case BoundStatement.CreateTableAs _ -> modifications.run(scope, statement);
      case BoundStatement.ModifyingWith with ->
          KeyCopies.runWrite(
              scope, with, () -> ModifyingWithRunner.run(scope, with, modifications));
      case BoundStatement.SetConfig set -> queries.runSetConfig(scope, set);
      case BoundStatement.SignalSessions signal ->
          new AccessCommandRunner(scope)
              .signalSessions(sessions, signal, queries.runSelect(scope, signal.rows()));
      case BoundStatement.ChangeAccess change ->
          definitions.define(
              scope,
              change.command().commandTag(),
              new AccessCommandRunner(scope).planChanges(change));
      case BoundStatement.RestoreDropped restore -> {
        Results results = erasures.restoreDropped(scope, restore);
        RestoredAccess.restrictTable(scope, restore);
        yield results;
      }
      case BoundStatement.CopyErasures copy ->
          EraseDomains.isMember(copy.table())
              ? domains.copyErasures(scope, copy)
              : erasures.copyErasures(scope, copy);
      case BoundStatement.OnDomain onDomain -> domains.run(scope, onDomain);
      case BoundStatement.Erase erase -> erasures.run(scope, erase);
      case BoundStatement.CopyTo copy -> queries.runCopyTo(scope, copy);
      case BoundStatement.Explain explain -> runExplain(scope.withProfiling(), explain);
      case BoundStatement.Prepare prepare -> {
        scope.session().objects().addPrepared(prepare, scope.binding().source());
        yield Results.ofTag("PREPARE");
      }
      case BoundStatement.Execute execute ->
          run(withArguments(scope, execute), execute.statement());
      case BoundStatement.Optimize optimize -> maintenance.runOptimize(scope, optimize);
      case BoundStatement.ForgetFiles forget -> maintenance.runForgetFiles(scope, forget);
      case BoundStatement.AlterSystem alter -> maintenance.runAlterSystem(scope, alter);
      case BoundStatement.Vacuum vacuum -> maintenance.runVacuum(scope, vacuum);
      case BoundStatement.NoOperation none -> {
        scope.transactions().completeNoOperation(none.commandTag());
        yield Results.ofTag(none.commandTag());
      }
      case BoundStatement.Session _ ->
          throw new IllegalArgumentException("session commands are not bound");
      case BoundStatement.CreateTable create ->
          definitions.define(
              scope,
              "CREATE TABLE",
              List.of(
                  new Change.CreateTable(
                      create
                          .table()
                          .withLikeSourceVersion(
                              scope.transactions().getTransaction().getSnapshotSequence()))));
      case BoundStatement.AlterTable alter -> definitions.runAlterTable(scope, alter);
      case BoundStatement.Comment comment ->
          definitions.define(
              scope,
              "COMMENT",
              List.of(
                  new Change.SetComment(
                      StatementPrivileges.identifyTarget(comment),
                      comment.columnKey(),
                      comment.text())));
      case BoundStatement.DropIndexes drop ->
          definitions.define(
              scope,
              "DROP INDEX",
              drop.tables().stream().<Change>map(Change.AlterTable::new).toList());
      case BoundStatement.AddFiles add ->
          KeyCopies.runWrite(scope, add, () -> definitions.runAddFiles(scope, add));
      case BoundStatement.ImportTable create -> definitions.runImportTable(scope, create);
      case BoundStatement.DropTables drop ->
          definitions.define(
              scope,
              "DROP TABLE",
              drop.tables().stream().map(DefinitionRunner::dropTable).toList());
      case BoundStatement.Truncate truncate ->
          definitions.define(
              scope,
              "TRUNCATE TABLE",
              truncate.tables().stream()
                  .<Change>map(table -> new Change.Truncate(table.id()))
                  .toList());
      case BoundStatement.CreateSchema create ->
          definitions.define(
              scope,
              "CREATE SCHEMA",
              new PrivilegeCommands(scope.binding().getAccessPolicy())
                  .planCreateSchema(create.name(), create.ownerName()));
      case BoundStatement.DropSchemas drop -> definitions.runDropSchemas(scope, drop);
      case BoundStatement.CreateView create ->
          definitions.define(
              scope,
              create.view().isFunction()
                  ? "CREATE FUNCTION"
                  : create.view().isMaterialized() ? "CREATE MATERIALIZED VIEW" : "CREATE VIEW",
              create.replace()
                  ? List.of(new Change.ReplaceView(create.view().name(), create.view()))
                  : List.of(new Change.CreateView(create.view())));
      case BoundStatement.RenameView rename ->
          definitions.define(
              scope,
              rename.commandTag(),
              List.of(new Change.ReplaceView(rename.previous().name(), rename.view())));
      case BoundStatement.StoreView store -> runStoreView(scope, store);
      case BoundStatement.RefreshView refresh -> queries.runRefresh(scope, refresh);
      case BoundStatement.DropMaterializedViews drop ->
          definitions.define(
              scope,
              "DROP MATERIALIZED VIEW",
              Stream.concat(
                      drop.tables().stream().map(DefinitionRunner::dropTable),
                      drop.views().stream().map(DefinitionRunner::dropView))
                  .toList());
      case BoundStatement.DropViews drop ->
          definitions.define(
              scope,
              drop.views().stream().anyMatch(ViewDefinition::isFunction)
                  ? "DROP FUNCTION"
                  : "DROP VIEW",
              drop.views().stream().map(DefinitionRunner::dropView).toList());
    };
  }

  private Results runStoreView(StatementScope scope, BoundStatement.StoreView store) {
    ModificationKind kind = new ModificationKind.StoreView(store);
    Results results =
        store.modification() == null
            ? definitions.define(scope, kind.commandName(), kind.listInitialChanges())
            : modifications.run(scope, store);
    if (store.notice() != null) {
      scope.binding().sendNotice(store.notice());
    }
    return results;
  }

  private Results runExplain(StatementScope scope, BoundStatement.Explain explain) {
    BoundStatement statement = explain.statement();
    if (statement instanceof BoundStatement.Execute execute) {
      return runExplain(
          withArguments(scope, execute),
          new BoundStatement.Explain(execute.statement(), explain.analyze()));
    }
    if (!explain.analyze()) {
      return toResults(
          explain,
          statement instanceof BoundStatement.Select select
              ? queries.explainQuery(scope, select)
              : PlanPrinter.print(modifications.plan(scope, statement)));
    }
    long startNanos = System.nanoTime();
    List<String> lines = new ArrayList<>();
    WriteResult write = null;
    if (statement instanceof BoundStatement.Select select) {
      QueryRunner.StartedQuery query = queries.startQuery(scope, select);
      try (Results rows = Results.ofExecution(select.resultColumns(), query.execution(), _ -> "")) {
        rows.drain(_ -> {});
        lines.addAll(PlanPrinter.print(query.plan(), query.figures()));
      }
    } else {
      try (Results results =
          KeyCopies.runWrite(
              scope,
              statement,
              () ->
                  modifications.run(
                      scope,
                      statement,
                      (plan, execution) ->
                          lines.addAll(PlanPrinter.print(plan, execution::describeRun))))) {
        write = results.getWrite();
      }
    }
    lines.add(
        String.format(
            Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - startNanos) / 1e6));
    return toResults(explain, lines).withWrite(write);
  }

  private static Results toResults(BoundStatement.Explain explain, List<String> lines) {
    return Results.ofRows(
        explain.resultColumns(),
        lines.stream().map(line -> List.of(Value.of(line))).toList(),
        "EXPLAIN");
  }

  private static StatementScope withArguments(
      StatementScope scope, BoundStatement.Execute execute) {
    return scope.withParameters(
        execute.arguments().stream()
            .map(scope.binding().getConstantEvaluator()::evaluate)
            .toList());
  }
}
