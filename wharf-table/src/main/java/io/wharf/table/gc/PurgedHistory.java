package io.wharf.table.gc;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.TableDefinition;
import io.wharf.table.DroppedTables;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.ResidualCopy;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The history that purges give up: their tables', and that of dropped tables. */
public final class PurgedHistory {
  /** An owner can lower a deadline at will, so only transactions of this age give way to it. */
  private static final Duration MIN_TRANSACTION_AGE = Duration.ofHours(1);

  private PurgedHistory() {}

  /** Returns {@code tableId}, and the expired dropped tables whose objects its purges remove. */
  public static Set<Long> listCollectedTables(Snapshot snapshot, long tableId) {
    Set<Long> tableIds = new TreeSet<>(Set.of(tableId));
    long purgeSequence =
        snapshot.getErasures(tableId).stream()
            .mapToLong(ErasureBatch::purgeSequence)
            .reduce(0, Math::max);
    streamAwaitedTables(snapshot, tableId, purgeSequence)
        .map(DroppedTables.Entry::tableId)
        .filter(snapshot::isExpiredTable)
        .forEach(tableIds::add);
    return tableIds;
  }

  /** Returns the changes that list the retained dropped tables as residual copies of a purge. */
  public static List<Change> planResidualTables(
      Snapshot snapshot, long tableId, long purgeSequence) {
    Map<ResidualCopy, Long> listed =
        snapshot.getResidualCopies().getSequences(ResidualCopies.DROPPED_TABLES_ID);
    return streamAwaitedTables(snapshot, tableId, purgeSequence)
        .filter(
            entry ->
                !snapshot.isExpiredTable(entry.tableId())
                    && listed.getOrDefault(entry.toResidualCopy(), Long.MAX_VALUE)
                        > Math.min(entry.dropSequence(), purgeSequence))
        .<Change>map(entry -> entry.describeAsCopy(Math.min(entry.dropSequence(), purgeSequence)))
        .toList();
  }

  /** Returns the residual copies that are dropped tables without a retained version. */
  public static List<ResidualCopy> listExpiredResidualTables(Snapshot snapshot) {
    return snapshot
        .getResidualCopies()
        .getSequences(ResidualCopies.DROPPED_TABLES_ID)
        .keySet()
        .stream()
        .filter(copy -> ResidualCopies.isExpiredTable(snapshot, copy))
        .toList();
  }

  /** Returns the changes that expire the dropped tables whose owner {@code ownerFilter} accepts. */
  public static List<Change.RaiseWatermark> planDroppedTableExpiry(
      Snapshot snapshot, Predicate<String> ownerFilter) {
    return snapshot.getDroppedTables().listEntries().stream()
        .filter(entry -> entry.tableId() != DroppedTables.UNRECORDED_ID)
        .filter(
            entry ->
                ownerFilter.test(entry.ownerName()) && !snapshot.isExpiredTable(entry.tableId()))
        .map(
            entry ->
                new Change.RaiseWatermark(
                    entry.tableId(), new GcWatermark(entry.dropSequence(), entry.dropSequence())))
        .toList();
  }

  /**
   * Returns the dropped tables whose owner {@code ownerFilter} accepts, and whose batches were all
   * purged before the drop. That drop has expired their history, but no purge deletes it.
   */
  public static List<Long> listDroppedAfterPurge(Snapshot snapshot, Predicate<String> ownerFilter) {
    return snapshot.getDroppedTables().listEntries().stream()
        .filter(entry -> ownerFilter.test(entry.ownerName()))
        .filter(
            entry -> {
              List<ErasureBatch> batches = snapshot.getErasures(entry.tableId());
              return !batches.isEmpty()
                  && batches.getLast().state() == ErasureBatch.State.PURGED
                  && batches.getLast().purgeSequence() < entry.dropSequence();
            })
        .map(DroppedTables.Entry::tableId)
        .toList();
  }

