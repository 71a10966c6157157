package io.wharf.exec.spill;

import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One operator's share of a statement's memory. It is less than half, so that an operator that
 * holds its result leaves room for the one that consumes it. Thread-safe.
 */
public final class MemoryBudget {
  private static final double SHARE = 0.4;
  private static final long MAX_UNSPILLABLE_BYTES = 256 << 10;

  private final MemoryPool statementPool;
  private final MemoryPool operatorPool;
  private final long unspillableBytes;
  private final Queue<Lease> leases = new ConcurrentLinkedQueue<>();

  public MemoryBudget(String operatorName, MemoryPool statementPool) {
    this.statementPool = statementPool;
    long limitBytes = (long) (statementPool.getLimitBytes() * SHARE);
    operatorPool = statementPool.createChild(operatorName, limitBytes);
    unspillableBytes = Math.min(MAX_UNSPILLABLE_BYTES, limitBytes / 16);
  }

  public Lease createLease() {
    Lease lease = new Lease();
    leases.add(lease);
    return lease;
  }

  /** Releases all leases. No other thread uses one during the call. */
  public void close() {
    leases.forEach(Lease::release);
  }

  /** The memory of one consumer. Not thread-safe. */
  public final class Lease {
    private final MemoryReservation spillable = operatorPool.createReservation();
    private final MemoryReservation required = statementPool.createReservation();

    private Lease() {}

    /**
     * Returns false if the consumer must spill instead of holding {@code bytes}. A few pages are
     * always allowed, so that every spill makes progress.
     */
    public boolean tryResize(long bytes) {
      required.close();
      return spillable.tryResize(bytes) || bytes <= unspillableBytes;
    }

    /** Holds {@code bytes} that cannot be spilled, beyond the operator's share, or throws 53200. */
    public void resize(long bytes) {
      spillable.close();
      required.resize(bytes <= unspillableBytes ? 0 : bytes);
    }

    public void release() {
      spillable.close();
      required.close();
    }
  }
}
