package io.wharf.server.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** Limits the number of sessions, and keeps the last few for administrators. Thread-safe. */
final class SessionLimit {
  private static final int MAX_RESERVED_COUNT = 3;

  private final int maxSessionCount;
  private final int reservedCount;

  @GuardedBy("this")
  private int sessionCount;

  SessionLimit(int maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
    this.reservedCount = Math.min(MAX_RESERVED_COUNT, maxSessionCount / 2);
  }

  synchronized void acquirePermit(boolean isAdministrator) {
    if (sessionCount >= maxSessionCount - (isAdministrator ? 0 : reservedCount)) {
      throw WharfException.format(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections: the limit (--max-connections) is %d, of which %d are reserved for superusers",
          maxSessionCount,
          reservedCount);
    }
    sessionCount++;
  }

  synchronized void releasePermit() {
    sessionCount--;
  }
}
