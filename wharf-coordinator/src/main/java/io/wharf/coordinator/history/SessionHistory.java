package io.wharf.coordinator.history;

import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.history.AuditEvent.Category;
import io.wharf.coordinator.history.AuditEvent.Outcome;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.error.SqlState;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what is recorded of one session's statements. Confined to the session's thread. */
public final class SessionHistory {
  private final HistoryWriter writer;
  private final SessionUser user;
  private final String clientAddress;
  private final int processId;
  private final Supplier<Settings> settings;

  public SessionHistory(
      HistoryWriter writer,
      SessionUser user,
      String clientAddress,
      int processId,
      Supplier<Settings> settings) {
    this.writer = writer;
    this.user = user;
    this.clientAddress = clientAddress;
    this.processId = processId;
    this.settings = settings;
  }

  /** Adds a statement to the query history, and to the audit log if it was denied. */
  public void recordEnd(QueryStatus status, SourceStatement source, StatementProgress progress) {
    RecordedText text = describeText(source, progress, List.of());
    Actor actor = getActor();
    writer.recordStatement(new EndedStatement(status, actor, text, progress));
    QueryStatus.Failure failure = status.failure();
    if (failure != null && failure.sqlState() == SqlState.INSUFFICIENT_PRIVILEGE) {
      writer.recordEvent(
          new AuditEvent(
              status.getEndMillis(),
              actor,
              Category.DENIAL,
              getFirstWord(text),
              Outcome.FAILED,
              status.statementId(),
              text,
              failure.sqlState()));
    }
  }

  /** Records a session command, such as SET ROLE, that has failed with 42501. */
  public void recordDeniedCommand(SourceStatement source) {
    RecordedText text = describeText(source, new StatementProgress(), List.of());
    writer.recordEvent(
        new AuditEvent(
            System.currentTimeMillis(),
            getActor(),
            Category.DENIAL,
            getFirstWord(text),
            Outcome.FAILED,
            null,
            text,
            SqlState.INSUFFICIENT_PRIVILEGE));
  }

  /**
   * Returns the events that must commit with a write of permanent objects: none if the write only
   * changes rows in the ordinary way.
   */
  public List<AuditEvent> listWriteEvents(
      SourceStatement source, String commandTag, Transaction transaction) {
    return Stream.of(
            findWriteCategory(source.statement()), ignoresErasures() ? Category.OVERRIDE : null)
        .filter(Objects::nonNull)
        .map(
            category ->
                createEvent(
                    source,
                    category,
                    commandTag.replaceFirst("( \\d+)+$", ""),
                    Outcome.COMMITTED,
                    transaction))
        .toList();
  }

  /**
   * Records a statement that is about to run, if it is an export or an override that changes
   * nothing.
   */
  public void recordRead(
      SourceStatement source, BoundStatement statement, Transaction transaction) {
    if (statement instanceof BoundStatement.Execute execute) {
      recordRead(source, execute.statement(), transaction);
      return;
    }
    if (statement instanceof BoundStatement.CopyTo copy && copy.location() != null) {
      writer.recordEvent(
          createEvent(source, Category.EXPORT, "COPY", Outcome.STARTED, transaction));
    }
    // The setting has no effect on another role's reads.
    if (statement instanceof BoundStatement.SignalSessions
        || (ignoresErasures() && user.getAuthorizer().role().isAdministrator())) {
      String action =
          statement instanceof BoundStatement.SignalSessions
              ? "SIGNAL SESSIONS"
              : "IGNORE ERASURES";
      writer.recordEvent(
          createEvent(source, Category.OVERRIDE, action, Outcome.STARTED, transaction));
    }
  }

  /** Returns once the record of an action that will commit by itself is durable. */
  public void commitIntent(
      SourceStatement source,
      Category category,
      String action,
      Transaction transaction,
      Runnable cancellationCheck) {
    writer.commitEvent(
        createEvent(source, category, action, Outcome.STARTED, transaction), cancellationCheck);
  }

  /** A new kind of statement is audited unless it is listed here. */
  private static @Nullable Category findWriteCategory(Statement statement) {
    return switch (statement) {
      case DataChange _, Command.CopyFrom _, Command.ModifyingWith _, Command.Execute _ -> null;
      case Command.Explain explain -> findWriteCategory(explain.statement());
      case AccessCommand _ -> Category.ACCESS;
      case Command.Erase _, Command.EraseLike _, Command.OnDomain _ -> Category.ERASURE;
      default -> Category.DDL;
    };
  }

  private boolean ignoresErasures() {
    return settings.get().isOn(Setting.IGNORE_ERASURES);
  }

  private AuditEvent createEvent(
      SourceStatement source,
      Category category,
      String action,
      Outcome outcome,
      Transaction transaction) {
    RecordedText text =
        describeText(source, StatementProgress.getCurrent(), transaction.listChanges());
    return new AuditEvent(
        System.currentTimeMillis(),
        getActor(),
        category,
        action,
        outcome,
        transaction.getId(),
        text,
        null);
  }

  private Actor getActor() {
    return new Actor(
        user.getRole(),
        user.getAuthorizer().role().name(),
        clientAddress,
        settings.get().reportedValues.get("application_name"),
        processId);
  }

  /** A table that the statement has created is only among the {@code changes}. */
  private RecordedText describeText(
      SourceStatement source, StatementProgress progress, List<Change> changes) {
    List<TableDefinition> tables = new ArrayList<>();
    for (long tableId : progress.listNamedTableIds()) {
      TableState table = user.getAuthorizer().snapshot().findTable(tableId);
      if (table != null) {
        tables.add(table.getDefinition());
        continue;
      }
      for (Change change : changes) {
        if (change instanceof Change.CreateTable(TableDefinition created)
            && created.id() == tableId) {
          tables.add(created);
        }
      }
    }
    // The value of a setting needs no quotes.
    if (source.statement() instanceof AccessCommand.SetRoleSetting set
        && set.settingName() != null) {
      return new RecordedText(
          source.text(),
          tables,
          false,
          Lists.concatenate(
              List.of("reset", set.name()), List.of(set.settingName().split("\\.", -1))));
    }
    return new RecordedText(
        source.text(),
        tables,
        progress.isFullyBound() || source.statement() instanceof SessionCommand.Commit,
        List.of());
  }

  private static String getFirstWord(RecordedText text) {
    return text.removeValues().split("\\W", 2)[0].toUpperCase(Locale.ROOT);
  }
}
