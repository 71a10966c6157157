package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.ColumnStatistics;
import io.wharf.type.Domain;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one scan read: the part of a read set that concerns one table.
 *
 * @param domains by field id, a superset of the values that {@code predicate} accepts
 * @param predicate opaque input of the predicate evaluator; empty if the scan read every row
 * @param objectNames the stored key sets that {@code predicate} refers to
 * @param coveredByMarkers whether every row that matched is among the transaction's markers or in
 *     {@code unchangedPositions}, so that bitmaps decide whether a removed row was read
 * @param unchangedPositions by file id, the rows that matched but got no marker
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
    boolean coveredByMarkers,
    Map<Long, DeletedSet> unchangedPositions,
    @Nullable String uniqueViolation) {
  public ScanRead(
      long tableId,
      int schemaVersion,
      Map<Integer, Domain> domains,
      byte[] predicate,
      List<String> objectNames,
      boolean coveredByMarkers,
      Map<Long, DeletedSet> unchangedPositions) {
    this(
        tableId,
        schemaVersion,
        domains,
        predicate,
        objectNames,
        coveredByMarkers,
        unchangedPositions,
        null);
  }

  /** Returns this read as a uniqueness check, which no removed row can invalidate. */
  public ScanRead withUniqueViolation(@Nullable String message) {
    return new ScanRead(
        tableId, schemaVersion, domains, predicate, objectNames, true, Map.of(), message);
  }

  public static ScanRead ofWholeTable(TableDefinition table) {
    return new ScanRead(
        table.id(), table.schemaVersion(), Map.of(), new byte[0], List.of(), false, Map.of());
  }

  public ScanRead withUnchangedPositions(Map<Long, DeletedSet> positions) {
    return new ScanRead(
        tableId,
        schemaVersion,
        domains,
        predicate,
        objectNames,
        coveredByMarkers,
        positions,
        uniqueViolation);
  }

  /** Returns false only if no row can match both this read and {@code other}, of the same table. */
  public boolean mayOverlap(ScanRead other) {
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      Domain left = entry.getValue();
      Domain right = other.domains.get(entry.getKey());
      if (right != null
          && !(left.nullAllowed() && right.nullAllowed())
          && left.ranges().stream().noneMatch(range -> right.overlaps(range.low(), range.high()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns false only if the statistics of {@code file} exclude all of its rows. */
  public boolean mayMatch(DataFile file) {
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      ColumnStatistics statistics = PackedStatistics.find(file.statistics(), entry.getKey());
      if (statistics != null && !entry.getValue().mayOverlap(statistics, file.rowCount())) {
        return false;
      }
    }
    return true;
  }
}
