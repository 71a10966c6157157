package io.wharf.coordinator.view;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.workload.RoleLimits;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.ObjectStore;
import io.wharf.table.model.Role;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The log, network, store, threads and workers that this package uses, or their simulations. */
record ViewRuntime(
    CommitService commits,
    Workers workers,
    Transport transport,
    ObjectStore store,
    Clock clock,
    Executor executor,
    RandomGenerator random,
    StatePools pools) {
  /** Runs the plans that belong to no session. */
  interface Workers {
    /**
     * Unless {@code view} is null, the plans have its owner's limits, and end when it is removed.
     */
    PlanRunner createRunner(
        EvaluationContext evaluation, Priority priority, Duration timeout, @Nullable View view);

    int getWorkerCount();
  }

  private record SchedulerWorkers(Scheduler scheduler) implements Workers {
    @Override
    public PlanRunner createRunner(
        EvaluationContext evaluation, Priority priority, Duration timeout, @Nullable View view) {
      Role owner = view == null ? null : view.owner;
      Cancellation cancellation =
          new Cancellation(
                  timeout,
                  () -> {
                    if (view != null && view.isClosed) {
                      throw new WharfException(SqlState.QUERY_CANCELED, "the view was removed");
                    }
                  })
              .limitRunTime(owner == null ? Duration.ZERO : RoleLimits.getMaxRunTime(owner));
      return PlanRunner.of(
          (fragments, inputs) -> {
            StatementContext context =
                scheduler.createContext(evaluation, 0, priority, hasJoin(fragments));
            return scheduler.execute(
                fragments,
                inputs,
                owner == null ? context : applyLimits(context, owner),
                cancellation);
          });
    }

    private static StatementContext applyLimits(StatementContext context, Role owner) {
      String tempFileLimit = owner.settings().get(Setting.TEMP_FILE_LIMIT.name());
      return context.withUser(
          context.userName(),
          RoleLimits.findMemoryQuota(owner),
          tempFileLimit == null
              ? context.tempFileLimitBytes()
              : Setting.parseSizeLimit(tempFileLimit));
    }

    @Override
    public int getWorkerCount() {
      return scheduler.getWorkerCount();
    }
  }

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  static ViewRuntime createSystem(
      CommitService commits,
      Scheduler scheduler,
      Transport transport,
      ObjectStore store,
      MemoryPool memory) {
    return new ViewRuntime(
        commits,
        new SchedulerWorkers(scheduler),
        transport,
        store,
        SystemClock.INSTANCE,
        Thread::startVirtualThread,
        new SecureRandom(),
        new StatePools(memory));
  }

  /** Returns the other coordinators that respond. */
  List<NodeAddress> listPeers() {
    return commits.listResponsiveCoordinators().stream()
        .filter(node -> !node.equals(transport.getAddress()))
        .toList();
  }

  <T> CompletableFuture<T> supplyAsync(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, executor);
  }

  CompletableFuture<Void> runAsync(Runnable action) {
    return CompletableFuture.runAsync(action, executor);
  }

  /** Waits until {@code future} is done, or until {@code deadlineNanos}. */
  void awaitCompletion(Future<?> future, long deadlineNanos, Cancellation cancellation) {
    awaitCompletion(future, deadlineNanos, cancellation, () -> false);
  }

  /** Also returns once {@code endsWait} is true. */
  void awaitCompletion(
      Future<?> future, long deadlineNanos, Cancellation cancellation, BooleanSupplier endsWait) {
    while (!future.isDone() && !endsWait.getAsBoolean() && deadlineNanos - clock.getNanos() > 0) {
      cancellation.throwIfRequested();
      clock.awaitCompletion(future, Math.min(POLL_NANOS, deadlineNanos - clock.getNanos()));
    }
  }

  /** Logs a failure, and returns its description. That of an expression quotes no row. */
  static String logFailure(Logger logger, String action, View view, RuntimeException exception) {
    WharfException failure = WharfException.from(exception);
    String description =
        failure.getSqlState().isExpressionFailure()
            ? "an expression failed with SQLSTATE " + failure.getSqlState().getCode()
            : String.valueOf(failure.getMessage());
    logger.info(
        "could not {} of materialized view {}: {}",
        action,
        view.getName(),
        description,
        failure.getSqlState() == SqlState.INTERNAL_ERROR ? failure : null);
    return description;
  }

  /** These plans read each file once, so they use the result cache only for its join tables. */
  private static boolean hasJoin(List<Fragment> fragments) {
    return PlanNodes.containsMatch(fragments.getFirst().root(), PlanNode.Join.class::isInstance);
  }
}
