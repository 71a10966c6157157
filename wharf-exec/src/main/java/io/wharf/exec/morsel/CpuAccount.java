package io.wharf.exec.morsel;

import io.wharf.tuning.BusyTimer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The CPU time that one statement has used on a node, which determines its queue level and its
 * deadline. Thread-safe.
 */
public final class CpuAccount {
  /** The user of maintenance and validation. No role has this name. */
  public static final String SYSTEM_USER = "";

  static final int LEVEL_COUNT = 4;

  private static final long[] LEVEL_LIMIT_NANOS = {80_000_000L, 500_000_000L, 3_000_000_000L};
  private static final int LEVEL_GROWTH = 8;
  private static final int FIRST_BACKGROUND_LEVEL = 2;
  private static final long MIN_BULK_NANOS = 1_500_000_000L;

  /** All threads read the deadlines under the scheduler's lock, so they change only in steps. */
  static final long DEADLINE_STEP_NANOS = 16_000_000;

  /** A statement yields to those that start within this multiple of its CPU time after it. */
  private static final int DEADLINE_NANOS_PER_CPU_NANO = 4;

  /** A statement counts as a lookup while all tasks of its widest stage may have used this much. */
  private static final long MAX_LOOKUP_NANOS = 250_000_000;

  /** It also does while it has used less on this node, whatever its number of tasks. */
  private static final long MAX_LOOKUP_TASK_NANOS = 3_000_000;

  /** A wide lookup may have most of its work in one task, whose sources then yield few rows. */
  private static final long MAX_SELECTIVE_TASK_NANOS = 40_000_000;

  private static final int MAX_SELECTIVE_ROW_COUNT = 256;

  /**
   * Beyond this CPU time, a statement's age counts from its arrival at this node. A long statement
   * may be old when its first task arrives, and would otherwise precede all short ones.
   */
  private static final long MAX_AGED_NANOS = 20_000_000;

  /** A lookup precedes the statements that are older by up to this time, so that none starves. */
  private static final long LOOKUP_ADVANCE_NANOS = 3_000_000_000L;

  /** The threads that are blocked or preempted in a job of this account. */
  final AtomicInteger suspendedThreadCount = new AtomicInteger();

  /** The time in which a job of this account holds a slot and is not paused. */
  public final BusyTimer runningTimer = new BusyTimer();

  /** The time in which a job of this account holds a slot or waits for one. */
  public final BusyTimer runnableTimer = new BusyTimer();

  private final String userName;
  private volatile int firstLevel;
  private volatile boolean isDemotionPending;
  private final AtomicLong usedNanos = new AtomicLong();

  private final long startNanos;
  private final long arrivalNanos = System.nanoTime();
  private volatile long deadlineNanos;
  private final AtomicLong lookupLimitNanos = new AtomicLong(MAX_LOOKUP_NANOS);
  private final AtomicLong sourceRowCount = new AtomicLong();
  private final LongConsumer chargeListener;

  public CpuAccount(String userName, Priority priority) {
    this(userName, priority, System.nanoTime(), _ -> {});
  }

  /**
   * Creates an account that also passes the nanoseconds of each charge to {@code chargeListener}.
   *
   * @param startNanos the statement's start, on the scale of {@link System#nanoTime}
   */
  public CpuAccount(
      String userName, Priority priority, long startNanos, LongConsumer chargeListener) {
    this.startNanos = startNanos;
    this.deadlineNanos = startNanos - LOOKUP_ADVANCE_NANOS;
    this.chargeListener = chargeListener;
    this.userName = userName;
    firstLevel = priority == Priority.INTERACTIVE ? 0 : FIRST_BACKGROUND_LEVEL;
  }

  String getUserName() {
    return userName;
  }

  /** Moves a short statement to the first level of the bulk lane. */
  public void demote() {
    firstLevel = Math.max(getLevel(), 1);
  }

  /** Calls {@link #demote} once the statement has done more here than a task of a lookup does. */
  public void demoteUnlessLookup() {
    isDemotionPending = true;
    applyPendingDemotion();
  }

  private void applyPendingDemotion() {
    if (isDemotionPending && !isLookupTask(usedNanos.get())) {
      isDemotionPending = false;
      demote();
    }
  }

  private boolean isLookupTask(long nanos) {
    return nanos
        < (sourceRowCount.get() <= MAX_SELECTIVE_ROW_COUNT
            ? MAX_SELECTIVE_TASK_NANOS
            : MAX_LOOKUP_TASK_NANOS);
  }

  /** Returns whether the statement has used more CPU time than a short one, whatever its level. */
  public boolean isLong() {
    return usedNanos.get() >= LEVEL_LIMIT_NANOS[0];
  }

  /**
   * Returns whether the statement has a lowered priority, or is too long for a user to wait for.
   */
  boolean isBulk() {
    return firstLevel > 0 || usedNanos.get() >= MIN_BULK_NANOS;
  }

  /** Reports that a stage of the statement has {@code taskCount} tasks on all nodes. */
  public void recordStage(int taskCount) {
    lookupLimitNanos.accumulateAndGet(MAX_LOOKUP_NANOS / Math.max(1, taskCount), Math::min);
    updateDeadline();
  }

  /** Reports that a scan or another source has passed on {@code rowCount} rows. */
  public void recordSourceRows(int rowCount) {
    if (sourceRowCount.get() <= MAX_SELECTIVE_ROW_COUNT) {
      sourceRowCount.addAndGet(rowCount);
    }
  }

  /**
   * Returns the time by which a user's short statements are ordered. Only differences have a
   * meaning. Lookups come first, and then the oldest statements. So all workers finish the same
   * statement before they serve the next, and its later stages do not queue again. See
   * journal/deadline-order.md.
   */
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** After a race between two updates, the next charge corrects the deadline. */
  private void updateDeadline() {
    long nanos = usedNanos.get();
    boolean isLookup = nanos < lookupLimitNanos.get() || isLookupTask(nanos);
    long newNanos =
        (nanos < MAX_AGED_NANOS ? startNanos : arrivalNanos)
            + DEADLINE_NANOS_PER_CPU_NANO * nanos
            - (isLookup ? LOOKUP_ADVANCE_NANOS : 0);
    if (newNanos - deadlineNanos >= DEADLINE_STEP_NANOS) {
      deadlineNanos = newNanos;
    }
  }

  public long getUsedNanos() {
    return usedNanos.get();
  }

  public void charge(long nanos) {
    usedNanos.addAndGet(nanos);
    applyPendingDemotion();
    updateDeadline();
    chargeListener.accept(nanos);
  }

  /**
   * Like {@link #getLevel}, with a further level whenever the last one's CPU time has grown
   * eightfold.
   */
  public int getUnboundedLevel() {
    int level = getLevel();
    long lastLimitNanos = LEVEL_LIMIT_NANOS[LEVEL_LIMIT_NANOS.length - 1];
    for (long ratio = usedNanos.get() / lastLimitNanos;
        ratio >= LEVEL_GROWTH;
        ratio /= LEVEL_GROWTH) {
      level++;
    }
    return level;
  }

  /** Returns 0 for a short statement. The level never decreases. */
  public int getLevel() {
    long nanos = usedNanos.get();
    int level = firstLevel;
    while (level < LEVEL_LIMIT_NANOS.length && nanos >= LEVEL_LIMIT_NANOS[level]) {
      level++;
    }
    return level;
  }
}
