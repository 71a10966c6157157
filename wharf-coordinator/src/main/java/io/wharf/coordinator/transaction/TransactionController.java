package io.wharf.coordinator.transaction;

import io.wharf.coordinator.access.PrivilegeCommands;
import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession.TransactionStatus;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.CopyHistory;
import io.wharf.coordinator.commit.ReservationLease;
import io.wharf.coordinator.history.AuditEvent;
import io.wharf.coordinator.history.HistoryWriter;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.settings.SessionSettings;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CatalogRead;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.SlowValidation;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.StoredWrites.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/**
 * A session's transaction and its settings, which are committed and rolled back together. Outside
 * BEGIN and COMMIT, the statements up to the protocol's next synchronization point form an implicit
 * transaction. Confined to the session's thread, except for {@link #getStatus} and {@link
 * #getSettings}.
 */
public final class TransactionController {
  /** All that a rollback restores besides the changes. */
  private record RestorePoint(
      SessionSettings settings,
      PSet<Effect> writeEffects,
      @Nullable KeyedTransaction keyed,
      int keyedWriteCount,
      @Nullable WriteResult lastWrite,
      long cursorDeclarationCount,
      int auditEventCount) {}

  private record Savepoint(
      String name, Transaction.Savepoint changes, RestorePoint state, Runnable closeLaterPortals) {}

  private static final int SAVEPOINT_BYTES = 256;
  private static final int MAX_REDO_COUNT = 20;

  /** How long other writers wait for a validation that the leader has given up. */
  private static final Duration BLOCKING_VALIDATION_TIMEOUT = Duration.ofSeconds(10);

  private final CommitService commits;
  private final HistoryWriter history;
  private final MemoryAccount memory;
  private final ClientChannel channel;
  private final TransactionCommitter committer;
  private final IdempotencyKeyScope keyScope;
  private final RedoLog redoLog;
  private final SessionUser user;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final Cursors cursors = new Cursors();
  private final List<AuditEvent> auditEvents = new ArrayList<>();

  private volatile TransactionStatus status = TransactionStatus.IDLE;
  private volatile SessionSettings settings;
  private PSet<Effect> writeEffects = HashTreePSet.empty();

  /** Null unless the transaction has an idempotency key. */
  private @Nullable KeyedTransaction keyed;

  /** Null until a statement of the transaction has written. */
  private @Nullable WriteResult lastWrite;

  /** The state before the transaction, or null outside one. */
  private @Nullable RestorePoint initialState;

  /** Null until a statement needs a snapshot. */
  private @Nullable Transaction transaction;

  /** Null unless the transaction has reserved rows. */
  private @Nullable ReservationLease lease;

  /** Null unless the transaction lacks a write whose result the client has received. */
  private @Nullable WharfException lostWriteFailure;

  private Consumer<Cancellation> commitPreparation = _ -> {};
  private Consumer<Transaction> commitListener = _ -> {};
  private int maxSavepointCount;
  private long startMicroseconds;

  /** The number of conflicts since the session's last commit of a write. */
  private int conflictCount;

  /** Whether a validation since then did not end. A narrow reservation would not prevent that. */
  private boolean reservesWholeTables;

  /** Null unless the last conflict was that of a pinned snapshot, and its retry has not begun. */
  private @Nullable ConflictedReads conflictedReads;

  /** That of the transaction's first statement. Null until then, or if no snapshot is pinned. */
  private @Nullable Long firstFingerprint;

  public TransactionController(
      CommitService commits,
      HistoryWriter history,
      ClientChannel channel,
      SessionUser user,
      Settings startupSettings) {
    this.history = history;
    this.keyScope = new IdempotencyKeyScope(channel);
    this.redoLog = new RedoLog(channel);
    this.commits = commits;
    this.memory = new MemoryAccount(channel);
    this.committer = new TransactionCommitter(commits, channel);
    this.channel = channel;
    this.user = user;
    this.settings = SessionSettings.of(startupSettings);
  }

