package io.wharf.table.model;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The announced read set of a long or retried transaction. Younger writers whose rows fall inside
 * it wait until it ends. It gives progress only: safety rests on validation.
 *
 * @param ownerId the statement id under which the owner commits, which ends the reservation
 * @param startSequence the lowest sequence in the owner's object names; no watermark passes it
 * @param targetTableIds the tables that the owner writes
 * @param admitsNewRows whether writers wait only for the rows that they remove. The owner then
 *     reads the added rows later, after it has extended the reservation without this flag.
 */
public record Reservation(
    UUID ownerId,
    long startSequence,
    List<Long> targetTableIds,
    List<ScanRead> reads,
    boolean admitsNewRows) {
  /** Returns whether extending this reservation by {@code added} would protect nothing more. */
  public boolean covers(Reservation added) {
    return !admitsNewRows
        && startSequence <= added.startSequence
        && targetTableIds.containsAll(added.targetTableIds)
        && added.reads.stream()
            .allMatch(read -> reads.stream().anyMatch(own -> isSameCondition(own, read)));
  }

  private static boolean isSameCondition(ScanRead left, ScanRead right) {
    return left.tableId() == right.tableId()
        && left.schemaVersion() == right.schemaVersion()
        && left.domains().equals(right.domains())
        && Arrays.equals(left.predicate(), right.predicate());
  }

  /**
   * Returns whether the owner of {@code older} probably changes rows that this one reads: both
   * constrain the same columns of one of its targets, to overlapping values. A key set that is
   * large enough to be stored also meets most predicates on other columns.
   */
  public boolean shouldQueueBehind(Reservation older) {
    for (ScanRead olderRead : older.reads) {
      for (ScanRead read : reads) {
        if (read.tableId() == olderRead.tableId()
            && older.targetTableIds.contains(read.tableId())
            && (read.domains().keySet().equals(olderRead.domains().keySet())
                || !read.objectNames().isEmpty())
            && read.mayOverlap(olderRead)) {
          return true;
        }
      }
    }
    return false;
  }
}
