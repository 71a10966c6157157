package io.wharf.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.idempotency.KeyFinder;
import io.wharf.table.model.Change;
import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.Role;
import io.wharf.table.model.StoredWrites;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a transaction with an idempotency key. Confined to the session's thread.
 *
 * <p>Invariant: it is either a first run, which executes its writes and never reads a snapshot that
 * has the key, or a retry, which executes no permanent write and reads only such snapshots.
 */
public final class KeyedTransaction {
  private static final int WRITE_HEAP_BYTES = 256;

  private final String keyName;
  private final KeyedWrites writes;
  private final LongConsumer memoryListener;

  /** The newest version that is known to lack the key, or -1. */
  private long checkedSequence = -1;

  private boolean hasExecutedWrite;

  /** Whether a statement of this run has returned rows, which a retry might not return. */
  private boolean hasReturnedRows;

  /** Null unless another run committed the key, and the current statement's snapshot has it. */
  private IdempotencyKeys.@Nullable Entry overlappingRun;

  /** Empty unless the current write has read rows from the client. */
  private String clientRowsDigest = "";

  /** Null unless this is a retry. */
  private IdempotencyKeys.@Nullable Entry firstRun;

  /** Null until the first write of a retry. */
  private @Nullable Replay replay;

  /**
   * The digests include the id of {@code owner}, so that they match no write of a later namesake.
   */
  KeyedTransaction(Role owner, String keyName, LongConsumer memoryListener) {
    this.keyName = keyName;
    this.memoryListener = memoryListener;
    writes = new KeyedWrites(DigestBuilder.computeDigest(keyName, String.valueOf(owner.id())));
  }

  /** Returns the error for a run during which another one has committed {@code key}. */
  static WharfException createOverlapError(IdempotencyKey key, long sequence) {
    return WharfException.format(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a concurrent transaction committed idempotency key \"%s\" at version %d: a retry returns its results",
        key.getUnqualifiedName(),
        sequence);
  }

  String getKeyName() {
    return keyName;
  }

  /**
   * Looks for the key before a statement reads {@code base}.
   *
   * @throws WharfException 40001 if it was committed after a write or the snapshot of this run
   */
  void checkKey(KeyFinder finder, Snapshot newest, Snapshot base) {
    if (firstRun != null) {
      return;
    }
    IdempotencyKeys.Entry entry = finder.findEntry(newest, keyName, checkedSequence);
    if (entry == null) {
      checkedSequence = newest.getSequence();
    } else if (!hasExecutedWrite && entry.result().sequence() <= base.getSequence()) {
      firstRun = entry;
    } else {
      overlappingRun = entry.result().sequence() <= base.getSequence() ? entry : null;
      throw createUsedKeyError(entry);
    }
  }

  /** Throws the error of {@link #checkKey} if this is no retry, and {@code newest} has the key. */
  void requireNoOverlap(KeyFinder finder, Snapshot newest) {
    IdempotencyKeys.Entry entry =
        isRetry() ? null : finder.findEntry(newest, keyName, checkedSequence);
    if (entry != null) {
      throw createUsedKeyError(entry);
    }
  }

  private static WharfException createUsedKeyError(IdempotencyKeys.Entry entry) {
    return entry.key().aborted()
        ? entry.createReuseError()
        : createOverlapError(entry.key(), entry.result().sequence());
  }

  /**
   * Turns this run into a retry, if its first write has just failed in {@link #checkKey}. That
   * write must have recorded no change.
   */
  public boolean tryBecomeRetry() {
    if (firstRun != null
        || overlappingRun == null
        || !writes.isEmpty()
        || !clientRowsDigest.isEmpty()) {
      return false;
    }
    firstRun = overlappingRun;
    return true;
  }

  public void recordReturnedRows() {
    hasReturnedRows = true;
  }

