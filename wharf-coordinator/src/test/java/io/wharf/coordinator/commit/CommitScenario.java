package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed's coordinators, clients and faults. After the faults, every statement has ended, no
 * reservation remains, and every coordinator of the list commits.
 */
final class CommitScenario {
  private static final long FAULT_PHASE_NANOS = SECONDS.toNanos(15);
  private static final long MAX_FAULT_NANOS = SECONDS.toNanos(15);
  private static final int CLIENTS_PER_COORDINATOR = 3;

  private final EventLoop loop;
  private final CommitBug bug;
  private final SimulatedNetwork network;
  private final CommitOracle oracle;
  private final ObjectStore store;

  /** The last process at each address. One that has left the list keeps serving its clients. */
  private final Map<NodeAddress, SimulatedCoordinator> nodes = new LinkedHashMap<>();

  /** Indexed by PID. */
  private final List<SimulatedProcess> processes = new ArrayList<>();

  /** One element for each running client. */
  private final List<SimulatedProcess> clientProcesses = new ArrayList<>();

  private List<NodeAddress> configuredList = List.of();
  private double faultProbability;
  private boolean runsClients;

  /** A node that never writes learns of commits only through the messages under test. */
  private boolean hasSingleWriter;

  private long faultEndNanos;

  CommitScenario(EventLoop loop, CommitBug bug, boolean isRemote) {
    this.store = new MemoryObjectStore(isRemote);
    this.loop = loop;
    this.bug = bug;
    this.network = new SimulatedNetwork(loop);
    this.oracle = new CommitOracle(loop);
  }

