package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.WarehouseIds;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One seed's loss of a remote store's content under running coordinators, beside pauses and late
 * writes. Either the log loses its tail, or another warehouse replaces it, as in a restore.
 * Afterward, the old coordinators acknowledge no new write, and the other warehouse is unharmed.
 */
final class StoreLossScenario {
  /** Faults that the scenario must catch. */
  enum Bug {
    NONE(""),
    /** The check of the tail gets its answer from a cache. */
    CACHED_TAIL_CHECK("was acknowledged after the loss"),
    /** A follower applies an entry from the store without checking the previous one. */
    UNCHECKED_PREDECESSOR("follows a lost entry|was acknowledged after the loss"),
    /** Slot names lack the warehouse id. */
    FLAT_SLOT_NAMES("belongs to warehouse|does not continue the entry");

    final String messagePattern;

    Bug(String messagePattern) {
      this.messagePattern = messagePattern;
    }
  }

  private static final List<NodeAddress> ADDRESSES =
      List.of(new NodeAddress("coordinator", 0), new NodeAddress("coordinator", 1));

  private final EventLoop loop;
  private final Bug bug;
  private final ObjectStore store = new MemoryObjectStore(true);
  private final Environment environment;
  private double faultProbability;
  private boolean runsClients;
  private boolean isLost;

  StoreLossScenario(EventLoop loop, Bug bug) {
    this.loop = loop;
    this.bug = bug;
    environment =
        Environment.createSteady(createView(true), loop.getRandom(), () -> 0, Runnable::run);
  }

  void run() {
    CommitOracle oracle = new CommitOracle(loop);
    List<SimulatedCoordinator> nodes = startWarehouse(oracle);
    nodes.forEach(node -> node.process.execute(() -> runClient(node, oracle, true)));
    runWithFaults(nodes, SECONDS.toNanos(3));
    try {
      if (bug == Bug.FLAT_SLOT_NAMES
          || (bug != Bug.UNCHECKED_PREDECESSOR && loop.drawBoolean(0.5))) {
        replaceWarehouse(nodes);
      } else {
        loseTail(nodes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void replaceWarehouse(List<SimulatedCoordinator> oldNodes) throws IOException {
    for (ObjectStore.ObjectInfo object : store.list("")) {
      store.delete(object.name());
    }
    isLost = true;
    SlotNames names = new SlotNames(WarehouseIds.getOrCreateId(environment), 0);
    faultProbability = 0;
    CommitOracle oracle = new CommitOracle(loop);
    startWarehouse(oracle)
        .forEach(node -> node.process.execute(() -> runClient(node, oracle, false)));
    runWithFaults(oldNodes, SECONDS.toNanos(20));
    stopClients();
    CommitLog log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
    oracle.checkLog(log.readCommits(0, log.getLatest().getSequence()));
    if (store.list(SlotNames.PREFIX).size() > 1 + store.list(names.getWarehousePrefix()).size()) {
      loop.countEvent("WriteOfReplacedWarehouse");
    }
  }

  /** No append is in flight at the loss, because no check can order itself after its own PUT. */
  private void loseTail(List<SimulatedCoordinator> nodes) throws IOException {
    stopClients();
    Snapshot tail = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES).getLatest();
    SlotNames names = SlotNames.of(tail);
    for (int index = loop.getRandom().nextInt(3); index >= 0; index--) {
      store.delete(names.getName(tail.getSequence() - index));
    }
    isLost = true;
    runWithFaults(nodes, SECONDS.toNanos(20));
    for (SimulatedCoordinator node : nodes) {
      long sequence = node.service.getLastKnownSnapshot().getSequence();
      loop.checkInvariant(
          sequence == tail.getSequence(), "version %d follows a lost entry", sequence);
    }
    if (store.get(names.getName(tail.getSequence() + 1)) != null) {
      loop.countEvent("WriteAfterLostTail");
    }
  }

  private void runWithFaults(List<SimulatedCoordinator> nodes, long durationNanos) {
    runsClients = true;
    faultProbability = loop.drawElement(List.of(0.0, 0.03));
    for (int count = loop.getRandom().nextInt(4); count > 0; count--) {
      SimulatedCoordinator node = loop.drawElement(nodes);
      long pauseNanos = loop.drawNanos(MILLISECONDS.toNanos(100), SECONDS.toNanos(10));
      loop.schedule(loop.getRandom().nextLong(durationNanos), () -> node.process.pause(pauseNanos));
    }
    loop.runFor(durationNanos);
  }

  private void stopClients() {
    runsClients = false;
    faultProbability = 0;
    loop.runFor(SECONDS.toNanos(40));
  }

  private List<SimulatedCoordinator> startWarehouse(CommitOracle oracle) {
    SimulatedNetwork network = new SimulatedNetwork(loop);
    List<SimulatedCoordinator> nodes = new ArrayList<>();
    for (NodeAddress address : ADDRESSES) {
      // The last node to start is the leader.
      SimulatedCoordinator node =
          new SimulatedCoordinator(
              loop,
              network.startProcess(address),
              createView(address.equals(ADDRESSES.getLast())),
              oracle,
              CommitBug.NONE,
              () -> faultProbability);
      node.runToCompletion(
          _ ->
              node.start(ADDRESSES, JoinOptions.DEFAULT, new SimulatedExitDetector(0, _ -> false)));
      nodes.add(node);
    }
    nodes
        .getLast()
        .runToCompletion(
            node ->
                node.service.commit(
                    CommitRequest.of(0, "CREATE TABLE", new Change.CreateTable(TestCluster.TABLE)),
                    Duration.ZERO));
    return nodes;
  }

  private void runClient(SimulatedCoordinator node, CommitOracle oracle, boolean losesStore) {
    while (node.process.isAlive()) {
      boolean followsLoss = losesStore && isLost;
      try {
        if (runsClients) {
          node.write(node.service.begin(false), 0, false, Duration.ZERO);
          loop.checkInvariant(!followsLoss, "a write was acknowledged after the loss of the log");
        }
      } catch (WharfException e) {
        if (losesStore && isLost && e.getSqlState() == SqlState.DATA_CORRUPTED) {
          loop.countEvent("LossDetected");
        } else {
          oracle.recordError(e);
        }
      }
      node.process.sleep(loop.drawNanos(MILLISECONDS.toNanos(5), SECONDS.toNanos(1)));
    }
  }

  /** Returns the store with the planted bug. */
  private ObjectStore createView(boolean isLeader) {
    Map<String, byte[]> cache = new HashMap<>();
    return new ForwardingObjectStore(store) {
      @Override
      public byte[] get(String name) throws IOException {
        byte[] content = super.get(translateName(name));
        return content == null && bug == Bug.CACHED_TAIL_CHECK ? cache.get(name) : content;
      }

      @Override
      public boolean putIfAbsent(String name, byte[] content) throws IOException {
        cache.put(name, content);
        return super.putIfAbsent(translateName(name), content);
      }

      @Override
      public boolean isRemote() {
        return isLeader || bug != Bug.UNCHECKED_PREDECESSOR;
      }
    };
  }

  private String translateName(String name) {
    return bug == Bug.FLAT_SLOT_NAMES ? name.replaceFirst("^log/.*/", "log/") : name;
  }
}