  /**
   * Turns this run, with the stored form {@code own}, into a retry of {@code committed}, if it has
   * told its client exactly what such a retry would have.
   */
  boolean tryEndAsRetry(IdempotencyKeys.Entry committed, IdempotencyKey own) {
    StoredWrites ownWrites = own.writes();
    boolean hasEqualResults =
        !hasReturnedRows
            && ownWrites != null
            && own.equals(committed.key())
            && ownWrites.results().stream()
                .noneMatch(
                    result ->
                        result.effect() == StoredWrites.Effect.TEMPORARY
                            || result.effect() == StoredWrites.Effect.MIXED);
    if (hasEqualResults) {
      firstRun = committed;
    }
    return hasEqualResults;
  }

  public boolean isRetry() {
    return firstRun != null;
  }

  /**
   * Returns {@code failure}, with its likely cause if a retry names a missing table or column. The
   * SQLSTATE stays, because the first run may have received and handled the same error.
   */
  public WharfException explainFailure(WharfException failure) {
    if (firstRun == null
        || firstRun.key().aborted()
        || (failure.getSqlState() != SqlState.UNDEFINED_TABLE
            && failure.getSqlState() != SqlState.UNDEFINED_COLUMN)) {
      return failure;
    }
    return new WharfException(
            failure.getSqlState(),
            "%s: idempotency key \"%s\" is already committed at version %d, so this retry sees every change of its first run"
                .formatted(
                    failure.getMessage(),
                    firstRun.key().getUnqualifiedName(),
                    firstRun.result().sequence()),
            failure)
        .withPosition(failure.getPosition());
  }

  /** Returns the stored key of a retry. */
  public IdempotencyKeys.Entry getFirstRun() {
    return requireNonNull(firstRun, "the transaction is no retry");
  }

  /**
   * Returns the stored result of a retry's write, or null in a first run.
   *
   * @throws WharfException 55000 if the first run had no such write
   */
  public StoredWrites.@Nullable Result beginWrite(String statementDigest, Snapshot base) {
    memoryListener.accept(WRITE_HEAP_BYTES);
    clientRowsDigest = "";
    if (firstRun == null) {
      hasExecutedWrite = true;
      return null;
    }
    if (replay == null) {
      replay = new Replay(firstRun, base);
    }
    return replay.takeResult(writes.getCount(), writes.computeChecksum(statementDigest));
  }

  /** Returns whether this is a retry whose first run changed {@code tableId}. */
  public boolean hasFirstRunChanged(long tableId) {
    return replay != null && replay.hasTarget(tableId);
  }

  void recordClientRows(String rowsDigest) {
    clientRowsDigest = rowsDigest;
  }

  /** Records a write that has succeeded, or was skipped. */
  public void completeWrite(
      String statementDigest,
      String settingsDigest,
      StoredWrites.Result result,
      Set<Long> targetIds) {
    writes.addWrite(statementDigest, settingsDigest + clientRowsDigest, result, targetIds);
  }

  /** Records a failed write, after which the client may roll back to a savepoint and continue. */
  public void recordFailure(String statementDigest, SqlState sqlState) {
    writes.addWrite(
        statementDigest,
        "",
        new StoredWrites.Result(StoredWrites.Effect.FAILED, sqlState.name(), List.of(), 0),
        Set.of());
    writes.discardAfter(writes.getCount() - 1);
  }

  int getWriteCount() {
    return writes.getCount();
  }

  /** Discards all writes but the first {@code writeCount}. */
  void rollBackTo(int writeCount) {
    if (replay != null) {
      replay.discardWrites(writeCount, writes.getCount());
    }
    writes.discardAfter(writeCount);
  }

  /** Throws 55000 unless this retry, which has a write, has all those of its first run. */
  void requireCompleteRetry() {
    requireNonNull(replay, "the retry has no write").requireComplete(writes);
  }

  /** Returns what the log stores of a first run with {@code changes}. */
  IdempotencyKey toKey(List<Change> changes) {
    Set<Long> droppedTableIds = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.DropTable drop) {
        droppedTableIds.add(drop.tableId());
      }
    }
    return new IdempotencyKey(
        keyName, writes.getDigest(), false, writes.toStoredForm(droppedTableIds));
  }
}
