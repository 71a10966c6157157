package io.wharf.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A limit on reserved bytes: a node's, or a query's within its node's. Thread-safe. */
public final class MemoryPool {
  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryPool parent;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryPool(String name, long limitBytes) {
    this(name, limitBytes, null);
  }

  private MemoryPool(String name, long limitBytes, @Nullable MemoryPool parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  public MemoryPool createChild(String childName, long childLimitBytes) {
    return new MemoryPool(childName, Math.min(childLimitBytes, limitBytes), this);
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
    if (reservedBytes.addAndGet(bytes) <= limitBytes
        && (parent == null || parent.tryReserve(bytes))) {
      return true;
    }
    reservedBytes.addAndGet(-bytes);
    return false;
  }

  void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
    if (parent != null) {
      parent.release(bytes);
    }
  }
}
