package io.wharf.coordinator.rollup;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The network, time, threads and workers of this package. It waits only through {@code clock}, so
 * that it runs under deterministic simulation.
 *
 * @param executor runs work that blocks
 * @param coordinators lists those that respond, including this one. The first is the committer.
 */
record RollupRuntime(
    Transport transport,
    Clock clock,
    Executor executor,
    Supplier<List<NodeAddress>> coordinators,
    RunnerFactory runners) {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Creates the runners of plans that belong to no user. */
  interface RunnerFactory {
    PlanRunner createRunner(
        EvaluationContext evaluation, Priority priority, Cancellation cancellation);
  }

  static RollupRuntime createSystem(
      Transport transport, CommitService commits, Scheduler scheduler) {
    return new RollupRuntime(
        transport,
        SystemClock.INSTANCE,
        Thread::startVirtualThread,
        commits::listResponsiveCoordinators,
        (evaluation, priority, cancellation) ->
            PlanRunner.of(
                (fragments, inputs) ->
                    scheduler.execute(
                        fragments,
                        inputs,
                        scheduler.createContext(evaluation, 0, priority, hasJoin(fragments)),
                        cancellation)));
  }

  /** Returns whether {@code future} is done by {@code deadlineNanos}. */
  boolean awaitCompletion(Future<?> future, long deadlineNanos, Cancellation cancellation) {
    while (!future.isDone() && deadlineNanos - clock.getNanos() > 0) {
      cancellation.throwIfRequested();
      clock.awaitCompletion(future, Math.min(POLL_NANOS, deadlineNanos - clock.getNanos()));
    }
    return future.isDone();
  }

  /** These plans read each file once, so they use the result cache only for its join tables. */
  private static boolean hasJoin(List<Fragment> fragments) {
    return PlanNodes.containsMatch(fragments.getFirst().root(), PlanNode.Join.class::isInstance);
  }
}
