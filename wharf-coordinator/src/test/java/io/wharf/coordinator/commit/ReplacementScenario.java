package io.wharf.coordinator.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedNetwork;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.FetchLogTail;
import io.wharf.protocol.commit.CommitMessages.GetLogSequence;
import io.wharf.protocol.commit.CommitMessages.LogReport;
import io.wharf.protocol.commit.CommitMessages.LogTail;
import io.wharf.protocol.commit.CommitMessages.PushLogEntry;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogAudit;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One seed's replacements of coordinators: second processes at an address, two networks that share
 * only the store, lost disks, logged stops and declarations, beside pauses, store outages and late
 * writes. At the end all processes are lost, and one declaration lets a new one commit.
 */
final class ReplacementScenario {
  private static final int FAULT_COUNT = 24;
  private static final int MAX_RUNNING_COUNT = 6;
  private static final List<NodeAddress> ADDRESSES =
      IntStream.range(0, 3).mapToObj(port -> new NodeAddress("coordinator", port)).toList();

  private final EventLoop loop;
  private final ReplacementBug bug;
  private final CommitOracle oracle;
  private final List<SimulatedNetwork> networks;
  private final Environment environment;

  /** The first content of each slot, for the oracle. */
  private final ObjectStore completeLog = new MemoryObjectStore();

  /** Indexed by PID. */
  private final List<SimulatedCoordinator> nodes = new ArrayList<>();

  private List<NodeAddress> configuredList = ADDRESSES.subList(0, 2);
  private double faultProbability;
  private double probeOnlyProbability;
  private boolean runsClients;
  private boolean freesSlots;
  private boolean hasQuietPeriods;

  ReplacementScenario(EventLoop loop, ReplacementBug bug, boolean isRemote) {
    this.loop = loop;
    this.bug = bug;
    oracle = new CommitOracle(loop);
    networks = List.of(new SimulatedNetwork(loop), new SimulatedNetwork(loop));
    environment =
        Environment.createSteady(
            new ForwardingObjectStore(new MemoryObjectStore(isRemote)) {
              @Override
              public boolean putIfAbsent(String name, byte[] content) throws IOException {
                boolean isCreated = super.putIfAbsent(name, content);
                if (isCreated
                    && name.matches(SlotNames.PREFIX + ".*\\d")
                    && !completeLog.putIfAbsent(name, content)) {
                  loop.countEvent("WriteToFreedSlot");
                }
                return isCreated;
              }
            },
            loop.getRandom(),
            () -> loop.getNanos() / 1_000_000,
            Runnable::run);
  }

  /** Also expires the whole log and frees its slots, again and again. */
  void runWithFreedSlots() {
    freesSlots = true;
    hasQuietPeriods = true;
    run();
  }

  /** Starts with enough coordinators for the removal of a lost one. */
  void runWithThreeCoordinators() {
    configuredList = ADDRESSES;
    hasQuietPeriods = true;
    run();
  }

