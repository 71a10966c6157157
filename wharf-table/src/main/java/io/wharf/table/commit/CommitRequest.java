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
 * @param needsOwnVersion whether no other commit of its log entry may change a table that it
 *     changes
 */
public record CommitRequest(
    StatementSummary summary,
    long snapshotSequence,
    List<ScanRead> reads,
    List<CatalogRead> catalogReads,
    List<Change> changes,
    boolean needsOwnVersion) {
  /** Returns a request with a random id and no reads, as maintenance makes them. */
  public static CommitRequest of(long snapshotSequence, String commandTag, Change... changes) {
    return of(
        new StatementSummary(UUID.randomUUID(), commandTag, 0, null),
        snapshotSequence,
        List.of(changes));
  }

  /** Returns a request with no reads. */
  public static CommitRequest of(
      StatementSummary summary, long snapshotSequence, List<Change> changes) {
    return new CommitRequest(summary, snapshotSequence, List.of(), List.of(), changes, false);
  }

  public List<Long> listChangedTableIds() {
    return changes.stream()
        .filter(Change.TableChange.class::isInstance)
        .map(change -> ((Change.TableChange) change).tableId())
        .distinct()
        .toList();
  }
}
