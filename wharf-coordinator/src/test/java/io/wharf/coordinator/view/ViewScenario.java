package io.wharf.coordinator.view;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.SimulatedCommits;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.ViewDefinition;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's coordinators, clients and faults. */
final class ViewScenario {
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_FAULT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int CLIENTS_PER_COORDINATOR = 3;
  private static final Set<SqlState> ALLOWED_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW,
          // A joining coordinator refuses writes while all previous ones are down.
          SqlState.READ_ONLY_SQL_TRANSACTION,
          SqlState.IO_ERROR);

  private final EventLoop loop;
  private final ViewBug bug;
  private final SimulatedNetwork network;
  private final ObjectStore store = new MemoryObjectStore();
  private final List<NodeAddress> addresses;
  private final Map<NodeAddress, SimulatedProcess> processes = new HashMap<>();
  private final double faultProbability;
  private final SimulatedTables tables;
  private final Map<SimulatedProcess, SimulatedViewNode> nodes = new LinkedHashMap<>();
  private boolean hasTables;
  private boolean runsClients = true;

  ViewScenario(EventLoop loop, ViewBug bug) {
    this.loop = loop;
    this.bug = bug;
    this.tables = new SimulatedTables(loop);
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
    for (int count = loop.getRandom().nextInt(12); count > 0; count--) {
      loop.schedule(loop.getRandom().nextLong(DURATION_NANOS), this::injectFault);
    }
    loop.runFor(DURATION_NANOS);
    runsClients = false;
    network.setMessageFaults(0, 0);
    loop.runFor(DURATION_NANOS);
    nodes.keySet().removeIf(process -> !process.isAlive());
    nodes.values().forEach(SimulatedViewNode::checkHeapLimit);
    nodes.values().forEach(SimulatedViewNode::checkPurgedValues);
    nodes.forEach((process, node) -> process.execute(node::auditChains));
    loop.runFor(DURATION_NANOS);
    try {
      checkStoredValues();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkStoredValues() throws IOException {
    for (Map.Entry<SegmentStore.Chain, List<Integer>> chain :
        SegmentStore.listChains(store).entrySet()) {
      ViewMessages.StoredSegment base = SegmentStore.readObject(store, chain.getKey(), 0);
      for (int index : base == null ? List.<Integer>of() : chain.getValue()) {
        for (ViewMessages.PartitionStates states :
            SegmentStore.readObject(store, chain.getKey(), index).partitions()) {
          Stream.of(states.removed(), states.added())
              .filter(Objects::nonNull)
              .forEach(
                  encoded -> tables.checkPurgedValues("the store", base.shape(), encoded.decode()));
        }
      }
    }
  }

  private void deleteRandomSegment() {
    try {
      List<ObjectStore.ObjectInfo> objects = store.list(SegmentStore.PREFIX);
      if (!objects.isEmpty()) {
        store.delete(loop.drawElement(objects).name());
        loop.countEvent("DeletedSegment");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restartNode(NodeAddress address, long downtimeNanos) {
    if (processes.get(address).isAlive()) {
      loop.countEvent("Crash");
      processes.get(address).crash();
      loop.schedule(downtimeNanos, () -> startNode(address));
    }
  }

  private double drawProbability() {
    return loop.drawElement(List.of(0.0, 0.01, 0.05));
  }

  private void injectFault() {
    NodeAddress address = loop.drawElement(addresses);
    SimulatedProcess process = processes.get(address);
    long durationNanos = loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(100), MAX_FAULT_NANOS);
    switch (loop.getRandom().nextInt(5)) {
      case 0 -> restartNode(address, durationNanos);
      case 1 -> addresses.forEach(other -> restartNode(other, durationNanos));
      case 2 -> deleteRandomSegment();
      case 3 -> process.pause(durationNanos);
      default -> network.addRandomPartition(address, durationNanos);
    }
  }

  private void startNode(NodeAddress address) {
    SimulatedProcess process = network.startProcess(address);
    processes.put(address, process);
    process.execute(
        () -> {
          CommitService commits = SimulatedCommits.startService(loop, process, store, addresses);
          SimulatedViewNode node =
              new SimulatedViewNode(loop, process, commits, store, tables, bug, faultProbability);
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
    List<Change> changes =
        new ArrayList<>(
            List.of(
                new Change.CreateTable(SimulatedTables.EVENTS),
                new Change.CreateTable(SimulatedTables.KINDS),
                tables.loadEvents(),
                tables.insertKinds()));
    for (String name : SimulatedAggregation.VIEW_NAMES) {
      if (loop.drawBoolean(0.5)) {
        changes.add(
            new Change.CreateView(
                new ViewDefinition(
                    "public",
                    name,
                    List.of(),
                    name,
                    List.of(),
                    ViewDefinition.CURRENT_DIALECT_VERSION,
                    ZoneOffset.UTC)));
      }
    }
    commits.commit(
        CommitRequest.of(
            commits.getLastKnownSnapshot().getSequence(),
            "CREATE TABLE",
            changes.toArray(Change[]::new)),
        Duration.ZERO);
    hasTables = true;
  }

  private void runClient(SimulatedProcess process, SimulatedViewNode node) {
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
