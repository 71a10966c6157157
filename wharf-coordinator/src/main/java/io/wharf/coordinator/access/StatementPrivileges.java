package io.wharf.coordinator.access;

import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.Catalog;
import io.wharf.table.model.Securable;

/**
 * What each kind of statement needs, besides the privileges that the binder has checked on the rows
 * that it reads and changes. The switch has no default, so that a new kind cannot go unchecked.
 */
public final class StatementPrivileges {
  private static final String USE_LOCATIONS = "adopt files by their path or URI";

  private StatementPrivileges() {}

  /** Throws 42501 unless the role of {@code user} may run {@code statement}. */
  public static void check(BoundStatement statement, Authorizer user) {
    switch (statement) {
      case BoundStatement.Select _,
          BoundStatement.Modify _,
          BoundStatement.ModifyingWith _,
          BoundStatement.Undo _,
          BoundStatement.SetConfig _,
          BoundStatement.Prepare _,
          BoundStatement.NoOperation _,
          BoundStatement.Session _ -> {}
      // These depend on roles and sessions, and are checked as those are resolved.
      case BoundStatement.ChangeAccess _, BoundStatement.SignalSessions _ -> {}
      case BoundStatement.Comment comment -> checkComment(comment, user);
      case BoundStatement.DropIndexes drop -> drop.tables().forEach(user::requireOwner);
      case BoundStatement.Explain explain -> check(explain.statement(), user);
      case BoundStatement.Execute execute -> check(execute.statement(), user);
      case BoundStatement.CopyFrom copy -> {
        if (copy.location() != null) {
          var _ = user.requireOnLocation(copy.location(), Privilege.READ);
        }
      }
      case BoundStatement.CopyTo copy -> {
        if (copy.location() != null) {
          var _ = user.requireOnLocation(copy.location(), Privilege.WRITE);
        }
      }
      case BoundStatement.AddFiles _, BoundStatement.ImportTable _ ->
          user.requireAdministrator(USE_LOCATIONS);
      case BoundStatement.Erase erase -> user.requirePrivilege(erase.table(), Privilege.ERASE);
      case BoundStatement.CreateDomain _ -> user.requireOnDatabase(Privilege.CREATE);
      case BoundStatement.DropDomain drop -> user.requireDomainOwner(drop.domain());
      case BoundStatement.EraseFromDomain erase ->
          user.requireOnDomain(erase.domain(), Privilege.ERASE);
      case BoundStatement.ExtendDomain extend -> {
        user.requireDomainOwner(extend.domain());
        // Every member's writers can then test whether a key was erased from the source.
        user.requirePrivilege(extend.source(), Privilege.INSERT);
      }
      case BoundStatement.RestoreDropped restore -> {
        user.requireOwner(restore.source());
        user.requireCreate(restore.source().schemaName());
      }
      case BoundStatement.CopyErasures copy -> {
        if (copy.createsTable()) {
          user.requireCreate(copy.table().schemaName());
        } else {
          user.requirePrivilege(copy.table(), Privilege.ERASE);
        }
        user.requireJoinPrivilege(copy.table());
        // A copy lets its owner test whether a key was erased, as an INSERT into the source does.
        user.requirePrivilege(copy.source(), Privilege.INSERT);
      }
      case BoundStatement.Truncate truncate ->
          truncate.tables().forEach(table -> user.requirePrivilege(table, Privilege.TRUNCATE));
      case BoundStatement.Optimize optimize ->
          checkMaintenance(optimize.table(), optimize.purge(), user);
      case BoundStatement.ForgetFiles _ -> user.requireAdministrator("FORGET FILES");
      case BoundStatement.AlterSystem _ -> user.requireAdministrator("ALTER SYSTEM");
      case BoundStatement.Vacuum vacuum -> {
        if (vacuum.tables().isEmpty() && !vacuum.onlyDropped()) {
          user.requireAdministrator("VACUUM all tables");
        }
        vacuum.tables().forEach(table -> checkMaintenance(table, vacuum.retention() != null, user));
      }
      case BoundStatement.CreateTable create -> checkCreation(create.table(), user);
      case BoundStatement.CreateTableAs create ->
          checkCreation(create.modification().table(), user);
      case BoundStatement.AlterTable alter -> {
        user.requireOwner(alter.previous());
        user.requireJoinPrivilege(alter.table());
        if (!alter.table().name().equals(alter.previous().name())) {
          user.requireCreate(alter.table().schemaName());
        }
      }
      case BoundStatement.DropTables drop -> drop.tables().forEach(user::requireOwner);
      case BoundStatement.CreateView create -> {
        user.requireCreate(create.view().schemaName());
        if (create.replace() && !create.view().isTemporary()) {
          user.requireOwner(Securable.ofView(create.view()), "view " + create.view().name());
        }
      }
      case BoundStatement.RenameView rename -> {
        user.requireOwner(rename.previous());
        user.requireCreate(rename.view().schemaName());
      }
      case BoundStatement.StoreView store -> {
        if (store.previous() == null) {
          user.requireCreate(store.table().schemaName());
        } else {
          user.requireOwner(store.previous());
        }
      }
      case BoundStatement.RefreshView refresh -> user.requireOwner(refresh.view());
      case BoundStatement.DropMaterializedViews drop -> {
        drop.tables().forEach(user::requireOwner);
        drop.views().forEach(user::requireOwner);
      }
      case BoundStatement.DropViews drop -> drop.views().forEach(user::requireOwner);
      case BoundStatement.CreateSchema _ -> user.requireOnDatabase(Privilege.CREATE);
      case BoundStatement.DropSchemas drop ->
          drop.names()
              .forEach(name -> user.requireOwner(Securable.ofSchema(name), "schema " + name));
    }
  }

  private static void checkCreation(TableDefinition table, Authorizer user) {
    user.requireCreate(table.schemaName());
    user.requireJoinPrivilege(table);
  }

  private static void checkMaintenance(
      TableDefinition table, boolean expiresHistory, Authorizer user) {
    if (expiresHistory) {
      user.requireOwner(table);
    } else {
      user.requirePrivilege(table, Privilege.MAINTAIN);
    }
  }

  private static void checkComment(BoundStatement.Comment comment, Authorizer user) {
    if (comment.relation() instanceof Catalog.Table(TableDefinition table)) {
      user.requireOwner(table);
    } else if (comment.relation() instanceof Catalog.View(ViewDefinition view)) {
      user.requireOwner(view);
    } else {
      user.requireOwner(
          identifyTarget(comment),
          comment.schemaName() == null ? "database wharf" : "schema " + comment.schemaName());
    }
  }

  public static Securable identifyTarget(BoundStatement.Comment comment) {
    if (comment.relation() instanceof Catalog.Table(TableDefinition table)) {
      return Securable.ofTable(table.id());
    }
    if (comment.relation() instanceof Catalog.View(ViewDefinition view)) {
      return Securable.ofView(view);
    }
    return comment.schemaName() == null
        ? Securable.DATABASE
        : Securable.ofSchema(comment.schemaName());
  }
}
