package io.wharf.server.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.ChannelConfig;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Passes messages from the event loop to a session. The socket is not read while the queue is full.
 * Thread-safe.
 */
final class InboundQueue {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 100;

  /** The capacity of a queue while all together hold more than {@link #MAX_TOTAL_BYTES}. */
  private static final int MIN_CAPACITY_BYTES = 8 << 10;

  private static final long MAX_TOTAL_BYTES = HeapShare.PIPELINED_MESSAGES.getBytes();
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private final ChannelConfig channelConfig;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  @GuardedBy("lock")
  private final Queue<FrontendMessage> messages = new ArrayDeque<>();

  private final CompletableFuture<WharfException> closeCause = new CompletableFuture<>();
  private final AtomicLong addedCount = new AtomicLong();
  private final AtomicLong takenCount = new AtomicLong();

  @GuardedBy("lock")
  private long queuedBytes;

  /** The charge of the message that is being processed. */
  @GuardedBy("lock")
  private MemoryCharge takenCharge = MemoryCharge.NONE;

  private volatile boolean isFull;
  private volatile Runnable resumeAction = () -> {};

  InboundQueue(ChannelConfig channelConfig) {
    this.channelConfig = channelConfig;
  }

  /** Sets the action that runs when a full queue has room again. */
  void setResumeAction(Runnable action) {
    resumeAction = action;
  }

  boolean isFull() {
    return isFull;
  }

  long getAddedCount() {
    return addedCount.get();
  }

  long getTakenCount() {
    return takenCount.get();
  }

  void add(FrontendMessage message) {
    lock.lock();
    try {
      if (isClosed()) {
        return;
      }
      messages.add(message);
      addedCount.incrementAndGet();
      addQueuedBytes(message.getRetainedBytes() + MESSAGE_OVERHEAD_BYTES);
      if (queuedBytes > getCapacityBytes()) {
        isFull = true;
        channelConfig.setAutoRead(false);
      }
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns false unless the next message has arrived, and is a Sync. */
  boolean isSyncNext() {
    lock.lock();
    try {
      FrontendMessage next = messages.peek();
      return next != null && next.getType() == 'S';
    } finally {
      lock.unlock();
    }
  }

  /** Returns the next message. Once the queue is closed and empty, throws the cause. */
  FrontendMessage take() {
    return take(() -> {});
  }

  /**
   * Like {@link #take()}, but runs {@code abortCheck}, which may throw, first and after {@link
   * #wakeReaders}.
   */
  FrontendMessage take(Runnable abortCheck) {
    lock.lock();
    try {
      takenCharge.release();
      abortCheck.run();
      while (messages.isEmpty()) {
        if (isClosed()) {
          throw closeCause.join();
        }
        changed.awaitUninterruptibly();
        abortCheck.run();
      }
      FrontendMessage message = messages.remove();
      takenCharge = message.getCharge();
      takenCount.incrementAndGet();
      addQueuedBytes(-(message.getRetainedBytes() + MESSAGE_OVERHEAD_BYTES));
      if (isFull && queuedBytes < getCapacityBytes() / 2) {
        isFull = false;
        resumeAction.run();
      }
      return message;
    } finally {
      lock.unlock();
    }
  }

  /** Closes the queue, and frees the messages that the ended session has not taken. */
  void discardMessages() {
    close(new WharfException(SqlState.CONNECTION_FAILURE, "the session has ended"));
    lock.lock();
    try {
      messages.clear();
      addQueuedBytes(-queuedBytes);
    } finally {
      lock.unlock();
    }
  }

  private static int getCapacityBytes() {
    return TOTAL_BYTES.get() > MAX_TOTAL_BYTES ? MIN_CAPACITY_BYTES : MAX_QUEUED_BYTES;
  }

  @GuardedBy("lock")
  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    TOTAL_BYTES.addAndGet(byteCount);
  }

  void wakeReaders() {
    lock.lock();
    try {
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Ends the input. Only the first cause counts. */
  void close(WharfException cause) {
    closeCause.complete(cause);
    wakeReaders();
  }

  boolean isClosed() {
    return closeCause.isDone();
  }
}
