package io.wharf.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.table.CommitOutcome;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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

  private final SessionState state;
  private final ClientChannel channel;
  private final Map<String, BoundStatement.Prepare> preparedStatements;

  SessionCommandRunner(
      SessionState state,
      ClientChannel channel,
      Map<String, BoundStatement.Prepare> preparedStatements) {
    this.state = state;
    this.channel = channel;
    this.preparedStatements = preparedStatements;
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

  StatementResult run(SessionCommand command) {
    if (command instanceof SessionCommand.ShowVariable show) {
      Settings settings = state.getSettingsOfTransaction();
      List<List<Value>> rows =
          show.name() == null
              ? Setting.ALL.stream()
                  .map(
                      setting -> List.of(Value.of(setting.name()), Value.of(settings.get(setting))))
                  .toList()
              : List.of(List.of(Value.of(settings.get(Setting.get(show.name())))));
      return Results.ofRows(requireNonNull(describe(command)), rows, "SHOW");
    }
    if (command instanceof SessionCommand.ResolveIdempotencyKey(String key)) {
      return resolveIdempotencyKey(key);
    }
    return Results.ofTag(apply(command));
  }

  private Results resolveIdempotencyKey(String key) {
    CommitOutcome.Committed result = state.resolveIdempotencyKey(key);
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

  private String apply(SessionCommand command) {
    switch (command) {
      case SessionCommand.Begin begin -> {
        if (state.isExplicit()) {
          channel.sendNotice("there is already a transaction in progress");
        }
        state.beginExplicit();
        setModes(begin.modes(), false);
        return begin.commandTag();
      }
      case SessionCommand.Commit _
          when state.getStatus() != ClientSession.TransactionStatus.FAILED -> {
        state.commit();
        return "COMMIT";
      }
      case SessionCommand.Commit _, SessionCommand.Rollback _ -> {
        state.rollBack();
        return "ROLLBACK";
      }
      case SessionCommand.Savepoint savepoint -> {
        state.createSavepoint(savepoint.name());
        return "SAVEPOINT";
      }
      case SessionCommand.ReleaseSavepoint release -> {
        state.releaseSavepoint(release.name());
        return "RELEASE";
      }
      case SessionCommand.RollbackToSavepoint rollback -> {
        state.rollBackToSavepoint(rollback.name());
        return "ROLLBACK";
      }
      case SessionCommand.SetTransaction set -> {
        setModes(set.modes(), set.sessionDefault());
        return "SET";
      }
      case SessionCommand.SetVariable set -> {
        Setting setting = Setting.get(set.name());
        state.set(
            setting,
            set.values().isEmpty() ? null : setting.normalize(String.join(", ", set.values())),
            set.local());
        return "SET";
      }
      case SessionCommand.ResetVariable reset -> {
        resetSettings(reset.name() == null ? Setting.ALL : List.of(Setting.get(reset.name())));
        return "RESET";
      }
      case SessionCommand.DiscardAll _ -> {
        resetSettings(Setting.ALL);
        deallocate(null);
        return "DISCARD ALL";
      }
      case SessionCommand.Deallocate deallocate -> {
        deallocate(deallocate.name());
        return deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      }
      case SessionCommand.ShowVariable _, SessionCommand.ResolveIdempotencyKey _ ->
          throw new IllegalArgumentException(command + " returns rows");
    }
  }

  private void setModes(SessionCommand.TransactionModes modes, boolean sessionDefault) {
    if (modes.isolationLevel() != null) {
      if (!sessionDefault && state.hasTransactionStarted()) {
        throw new WharfException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "SET TRANSACTION ISOLATION LEVEL must be called before any query");
      }
      String level = modes.isolationLevel().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      state.set(
          sessionDefault ? Setting.DEFAULT_ISOLATION : Setting.ISOLATION, level, !sessionDefault);
    }
    if (modes.readOnly() != null) {
      state.set(
          sessionDefault ? Setting.DEFAULT_READ_ONLY : Setting.READ_ONLY,
          modes.readOnly() ? "on" : "off",
          !sessionDefault);
    }
  }

  private void resetSettings(List<Setting> settings) {
    settings.stream()
        .filter(setting -> setting.normalizer() != null)
        .forEach(setting -> state.set(setting, null, false));
  }

  private void deallocate(@Nullable String name) {
    boolean existedInProtocol = channel.deallocate(name);
    if (name == null) {
      preparedStatements.clear();
    } else if (preparedStatements.remove(name) == null && !existedInProtocol) {
      throw WharfException.format(
          SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist", name);
    }
  }
}