  public Settings getSettings() {
    return settings.current();
  }

  /**
   * Sets {@code setting} to the canonical {@code value}, or to its start-up value if that is null.
   * The idempotency key is always local.
   */
  public void changeSetting(Setting setting, @Nullable String value, boolean local) {
    beginImplicit();
    redoLog.recordDependentStatement();
    if (setting.equals(Setting.ROLE) && value != null) {
      user.checkRoleSetting(value);
    }
    if (setting.equals(Setting.TEMP_FILE_LIMIT) && value != null) {
      RoleLimits.requireAllowedTempFileLimit(user.getRole(), value);
    }
    if (value != null && !savepoints.isEmpty()) {
      memory.addBytes(value.length());
    }
    boolean isKey = setting.equals(Setting.IDEMPOTENCY_KEY);
    if (isKey) {
      changeKey(value == null ? "" : value, local);
    }
    updateSettings(previous -> previous.with(setting, value, local || isKey));
  }

  /** Sets the last step of a transaction that has written. It may add changes, or throw. */
  public void setCommitPreparation(Consumer<Cancellation> preparation) {
    commitPreparation = preparation;
  }

  /** Sets the listener that gets each committed transaction with changes. */
  public void setCommitListener(Consumer<Transaction> listener) {
    commitListener = listener;
  }

  /** After the first write, the transaction keeps its key even if the setting is reset. */
  private void changeKey(String key, boolean local) {
    keyScope.setKey(user.getRole(), key, local, isExplicit());
    String keyName = IdempotencyKey.qualifyName(user.getRole(), key);
    if (keyed != null && keyed.getKeyName().equals(keyName)) {
      return;
    }
    if (!hasWritten()) {
      keyed =
          key.isEmpty() ? null : new KeyedTransaction(user.getRole(), keyName, memory::addBytes);
    } else if (!key.isEmpty()) {
      throw keyScope.refuseLateKey();
    }
  }

  /** Returns null unless the transaction has an idempotency key. */
  public @Nullable KeyedTransaction findKeyedTransaction() {
    return keyed;
  }

  public RedoLog getRedoLog() {
    return redoLog;
  }

  /**
   * Runs {@code action}. If it has a conflict that the {@link RedoLog} can resolve, the transaction
   * begins again, with reservations, and {@code action} is repeated.
   */
  public <T> T callWithRedo(Cancellation cancellation, Supplier<T> action) {
    for (int redoCount = 0; ; redoCount++) {
      try {
        return action.get();
      } catch (WharfException e) {
        if (!canRedo(e, redoCount)) {
          throw e;
        }
        int earlierCount = redoCount;
        redoCount = callRestoringWrites(() -> redoWrites(e, earlierCount, cancellation));
      }
    }
  }

  private boolean canRedo(WharfException failure, int redoCount) {
    return failure.getSqlState() == SqlState.SERIALIZATION_FAILURE
        && redoCount < MAX_REDO_COUNT
        && lostWriteFailure == null
        && redoLog.isUsable()
        && !getTransaction().pinsSnapshot();
  }

  /**
   * Replaces the transaction by one with the same writes, or throws. Returns {@code earlierCount}
   * plus the number of runs that had a further conflict.
   */
  private int redoWrites(WharfException conflict, int earlierCount, Cancellation cancellation) {
    // Under other definitions, the same text could put its values into other columns.
    List<CatalogRead> definitions =
        getTransaction().listCatalogReads().stream()
            .filter(CatalogRead.Relation.class::isInstance)
            .toList();
    for (int redoCount = earlierCount; ; redoCount++) {
      discardTransaction();
      getTransaction().recordCatalogReads(definitions);
      conflictCount = Math.max(1, conflictCount);
      try {
        if (redoLog.redoWrites(user.getRole().name(), cancellation::throwIfRequested)) {
          return redoCount;
        }
      } catch (WharfException e) {
        if (canRedo(e, redoCount + 1)) {
          continue;
        }
        // Any other error belongs to a statement that has succeeded.
        if (e.getSqlState() == SqlState.QUERY_CANCELED) {
          throw e;
        }
      }
      throw conflict;
    }
  }