  void run() {
    changeList(List.of(), loop.getRandom().nextInt(1, 5));
    loop.runFor(SECONDS.toNanos(3));
    drawNode()
        .runToCompletion(
            node ->
                node.service.commit(
                    CommitRequest.of(0, "CREATE TABLE", new Change.CreateTable(TestCluster.TABLE)),
                    Duration.ZERO));
    loop.runFor(SECONDS.toNanos(1));
    runFaultPhase();
    loop.checkInvariant(
        loop.runUntil(
            () ->
                clientProcesses.stream().noneMatch(SimulatedProcess::isAlive)
                    && nodes.values().stream().noneMatch(this::isStarting),
            MINUTES.toNanos(2)),
        "a statement does not end");
    loop.runFor(SECONDS.toNanos(10));
    // A node that started slowly may have reinstated an earlier list.
    if (!openLog()
        .getLatest()
        .getCoordinators()
        .active()
        .equals(configuredList.stream().map(NodeAddress::toString).sorted().toList())) {
      restartNode(nodes.get(configuredList.getFirst()), 0);
      loop.runFor(SECONDS.toNanos(30));
    }
    for (NodeAddress address : configuredList) {
      nodes
          .get(address)
          .runToCompletion(node -> node.write(node.service.begin(false), 0, true, Duration.ZERO));
    }
    loop.runFor(SECONDS.toNanos(4));
    try {
      CommitLog log = openLog();
      oracle.checkLog(log.readCommits(0, log.getLatest().getSequence()));
      loop.checkInvariant(
          log.getLatest().getReservations().isEmpty(), "a reservation does not end");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CommitLog openLog() {
    try {
      return CommitLog.open(
          Environment.createSteady(store, loop.getRandom(), () -> 0, Runnable::run),
          CommitLog.DEFAULT_HISTORY_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runFaultPhase() {
    hasSingleWriter = loop.drawBoolean(0.3);
    List<Double> probabilities = List.of(0.0, 0.01, 0.05);
    network.setMessageFaults(loop.drawElement(probabilities), loop.drawElement(probabilities));
    faultProbability = loop.drawElement(probabilities);
    runsClients = true;
    nodes.values().forEach(this::startClients);
    for (int count = loop.getRandom().nextInt(20); count > 0; count--) {
      loop.schedule(loop.getRandom().nextLong(FAULT_PHASE_NANOS), this::injectFault);
    }
    loop.runFor(FAULT_PHASE_NANOS);
    runsClients = false;
    loop.runFor(Math.max(0, faultEndNanos - loop.getNanos()));
    network.setMessageFaults(0, 0);
    faultProbability = 0;
  }

  private void injectFault() {
    SimulatedCoordinator node = drawNode();
    NodeAddress address = node.process.getAddress();
    long durationNanos = loop.drawNanos(MILLISECONDS.toNanos(100), MAX_FAULT_NANOS);
    long endNanos = loop.getNanos() + durationNanos;
    faultEndNanos = Math.max(faultEndNanos, endNanos);
    switch (loop.getRandom().nextInt(10)) {
      case 0 -> restartNode(node, durationNanos);
      case 1, 2 -> node.process.pause(durationNanos);
      case 3 -> node.store.outageEndNanos = endNanos;
      case 4 -> node.store.diskFullEndNanos = endNanos;
      case 5 -> nodes.values().forEach(other -> other.store.outageEndNanos = endNanos);
      case 6 -> {
        if (node.service != null) {
          loop.countEvent("Drain");
          node.process.execute(node.service::startDraining);
          loop.schedule(durationNanos, () -> restartNode(node, 0));
        }
      }
      case 7 -> {
        loop.countEvent("ListChange");
        changeList(configuredList.stream().filter(_ -> loop.drawBoolean(0.6)).toList(), 1);
        if (loop.drawBoolean(0.5)) {
          network.addRandomPartition(configuredList.getLast(), durationNanos);
        }
      }
      default -> network.addRandomPartition(address, durationNanos);
    }
  }

  private void changeList(List<NodeAddress> kept, int addedCount) {
    List<NodeAddress> added =
        IntStream.range(0, addedCount)
            .mapToObj(index -> new NodeAddress("coordinator", nodes.size() + index))
            .toList();
    configuredList = Stream.concat(kept.stream(), added.stream()).toList();
    added.forEach(this::startNode);
  }

  private void restartNode(SimulatedCoordinator node, long delayNanos) {
    if (node.process.isAlive()) {
      loop.countEvent("Crash");
      node.process.crash();
      loop.schedule(delayNanos, () -> startNode(node.process.getAddress()));
    }
  }

  private void startNode(NodeAddress address) {
    List<NodeAddress> list = configuredList;
    if (!list.contains(address)) {
      return;
    }
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop, network.startProcess(address), store, oracle, bug, () -> faultProbability);
    nodes.put(address, node);
    ExitDetector exitDetector =
        new SimulatedExitDetector(processes.size(), pid -> !processes.get(pid).isAlive());
    processes.add(node.process);
    node.process.execute(
        () -> {
          try {
            node.start(list, JoinOptions.DEFAULT, exitDetector);
            // ReplacementScenario has the clients of an incarnation that is not yet admitted.
            node.service.requireAdmission();
            startClients(node);
          } catch (WharfException e) {
            oracle.recordError(e);
            loop.schedule(0, () -> restartNode(node, SECONDS.toNanos(1)));
          }
        });
  }

  private void startClients(SimulatedCoordinator node) {
    for (int count = 0; count < CLIENTS_PER_COORDINATOR; count++) {
      clientProcesses.add(node.process);
      node.process.execute(() -> runClient(node));
    }
  }

  private void runClient(SimulatedCoordinator node) {
    while (runsClients) {
      try {
        if (hasSingleWriter && !node.process.getAddress().equals(configuredList.getLast())) {
          oracle.readFreshSnapshot(node.service);
        } else {
          node.runRandomStatement();
        }
      } catch (WharfException e) {
        oracle.recordError(e);
      }
      node.process.sleep(loop.drawNanos(MILLISECONDS.toNanos(1), SECONDS.toNanos(2)));
    }
    clientProcesses.remove(node.process);
  }

  private boolean isStarting(SimulatedCoordinator node) {
    return node.process.isAlive()
        ? node.service == null
        : configuredList.contains(node.process.getAddress());
  }

  private SimulatedCoordinator drawNode() {
    return loop.drawElement(List.copyOf(nodes.values()));
  }
}
