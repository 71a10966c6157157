package io.wharf.coordinator.monitoring;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.QueryStatus.Phase;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.table.model.Role;
import io.wharf.text.UriCredentials;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** The running and recently ended statements of one coordinator. Thread-safe. */
public final class QueryRegistry implements ManagedCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryRegistry.class);
  private static final int MAX_FULL_TEXT_LENGTH = 1 << 20;
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final String REDACTION_MARK = "<redacted>";
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d");
  private static final long MIN_LOGGED_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_DEBUG_LOGGED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The first id is random, so that a restart reuses none. Ids stay exact in JavaScript. */
  private static final long MAX_FIRST_ID_ORDINAL = 1L << 40;

  private final NodeAddress address;
  private final Consumer<QueryStatus> endListener;

  /** Each coordinator has its own residue of the ids, modulo their count. */
  private final AtomicLong lastId;

  private final int coordinatorCount;
  private final LongAdder startedCount = new LongAdder();
  private final Map<Long, Query> runningQueries = new ConcurrentHashMap<>();

  private final QueryHistory history = new QueryHistory();

  QueryRegistry(Peers peers, Consumer<QueryStatus> endListener) {
    this.address = peers.getLocalAddress();
    this.endListener = endListener;
    List<String> coordinators =
        peers.getCoordinators().stream().map(NodeAddress::toString).sorted().toList();
    this.coordinatorCount = coordinators.size();
    this.lastId =
        new AtomicLong(
            ThreadLocalRandom.current().nextLong(MAX_FIRST_ID_ORDINAL) * coordinatorCount
                + coordinators.indexOf(address.toString()));
  }

  /** Returns what may be recorded of {@code text}, which was parsed to {@code statements}. */
  public static String redactText(List<Statement> statements, String text) {
    for (Statement statement : statements) {
      String substitute = findSubstitute(statement);
      if (substitute != null) {
        return substitute;
      }
    }
    return UriCredentials.redact(text);
  }

  /** Returns the text that replaces that of a statement with a key or a password, or else null. */
  public static @Nullable String findSubstitute(Statement statement) {
    return switch (statement) {
      case Command.EraseFromDomain erase ->
          "ERASE FROM DOMAIN " + erase.domainName() + " WHERE <redacted>";
      case Command.Erase erase -> "ERASE FROM " + erase.table() + " WHERE <redacted>";
      case AccessCommand.RoleDefinition role when role.options().password() != null ->
          role.commandTag() + " " + role.name() + " PASSWORD <redacted>";
      case AccessCommand.SetRoleSetting set when "password".equalsIgnoreCase(set.settingName()) ->
          set.commandTag() + " " + set.name() + " SET password = <redacted>";
      default -> null;
    };
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> redactStatements(purge.isUnaffectedTable());
      case Drop _ -> {}
    }
  }

  /** A running statement may quote an erased value too, and keeps the mark until it has ended. */
  private synchronized void redactStatements(LongPredicate isUnaffectedTable) {
    for (Query query : runningQueries.values()) {
      // After several purges the text goes as a whole, so that no chain of predicates grows.
      query.isUnaffectedTable = query.isUnaffectedTable == null ? isUnaffectedTable : _ -> false;
    }
    history.redactStatements(isUnaffectedTable);
  }

  /** Records that the changes of the ended {@code queries} were undone. */
  public void markRolledBack(List<Query> queries) {
    history.markRolledBack(queries.stream().map(query -> query.id).collect(Collectors.toSet()));
  }

  public void endSession(int processId) {
    history.removeSession(processId);
  }

  /** Records the start of {@code statement}, whose transaction has {@code statementId}. */
  public Query start(int processId, Role user, UUID statementId, Statement statement, String text) {
    String redactedText = redactText(List.of(statement), text);
    Query query =
        new Query(
            lastId.addAndGet(coordinatorCount),
            processId,
            user.name(),
            user.id(),
            statementId,
            CommandKind.classify(statement),
            truncate(redactedText, MAX_FULL_TEXT_LENGTH),
            // The caller may have redacted the text already.
            !redactedText.contains(REDACTION_MARK),
            statement instanceof AccessCommand.RoleDefinition
                || statement instanceof SessionCommand.Begin
                || statement instanceof SessionCommand.Commit
                || statement instanceof SessionCommand.Rollback);
    runningQueries.put(query.id, query);
    startedCount.increment();
    return query;
  }

  public long getStartedCount() {
    return startedCount.sum();
  }

  /**
   * Records the end of {@code query}, which succeeded if {@code error} is null. {@code observer}
   * gets its status while it still counts as running.
   */
  public void finish(Query query, @Nullable WharfException error, Consumer<QueryStatus> observer) {
    QueryStatus.Failure failure =
        error == null
            ? null
            : new QueryStatus.Failure(
                error.getSqlState(),
                error.getSqlState() == SqlState.SERIALIZATION_FAILURE ? error.getMessage() : null,
                query.hasOriginalText && !PARAMETER.matcher(query.text).find()
                    ? truncate(String.valueOf(error.getMessage()), MAX_TEXT_LENGTH)
                    : null);
    QueryStatus status = describe(query, Phase.ENDED, null, failure, Map.of());
    if (error != null
        && status.countScannedRows()
            < query.shownStages.stream().mapToLong(StageStatus::scannedRowCount).sum()) {
      status = status.withContent(query.shownStages, status.text());
    }
    history.addStatement(query, status);
    observer.accept(status);
    runningQueries.remove(query.id);
    endListener.accept(status);
    if (error != null && error.getSqlState() == SqlState.INTERNAL_ERROR) {
      logStatement(LOGGER.atError().setCause(error), "statement failed", status, query);
    } else if (status.elapsedNanos() >= MIN_LOGGED_NANOS) {
      logStatement(LOGGER.atInfo(), "slow statement ended", status, query);
    } else if (status.elapsedNanos() >= MIN_DEBUG_LOGGED_NANOS && LOGGER.isDebugEnabled()) {
      logStatement(LOGGER.atDebug(), "slow statement ended", status, query);
    }
  }

  /** Returns null unless the session {@code processId} is running the statement {@code id}. */
  public @Nullable Query findRunning(int processId, long id) {
    Query query = runningQueries.get(id);
    return query != null && query.processId == processId ? query : null;
  }

  public List<Query> listRunning() {
    return List.copyOf(runningQueries.values());
  }

  QueryHistory getHistory() {
    return history;
  }

  QueryStatus describeRunning(Query query, Map<AttemptId, FetchScanProgress.Progress> scans) {
    UUID blockerId = query.progress.getBlockerId();
    Phase phase = query.committing ? Phase.COMMITTING : Phase.EXECUTING;
    if (blockerId != null) {
      phase = Phase.BLOCKED;
    } else if (query.progress.isQueued()) {
      phase = Phase.QUEUED;
    }
    QueryStatus status = describe(query, phase, blockerId, null, scans);
    if (!scans.isEmpty() && status.countScannedRows() > 0) {
      query.shownStages = status.stages();
    }
    return QueryHistory.redactRunning(query, status);
  }

  private QueryStatus describe(
      Query query,
      Phase phase,
      @Nullable UUID blockerId,
      QueryStatus.@Nullable Failure failure,
      Map<AttemptId, FetchScanProgress.Progress> scans) {
    UUID lastBlockerId = query.progress.getLastBlockerId();
    return new QueryStatus(
        query.id,
        address,
        query.processId,
        query.user,
        query.userId,
        query.command,
        query.statementId,
        query.startMillis,
        query.getElapsedNanos(),
        query.progress.getStoreRoundTripCount(),
        phase,
        blockerId,
        lastBlockerId == null
            ? null
            : new QueryStatus.Wait(lastBlockerId, query.progress.getBlockedNanos()),
        failure,
        false,
        StageSummaries.summarize(query.progress.listPlans(), scans),
        query.progress.isHiddenFromUser(),
        truncate(query.text, MAX_TEXT_LENGTH));
  }

  private static String truncate(String text, int maxLength) {
    return text.substring(0, Math.min(text.length(), maxLength));
  }

  /** Logs outlive a purge, so they never hold a statement's text. */
  private static void logStatement(
      LoggingEventBuilder event, String message, QueryStatus status, Query query) {
    event
        .addKeyValue("query_id", status.id())
        .addKeyValue("statement_id", status.statementId())
        .addKeyValue("user", status.user())
        .addKeyValue("command", status.command())
        .addKeyValue("elapsed_ms", TimeUnit.NANOSECONDS.toMillis(status.elapsedNanos()))
        .addKeyValue("sqlstate", status.findSqlStateCode())
        .addKeyValue("slowest_worker", status.findSlowestWorker())
        .addKeyValue("write_phases_ms", query.progress.formatWritePhases())
        .log(message);
  }
}
