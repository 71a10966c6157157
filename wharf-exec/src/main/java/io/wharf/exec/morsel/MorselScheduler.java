package io.wharf.exec.morsel;

import static java.util.Objects.requireNonNull;

import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.thread.BackgroundThreads;
import io.wharf.tuning.FastPath;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node's CPU pool. Thread-safe.
 *
 * <p>Short statements, medium ones and {@link CpuAccount#isBulk bulk} work have separate lanes of
 * slots, so no job waits for a longer one, not even for one that is slow to reach {@link
 * #yieldIfPreempted}. While short statements arrive, the bulk lane has fewer slots, which leaves
 * cores for the network threads, the JIT compiler and the statements themselves. A job pauses while
 * its lane and the earlier ones have more jobs than there are cores. Each lane is shared fairly
 * among users, and a user's short statements run in the order of their {@link
 * CpuAccount#getDeadlineNanos deadlines}.
 *
 * <p>Invariant: at most {@code slotCount} threads of each lane compute at a time. A thread that
 * blocks ({@link #callBlocking}) or is preempted passes its slot to another thread and queues to
 * get one back.
 */
public final class MorselScheduler implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long TIME_SLICE_NANOS = 500_000;

  /**
   * Network threads, and other nodes on the machine, wake up to find every core busy. The kernel
   * lets them wait for up to 4 ms each time, unless long jobs yield.
   */
  private static final long KERNEL_YIELD_INTERVAL_NANOS = 200_000;

  /** After this time the queue chooses again, which may cost a thread switch. */
  private static final long MAX_SLICE_NANOS = 4_000_000;

  /**
   * A long job that shares a core with short ones pauses for up to this time, and then runs for
   * {@link #MIN_RUN_NANOS}, so it keeps a ninth of the core.
   */
  private static final long MAX_PAUSE_NANOS = 32_000_000;

  private static final long MIN_RUN_NANOS = 4_000_000;
  private static final long MAX_CHARGE_NANOS = 10_000_000;
  private static final long CONTENTION_NANOS = 300_000_000;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long STACK_BYTES = 8L << 20;
  private static final int MAX_PREEMPTED_THREADS_PER_SLOT = 4;

  static final long HEAP_BYTES_PER_QUEUED_THREAD = 128 << 20;

  /** The threads that wait for a slot within a job, and so hold its buffers. */
  private final AtomicInteger queuedThreadCount = new AtomicInteger();

  private final long maxQueuedThreadCount =
      Math.ceilDiv(HeapShare.HEAP_BYTES, HEAP_BYTES_PER_QUEUED_THREAD);
  private final int slotCount;
  private final int contendedSlotCount;
  private final StoreThrottle storeThrottle;
  private final ReentrantLock lock = new ReentrantLock();

  private final Lane shortLane = new Lane(null);
  private final Lane mediumLane = new Lane(shortLane);
  private final Lane bulkLane = new Lane(mediumLane);

  private int nextThreadId;

  private volatile long contentionEndNanos = System.nanoTime();

  /** The last one that ended beside bulk jobs; null before the first. */
  private volatile @Nullable ShortStatement lastShortStatement;

  private volatile boolean closed;

  private record Job(CpuAccount account, Runnable action) {}

  /** {@code thread} is null unless the job has started and is suspended. */
  private record Entry(Job job, int level, @Nullable PoolThread thread, Position position) {
    /** Orders the short lane. */
    int compareDeadlines(Entry other) {
      int order =
          Boolean.compare(other.position == Position.UNBLOCKED, position == Position.UNBLOCKED);
      return order != 0 || !FastPath.DEADLINE_ORDER.isEnabled()
          ? order
          : Long.signum(job.account().getDeadlineNanos() - other.job.account().getDeadlineNanos());
    }
  }

  /** Where a job joins the others of its level and, in the short lane, of its deadline. */
  private enum Position {
    LAST,
    FIRST,
    /** First whatever its deadline, since others may wait for a cache entry that it is loading. */
    UNBLOCKED
  }

  private record ShortStatement(UUID id, long endNanos) {}

  /** Changed only under the lock. */
  private final class Lane {
    /** The lane whose jobs take precedence, or null. */
    final @Nullable Lane previous;

    final FairShareQueue<Entry> queue = new FairShareQueue<>(Entry::compareDeadlines);
    final AtomicInteger runningCount = new AtomicInteger();
    volatile boolean hasEntries;

    /** The running jobs that wait in {@link #awaitFreeCore}. */
    final AtomicInteger pausedCount = new AtomicInteger();

    final Condition coreReleased = lock.newCondition();

    /** A thread that has run a long job may have a lower priority, and runs no short one again. */
    final ArrayDeque<PoolThread> idleThreads = new ArrayDeque<>();

    Lane(@Nullable Lane previous) {
      this.previous = previous;
    }

    /** Returns the jobs that compute in this lane and in the earlier ones. */
    int countComputingJobs() {
      return runningCount.get()
          - pausedCount.get()
          + (previous == null ? 0 : previous.countComputingJobs());
    }
  }

  /**
   * Creates a pool whose bulk jobs have {@code contendedSlotCount} slots beside short statements.
   */
  public MorselScheduler(int slotCount, int contendedSlotCount) {
    if (slotCount < 1 || contendedSlotCount < 1) {
      throw new IllegalArgumentException(
          "slotCount (%d) and contendedSlotCount (%d) must be positive"
              .formatted(slotCount, contendedSlotCount));
    }
    this.slotCount = slotCount;
    this.contendedSlotCount = Math.min(slotCount, contendedSlotCount);
    this.storeThrottle =
        new StoreThrottle(slotCount, () -> shortLane.runningCount.get() >= slotCount);
  }

  public StoreThrottle getStoreThrottle() {
    return storeThrottle;
  }

  public int getSlotCount() {
    return slotCount;
  }

  /**
   * Returns false if further parallel jobs would take too much memory that no pool accounts for.
   */
  public boolean hasMemoryForMoreJobs() {
    return queuedThreadCount.get() < maxQueuedThreadCount && !HeapGuard.isUnderPressure();
  }

  /** Returns false if all long statements are blocked, for example by a store outage. */
  public boolean isRunningLongJobs() {
    return mediumLane.runningCount.get() + bulkLane.runningCount.get() > 0;
  }

  /**
   * Reports the end of a short task. It takes two statements to restrict bulk jobs, so that one
   * client's statements never slow each other.
   */
  public void recordShortTask(UUID statementId) {
    storeThrottle.recordShortTask();
    if (bulkLane.runningCount.get() == 0) {
      return;
    }
    long nowNanos = System.nanoTime();
    ShortStatement previous = lastShortStatement;
    lastShortStatement = new ShortStatement(statementId, nowNanos);
    if (previous != null
        && !previous.id().equals(statementId)
        && nowNanos - previous.endNanos() < CONTENTION_NANOS) {
      contentionEndNanos = nowNanos + CONTENTION_NANOS;
    }
  }

  /** Runs a CPU-bound job. A long one calls {@link #yieldIfPreempted} about once per batch. */
  public <T> CompletableFuture<T> submit(Priority priority, Supplier<T> job) {
    return CompletableFuture.supplyAsync(job, createExecutor(priority));
  }

  /** Returns an executor whose jobs are charged to one new account of no user. */
  public Executor createExecutor(Priority priority) {
    return createExecutor(new CpuAccount(CpuAccount.SYSTEM_USER, priority));
  }

  public Executor createExecutor(CpuAccount account) {
    return action -> schedule(account, action);
  }

  /**
   * Runs {@code action}, which waits for I/O, a lock or a consumer, without occupying a CPU slot.
   * On a thread outside any scheduler it only runs the action.
   */
  public static <T> T callBlocking(Supplier<T> action) {
    if (!(Thread.currentThread() instanceof PoolThread thread) || thread.job == null) {
      return action.get();
    }
    Job job = thread.suspend();
    try {
      return action.get();
    } finally {
      thread.resume(job, Position.UNBLOCKED);
    }
  }

  /**
   * Pauses the current job while jobs of a higher priority, or threads outside the pool, wait. It
   * costs a clock reading when none does. The caller holds no lock.
   */
  public static void yieldIfPreempted() {
    if (Thread.currentThread() instanceof PoolThread thread) {
      thread.yieldIfPreempted();
    }
  }

  /** Lets threads exit as they become idle. Jobs that are queued or scheduled later still run. */
  @Override
  public void close() {
    closed = true;
    lock.lock();
    try {
      List.of(shortLane, mediumLane, bulkLane)
          .forEach(lane -> lane.idleThreads.forEach(LockSupport::unpark));
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns whether the user of {@code account} has a job for every slot waiting, at its level or a
   * lower one.
   */
  public boolean isSaturated(CpuAccount account) {
    int level = account.getLevel();
    Lane lane = getLane(account, level);
    if (!lane.hasEntries) {
      return false;
    }
    lock.lock();
    try {
      return lane.queue.countEntries(account.getUserName(), level) >= getSlotLimit(lane);
    } finally {
      lock.unlock();
    }
  }

  public void schedule(CpuAccount account, Runnable action) {
    enqueue(new Job(account, action), null, Position.LAST);
  }

  /** Returns whether a job that has run since {@code startNanos} should return to the queue. */
  public boolean shouldReschedule(long startNanos, long nowNanos) {
    return nowNanos - startNanos >= TIME_SLICE_NANOS
        && (!(Thread.currentThread() instanceof PoolThread thread) || thread.hasCompetitors());
  }

  /** Returns null unless the caller is a pool thread that computes for a bulk job. */
  static @Nullable StoreThrottle findStoreThrottle() {
    return Thread.currentThread() instanceof PoolThread thread ? thread.findStoreThrottle() : null;
  }

  private Lane getLane(CpuAccount account, int level) {
    return level == 0 ? shortLane : account.isBulk() ? bulkLane : mediumLane;
  }

  private int getSlotLimit(Lane lane) {
    return isContended(lane) ? contendedSlotCount : slotCount;
  }

  /** Returns the jobs that compute beyond one for each core that {@code lane} may fill. */
  private int countExcessJobs(Lane lane) {
    // The workers of one machine divide their contended slots, which are half of its cores.
    return lane.countComputingJobs()
        - (isContended(lane) ? Math.min(slotCount, 2 * contendedSlotCount) : slotCount);
  }

  /** Pauses a long job, which keeps its slot. Returns false if no core became free in time. */
  private boolean awaitFreeCore(Lane lane) {
    lock.lock();
    try {
      lane.pausedCount.incrementAndGet();
      long remainingNanos = MAX_PAUSE_NANOS;
      while (countExcessJobs(lane) >= 0 && remainingNanos > 0) {
        remainingNanos = lane.coreReleased.awaitNanos(remainingNanos);
      }
      return remainingNanos > 0;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      lane.pausedCount.decrementAndGet();
      lock.unlock();
    }
  }

  private boolean isContended(Lane lane) {
    return lane.equals(bulkLane) && System.nanoTime() - contentionEndNanos < 0;
  }

  /** Wakes a paused job for which a core is free. */
  private void signalFreeCore() {
    Lane lane = mediumLane.pausedCount.get() > 0 ? mediumLane : bulkLane;
    if (lane.pausedCount.get() > 0 && countExcessJobs(lane) < 0) {
      lane.coreReleased.signal();
    }
  }

  private void enqueue(Job job, @Nullable PoolThread thread, Position position) {
    job.account().runnableTimer.addActivities(1);
    int level = job.account().getLevel();
    boolean _ = level == 0 && FastPath.DEADLINE_ORDER.tryUse();
    Entry entry = new Entry(job, level, thread, position);
    Lane lane = getLane(job.account(), level);
    PoolThread assignee;
    lock.lock();
    try {
      lane.queue.add(job.account().getUserName(), level, entry, position != Position.LAST);
      assignee = assignSlot(lane);
    } finally {
      lock.unlock();
    }
    wakeThread(assignee);
  }

  private static void wakeThread(@Nullable PoolThread thread) {
    if (!Thread.currentThread().equals(thread)) {
      LockSupport.unpark(thread);
    }
  }

  /** Gives a free slot to the next entry and returns the thread to wake, or else null. */
  private @Nullable PoolThread assignSlot(Lane lane) {

    Entry entry = lane.runningCount.get() < getSlotLimit(lane) ? lane.queue.poll() : null;
    lane.hasEntries = !lane.queue.isEmpty();
    if (entry == null) {
      signalFreeCore();
      return null;
    }
    lane.runningCount.incrementAndGet();
    // The most recently used thread has the warmest caches.
    PoolThread thread = entry.thread() != null ? entry.thread() : lane.idleThreads.pollFirst();
    if (thread == null) {
      thread = new PoolThread(nextThreadId++);
      BackgroundThreads.startAtNormalPriority(thread);
    }
    thread.assignJob(entry.job(), lane, entry.level());
    return thread;
  }

  private final class PoolThread extends Thread implements HeapGuard.SlotHolder {
    /** The job that the thread holds a slot for, or null if it holds none. */
    private volatile @Nullable Job job;

    private Lane lane = shortLane;
    private int level;
    private long startNanos;
    private long checkpointNanos;
    private long chargedNanos;
    private long chargedCpuNanos;
    private long nextPauseNanos = System.nanoTime();

    /** The time that the job has run since it last queued behind the others of its level. */
    private long turnNanos;

    PoolThread(int id) {
      super(null, null, "wharf-cpu-" + id, STACK_BYTES, false);
      setDaemon(true);
    }

    @Override
    public void run() {
      while (runNextJob()) {
        // A local variable here would retain the last job, and its buffers, while the thread is
        // idle.
      }
    }

    /** Returns false if the thread should exit. */
    private boolean runNextJob() {
      Job next = awaitJob();
      if (next == null) {
        return false;
      }
      turnNanos = 0;
      startSlice();
      try {
        next.action().run();
      } catch (RuntimeException | Error e) {
        getUncaughtExceptionHandler().uncaughtException(this, e);
      }
      releaseSlot(true);
      return true;
    }

    /**
     * The thread may hold a lock, so it takes its slot back without queueing, and the lane exceeds
     * its limit until the next checkpoint. A long job keeps its slot, or all others would start to
     * allocate too.
     */
    @Override
    public void runWithoutSlot(Runnable wait) {
      if (job == null || level > 0) {
        wait.run();
        return;
      }
      addShortLaneThreads(-1);
      try {
        wait.run();
      } finally {
        addShortLaneThreads(1);
      }
    }

    private void addShortLaneThreads(int delta) {
      PoolThread assignee;
      lock.lock();
      try {
        shortLane.runningCount.addAndGet(delta);
        assignee = assignSlot(shortLane);
      } finally {
        lock.unlock();
      }
      wakeThread(assignee);
    }

    /** Returns null if the thread should exit. */
    private @Nullable Job awaitJob() {
      long idleStartNanos = System.nanoTime();
      while (job == null) {
        if ((closed || System.nanoTime() - idleStartNanos >= IDLE_TIMEOUT_NANOS) && tryRetire()) {
          return null;
        }
        boolean _ = interrupted();
        LockSupport.parkNanos(this, IDLE_TIMEOUT_NANOS);
      }
      return job;
    }

    private boolean tryRetire() {
      lock.lock();
      try {
        return lane.idleThreads.remove(this);
      } finally {
        lock.unlock();
      }
    }

    void assignJob(Job assigned, Lane assignedLane, int assignedLevel) {
      lane = assignedLane;
      level = assignedLevel;
      job = assigned;
    }

    @Nullable StoreThrottle findStoreThrottle() {
      return job != null && lane.equals(bulkLane) ? storeThrottle : null;
    }

    boolean hasCompetitors() {

      return lane.hasEntries || lane.runningCount.get() > getSlotLimit(lane);
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the kernel scheduler.
    void yieldIfPreempted() {
      long nowNanos = System.nanoTime();
      Job current = job;
      if (nowNanos - checkpointNanos < KERNEL_YIELD_INTERVAL_NANOS || current == null) {
        return;
      }
      chargeAccount(current, nowNanos);
      if (hasUsedItsTurn(current)) {
        turnNanos = 0;
        resume(suspend(), Position.LAST);
      } else if (isDisplaced(current, nowNanos - startNanos)) {
        resume(suspend(), Position.FIRST);
      } else if (level > 0 && countExcessJobs(lane) > 0 && nowNanos - nextPauseNanos >= 0) {
        current.account().runningTimer.addActivities(-1);
        pause(nowNanos);
        current.account().runningTimer.addActivities(1);
      } else if (BackgroundThreads.isEnabled() ? HeapGuard.isCollectorBehind() : level > 0) {
        // Waking threads preempt a lowered job anyway, and its yields would leave the core to the
        // compilers. But the collector is lowered too, and must not let the heap fill.
        Thread.yield();
      }
      checkpointNanos = System.nanoTime();
    }

    /** The pause counts toward neither the job's slice nor its turn. */
    private void pause(long pauseStartNanos) {
      boolean hasFreeCore = awaitFreeCore(lane);
      long nowNanos = System.nanoTime();
      nextPauseNanos = hasFreeCore ? nowNanos : nowNanos + MIN_RUN_NANOS;
      startNanos += nowNanos - pauseStartNanos;
      chargedNanos = nowNanos;
    }

    /**
     * Returns whether the job has left its lane, lost its slot, or delays another user or a shorter
     * statement.
     */
    private boolean isDisplaced(Job current, long elapsedNanos) {

      if (!lane.equals(getLane(current.account(), current.account().getLevel()))
          || lane.runningCount.get() > getSlotLimit(lane)) {
        return true;
      }
      if (!lane.hasEntries || elapsedNanos < TIME_SLICE_NANOS) {
        return false;
      }
      lock.lock();
      try {
        return elapsedNanos >= MAX_SLICE_NANOS
            || (level == 0 ? hasEarlierDeadline(current) : lane.queue.hasPreemptingEntry(level));
      } finally {
        lock.unlock();
      }
    }

    /** Statements whose deadlines are within one step change only at the end of a slice. */
    private boolean hasEarlierDeadline(Job current) {
      Entry next = lane.queue.peekFirstLevel(current.account().getUserName());
      return next != null
          && FastPath.DEADLINE_ORDER.isEnabled()
          && current.account().getDeadlineNanos() - next.job().account().getDeadlineNanos()
              > CpuAccount.DEADLINE_STEP_NANOS;
    }

    /** Each job that takes turns needs a thread, so a statement's other jobs wait above a limit. */
    private boolean hasUsedItsTurn(Job current) {
      return lane.hasEntries
          && turnNanos >= MAX_CHARGE_NANOS
          && current.account().suspendedThreadCount.get()
              < MAX_PREEMPTED_THREADS_PER_SLOT * slotCount;
    }

    /** Time in which the kernel or the collector stops the thread makes no statement long. */
    private void chargeAccount(Job current, long nowNanos) {
      turnNanos += nowNanos - chargedNanos;
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      current.account().charge(cpuNanos - chargedCpuNanos);

      chargedCpuNanos = cpuNanos;
      chargedNanos = nowNanos;
    }

    Job suspend() {
      Job current = requireNonNull(job);
      current.account().suspendedThreadCount.incrementAndGet();
      releaseSlot(false);
      return current;
    }

    /**
     * A job that goes first resumes before new ones of its level start. That bounds the suspended
     * threads, and the wait of a query for a cache entry that the job is loading.
     */
    void resume(Job suspendedJob, Position position) {
      queuedThreadCount.incrementAndGet();
      enqueue(suspendedJob, this, position);
      while (job == null) {
        LockSupport.park(this);
      }
      queuedThreadCount.decrementAndGet();
      suspendedJob.account().suspendedThreadCount.decrementAndGet();
      startSlice();
    }

    private void startSlice() {
      requireNonNull(job).account().runningTimer.addActivities(1);
      if (level > 0) {
        BackgroundThreads.lowerCurrentThread();
      }
      startNanos = System.nanoTime();
      checkpointNanos = startNanos;
      chargedNanos = startNanos;
    }

    private void releaseSlot(boolean finished) {
      long nowNanos = System.nanoTime();
      Job current = requireNonNull(job);
      chargeAccount(current, nowNanos);
      current.account().runningTimer.addActivities(-1);
      current.account().runnableTimer.addActivities(-1);
      job = null;
      Lane releasedLane = lane;
      PoolThread assignee;
      PoolThread secondAssignee;
      lock.lock();
      try {
        releasedLane.queue.charge(
            current.account().getUserName(),
            level,
            Math.min(nowNanos - startNanos, MAX_CHARGE_NANOS));
        releasedLane.runningCount.decrementAndGet();
        if (finished) {
          releasedLane.idleThreads.addFirst(this);
        }
        assignee = assignSlot(releasedLane);
        // The end of a contention frees slots without an event of its own.
        secondAssignee = assignSlot(releasedLane);
      } finally {
        lock.unlock();
      }
      wakeThread(assignee);
      wakeThread(secondAssignee);
    }
  }
}
