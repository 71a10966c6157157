package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Requires that the record shows a cause for each conflict, expired snapshot, refusal and I/O
 * error. The checker does not know the faults, so it infers them from the other calls.
 */
final class CauseChecker {
  /** A call and what it used. */
  record TracedCall(Call call, Footprint footprint) {}

  /** How long the statement of a lost connection may still take effect. */
  private static final long ABANDONED_NANOS = Duration.ofMinutes(2).toNanos();

  /** How far from a failure the sign of a fault may be. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** A probe or a small write that takes this long shows a fault or an overload. */
  private static final long MIN_STALL_NANOS = Duration.ofSeconds(2).toNanos();

  private final List<TracedCall> effects;
  private final List<Call> faultSigns;

  private CauseChecker(Collection<TracedCall> calls) {
    effects = calls.stream().filter(CauseChecker::mayHaveEffect).toList();
    faultSigns = calls.stream().map(TracedCall::call).filter(CauseChecker::showsFault).toList();
  }

  static List<Violation> checkCauses(Collection<TracedCall> calls) {
    CauseChecker checker = new CauseChecker(calls);
    return calls.stream()
        .filter(traced -> !checker.hasCause(traced))
        .map(
            traced ->
                new Violation(
                    Promise.CLEAN_FAILURES, "the record has no cause for " + traced.call()))
        .toList();
  }

  /** A failed call of several transactions may have committed its first ones. */
  private static boolean mayHaveEffect(TracedCall traced) {
    Footprint footprint = traced.footprint();
    return footprint.collectsGarbage
        || (footprint.changesData()
            && (!footprint.hasKnownRows() || traced.call().outcome() != Call.Outcome.FAILED));
  }

  private static boolean showsFault(Call call) {
    boolean isShort =
        call.kind().equals(AvailabilityWorkload.FRESH_PROBE) || call.kind().equals("UPDATE");
    return call.kind().equals(AvailabilityWorkload.NODE_UNREACHABLE)
        || call.sqlState().equals("57P03")
        || (isShort && call.completedNanos() - call.sentNanos() >= MIN_STALL_NANOS)
        || (isShort && Call.isConnectionError(call.sqlState()));
  }

  private boolean hasCause(TracedCall failure) {
    Call call = failure.call();
    Footprint footprint = failure.footprint();
    return switch (call.sqlState()) {
      // Automatic compaction is not in the record.
      case "40001" -> footprint.rewritesFiles || hasConcurrentCall(failure, footprint::mayLoseTo);
      case "72000" ->
          hasConcurrentCall(
                  failure, other -> other.collectsGarbage || footprint.isRedefinedBy(other))
              || hasEarlierCollection(failure);
      case "53000", "58030" -> isNearFault(call);
      // No statement of the workloads reaches a limit of memory, disk or connections.
      default -> !call.sqlState().startsWith("53");
    };
  }

  private boolean hasConcurrentCall(TracedCall failure, Predicate<Footprint> isCause) {
    return effects.stream()
        .anyMatch(
            other ->
                other.call().sentNanos() <= failure.call().completedNanos()
                    && getLastEffectNanos(other.call()) >= failure.call().sentNanos()
                    && !other.equals(failure)
                    && isCause.test(other.footprint()));
  }

  private static long getLastEffectNanos(Call call) {
    return call.completedNanos() + (Call.isConnectionError(call.sqlState()) ? ABANDONED_NANOS : 0);
  }

  /** An old version stays expired, and the purge of a table may end in the background. */
  private boolean hasEarlierCollection(TracedCall failure) {
    Call call = failure.call();
    boolean readsOldVersion =
        failure.footprint().readsPastVersion || call.category() == Category.STALE_READ;
    return effects.stream()
        .anyMatch(
            other ->
                other.footprint().collectsGarbage
                    && other.call().sentNanos() <= call.completedNanos()
                    && (readsOldVersion || failure.footprint().sharesNameWith(other.footprint())));
  }

  private boolean isNearFault(Call call) {
    return faultSigns.stream()
        .anyMatch(
            sign ->
                sign.sentNanos() <= call.completedNanos() + RECOVERY_NANOS
                    && sign.completedNanos() >= call.sentNanos() - RECOVERY_NANOS);
  }
}
