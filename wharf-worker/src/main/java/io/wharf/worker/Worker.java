package io.wharf.worker;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.rpc.MembershipAgent;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** A worker process's services. A worker holds no durable state and reads no log. */
public final class Worker implements AutoCloseable {
  /** Coordinators learn of a drain from their next probe. Until then they still send tasks. */
  private static final Duration DRAIN_NOTICE_PERIOD = Duration.ofSeconds(1);

  private final Node node;
  private final Path localDirectory;
  private final MembershipAgent membership;
  private final PeriodicTask replication;
  private final PeriodicTask peerConnection;

  private Worker(NodeConfiguration configuration, Node node) {
    this.node = node;
    this.localDirectory = configuration.localDirectory();
    this.membership =
        new MembershipAgent(
            node.rpc(),
            configuration.coordinators(),
            ThreadLocalRandom.current().nextLong(),
            configuration.zone());
    node.peerStore().setRosterSource(membership::getRoster);
    node.setCoordinatorSource(membership::listCoordinators);
    CacheReplicator replicator = node.tasks().getReplicator();
    membership.start(
        SystemClock.INSTANCE,
        configuration.threadCount(),
        configuration.cacheBytes(),
        node.reporter()::isDraining,
        replicator::getReplication);
    PeerConnector connector =
        new PeerConnector(peer -> node.rpc().notify(peer, new ReleaseAttempts(List.of())));
    this.peerConnection =
        PeriodicTask.start(
            "peer connection",
            Duration.ofSeconds(1),
            () -> connector.connectToNewWorkers(membership.getRoster().workers()));
    this.replication =
        PeriodicTask.start(
            "cache replication",
            CacheReplicator.INTERVAL,
            () -> replicator.replicateFiles(membership::getRoster));
  }

  public static Worker start(NodeConfiguration configuration) throws IOException {
    return start(configuration, Node.open(configuration));
  }

  public static Worker start(NodeConfiguration configuration, Node node) {
    node.caches().serveRequests(node.rpc());
    node.rpc().listen(configuration.bindAddress());
    return new Worker(configuration, node);
  }

  /**
   * Leaves the coordinators' placement, and waits until no attempt runs here or holds output.
   * Returns the number of attempts that remain after {@code timeout}.
   */
  public int drain(Duration timeout) throws InterruptedException {
    node.reporter().markDraining();
    Thread.sleep(DRAIN_NOTICE_PERIOD);
    return node.tasks().drain(timeout);
  }

  /**
   * Follows {@link #drain}, and makes purges stop waiting for this worker. Its registration is
   * deleted only once its caches are empty and the disk cache refuses writes. Spill files need no
   * deletion, because each is unlinked as it is opened.
   */
  public void decommission() {
    try {
      node.storeReader().refuseDiskWrites();
      node.caches().clearCaches();
      node.store().delete(node.caches().getDirectoryId().getObjectName());
    } catch (IOException | WharfException e) {
      throw new WharfException(
          SqlState.IO_ERROR,
          "node %s has drained, but is not decommissioned: %s. Wipe %s, and run 'wharf forget-node'"
              .formatted(node.rpc().getAddress(), e.getMessage(), localDirectory),
          e);
    }
  }

  /** Returns whether a coordinator has recently probed this worker. */
  boolean isProbed() {
    return membership.isProbed();
  }

  /** See {@link CachedHistory#isRolledBack}. */
  boolean hasRolledBackHistory() {
    return node.caches().getHistory().isRolledBack();
  }

  TaskActivity getActivity() {
    return node.tasks().getActivity();
  }

  UUID getWarehouseId() {
    return node.rpc().getWarehouseId();
  }

  @Override
  public void close() {
    membership.close();
    replication.close();
    peerConnection.close();
    node.close();
  }
}
