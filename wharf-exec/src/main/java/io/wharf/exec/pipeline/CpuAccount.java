package io.wharf.exec.pipeline;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The CPU time that one statement has used on a node, which determines its queue level.
 * Thread-safe.
 */
public final class CpuAccount {
  /** The user of maintenance and validation. No role has this name. */
  public static final String SYSTEM_USER = "";

  static final int LEVEL_COUNT = 4;

  private static final long[] LEVEL_LIMIT_NANOS = {80_000_000L, 500_000_000L, 3_000_000_000L};
  private static final int FIRST_BACKGROUND_LEVEL = 2;

  /** The threads that are blocked or preempted in a job of this account. */
  final AtomicInteger suspendedThreadCount = new AtomicInteger();

  private final String userName;
  private final int firstLevel;
  private final AtomicLong usedNanos = new AtomicLong();

  public CpuAccount(String userName, Priority priority) {
    this.userName = userName;
    firstLevel = priority == Priority.INTERACTIVE ? 0 : FIRST_BACKGROUND_LEVEL;
  }

  String getUserName() {
    return userName;
  }

  void charge(long nanos) {
    usedNanos.addAndGet(nanos);
  }

  int getLevel() {
    long nanos = usedNanos.get();
    int level = firstLevel;
    while (level < LEVEL_LIMIT_NANOS.length && nanos >= LEVEL_LIMIT_NANOS[level]) {
      level++;
    }
    return level;
  }
}
