package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.DecommissionNode;
import io.wharf.protocol.admin.DrainNode;
import io.wharf.rpc.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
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

  /** Null for a coordinator, and until a worker has started. */
  private volatile @Nullable Runnable decommissionAction;

  /** The exit waits for a decommissioning that holds it. */
  private final ReentrantLock decommissionLock = new ReentrantLock();

  /** Lets {@code wharf node drain} stop the node through {@code transport}. */
  void registerHandler(Transport transport) {
    transport.register(DrainNode.class, _ -> handleDrainRequest());
    transport.register(DecommissionNode.class, _ -> handleDecommissionRequest());
  }

  /** {@code action} runs after the drain, if {@code --decommission} asked for that. */
  void setDecommissionAction(Runnable action) {
    decommissionAction = action;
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

  private int handleDecommissionRequest() {
    Runnable action = decommissionAction;
    if (action == null) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "--decommission needs a running worker, and this node was not drained; retire a coordinator with 'node drain' and 'forget-node'");
    }
    decommissionLock.lock();
    try {
      int count = handleDrainRequest();
      action.run();
      LOG.info("decommissioned");
      return count;
    } finally {
      decommissionLock.unlock();
    }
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
    decommissionLock.lock();
    try {
      Thread.sleep(REPLY_DELAY);
    } finally {
      decommissionLock.unlock();
    }
  }
}
