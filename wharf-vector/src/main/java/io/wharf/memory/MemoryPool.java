package io.wharf.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on reserved bytes: a node's within the {@link HeapBudget}, or a query's within its
 * node's. Thread-safe.
 */
public final class MemoryPool {
  private static final int SMALL_TASK_RATIO = 64;
  private static final int OVERDRAFT_RATIO = 2;

  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryPool parent;
  private final HeapBudget budget;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryPool(String name, long limitBytes) {
    this(name, limitBytes, null, HeapBudget.PROCESS);
  }

  MemoryPool(String name, long limitBytes, @Nullable MemoryPool parent, HeapBudget budget) {
    this.budget = budget;
    this.name = name;
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  public MemoryPool createChild(String childName, long childLimitBytes) {
    return new MemoryPool(childName, Math.min(childLimitBytes, limitBytes), this, budget);
  }

  public MemoryReservation createReservation() {
    return new MemoryReservation(this);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  String getName() {
    return name;
  }

  boolean tryReserve(long bytes) {
    return tryReserve(bytes, false);
  }

  private boolean tryReserve(long bytes, boolean mayOverdraw) {
    long allowedBytes =
        limitBytes + (mayOverdraw && parent == null ? limitBytes / OVERDRAFT_RATIO : 0);
    if (reservedBytes.addAndGet(bytes) <= allowedBytes
        && (parent == null
            ? budget.tryReserve(bytes, mayOverdraw)
            : parent.tryReserve(bytes, mayOverdraw))) {
      return true;
    }
    reservedBytes.addAndGet(-bytes);
    return false;
  }

  /**
   * Reserves a small amount beyond the limit of the node's pool, so that large tasks that have
   * filled it cannot make a short one fail. The limits of the pools between still hold.
   */
  boolean tryOverdraw(long bytes) {
    return parent != null
        && reservedBytes.get() + bytes <= limitBytes / SMALL_TASK_RATIO
        && tryReserve(bytes, true);
  }

  void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
    if (parent != null) {
      parent.release(bytes);
    } else {
      budget.release(bytes);
    }
  }
}
