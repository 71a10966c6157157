package io.wharf.table.model;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DeletionVector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one scan read: the part of a read set that concerns one table.
 *
 * @param domains by field id, a superset of the values that {@code predicate} accepts
 * @param predicate opaque input of the predicate evaluator; empty if the scan read every row
 * @param objectNames the stored key sets that {@code predicate} refers to
 * @param coveredByDeletes whether every row that matched is among the transaction's position
 *     deletes or in {@code unchangedPositions}, so that bitmaps decide whether a removed row was
 *     read
 * @param unchangedPositions by file id, the rows that matched but got no position delete
 * @param uniqueViolation null for an ordinary read. Otherwise the read found that the statement's
 *     new keys are unique, and this is the message of the 23505 that a concurrently added row
 *     causes.
 */
public record ScanRead(
    long tableId,
    int schemaVersion,
    Map<Integer, Domain> domains,
    byte[] predicate,
    List<String> objectNames,
    boolean coveredByDeletes,
    Map<Long, DeletionVector> unchangedPositions,
    @Nullable String uniqueViolation) {
  private static final int READ_BYTES = 128;
  private static final int RANGE_BYTES = 64;

  /** Returns this read as a uniqueness check, which no removed row can invalidate. */
  public ScanRead withUniqueViolation(@Nullable String message) {
    return new ScanRead(
        tableId, schemaVersion, domains, predicate, objectNames, true, Map.of(), message);
  }

  public static ScanRead ofWholeTable(TableDefinition table) {
    return ofDomains(table, Map.of());
  }

  /** Returns a read that no row matches, so only TRUNCATE, ALTER and DROP conflict with it. */
  public static ScanRead ofNoRows(TableDefinition table) {
    return ofDomains(
        table, Map.of(Field.POSITION.id(), new Domain(Field.POSITION.type(), List.of(), false)));
  }

  private static ScanRead ofDomains(TableDefinition table, Map<Integer, Domain> domains) {
    return new ScanRead(
        table.id(), table.schemaVersion(), domains, new byte[0], List.of(), false, Map.of(), null);
  }

  public ScanRead withUnchangedPositions(Map<Long, DeletionVector> positions) {
    return new ScanRead(
        tableId,
        schemaVersion,
        domains,
        predicate,
        objectNames,
        coveredByDeletes,
        positions,
        uniqueViolation);
  }

  public boolean coversWholeTable() {
    return domains.isEmpty() && predicate.length == 0;
  }

  public long estimateHeapBytes() {
    long rangeCount = domains.values().stream().mapToLong(domain -> domain.ranges().size()).sum();
    return READ_BYTES + predicate.length + RANGE_BYTES * rangeCount;
  }

  /** Returns false only if no row can match both this read and {@code other}, of the same table. */
  public boolean mayOverlap(ScanRead other) {
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      Domain left = entry.getValue();
      Domain right = other.domains.get(entry.getKey());
      // An uncommitted ALTER TABLE can give the field another type in one of the reads.
      if (right != null
          && right.type().equals(left.type())
          && !(left.nullAllowed() && right.nullAllowed())
          && left.ranges().stream().noneMatch(range -> right.overlaps(range.low(), range.high()))) {
        return false;
      }
    }
    return true;
  }
}
