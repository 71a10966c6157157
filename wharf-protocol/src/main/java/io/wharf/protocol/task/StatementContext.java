package io.wharf.protocol.task;

import io.wharf.exec.morsel.Priority;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.table.log.LogPosition;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What all tasks of one statement share.
 *
 * @param coordinator the node that owns the statement, and releases it
 * @param startEpochMillis by the coordinator's clock; it affects only the order of tasks
 * @param startSequence the sequence that the names of written objects carry
 * @param useResultCache whether scans may use cached partial results
 * @param profilesOperators whether tasks measure their operators, and discard the client's rows
 * @param modifiesRows whether the statement writes rows or position deletes
 * @param userName whose share of each node the tasks use
 * @param quota null if the user has no memory limit
 * @param tempFileLimitBytes the most bytes in the statement's spill files on each node
 * @param maxFileMetadataBytes the most heap bytes that the coordinator accepts for new files
 * @param maxInlineBytes how many bytes of new files all tasks may return instead of storing them
 * @param logPosition the coordinator's newest entry; null while it is starting
 */
public record StatementContext(
    UUID statementId,
    NodeAddress coordinator,
    EvaluationContext evaluation,
    long startEpochMillis,
    long startSequence,
    Priority priority,
    boolean useResultCache,
    boolean profilesOperators,
    boolean modifiesRows,
    String userName,
    @Nullable MemoryQuota quota,
    long tempFileLimitBytes,
    long maxFileMetadataBytes,
    long maxInlineBytes,
    @Nullable LogPosition logPosition) {
  public StatementContext withUser(
      String newUserName, @Nullable MemoryQuota newQuota, long newTempFileLimitBytes) {
    return new StatementContext(
        statementId,
        coordinator,
        evaluation,
        startEpochMillis,
        startSequence,
        priority,
        useResultCache,
        profilesOperators,
        modifiesRows,
        newUserName,
        newQuota,
        newTempFileLimitBytes,
        maxFileMetadataBytes,
        maxInlineBytes,
        logPosition);
  }

  /** Returns this context for EXPLAIN ANALYZE, which measures the operators. */
  public StatementContext withProfiling() {
    return new StatementContext(
        statementId,
        coordinator,
        evaluation,
        startEpochMillis,
        startSequence,
        priority,
        useResultCache,
        true,
        modifiesRows,
        userName,
        quota,
        tempFileLimitBytes,
        maxFileMetadataBytes,
        maxInlineBytes,
        logPosition);
  }

  public StatementContext withModification(long newMaxInlineBytes) {
    return new StatementContext(
        statementId,
        coordinator,
        evaluation,
        startEpochMillis,
        startSequence,
        priority,
        useResultCache,
        profilesOperators,
        true,
        userName,
        quota,
        tempFileLimitBytes,
        maxFileMetadataBytes,
        newMaxInlineBytes,
        logPosition);
  }
}
