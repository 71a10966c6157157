package io.wharf.server.cli;

import io.wharf.protocol.admin.DrainNode;
import io.wharf.rpc.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's process alive until a signal or {@code wharf node drain} drains and stops it. */
final class NodeLifecycle {
  /**
   * If this file is in the local directory at a signal, the node stops without draining. It serves
   * {@code cluster stop}, after which no node is left to take over.
   */
  static final String SKIP_DRAIN_FILE_NAME = "skip-drain";

  private static final Logger LOG = LoggerFactory.getLogger(NodeLifecycle.class);
  private static final Duration REPLY_DELAY = Duration.ofMillis(200);

  interface DrainAction {
    /** Returns the number of sessions or task attempts that outlasted the timeout. */
    int drain() throws InterruptedException;
  }

  private final CountDownLatch exitRequested = new CountDownLatch(1);
  private final CompletableFuture<Integer> abortedCount = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean skipsDrain;

  /** Lets {@code wharf node drain} stop the node through {@code transport}. */
  void registerHandler(Transport transport) {
    transport.register(DrainNode.class, _ -> handleDrainRequest());
  }

  /** Blocks until the node has stopped, and returns the exit code. */
  int run(Path localDirectory, DrainAction drainAction, Runnable stopAction)
      throws InterruptedException {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> handleSignal(localDirectory.resolve(SKIP_DRAIN_FILE_NAME))));
    try {
      awaitDrain(drainAction);
      stopAction.run();
      return 0;
    } finally {
      stopped.complete(null);
    }
  }

  private int handleDrainRequest() {
    exitRequested.countDown();
    return abortedCount.join();
  }

  private void handleSignal(Path skipDrainFile) {
    skipsDrain = Files.exists(skipDrainFile);
    exitRequested.countDown();
    stopped.join();
  }

  private void awaitDrain(DrainAction drainAction) throws InterruptedException {
    exitRequested.await();
    if (skipsDrain) {
      LOG.info("stopping at a signal, without draining");
      return;
    }
    LOG.info("draining");
    int count = drainAction.drain();
    if (count == 0) {
      LOG.info("drained");
    } else {
      LOG.warn("--drain-timeout has expired: aborting {} sessions or tasks", count);
    }
    abortedCount.complete(count);
    Thread.sleep(REPLY_DELAY);
  }
}
