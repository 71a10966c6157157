package io.wharf.server.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.ChannelConfig;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.error.WharfException;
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

  InboundQueue(ChannelConfig channelConfig) {
    this.channelConfig = channelConfig;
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
      messages.add(message);
      addedCount.incrementAndGet();
      queuedBytes += message.getRetainedBytes() + MESSAGE_OVERHEAD_BYTES;
      if (queuedBytes > MAX_QUEUED_BYTES) {
        channelConfig.setAutoRead(false);
      }
      changed.signalAll();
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
      queuedBytes -= message.getRetainedBytes() + MESSAGE_OVERHEAD_BYTES;
      if (queuedBytes < MAX_QUEUED_BYTES / 2 && !channelConfig.isAutoRead()) {
        channelConfig.setAutoRead(true);
      }
      return message;
    } finally {
      lock.unlock();
    }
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
