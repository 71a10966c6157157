package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.SpoolOptions;
import io.wharf.error.SqlState;
import io.wharf.exec.spill.SpillFile;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.ShardAssignment;
import io.wharf.storage.file.FileVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seed's cluster, queries and faults. During the faults a query may fail, but never returns a
 * wrong row. After them the cluster converges, and every query succeeds.
 */
final class SchedulerScenario {
  private static final long FAULT_PHASE_NANOS = SECONDS.toNanos(10);
  private static final long MAX_FAULT_NANOS = SECONDS.toNanos(20);

  /** Longer than the absence after which a worker leaves the roster. */
  private static final long LONG_OUTAGE_NANOS = SECONDS.toNanos(320);

  private final EventLoop loop;
  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final List<FileVersion> files = new ArrayList<>();

  /** The first workers, except those that have drained or stayed down. */
  private final Set<NodeAddress> permanentWorkers;

  private final Set<Long> checkedRosterVersions = new HashSet<>();
  private final long initialRosterVersion;
  private long faultEndNanos;

  SchedulerScenario(EventLoop loop, SchedulerBug bug, int workerCount) {
    this.loop = loop;
    random = loop.getRandom();
    cluster = new SimulatedCluster(loop, bug, random.nextInt(1, 4), workerCount, workerCount % 4);
    cluster.hasWarmReplicas = loop.drawBoolean(0.8);
    permanentWorkers = new LinkedHashSet<>(cluster.workers.keySet());
    initialRosterVersion = drawCoordinator().membership.getRoster().version();
    long firstFileId = random.nextLong(1 << 20, 1 << 30);
    int maxSegmentCount = workerCount > 100 ? 2 : random.nextInt(1, 12);
    for (int index = 0; index < 3 * workerCount; index++) {
      files.add(
          SimulatedQuery.createFile(firstFileId + index, 1 + random.nextInt(maxSegmentCount)));
    }
  }

  /** Stages use relays from 33 tasks on. */
  static int drawWorkerCount(EventLoop loop) {
    return loop.drawBoolean(0.7)
        ? loop.getRandom().nextInt(3, 13)
        : loop.getRandom().nextInt(36, 64);
  }

  /** Makes tasks stream the client's rows, which the coordinators spool in {@code directory}. */
  SchedulerScenario withSpooledResults(Path directory) {
    cluster.spoolOptions =
        new SpoolOptions(
            loop.drawBoolean(0.8) ? Long.MAX_VALUE : 1L << random.nextInt(5, 10),
            1L << random.nextInt(4, 10),
            () -> new SpillFile(() -> directory, () -> SpillQuota.UNLIMITED));
    return this;
  }

