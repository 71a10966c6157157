package io.wharf.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.statement.Results;
import io.wharf.coordinator.statement.SessionObjects;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.table.model.CommitOutcome;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs transaction control, SET, SHOW and the other commands that need no snapshot. */
final class SessionCommandRunner {
  private static final List<ResultColumn> RESOLUTION_COLUMNS =
      List.of(
          new ResultColumn("committed", Type.BOOLEAN),
          new ResultColumn("sequence", Type.BIGINT),
          new ResultColumn("position", Type.BIGINT),
          new ResultColumn("command", Type.TEXT),
          new ResultColumn("row_count", Type.BIGINT));

  private final TransactionController transactions;
  private final ClientChannel channel;
  private final SessionObjects objects;

  SessionCommandRunner(
      TransactionController transactions, ClientChannel channel, SessionObjects objects) {
    this.transactions = transactions;
    this.channel = channel;
    this.objects = objects;
  }

  static boolean endsFailedTransaction(Statement statement) {
    return statement instanceof SessionCommand.Commit
        || statement instanceof SessionCommand.Rollback
        || statement instanceof SessionCommand.RollbackToSavepoint;
  }

  /** Returns null if {@code command} returns no rows. */
  static @Nullable List<ResultColumn> describe(SessionCommand command) {
    if (command instanceof SessionCommand.ResolveIdempotencyKey) {
      return RESOLUTION_COLUMNS;
    }
    if (!(command instanceof SessionCommand.ShowVariable show)) {
      return null;
    }
    Stream<String> names =
        show.name() == null
            ? Stream.of("name", "setting")
            : Stream.of(Setting.get(show.name()).name());
    return names.map(name -> new ResultColumn(name, Type.TEXT)).toList();
  }

  StatementResult run(SessionCommand command, Cancellation cancellation) {
    if (command instanceof SessionCommand.ShowVariable show) {
      transactions.beginImplicit();
      Settings settings = transactions.getSettings();
      List<List<Value>> rows =
          show.name() == null
              ? Setting.ALL.stream()
                  .map(
                      setting -> List.of(Value.of(setting.name()), Value.of(settings.get(setting))))
                  .toList()
              : List.of(List.of(Value.of(settings.getDefinedValue(show.name()))));
      return Results.ofRows(requireNonNull(describe(command)), rows, "SHOW");
    }
    if (command instanceof SessionCommand.ResolveIdempotencyKey(String key)) {
      return resolveIdempotencyKey(key);
    }
    return Results.ofTag(apply(command, cancellation));
  }

  private Results resolveIdempotencyKey(String key) {
    CommitOutcome.Committed result = transactions.resolveIdempotencyKey(key);
    List<Value> row =
        result == null
            ? List.of(Value.of(false), Value.NULL, Value.NULL, Value.NULL, Value.NULL)
            : List.of(
                Value.of(true),
                Value.of(result.sequence()),
                Value.of(result.position()),
                Value.of(result.commandTag()),
                Value.of(result.rowCount()));
    return Results.ofRows(RESOLUTION_COLUMNS, List.of(row), "RESOLVE");
  }

  private String apply(SessionCommand command, Cancellation cancellation) {
    switch (command) {
      case SessionCommand.Begin begin -> {
        if (transactions.isExplicit()) {
          channel.sendNotice("there is already a transaction in progress");
        }
        transactions.beginExplicit();
        setModes(begin.modes(), false);
        return begin.commandTag();
      }
      case SessionCommand.Commit _
          when transactions.getStatus() != ClientSession.TransactionStatus.FAILED -> {
        transactions.commit(cancellation);
        return "COMMIT";
      }
      case SessionCommand.Commit _, SessionCommand.Rollback _ -> {
        transactions.rollBack();
        return "ROLLBACK";
      }
      case SessionCommand.Savepoint savepoint -> {
        transactions.createSavepoint(savepoint.name());
        return "SAVEPOINT";
      }
      case SessionCommand.ReleaseSavepoint release -> {
        transactions.releaseSavepoint(release.name());
        return "RELEASE";
      }
      case SessionCommand.RollbackToSavepoint rollback -> {
        transactions.rollBackToSavepoint(rollback.name());
        return "ROLLBACK";
      }
      case SessionCommand.SetTransaction set -> {
        setModes(set.modes(), set.sessionDefault());
        return "SET";
      }
      case SessionCommand.SetVariable set -> {
        Setting setting = Setting.get(set.name());
        transactions.changeSetting(
            setting, set.values().isEmpty() ? null : setting.normalize(set.values()), set.local());
        return "SET";
      }
      case SessionCommand.ResetVariable reset -> {
        resetSettings(
            reset.name() == null
                ? transactions.getSettings().listDefined().stream()
                    .filter(setting -> !setting.equals(Setting.ROLE))
                    .toList()
                : List.of(Setting.get(reset.name())));
        return "RESET";
      }
      case SessionCommand.DiscardAll _ -> {
        transactions.requireNoTransactionBlock("DISCARD ALL");
        transactions.getCursors().closeAll();
        resetSettings(transactions.getSettings().listDefined());
        objects.discardTemporaryData();
        deallocate(null);
        return "DISCARD ALL";
      }
      case SessionCommand.Close(String name) -> {
        boolean wasPortal = channel.closePortals(name);
        if (name == null) {
          transactions.getCursors().closeAll();
        } else if (!wasPortal) {
          transactions.getCursors().closeCursor(name);
        }
        return name == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
      }
      case SessionCommand.NoOperation(String commandTag) -> {
        return commandTag;
      }
      case SessionCommand.DiscardTemporary _ -> {
        transactions.requireNoTransactionBlock("DISCARD TEMP");
        objects.discardTemporaryData();
        return "DISCARD TEMP";
      }
      case SessionCommand.Deallocate deallocate -> {
        deallocate(deallocate.name());
        return deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      }
      case SessionCommand.ShowVariable _, SessionCommand.ResolveIdempotencyKey _ ->
          throw new IllegalArgumentException(command + " returns rows");
      case SessionCommand.DeclareCursor _, SessionCommand.Fetch _ ->
          throw new IllegalArgumentException(command + " runs a query");
    }
  }

  private void setModes(SessionCommand.TransactionModes modes, boolean sessionDefault) {
    if (modes.isolationLevel() != null) {
      if (!sessionDefault && transactions.hasStarted()) {
        throw new WharfException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "SET TRANSACTION ISOLATION LEVEL must be called before any query");
      }
      String level = modes.isolationLevel().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      transactions.changeSetting(
          sessionDefault ? Setting.DEFAULT_ISOLATION : Setting.ISOLATION, level, !sessionDefault);
    }
    if (modes.readOnly() != null) {
      if (!sessionDefault
          && !modes.readOnly()
          && transactions.hasStarted()
          && transactions.getSettings().isOn(Setting.READ_ONLY)) {
        throw new WharfException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "transaction read-write mode must be set before any query");
      }
      transactions.changeSetting(
          sessionDefault ? Setting.DEFAULT_READ_ONLY : Setting.READ_ONLY,
          modes.readOnly() ? "on" : "off",
          !sessionDefault);
    }
  }

  private void resetSettings(List<Setting> settings) {
    settings.stream()
        .filter(setting -> setting.normalizer() != null)
        .forEach(setting -> transactions.changeSetting(setting, null, false));
  }

  private void deallocate(@Nullable String name) {
    boolean existedInProtocol = channel.deallocate(name);
    if (!objects.removePrepared(name) && !existedInProtocol && name != null) {
      throw WharfException.format(
          SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist", name);
    }
  }
}
