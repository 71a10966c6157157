package io.wharf.coordinator.transaction;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has written under its idempotency key. Immutable, so a savepoint holds one.
 *
 * <p>Invariant: a write is skipped only if the key's first use consisted of exactly that write.
 *
 * @param keyName the qualified key of the durable writes so far, or empty if they had none
 * @param repeated the first use of the key if the write was skipped, and otherwise null
 */
record IdempotencyKeyState(
    String keyName, WriteDigest digest, IdempotencyKeys.@Nullable Entry repeated) {
  static final IdempotencyKeyState EMPTY = new IdempotencyKeyState("", WriteDigest.EMPTY, null);

  /** In autocommit mode, pgjdbc commits a batch in parts of about 255 statements. */
  static final int MAX_AUTOCOMMIT_BATCH_LENGTH = 250;

  /**
   * Returns the state after {@code write}, or throws 55000 if it could not be applied exactly once.
   *
   * @param currentKeyName the qualified value of the setting, or empty
   */
  IdempotencyKeyState addWrite(
      WriteIntent write, String currentKeyName, IdempotencyKeys committed, boolean isExplicit) {
    WriteDigest next = digest.addWrite(write);
    if (!write.isDurable()) {
      return new IdempotencyKeyState(keyName, next, repeated);
    }
    String name = resolveKeyName(currentKeyName);
    if (!currentKeyName.isEmpty() && !currentKeyName.equals(name)) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a transaction cannot write under two idempotency keys: commit before setting another");
    }
    if (!name.isEmpty()
        && !isExplicit
        && write.delivery() == WriteIntent.Delivery.PREPARED
        && next.durableCount() > MAX_AUTOCOMMIT_BATCH_LENGTH) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an idempotency key covers one transaction, but a driver commits a batch of more than %d"
              + " statements in parts: turn autocommit off",
          MAX_AUTOCOMMIT_BATCH_LENGTH);
    }
    IdempotencyKeys.Entry earlier = repeated != null ? repeated : committed.findEntry(name);
    if (earlier == null) {
      return new IdempotencyKeyState(name, next, null);
    }
    if (repeated != null || !next.mayMatch(earlier.key())) {
      throw earlier.createReuseError();
    }
    boolean isSkipped =
        next.durableCount() == 1
            && !write.readsClientRows()
            && earlier.isRepeatedBy(next.toStoredForm(name));
    return new IdempotencyKeyState(name, next, isSkipped ? earlier : null);
  }

  IdempotencyKeyState addClientRows(String rowsDigest) {
    return new IdempotencyKeyState(keyName, digest.addClientRows(rowsDigest), repeated);
  }

  /** Returns the key to commit with, or null if there is none or no write is durable. */
  @Nullable IdempotencyKey findCommitKey(String currentKeyName) {
    String name = resolveKeyName(currentKeyName);
    return name.isEmpty() || digest.durableCount() == 0
        ? null
        : new IdempotencyKey(name, digest.toStoredForm(name), false);
  }

  private String resolveKeyName(String currentKeyName) {
    return keyName.isEmpty() ? currentKeyName : keyName;
  }
}
