package io.wharf.coordinator.progress;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.tuning.RoundTripCounter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one statement. Its thread publishes to it inside {@link #bindAndRun}, and any
 * thread reads it. Outside that scope, as in automatic maintenance, publishing has no effect.
 */
public final class StatementProgress {
  /** What has become of the statement's changes. */
  public enum ChangeState {
    /** It has none, or its transaction has ended without undoing them. */
    FINAL,
    UNCOMMITTED,
    ROLLED_BACK
  }

  private static final ScopedValue<StatementProgress> CURRENT = ScopedValue.newInstance();

  /** Null until a plan has run long enough to publish its stages. */
  @GuardedBy("this")
  private @Nullable SequencedMap<UUID, List<StageProgress>> stagesByPlanId;

  private final RoundTripCounter roundTrips = new RoundTripCounter();
  private volatile @Nullable UUID blockerId;
  private volatile boolean queued;
  private volatile boolean hiddenFromUser;
  private volatile boolean canceled;
  private volatile boolean isFullyBound;
  private final Set<Long> tableIds = ConcurrentHashMap.newKeySet(2);

  private final Queue<UUID> planIds = new ConcurrentLinkedQueue<>();
  private final AtomicLongArray writePhaseNanos = new AtomicLongArray(WritePhase.values().length);

  // Only the statement's thread writes these.
  private volatile @Nullable UUID lastBlockerId;
  private volatile long queuedNanos;
  private volatile long blockedNanos;
  private volatile long scannedRowCount;
  private volatile long storeBytes;
  private volatile ChangeState changeState = ChangeState.FINAL;
  private long waitStartNanos;

  /** Returns the progress of the calling thread's statement, or an empty one outside any. */
  public static StatementProgress getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new StatementProgress();
  }

  /** Records that the current statement runs a plan whose tasks have the id {@code planId}. */
  public static void publishPlan(UUID planId) {
    if (CURRENT.isBound()) {
      CURRENT.get().planIds.add(planId);
    }
  }

  /** Calls {@code action}, and adds its duration to the current statement's {@code phase}. */
  @SuppressWarnings("EnumOrdinal")
  public static <T> T callInPhase(WritePhase phase, Supplier<T> action) {
    long startNanos = System.nanoTime();
    try {
      return action.get();
    } finally {
      if (CURRENT.isBound()) {
        CURRENT.get().writePhaseNanos.addAndGet(phase.ordinal(), System.nanoTime() - startNanos);
      }
    }
  }

  /** Like {@link #callInPhase}, for an {@code action} without a result. */
  public static void runInPhase(WritePhase phase, Runnable action) {
    boolean _ =
        callInPhase(
            phase,
            () -> {
              action.run();
              return true;
            });
  }

  /**
   * Returns the milliseconds of each phase, as in "execution=40 commit=52", or null if none ran.
   */
  @SuppressWarnings("EnumOrdinal")
  public @Nullable String formatWritePhases() {
    StringJoiner text = new StringJoiner(" ");
    for (WritePhase phase : WritePhase.values()) {
      long nanos = writePhaseNanos.get(phase.ordinal());
      if (nanos > 0) {
        text.add(
            phase.name().toLowerCase(Locale.ROOT) + "=" + TimeUnit.NANOSECONDS.toMillis(nanos));
      }
    }
    return text.length() == 0 ? null : text.toString();
  }

  /** Adds the scans of a plan that has ended. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  public static void publishScans(long rowCount, long byteCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().scannedRowCount += rowCount;
      CURRENT.get().storeBytes += byteCount;
    }
  }

  /** Records that the current statement names or creates the table {@code tableId}. */
  public static void publishTable(long tableId) {
    if (CURRENT.isBound()) {
      CURRENT.get().tableIds.add(tableId);
    }
  }

  /** Records that all names of the current statement have been resolved. */
  public static void publishBinding() {
    if (CURRENT.isBound()) {
      CURRENT.get().isFullyBound = true;
    }
  }

  /** Returns the ids of the statement's tables, or an empty list unless it was bound. */
  public List<Long> listTableIds() {
    return isFullyBound ? List.copyOf(tableIds) : List.of();
  }

  /** Replaces the stages of the current statement's plan {@code planId}. */
  public static void publishStages(UUID planId, List<StageProgress> stages) {
    if (CURRENT.isBound()) {
      CURRENT.get().putStages(planId, stages);
    }
  }

  /** Names the reservation that the current statement waits for, or null after the wait. */
  public static void publishBlocker(@Nullable UUID ownerId) {
    if (CURRENT.isBound()) {
      CURRENT.get().setBlocker(ownerId);
    }
  }

  /** Says whether the current statement waits for admission. */
  public static void publishQueued(boolean queued) {
    if (CURRENT.isBound()) {
      CURRENT.get().setQueued(queued);
    }
  }

  /** Restricts the current statement's stages to the roles that may monitor. */
  public static void hideFromUser() {
    if (CURRENT.isBound()) {
      CURRENT.get().hiddenFromUser = true;
    }
  }

  /** Returns a check, for any thread, that throws 57014 once the current statement is canceled. */
  public static Runnable getCancellationCheck() {
    return CURRENT.isBound() ? CURRENT.get()::throwIfCanceled : () -> {};
  }

  /** Cancels this statement, and no other of its session. */
  public void cancel() {
    canceled = true;
  }

  private void throwIfCanceled() {
    if (canceled) {
      throw new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  public boolean isHiddenFromUser() {
    return hiddenFromUser;
  }

  public int getStoreRoundTripCount() {
    return roundTrips.getRoundTripCount();
  }

  public boolean isQueued() {
    return queued;
  }

  /** Runs {@code action}, whose thread publishes to this object meanwhile. */
  public <T> T bindAndRun(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(() -> roundTrips.bindAndCall(action));
  }

  /** Returns the stages of each plan, in the order in which the plans ran. */
  public synchronized List<List<StageProgress>> listPlans() {
    return stagesByPlanId == null ? List.of() : List.copyOf(stagesByPlanId.values());
  }

  /** Returns null unless the statement waits for a reservation. */
  public @Nullable UUID getBlockerId() {
    return blockerId;
  }

  private synchronized void putStages(UUID planId, List<StageProgress> stages) {
    if (stagesByPlanId == null) {
      stagesByPlanId = new LinkedHashMap<>();
    }
    stagesByPlanId.put(planId, stages);
  }

  public ChangeState getChangeState() {
    return changeState;
  }

  public void setChangeState(ChangeState state) {
    changeState = state;
  }

  public boolean isFullyBound() {
    return isFullyBound;
  }

  /** Like {@link #listTableIds}, but also returns the tables that a failed binding has found. */
  public List<Long> listNamedTableIds() {
    return List.copyOf(tableIds);
  }

  public List<UUID> listPlanIds() {
    return List.copyOf(planIds);
  }

  /** Returns the owner of the last reservation that the statement has waited for, or null. */
  public @Nullable UUID getLastBlockerId() {
    return lastBlockerId;
  }

  /** Returns the duration of the ended waits for admission. */
  public long getQueuedNanos() {
    return queuedNanos;
  }

  /** Returns the duration of the ended waits for reservations. */
  public long getBlockedNanos() {
    return blockedNanos;
  }

  public long getScannedRowCount() {
    return scannedRowCount;
  }

  public long getStoreBytes() {
    return storeBytes;
  }

  private void setBlocker(@Nullable UUID ownerId) {
    blockedNanos = addWait(blockedNanos, blockerId != null);
    blockerId = ownerId;
    if (ownerId != null) {
      lastBlockerId = ownerId;
    }
  }

  private void setQueued(boolean isQueued) {
    queuedNanos = addWait(queuedNanos, queued);
    queued = isQueued;
  }

  /** Returns {@code totalNanos}, plus the time since the previous call if it {@code wasWaiting}. */
  private long addWait(long totalNanos, boolean wasWaiting) {
    long startNanos = waitStartNanos;
    waitStartNanos = System.nanoTime();
    return wasWaiting ? totalNanos + waitStartNanos - startNanos : totalNanos;
  }
}
