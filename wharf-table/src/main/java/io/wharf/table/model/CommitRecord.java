package io.wharf.table.model;

import io.wharf.storage.file.DataFile;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One logged statement, with what validation needs to know about it.
 *
 * @param position the index of the statement in the log entry {@code sequence}
 * @param changes as applied: positions name the files that were live just before
 * @param markedFiles by id, the files that its {@link Change.WriteRows} deleted rows from
 * @param refusal null if the statement committed; otherwise it has no changes
 */
public record CommitRecord(
    long sequence,
    int position,
    long timestampMillis,
    StatementSummary summary,
    List<Change> changes,
    Map<Long, DataFile> markedFiles,
    PositionDeleteDigest positionDeleteDigest,
    CommitOutcome.@Nullable Aborted refusal) {
  public CommitOutcome getOutcome() {
    return refusal != null
        ? refusal
        : new CommitOutcome.Committed(sequence, position, summary.commandTag(), summary.rowCount());
  }
}
