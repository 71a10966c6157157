package io.wharf.coordinator.transaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.IdempotencyKeys;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Refuses a retry whose idempotency key a connection pool has separated from its write. One for
 * each coordinator, and thread-safe.
 *
 * <p>A key is pending while a session holds it between transactions. A write is such a retry if it
 * has no key and equals the committed write of a pending key, or if it ran without a key while an
 * earlier SET of that key was pending, and no write has reached the key since that SET.
 */
public final class SeparatedKeyDetector {
  private static final int MAX_ENTRY_COUNT = 10_000;

  /** The number of SETs of one key: now, and at the last write that had the key. */
  private record KeyUsage(int setCount, int setCountAtLastWrite) {}

  private record PendingKey(String userName, String keyName) {}

  private record KeylessWrite(String pendingKeyName, String digest) {}

  @GuardedBy("this")
  private final Map<TransactionController, PendingKey> pendingKeys = new HashMap<>();

  @GuardedBy("this")
  private final SequencedMap<String, KeyUsage> usagesByKeyName = new LinkedHashMap<>();

  @GuardedBy("this")
  private final SequencedMap<KeylessWrite, Integer> setCountsByKeylessWrite = new LinkedHashMap<>();

  synchronized void recordSet(String keyName) {
    KeyUsage usage = getUsage(keyName);
    putBounded(
        usagesByKeyName, keyName, new KeyUsage(usage.setCount + 1, usage.setCountAtLastWrite));
  }

  synchronized void addPendingKey(TransactionController session, String userName, String keyName) {
    pendingKeys.put(session, new PendingKey(userName, keyName));
  }

  synchronized void removePendingKey(TransactionController session) {
    pendingKeys.remove(session);
  }

  /**
   * Records a transaction's first durable write, or throws 55000 if it is a separated retry.
   *
   * @param keyName the transaction's qualified key, or empty
   */
  synchronized void checkWrite(
      String userName, String keyName, WriteDigest digest, IdempotencyKeys committed) {
    if (!keyName.isEmpty()) {
      if (hasRunWithoutKey(new KeylessWrite(keyName, digest.first()))) {
        throw createSeparationError(keyName);
      }
      usagesByKeyName.computeIfPresent(
          keyName, (_, usage) -> new KeyUsage(usage.setCount, usage.setCount));
      return;
    }
    for (PendingKey pending : pendingKeys.values()) {
      if (pending.userName.equals(userName)) {
        KeylessWrite write = new KeylessWrite(pending.keyName, digest.first());
        IdempotencyKeys.Entry entry = committed.findEntry(pending.keyName);
        if (entry != null ? digest.mayMatch(entry.key()) : hasRunWithoutKey(write)) {
          throw createSeparationError(pending.keyName);
        }
        if (entry == null) {
          putBounded(setCountsByKeylessWrite, write, getUsage(pending.keyName).setCount);
        }
      }
    }
  }

  @GuardedBy("this")
  private boolean hasRunWithoutKey(KeylessWrite write) {
    KeyUsage usage = getUsage(write.pendingKeyName);
    int setCount = setCountsByKeylessWrite.getOrDefault(write, 0);
    return usage.setCountAtLastWrite < setCount && setCount < usage.setCount;
  }

  @GuardedBy("this")
  private KeyUsage getUsage(String keyName) {
    return usagesByKeyName.getOrDefault(keyName, new KeyUsage(0, 0));
  }

  private static <K, V> void putBounded(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > MAX_ENTRY_COUNT) {
      map.pollFirstEntry();
    }
  }

  private static WharfException createSeparationError(String keyName) {
    return WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "this write may already be applied, because it and the SET of idempotency key \"%s\" reached"
            + " different sessions: behind a connection pool, use SET LOCAL in the write's transaction",
        new IdempotencyKey(keyName, "", false).getUnqualifiedName());
  }
}
