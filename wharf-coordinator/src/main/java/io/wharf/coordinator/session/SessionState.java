package io.wharf.coordinator.session;

import io.wharf.coordinator.access.PrivilegeCommands;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.ReservationLease;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.expression.EvaluationContext;
import io.wharf.table.Change;
import io.wharf.table.CommitOutcome;
import io.wharf.table.IdempotencyKey;
import io.wharf.table.ScanRead;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings and its transaction, which are committed and rolled back together. Outside
 * BEGIN and COMMIT, the statements up to the protocol's next synchronization point form an implicit
 * transaction.
 */
final class SessionState {
  private record Savepoint(
      String name, Transaction.Savepoint changes, Settings sessionSettings, Settings settings) {}

  /**
   * One transaction. Its {@link Transaction} starts at the first statement that needs a snapshot.
   */
  private static final class Block {
    final Settings initialSettings;
    final boolean wasKeyInDoubt;
    final long startMicroseconds = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    final List<Savepoint> savepoints = new ArrayList<>();
    final List<ReservationLease> leases = new ArrayList<>();
    @Nullable Transaction transaction;
    boolean explicit;
    boolean failed;
    String commandTag = "COMMIT";
    long rowCount;

    Block(Settings initialSettings, boolean wasKeyInDoubt) {
      this.initialSettings = initialSettings;
      this.wasKeyInDoubt = wasKeyInDoubt;
    }

    boolean hasWritten() {
      return !commandTag.equals("COMMIT");
    }
  }

  private final CommitService commits;
  private final ClientChannel channel;
  private final SessionUser user;
  private final Settings startupSettings;

  /** Throws if the current statement was canceled or has timed out. */
  private final Runnable cancellationCheck;

  /** What remains of {@link #settings} after a commit: it lacks the effect of SET LOCAL. */
  private Settings sessionSettings;

  private Settings settings;
  private @Nullable Block block;
  private boolean retryingAfterConflict;
  private volatile boolean isCommitting;

  /**
   * Whether a transaction has failed since the idempotency key was set. The next write may then be
   * its retry, which needs the key, or another job's, which the key could discard.
   */
  private boolean isKeyInDoubt;

  SessionState(
      CommitService commits,
      ClientChannel channel,
      SessionUser user,
      Settings startupSettings,
      Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
    this.commits = commits;
    this.channel = channel;
    this.user = user;
    this.startupSettings = startupSettings;
    this.sessionSettings = startupSettings;
    this.settings = startupSettings;
  }

  Settings getSettings() {
    return settings;
  }

  /**
   * Returns the settings with the modes of the current transaction, which it begins if there is
   * none.
   */
  Settings getSettingsOfTransaction() {
    getBlock();
    return settings;
  }

  /**
   * Sets {@code setting} to the canonical {@code value}, or to its start-up value if that is null.
   */
  void set(Setting setting, @Nullable String value, boolean local) {
    getBlock();
    String newValue = value == null ? startupSettings.get(setting) : value;
    if (setting.equals(Setting.ROLE) && value != null) {
      user.checkRoleSetting(value);
    }
    settings = settings.with(setting, newValue);
    isKeyInDoubt &= local || !setting.equals(Setting.IDEMPOTENCY_KEY);
    if (!local) {
      sessionSettings = sessionSettings.with(setting, newValue);
    }
  }

  ClientSession.TransactionStatus getStatus() {
    Block current = block; // Read once, because system.sessions calls this from another thread.
    if (current == null || !current.explicit) {
      return ClientSession.TransactionStatus.IDLE;
    }
    return current.failed
        ? ClientSession.TransactionStatus.FAILED
        : ClientSession.TransactionStatus.IN_TRANSACTION;
  }

  boolean isExplicit() {
    return getStatus() != ClientSession.TransactionStatus.IDLE;
  }

  boolean isCommitting() {
    return isCommitting;
  }

  boolean holdsReservation() {
    return block != null && !block.leases.isEmpty();
  }

