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

  /** Rows that need no sort are freed as they are encoded, and need this fraction of their size. */
  private static final int ORDERED_WORKING_MEMORY_RATIO = 2;

  private final long maxBufferedBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final MemoryReservation reservation;
  private final MemoryReservation descriptors;

  @GuardedBy("this")
  private long workingBytes;

  @GuardedBy("this")
  private int runningWriteCount;

  @GuardedBy("this")
  private long descriptorBytes;

  @GuardedBy("this")
  private long releaseCount;

  @GuardedBy("this")
  private boolean closed;

  WriterMemory(MemoryPool pool) {
    this.maxBufferedBytes = Math.max(UNRESERVED_BYTES, pool.getLimitBytes() / 2);
    this.reservation = pool.createReservation();
    this.descriptors = pool.createReservation();
  }

  /** Returns the bytes of all rows that are still buffered, including those being encoded. */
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

  /**
   * Waits for the working memory of a file that has {@code fileBytes} in memory and {@code
   * spilledBytes} on disk, unless no other write could release any.
   */
  Write startWrite(long fileBytes, long spilledBytes, boolean isInOrder) {
    long requiredBytes =
        RowBuffer.WRITE_MEMORY_FACTOR * spilledBytes
            + (isInOrder
                ? fileBytes / ORDERED_WORKING_MEMORY_RATIO
                : WORKING_MEMORY_FACTOR * fileBytes);
    while (!tryStartWrite(requiredBytes)) {
      boolean _ = awaitWrite();
    }
    return new Write(fileBytes, requiredBytes);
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

  private synchronized void releaseMemory(
      long rowBytes, long releasedWorkingBytes, int endedWriteCount) {
    bufferedBytes.addAndGet(-rowBytes);
    workingBytes -= releasedWorkingBytes;
    runningWriteCount -= endedWriteCount;
    releaseCount++;
    notifyAll();
  }

  /** Waits until a write releases memory, or returns false if there is none. */
  boolean awaitWrite() {
    return MorselScheduler.callBlocking(this::waitForNotification);
  }

  @Override
  public synchronized void close() {
    closed = true;
    reservation.close();
    descriptors.close();
  }

  private synchronized boolean tryStartWrite(long requiredBytes) {
    if (!tryResize(requiredBytes) && runningWriteCount > 0) {
      return false;
    }
    workingBytes += requiredBytes;
    runningWriteCount++;
    return true;
  }

  private synchronized boolean tryResize(long addedBytes) {
    long bytes = bufferedBytes.get() + workingBytes + addedBytes;
    return closed || reservation.tryResize(Math.max(0, bytes - UNRESERVED_BYTES));
  }

  private synchronized boolean waitForNotification() {
    if (runningWriteCount == 0) {
      return false;
    }
    long initialCount = releaseCount;
    try {
      while (releaseCount == initialCount) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
    return true;
  }

  /** The memory of one file, from the start of its encoding until it is stored. Not thread-safe. */
  final class Write implements AutoCloseable {
    private long rowBytes;
    private long ownWorkingBytes;

    private Write(long rowBytes, long workingBytes) {
      this.rowBytes = rowBytes;
      this.ownWorkingBytes = workingBytes;
    }

    /** Records that the rows are gone, so that others are read while the file is stored. */
    void retainOnly(long encodedBytes) {
      releaseMemory(rowBytes, ownWorkingBytes - encodedBytes, 0);
      rowBytes = 0;
      ownWorkingBytes = encodedBytes;
    }

    @Override
    public void close() {
      releaseMemory(rowBytes, ownWorkingBytes, 1);
    }
  }
}
