package io.wharf.table.commit;

import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.StatementSummary;
import java.util.List;
import java.util.UUID;

/**
 * A statement or transaction that is ready to commit.
 *
 * @param snapshotSequence the snapshot in which {@code reads} and all positions are valid
 */
public record CommitRequest(
    StatementSummary summary, long snapshotSequence, List<ScanRead> reads, List<Change> changes) {
  /** Returns a request with a random id and no reads, as maintenance makes them. */
  public static CommitRequest of(long snapshotSequence, String commandTag, Change... changes) {
    return new CommitRequest(
        new StatementSummary(UUID.randomUUID(), commandTag, 0, null),
        snapshotSequence,
        List.of(),
        List.of(changes));
  }
}
