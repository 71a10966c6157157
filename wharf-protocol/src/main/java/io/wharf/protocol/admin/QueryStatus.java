package io.wharf.protocol.admin;

import io.wharf.error.SqlState;
import io.wharf.rpc.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One statement of any coordinator, as {@code system.queries} shows it.
 *
 * @param userId tells the user from a later one of the same name
 * @param statementId the id under which its transaction reserves and commits
 * @param blockerId the owner of the reservation that it waits for, or null
 * @param endedWait null unless it has waited for a reservation
 * @param failure null unless it failed
 * @param isRolledBack whether it succeeded, but its transaction has since undone its changes
 * @param hidesStages whether its own user may not see {@code stages}
 * @param text redacted, and cut at a fixed length
 */
public record QueryStatus(
    long id,
    NodeAddress coordinator,
    int processId,
    String user,
    long userId,
    CommandKind command,
    UUID statementId,
    long startMillis,
    long elapsedNanos,
    int storeRoundTripCount,
    Phase phase,
    @Nullable UUID blockerId,
    @Nullable Wait endedWait,
    @Nullable Failure failure,
    boolean isRolledBack,
    List<StageStatus> stages,
    boolean hidesStages,
    String text) {
  /** A stage on the coordinator usually merges small results, so it counts for less. */
  private static final double COORDINATOR_STAGE_WEIGHT = 0.1;

  private static final String HIDDEN_TEXT = "<insufficient privilege>";

  private static final Pattern WINNER_ID =
      Pattern.compile("committed statement (\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})");

  /** What a statement is doing. */
  public enum Phase {
    QUEUED,
    EXECUTING,
    BLOCKED,
    COMMITTING,
    ENDED
  }

  /**
   * Why a statement failed.
   *
   * @param conflictMessage null unless it lost a conflict
   * @param privateMessage may quote stored values, so only the statement's user and superusers may
   *     see it; null if it may quote a parameter or a secret
   */
  public record Failure(
      SqlState sqlState, @Nullable String conflictMessage, @Nullable String privateMessage) {}

  /** The waits for reservations, of which {@code lastBlockerId} owned the last. */
  public record Wait(UUID lastBlockerId, long nanos) {}

  public boolean isRunning() {
    return phase != Phase.ENDED;
  }

  /** Returns whether it has run for a second. */
  public boolean isSlow() {
    return elapsedNanos >= TimeUnit.SECONDS.toNanos(1);
  }

  public String getState() {
    return isRunning() ? "running" : failure == null ? "finished" : "failed";
  }

  public long getEndMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
  }

  /** Returns null unless the statement failed. */
  public @Nullable String findSqlStateCode() {
    return failure == null ? null : failure.sqlState().getCode();
  }

  /** Returns null unless the statement lost a conflict. */
  public @Nullable String findConflictMessage() {
    return failure == null ? null : failure.conflictMessage();
  }

  /** Returns the id of the commit that it lost to, or null if its error names none. */
  public @Nullable String findWinnerId() {
    Matcher matcher = WINNER_ID.matcher(Objects.requireNonNullElse(findConflictMessage(), ""));
    return matcher.find() ? matcher.group(1) : null;
  }

  /** Returns the id of the transaction that it lost to, waits for or has waited for, or null. */
  public @Nullable UUID findOpposingId() {
    String winnerId = findWinnerId();
    if (winnerId != null) {
      return UUID.fromString(winnerId);
    }
    return blockerId == null && endedWait != null ? endedWait.lastBlockerId() : blockerId;
  }

  /** Returns the estimated finished fraction of the current plan, or null if it is unknown. */
  public @Nullable Double estimateProgress() {
    if (phase == Phase.COMMITTING || (phase == Phase.ENDED && failure == null)) {
      return 1.0;
    }
    double finishedWeight = 0;
    double totalWeight = 0;
    for (StageStatus stage : stages) {
      if (stage.planNumber() == stages.getLast().planNumber()) {
        double weight = stage.onCoordinator() ? COORDINATOR_STAGE_WEIGHT : 1;
        finishedWeight += weight * stage.progress();
        totalWeight += weight;
      }
    }
    return stages.isEmpty() ? null : finishedWeight / totalWeight;
  }

  /**
   * Returns the node of the longest distributed task, preferring the stages that still run, or null
   * if no such task is known.
   */
  public @Nullable NodeAddress findSlowestWorker() {
    return stages.stream()
        .filter(stage -> !stage.onCoordinator() && stage.slowestNode() != null)
        .max(
            Comparator.comparing(StageStatus::isRunning)
                .thenComparingLong(StageStatus::slowestNanos))
        .map(StageStatus::slowestNode)
        .orElse(null);
  }

  public long countScannedRows() {
    return stages.stream().mapToLong(StageStatus::scannedRowCount).sum();
  }

  /** Returns what {@code viewerId}, a user who may not monitor, sees of it. */
  public QueryStatus restrictTo(long viewerId) {
    return userId == viewerId
        ? withContent(hidesStages ? List.of() : stages, text)
        : copy(restrictFailure(), isRolledBack, List.of(), HIDDEN_TEXT);
  }

  /** A conflict's message can name tables and idempotency keys, so only its winner remains. */
  private @Nullable Failure restrictFailure() {
    if (failure == null) {
      return null;
    }
    String winnerId = findWinnerId();
    String message = winnerId == null ? HIDDEN_TEXT : "lost to committed statement " + winnerId;
    return new Failure(failure.sqlState(), findConflictMessage() == null ? null : message, null);
  }

  public QueryStatus withContent(List<StageStatus> newStages, String newText) {
    return copy(failure, isRolledBack, newStages, newText);
  }

  public QueryStatus withRollback() {
    return copy(failure, true, stages, text);
  }

  /** Drops everything that can quote a row, and shows {@code placeholder} as the text. */
  public QueryStatus withoutValues(String placeholder) {
    return copy(
        failure == null ? null : new Failure(failure.sqlState(), null, null),
        isRolledBack,
        List.of(),
        placeholder);
  }

  /** Returns this status with {@code newText}, and without the plans and the error's message. */
  public QueryStatus withoutLiterals(String newText) {
    return copy(
        failure == null ? null : new Failure(failure.sqlState(), failure.conflictMessage(), null),
        isRolledBack,
        List.of(),
        newText);
  }

  private QueryStatus copy(
      @Nullable Failure newFailure,
      boolean newIsRolledBack,
      List<StageStatus> newStages,
      String newText) {
    return new QueryStatus(
        id,
        coordinator,
        processId,
        user,
        userId,
        command,
        statementId,
        startMillis,
        elapsedNanos,
        storeRoundTripCount,
        phase,
        blockerId,
        endedWait,
        newFailure,
        newIsRolledBack,
        newStages,
        hidesStages,
        newText);
  }
}
