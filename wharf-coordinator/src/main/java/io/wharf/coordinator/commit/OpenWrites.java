package io.wharf.coordinator.commit;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The transactions of this coordinator that may have stored uncommitted objects. A purge waits for
 * them instead of failing them, but no deletion relies on this for its safety. Thread-safe.
 */
public final class OpenWrites {
  private final Map<UUID, Long> startSequencesById = new ConcurrentHashMap<>();

  /** Keeps the {@code startSequence} of the transaction's first write. */
  public void addTransaction(UUID transactionId, long startSequence) {
    startSequencesById.putIfAbsent(transactionId, startSequence);
  }

  public void removeTransaction(UUID transactionId) {
    startSequencesById.remove(transactionId);
  }

  /** Returns {@link Long#MAX_VALUE} if there is no transaction. */
  public long findOldestSequence() {
    return startSequencesById.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }
}
