package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.vector.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The bounded buffer between an attempt and the coordinator that sends its rows to the client.
 * Producers block while it is full, so a slow client slows the task instead of filling memory.
 * Thread-safe.
 */
final class ResultStream {
  private static final int CAPACITY_BYTES = 1 << 20;

  /** A monitor would wake a virtual thread through one more platform thread. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Condition changed = lock.newCondition();

  @GuardedBy("lock")
  private List<byte[]> pages = new ArrayList<>();

  @GuardedBy("lock")
  private long byteCount;

  @GuardedBy("lock")
  private boolean finished;

  @GuardedBy("lock")
  private @Nullable Throwable failure;

  void addPage(byte[] page) {
    if (!tryAddPage(page)) {
      MorselScheduler.callBlocking(() -> addPageWhenNotFull(page));
    }
  }

  boolean isFull() {
    lock.lock();
    try {
      return !finished && byteCount >= CAPACITY_BYTES;
    } finally {
      lock.unlock();
    }
  }

  /** Ends the stream, with an error unless {@code cause} is null. Only the first call counts. */
  void finish(@Nullable Throwable cause) {
    lock.lock();
    try {
      if (!finished) {
        finished = true;
        failure = cause;
        changed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the buffer is full or the stream has ended, and empties the buffer. */
  TaskOutput.Results takePages() {
    lock.lock();
    try {
      awaitBufferState(/* isFull= */ true);
      if (failure != null) {
        throw WharfException.from(failure);
      }
      List<byte[]> taken = pages;
      pages = new ArrayList<>();
      byteCount = 0;
      changed.signalAll();
      return new TaskOutput.Results(
          taken, finished, taken.stream().mapToLong(BatchCodec::readRowCount).sum());
    } finally {
      lock.unlock();
    }
  }

  private boolean addPageWhenNotFull(byte[] page) {
    lock.lock();
    try {
      awaitBufferState(/* isFull= */ false);
      return tryAddPage(page);
    } finally {
      lock.unlock();
    }
  }

  private boolean tryAddPage(byte[] page) {
    lock.lock();
    try {
      if (finished) {
        throw new CancellationException();
      }
      if (byteCount >= CAPACITY_BYTES) {
        return false;
      }
      pages.add(page);
      byteCount += page.length;
      if (byteCount >= CAPACITY_BYTES) {
        changed.signalAll();
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Also returns when the stream has ended. */
  @GuardedBy("lock")
  private void awaitBufferState(boolean isFull) {
    try {
      while (!finished && (byteCount >= CAPACITY_BYTES) != isFull) {
        changed.await();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
  }
}
