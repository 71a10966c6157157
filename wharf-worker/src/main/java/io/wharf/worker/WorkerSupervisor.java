package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.Transport;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStores;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Worker} for whichever warehouse its store holds. A worker may start before the
 * warehouse is created, and may outlive a restore or a rollback. Thread-safe.
 *
 * <p>Invariant: a {@link Node} and all of its caches serve one warehouse, and are replaced with it.
 */
public final class WorkerSupervisor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerSupervisor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final NodeConfiguration configuration;
  private final Consumer<Transport> handlerInstaller;
  private final PeriodicTask checks;

  @GuardedBy("this")
  private Worker worker;

  @GuardedBy("this")
  private boolean isStopping;

  /** {@code handlerInstaller} registers further handlers with each worker's transport. */
  public WorkerSupervisor(NodeConfiguration configuration, Consumer<Transport> handlerInstaller)
      throws IOException {
    this.configuration = configuration;
    this.handlerInstaller = handlerInstaller;
    this.worker = startWorker();
    this.checks = PeriodicTask.start("warehouse check", CHECK_INTERVAL, this::followStore);
  }

  /** A coordinator that has yet to start counts as a task, because it may share these cores. */
  public synchronized TaskActivity getActivity() {
    TaskActivity tasks = worker.getActivity();
    return new TaskActivity(
        tasks.startedCount(), tasks.runningCount() + (worker.isProbed() ? 0 : 1));
  }

  /** See {@link Worker#drain}. */
  public int drain(Duration timeout) throws InterruptedException {
    return stopFollowing().drain(timeout);
  }

  /** See {@link Worker#decommission}. */
  public void decommission() {
    stopFollowing().decommission();
  }

  @Override
  public void close() {
    stopFollowing().close();
    checks.close();
  }

  private synchronized Worker stopFollowing() {
    isStopping = true;
    return worker;
  }

  private Worker startWorker() throws IOException {
    Node node = Node.open(configuration);
    handlerInstaller.accept(node.rpc());
    return Worker.start(configuration, node);
  }

  /** Only the coordinators of its own warehouse probe a worker, so a probed one reads nothing. */
  private synchronized void followStore() {
    if (isStopping || (worker.isProbed() && !worker.hasRolledBackHistory())) {
      return;
    }
    try {
      UUID storedId;
      try (ObjectStore store =
          ObjectStores.open(configuration.storeUri(), configuration.s3Options())) {
        storedId = WarehouseIds.findId(store);
      }
      if (storedId != null
          && (!storedId.equals(worker.getWarehouseId()) || worker.hasRolledBackHistory())) {
        LOGGER.info(
            "the store now holds another history, of warehouse {}: starting with empty caches",
            storedId);
        worker.close();
        worker = startWorker();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
