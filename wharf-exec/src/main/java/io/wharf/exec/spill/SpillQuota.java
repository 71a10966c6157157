package io.wharf.exec.spill;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the bytes in spill files: a node's, or a statement's within its node's. Thread-safe.
 */
public final class SpillQuota {
  public static final SpillQuota UNLIMITED = new SpillQuota(Long.MAX_VALUE, null, () -> true);

  /** The disk's free space is checked once for this many bytes. */
  private static final long CHECK_INTERVAL_BYTES = 32 << 20;

  private final long limitBytes;
  private final @Nullable SpillQuota node;
  private final BooleanSupplier hasFreeSpace;
  private final AtomicLong usedBytes = new AtomicLong();

  private SpillQuota(long limitBytes, @Nullable SpillQuota node, BooleanSupplier hasFreeSpace) {
    this.limitBytes = limitBytes;
    this.node = node;
    this.hasFreeSpace = hasFreeSpace;
  }

  /** {@code hasFreeSpace} covers what other processes write to the same disk. */
  public static SpillQuota createForNode(long limitBytes, BooleanSupplier hasFreeSpace) {
    return new SpillQuota(limitBytes, null, hasFreeSpace);
  }

  /** No statement may take all of the node's quota. */
  public SpillQuota createForStatement(long tempFileLimitBytes) {
    return new SpillQuota(Math.min(tempFileLimitBytes, limitBytes / 4 * 3), this, () -> true);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Reserves {@code bytes}, or throws 53400 at a statement's limit and 53100 at the node's. */
  void reserveBytes(long bytes) {
    long total = usedBytes.addAndGet(bytes);
    try {
      if (total > limitBytes
          || (total % CHECK_INTERVAL_BYTES < bytes && !hasFreeSpace.getAsBoolean())) {
        throw node == null
            ? WharfException.format(
                SqlState.DISK_FULL,
                "a node has no more disk space for temporary files: they take %d bytes, and the limit is %d",
                total - bytes,
                limitBytes)
            : WharfException.format(
                SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                "temporary file size exceeds temp_file_limit or a statement's share of the node's disk (%dkB)",
                limitBytes >> 10);
      }
      if (node != null) {
        node.reserveBytes(bytes);
      }
    } catch (WharfException e) {
      usedBytes.addAndGet(-bytes);
      throw e;
    }
  }

  void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
    if (node != null) {
      node.releaseBytes(bytes);
    }
  }
}