  void run() {
    runFaultPhase();
    if (cluster.workers.size() < 16 && loop.drawBoolean(0.1)) {
      runLongOutage();
    }
    loop.runFor(SECONDS.toNanos(12));
    checkConvergence();
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators.values()) {
      coordinator.startQuery(
          drawQuery(),
          new Cancellation(Duration.ZERO),
          failure ->
              loop.checkInvariant(failure == null, "a query failed without a fault: %s", failure));
    }
    awaitQueries();
    loop.runFor(SECONDS.toNanos(6));
    cluster.workers.forEach((_, worker) -> checkNoAttempts(worker.process, worker.tasks));
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators.values()) {
      checkNoAttempts(coordinator.process, coordinator.tasks);
      for (Membership.Member member : coordinator.membership.getReachableMembers()) {
        int taskCount = coordinator.membership.findWorker(member.address()).getRunningTaskCount();
        loop.checkInvariant(
            taskCount == 0, "idle %s has a running task count of %d", member, taskCount);
      }
    }
  }

  private void runFaultPhase() {
    List<Double> probabilities = List.of(0.0, 0.0, 0.002, 0.02);
    cluster.network.setMessageFaults(
        loop.drawElement(probabilities) / 2, loop.drawElement(probabilities));
    cluster.taskFaultProbability = 2 * loop.drawElement(probabilities);
    faultEndNanos = loop.getNanos() + FAULT_PHASE_NANOS;
    int maxFaultCount = random.nextInt(4);
    for (int count = 0; count < 8; count++) {
      long delayNanos = random.nextLong(FAULT_PHASE_NANOS / 2);
      loop.schedule(delayNanos, this::startQuery);
      for (int faultCount = random.nextInt(maxFaultCount + 1); faultCount > 0; faultCount--) {
        loop.schedule(
            delayNanos + loop.drawNanos(MILLISECONDS.toNanos(2), FAULT_PHASE_NANOS / 2),
            this::injectFault);
      }
    }
    checkRostersRepeatedly();
    loop.runFor(FAULT_PHASE_NANOS);
    loop.runFor(faultEndNanos - loop.getNanos());
    cluster.network.setMessageFaults(0, 0);
    cluster.taskFaultProbability = 0;
    awaitQueries();
  }

  private void runLongOutage() {
    if (loop.drawBoolean(0.5)) {
      loop.countEvent("PermanentCrash");
      SimulatedProcess process = drawWorker().process;
      permanentWorkers.remove(process.getAddress());
      process.crash();
    } else {
      loop.countEvent("LongCoordinatorIsolation");
      NodeAddress isolated = drawCoordinator().process.getAddress();
      cluster.network.addPartition(
          (sender, receiver) -> sender.equals(isolated) || receiver.equals(isolated),
          LONG_OUTAGE_NANOS - SECONDS.toNanos(3));
      // Connections recover one by one.
      for (NodeAddress worker : cluster.workers.keySet()) {
        cluster.network.addPartition(
            (sender, receiver) -> sender.equals(isolated) && receiver.equals(worker),
            LONG_OUTAGE_NANOS - random.nextLong(SECONDS.toNanos(3)));
      }
    }
    loop.runFor(LONG_OUTAGE_NANOS);
  }

  private void injectFault() {
    long durationNanos = loop.drawNanos(MILLISECONDS.toNanos(20), MAX_FAULT_NANOS);
    faultEndNanos = Math.max(faultEndNanos, loop.getNanos() + durationNanos);
    SimulatedCluster.Worker worker = drawWorker();
    NodeAddress address = worker.process.getAddress();
    SimulatedProcess coordinator = drawCoordinator().process;
    if (!worker.process.isAlive() || !coordinator.isAlive()) {
      return;
    }
    Runnable restart =
        () -> {
          if (!cluster.workers.get(address).process.isAlive()) {
            cluster.startWorker(address);
          }
        };
    switch (random.nextInt(14)) {
      case 0, 1, 2 -> {
        loop.countEvent("WorkerCrash");
        worker.process.crash();
        loop.schedule(durationNanos, restart);
      }
      case 3, 4, 5 -> worker.pause(durationNanos);
      case 6 -> {
        loop.countEvent("Drain");
        permanentWorkers.remove(address);
        worker.drain(durationNanos);
        loop.schedule(durationNanos, restart);
      }
      case 7 -> cluster.addWorker();
      case 8 -> {
        worker.tasks.slowdown = random.nextInt(2, 30);
        loop.schedule(durationNanos, () -> worker.tasks.slowdown = 1);
      }
      case 9 -> {
        loop.countEvent("CoordinatorCrash");
        coordinator.crash();
        loop.schedule(durationNanos, () -> cluster.startCoordinator(coordinator.getAddress()));
      }
      case 10 -> coordinator.pause(durationNanos);
      case 11 -> cluster.network.addRandomPartition(coordinator.getAddress(), durationNanos);
      default -> cluster.network.addRandomPartition(address, durationNanos);
    }
  }

  private void startQuery() {
    SimulatedCluster.Coordinator coordinator = drawCoordinator();
    Cancellation cancellation = new Cancellation(Duration.ZERO);
    Set<SqlState> allowedStates = EnumSet.of(SqlState.IO_ERROR, SqlState.INSUFFICIENT_RESOURCES);
    if (loop.drawBoolean(0.1)) {
      allowedStates.add(SqlState.QUERY_CANCELED);
      loop.schedule(
          loop.drawNanos(MILLISECONDS.toNanos(1), SECONDS.toNanos(3)), cancellation::request);
    }
    coordinator.startQuery(
        drawQuery(),
        cancellation,
        failure -> {
          loop.countEvent(failure == null ? "QuerySucceeded" : failure.getSqlState().name());
          loop.checkInvariant(
              failure == null || allowedStates.contains(failure.getSqlState()),
              "unexpected error: %s",
              failure);
        });
  }

  private SimulatedQuery drawQuery() {
    int fileCount = loop.drawBoolean(0.5) ? files.size() : random.nextInt(files.size());
    int firstIndex = random.nextInt(files.size() - fileCount + 1);
    return new SimulatedQuery(
        PlanGenerator.createRandom(loop),
        files.subList(firstIndex, firstIndex + fileCount),
        loop.drawNanos(MICROSECONDS.toNanos(300), MILLISECONDS.toNanos(400)),
        loop.drawNanos(1000, SECONDS.toNanos(1) / files.size() / 4),
        1L << random.nextInt(8, 24),
        loop.drawBoolean(0.3));
  }

  private SimulatedCluster.Worker drawWorker() {
    return loop.drawElement(List.copyOf(cluster.workers.values()));
  }

  private SimulatedCluster.Coordinator drawCoordinator() {
    return loop.drawElement(List.copyOf(cluster.coordinators.values()));
  }

  private void awaitQueries() {
    loop.checkInvariant(
        loop.runUntil(cluster::isIdle, MINUTES.toNanos(15)), "a query does not end");
  }

  /** A restarted coordinator has a lower version until a worker gives it the current roster. */
  private void checkRostersRepeatedly() {
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators.values()) {
      Roster roster = coordinator.membership.getRoster();
      if (roster.version() >= initialRosterVersion && checkedRosterVersions.add(roster.version())) {
        Set<NodeAddress> missing = new LinkedHashSet<>(permanentWorkers);
        roster.listAddresses().forEach(missing::remove);
        loop.checkInvariant(
            missing.isEmpty(),
            "a live worker lost its shards on %s: %s",
            coordinator.process.getAddress(),
            missing);
      }
    }
    loop.schedule(MILLISECONDS.toNanos(50), this::checkRostersRepeatedly);
  }

  private void checkConvergence() {
    List<SimulatedCluster.Worker> liveWorkers =
        cluster.workers.values().stream().filter(worker -> worker.process.isAlive()).toList();
    Roster expected =
        new Roster(
            liveWorkers.getFirst().agent.getRoster().version(),
            liveWorkers.stream().map(worker -> worker.entry).toList());
    liveWorkers.forEach(worker -> checkRoster(worker.process, worker.agent.getRoster(), expected));
    ShardAssignment assignment = new ShardAssignment(expected.workers());
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators.values()) {
      checkRoster(coordinator.process, coordinator.membership.getRoster(), expected);
      loop.checkInvariant(
          coordinator.scheduler.getWorkerCount() == liveWorkers.size(),
          "%s suspects a live worker",
          coordinator.process.getAddress());
      coordinator
          .scheduler
          .groupByOwner(files)
          .forEach(
              (owner, ownedFiles) -> {
                for (FileVersion version : ownedFiles) {
                  NodeAddress primary =
                      assignment
                          .listHolders(ShardAssignment.getShard(version.file().id()))
                          .getFirst();
                  loop.checkInvariant(
                      owner.equals(primary), "a shard of %s stays on %s", primary, owner);
                }
              });
    }
  }

  private void checkRoster(SimulatedProcess process, Roster actual, Roster expected) {
    loop.checkInvariant(
        actual.equals(expected), "%s has %s; expected %s", process.getAddress(), actual, expected);
  }

  private void checkNoAttempts(SimulatedProcess process, SimulatedTaskService tasks) {
    loop.checkInvariant(
        !process.isAlive() || tasks.getAttemptCount() == 0,
        "%s holds attempts of ended statements",
        process.getAddress());
  }
}
