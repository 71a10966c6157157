package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.RunTaskGroup;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import io.wharf.rpc.ShardAssignment;
import io.wharf.storage.file.FileVersion;
import io.wharf.worker.TaskRelay;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends queries that scan three cached files on every worker, at random times and whether or not
 * earlier ones have ended. journal/simulation.md gives the sources of the costs.
 */
final class LoadScenario {
  /** The queries each second that keep all workers busy. */
  static final double CAPACITY = 240;

  private static final int FILES_PER_WORKER = 3;
  private static final long TASK_NANOS = MICROSECONDS.toNanos(3800);
  private static final long COORDINATOR_MESSAGE_NANOS = MICROSECONDS.toNanos(35);
  private static final long WORKER_MESSAGE_NANOS = MICROSECONDS.toNanos(100);
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(450);
  private static final double PAUSES_PER_WORKER_SECOND = 18.0 / 300 / 120;
  private static final int MAX_QUEUED_COUNT = 1000;

  /** A coordinator's admission queue. The product has 256 slots, and also has short slots. */
  record Admission(int slotCount, boolean admitsNewestFirst) {
    static final Admission DEFAULT = new Admission(256, false);
  }

  private record Sample(long arrivalNanos, long latencyNanos) {}

  final SimulatedCluster cluster;
  boolean usesTree = true;
  boolean usesHedges = true;
  Admission admission = Admission.DEFAULT;
  int rejectedCount;
  private final EventLoop loop;
  private SimulatedQuery query;
  private final List<Endpoint> endpoints;
  private final List<Sample> samples = new ArrayList<>();

  LoadScenario(EventLoop loop, int coordinatorCount, int workerCount) {
    this(loop, coordinatorCount, workerCount, 0, PlanGenerator.createGather(loop), 2000);
  }

  /** Each worker's task gives {@code taskOutputBytes} to the next stage of {@code plan}. */
  LoadScenario(
      EventLoop loop,
      int coordinatorCount,
      int workerCount,
      int zoneCount,
      PlanGenerator.Plan plan,
      int taskOutputBytes) {
    this.loop = loop;
    cluster =
        new SimulatedCluster(loop, SchedulerBug.NONE, coordinatorCount, workerCount, zoneCount);
    loop.runFor(SECONDS.toNanos(4));
    ShardAssignment assignment =
        new ShardAssignment(cluster.workers.values().stream().map(worker -> worker.entry).toList());
    List<FileVersion> files = new ArrayList<>();
    for (int fileId = 1; fileId <= FILES_PER_WORKER * workerCount; fileId++) {
      files.add(SimulatedQuery.createFile(fileId, 1));
      for (NodeAddress holder : assignment.listHolders(ShardAssignment.getShard(fileId))) {
        cluster.workers.get(holder).tasks.cacheFile(fileId);
      }
    }
    query =
        new SimulatedQuery(
            plan,
            files,
            TASK_NANOS / FILES_PER_WORKER,
            300,
            taskOutputBytes / FILES_PER_WORKER,
            false);
    for (SimulatedCluster.Worker worker : cluster.workers.values()) {
      worker.tasks.slowdown = loop.getRandom().nextDouble(0.75, 1.5);
      worker.process.getTransport().setNanosPerMessage(WORKER_MESSAGE_NANOS);
    }
    endpoints = cluster.coordinators.values().stream().map(Endpoint::new).toList();
  }

  /**
   * Draws the full garbage collections of the next minute at once, so that all variants of a seed
   * have the same.
   */
  void schedulePauses() {
    List<SimulatedCluster.Worker> workers = List.copyOf(cluster.workers.values());
    for (int count = 0;
        count < Math.round(60 * PAUSES_PER_WORKER_SECOND * workers.size());
        count++) {
      SimulatedCluster.Worker worker = loop.drawElement(workers);
      loop.schedule(loop.getRandom().nextLong(MINUTES.toNanos(1)), () -> worker.pause(PAUSE_NANOS));
    }
  }

  /**
   * Draws the times at which hosts deschedule the workers' machines, as traces of 300 shared
   * machines showed them: for 25 ms on average, and for up to a third of the time.
   */
  void scheduleDescheduling(int durationSeconds) {
    for (SimulatedCluster.Worker worker : cluster.workers.values()) {
      double pausesPerSecond = loop.getRandom().nextDouble(1, 13);
      for (long nanos = drawIntervalNanos(pausesPerSecond);
          nanos < SECONDS.toNanos(durationSeconds);
          nanos += drawIntervalNanos(pausesPerSecond)) {
        long pauseNanos = drawIntervalNanos(40);
        loop.schedule(nanos, () -> worker.pause(pauseNanos));
      }
    }
  }

