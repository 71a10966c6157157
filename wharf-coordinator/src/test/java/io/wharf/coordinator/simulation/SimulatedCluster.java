package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.scheduler.SpoolOptions;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.StatementContext;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Membership;
import io.wharf.rpc.MembershipAgent;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.rpc.Roster;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.text.DateOrder;
import io.wharf.worker.LocalInputs;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Coordinators and workers that run the production scheduler, membership and relays. */
final class SimulatedCluster {
  private static final EvaluationContext EVALUATION =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 0);

  private record Statement(SimulatedQuery query, SimulatedProcess coordinator) {}

  private record Release(NodeAddress node, AttemptId attemptId) {}

  final EventLoop loop;
  final SchedulerBug bug;
  final SimulatedNetwork network;

  /** The last process at each address, which may have crashed. */
  final Map<NodeAddress, Coordinator> coordinators = new LinkedHashMap<>();

  final Map<NodeAddress, Worker> workers = new LinkedHashMap<>();

  /** The probability that an attempt fails, and that it stalls. Merges fail ten times as often. */
  double taskFaultProbability;

  boolean hasWarmReplicas = true;

  /** While true, no worker completes the copies that a new roster needs. */
  boolean isReplicationPaused;

  /** Null if a task returns all of the client's rows in its reply. */
  SpoolOptions spoolOptions;

  long scannedSegmentCount;
  private final Map<UUID, Statement> statements = new HashMap<>();
  private final Set<Release> sentReleases = new HashSet<>();

  private final int zoneCount;

  /** Starts the nodes, and runs until all know each other. */
  SimulatedCluster(EventLoop loop, SchedulerBug bug, int coordinatorCount, int workerCount) {
    this(loop, bug, coordinatorCount, workerCount, 0);
  }

  /** The workers declare no zone if {@code zoneCount} is 0. */
  SimulatedCluster(
      EventLoop loop, SchedulerBug bug, int coordinatorCount, int workerCount, int zoneCount) {
    this.zoneCount = zoneCount;
    this.loop = loop;
    this.bug = bug;
    this.network = new SimulatedNetwork(loop);
    for (int index = 0; index < coordinatorCount; index++) {
      startCoordinator(new NodeAddress("coordinator", index));
    }
    while (workers.size() < workerCount) {
      addWorker();
    }
    loop.runFor(SECONDS.toNanos(3));
  }

  void startCoordinator(NodeAddress address) {
    coordinators.put(address, new Coordinator(network.startProcess(address)));
  }

  void startWorker(NodeAddress address) {
    workers.put(address, new Worker(network.startProcess(address)));
  }

  private String getZone(NodeAddress worker) {
    return zoneCount == 0 ? "" : "zone-" + worker.port() % zoneCount;
  }

  void addWorker() {
    startWorker(new NodeAddress("worker", workers.size()));
  }

  SimulatedQuery getQuery(UUID statementId) {
    return statements.get(statementId).query();
  }

  boolean isIdle() {
    for (Coordinator coordinator : coordinators.values()) {
      if (coordinator.process.isAlive() && coordinator.runningQueryCount > 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * An attempt may outlive its statement only if its release was lost or its coordinator crashed.
   */
  void checkReleaseSent(NodeAddress node, AttemptId attemptId) {
    loop.countEvent("AttemptExpired");
    loop.checkInvariant(
        sentReleases.contains(new Release(node, attemptId))
            || !statements.get(attemptId.statementId()).coordinator().isAlive(),
        "attempt %s on %s was never released",
        attemptId,
        node);
  }

  final class Coordinator {
    final SimulatedProcess process;
    final Membership membership;
    final Scheduler scheduler;
    final SimulatedTaskService tasks;
    int runningQueryCount;
    int maxLocalTaskCount;
    private int localTaskCount;

    Coordinator(SimulatedProcess process) {
      this.process = process;
      tasks = new SimulatedTaskService(SimulatedCluster.this, process);
      membership = new Membership(process.getTransport(), process);
      scheduler =
          new Scheduler(
              process.getTransport(),
              process,
              process,
              membership,
              new MemoryObjectStore(),
              (task, _) -> runLocalTask(task));
      process.getTransport().setInterceptor(this::recordRelease);
    }

    /** Runs {@code query} and checks its result. {@code onEnd} gets the error, or null. */
    void startQuery(
        SimulatedQuery query, Cancellation cancellation, Consumer<WharfException> onEnd) {
      UUID id = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
      statements.put(id, new Statement(query, process));
      StatementContext context =
          new StatementContext(
              id,
              process.getAddress(),
              EVALUATION,
              0,
              0,
              Priority.INTERACTIVE,
              false,
              false,
              false,
              "user",
              null,
              Long.MAX_VALUE,
              Long.MAX_VALUE,
              0,
              null);
      PlanInputs inputs = PlanInputs.ofFiles((_, _) -> query.files(), LocalInputs.NONE, null);
      runningQueryCount++;
      process.execute(
          () -> {
            WharfException failure = null;
            try (Execution execution =
                scheduler.execute(query.plan().fragments(), inputs, context, cancellation)) {
              ResultCursor cursor =
                  spoolOptions == null
                      ? execution.openCursor()
                      : execution.openSpoolingCursor(() -> spoolOptions);
              long writtenVersionSum = execution.sumRowCounts(_ -> true);
              List<Row> rows = Row.decodePages(readPages(cursor));
              query.checkResult(loop, rows);
              loop.checkInvariant(
                  writtenVersionSum == 0 || writtenVersionSum == Row.sumScanVersions(rows),
                  "the writers and the client have the rows of different attempts");
            } catch (WharfException e) {
              failure = e;
            }
            runningQueryCount--;
            onEnd.accept(failure);
          });
    }

    /** The client sometimes stops reading, so that faults also meet an idle cursor. */
    private List<byte[]> readPages(ResultCursor cursor) {
      List<byte[]> pages = new ArrayList<>();
      for (byte[] page = cursor.nextPage(); page != null; page = cursor.nextPage()) {
        pages.add(page);
        if (spoolOptions != null && loop.drawBoolean(0.05)) {
          process.sleep(loop.drawNanos(1000, SECONDS.toNanos(2)));
        }
      }
      return pages;
    }

    CompletableFuture<?> recordRelease(
        NodeAddress target, Request<?> request, Function<Request<?>, CompletableFuture<?>> sender) {
      if (request instanceof ReleaseAttempts release) {
        if (bug == SchedulerBug.NO_RELEASE) {
          return CompletableFuture.completedFuture(Acknowledgement.INSTANCE);
        }
        release.attempts().forEach(id -> sentReleases.add(new Release(target, id)));
      }
      return sender.apply(request);
    }

    private TaskReply runLocalTask(RunTask task) {
      CompletableFuture<TaskReply> reply = tasks.runTask(task);
      maxLocalTaskCount = Math.max(maxLocalTaskCount, ++localTaskCount);
      process.waitUntil(reply::isDone, Long.MAX_VALUE);
      localTaskCount--;
      return reply.join();
    }
  }

  final class Worker {
    final SimulatedProcess process;
    final Roster.Entry entry;
    final MembershipAgent agent;
    final SimulatedTaskService tasks;
    private boolean isDraining;
    private long replicatedVersion;

    Worker(SimulatedProcess process) {
      this.process = process;
      entry =
          new Roster.Entry(
              process.getAddress(), loop.getRandom().nextLong(), getZone(process.getAddress()));
      tasks = new SimulatedTaskService(SimulatedCluster.this, process);
      agent =
          new MembershipAgent(
              process.getTransport(),
              List.copyOf(coordinators.keySet()),
              entry.incarnation(),
              entry.zone());
      agent.start(
          process,
          1,
          0,
          () -> isDraining,
          _ -> new Membership.Replication(replicatedVersion, hasWarmReplicas));
      process.repeat(
          Duration.ofSeconds(1),
          () -> {
            if (!isReplicationPaused) {
              replicatedVersion = agent.getRoster().version();
            }
            if (tasks.refusesAttempts && tasks.getAttemptCount() == 0) {
              process.crash();
            }
            return true;
          });
    }

    /** Like {@link io.wharf.worker.Worker#drain}, and then exits. */
    void drain(long timeoutNanos) {
      isDraining = true;
      process.schedule(Duration.ofSeconds(1), () -> tasks.refusesAttempts = true);
      loop.schedule(timeoutNanos, process::crash);
    }

    void pause(long durationNanos) {
      process.pause(durationNanos);
      isDraining |= bug == SchedulerBug.EVICTION_AFTER_PAUSE;
    }
  }

  Coordinator getFirstCoordinator() {
    return coordinators.values().iterator().next();
  }
}
