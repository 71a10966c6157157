package io.wharf.memory;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** The bytes that one consumer holds in a {@link MemoryPool}. Not thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;
  private long bytes;

  MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  /** Sets the reservation to {@code newBytes}, or returns false and leaves it unchanged. */
  public boolean tryResize(long newBytes) {
    if (newBytes < bytes) {
      pool.release(bytes - newBytes);
    } else if (newBytes > bytes && !pool.tryReserve(newBytes - bytes)) {
      return false;
    }
    bytes = newBytes;
    return true;
  }

  /** Sets the reservation to {@code newBytes} for a consumer that cannot spill. */
  public void resize(long newBytes) {
    if (!tryResize(newBytes) && !pool.tryOverdraw(newBytes - bytes)) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: %s could not reserve %d more bytes (%d reserved, limit %d)",
          pool.getName(),
          newBytes - bytes,
          pool.getReservedBytes(),
          pool.getLimitBytes());
    }
    bytes = newBytes;
  }

  public long getBytes() {
    return bytes;
  }

  @Override
  public void close() {
    resize(0);
  }
}
