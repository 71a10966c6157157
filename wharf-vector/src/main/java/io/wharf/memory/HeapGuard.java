package io.wharf.memory;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Covers what the {@link HeapBudget} does not account for. When the heap is nearly full, long tasks
 * and large allocations pause while a collection measures the live data. If that is too large,
 * caches shrink, and then the largest tasks fail instead of the node. See journal/memory.md.
 * Thread-safe.
 */
public final class HeapGuard {
  private static final long MAX_BYTES = HeapShare.HEAP_BYTES;
  private static final long PERCENT = MAX_BYTES / 100;
  private static final long COLLECTION_USED_BYTES = 90 * PERCENT;

  /** The soft limit makes the JVM start a collection at about 80%. */
  private static final long LATE_COLLECTION_USED_BYTES = 84 * PERCENT;

  private static final long ALLOCATION_LIVE_BYTES = 85 * PERCENT;
  private static final long FAILURE_LIVE_BYTES = 80 * PERCENT;
  private static final long TARGET_LIVE_BYTES = 72 * PERCENT;
  private static final long MAX_ALLOCATION_BYTES = 25 * PERCENT;
  private static final long MIN_CHECKED_BYTES = 1 << 20;
  private static final long MIN_REFUSED_BYTES = 8 << 20;

  /** A smaller allocation is never refused, but waits this long for failed tasks to free memory. */
  private static final int MAX_AWAITED_COLLECTION_COUNT = 3;

  private static final long POLL_NANOS = 10_000_000;
  private static final long MAX_POLL_NANOS = 200_000_000;

  /** An upper bound of the rate at which tasks fill the heap with live data. */
  private static final long MAX_BYTES_PER_NANOSECOND =
      4L * Runtime.getRuntime().availableProcessors();

  private static final long RESTORE_INTERVAL_NANOS = 2_000_000_000;

  /** The time in which failed tasks release their memory, while the other long tasks wait. */
  private static final long TASK_RELEASE_NANOS = 30_000_000;

  /** A node's memory that can be given up. */
  public interface Reclaimable {
    /**
     * Lowers the limit of the caches by up to {@code bytes}, and returns the bytes that were
     * evicted.
     */
    long shrinkCaches(long bytes);

    /** Raises the limit of the caches by up to {@code bytes}. */
    void growCaches(long bytes);

    /** Fails the largest tasks that together hold about {@code bytes}. */
    void failLargestTasks(long bytes);
  }

  /** A thread that holds a resource which others should use while it waits for a collection. */
  public interface SlotHolder {
    void runWithoutSlot(Runnable wait);
  }

  private static final List<Reclaimable> NODES = new CopyOnWriteArrayList<>();

  private static final Map<Object, Runnable> EVICTIONS =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The largest allocation that waits for a collection, or 0. */
  private static final AtomicLong REQUESTED_BYTES = new AtomicLong();

  /** The result of the last collection, and the allocations that it allowed. */
  private static final AtomicLong LIVE_BYTES = new AtomicLong();

  private static final AtomicLong COLLECTION_COUNT = new AtomicLong();
  private static final Thread MONITOR =
      Thread.ofPlatform().daemon().name("heap-guard").unstarted(HeapGuard::monitorHeap);
  private static volatile boolean isRunning;
  private static volatile boolean isCollecting;
  private static volatile boolean isCollectorBehind;

  private static volatile long pressureEndNanos = System.nanoTime();

  private HeapGuard() {}

  /** Monitors the heap until the process exits. Called once. */
  public static void start() {
    HeapBudget.PROCESS.setLimitBytes(FAILURE_LIVE_BYTES);
    isRunning = true;
    MONITOR.start();
  }

  /**
   * Empties {@code cache} before tasks fail, for as long as something else refers to it. {@code
   * eviction} must not do so.
   */
  public static <T> void addCache(T cache, Consumer<T> eviction) {
    WeakReference<T> reference = new WeakReference<>(cache);
    EVICTIONS.put(cache, () -> Optional.ofNullable(reference.get()).ifPresent(eviction));
  }

  public static void addNode(Reclaimable node) {
    NODES.add(node);
  }

  public static void removeNode(Reclaimable node) {
    NODES.remove(node);
  }

  /**
   * Returns once an array of {@code bytes} fits into the heap, or throws 53200. A small one costs
   * one comparison.
   */
  public static void requireSpace(long bytes) {
    if (bytes >= MIN_CHECKED_BYTES) {
      requireLargeSpace(bytes);
    }
  }

  /**
   * Waits while the live data is being measured. {@code cancellationCheck} throws to end the wait,
   * so a failed task frees its memory before the others continue.
   */
  public static void awaitCollection(Runnable cancellationCheck) {
    if (isCollecting) {
      waitWhile(() -> isCollecting, cancellationCheck);
    }
  }

  public static boolean isCollecting() {
    return isCollecting;
  }

  /** Returns whether threads allocate faster than the JVM's concurrent collection frees memory. */
  public static boolean isCollectorBehind() {
    return isCollectorBehind;
  }

  /** Returns whether the heap is, or recently was, nearly full. Fewer tasks should then start. */
  public static boolean isUnderPressure() {
    return isCollecting || System.nanoTime() - pressureEndNanos < 0;
  }

  private static void waitWhile(BooleanSupplier condition, Runnable cancellationCheck) {
    Runnable wait =
        () -> {
          while (condition.getAsBoolean()) {
            cancellationCheck.run();
            LockSupport.parkNanos(POLL_NANOS / 4);
          }
        };
    if (Thread.currentThread() instanceof SlotHolder holder) {
      holder.runWithoutSlot(wait);
    } else {
      wait.run();
    }
  }

