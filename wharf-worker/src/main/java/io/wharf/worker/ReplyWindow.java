package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.FetchPages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bulk replies that a producer has sent and their readers have not received. Readers
 * limit only their own fetches, so those of all readers gather at the slowest producer. Without
 * this bound their bytes would queue on its link, before the replies of short queries. Thread-safe.
 *
 * <p>Invariant: a reply occupies the window for a limited time, so a lost reader or acknowledgement
 * delays the others but never stops them.
 */
final class ReplyWindow {
  private record Reply(FetchPages request, long byteCount, long expiryNanos) {}

  private final long windowBytes;
  private final Duration acknowledgementTimeout;

  /** Held by the oldest waiter, so that replies start in the order of their requests. */
  private final ReentrantLock turn = new ReentrantLock(/* fair= */ true);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition acknowledged = lock.newCondition();

  /** In the order of their expiry. */
  @GuardedBy("lock")
  private final Deque<Reply> sentReplies = new ArrayDeque<>();

  @GuardedBy("lock")
  private long sentBytes;

  ReplyWindow(long windowBytes, Duration acknowledgementTimeout) {
    this.windowBytes = windowBytes;
    this.acknowledgementTimeout = acknowledgementTimeout;
  }

  /**
   * Waits until the window is not full, then runs {@code delay}, and then counts the reply to
   * {@code request} as sent. So one reply may exceed the window.
   */
  void admitReply(FetchPages request, long byteCount, Runnable delay) {
    turn.lock();
    try {
      awaitSpace();
      delay.run();
      addReply(new Reply(request, byteCount, System.nanoTime() + acknowledgementTimeout.toNanos()));
    } finally {
      turn.unlock();
    }
  }

  /** Ignores a reply that has expired or was never admitted. */
  void acknowledgeReply(FetchPages request) {
    lock.lock();
    try {
      for (Iterator<Reply> replies = sentReplies.iterator(); replies.hasNext(); ) {
        Reply reply = replies.next();
        if (reply.request().equals(request)) {
          replies.remove();
          sentBytes -= reply.byteCount();
          acknowledged.signal();
          return;
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private void awaitSpace() {
    lock.lock();
    try {
      while (!sentReplies.isEmpty()) {
        long remainingNanos = sentReplies.getFirst().expiryNanos() - System.nanoTime();
        if (remainingNanos <= 0) {
          sentBytes -= sentReplies.removeFirst().byteCount();
        } else if (sentBytes < windowBytes) {
          return;
        } else {
          long _ = acknowledged.awaitNanos(remainingNanos);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WharfException.from(e);
    } finally {
      lock.unlock();
    }
  }

  private void addReply(Reply reply) {
    lock.lock();
    try {
      sentReplies.addLast(reply);
      sentBytes += reply.byteCount();
    } finally {
      lock.unlock();
    }
  }
}
