package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.sql.distribution.EmptinessProbe;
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

  /**
   * A probe of several operators may be slow itself. It ends at one in this many parts of the
   * execution's age, and starts again once that age has grown by this factor.
   */
  private static final int PROBE_TIME_RATIO = 3;

  /** An input whose skipping would end the stage of {@code fragmentId}. */
  private record Candidate(int fragmentId, SkippableInput input) {}

  private final List<Fragment> plan;
  private final Function<List<Fragment>, Execution> probeStarter;
  private final Cancellation cancellation;
  private final Set<Integer> examinedFragmentIds = new HashSet<>();
  private final Set<EmptinessProbe> rejectedProbes = new HashSet<>();
  private final Queue<Candidate> candidates = new ArrayDeque<>();

  /** The candidates whose probes took too long, and the execution's age at which they return. */
  private final Queue<Candidate> deferredCandidates = new ArrayDeque<>();

  private long retryAgeNanos;

  /** The probe of the first candidate; null if it has not started. */
  private @Nullable Execution probe;

  EmptyInputMonitor(
      List<Fragment> plan,
      Function<List<Fragment>, Execution> probeStarter,
      Cancellation cancellation) {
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
    if (!deferredCandidates.isEmpty() && execution.getAgeNanos() >= retryAgeNanos) {
      candidates.addAll(deferredCandidates);
      deferredCandidates.clear();
    }
    for (; !candidates.isEmpty(); candidates.remove()) {
      Candidate candidate = candidates.element();
      EmptinessProbe probePlan = candidate.input().probe();
      if (slowIds.contains(candidate.fragmentId())
          && (probe != null || !rejectedProbes.contains(probePlan))) {
        try {
          Execution running = probe == null ? probeStarter.apply(probePlan.fragments()) : probe;
          probe = running;
          if (!running.advance(/* mayWait= */ false)) {
            if (probePlan.isOneScan()
                || running.getAgeNanos() < execution.getAgeNanos() / PROBE_TIME_RATIO) {
              return null;
            }
            deferredCandidates.add(candidate);
            retryAgeNanos = PROBE_TIME_RATIO * execution.getAgeNanos();
            close();
            continue;
          }
          if (running.sumRowCounts(_ -> true) == 0) {
            return candidate.input();
          }
        } catch (WharfException e) {
          // An expression may fail on a row that the execution would never read.
          cancellation.throwIfRequested();
          LOGGER.debug(
              "the probe of scans {} failed with {}", probePlan.listScanIds(), e.getSqlState());
        }
        rejectedProbes.add(probePlan);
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

  /** The input of COPY can be read only once, unlike the groups of a view. */
  private boolean isRestartable() {
    return plan.stream()
        .flatMap(
            fragment -> PlanNodes.collect(fragment.root(), PlanNode.ExternalInput.class).stream())
        .allMatch(
            input -> input.sourceName().startsWith(PlanNode.ExternalInput.VIEW_SOURCE_PREFIX));
  }
}
