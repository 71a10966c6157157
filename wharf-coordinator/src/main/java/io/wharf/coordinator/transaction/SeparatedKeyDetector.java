package io.wharf.coordinator.transaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.IdempotencyKey;
import io.wharf.table.IdempotencyKeys;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Refuses a retry whose idempotency key a connection pool has separated from its write. One for
 * each coordinator, and thread-safe.
 *
 * <p>A key is pending while a session holds it between transactions. A write is such a retry if it
 * has no key and equals the committed write of a pending key, or if it ran without a key after an
 * earlier SET of its key, or of a pending one, that no such write followed in the SET's session.
 */
public final class SeparatedKeyDetector {
  private static final int MAX_ENTRY_COUNT = 10_000;

  /**
   * The attempts under one key.
   *
   * @param writeDigest of the latest first write under the key, which ran {@code writeCount} times
   */
  private record KeyUsage(long firstSetTick, int setCount, String writeDigest, int writeCount) {
    /** One SET without a write is the current attempt's. */
    boolean hasSetWithoutWrite(String digest) {
      return setCount - (digest.equals(writeDigest) ? writeCount : 0) > 1;
    }
  }

  private record PendingKey(String userName, String keyName) {}

  private record KeylessWrite(String userName, String digest) {}

  @GuardedBy("this")
  private final Map<TransactionController, PendingKey> pendingKeys = new HashMap<>();

  @GuardedBy("this")
  private final SequencedMap<String, KeyUsage> usagesByKeyName = new LinkedHashMap<>();

  @GuardedBy("this")
  private final SequencedMap<KeylessWrite, Long> ticksByKeylessWrite = new LinkedHashMap<>();

  @GuardedBy("this")
  private long tick;

  synchronized void recordSet(String keyName) {
    KeyUsage usage = usagesByKeyName.getOrDefault(keyName, new KeyUsage(++tick, 0, "", 0));
    putBounded(
        usagesByKeyName,
        keyName,
        new KeyUsage(usage.firstSetTick, usage.setCount + 1, usage.writeDigest, usage.writeCount));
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
    KeylessWrite write = new KeylessWrite(userName, digest.first());
    if (keyName.isEmpty()) {
      for (PendingKey pending : pendingKeys.values()) {
        IdempotencyKeys.Entry entry = committed.findEntry(pending.keyName);
        if (pending.userName.equals(userName)
            && ((entry != null && digest.mayMatch(entry.key()))
                || hasRunWithoutKey(write, pending.keyName))) {
          throw createSeparationError(pending.keyName);
        }
      }
      putBounded(ticksByKeylessWrite, write, ++tick);
      return;
    }
    if (committed.findEntry(keyName) == null && hasRunWithoutKey(write, keyName)) {
      throw createSeparationError(keyName);
    }
    usagesByKeyName.computeIfPresent(
        keyName,
        (_, usage) ->
            new KeyUsage(
                usage.firstSetTick,
                usage.setCount,
                write.digest,
                write.digest.equals(usage.writeDigest) ? usage.writeCount + 1 : 1));
  }

  @GuardedBy("this")
  private boolean hasRunWithoutKey(KeylessWrite write, String keyName) {
    KeyUsage usage = usagesByKeyName.get(keyName);
    return usage != null
        && usage.hasSetWithoutWrite(write.digest)
        && ticksByKeylessWrite.getOrDefault(write, 0L) > usage.firstSetTick;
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
