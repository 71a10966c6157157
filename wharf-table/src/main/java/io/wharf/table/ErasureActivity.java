package io.wharf.table;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import java.util.List;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * When each permanent table last got erasures, and last had an erase key assigned. Immutable.
 *
 * <p>Invariant: each sequence is an upper bound, and outlives its table in the entry {@link
 * #DROPPED_TABLES_ID}. So a restore can prove that no dropped table had such an event since its
 * backup, however many tables were dropped.
 */
public record ErasureActivity(PMap<Long, LastEvents> eventsByTableId) {
  static final ErasureActivity EMPTY = new ErasureActivity(TreePMap.empty());

  /** Stands for all dropped tables and erase domains. */
  public static final long DROPPED_TABLES_ID = -1;

  /**
   * The sequences of a table's last events, each 0 if there was none.
   *
   * @param erasureSequence a member's erasures count for its domain, and those that a table takes
   *     over from the one that it replaces keep that one's sequence
   * @param reassignmentSequence every update counts while the table has no erase key
   */
  public record LastEvents(long erasureSequence, long reassignmentSequence) {
    private static final LastEvents NONE = new LastEvents(0, 0);
  }

  public LastEvents getEvents(long tableId) {
    return eventsByTableId.getOrDefault(tableId, LastEvents.NONE);
  }

  /** Returns whether {@code erase}, one of a statement's {@code changes}, belongs to a rebuild. */
  static boolean isTakeover(Change.Erase erase, List<Change> changes) {
    return erase.sourceId() != 0
        && erase.sourceId() != erase.tableId()
        && changes.stream()
            .filter(
                change -> change instanceof Change.AlterTable || change instanceof Change.DropTable)
            .anyMatch(change -> ((Change.TableChange) change).tableId() == erase.sourceId());
  }

  ErasureActivity recordErasure(TableDefinition table, long sequence) {
    return TableDefinition.isTemporarySchema(table.schemaName())
        ? this
        : addEvents(
            EraseDomains.isMember(table) ? EraseDomains.getDomainId(table) : table.id(),
            new LastEvents(sequence, 0));
  }

  /** Records tombstones that {@code table} has from another table, and not from its domain. */
  ErasureActivity recordOwnErasure(TableDefinition table, long sequence) {
    return sequence == 0 || TableDefinition.isTemporarySchema(table.schemaName())
        ? this
        : addEvents(table.id(), new LastEvents(sequence, 0));
  }

  ErasureActivity recordReassignment(TableDefinition table, long sequence) {
    return TableDefinition.isTemporarySchema(table.schemaName())
        ? this
        : addEvents(table.id(), new LastEvents(0, sequence));
  }

  /** The updates of a table that never got an erase key have assigned none. */
  ErasureActivity recordDrop(long tableId, boolean keepsEvents) {
    if (!keepsEvents) {
      return new ErasureActivity(eventsByTableId.minus(tableId));
    }
    return eventsByTableId.containsKey(tableId)
        ? new ErasureActivity(eventsByTableId.minus(tableId))
            .addEvents(DROPPED_TABLES_ID, getEvents(tableId))
        : this;
  }

  ErasureActivity addEvents(long tableId, LastEvents added) {
    LastEvents known = getEvents(tableId);
    return new ErasureActivity(
        eventsByTableId.plus(
            tableId,
            new LastEvents(
                Math.max(known.erasureSequence, added.erasureSequence),
                Math.max(known.reassignmentSequence, added.reassignmentSequence))));
  }
}
