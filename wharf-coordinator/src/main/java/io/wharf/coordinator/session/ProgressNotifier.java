package io.wharf.coordinator.session;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.monitoring.Query;
import io.wharf.coordinator.monitoring.QueryMonitor;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a statement's progress to its client as notices, and none once it is closed. */
final class ProgressNotifier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgressNotifier.class);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

  private final CountDownLatch closed = new CountDownLatch(1);

  private ProgressNotifier() {}

  /** Returns null if {@code interval} is zero, which turns notices off. */
  static @Nullable ProgressNotifier start(
      Query query, Duration interval, QueryMonitor monitor, ClientChannel channel) {
    if (interval.isZero()) {
      return null;
    }
    ProgressNotifier notifier = new ProgressNotifier();
    long intervalNanos = Math.max(interval.toNanos(), MIN_INTERVAL.toNanos());
    Thread.ofVirtual()
        .name("progress")
        .start(() -> notifier.notifyUntilClosed(query, intervalNanos, monitor, channel));
    return notifier;
  }

  @Override
  public synchronized void close() {
    closed.countDown();
  }

  private void notifyUntilClosed(
      Query query, long intervalNanos, QueryMonitor monitor, ClientChannel channel) {
    try {
      while (!closed.await(
          intervalNanos - query.getElapsedNanos() % intervalNanos, TimeUnit.NANOSECONDS)) {
        sendUnlessClosed(channel, monitor.describeProgress(query));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (WharfException e) {
      LOGGER.debug("could not send a progress notice", e);
    }
  }

  private synchronized void sendUnlessClosed(ClientChannel channel, String message) {
    if (closed.getCount() > 0) {
      channel.sendNotice(message);
    }
  }
}