  /** Returns the idempotency key as the log stores it, or "" if there is none. */
  String getStoredIdempotencyKey() {
    return user.qualifyIdempotencyKey(settings.get(Setting.IDEMPOTENCY_KEY));
  }

  boolean hasTransactionStarted() {
    return block != null && block.transaction != null;
  }

  /** Returns whether the session's last attempt to write ended in a conflict. */
  boolean isRetryingAfterConflict() {
    return retryingAfterConflict;
  }

  EvaluationContext getEvaluationContext() {
    return new EvaluationContext(settings.timeZone, getBlock().startMicroseconds);
  }

  Transaction getTransaction() {
    Block current = getBlock();
    if (current.transaction == null) {
      current.transaction =
          commits.begin(
              Set.of("repeatable read", "serializable").contains(settings.get(Setting.ISOLATION)));
    }
    return current.transaction;
  }

  /**
   * Returns the snapshot of a new statement: the newest one, or the pinned one, with the
   * transaction's writes.
   */
  Snapshot beginStatement(boolean requiresFreshSnapshot) {
    boolean fresh = requiresFreshSnapshot && settings.get(Setting.READ_MODE).equals("fresh");
    getBlock().leases.forEach(lease -> lease.setIdle(false));
    return trackConflict(
        () ->
            getTransaction()
                .beginStatement(
                    fresh ? commits.getFreshSnapshot() : commits.getLastKnownSnapshot()));
  }

  /** Lets the reservations expire if the client sends nothing more. */
  void endStatement() {
    if (block != null) {
      block.leases.forEach(lease -> lease.setIdle(true));
    }
  }

