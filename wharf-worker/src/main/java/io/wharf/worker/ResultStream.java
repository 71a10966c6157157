package io.wharf.worker;

import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.MorselScheduler;
import io.wharf.vector.BatchCodec;
import io.wharf.worker.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bounded buffer between an attempt and the coordinator that sends its rows to the client.
 * Producers block while it is full, so a slow client slows the task instead of filling memory.
 * Thread-safe.
 */
final class ResultStream {
  private static final int CAPACITY_BYTES = 1 << 20;

  private List<byte[]> pages = new ArrayList<>();
  private long byteCount;
  private boolean finished;
  private @Nullable Throwable failure;

  void addPage(byte[] page) {
    if (!tryAddPage(page)) {
      MorselScheduler.callBlocking(() -> addPageWhenNotFull(page));
    }
  }

  /** Ends the stream, with an error unless {@code cause} is null. Only the first call counts. */
  synchronized void finish(@Nullable Throwable cause) {
    if (!finished) {
      finished = true;
      failure = cause;
      notifyAll();
    }
  }

  /** Waits until the buffer is full or the stream has ended, and empties the buffer. */
  synchronized TaskOutput.Results takePages() {
    waitUntil(() -> finished || byteCount >= CAPACITY_BYTES);
    if (failure != null) {
      throw WharfException.from(failure);
    }
    List<byte[]> taken = pages;
    pages = new ArrayList<>();
    byteCount = 0;
    notifyAll();
    return new TaskOutput.Results(
        taken, finished, taken.stream().mapToLong(BatchCodec::readRowCount).sum());
  }

  private synchronized boolean addPageWhenNotFull(byte[] page) {
    waitUntil(() -> finished || byteCount < CAPACITY_BYTES);
    return tryAddPage(page);
  }

  private synchronized boolean tryAddPage(byte[] page) {
    if (finished) {
      throw new CancellationException();
    }
    if (byteCount >= CAPACITY_BYTES) {
      return false;
    }
    pages.add(page);
    byteCount += page.length;
    if (byteCount >= CAPACITY_BYTES) {
      notifyAll();
    }
    return true;
  }

  private synchronized void waitUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
  }
}
