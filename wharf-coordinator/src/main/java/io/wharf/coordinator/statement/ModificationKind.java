package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.List;

/** What differs between the statements that a {@link ModificationRunner} runs. */
interface ModificationKind {
  static ModificationKind of(BoundStatement statement, StatementScope scope) {
    return switch (statement) {
      case BoundStatement.Undo undo -> new UndoModification(undo);
      case BoundStatement.Modify modify ->
          new Plain(modify.modification(), modify.kind(), modify.reservesReads());
      case BoundStatement.CreateTableAs create -> new CreateTableAs(create.modification());
      case BoundStatement.StoreView store -> new StoreView(store);
      case BoundStatement.CopyFrom copy ->
          new CopyModification(copy, scope.session(), scope.catalog().getLocations());
      default ->
          throw new IllegalArgumentException(
              statement.getClass().getSimpleName() + " changes no rows");
    };
  }

  Modification modification();

  String commandName();

  /** Returns whether the statement reserves its read set whatever its estimated size. */
  default boolean alwaysReserves() {
    return false;
  }

  /** Returns what the result depends on besides the scans of the plan. */
  default List<ScanRead> listImplicitReads() {
    return List.of();
  }

  /** Returns the changes that precede the written rows. */
  default List<Change> listInitialChanges() {
    return List.of();
  }

  /** Returns the changes to the file ledger that follow the written rows. */
  default List<Change> planLedgerChanges(StatementScope scope, Scheduler scheduler) {
    return List.of();
  }

  /** Checks the statement on its final snapshot, before it writes anything. */
  default void checkSnapshot(StatementScope scope, StatementExecutor executor) {}

  /** Returns the plan's inputs, given those of a plan that reads only tables. */
  default PlanInputs createInputs(PlanInputs tableInputs) {
    return tableInputs;
  }

  /** Checks and reports what the finished {@code execution} did with its input. */
  default void reportInput(Execution execution) {}

  /** Adds to the transaction what the statement records besides its reads and rows. */
  default void recordEffects(StatementScope scope) {}

  default WriteResult createResult(long rowCount) {
    return new WriteResult(commandName() + " " + rowCount, rowCount);
  }

  /** INSERT, UPDATE, DELETE or MERGE. */
  record Plain(Modification modification, BoundStatement.ModifyKind command, boolean reservesReads)
      implements ModificationKind {
    @Override
    public String commandName() {
      return command == BoundStatement.ModifyKind.UPSERT ? "INSERT" : command.name();
    }

    @Override
    public void recordEffects(StatementScope scope) {
      if (command == BoundStatement.ModifyKind.MERGE) {
        scope.transactions().getTransaction().recordMerge();
      }
    }

    @Override
    public WriteResult createResult(long rowCount) {
      return commandName().equals("INSERT")
          ? new WriteResult("INSERT 0 " + rowCount, rowCount)
          : ModificationKind.super.createResult(rowCount);
    }
  }

  /** CREATE or REFRESH of a stored materialized view. */
  record StoreView(BoundStatement.StoreView statement) implements ModificationKind {
    @Override
    public Modification modification() {
      return requireNonNull(statement.modification());
    }

    @Override
    public String commandName() {
      return (statement.previous() == null ? "CREATE" : "REFRESH") + " MATERIALIZED VIEW";
    }

    /**
     * A REFRESH changes a table that others read, so all writes of its sources conflict with it.
     */
    @Override
    public boolean alwaysReserves() {
      return statement.previous() != null;
    }

    @Override
    public List<Change> listInitialChanges() {
      TableDefinition table = statement.table();
      if (statement.previous() == null) {
        return List.of(new Change.CreateTable(table));
      }
      Change truncation = new Change.Truncate(table.id());
      return table.equals(statement.previous())
          ? List.of(truncation)
          : List.of(truncation, new Change.AlterTable(table));
    }

    @Override
    public WriteResult createResult(long rowCount) {
      return new WriteResult(
          statement.previous() == null ? "SELECT " + rowCount : commandName(), rowCount);
    }
  }

  /** CREATE TABLE AS. */
  record CreateTableAs(Modification modification) implements ModificationKind {
    @Override
    public String commandName() {
      return "SELECT";
    }

    @Override
    public List<Change> listInitialChanges() {
      return List.of(new Change.CreateTable(modification.table()));
    }

    @Override
    public void recordEffects(StatementScope scope) {
      if (!EraseDomains.isMember(modification.table())) {
        KeyCopies.reportOutsideCopy(scope, modification);
      }
    }
  }
}