  void run() {
    configuredList.forEach(address -> startNode(networks.getFirst(), address, false));
    loop.runFor(SECONDS.toNanos(3));
    nodes
        .getFirst()
        .runToCompletion(
            node ->
                node.service.commit(
                    CommitRequest.of(0, "CREATE TABLE", new Change.CreateTable(TestCluster.TABLE)),
                    Duration.ZERO));
    faultProbability = loop.drawElement(List.of(0.0, 0.0, 0.03));
    probeOnlyProbability = loop.drawElement(List.of(0.0, 0.0, 0.3));
    networks.forEach(network -> network.setMessageFaults(faultProbability, faultProbability));
    runsClients = true;
    for (int count = 0; count < FAULT_COUNT; count++) {
      injectFault();
      if (hasQuietPeriods && count % 3 == 2) {
        // Otherwise some fault nearly always prevents an eviction, and keeps the slots.
        if (freesSlots) {
          declareAllExitedStopped();
        }
        loop.runFor(SECONDS.toNanos(7));
      }
      loop.runFor(loop.drawNanos(MILLISECONDS.toNanos(10), SECONDS.toNanos(3)));
    }

    runsClients = false;
    faultProbability = 0;
    listRunningNodes().forEach(node -> node.process.crash());
    loop.runFor(SECONDS.toNanos(10));
    startNode(new SimulatedNetwork(loop), configuredList.getFirst(), false);
    loop.runFor(SECONDS.toNanos(5));
    if (hasQuietPeriods) {
      // The log is long, and a simulated process reads one entry at a time.
      assertThat(loop.runUntil(() -> nodes.getLast().service != null, SECONDS.toNanos(120)))
          .isTrue();
    }
    declareExitedWitnessStopped();
    nodes
        .getLast()
        .runToCompletion(node -> node.write(node.service.begin(false), 0, true, Duration.ZERO));
    try {
      CommitLog log =
          CommitLog.open(
              Environment.createSteady(completeLog, loop.getRandom(), () -> 0, Runnable::run),
              CommitLog.DEFAULT_HISTORY_BYTES);
      List<CommitRecord> commits = log.readCommits(0, log.getLatest().getSequence());
      oracle.checkLog(commits);
      countEvictions(commits);
      assertThat(LogAudit.findCorruption(environment)).isEmpty();
      if (environment.store().get(SlotNames.of(log.getLatest()).getName(1)) == null) {
        loop.countEvent("FreedSlot");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts the transitions that only remove a witness. */
  private void countEvictions(List<CommitRecord> commits) {
    Coordinators view = Coordinators.NONE;
    for (Change change : commits.stream().flatMap(commit -> commit.changes().stream()).toList()) {
      if (change instanceof Change.SetCoordinators(Coordinators next)
          && next.version() == view.version() + 1) {
        if (view.incarnations().containsAll(next.incarnations())
            && next.listWitnesses().size() < view.listWitnesses().size()) {
          loop.countEvent("Eviction");
        }
        view = next;
      }
    }
  }

  private void injectFault() {
    List<SimulatedCoordinator> running = listRunningNodes();
    if (running.isEmpty() || (running.size() < MAX_RUNNING_COUNT && loop.drawBoolean(0.35))) {
      startReplacement(running);
      if (freesSlots && loop.drawBoolean(0.5)) {
        // The floor does not wait for a process that has read the log, but has not joined.
        loop.runFor(loop.drawNanos(MILLISECONDS.toNanos(50), SECONDS.toNanos(1)));
        nodes.getLast().process.pause(loop.drawNanos(SECONDS.toNanos(3), SECONDS.toNanos(10)));
      }
      return;
    }
    SimulatedCoordinator node = loop.drawElement(running);
    long durationNanos = loop.drawNanos(SECONDS.toNanos(1), SECONDS.toNanos(15));
    long endNanos = loop.getNanos() + durationNanos;
    switch (loop.getRandom().nextInt(8)) {
      case 0 -> {
        node.process.crash();
        if (configuredList.contains(node.process.getAddress()) && loop.drawBoolean(0.5)) {
          replaceInBothNetworks(node.process.getAddress(), endNanos);
        }
      }
      case 1 -> {
        // The process keeps running, as one that is paused before its exit does.
        if (node.service != null) {
          loop.countEvent("LoggedStop");
          node.process.execute(node.service::logStop);
        }
      }
      case 2 -> node.process.pause(durationNanos);
      case 3 -> networks.getFirst().addRandomPartition(node.process.getAddress(), durationNanos);
      case 4 -> declareExitedWitnessStopped();
      default -> running.forEach(other -> other.store.outageEndNanos = endNanos);
    }
  }

  private void startReplacement(List<SimulatedCoordinator> running) {
    NodeAddress address = loop.drawElement(ADDRESSES);
    if (!configuredList.contains(address) || loop.drawBoolean(0.2)) {
      configuredList =
          ADDRESSES.stream()
              .filter(other -> other.equals(address) || loop.drawBoolean(0.7))
              .toList();
    }
    if (running.stream().anyMatch(node -> node.process.getAddress().equals(address))) {
      loop.countEvent("DuplicateAddress");
    }
    startNode(networks.get(loop.drawBoolean(0.25) ? 1 : 0), address, loop.drawBoolean(0.5));
    long endNanos = loop.getNanos() + loop.drawNanos(SECONDS.toNanos(3), SECONDS.toNanos(15));
    if (loop.drawBoolean(0.3)) {
      // It answers at its address, but cannot log its join.
      nodes.getLast().store.diskFullEndNanos = endNanos;
    } else if (loop.drawBoolean(0.5)) {
      // The others can learn of the join only from messages.
      running.forEach(other -> other.store.outageEndNanos = endNanos);
    }
  }

  /** One successor answers the peers but cannot join. The other has the proof and the store. */
  private void replaceInBothNetworks(NodeAddress address, long endNanos) {
    startNode(networks.getFirst(), address, false);
    nodes.getLast().store.diskFullEndNanos = endNanos;
    loop.runFor(SECONDS.toNanos(1));
    listRunningNodes().forEach(node -> node.store.outageEndNanos = endNanos);
    startNode(networks.getLast(), address, true);
  }

  private List<SimulatedCoordinator> listRunningNodes() {
    return nodes.stream().filter(node -> node.process.isAlive()).toList();
  }

  private void declareAllExitedStopped() {
    StoreCalls.run(
        () -> {
          CommitLog log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
          for (Incarnation other : log.getLatest().getCoordinators().listUnstopped()) {
            if (!nodes.get(Math.toIntExact(other.process().pid())).process.isAlive()) {
              StopDeclaration.declareStopped(environment, other.id());
            }
          }
        });
  }

  private void declareExitedWitnessStopped() {
    try {
      CommitLog log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
      for (Incarnation witness : log.getLatest().getCoordinators().listWitnesses()) {
        if (!nodes.get(Math.toIntExact(witness.process().pid())).process.isAlive()) {
          loop.countEvent("Declaration");
          StopDeclaration.declareStopped(environment, witness.id());
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startNode(SimulatedNetwork network, NodeAddress address, boolean detectsExits) {
    SimulatedCoordinator node =
        new SimulatedCoordinator(
            loop,
            network.startProcess(address),
            createStoreWithBug(nodes.size()),
            oracle,
            CommitBug.NONE,
            () -> faultProbability);
    // Without pushes, peers that do not probe the store know only what they ask for.
    boolean losesPushes = environment.store().isRemote() && loop.drawBoolean(0.5);
    node.process
        .getTransport()
        .setInterceptor(
            (target, request, sender) ->
                losesPushes && request instanceof PushLogEntry
                    ? new CompletableFuture<>()
                    : sendWithBug(node, target, request, sender));
    ExitDetector exitDetector =
        new SimulatedExitDetector(
            nodes.size(),
            pid ->
                (detectsExits && !nodes.get(pid).process.isAlive())
                    || (bug == ReplacementBug.FALSE_EXIT_PROOF
                        && nodes.get(pid).process.getAddress().equals(address)));
    nodes.add(node);
    List<NodeAddress> list = configuredList;
    JoinOptions options = new JoinOptions(false, loop.drawBoolean(probeOnlyProbability));
    node.process.execute(
        () -> {
          try {
            node.start(list, options, exitDetector);
          } catch (WharfException e) {
            oracle.recordError(e);
            loop.schedule(0, node.process::crash);
            return;
          }
          node.process.execute(() -> runClient(node, () -> oracle.readFreshSnapshot(node.service)));
          if (freesSlots) {
            node.process.execute(() -> runClient(node, () -> freeSlots(node)));
          }
          runClient(node, node::runRandomStatement);
        });
  }

  private void freeSlots(SimulatedCoordinator node) {
    if (!node.service.isCommitter()) {
      return;
    }
    LogMaintenance maintenance = node.service.getMaintenance();
    long sequence =
        maintenance
            .collectGarbage(OptionalLong.empty(), Duration.ZERO, false)
            .watermark()
            .snapshotSequence();
    if (bug == ReplacementBug.FLOOR_WITHOUT_WAIT) {
      StoreCalls.run(
          () ->
              CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES)
                  .getLogStore()
                  .getSlots()
                  .freeSlots(sequence));
    } else {
      maintenance.freeSlots(0);
    }
  }

  /** Hides the floor from a process until its start has ended. */
  private ObjectStore createStoreWithBug(int pid) {
    return new ForwardingObjectStore(environment.store()) {
      @Override
      public byte[] get(String name) throws IOException {
        return bug == ReplacementBug.START_WITHOUT_FLOOR
                && name.endsWith("/floor")
                && nodes.get(pid).service == null
            ? null
            : super.get(name);
      }
    };
  }

  private void runClient(SimulatedCoordinator node, Runnable statement) {
    while (node.process.isAlive()) {
      try {
        if (runsClients) {
          statement.run();
        }
      } catch (WharfException e) {
        if (!freesSlots || e.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
          oracle.recordError(e);
        }
      }
      node.process.sleep(loop.drawNanos(MILLISECONDS.toNanos(5), SECONDS.toNanos(1)));
    }
  }

  private CompletableFuture<?> sendWithBug(
      SimulatedCoordinator node,
      NodeAddress target,
      Request<?> request,
      Function<Request<?>, CompletableFuture<?>> sender) {
    return switch (request) {
      case GetLogSequence _ when bug == ReplacementBug.REPORT_BY_ADDRESS ->
          sender
              .apply(request)
              .thenApply(LogReport.class::cast)
              .thenApply(report -> new LogReport(findListedId(node, target), report.sequence()));
      case FetchLogTail _ when bug == ReplacementBug.WITNESS_BY_ADDRESS && node.service != null ->
          sender
              .apply(request)
              .thenApply(LogTail.class::cast)
              .thenApply(
                  tail ->
                      new LogTail(
                          findListedId(node, target),
                          tail.sequence(),
                          tail.entries(),
                          tail.health()));
      case FetchLogTail(long sequence, boolean probesStore)
          when bug == ReplacementBug.WITNESS_WITHOUT_ENTRY && probesStore && node.service == null ->
          sender
              .apply(new FetchLogTail(sequence, false))
              .thenApply(LogTail.class::cast)
              .thenApply(
                  tail -> new LogTail(tail.incarnationId(), sequence, List.of(), tail.health()));
      default -> sender.apply(request);
    };
  }

  private static UUID findListedId(SimulatedCoordinator node, NodeAddress address) {
    return node.service.getLastKnownSnapshot().getCoordinators().listWitnesses().stream()
        .filter(witness -> witness.address().equals(address.toString()))
        .map(Incarnation::id)
        .findFirst()
        .orElse(new UUID(0, 0));
  }
}