  /**
   * The purge of a temporary table concerns no other table. A purged dropped table has no files.
   */
  private static Stream<DroppedTables.Entry> streamAwaitedTables(
      Snapshot snapshot, long tableId, long purgeSequence) {
    Map<ResidualCopy, Long> listed =
        snapshot.getResidualCopies().getSequences(ResidualCopies.DROPPED_TABLES_ID);
    return snapshot.isTemporaryTable(tableId)
        ? Stream.empty()
        : snapshot.getDroppedTables().listEntries().stream()
            .filter(
                entry ->
                    entry.dropSequence() <= purgeSequence
                        // Its sequence is only an upper bound of the drops.
                        || entry.tableId() == DroppedTables.UNRECORDED_ID
                        || listed.getOrDefault(entry.toResidualCopy(), Long.MAX_VALUE)
                            <= purgeSequence)
            .filter(
                entry ->
                    ErasureBatch.getLastPurgeSequence(snapshot.getErasures(entry.tableId()))
                        < entry.dropSequence());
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
      long firstCopySequence = snapshot.getResidualCopies().computeFirstSequence(id);
      for (ErasureBatch batch : snapshot.getErasures(id)) {
        long purgeMillis = snapshot.getPurgeMillis(id, batch, nowMillis);
        boolean expiresDroppedTables =
            findDeadlineMillis(snapshot, id, batch) - ErasureBatch.EXPIRY_LEAD.toMillis()
                <= purgeMillis;
        if (tableId.orElse(id) == id && !batch.isInLiveFiles()) {
          Map<Long, Long> required = new TreeMap<>();
          if (batch.state() == ErasureBatch.State.REWRITTEN
              && batch.getExpiryMillis(table) <= purgeMillis) {
            required.put(id, batch.purgeSequence());
          }
          if (expiresDroppedTables && !batch.isComplete(firstCopySequence)) {
            streamAwaitedTables(snapshot, id, batch.purgeSequence())
                .filter(entry -> mayExpire(snapshot, id, entry))
                .forEach(entry -> required.put(entry.tableId(), entry.dropSequence()));
          }
          required
              .entrySet()
              .removeIf(
                  entry ->
                      entry.getValue() <= snapshot.getWatermark(entry.getKey()).snapshotSequence());
          required.forEach(
              (requiredId, sequence) -> watermarks.merge(requiredId, sequence, Math::max));
          if ((expiresDroppedTables && hasAwaitedTransactions(batch, purgeMillis))
              || isAtDeadline(snapshot, id, batch, nowMillis)) {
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

  /**
   * Returns the deadline of a batch, which a drop of its table does not end, or {@link
   * Long#MAX_VALUE} if it is not recorded.
   */
  public static long findDeadlineMillis(Snapshot snapshot, long tableId, ErasureBatch batch) {
    TableState table = snapshot.findTable(tableId);
    if (table != null) {
      return batch.getDeadlineMillis(table.getDefinition());
    }
    DroppedTables.Entry dropped = snapshot.getDroppedTables().findEntry(tableId);
    return dropped == null || dropped.purgeDeadlineDays() == 0
        ? Long.MAX_VALUE
        : batch.getDeadlineMillis(dropped.purgeDeadlineDays());
  }

  /** A deadline expires the dropped tables of its table's owner, or all if that is a superuser. */
  private static boolean mayExpire(Snapshot snapshot, long tableId, DroppedTables.Entry entry) {
    return entry.ownerName().equals(getOwnerName(snapshot, tableId))
        || (expiresAllDroppedTables(snapshot, tableId)
            && entry.tableId() != DroppedTables.UNRECORDED_ID);
  }

  /** Returns whether a superuser owns the table {@code tableId}, which has erasures. */
  public static boolean expiresAllDroppedTables(Snapshot snapshot, long tableId) {
    Role owner = snapshot.getAccess().findRole(getOwnerName(snapshot, tableId));
    return owner != null && owner.isAdministrator();
  }

  private static String getOwnerName(Snapshot snapshot, long tableId) {
    TableState table = snapshot.findTable(tableId);
    return table != null
        ? snapshot.getAccess().getList(Securable.of(table.getDefinition())).ownerName()
        : requireNonNull(snapshot.getDroppedTables().findEntry(tableId)).ownerName();
  }

  /** Returns whether history and older transactions must give way to the table's {@code batch}. */
  public static boolean isAtDeadline(
      Snapshot snapshot, long tableId, ErasureBatch batch, long nowMillis) {
    TableState table = snapshot.findTable(tableId);
    long purgeMillis = snapshot.getPurgeMillis(tableId, batch, nowMillis);
    return batch.getLatestExpiryMillis(table == null ? null : table.getDefinition()) <= purgeMillis
        && hasAwaitedTransactions(batch, purgeMillis);
  }

  private static boolean hasAwaitedTransactions(ErasureBatch batch, long purgeMillis) {
    return batch.stateMillis() + MIN_TRANSACTION_AGE.toMillis() <= purgeMillis;
  }

  /** A reservation limits every watermark, but must not make a purge miss its deadline. */
  public static Stream<Change> planReleases(Snapshot snapshot, long sequence) {
    return snapshot.getReservations().stream()
        .filter(reservation -> reservation.startSequence() < sequence)
        .map(reservation -> new Change.Release(reservation.ownerId()));
  }
}