  /**
   * Calls {@code action}, which adds writes whose results the client has already received. If it
   * throws, the transaction can only be rolled back, even if a caller discards the error.
   */
  public <T> T callRestoringWrites(Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException | Error e) {
      lostWriteFailure = WharfException.from(e);
      throw e;
    }
  }

  /** Throws the failure of {@link #callRestoringWrites}, if the transaction has had one. */
  public void requireAcknowledgedWrites() {
    if (lostWriteFailure != null) {
      throw lostWriteFailure;
    }
  }

  /**
   * Returns whether a write may wait for later messages without escaping a check of its idempotency
   * key.
   */
  public boolean canDeferWrite() {
    return status != TransactionStatus.FAILED && !keyScope.isInRepeatedBatch();
  }

  public boolean hasSavepoint() {
    return !savepoints.isEmpty();
  }

  public Cursors getCursors() {
    return cursors;
  }

  public TransactionStatus getStatus() {
    return status;
  }

  public boolean isExplicit() {
    return status != TransactionStatus.IDLE;
  }

  public boolean holdsReservation() {
    return lease != null;
  }

  /** Returns whether a query or a savepoint has fixed the transaction's modes. */
  public boolean hasStarted() {
    return transaction != null;
  }

  /**
   * Returns whether the transaction has run a statement that writes, even if it changed nothing.
   */
  public boolean hasWritten() {
    return !writeEffects.isEmpty();
  }

  public boolean hasChanges() {
    return transaction != null && transaction.hasChanges();
  }

  /** Returns whether the session's last attempt to write ended in a conflict. */
  public boolean isRetryingAfterConflict() {
    return conflictCount > 0;
  }

  public CopyHistory getCopyHistory() {
    return commits.getCopyHistory();
  }

  public EvaluationContext getEvaluationContext() {
    beginImplicit();
    return new EvaluationContext(
        getSettings().timeZone, getSettings().dateOrder, startMicroseconds);
  }

  public Transaction getTransaction() {
    beginImplicit();
    if (transaction == null) {
      transaction =
          commits.begin(
              Set.of("repeatable read", "serializable")
                  .contains(getSettings().get(Setting.ISOLATION)));
      transaction.setMemoryListener(memory::addBytes);
    }
    return transaction;
  }

  /** Begins a transaction, unless one is open. */
  public void beginImplicit() {
    if (initialState == null) {
      keyScope.beginTransaction();
      initialState = captureState();
      startMicroseconds = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
      updateSettings(SessionSettings::beginTransaction);
    }
  }

  public void beginExplicit() {
    beginImplicit();
    status = TransactionStatus.IN_TRANSACTION;
    endBatch();
  }

  /** Notes that the current statement is not part of a repeated batch. */
  public void endBatch() {
    keyScope.endBatch();
  }

  /** Notes the Sync that ends a failed batch, up to which its remainder may have been unread. */
  public void endSkippedMessages() {
    keyScope.extendRepeatedBatch();
  }

  /** Notes an Execute message. Throws 55000 if the idempotency key cannot cover its batch. */
  public void countPreparedStatement() {
    if (!isExplicit()) {
      keyScope.countPreparedStatement(hasKey());
    }
  }

  /**
   * Returns the snapshot of a new statement: the newest one, or the pinned one, with the
   * transaction's writes.
   */
  public Snapshot beginStatement(boolean requiresFreshSnapshot) {
    Snapshot newest = getNewestSnapshot(requiresFreshSnapshot);
    Snapshot snapshot =
        trackConflict(() -> callValidation(newest, () -> getTransaction().beginStatement(newest)));
    if (keyed != null) {
      keyed.checkKey(commits.getKeyFinder(), newest, getTransaction().getBase());
    }
    return snapshot;
  }

  /**
   * Calls {@code validation}, which moves the transaction to {@code newest}. If another run has
   * committed the key there, that run may be the cause of a failure, so the overlap is reported.
   */
  private <T> T callValidation(Snapshot newest, Supplier<T> validation) {
    try {
      return validation.get();
    } catch (WharfException e) {
      if (keyed != null) {
        keyed.requireNoOverlap(commits.getKeyFinder(), newest);
      }
      throw e;
    }
  }

  /** Returns the newest committed snapshot, which may be stale in {@code last_known} mode. */
  public Snapshot getNewestSnapshot(boolean requiresFreshSnapshot) {
    boolean fresh = requiresFreshSnapshot && getSettings().readsFreshSnapshots();
    return fresh ? commits.getFreshSnapshot() : commits.getLastKnownSnapshot();
  }

  /** The reservation of a transaction that stays idle expires. */
  public void setIdle(boolean idle) {
    if (lease != null) {
      // A failed transaction has nothing left to review.
      lease.setIdleTimeout(
          status == TransactionStatus.FAILED
              ? Duration.ZERO
              : getSettings().reservationIdleTimeout);
      lease.setIdle(idle);
    }
  }

  public void requireWritable(String commandName) {
    beginImplicit();
    if (!isWritable()) {
      throw WharfException.format(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction",
          commandName);
    }
  }

  private boolean isWritable() {
    return !getSettings().isOn(Setting.READ_ONLY) && getSettings().readsFreshSnapshots();
  }

  /** See {@link Transaction#validateErasedSources()}. */
  public void validateErasedSources() {
    boolean _ =
        trackConflict(
            () -> {
              getTransaction().validateErasedSources();
              return true;
            });
  }

  /** See {@link Transaction#suspendReadValidation}. */
  public void suspendReadValidation() {
    getTransaction().suspendReadValidation();
  }

  /** Reserves {@code reads} until the transaction ends. */
  public void reserveReads(
      long startSequence,
      List<Long> targetTableIds,
      List<ScanRead> reads,
      boolean admitsNewRows,
      Cancellation cancellation) {
    logReservation(
        new Reservation(
            getTransaction().getId(), startSequence, targetTableIds, reads, admitsNewRows),
        cancellation);
  }

  /**
   * Called before {@code source} is bound for its execution. If it begins the retry of a
   * transaction with a pinned snapshot, this reserves what the failed attempt has read.
   */
  public void reserveConflictedReads(SourceStatement source, Cancellation cancellation) {
    if (firstFingerprint != null || !getTransaction().pinsSnapshot()) {
      return;
    }
    firstFingerprint = source.computeFingerprint();
    ConflictedReads previous = conflictedReads;
    if (previous != null && previous.firstFingerprint() == firstFingerprint && isWritable()) {
      conflictedReads = null;
      logReservation(
          previous.createReservation(getTransaction().getId(), commits.getLastKnownSnapshot()),
          cancellation);
    }
  }

  /**
   * The overlap with older reservations is only estimated. A retry waits for all writers of a table
   * if it reads the whole table, or if an earlier retry has lost.
   */
  private void logReservation(Reservation requested, Cancellation cancellation) {
    Reservation reservation =
        reservesWholeTables
            ? new Reservation(
                requested.ownerId(),
                requested.startSequence(),
                requested.targetTableIds(),
                widenReads(requested.reads()),
                requested.admitsNewRows())
            : requested;
    Set<Long> contendedTableIds =
        reservation.reads().stream()
            .filter(read -> conflictCount > (read.coversWholeTable() ? 0 : 1))
            .map(ScanRead::tableId)
            .collect(Collectors.toSet());
    getTransaction().unpinIfUnused();
    lease =
        commits.reserve(
            reservation,
            contendedTableIds,
            getSettings().lockTimeout,
            cancellation::throwIfRequested);
    lease.pauseRenewalWhile(channel::isStalled);
  }

  /** Called before {@code write} runs. Throws 55000 if it could not be applied exactly once. */
  public void beginWrite(WriteIntent write) {
    commits
        .getOpenWrites()
        .addTransaction(getTransaction().getId(), getTransaction().getSnapshotSequence());
    recordWriteEffect(write.effect());
    if (write.effect() != Effect.PERMANENT) {
      return;
    }
    if (keyed != null && keyed.isRetry()) {
      throw keyed.getFirstRun().createReuseError();
    }
    keyScope.requireNoRepeatedBatch();
    if (!write.targetIds().isEmpty()) {
      getTransaction().beginDurableWrite();
    }
  }

  /** Notes a write that runs, or that a retry skips. */
  public void recordWriteEffect(Effect effect) {
    keyScope.markWriteAttempted();
    writeEffects = writeEffects.plus(effect);
  }

  /** Records what the current statement read and changed. */
  public void recordChanges(List<ScanRead> reads, List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.CreateTable create) {
        StatementProgress.publishTable(create.definition().id());
      }
    }
    getTransaction()
        .record(reads, new PrivilegeCommands(user.getAuthorizer()).addOwnership(changes));
  }

  /** Binds the idempotency key to the rows that the current statement got from the client. */
  public void recordClientRows(String rowsDigest) {
    if (keyed != null) {
      keyed.recordClientRows(rowsDigest);
    }
  }

  /** Adds {@code event} to the transaction's commit. A rollback discards it with its change. */
  public void addAuditEvent(AuditEvent event) {
    memory.addBytes(event.estimateHeapBytes());
    auditEvents.add(event);
  }

  public void completeWrite(WriteResult result) {
    lastWrite = result;
  }

  /** DDL with nothing to do commits the transaction's key, but yields to any other result. */
  public void completeNoOperation(String commandTag) {
    if (lastWrite == null) {
      lastWrite = new WriteResult(commandTag, 0);
    }
  }

  /**
   * Commits and ends the transaction, if there is one. {@code cancellation} ends a wait for a
   * reservation.
   */
  public void commit(Cancellation cancellation) {
    try {
      requireAcknowledgedWrites();
      keyScope.requireKeyUsed(
          writeEffects, hasKey(), !getSettings().get(Setting.IDEMPOTENCY_KEY).isEmpty());
      if (keyed != null && keyed.isRetry() && hasWritten()) {
        commitRetry(keyed, cancellation);
      } else if (lastWrite != null) {
        WriteResult write = lastWrite;
        boolean _ =
            callWithRedo(
                cancellation,
                () -> {
                  commitPreparation.accept(cancellation);
                  commitWrites(write, cancellation);
                  return true;
                });
      } else if (hasChanges()) {
        throw new IllegalStateException(
            "a statement recorded changes, but returned no WriteResult");
      }
      if (hasChanges()) {
        commitListener.accept(getTransaction());
      }
      if (keyed != null && keyed.isRetry() && hasWritten() && !isExplicit()) {
        keyScope.beginRepeatedBatch();
      }
    } catch (RuntimeException e) {
      rollBack();
      throw e;
    }
    endTransaction();
  }

  public void rollBack() {
    if (initialState != null) {
      if (!isExplicit() && hasKey()) {
        keyScope.beginRepeatedBatch();
      }
      restoreState(initialState);
      endTransaction();
    }
  }

  /** Rolls back, and ends the session. */
  public void close() {
    rollBack();
    cursors.closeAll();
  }

  /** Handles an error of the current statement. */
  public void abortStatement() {
    beginImplicit();
    if (isExplicit()) {
      status = TransactionStatus.FAILED;
      setIdle(true);
      keyScope.markWriteAttempted();
    } else {
      rollBack();
    }
  }

  public void createSavepoint(String name) {
    requireExplicit("SAVEPOINT");
    redoLog.discardWrites();
    if (savepoints.size() == maxSavepointCount) {
      memory.addBytes(SAVEPOINT_BYTES + name.length());
      maxSavepointCount++;
    }
    savepoints.add(
        new Savepoint(
            name, getTransaction().createSavepoint(), captureState(), channel.markPortals()));
  }

  public void releaseSavepoint(String name) {
    requireExplicit("RELEASE SAVEPOINT");
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  public void rollBackToSavepoint(String name) {
    requireExplicit("ROLLBACK TO SAVEPOINT");
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    savepoints.getLast().closeLaterPortals().run();
    getTransaction().rollBackTo(savepoints.getLast().changes());
    boolean hadKey = hasKey();
    restoreState(savepoints.getLast().state());
    if (hadKey && !hasKey()) {
      keyScope.markKeyRolledBack();
    }
    status = TransactionStatus.IN_TRANSACTION;
  }

  /** Throws 25001 inside BEGIN or after a change, where {@code commandName} could not be undone. */
  public void requireNoTransactionBlock(String commandName) {
    if (isExplicit() || hasChanges()) {
      throw WharfException.format(
          SqlState.ACTIVE_SQL_TRANSACTION, "%s cannot run inside a transaction block", commandName);
    }
  }

  /** Returns the commit that has {@code key}, or null after logging that none ever will. */
  public CommitOutcome.@Nullable Committed resolveIdempotencyKey(String key) {
    requireWritable("RESOLVE");
    requireNoTransactionBlock("RESOLVE");
    if (key.isEmpty()) {
      throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "the idempotency key is empty");
    }
    IdempotencyKey.requireValidName(user.getRole(), key);
    return committer.resolveKey(IdempotencyKey.qualifyName(user.getRole(), key));
  }

  private boolean hasKey() {
    return keyed != null;
  }

  private void commitWrites(WriteResult write, Cancellation cancellation) {
    int earlierConflictCount = conflictCount;
    forgetConflicts();
    IdempotencyKey key =
        keyed != null && IdempotencyKeyScope.usesKey(writeEffects)
            ? keyed.toKey(getTransaction().listChanges())
            : null;
    if (key == null && !hasChanges()) {
      return;
    }
    getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    commits.getCopyHistory().recordCopies(getTransaction().describeCopies());
    CommitRequest request = null;
    try {
      Supplier<CommitRequest> requestFactory =
          () -> addAuditRows(getTransaction().toRequest(write.commandTag(), write.rowCount(), key));
      request = requestFactory.get();
      committer.reportVersion(submitRequest(request, requestFactory, cancellation), getSettings());
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
        conflictCount = earlierConflictCount + 1;
        reservesWholeTables = SlowValidation.isRefusal(e);
        // A user who can write no permanent table must block no writer.
        if (request != null && firstFingerprint != null && getTransaction().hasDurableWrite()) {
          conflictedReads =
              ConflictedReads.of(firstFingerprint, request, getTransaction().getBase());
        }
      }
      throw e;
    }
  }

  /**
   * If the leader's validation does not end, this blocks the writers of the tables that {@code
   * request} has read, validates the finite rest, and submits the transaction again. A refusal in
   * the log is then before its snapshot, and still decides every copy of the first request.
   */
  private CommitOutcome.Committed submitRequest(
      CommitRequest request, Supplier<CommitRequest> requestFactory, Cancellation cancellation) {
    try {
      return committer.commit(request, keyed, getSettings(), cancellation);
    } catch (WharfException e) {
      if (!SlowValidation.isRefusal(e) || !getTransaction().hasDurableWrite()) {
        throw e;
      }
    }
    reserveReads(
        request.snapshotSequence(),
        request.listChangedTableIds(),
        widenReads(request.reads()),
        false,
        cancellation);
    long deadlineNanos = System.nanoTime() + BLOCKING_VALIDATION_TIMEOUT.toNanos();
    getTransaction()
        .setCancellationCheck(
            () -> {
              cancellation.throwIfRequested();
              if (System.nanoTime() - deadlineNanos > 0) {
                throw SlowValidation.createRefusal(
                    request.summary().id(),
                    "has blocked other writers for %d s"
                        .formatted(BLOCKING_VALIDATION_TIMEOUT.toSeconds()));
              }
            });
    Snapshot newest = commits.getLastKnownSnapshot();
    CommitRequest validated =
        callValidation(
            newest,
            () -> {
              getTransaction().validateBeforeCommit(newest);
              return requestFactory.get();
            });
    return committer.commit(validated, keyed, getSettings(), cancellation);
  }

  /** Returns a read of the whole of each committed table of {@code reads}. */
  private List<ScanRead> widenReads(List<ScanRead> reads) {
    Snapshot known = commits.getLastKnownSnapshot();
    return reads.stream()
        .map(ScanRead::tableId)
        .distinct()
        .flatMap(tableId -> Stream.ofNullable(known.findTable(tableId)))
        .map(table -> ScanRead.ofWholeTable(table.getDefinition()))
        .toList();
  }

  private void forgetConflicts() {
    conflictCount = 0;
    reservesWholeTables = false;
    conflictedReads = null;
  }

  private CommitRequest addAuditRows(CommitRequest request) {
    if (auditEvents.isEmpty()) {
      return request;
    }
    return new CommitRequest(
        request.summary(),
        request.snapshotSequence(),
        request.reads(),
        request.catalogReads(),
        Lists.concatenate(
            request.changes(),
            List.of(history.createAuditChange(auditEvents, request.snapshotSequence()))),
        request.needsOwnVersion());
  }

  private void commitRetry(KeyedTransaction retry, Cancellation cancellation) {
    forgetConflicts();
    retry.requireCompleteRetry();
    getTransaction().setCancellationCheck(cancellation::throwIfRequested);
    committer.commitRetry(
        getTransaction().toRequest("COMMIT", 0, null),
        retry.getFirstRun(),
        getSettings(),
        cancellation);
  }

  private <T> T trackConflict(Supplier<T> action) {
    try {
      return action.get();
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
        conflictCount++;
      }
      throw e;
    }
  }

  private void updateSettings(UnaryOperator<SessionSettings> update) {
    SessionSettings previous = settings;
    settings = update.apply(previous);
  }

  private RestorePoint captureState() {
    return new RestorePoint(
        settings,
        writeEffects,
        keyed,
        keyed == null ? 0 : keyed.getWriteCount(),
        lastWrite,
        cursors.getDeclarationCount(),
        auditEvents.size());
  }

  private void restoreState(RestorePoint state) {
    settings = state.settings();
    writeEffects = state.writeEffects();
    keyed = state.keyed();
    if (keyed != null) {
      keyed.rollBackTo(state.keyedWriteCount());
    }
    lastWrite = state.lastWrite();
    auditEvents.subList(state.auditEventCount(), auditEvents.size()).clear();
    cursors.closeDeclaredSince(state.cursorDeclarationCount());
  }

  private void discardTransaction() {
    if (lease != null) {
      lease.close();
    }
    lease = null;
    if (transaction != null) {
      commits.getOpenWrites().removeTransaction(transaction.getId());
    }
    transaction = null;
  }

  private void endTransaction() {
    discardTransaction();
    redoLog.reset();
    lostWriteFailure = null;
    firstFingerprint = null;
    initialState = null;
    lastWrite = null;
    writeEffects = HashTreePSet.empty();
    keyed = null;
    auditEvents.clear();
    savepoints.clear();
    maxSavepointCount = 0;
    memory.close();
    updateSettings(SessionSettings::endTransaction);
    status = TransactionStatus.IDLE;
    keyScope.endTransaction();
    cursors.closeWithoutHold();
  }

  /** Throws 25P01 outside BEGIN. */
  public void requireExplicit(String commandName) {
    if (!isExplicit()) {
      throw WharfException.format(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "%s can only be used in transaction blocks",
          commandName);
    }
  }

  private int findSavepoint(String name) {
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw WharfException.format(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist", name);
    }
    return index;
  }
}
