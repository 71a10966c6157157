package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import java.util.List;

/**
 * Reads past versions without the rows that were erased since. A version of a row is hidden if it
 * has an erased key, or if an ERASE deleted a later version of that row. A barrier keeps hidden
 * rows out of error messages.
 */
final class PastRows {
  private PastRows() {}

  /** Returns the columns of {@code table}, which is the definition in {@code version}. */
  static PlanNode scanVersion(TableDefinition table, ScanVersion.Past version, BindState state) {
    PlanNode.Scan scan = RelationBinder.createScan(table, version, List.of(Field.ROW_ID), state);
    Projection projection = new Projection(hideCommittedErasures(scan, version, state), state);
    table
        .fields()
        .forEach(field -> projection.append(field.name(), KeyLookups.getColumn(scan, field)));
    return projection.build();
  }

  /** The rows of {@code scan} are live in {@code version}, and include their row ids. */
  static PlanNode hideCommittedErasures(
      PlanNode.Scan scan, ScanVersion.Past version, BindState state) {
    Catalog.Erasures erasures =
        state.getContext().getCatalog().findErasures(scan.tableId(), version.sequence());
    return erasures == null
        ? scan
        : hideErasures(
            scan,
            erasures.table(),
            new ScanVersion.Difference(new ScanVersion.Past(erasures.sequence()), version),
            state);
  }

  /** Applies the tombstones in {@code tombstoneVersion}, for which {@code table} has the secret. */
  static PlanNode hideErasures(
      PlanNode.Scan scan, TableDefinition table, ScanVersion tombstoneVersion, BindState state) {
    Field key = TableKeys.findEraseKey(table);
    if (key == null) {
      return scan;
    }
    PlanNode rows =
        removeMatches(
            scan,
            KeyLookups.getColumn(scan, Field.ROW_ID),
            RelationBinder.createScan(
                TableKind.ROW_TOMBSTONES.describeTable(table.id()),
                tombstoneVersion,
                List.of(),
                state));
    if (scan.columns().stream().noneMatch(column -> column.field().id() == key.id())) {
      return new PlanNode.Barrier(rows);
    }
    return new PlanNode.Barrier(
        removeMatches(
            rows,
            KeyLookups.hashKey(table, KeyLookups.getColumn(scan, key)),
            KeyLookups.scanTombstones(table, tombstoneVersion, state)));
  }

  private static PlanNode removeMatches(PlanNode rows, Expression value, PlanNode.Scan tombstones) {
    return KeyLookups.filterByMatch(
        PlanNode.JoinKind.ANTI,
        rows,
        tombstones,
        KeyLookups.equate(value, tombstones.outputs().getFirst()));
  }
}
