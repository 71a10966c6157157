package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.sql.distribution.SkippableInput;
import io.wharf.sql.distribution.SkippableInputFinder;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a slow join computes an input of another join whose other input is empty. It
 * runs one probe at a time beside the execution, which never waits for a probe. Confined to the
 * statement's thread.
 */
final class EmptyInputMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EmptyInputMonitor.class);

  /** An input whose skipping would end the stage of {@code fragmentId}. */
  private record Candidate(int fragmentId, SkippableInput input) {}

  private final List<Fragment> plan;
  private final Function<Fragment, Execution> probeStarter;
  private final Cancellation cancellation;
  private final Set<Integer> examinedFragmentIds = new HashSet<>();
  private final Set<Integer> rejectedScanIds = new HashSet<>();
  private final Queue<Candidate> candidates = new ArrayDeque<>();

  /** The probe of the first candidate; null if it has not started. */
  private @Nullable Execution probe;

  EmptyInputMonitor(
      List<Fragment> plan, Function<Fragment, Execution> probeStarter, Cancellation cancellation) {
    this.plan = plan;
    this.probeStarter = probeStarter;
    this.cancellation = cancellation;
  }

  /** Returns null unless {@code execution} should start again without the returned input. */
  @Nullable SkippableInput findSkippableInput(Execution execution) {
    List<Integer> slowIds = execution.listSlowJoinFragmentIds();
    for (int fragmentId : slowIds) {
      if (examinedFragmentIds.add(fragmentId) && isRestartable()) {
        new SkippableInputFinder(plan)
            .findInputs(fragmentId, cancellation::throwIfRequested)
            .forEach(input -> candidates.add(new Candidate(fragmentId, input)));
      }
    }
    for (; !candidates.isEmpty(); candidates.remove()) {
      Candidate candidate = candidates.element();
      int scanId = candidate.input().requiredScan().scanId();
      if (slowIds.contains(candidate.fragmentId()) && !rejectedScanIds.contains(scanId)) {
        try {
          Execution running =
              probe == null ? probeStarter.apply(candidate.input().createProbe()) : probe;
          probe = running;
          if (!running.advance(/* mayWait= */ false)) {
            return null;
          }
          if (running.sumRowCounts(_ -> true) == 0) {
            return candidate.input();
          }
        } catch (WharfException e) {
          // The scan's filter may fail on a row that the execution would never read.
          cancellation.throwIfRequested();
          LOGGER.debug("the probe of scan {} failed with {}", scanId, e.getSqlState());
        }
        rejectedScanIds.add(scanId);
      }
      close();
    }
    return null;
  }

  /** Ends the running probe. */
  @Override
  public void close() {
    if (probe != null) {
      probe.abandon();
      probe = null;
    }
  }

  /** The input of COPY can be read only once. */
  private boolean isRestartable() {
    return plan.stream()
        .noneMatch(
            fragment ->
                PlanNodes.containsMatch(fragment.root(), PlanNode.ExternalInput.class::isInstance));
  }
}