  /** Gives the files so few rows that a shuffle on many workers has two levels. */
  void shrinkFiles() {
    query =
        new SimulatedQuery(
            query.plan(),
            query.files().stream()
                .map(version -> SimulatedQuery.createFileWithRows(version.file().id(), 10_000))
                .toList(),
            query.nanosPerSegment(),
            query.nanosPerRow(),
            query.bytesPerRow(),
            query.isSkewed());
  }

  void runQueries(double queriesPerSecond, int durationSeconds) {
    long durationNanos = SECONDS.toNanos(durationSeconds);
    for (long nanos = 0; nanos < durationNanos; nanos += drawIntervalNanos(queriesPerSecond)) {
      loop.schedule(nanos, loop.drawElement(endpoints)::submitQuery);
    }
    loop.runFor(durationNanos);
  }

  void awaitQueries() {
    assertThat(loop.runUntil(cluster::isIdle, MINUTES.toNanos(5))).as("all queries end").isTrue();
  }

  /** Returns a latency percentile of the queries that arrived in [startNanos, endNanos). */
  double getLatencyMillis(double fraction, long startNanos, long endNanos) {
    long[] latencies =
        samples.stream()
            .filter(
                sample -> sample.arrivalNanos() >= startNanos && sample.arrivalNanos() < endNanos)
            .mapToLong(Sample::latencyNanos)
            .sorted()
            .toArray();
    return latencies[(int) (fraction * (latencies.length - 1))] / 1e6;
  }

  double getLatencyMillis(double fraction) {
    return getLatencyMillis(fraction, 0, Long.MAX_VALUE);
  }

  /** Returns the scanned segments as a multiple of those that the queries needed. */
  double getWorkAmplification() {
    return (double) cluster.scannedSegmentCount / samples.size() / query.files().size();
  }

  private long drawIntervalNanos(double eventsPerSecond) {
    return (long) (1e9 / eventsPerSecond * loop.getRandom().nextExponential());
  }

  /** One coordinator, with its admission queue and the calls that turn features off. */
  private final class Endpoint {
    private final SimulatedCluster.Coordinator coordinator;
    private final Deque<Long> queuedArrivalNanos = new ArrayDeque<>();

    /** Without the tree, the coordinator is the relay of every group. */
    private final TaskRelay localRelay;

    Endpoint(SimulatedCluster.Coordinator coordinator) {
      this.coordinator = coordinator;
      SimulatedTransport transport = coordinator.process.getTransport();
      localRelay = new TaskRelay(transport, coordinator.process, (_, _) -> null);
      transport.setNanosPerMessage(COORDINATOR_MESSAGE_NANOS);
      transport.setInterceptor(this::interceptCall);
    }

    void submitQuery() {
      if (queuedArrivalNanos.size() == MAX_QUEUED_COUNT) {
        rejectedCount++;
        return;
      }
      queuedArrivalNanos.add(loop.getNanos());
      admitQuery();
    }

    private void admitQuery() {
      if (queuedArrivalNanos.isEmpty() || coordinator.runningQueryCount == admission.slotCount()) {
        return;
      }
      long arrivalNanos =
          admission.admitsNewestFirst()
              ? queuedArrivalNanos.removeLast()
              : queuedArrivalNanos.removeFirst();
      coordinator.startQuery(
          query,
          new Cancellation(Duration.ZERO),
          failure -> {
            loop.checkInvariant(failure == null, "a query failed: %s", failure);
            samples.add(new Sample(arrivalNanos, loop.getNanos() - arrivalNanos));
            admitQuery();
          });
    }

    private CompletableFuture<?> interceptCall(
        NodeAddress target, Request<?> request, Function<Request<?>, CompletableFuture<?>> sender) {
      return switch (request) {
        case RunTaskGroup group when !usesTree -> localRelay.runGroup(group);
        case RunTaskGroup.AwaitTask awaited when !usesTree -> localRelay.awaitTask(awaited);
        // No attempt fails here, so each one after the first of every task is a hedge.
        case RunTask task when !usesHedges && task.attemptNumber() >= task.taskCount() ->
            CompletableFuture.failedFuture(new WharfException(SqlState.IO_ERROR, "hedging is off"));
        default -> coordinator.recordRelease(target, request, sender);
      };
    }
  }
}
