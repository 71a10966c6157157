package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.view.PlanRunner;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the auxiliary plans of a query, which scan small tables on the coordinator to save a round
 * trip. Thread-safe.
 *
 * <p>Invariant: such a plan needs the store only if the workers do. If the coordinator cannot read
 * a table in time, the workers that cache it send the rows. It fails only after both have tried.
 */
final class CoordinatorScans {
  private static final Duration LOCAL_TIMEOUT = Duration.ofSeconds(2);

  /** After a failure, this long the scans of the same tables start on the workers. */
  private static final Duration SUSPENSION_TIME = Duration.ofSeconds(10);

  private final StatementExecutor executor;
  private final Map<Long, Long> suspensionEndNanosByTableId = new ConcurrentHashMap<>();

  CoordinatorScans(StatementExecutor executor) {
    this.executor = executor;
  }

  /** A plan that is not one SINGLE fragment runs unchanged. */
  Execution execute(StatementScope queryScope, List<Fragment> fragments, PlanInputs inputs) {
    StatementScope scope = queryScope.withoutProfiling();
    Fragment fragment = fragments.getFirst();
    if (fragments.size() > 1 || fragment.distribution() != Fragment.Distribution.SINGLE) {
      return executor.execute(scope, fragments, inputs);
    }
    List<Long> tableIds =
        Lists.mapAll(
            PlanNodes.collect(fragment.root(), PlanNode.Scan.class), PlanNode.Scan::tableId);
    suspensionEndNanosByTableId.values().removeIf(endNanos -> System.nanoTime() - endNanos >= 0);
    if (tableIds.stream().anyMatch(suspensionEndNanosByTableId::containsKey)) {
      try {
        return executeOnWorkers(scope, fragment, inputs);
      } catch (WharfException e) {
        rethrowUnlessIoError(e);
        tableIds.forEach(suspensionEndNanosByTableId::remove);
        return executeLocally(scope, fragment, inputs);
      }
    }
    try {
      return executeLocally(scope, fragment, inputs);
    } catch (WharfException e) {
      rethrowUnlessIoError(e);
    }
    Execution execution = executeOnWorkers(scope, fragment, inputs);
    long endNanos = System.nanoTime() + SUSPENSION_TIME.toNanos();
    tableIds.forEach(tableId -> suspensionEndNanosByTableId.put(tableId, endNanos));
    return execution;
  }

  private static void rethrowUnlessIoError(WharfException failure) {
    if (failure.getSqlState() != SqlState.IO_ERROR) {
      throw failure;
    }
  }

  private Execution executeOnWorkers(StatementScope scope, Fragment fragment, PlanInputs inputs) {
    List<Fragment> distributed = new ArrayList<>();
    PlanNode root = moveScansToWorkers(fragment.root(), distributed);
    distributed.add(
        new Fragment(distributed.size(), root, fragment.distribution(), fragment.destination()));
    return executor.execute(scope, distributed, inputs);
  }

  /** Throws 58030 if the first rows take longer than {@link #LOCAL_TIMEOUT}. */
  private Execution executeLocally(StatementScope scope, Fragment fragment, PlanInputs inputs) {
    long deadlineNanos = System.nanoTime() + LOCAL_TIMEOUT.toNanos();
    AtomicBoolean hasRows = new AtomicBoolean();
    Cancellation cancellation =
        new Cancellation(
            Duration.ZERO,
            () -> {
              scope.cancellation().throwIfRequested();
              if (!hasRows.get() && System.nanoTime() - deadlineNanos > 0) {
                throw WharfException.format(
                    SqlState.IO_ERROR,
                    "a scan on the coordinator took over %d ms",
                    LOCAL_TIMEOUT.toMillis());
              }
            });
    Execution execution =
        executor.execute(
            new StatementScope(scope.binding(), scope.parameters(), cancellation, false),
            List.of(fragment),
            inputs);
    hasRows.set(true);
    return execution;
  }

  /** Replaces each scan by the output of a fragment that it adds to {@code producers}. */
  private static PlanNode moveScansToWorkers(PlanNode node, List<Fragment> producers) {
    if (!(node instanceof PlanNode.Scan scan)) {
      return PlanNodes.mapChildren(node, child -> moveScansToWorkers(child, producers));
    }
    return PlanRunner.addProducer(
        producers,
        new PlanNode.Scan(
            scan.scanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            scan.columns(),
            scan.filter(),
            scan.dynamicFilters(),
            /* replicated= */ false,
            scan.outputs(),
            /* buckets= */ null),
        Fragment.Distribution.SOURCE,
        List.of());
  }
}
