package io.wharf.coordinator.transaction;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has written under its idempotency key. Immutable, so a savepoint holds one.
 *
 * <p>Invariant: a write is skipped only if the key's first use consisted of exactly that write.
 *
 * @param keyName the qualified key of the durable writes so far, or empty if they had none
 * @param repeated the first use of the key if the write was skipped, and otherwise null
 * @param hasPermanentTarget whether a write, even one without an effect, was not temporary
 * @param exposesWrittenRows whether a query, RETURNING or a temporary table has got rows of a
 *     durable write, which would be wrong if the commit discarded that write
 */
record IdempotencyKeyState(
    String keyName,
    WriteDigest digest,
    IdempotencyKeys.@Nullable Entry repeated,
    boolean hasPermanentTarget,
    boolean exposesWrittenRows) {
  static final IdempotencyKeyState EMPTY =
      new IdempotencyKeyState("", WriteDigest.EMPTY, null, false, false);

  /**
   * Returns the state after {@code write}, or throws 55000 if it could not be applied exactly once.
   *
   * @param currentKeyName the qualified value of the setting, or empty
   * @param hasSavepoint whether the write may yet be rolled back, so that only the commit can
   *     compare it
   */
  IdempotencyKeyState addWrite(
      WriteIntent write, String currentKeyName, IdempotencyKeys committed, boolean hasSavepoint) {
    WriteDigest next = digest.addWrite(write);
    if (!write.isDurable()) {
      return new IdempotencyKeyState(
          keyName,
          next,
          repeated,
          hasPermanentTarget || write.effect() == WriteIntent.Effect.NONE,
          exposesWrittenRows || hasWrittenAny(write.readTableIds()));
    }
    String name = resolveKeyName(currentKeyName);
    if (!currentKeyName.isEmpty() && !currentKeyName.equals(name)) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a transaction cannot write under two idempotency keys: commit before setting another");
    }
    IdempotencyKeys.Entry earlier = repeated != null ? repeated : committed.findEntry(name);
    if (earlier != null && !hasSavepoint && (repeated != null || !next.mayMatch(earlier.key()))) {
      throw earlier.createReuseError();
    }
    if (earlier != null
        && next.durableCount() == 1
        && !write.readsClientRows()
        && earlier.isRepeatedBy(next.toStoredForm(name))) {
      if (write.returnsRows()) {
        throw earlier.key().createLostResultError(earlier.result());
      }
      return new IdempotencyKeyState(name, next, earlier, true, false);
    }
    return new IdempotencyKeyState(
        name, next, repeated, true, exposesWrittenRows || write.returnsRows());
  }

  /**
   * Returns the state after a query of {@code tableIds}, or throws 55000 if it would see the writes
   * of a committed transaction twice.
   */
  IdempotencyKeyState addQuery(
      Set<Long> tableIds, String currentKeyName, IdempotencyKeys committed) {
    if (!hasWrittenAny(tableIds)) {
      return this;
    }
    IdempotencyKeys.Entry earlier = committed.findEntry(resolveKeyName(currentKeyName));
    if (earlier != null && digest.mayMatch(earlier.key())) {
      throw earlier.key().createLostResultError(earlier.result());
    }
    return new IdempotencyKeyState(keyName, digest, repeated, hasPermanentTarget, true);
  }

  private boolean hasWrittenAny(Set<Long> tableIds) {
    return repeated == null && !Collections.disjoint(tableIds, digest.targetIds());
  }

  IdempotencyKeyState addClientRows(String rowsDigest) {
    return new IdempotencyKeyState(
        keyName,
        digest.addClientRows(rowsDigest),
        repeated,
        hasPermanentTarget,
        exposesWrittenRows);
  }

  /** Returns the key to commit with, or null if there is none or all writes are temporary. */
  @Nullable IdempotencyKey findCommitKey(String currentKeyName) {
    String name = resolveKeyName(currentKeyName);
    return name.isEmpty() || !hasPermanentTarget
        ? null
        : new IdempotencyKey(name, digest.toStoredForm(name), false);
  }

  /** Returns the transaction's qualified key, or the empty string. */
  String resolveKeyName(String currentKeyName) {
    return keyName.isEmpty() ? currentKeyName : keyName;
  }
}
