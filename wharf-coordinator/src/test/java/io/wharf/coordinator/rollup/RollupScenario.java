package io.wharf.coordinator.rollup;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.SimulatedCommits;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One seed's coordinators, clients and faults. */
final class RollupScenario {
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_FAULT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int CLIENTS_PER_COORDINATOR = 3;
  private static final Set<SqlState> ALLOWED_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.IO_ERROR);

  private final EventLoop loop;
  private final RollupBug bug;
  private final SimulatedNetwork network;
  private final ObjectStore store = new MemoryObjectStore();
  private final List<NodeAddress> addresses;
  private final Map<NodeAddress, SimulatedProcess> processes = new HashMap<>();
  private final double faultProbability;
  private final Map<SimulatedProcess, SimulatedRollupNode> nodes = new LinkedHashMap<>();
  private boolean hasTables;
  private boolean runsClients = true;

  RollupScenario(EventLoop loop, RollupBug bug) {
    this.loop = loop;
    this.bug = bug;
    this.network = new SimulatedNetwork(loop);
    this.addresses =
        IntStream.range(0, loop.getRandom().nextInt(1, 4))
            .mapToObj(index -> new NodeAddress("coordinator", index))
            .toList();
    this.faultProbability = drawProbability();
  }

  void run() {
    addresses.forEach(this::startNode);
    loop.checkInvariant(
        loop.runUntil(() -> hasTables, DURATION_NANOS), "the tables are not created");
    network.setMessageFaults(drawProbability(), drawProbability());
    for (int count = loop.getRandom().nextInt(8); count > 0; count--) {
      loop.schedule(loop.getRandom().nextLong(DURATION_NANOS), this::injectFault);
    }
    loop.runFor(DURATION_NANOS);
    runsClients = false;
    network.setMessageFaults(0, 0);
    loop.runFor(DURATION_NANOS);
    nodes.keySet().removeIf(process -> !process.isAlive());
    nodes.values().forEach(SimulatedRollupNode::checkHeapLimit);
  }

  private double drawProbability() {
    return loop.drawElement(List.of(0.0, 0.01, 0.05));
  }

  private void injectFault() {
    NodeAddress address = loop.drawElement(addresses);
    SimulatedProcess process = processes.get(address);
    long durationNanos = loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(100), MAX_FAULT_NANOS);
    switch (loop.getRandom().nextInt(3)) {
      case 0 -> {
        if (process.isAlive()) {
          loop.countEvent("Crash");
          process.crash();
          loop.schedule(durationNanos, () -> startNode(address));
        }
      }
      case 1 -> process.pause(durationNanos);
      default -> network.addRandomPartition(address, durationNanos);
    }
  }

  private void startNode(NodeAddress address) {
    SimulatedProcess process = network.startProcess(address);
    processes.put(address, process);
    process.execute(
        () -> {
          CommitService commits = SimulatedCommits.startService(loop, process, store, addresses);
          SimulatedRollupNode node =
              new SimulatedRollupNode(loop, process, commits, bug, faultProbability);
          nodes.put(process, node);
          if (!hasTables && address.equals(addresses.getFirst())) {
            createTables(commits);
          }
          for (int count = 0; count < CLIENTS_PER_COORDINATOR; count++) {
            process.execute(() -> runClient(process, node));
          }
        });
  }

  private void createTables(CommitService commits) {
    commits.commit(
        CommitRequest.of(
            commits.getLastKnownSnapshot().getSequence(),
            "CREATE TABLE",
            new Change.CreateTable(SimulatedTables.EVENTS),
            new Change.CreateTable(SimulatedTables.KINDS),
            SimulatedTables.loadEvents(loop),
            SimulatedTables.insertKinds(loop)),
        Duration.ZERO);
    hasTables = true;
  }

  private void runClient(SimulatedProcess process, SimulatedRollupNode node) {
    while (runsClients) {
      try {
        if (hasTables) {
          node.runRandomStatement();
        }
      } catch (WharfException e) {
        loop.countEvent(e.getSqlState().name());
        if (!ALLOWED_STATES.contains(e.getSqlState())) {
          loop.recordFailure(e);
        }
      }
      process.sleep(
          loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(5), TimeUnit.MILLISECONDS.toNanos(500)));
    }
  }
}
