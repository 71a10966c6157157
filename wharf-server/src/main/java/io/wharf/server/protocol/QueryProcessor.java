package io.wharf.server.protocol;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.coordinator.client.ClientSession.TransactionStatus;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.monitoring.QueryRegistry;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The simple and extended query protocols of one session.
 *
 * <p>Invariant: each Query and each Sync gets exactly one ReadyForQuery, after its implicit
 * transaction has committed or failed.
 */
final class QueryProcessor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryProcessor.class);
  private static final String UNNAMED = "";
  static final int PARAMETER_BYTES = 64;

  private final ClientSession session;
  private final SessionChannel channel;
  private final MessageWriter writer;
  private final Map<String, ParsedStatement> statements;
  private final Map<String, Portal> portals;
  private Map<String, String> reportedSettings = Map.of();
  private RowCodec codec;
  private boolean skippingUntilSync;
  private boolean isInCycle;

  /** Null unless executions await the message that ends their batch. */
  private @Nullable PendingBatch pendingBatch;

  /** Null unless the messages of a batch are being processed. */
  private @Nullable PendingBatch runningBatch;

  /** The command tags of the next Execute messages, whose statements have run as a batch. */
  private final Deque<String> batchTags = new ArrayDeque<>();

  /**
   * Null unless a CommandComplete of an implicit transaction awaits the next message. If that is
   * Sync, a failed commit is reported in its place, because psycopg cannot handle a pipeline's
   * error that belongs to no statement.
   */
  private @Nullable String pendingCommandTag;

  QueryProcessor(ClientSession session, SessionChannel channel, MessageWriter writer) {
    this.session = session;
    this.channel = channel;
    this.writer = writer;
    statements = channel.getStatements();
    portals = channel.getPortals();
    codec = new RowCodec(session.getTimeZone(), session.getDateOrder());
  }

  /** Handles any message but Terminate. Throws only if the connection cannot continue. */
  void process(FrontendMessage message) {
    PendingBatch batch = pendingBatch;
    if (batch != null) {
      pendingBatch = null;
      boolean[] isAdded = {false};
      runReportingErrors(() -> isAdded[0] = batch.tryAdd(message));
      if (isAdded[0]) {
        pendingBatch = batch;
        return;
      }
      runBatch(batch);
    }
    Portal portal = portals.get(UNNAMED);
    if (portal != null && beginsBatch(message, portal)) {
      sendPendingCommandTag();
      isInCycle = true;
      boolean _ = channel.skipMessageOfCopy(message.getType());
      pendingBatch =
          new PendingBatch(
              portal,
              message,
              channel,
              getCodec(),
              oids -> prepareAgain(portal.getStatement(), oids));
    } else {
      processAlone(message);
    }
  }

  /** A client cannot expect the reply to an Execute before it sends Sync or Flush. */
  private boolean beginsBatch(FrontendMessage message, Portal portal) {
    return !skippingUntilSync
        && PendingBatch.executesUnnamedPortal(message)
        && !portal.isStarted()
        && portal.getStatement().isBatchCandidate()
        && portals.values().stream().noneMatch(Portal::isUnstartedQuery)
        && session.canBatchWrites();
  }

  private ParsedStatement prepareAgain(ParsedStatement statement, int[] declaredOids) {
    AtomicReference<ParsedStatement> result = new AtomicReference<>();
    runWithPlanMemory(
        statement.getTextLength(session),
        () -> {
          Prepared prepared = requireNonNull(statement.loadPrepared());
          result.set(
              prepareStatement(
                  prepared.statement(), prepared.text(), declaredOids, _ -> MemoryCharge.NONE));
        });
    return requireNonNull(result.get());
  }

  private void runBatch(PendingBatch batch) {
    runningBatch = batch;
    try (batch) {
      if (batch.getExecutions().size() > 1 && !skippingUntilSync) {
        ParsedStatement statement = batch.getStatement();
        runReportingErrors(
            () ->
                runWithPlanMemory(
                    statement.getTextLength(session) + batch.estimateTextLength(),
                    () ->
                        batchTags.addAll(
                            session.executeBatch(
                                requireNonNull(statement.loadPrepared()), batch.getExecutions()))));
      }
      batch.getMessages().forEach(this::processAlone);
    } finally {
      runningBatch = null;
      batchTags.clear();
    }
    if (skippingUntilSync) {
      writer.flush();
    }
  }

  private void runReportingErrors(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | StackOverflowError e) {
      channel.throwIfTerminated();
      reportError(WharfException.from(e));
      skippingUntilSync = true;
    }
  }

  private void processAlone(FrontendMessage message) {
    char type = message.getType();
    if (channel.skipMessageOfCopy(type) || (skippingUntilSync && type != 'S')) {
      return;
    }
    if (skippingUntilSync) {
      session.endSkippedMessages();
    }
    boolean endsCycle = type == 'Q' || type == 'S' || type == 'F';
    isInCycle = !endsCycle && (isInCycle || type != 'C');
    runReportingErrors(() -> dispatch(message));
    if (endsCycle) {
      skippingUntilSync = false;
      sendReadyForQuery();
    } else if (skippingUntilSync) {
      writer.flush(); // A later Flush is skipped, and the client may be waiting.
    }
  }

  /**
   * Returns whether no transaction is open, implicit or explicit, and no cursor has unread rows.
   */
  boolean isBetweenTransactions() {
    return !isInCycle
        && session.getTransactionStatus() == TransactionStatus.IDLE
        && !session.hasRunningCursor();
  }

  /** Returns how long the client may take to send its next message, or zero for no limit. */
  Duration getIdleTimeout() {
    return isInCycle || isBetweenTransactions()
        ? Duration.ZERO
        : session.getIdleInTransactionTimeout();
  }

  /** Returns whether {@code message} starts an empty query, with which pools validate a session. */
  boolean isEmptyQuery(FrontendMessage message) {
    FrontendMessage fields = message.duplicate();
    if (message.getType() == 'P' || message.getType() == 'B') {
      fields.readString();
    }
    return switch (message.getType()) {
      case 'Q', 'P' -> fields.readString().isEmpty();
      case 'B' -> {
        ParsedStatement statement = statements.get(fields.readString());
        yield statement != null && statement.isEmpty();
      }
      default -> false;
    };
  }

  /**
   * A query reads the snapshot of its Bind. Its Execute nearly always follows at once, so it starts
   * earlier only if {@code message} runs another statement, or lets the client see BindComplete.
   */
  private void startBoundQueries(FrontendMessage message) {
    char type = message.getType();
    boolean keepsPortals =
        type == 'S' && session.getTransactionStatus() == TransactionStatus.IN_TRANSACTION;
    if (portals.isEmpty() || !(keepsPortals || type == 'H' || type == 'Q' || type == 'E')) {
      return;
    }
    Portal executed = type == 'E' ? portals.get(message.duplicate().readString()) : null;
    for (Portal portal : portals.values()) {
      if (portal.equals(executed)) {
        continue;
      }
      if (type != 'H') {
        portal.endFirstRequest();
      }
      if (portal.isUnstartedQuery()) {
        runWithPlanMemory(portal.getPlannedTextLength(session), () -> portal.startQuery(session));
      }
    }
  }

  private void sendPendingCommandTag() {
    String commandTag = pendingCommandTag;
    pendingCommandTag = null;
    if (commandTag != null) {
      writer.write('C', body -> MessageWriter.appendString(body, commandTag));
    }
  }

  private void dispatch(FrontendMessage message) {
    if (message.getType() != 'S') {
      sendPendingCommandTag();
    }
    startBoundQueries(message);
    switch (message.getType()) {
      case 'Q' -> admitSimpleQuery(message);
      case 'P' -> admitParse(message);
      case 'B' -> bindPortal(message);
      case 'D' -> describeTarget(message);
      case 'E' -> executePortal(message);
      case 'C' -> closeTarget(message);
      case 'H' -> writer.flush();
      case 'S' -> {
        commitImplicitTransaction();
        sendPendingCommandTag();
      }
      case 'd', 'c', 'f' -> {} // The remainder of a COPY that has failed.
      case 'F' ->
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED, "the function call protocol is not supported");
      default ->
          throw WharfException.format(
              SqlState.PROTOCOL_VIOLATION, "unexpected message type \"%c\"", message.getType());
    }
  }

  private void runWithPlanMemory(int textLength, Runnable action) {
    PlanMemory.getInstance(textLength)
        .runStatement(session.getUserName(), textLength, session::beginWait, action);
  }

  /**
   * An EXECUTE needs more memory than its own text, and must not wait for that while holding some.
   */
  private void admitSimpleQuery(FrontendMessage message) {
    int textLength = message.getBody().length;
    AtomicInteger executedLength = new AtomicInteger();
    runWithPlanMemory(
        textLength,
        () ->
            executedLength.set(
                runSimpleQuery(
                    message.duplicate(),
                    Math.max(textLength, PlanMemory.MIN_COUNTED_TEXT_LENGTH))));
    if (executedLength.get() > 0) {
      runWithPlanMemory(
          textLength + executedLength.get(), () -> runSimpleQuery(message, Integer.MAX_VALUE));
    }
  }

  /**
   * Runs the query and returns 0, unless it executes a prepared text that is longer than {@code
   * maxExecutedLength}. It then returns that length.
   */
  @CanIgnoreReturnValue
  private int runSimpleQuery(FrontendMessage message, int maxExecutedLength) {
    String text = message.readString();
    message.requireEnd();
    channel.deallocate(UNNAMED);
    channel.closePortals(UNNAMED);
    List<SourceStatement> parsed = Parser.parseWithSources(text);
    int executedLength =
        parsed.stream()
            .map(source -> ParsedStatement.getExecutedName(source.statement()))
            .mapToInt(session::getPreparedTextLength)
            .max()
            .orElse(0);
    if (executedLength > maxExecutedLength) {
      return executedLength;
    }
    if (parsed.isEmpty()) {
      commitImplicitTransaction();
      writer.write('I');
    }
    String recordedText =
        QueryRegistry.redactText(parsed.stream().map(SourceStatement::statement).toList(), text);
    for (int i = 0; i < parsed.size(); i++) {
      channel.setFollowingStatement(i < parsed.size() - 1);
      String commandTag;
      try {
        commandTag = runStatement(parsed.get(i), recordedText);
      } finally {
        channel.setFollowingStatement(null);
      }
      if (ParsedStatement.endsTransaction(parsed.get(i).statement())) {
        channel.closePortals(null);
      }
      if (i == parsed.size() - 1) {
        commitImplicitTransaction();
      }
      writer.write('C', body -> MessageWriter.appendString(body, commandTag));
    }
    return 0;
  }

  private String runStatement(SourceStatement statement, String text) {
    StatementResult result = session.execute(statement, text);
    try (PortalCursor cursor = new PortalCursor(result, Formats.TEXT)) {
      List<ResultColumn> columns = result.getColumns();
      if (columns != null) {
        describeRows(columns, Formats.TEXT);
      }
      return requireNonNull(cursor.sendRows(Long.MAX_VALUE, getCodec(), writer));
    }
  }

  /** The unnamed statement must not outlive a refused Parse, or a later Bind would run it. */
  private void admitParse(FrontendMessage message) {
    if (message.isRefused() || message.duplicate().readString().equals(UNNAMED)) {
      channel.deallocate(UNNAMED);
    }
    runWithPlanMemory(message.getBody().length, () -> parseStatement(message));
  }

  private void parseStatement(FrontendMessage message) {
    String name = message.readString();
    String text = message.readString();
    int[] declaredOids = readParameterOids(message);
    if (statements.containsKey(name)) {
      throw WharfException.format(
          SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists", name);
    }
    LongFunction<MemoryCharge> memory = byteCount -> channel.reserveMemory(name, byteCount);
    ParsedStatement known = runningBatch == null ? null : runningBatch.findStatement(declaredOids);
    if (known != null) {
      statements.put(
          name, new ParsedStatement(known.loadPrepared(), known.parameterOids(), memory));
      writer.write('1');
      return;
    }
    List<Statement> parsed = Parser.parse(text);
    if (parsed.size() > 1) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    message.getCharge().release();
    statements.put(
        name,
        parsed.isEmpty()
            ? new ParsedStatement(null, new int[0], memory)
            : prepareStatement(parsed.getFirst(), text, declaredOids, memory));
    writer.write('1');
  }

  /** Reads the last fields of a Parse message. */
  static int[] readParameterOids(FrontendMessage message) {
    int[] oids = new int[message.readUnsignedShort()];
    Arrays.setAll(oids, _ -> message.readInt());
    message.requireEnd();
    return oids;
  }

  private ParsedStatement prepareStatement(
      Statement statement, String text, int[] declaredOids, LongFunction<MemoryCharge> memory) {
    List<Type> declaredTypes = Arrays.stream(declaredOids).mapToObj(TypeOids::getType).toList();
    Prepared prepared = session.prepare(statement, text, declaredTypes);
    int[] oids = new int[prepared.parameterTypes().size()];
    Arrays.setAll(
        oids,
        i ->
            i < declaredOids.length && declaredTypes.get(i).kind() != TypeKind.UNKNOWN
                ? declaredOids[i]
                : TypeOids.getOid(prepared.parameterTypes().get(i)));
    return new ParsedStatement(prepared, oids, memory);
  }

  private void bindPortal(FrontendMessage message) {
    String name = message.readString();
    ParsedStatement statement = getStatement(message.readString());
    int parameterTextLength =
        ParameterSizes.estimateTextLength(message.duplicate(), statement.getParameterTypes());
    runWithPlanMemory(
        parameterTextLength, () -> createPortal(name, statement, message, parameterTextLength));
  }

  private void createPortal(
      String name, ParsedStatement statement, FrontendMessage message, int parameterTextLength) {
    List<Constant> parameters = getCodec().readParameters(message, statement);
    Formats resultFormats = Formats.read(message);
    message.requireEnd();
    List<ResultColumn> columns = statement.getResultColumns();
    if (columns != null) {
      resultFormats.requireCount(columns.size(), "result columns");
    }
    if (name.equals(UNNAMED)) {
      channel.closePortals(UNNAMED);
    } else if (portals.containsKey(name)) {
      throw WharfException.format(SqlState.DUPLICATE_CURSOR, "portal \"%s\" already exists", name);
    }
    message.getCharge().release();
    // Each named portal retains its statement, even after that is closed.
    long byteCount =
        message.getRetainedBytes()
            + (long) PARAMETER_BYTES * parameters.size()
            + (name.equals(UNNAMED) ? 0 : statement.getRetainedBytes());
    MemoryCharge charge = channel.reserveMemory(name, byteCount);
    portals.put(
        name,
        new Portal(
            statement,
            parameters,
            resultFormats,
            parameterTextLength,
            charge,
            channel.allocatePortalOrdinal()));
    writer.write('2');
  }

  private void describeTarget(FrontendMessage message) {
    if (readIsStatement(message)) {
      ParsedStatement statement = getStatement(message.readString());
      writer.write(
          't',
          body -> {
            NetworkOrder.appendShort(body, statement.parameterOids().length);
            for (int oid : statement.parameterOids()) {
              NetworkOrder.appendInt(body, oid);
            }
          });
      describeRows(statement.getResultColumns(), Formats.TEXT);
    } else {
      describePortal(message.readString());
    }
  }

  /** As in PostgreSQL, a cursor can be described as a portal. */
  private void describePortal(String name) {
    List<ResultColumn> cursorColumns =
        portals.containsKey(name) ? null : session.findCursorColumns(name);
    if (cursorColumns != null) {
      describeRows(cursorColumns, Formats.TEXT);
    } else {
      Portal portal = getPortal(name);
      describeRows(portal.getStatement().getResultColumns(), portal.getResultFormats());
    }
  }

  /** Writes RowDescription, or NoData if {@code columns} is null. */
  private void describeRows(@Nullable List<ResultColumn> columns, Formats formats) {
    if (columns == null) {
      writer.write('n');
    } else {
      writer.write('T', body -> RowCodec.encodeDescription(columns, formats, body));
    }
  }

  private void executePortal(FrontendMessage message) {
    Portal portal = getPortal(message.readString());
    int rowLimit = message.readInt();
    message.requireEnd();
    TransactionStatus previousStatus = session.getTransactionStatus();
    if (batchTags.isEmpty()) {
      runPortal(portal, rowLimit);
    } else {
      portal.completeExecution();
      pendingCommandTag = batchTags.remove();
    }
    if (portal.getStatement().endsTransaction()) {
      channel.closePortals(null);
    }
    if (previousStatus != TransactionStatus.IDLE
        || session.getTransactionStatus() != TransactionStatus.IDLE) {
      sendPendingCommandTag();
    }
  }

  private void runPortal(Portal portal, int rowLimit) {
    try {
      runWithPlanMemory(
          portal.getPlannedTextLength(session),
          () ->
              pendingCommandTag =
                  portal.execute(
                      session, rowLimit > 0 ? rowLimit : Long.MAX_VALUE, getCodec(), writer));
    } catch (RuntimeException | StackOverflowError e) {
      portal.close();
      throw e;
    }
  }

  private void closeTarget(FrontendMessage message) {
    if (readIsStatement(message)) {
      channel.deallocate(message.readString());
    } else {
      channel.closePortals(message.readString());
    }
    writer.write('3');
  }

  /** Reads whether Describe or Close names a statement, as opposed to a portal. */
  private static boolean readIsStatement(FrontendMessage message) {
    char kind = message.readByte();
    if (kind != 'S' && kind != 'P') {
      throw WharfException.format(
          SqlState.PROTOCOL_VIOLATION,
          "invalid subtype %d of message \"%c\"",
          (int) kind,
          message.getType());
    }
    return kind == 'S';
  }

  /** Does nothing after an error, which has rolled the implicit transaction back. */
  private void commitImplicitTransaction() {
    if (session.getTransactionStatus() == TransactionStatus.IDLE) {
      channel.closePortals(null);
    }
    session.commitImplicitTransaction();
  }

  private void reportError(WharfException error) {
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOG.error("statement of session {} failed", session.getProcessId(), error);
    }
    channel.abortCopyIn();
    if (session.getTransactionStatus() == TransactionStatus.IDLE) {
      channel.closePortals(null);
    }
    session.abortStatement();
    pendingCommandTag = null;
    writer.writeError("ERROR", error);
  }

  void sendReadyForQuery() {
    Map<String, String> settings = session.getReportedSettings();
    if (!settings.equals(reportedSettings)) {
      settings.forEach(
          (name, value) -> {
            if (!value.equals(reportedSettings.get(name))) {
              writer.write(
                  'S',
                  body -> {
                    MessageWriter.appendString(body, name);
                    MessageWriter.appendString(body, value);
                  });
            }
          });
    }
    reportedSettings = settings;
    char status =
        switch (session.getTransactionStatus()) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case FAILED -> 'E';
        };
    writer.write('Z', body -> body.appendByte(status));
    writer.flush();
  }

  private RowCodec getCodec() {
    if (!codec.hasSettings(session.getTimeZone(), session.getDateOrder())) {
      codec = new RowCodec(session.getTimeZone(), session.getDateOrder());
    }
    return codec;
  }

  private ParsedStatement getStatement(String name) {
    ParsedStatement statement = statements.get(name);
    if (statement == null) {
      throw WharfException.format(
          SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist", name);
    }
    return statement;
  }

  private Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw WharfException.format(
          SqlState.INVALID_CURSOR_NAME, "portal \"%s\" does not exist", name);
    }
    return portal;
  }

  @Override
  public void close() {
    if (pendingBatch != null) {
      pendingBatch.close();
    }
    statements.values().forEach(ParsedStatement::close);
    channel.abortCopyIn();
    channel.closePortals(null);
  }
}
