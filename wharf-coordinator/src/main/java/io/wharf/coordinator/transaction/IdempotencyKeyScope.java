package io.wharf.coordinator.transaction;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.Role;
import io.wharf.table.model.StoredWrites.Effect;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Refuses each use of an idempotency key that would leave a write of its client outside the key's
 * transaction. Where the client could continue with that write, the refusal ends the connection, so
 * that no other client of a pool inherits it. Savepoints do not restore this state. Confined to the
 * session's thread.
 */
public final class IdempotencyKeyScope {
  /** In autocommit mode, pgjdbc commits a batch in parts of 255 statements. */
  private static final int MAX_AUTOCOMMIT_BATCH_LENGTH = 250;

  private final ClientChannel channel;
  private boolean isSetWithoutLocal;
  private boolean hasAttemptedWrite;

  /** Whether the transaction's key was invalid or rolled back, and was not set or reset since. */
  private boolean isKeyLost;

  private int preparedStatementCount;
  private boolean hasJustBegunBatch;

  /**
   * Whether the current message was sent before the result of a repeated or failed keyed
   * transaction.
   */
  private BooleanSupplier continuesRepeatedBatch = () -> false;

  IdempotencyKeyScope(ClientChannel channel) {
    this.channel = channel;
  }

  /**
   * Returns the error for a key outside its write's transaction, with {@code cause} as its start.
   */
  public static WharfException createScopeError(String cause) {
    return WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s: set the key inside the transaction of its write, as in"
            + " BEGIN; SET LOCAL wharf.idempotency_key = '...'; INSERT ...; COMMIT",
        cause);
  }

  /** Notes a SET of {@code key}, which is empty for a RESET. Throws 22023 if it is invalid. */
  void setKey(Role owner, String key, boolean local, boolean isExplicit) {
    try {
      IdempotencyKey.requireValidName(owner, key);
    } catch (WharfException e) {
      isKeyLost = true;
      throw isExplicit ? e : terminateConnection(e);
    }
    isKeyLost = false;
    isSetWithoutLocal = !local;
    endBatch();
  }

  /** Returns the error for a key that follows a write, which a retry would have executed again. */
  WharfException refuseLateKey() {
    return terminateConnection(
        createScopeError("wharf.idempotency_key must precede the first write of its transaction"));
  }

  void markKeyRolledBack() {
    isKeyLost = true;
  }

  /** Notes a write, or a failed statement, which may have been one. */
  void markWriteAttempted() {
    hasAttemptedWrite = true;
  }

  /** Throws 55000 if a driver may be about to split the batch of an implicit transaction. */
  void countPreparedStatement(boolean hasKey) {
    // The statement that sets the key does not count.
    if (preparedStatementCount++ > MAX_AUTOCOMMIT_BATCH_LENGTH && hasKey) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an idempotency key covers one transaction, but a driver commits a batch of more than %d"
              + " statements in parts: turn autocommit off",
          MAX_AUTOCOMMIT_BATCH_LENGTH);
    }
  }

  /**
   * Notes that an implicit transaction with a key was found committed, or failed and will be
   * resent.
   */
  void beginRepeatedBatch() {
    continuesRepeatedBatch = channel.markArrivedMessages();
    hasJustBegunBatch = true;
  }

  boolean isInRepeatedBatch() {
    return continuesRepeatedBatch.getAsBoolean();
  }

  /** Adds the messages that have arrived since the last transaction began a repeated batch. */
  void extendRepeatedBatch() {
    if (hasJustBegunBatch) {
      beginRepeatedBatch();
    }
  }

  void beginTransaction() {
    hasJustBegunBatch = false;
  }

  void endBatch() {
    continuesRepeatedBatch = () -> false;
  }

  /** Called before each durable write. */
  void requireNoRepeatedBatch() {
    if (isInRepeatedBatch()) {
      throw terminateConnection(
          createScopeError(
              "this write continues a repeated or failed batch, whose idempotency key covered only its first transaction"));
    }
  }

  /**
   * Throws 55000 unless a transaction whose writes have {@code effects} may commit.
   *
   * @param isKeySet whether the setting has a value, which a RESET after a write removes
   */
  void requireKeyUsed(Set<Effect> effects, boolean hasKey, boolean isKeySet) {
    // Without LOCAL, the client may expect the key to last until a later durable write.
    if (isKeySet && !(isSetWithoutLocal ? usesKey(effects) : hasAttemptedWrite)) {
      throw terminateConnection(
          createScopeError(
              "wharf.idempotency_key was set in a transaction that has no write for it"));
    }
    if (isKeyLost && !hasKey && effects.contains(Effect.PERMANENT)) {
      throw createScopeError(
          "this transaction is not applied, because ROLLBACK TO SAVEPOINT undid the SET of its idempotency key");
    }
  }

  /** Returns whether writes with {@code effects} commit their transaction's key. */
  static boolean usesKey(Set<Effect> effects) {
    return effects.contains(Effect.PERMANENT) || effects.contains(Effect.NONE);
  }

  void endTransaction() {
    hasAttemptedWrite = false;
    isKeyLost = false;
    preparedStatementCount = 0;
  }

  private WharfException terminateConnection(WharfException cause) {
    channel.terminate(cause);
    return cause;
  }
}