  private static void requireLargeSpace(long bytes) {
    if (bytes > MAX_ALLOCATION_BYTES) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: a buffer of %d bytes exceeds the limit of %d, a quarter of the node's heap",
          bytes,
          MAX_ALLOCATION_BYTES);
    }
    if (!isRunning
        || getUsedBytes() + bytes <= COLLECTION_USED_BYTES
        || (bytes < MIN_REFUSED_BYTES && !isNearlyFull())) {
      return;
    }
    for (int round = 1; !tryAllocateAfterCollection(bytes); round++) {
      if (bytes >= MIN_REFUSED_BYTES) {
        throw WharfException.format(
            SqlState.OUT_OF_MEMORY,
            "out of memory: a buffer of %d bytes does not fit beside %d live bytes into a heap of %d",
            bytes,
            LIVE_BYTES.get(),
            MAX_BYTES);
      }
      if (round == MAX_AWAITED_COLLECTION_COUNT) {
        return;
      }
    }
  }

  private static boolean tryAllocateAfterCollection(long bytes) {
    long count = COLLECTION_COUNT.get();
    REQUESTED_BYTES.accumulateAndGet(bytes, Math::max);
    LockSupport.unpark(MONITOR);
    waitWhile(
        () -> isRunning && COLLECTION_COUNT.get() == count, CancellationScope::throwIfCanceled);
    boolean fits = LIVE_BYTES.addAndGet(bytes) <= ALLOCATION_LIVE_BYTES;
    if (!fits) {
      LIVE_BYTES.addAndGet(-bytes);
    }
    return fits;
  }

  private static void monitorHeap() {
    try {
      long restoreNanos = System.nanoTime();
      while (isRunning) {
        long fillNanos = (COLLECTION_USED_BYTES - getUsedBytes()) / MAX_BYTES_PER_NANOSECOND;
        LockSupport.parkNanos(Math.clamp(fillNanos, POLL_NANOS, MAX_POLL_NANOS));
        isCollectorBehind = getUsedBytes() > LATE_COLLECTION_USED_BYTES;
        if ((REQUESTED_BYTES.get() > 0 || isNearlyFull()) && collectAndReclaim()) {
          restoreNanos = System.nanoTime();
        } else if (System.nanoTime() - restoreNanos > RESTORE_INTERVAL_NANOS) {
          NODES.forEach(node -> node.growCaches(2 * PERCENT));
          restoreNanos = System.nanoTime();
        }
      }
    } finally {
      isRunning = false;
      isCollecting = false;
    }
  }

  /** Returns whether the live data exceeded its target. */
  private static boolean collectAndReclaim() {
    isCollecting = true;
    System.gc();
    long liveBytes = measureLiveBytes();
    long requestedBytes = REQUESTED_BYTES.getAndSet(0);
    LIVE_BYTES.set(reclaimMemory(NODES, liveBytes, requestedBytes, HeapGuard::emptyCaches));
    boolean hasFailedTasks = LIVE_BYTES.get() > FAILURE_LIVE_BYTES;
    COLLECTION_COUNT.incrementAndGet();
    if (hasFailedTasks) {
      LockSupport.parkNanos(TASK_RELEASE_NANOS);
    }
    pressureEndNanos = System.nanoTime() + RESTORE_INTERVAL_NANOS;
    isCollecting = false;
    return liveBytes + requestedBytes > TARGET_LIVE_BYTES;
  }

  /** Returns what remains of {@code liveBytes} without the caches of {@link #addCache}. */
  static long emptyCaches(long liveBytes) {
    List<Runnable> evictions;
    synchronized (EVICTIONS) {
      evictions = List.copyOf(EVICTIONS.values());
    }
    if (evictions.isEmpty()) {
      return liveBytes;
    }
    evictions.forEach(Runnable::run);
    System.gc();
    return Math.min(liveBytes, measureLiveBytes());
  }

  /**
   * Returns what remains of {@code liveBytes} after caches have shrunk.
   *
   * @param eviction the last step before tasks fail, which returns the remaining live bytes
   */
  static long reclaimMemory(
      List<Reclaimable> nodes, long liveBytes, long requestedBytes, LongUnaryOperator eviction) {
    long remainingBytes = liveBytes;
    for (Reclaimable node : nodes) {
      if (remainingBytes + requestedBytes > TARGET_LIVE_BYTES) {
        remainingBytes -= node.shrinkCaches(remainingBytes + requestedBytes - TARGET_LIVE_BYTES);
      }
    }
    if (remainingBytes > FAILURE_LIVE_BYTES) {
      remainingBytes = eviction.applyAsLong(remainingBytes);
    }
    for (Reclaimable node : nodes) {
      if (remainingBytes > FAILURE_LIVE_BYTES) {
        node.failLargestTasks(remainingBytes - TARGET_LIVE_BYTES);
      }
    }
    return remainingBytes;
  }

  /**
   * An explicit collection moves all live data to the old generation, which is then the largest
   * pool.
   */
  private static long measureLiveBytes() {
    return listBytesAfterCollection().max().orElseThrow();
  }

  /** Garbage alone also fills the heap, so the JVM's last collection must have left much of it. */
  private static boolean isNearlyFull() {
    return getUsedBytes() > COLLECTION_USED_BYTES
        && listBytesAfterCollection().sum() > FAILURE_LIVE_BYTES;
  }

  private static LongStream listBytesAfterCollection() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed);
  }

  private static long getUsedBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
