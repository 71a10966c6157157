package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.sql.collection.Lists;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One output of one attempt, as numbered pages: its rows for the client, or for one exchange.
 * Thread-safe.
 *
 * <p>Invariant: a read removes nothing. A page keeps its number and content from when a reader can
 * name it until that reader acknowledges it or the attempt is released. So any read may be
 * repeated, relayed or answered in advance.
 *
 * <p>An exchange has many readers, which may be retried, so only the release frees its pages. The
 * client's rows have one reader, which follows the producer with {@link #readNextPages}.
 */
final class PageBuffer {

  /** The bytes of a page, in memory or on disk. */
  interface Content {
    byte[] loadBytes();
  }

  private record Page(int bucket, int byteCount, Content content) {}

  private final Function<byte[], Content> storage;

  /** Producers block while this many bytes are unsent. */
  private final long windowBytes;

  /** A monitor would wake a virtual thread through one more platform thread. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Condition changed = lock.newCondition();

  /** The first has the number {@link #acknowledgedCount}. */
  @GuardedBy("lock")
  private final List<Page> pages = new ArrayList<>();

  @GuardedBy("lock")
  private long acknowledgedCount;

  @GuardedBy("lock")
  private long sentCount;

  @GuardedBy("lock")
  private long unsentBytes;

  @GuardedBy("lock")
  private boolean finished;

  @GuardedBy("lock")
  private @Nullable Throwable failure;

  private PageBuffer(Function<byte[], Content> storage, long windowBytes) {
    this.storage = storage;
    this.windowBytes = windowBytes;
  }

  /** A slow client slows the producer, so the buffer holds at most two windows and never spills. */
  static PageBuffer createForClient() {
    return new PageBuffer(bytes -> () -> bytes, FastPath.STREAMED_RESULT.getThreshold());
  }

  /** The readers start after the producer has finished, so it never blocks. */
  static PageBuffer createForExchange(PageSpiller spiller) {
    return new PageBuffer(spiller::storePage, Long.MAX_VALUE);
  }

  void addPage(int bucket, byte[] bytes) {
    Page page = new Page(bucket, bytes.length, storage.apply(bytes));
    if (!tryAddPage(page, /* blocks= */ false)) {
      MorselScheduler.callBlocking(() -> tryAddPage(page, /* blocks= */ true));
    }
  }

  boolean isFull() {
    lock.lock();
    try {
      return !finished && unsentBytes >= windowBytes;
    } finally {
      lock.unlock();
    }
  }

  /** Ends the output, with an error unless {@code cause} is null. Only the first call counts. */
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

  /**
   * Ends an exchange, and numbers its pages by bucket. The result holds them if they total at most
   * {@code inlineBytes}.
   */
  ExchangeOutput finishExchange(int bucketCount, int inlineBytes) {
    int[] pageOffsets = new int[bucketCount + 1];
    long[] byteOffsets = new long[bucketCount + 1];
    lock.lock();
    try {
      finish(null);
      throwIfFailed();
      pages.sort(Comparator.comparingInt(Page::bucket));
      for (Page page : pages) {
        pageOffsets[page.bucket() + 1]++;
        byteOffsets[page.bucket() + 1] += page.byteCount();
      }
    } finally {
      lock.unlock();
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      pageOffsets[bucket + 1] += pageOffsets[bucket];
      byteOffsets[bucket + 1] += byteOffsets[bucket];
    }
    int inlineCount = byteOffsets[bucketCount] <= inlineBytes ? pageOffsets[bucketCount] : 0;
    return new ExchangeOutput(pageOffsets, byteOffsets, readPages(0, inlineCount));
  }

  /** Returns the pages [firstPage, endPage). */
  List<byte[]> readPages(long firstPage, long endPage) {
    return Lists.mapAll(listPages(firstPage, endPage), page -> page.content().loadBytes());
  }

  /** Returns the size of the pages [firstPage, endPage), without loading them. */
  long countBytes(long firstPage, long endPage) {
    return listPages(firstPage, endPage).stream().mapToLong(Page::byteCount).sum();
  }

  private List<Page> listPages(long firstPage, long endPage) {
    lock.lock();
    try {
      throwIfFailed();
      return List.copyOf(pages.subList(toIndex(firstPage), toIndex(endPage)));
    } finally {
      lock.unlock();
    }
  }

  /**
   * Acknowledges the pages before {@code firstPage}, and returns the next ones once the window is
   * full or the output has ended. A repeated call returns the same pages.
   */
  TaskOutput.Results readNextPages(long firstPage) {
    lock.lock();
    try {
      pages.subList(0, toIndex(firstPage)).clear();
      acknowledgedCount = firstPage;
      while (sentCount == firstPage && !finished && !isFull()) {
        awaitChange();
      }
      long pageCount = acknowledgedCount + pages.size();
      if (sentCount == firstPage) {
        sentCount = pageCount;
        unsentBytes = 0;
        changed.signalAll();
      }
      List<byte[]> sent = readPages(firstPage, sentCount);
      return new TaskOutput.Results(
          sent,
          finished && sentCount == pageCount,
          sent.stream().mapToLong(BatchCodec::readRowCount).sum());
    } finally {
      lock.unlock();
    }
  }

  private boolean tryAddPage(Page page, boolean blocks) {
    lock.lock();
    try {
      while (isFull()) {
        if (!blocks) {
          return false;
        }
        awaitChange();
      }
      if (finished) {
        throw new CancellationException();
      }
      pages.add(page);
      unsentBytes += page.byteCount();
      if (isFull()) {
        changed.signalAll();
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  @GuardedBy("lock")
  private int toIndex(long pageNumber) {
    if (pageNumber < acknowledgedCount || pageNumber > acknowledgedCount + pages.size()) {
      throw WharfException.format(
          SqlState.INTERNAL_ERROR,
          "page %d was requested from a buffer with %d acknowledged and %d retained pages",
          pageNumber,
          acknowledgedCount,
          pages.size());
    }
    return (int) (pageNumber - acknowledgedCount);
  }

  @GuardedBy("lock")
  private void throwIfFailed() {
    if (failure != null) {
      throw WharfException.from(failure);
    }
  }

  @GuardedBy("lock")
  @SuppressWarnings("WaitNotInLoop") // Each caller loops.
  private void awaitChange() {
    try {
      changed.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    }
  }
}
