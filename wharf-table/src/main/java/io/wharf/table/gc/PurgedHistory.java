package io.wharf.table.gc;

import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.GcWatermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The history that purges give up: their tables', and that of those tables' dropped predecessors.
 */
public final class PurgedHistory {
  private PurgedHistory() {}

  /** Returns whether no retained version holds the rows of {@code batch}. */
  public static boolean hasExpired(Snapshot snapshot, long tableId, ErasureBatch batch) {
    return listRequiredWatermarks(snapshot, tableId, batch).entrySet().stream()
        .allMatch(
            table -> snapshot.getWatermark(table.getKey()).snapshotSequence() >= table.getValue());
  }

  /** Returns {@code tableId}, and the predecessors whose objects its expired batches remove. */
  public static Set<Long> listCollectedTables(Snapshot snapshot, long tableId) {
    Set<Long> tableIds = new TreeSet<>(Set.of(tableId));
    for (ErasureBatch batch : snapshot.getErasures(tableId).reversed()) {
      if (!batch.isInLiveFiles() && hasExpired(snapshot, tableId, batch)) {
        tableIds.addAll(snapshot.listDroppedPredecessors(batch));
      }
      if (batch.state() == ErasureBatch.State.PURGED) {
        break;
      }
    }
    return tableIds;
  }

  /**
   * Returns the changes that expire the history of the batches that are due at {@code nowMillis}.
   *
   * @param tableId empty for all tables
   */
  static List<Change> planExpiry(Snapshot snapshot, OptionalLong tableId, long nowMillis) {
    Map<Long, Long> watermarks = new TreeMap<>();
    long releaseSequence = 0;
    for (long id : snapshot.getErasures().keySet()) {
      TableState state = snapshot.findTable(id);
      TableDefinition table = state == null ? null : state.getDefinition();
      for (ErasureBatch batch : snapshot.getErasures(id)) {
        long purgeMillis = snapshot.getPurgeMillis(id, batch, nowMillis);
        if (tableId.orElse(id) == id
            && batch.state() == ErasureBatch.State.REWRITTEN
            && (batch.getExpiryMillis(table) <= purgeMillis
                || batch.isRemovable(snapshot.getWatermark(id).snapshotSequence()))) {
          Map<Long, Long> required = listRequiredWatermarks(snapshot, id, batch);
          required
              .entrySet()
              .removeIf(
                  entry ->
                      entry.getValue() <= snapshot.getWatermark(entry.getKey()).snapshotSequence());
          required.forEach(
              (requiredId, sequence) -> watermarks.merge(requiredId, sequence, Math::max));
          if (batch.getLatestExpiryMillis(table) <= purgeMillis) {
            releaseSequence = required.values().stream().reduce(releaseSequence, Math::max);
          }
        }
      }
    }
    List<Change> changes = new ArrayList<>(planReleases(snapshot, releaseSequence).toList());
    watermarks.forEach(
        (id, sequence) ->
            changes.add(new Change.RaiseWatermark(id, new GcWatermark(sequence, sequence))));
    return changes;
  }

  /** A reservation limits every watermark, but must not make a purge miss its deadline. */
  private static Stream<Change> planReleases(Snapshot snapshot, long sequence) {
    return snapshot.getReservations().stream()
        .filter(reservation -> reservation.startSequence() < sequence)
        .map(reservation -> new Change.Release(reservation.ownerId()));
  }

  /** Returns by table id the first version without the rows of the rewritten {@code batch}. */
  private static Map<Long, Long> listRequiredWatermarks(
      Snapshot snapshot, long tableId, ErasureBatch batch) {
    Map<Long, Long> sequences = new TreeMap<>(Map.of(tableId, batch.purgeSequence()));
    for (long id : snapshot.listDroppedPredecessors(batch)) {
      sequences.put(id, snapshot.getFormerNames().getNames(id).getLast().endSequence());
    }
    return sequences;
  }
}
