package io.wharf.sql.plan;

import io.wharf.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound statement that reads or changes rows: the input of the optimizer. */
public sealed interface LogicalStatement {
  PlanNode root();

  /** Returns an id above that of every variable in the statement. */
  int nextVariableId();

  /** Returns the outputs of {@code root} to the client. */
  record Query(PlanNode root, List<String> columnNames, int nextVariableId)
      implements LogicalStatement {}

  /** Writes the outputs of {@code root} to files. */
  record Export(PlanNode root, Fragment.ToExport destination, int nextVariableId)
      implements LogicalStatement {}

  /**
   * INSERT, COPY FROM, CREATE TABLE AS, UPDATE, DELETE or MERGE. Each row of {@code root} is one
   * {@link RowOperation}.
   *
   * @param positionDeletes null if the statement only inserts
   * @param newRows null if the statement only deletes
   * @param returning the RETURNING columns, for rows whose operation is not NONE
   * @param uniqueCheck null if the statement cannot create a duplicate of a unique key
   * @param eraseGuard null if the statement cannot write an erased key
   */
  record Modification(
      PlanNode root,
      TableDefinition table,
      Variable operation,
      @Nullable PositionDeleteColumns positionDeletes,
      @Nullable RowColumns newRows,
      List<Variable> returning,
      List<String> returningNames,
      @Nullable KeyLookup uniqueCheck,
      @Nullable EraseGuard eraseGuard,
      int nextVariableId)
      implements LogicalStatement {
    public Modification withoutEraseGuard() {
      return new Modification(
          root,
          table,
          operation,
          positionDeletes,
          newRows,
          returning,
          returningNames,
          uniqueCheck,
          null,
          nextVariableId);
    }
  }

  /**
   * A query whose scan {@code targetScanId} is filtered by the keys that it is joined with, so that
   * its read set holds only those keys.
   */
  record KeyLookup(PlanNode root, int targetScanId, int nextVariableId)
      implements LogicalStatement {}

  /**
   * Keeps erased keys out of a table: an INSERT of one is skipped, and an UPDATE to one fails.
   *
   * @param lookups one for each of the table's sets of tombstones
   * @param assignsKey whether an update may change the key
   */
  record EraseGuard(List<TombstoneLookup> lookups, boolean assignsKey) {
    public List<Variable> listKeyHashes() {
      return lookups.stream().map(TombstoneLookup::keyHash).toList();
    }
  }

  /**
   * The lookup of a statement's new keys in one set of tombstones.
   *
   * @param keyHash the hash of a row's erase key; NULL if the operation does not set the key
   * @param tombstones the scan of the set, which is not part of the statement's root
   * @param candidates finds the tombstones of all keys that the statement may set, without running
   *     it; null if no query can
   */
  record TombstoneLookup(
      Variable keyHash, PlanNode.Scan tombstones, @Nullable KeyLookup candidates) {}

  /**
   * Identifies the target row of every operation but INSERT.
   *
   * @param targetScanId the scan that produces the target rows
   */
  record PositionDeleteColumns(int targetScanId, Variable fileId, Variable position) {}

  /**
   * The row that an INSERT or an UPDATE writes.
   *
   * @param values one for each field of the table, of exactly the field's type; the writer checks
   *     NOT NULL
   * @param partitionValues one for each partition field, with its transform applied: a time
   *     transform gives the first date of the period, in UTC
   * @param rowId the {@code _row_id} that an updated row keeps; null if the statement updates no
   *     row
   */
  record RowColumns(
      List<Variable> values, List<Variable> partitionValues, @Nullable Variable rowId) {}
}
