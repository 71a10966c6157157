package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.RunTask;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Roster;
import io.wharf.storage.file.FileVersion;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single faults, in simulated time. */
class SchedulerRecoveryTest {
  private final EventLoop loop = new EventLoop(0);

  @Test
  void stageWhoseFewTasksAreAllSlowIsNotHedged() {
    loop.runScenario(
        () -> {
          LoadScenario scenario = new LoadScenario(loop, 1, 3);
          scenario.cluster.workers.values().forEach(worker -> worker.tasks.slowdown = 2);
          scenario.runQueries(5, 3);
          scenario.awaitQueries();
          scenario.cluster.workers.values().forEach(worker -> worker.tasks.slowdown = 10);
          scenario.runQueries(2, 2);
          scenario.awaitQueries();

          assertThat(scenario.getWorkAmplification()).isBetween(0.99, 1.01);
        });
  }

  @Test
  void hedgesHidePausedWorker() {
    loop.runScenario(
        () -> {
          LoadScenario scenario = new LoadScenario(loop, 1, 50);
          loop.drawElement(List.copyOf(scenario.cluster.workers.values()))
              .pause(MILLISECONDS.toNanos(900));

          scenario.runQueries(10, 1);
          scenario.awaitQueries();

          assertThat(scenario.getLatencyMillis(1)).isLessThan(150);
          assertThat(loop.getEventCounts()).doesNotContainKey("StoreRead");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 40})
  void overloadCreatesLittleWorkAndMovesNoShard(int workerCount) {
    loop.runScenario(
        () -> {
          LoadScenario scenario = new LoadScenario(loop, 1, workerCount);
          Membership membership = scenario.cluster.getFirstCoordinator().membership;
          Roster roster = membership.getRoster();
          scenario.runQueries(40, 1);

          scenario.runQueries(3 * LoadScenario.CAPACITY, 1);
          scenario.awaitQueries();

          assertThat(scenario.getWorkAmplification()).isBetween(1.0, 1.08);
          assertThat(membership.getRoster()).isEqualTo(roster);
        });
  }

  @Test
  void hedgesLoneTaskThatStallsOnResponsiveWorker() {
    loop.runScenario(
        () -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, 3);
          loop.runFor(MILLISECONDS.toNanos(4000));
          AtomicInteger attemptCount = new AtomicInteger();
          cluster
              .getFirstCoordinator()
              .process
              .getTransport()
              .setInterceptor(
                  (_, request, sender) ->
                      request instanceof RunTask && attemptCount.getAndIncrement() == 0
                          ? new CompletableFuture<>()
                          : sender.apply(request));
          long startNanos = loop.getNanos();

          assertThat(runQuery(cluster, PlanGenerator.createGather(loop), 1)).isNull();
          assertThat(loop.getNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(5000));
        });
  }

  @Test
  void taskWithLocalInputStaysOnCoordinatorUntilAttemptLimit() {
    loop.runScenario(
        () -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, 30);
          cluster.coordinators.values().forEach(coordinator -> failFetches(coordinator.process));

          assertThat(runQuery(cluster, PlanGenerator.createLocalJoin(loop), 99))
              .hasFieldOrPropertyWithValue("sqlState", SqlState.INSUFFICIENT_RESOURCES)
              .hasMessageContaining("did not finish in 12 attempts");
        });
  }

  @Test
  void movesConsumerOffWorkerThatCannotFetch() {
    loop.runScenario(
        () -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, 30);
          SimulatedProcess worker = cluster.workers.values().iterator().next().process;
          failFetches(worker);
          Map<Integer, Integer> attemptCountsByTaskIndex = new HashMap<>();
          cluster
              .getFirstCoordinator()
              .process
              .getTransport()
              .setInterceptor(
                  (target, request, sender) -> {
                    if (request instanceof RunTask task
                        && !task.inputs().isEmpty()
                        && target.equals(worker.getAddress())) {
                      attemptCountsByTaskIndex.merge(task.taskIndex(), 1, Integer::sum);
                    }
                    return sender.apply(request);
                  });

          assertThat(runQuery(cluster, PlanGenerator.createShuffle(loop), 99)).isNull();
          assertThat(Collections.max(attemptCountsByTaskIndex.values())).isEqualTo(2);
        });
  }

  /** Each attempt ends its worker after {@code runMillis}, until {@code maxExitCount} have. */
  @ParameterizedTest
  @CsvSource({
    "3, 0, 99, 2, IO_ERROR",
    "4, 0, 2, 2,",
    "10, 1500, 1, 1,",
    "10, 1500, 99, 2, IO_ERROR",
    "10, 0, 2, 2,",
    "10, 0, 99, 3, IO_ERROR",
    "30, 1500, 2, 2,",
    "30, 1500, 99, 3, IO_ERROR",
    "30, 0, 99, 3, IO_ERROR"
  })
  void stopsTaskThatMakesWorkersExit(
      int workerCount, int runMillis, int maxExitCount, int exitCount, SqlState expectedState) {
    loop.runScenario(
        () -> {
          SimulatedCluster cluster = new SimulatedCluster(loop, SchedulerBug.NONE, 1, workerCount);
          AtomicInteger attemptCount = new AtomicInteger();
          cluster
              .getFirstCoordinator()
              .process
              .getTransport()
              .setInterceptor(
                  (target, request, sender) -> {
                    if (!(request instanceof RunTask)
                        || attemptCount.incrementAndGet() > maxExitCount) {
                      return sender.apply(request);
                    }
                    CompletableFuture<?> reply = new CompletableFuture<>();
                    loop.schedule(
                        MILLISECONDS.toNanos(runMillis),
                        () -> {
                          cluster.workers.get(target).process.crash();
                          reply.completeExceptionally(
                              new NodeUnreachableException(target, "connection reset", true));
                        });
                    return reply;
                  });

          WharfException failure = runQuery(cluster, PlanGenerator.createShuffle(loop), 1);

          assertThat(failure == null ? null : failure.getSqlState()).isEqualTo(expectedState);
          assertThat(cluster.workers.values())
              .filteredOn(worker -> !worker.process.isAlive())
              .hasSize(exitCount);
        });
  }

  private static void failFetches(SimulatedProcess process) {
    process
        .getTransport()
        .setInterceptor(
            (target, request, sender) ->
                request instanceof FetchPages && !target.equals(process.getAddress())
                    ? CompletableFuture.failedFuture(
                        new NodeUnreachableException(target, "no route", false))
                    : sender.apply(request));
  }

  /** Returns the error, or null if the result is right. */
  private WharfException runQuery(
      SimulatedCluster cluster, PlanGenerator.Plan plan, int fileCount) {
    List<FileVersion> files =
        LongStream.rangeClosed(1, fileCount)
            .mapToObj(id -> SimulatedQuery.createFile(id, 5))
            .toList();
    CompletableFuture<WharfException> end = new CompletableFuture<>();
    cluster
        .getFirstCoordinator()
        .startQuery(
            new SimulatedQuery(plan, files, 1000, 1000, 1 << 20, false),
            new Cancellation(Duration.ZERO),
            end::complete);
    assertThat(loop.runUntil(end::isDone, MINUTES.toNanos(1))).as("the query ends").isTrue();
    return end.join();
  }
}
