package io.wharf.exec.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of a {@link DataFileWriter}: its buffered rows, which may take half of the pool, and
 * the working memory of the files that are being written. Thread-safe.
 *
 * <p>Invariant: a thread waits only while another one writes a file, and a write never waits once
 * it has started, so there is no deadlock.
 */
final class WriterMemory implements AutoCloseable {
  /** This much is used even if the pool refuses it, so that a full pool causes no tiny files. */
  private static final long UNRESERVED_BYTES = 4L << 20;

  private static final int WORKING_MEMORY_FACTOR = RowBuffer.WRITE_MEMORY_FACTOR - 1;

  private final long maxBufferedBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final MemoryReservation reservation;
  private final MemoryReservation descriptors;

  @GuardedBy("this")
  private long writingBytes;

  @GuardedBy("this")
  private long descriptorBytes;

  @GuardedBy("this")
  private long finishedWriteCount;

  @GuardedBy("this")
  private boolean closed;

  WriterMemory(MemoryPool pool) {
    this.maxBufferedBytes = Math.max(UNRESERVED_BYTES, pool.getLimitBytes() / 2);
    this.reservation = pool.createReservation();
    this.descriptors = pool.createReservation();
  }

  /** Returns the bytes of all rows that are not stored yet, including those being written. */
  long getBufferedBytes() {
    return bufferedBytes.get();
  }

  void addBufferedBytes(long bytes) {
    bufferedBytes.addAndGet(bytes);
  }

  /**
   * Returns the size of the largest buffer whose working memory fits the other half of the pool.
   */
  long getMaxFileBytes() {
    return Math.max(UNRESERVED_BYTES, maxBufferedBytes / WORKING_MEMORY_FACTOR);
  }

  /** Returns false if rows must be written before more are buffered. */
  boolean tryReserve() {
    return bufferedBytes.get() <= maxBufferedBytes && tryResize(0);
  }

  /** Waits for the working memory of a file, unless no other write could release any. */
  void startWrite(long fileBytes) {
    while (!tryStartWrite(fileBytes)) {
      boolean _ = awaitWrite();
    }
  }

  /** Holds the descriptor of a written file until the task ends, or throws 53200. */
  synchronized void reserveDescriptor(long bytes) {
    descriptorBytes += bytes;
    long requiredBytes = descriptorBytes - UNRESERVED_BYTES;
    if (!closed && requiredBytes > 0 && !descriptors.tryResize(requiredBytes)) {
      // Buffered rows can be written instead, once their next reservation is refused.
      reservation.resize(Math.max(0, reservation.getBytes() - UNRESERVED_BYTES));
      descriptors.resize(requiredBytes);
    }
  }

  synchronized void finishWrite(long fileBytes) {
    bufferedBytes.addAndGet(-fileBytes);
    writingBytes -= fileBytes;
    finishedWriteCount++;
    notifyAll();
  }

  /** Waits until a write finishes, or returns false if there is none. */
  boolean awaitWrite() {
    return MorselScheduler.callBlocking(this::waitForNotification);
  }

  @Override
  public synchronized void close() {
    closed = true;
    reservation.close();
    descriptors.close();
  }

  private synchronized boolean tryStartWrite(long fileBytes) {
    if (!tryResize(fileBytes) && writingBytes > 0) {
      return false;
    }
    writingBytes += fileBytes;
    return true;
  }

  private synchronized boolean tryResize(long newFileBytes) {
    long bytes = bufferedBytes.get() + WORKING_MEMORY_FACTOR * (writingBytes + newFileBytes);
    return closed || reservation.tryResize(Math.max(0, bytes - UNRESERVED_BYTES));
  }

  private synchronized boolean waitForNotification() {
    if (writingBytes == 0) {
      return false;
    }
    long initialCount = finishedWriteCount;
    try {
      while (finishedWriteCount == initialCount) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
    return true;
  }
}