  void requireWritable(String commandName) {
    getBlock();
    if (settings.isOn(Setting.READ_ONLY) || !settings.get(Setting.READ_MODE).equals("fresh")) {
      throw WharfException.format(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction",
          commandName);
    }
    String key = settings.get(Setting.IDEMPOTENCY_KEY);
    if (isKeyInDoubt
        && !key.isEmpty()
        && key.equals(sessionSettings.get(Setting.IDEMPOTENCY_KEY))) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a transaction with idempotency key \"%s\" did not commit: SET wharf.idempotency_key again"
              + " to retry it, or RESET it before a different write",
          key);
    }
  }

  /** Reserves {@code reads} until the transaction ends. */
  void reserve(long startSequence, long targetTableId, List<ScanRead> reads) {
    getTransaction().unpinIfUnused();
    getBlock()
        .leases
        .add(
            commits.reserve(
                getTransaction().getId(),
                startSequence,
                targetTableId,
                reads,
                settings.lockTimeout,
                cancellationCheck));
  }

  void recordWrite(List<ScanRead> reads, List<Change> changes, String commandTag, long rowCount) {
    getTransaction()
        .record(reads, new PrivilegeCommands(user.getAuthorizer()).addOwnership(changes));
    getBlock().commandTag = commandTag;
    getBlock().rowCount = rowCount;
  }

  void reportSnapshot() {
    if (settings.isOn(Setting.REPORT_VERSIONS)) {
      channel.bufferNotice("snapshot " + getTransaction().getSnapshotSequence());
    }
  }

  /** Returns the commit that has {@code key}, or null after logging that none ever will. */
  CommitOutcome.@Nullable Committed resolveIdempotencyKey(String key) {
    IdempotencyKey aborted = new IdempotencyKey(user.qualifyIdempotencyKey(key), "", true);
    CommitOutcome.Committed result =
        commits.commit(commits.begin(false).toRequest("RESOLVE", 0, aborted), Duration.ZERO);
    return result.commandTag().equals("RESOLVE") ? null : result;
  }

  long getLastRowCount() {
    return getBlock().rowCount;
  }

  void beginExplicit() {
    getBlock().explicit = true;
  }

  /** Commits and ends the transaction, if there is one. */
  void commit() {
    Block current = block;
    if (current == null) {
      return;
    }
    try {
      isCommitting = true;
      commitChanges(current);
      endBlock(current, sessionSettings);
    } catch (RuntimeException e) {
      rollBack();
      throw e;
    }
  }

  void rollBack() {
    if (block != null) {
      isKeyInDoubt = block.wasKeyInDoubt || block.failed || block.hasWritten();
      endBlock(block, block.initialSettings);
    }
  }

  /** Handles an error of the current statement. */
  void abort() {
    endStatement();
    getBlock().failed = true;
    if (!isExplicit()) {
      rollBack();
    }
  }

  void createSavepoint(String name) {
    requireExplicit("SAVEPOINT")
        .savepoints
        .add(new Savepoint(name, getTransaction().createSavepoint(), sessionSettings, settings));
  }

  void releaseSavepoint(String name) {
    List<Savepoint> savepoints = requireExplicit("RELEASE SAVEPOINT").savepoints;
    savepoints.subList(findSavepoint(savepoints, name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    Block current = requireExplicit("ROLLBACK TO SAVEPOINT");
    current
        .savepoints
        .subList(findSavepoint(current.savepoints, name) + 1, current.savepoints.size())
        .clear();
    Savepoint savepoint = current.savepoints.getLast();
    getTransaction().rollBackTo(savepoint.changes());
    sessionSettings = savepoint.sessionSettings();
    settings = savepoint.settings();
    current.failed = false;
  }

  /**
   * Tells the client that its key was used before, and clears the key so that it covers only one
   * commit.
   */
  private void consumeIdempotencyKey(boolean wasUsedBefore) {
    if (wasUsedBefore) {
      channel.sendNotice(
          "idempotency key \"%s\" is already committed; nothing was applied again"
              .formatted(settings.get(Setting.IDEMPOTENCY_KEY)));
    }
    set(Setting.IDEMPOTENCY_KEY, "", false);
  }

  private void commitChanges(Block current) {
    Transaction transaction = current.transaction;
    String key = getStoredIdempotencyKey();
    boolean hasWritten = current.hasWritten();
    retryingAfterConflict &= !hasWritten;
    if (transaction == null || !(transaction.hasChanges() || (hasWritten && !key.isEmpty()))) {
      return;
    }
    current.leases.forEach(lease -> lease.setIdle(false));
    boolean wasKeyUsed =
        !key.isEmpty()
            && commits.getLastKnownSnapshot().getIdempotencyKeys().findEntry(key) != null;
    CommitRequest request =
        transaction.toRequest(
            current.commandTag,
            current.rowCount,
            key.isEmpty() ? null : new IdempotencyKey(key, "", false));
    CommitOutcome.Committed committed =
        trackConflict(() -> commits.commit(request, settings.lockTimeout, cancellationCheck));
    if (settings.isOn(Setting.REPORT_VERSIONS)) {
      channel.bufferNotice("commit " + committed.sequence() + " position " + committed.position());
    }
    consumeIdempotencyKey(wasKeyUsed);
  }

  private <T> T trackConflict(Supplier<T> action) {
    try {
      return action.get();
    } catch (WharfException e) {
      retryingAfterConflict |= e.getSqlState() == SqlState.SERIALIZATION_FAILURE;
      throw e;
    }
  }

  private Block getBlock() {
    if (block == null) {
      block = new Block(sessionSettings, isKeyInDoubt);
      settings =
          sessionSettings
              .with(Setting.ISOLATION, settings.get(Setting.DEFAULT_ISOLATION))
              .with(Setting.READ_ONLY, settings.get(Setting.DEFAULT_READ_ONLY));
    }
    return block;
  }

  private void endBlock(Block current, Settings remainingSettings) {
    block = null;
    isCommitting = false;
    sessionSettings = remainingSettings;
    settings = remainingSettings;
    current.leases.forEach(ReservationLease::close);
  }

  private Block requireExplicit(String commandName) {
    if (!isExplicit()) {
      throw WharfException.format(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "%s can only be used in transaction blocks",
          commandName);
    }
    return getBlock();
  }

  private static int findSavepoint(List<Savepoint> savepoints, String name) {
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw WharfException.format(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist", name);
    }
    return index;
  }
}
