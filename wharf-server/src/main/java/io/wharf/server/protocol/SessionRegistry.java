package io.wharf.server.protocol;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Limits the number of sessions, and finds the target of a CancelRequest. Thread-safe. */
final class SessionRegistry {
  private final int maxSessionCount;
  private final Semaphore permits;
  private final SecureRandom random = new SecureRandom();
  private final Map<CancelKey, Runnable> cancelActions = new ConcurrentHashMap<>();

  record CancelKey(int processId, int secret) {}

  SessionRegistry(int maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
    permits = new Semaphore(maxSessionCount);
  }

  void acquirePermit() {
    if (!permits.tryAcquire()) {
      throw WharfException.format(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections: the limit (--max-connections) is %d",
          maxSessionCount);
    }
  }

  void releasePermit() {
    permits.release();
  }

  CancelKey register(int processId, Runnable cancelAction) {
    CancelKey key = new CancelKey(processId, random.nextInt());
    cancelActions.put(key, cancelAction);
    return key;
  }

  void unregister(CancelKey key) {
    cancelActions.remove(key);
  }

  /** Does nothing if {@code key} is unknown. */
  void cancel(CancelKey key) {
    Runnable action = cancelActions.get(key);
    if (action != null) {
      action.run();
    }
  }
}
