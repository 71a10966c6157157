package io.wharf.coordinator.statement;

import io.wharf.coordinator.transaction.WriteIntent;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.table.model.StoredWrites.Effect;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells which statements write, and what they change. */
final class WriteIntents {
  private WriteIntents() {}

  /** Returns the write that {@code statement} is or executes, or null. It binds no name. */
  static @Nullable Statement findWrite(Statement statement, SessionObjects objects) {
    return switch (statement) {
      case DataChange _,
          Definition _,
          AccessCommand _,
          Command.CopyFrom _,
          Command.Truncate _,
          Command.Erase _,
          Command.EraseLike _,
          Command.OnDomain _,
          Command.Restore _,
          Command.Revert _,
          Command.ModifyingWith _,
          Command.Analyze _ ->
          statement;
      case Command.Explain explain ->
          explain.analyze() ? findWrite(explain.statement(), objects) : null;
      case Command.Execute execute -> {
        SessionObjects.Prepared prepared = objects.findPrepared(execute.name());
        yield prepared == null ? null : findWrite(prepared.statement().statement(), objects);
      }
      case Query _,
          SessionCommand _,
          Command.CopyTo _,
          Command.Prepare _,
          Command.Optimize _,
          Command.ForgetFiles _,
          Command.AlterSystem _,
          Command.Vacuum _ ->
          null;
    };
  }

  /** Returns null if {@code statement} records no changes in its transaction. */
  static @Nullable WriteIntent describeWrite(BoundStatement statement) {
    BoundStatement executed = findExecutedStatement(statement);
    List<TableDefinition> targets = listTargets(executed);
    if (targets == null) {
      return null;
    }
    Set<Long> permanentIds =
        targets.stream()
            .filter(table -> !TableDefinition.isTemporarySchema(table.schemaName()))
            .map(TableDefinition::id)
            .collect(Collectors.toUnmodifiableSet());
    return new WriteIntent(
        getEffect(executed, !targets.isEmpty() && permanentIds.isEmpty()),
        permanentIds,
        targets.stream().anyMatch(table -> !permanentIds.contains(table.id()))
            || (executed instanceof BoundStatement.DropViews(List<ViewDefinition> views)
                && views.stream().anyMatch(ViewDefinition::isTemporary)));
  }

  private static Effect getEffect(BoundStatement statement, boolean hasOnlyTemporaryTargets) {
    if (statement instanceof BoundStatement.NoOperation
        || statement instanceof BoundStatement.RefreshView
        || (statement instanceof BoundStatement.DropMaterializedViews(var tables, var incremental)
            && tables.isEmpty()
            && incremental.isEmpty())
        || (statement instanceof BoundStatement.DropTables drop && drop.tables().isEmpty())
        || (statement instanceof BoundStatement.DropIndexes indexes && indexes.tables().isEmpty())
        || (statement instanceof BoundStatement.DropViews views && views.views().isEmpty())) {
      return Effect.NONE;
    }
    return hasOnlyTemporaryTargets || changesOnlyTemporaryMetadata(statement)
        ? Effect.TEMPORARY
        : Effect.PERMANENT;
  }

  private static BoundStatement findExecutedStatement(BoundStatement statement) {
    if (statement instanceof BoundStatement.Explain explain && explain.analyze()) {
      return findExecutedStatement(explain.statement());
    }
    return statement instanceof BoundStatement.Execute execute ? execute.statement() : statement;
  }

  private static boolean changesOnlyTemporaryMetadata(BoundStatement statement) {
    if (statement instanceof BoundStatement.DropViews(List<ViewDefinition> views)) {
      return !views.isEmpty() && views.stream().allMatch(ViewDefinition::isTemporary);
    }
    return (statement instanceof BoundStatement.CreateView create && create.view().isTemporary())
        || (statement instanceof BoundStatement.RenameView rename && rename.view().isTemporary())
        || (statement instanceof BoundStatement.Comment comment
            && comment.schemaName() != null
            && TableDefinition.isTemporarySchema(comment.schemaName()));
  }

  /** Returns the tables that {@code statement} changes, or null if it is no write. */
  private static @Nullable List<TableDefinition> listTargets(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Modify modify -> List.of(modify.modification().table());
      case BoundStatement.ModifyingWith with ->
          with.parts().stream()
              .map(WriteIntents::listTargets)
              .filter(Objects::nonNull)
              .flatMap(List::stream)
              .toList();
      case BoundStatement.Undo undo -> List.of(undo.modification().table());
      case BoundStatement.CreateTableAs create -> List.of(create.modification().table());
      case BoundStatement.CopyFrom copy -> List.of(copy.modification().table());
      case BoundStatement.RestoreDropped restore -> List.of(restore.getTable());
      case BoundStatement.CopyErasures copy -> List.of(copy.table());
      case BoundStatement.OnDomain onDomain -> List.of(onDomain.domain());
      case BoundStatement.Erase erase -> List.of(erase.table());
      case BoundStatement.CreateTable create -> List.of(create.table());
      case BoundStatement.AlterTable alter -> List.of(alter.table());
      case BoundStatement.AddFiles add -> List.of(add.table());
      case BoundStatement.ImportTable create -> List.of(create.target());
      case BoundStatement.DropTables drop -> drop.tables();
      case BoundStatement.DropMaterializedViews drop -> drop.tables();
      case BoundStatement.StoreView store -> List.of(store.table());
      case BoundStatement.Truncate truncate -> truncate.tables();
      case BoundStatement.DropIndexes drop -> drop.tables();
      case BoundStatement.ChangeAccess _,
          BoundStatement.Comment _,
          BoundStatement.CreateSchema _,
          BoundStatement.DropSchemas _,
          BoundStatement.CreateView _,
          BoundStatement.RenameView _,
          BoundStatement.DropViews _,
          BoundStatement.RefreshView _,
          BoundStatement.NoOperation _ ->
          List.of();
      case BoundStatement.Select _,
          BoundStatement.SetConfig _,
          BoundStatement.SignalSessions _,
          BoundStatement.CopyTo _,
          BoundStatement.Explain _,
          BoundStatement.Prepare _,
          BoundStatement.Execute _,
          BoundStatement.Optimize _,
          BoundStatement.Vacuum _,
          BoundStatement.AlterSystem _,
          BoundStatement.ForgetFiles _,
          BoundStatement.Session _ ->
          null;
    };
  }
}
