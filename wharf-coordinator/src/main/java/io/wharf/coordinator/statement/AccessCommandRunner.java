package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.access.PolicyCommands;
import io.wharf.coordinator.access.PrivilegeCommands;
import io.wharf.coordinator.access.RoleCommands;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.transaction.IdempotencyKeyScope;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.coordinator.workload.SessionDirectory;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.Securable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the statements on roles, privileges and other users' sessions. */
final class AccessCommandRunner {
  private final StatementScope scope;
  private final Authorizer user;
  private final RoleCommands roles;

  AccessCommandRunner(StatementScope scope) {
    this.scope = scope;
    this.user = scope.binding().getAccessPolicy();
    this.roles = new RoleCommands(user, this::parseTimestamp);
  }

  List<Change> planChanges(BoundStatement.ChangeAccess statement) {
    recordLookups(statement.command());
    List<Change> changes = planCommand(statement);
    // The audit record also lists the tables that ALL TABLES or OWNED BY stands for.
    for (Change change : changes) {
      if (change instanceof Change.Grant grant) {
        publishTable(grant.object());
      } else if (change instanceof Change.SetOwner(Securable object, _)) {
        publishTable(object);
      } else if (change instanceof Change.SetRowSecurity(long tableId, _)) {
        StatementProgress.publishTable(tableId);
      } else if (change instanceof Change.DropTable(long tableId)) {
        StatementProgress.publishTable(tableId);
      }
    }
    return changes;
  }

  private static void publishTable(Securable object) {
    if (object.kind() == Securable.Kind.TABLE || object.kind() == Securable.Kind.COLUMN) {
      StatementProgress.publishTable(object.tableId());
    }
  }

  private List<Change> planCommand(BoundStatement.ChangeAccess statement) {
    PrivilegeCommands privileges = new PrivilegeCommands(user);
    return switch (statement.command()) {
      case AccessCommand.CreateRole create -> roles.planCreate(create);
      case AccessCommand.AlterRole alter -> roles.planAlter(alter);
      case AccessCommand.SetRoleSetting set -> planSetting(set);
      case AccessCommand.DropRoles drop -> roles.planDrop(drop);
      case AccessCommand.GrantRoles grant -> roles.planMembership(grant);
      case AccessCommand.GrantPrivileges grant ->
          privileges.planGrant(grant, statement.relations());
      case AccessCommand.SetOwner set -> privileges.planSetOwner(set, statement.relations());
      case AccessCommand.ReassignOwned reassign -> privileges.planReassign(reassign);
      case AccessCommand.DropOwned drop -> privileges.planDropOwned(drop);
      case AccessCommand.OnPolicies change ->
          new PolicyCommands(user, scope.binding()).planChange(change, statement.relations());
    };
  }

  /**
   * Has the commit validate what {@code command} enumerates. ALL TABLES IN SCHEMA runs beside other
   * jobs' CREATE TABLE, so it is validated only if the snapshot is pinned.
   */
  private void recordLookups(AccessCommand command) {
    Transaction transaction = scope.transactions().getTransaction();
    Snapshot base = transaction.getBase();
    Stream<CatalogRead> reads = Stream.empty();
    if (command instanceof AccessCommand.DropRoles drop && drop.ifExists()) {
      reads = drop.names().stream().map(name -> CatalogRead.RoleName.of(name, base));
    } else if (command instanceof AccessCommand.DropOwned drop) {
      reads =
          drop.names().stream()
              .map(name -> CatalogRead.RoleObjects.of(user.resolveRole(name).name(), true, base));
    } else if (command instanceof AccessCommand.ReassignOwned reassign) {
      reads =
          reassign.names().stream()
              .map(name -> CatalogRead.RoleObjects.of(user.resolveRole(name).name(), false, base));
    } else if (command instanceof AccessCommand.GrantPrivileges grant
        && grant.target() instanceof AccessCommand.AllRelations(List<String> schemaNames)
        && transaction.pinsSnapshot()) {
      reads = schemaNames.stream().map(name -> CatalogRead.SchemaRelations.of(name, base));
    }
    transaction.recordCatalogReads(reads.toList());
  }

  /** Signals the session that each of {@code arguments}, the statement's rows, names. */
  Results signalSessions(
      SessionDirectory sessions, BoundStatement.SignalSessions statement, Results arguments) {
    return BufferedRows.collect(
        scope,
        statement.resultColumns(),
        rows -> signalEachRow(sessions, statement, arguments, rows));
  }

  private void signalEachRow(
      SessionDirectory sessions,
      BoundStatement.SignalSessions statement,
      Results arguments,
      BufferedRows rows) {
    List<ResultColumn> columns = statement.resultColumns();
    try (arguments) {
      arguments.drain(
          batch -> {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
              scope.cancellation().throwIfRequested();
              List<Value> row = new ArrayList<>();
              for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
                Value value = batch.getColumn(columnIndex).getValue(rowIndex);
                row.add(
                    columnIndex == statement.columnIndex()
                            && value instanceof Value.LongValue(long processId)
                        ? Value.of(signalSession(sessions, (int) processId, statement.terminates()))
                        : value);
              }
              rows.add(row);
            }
          });
    }
  }

  private boolean signalSession(SessionDirectory sessions, int processId, boolean terminates) {
    boolean exists = sessions.signal(processId, terminates, user);
    if (!exists) {
      scope.binding().sendNotice("no reachable coordinator has a session with PID " + processId);
    }
    return exists;
  }

  private List<Change> planSetting(AccessCommand.SetRoleSetting command) {
    String name = command.settingName();
    String value = command.values().isEmpty() ? null : String.join(", ", command.values());
    if (name != null && !RoleLimits.NAMES.contains(name)) {
      Setting setting = Setting.get(name);
      if (setting.equals(Setting.IDEMPOTENCY_KEY) && !command.values().isEmpty()) {
        WharfException error =
            IdempotencyKeyScope.createScopeError(
                "wharf.idempotency_key cannot be a role's default");
        scope.session().channel().terminate(error);
        throw error;
      }
      name = setting.name();
      value = value == null ? null : setting.normalize(command.values());
    } else if (name != null && value != null) {
      RoleLimits.validate(name, value);
    }
    return roles.planSetting(command.name(), name, value, RoleLimits.PROTECTED_NAMES);
  }

  private long parseTimestamp(String text) {
    if (text.equalsIgnoreCase("infinity")) {
      return Long.MAX_VALUE;
    }
    Expression timestamp =
        Coercions.coerce(
            new Expression.Constant(Type.TEXT, Value.of(text)),
            Type.TIMESTAMPTZ,
            CastContext.EXPLICIT);
    return TimeUnit.MICROSECONDS.toMillis(
        ((Value.LongValue) scope.binding().getConstantEvaluator().evaluate(timestamp)).value());
  }
}
