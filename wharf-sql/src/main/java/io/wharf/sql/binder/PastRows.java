package io.wharf.sql.binder;

import static java.util.Objects.requireNonNullElse;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import java.util.function.Function;

/**
 * Reads past versions without the rows that were erased since. A version of a row is hidden if it
 * has an erased key, or if a later version had one and the row does not now have this version's key
 * again. {@link UnkeyedRows} covers the versions that precede the key. A barrier keeps hidden rows
 * out of error messages.
 */
final class PastRows {
  /** The part {@code version} of a set, which may have keys of the past version. */
  private record Tombstones(TombstoneSet set, ScanVersion version) {
    PlanNode removeErasedKeys(PlanNode rows, Expression key, BindState state) {
      return removeMatches(
          rows, KeyLookups.hashKey(set, key), KeyLookups.scanTombstones(set, version, state));
    }
  }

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
            version,
            new ScanVersion.Past(erasures.sequence()),
            erasures.hasReassignedKeys(),
            state);
  }

  /**
   * Applies the tombstones from {@code start} to {@code end}, whose definition is {@code table}.
   */
  static PlanNode hideErasures(
      PlanNode.Scan scan,
      TableDefinition table,
      ScanVersion.Past start,
      ScanVersion end,
      boolean mayHaveReassignedKeys,
      BindState state) {
    Field key = TableKeys.findEraseKey(table);
    if (key == null) {
      return scan;
    }
    ScanVersion addedVersion = new ScanVersion.Difference(end, start);
    Variable rowId = KeyLookups.getColumn(scan, Field.ROW_ID);
    // A version from before the table has no rows.
    TableDefinition past =
        requireNonNullElse(
            state.getContext().getCatalog().getVersion(start.sequence()).findDefinition(table.id()),
            table);
    UnkeyedRows unkeyed = new UnkeyedRows(scan, table, past, start, end, state);
    boolean precedesKey = !past.hasField(key.id());
    PlanNode rows =
        removeMatches(
            unkeyed.getScan(),
            rowId,
            RelationBinder.createScan(
                TableKind.ROW_TOMBSTONES.describeTable(table.id()),
                addedVersion,
                List.of(),
                state));
    // A version from before the table got a set can hold any of its keys.
    Function<TombstoneSet, Tombstones> selectTombstones =
        set ->
            new Tombstones(
                set,
                TableKeys.listTombstoneSets(past).stream()
                        .noneMatch(known -> known.id() == set.id())
                    ? end
                    : addedVersion);
    for (TombstoneSet set : TableKeys.listTombstoneSets(table)) {
      Tombstones tombstones = selectTombstones.apply(set);
      if (!precedesKey) {
        rows = tombstones.removeErasedKeys(rows, KeyLookups.getColumn(scan, key), state);
      }
      if (!key.initialDefault().isNull() && precedesKey) {
        rows = hideErasedDefault(rows, rowId, table, key, addedVersion, tombstones, state);
      }
      if (mayHaveReassignedKeys) {
        PlanNode reassigned =
            findReassignedRows(
                table, key, new ScanVersion.Reassigned(start, end), tombstones, state);
        Expression hasKeyAgain =
            KeyLookups.equate(
                KeyLookups.hashKey(set, unkeyed.createPastKey()), reassigned.outputs().getLast());
        rows =
            KeyLookups.filterByMatch(
                PlanNode.JoinKind.ANTI,
                rows,
                reassigned,
                Expressions.combineConjuncts(
                    List.of(
                        KeyLookups.equate(rowId, reassigned.outputs().getFirst()),
                        new Expression.Not(
                            new Expression.Coalesce(
                                List.of(hasKeyAgain, Expression.FALSE), Type.BOOLEAN)))));
      }
    }
    return new PlanNode.Barrier(
        unkeyed.requireProvenKeys(
            rows,
            set -> KeyLookups.scanTombstones(set, selectTombstones.apply(set).version(), state)));
  }

  /**
   * The {@code rows} precede the column {@code key}, and got its default without a write. If that
   * is erased, only those remain that are live with another key, and so among the {@code added}.
   */
  private static PlanNode hideErasedDefault(
      PlanNode rows,
      Variable rowId,
      TableDefinition table,
      Field key,
      ScanVersion added,
      Tombstones tombstones,
      BindState state) {
    PlanNode.Scan present = RelationBinder.createScan(table, added, List.of(Field.ROW_ID), state);
    Variable presentRowId = KeyLookups.getColumn(present, Field.ROW_ID);
    Expression lastKey =
        PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    new Expression.IsNull(presentRowId),
                    new Expression.Constant(key.type(), key.initialDefault()))),
            PlanBuilders.createNull(key.type()));
    return tombstones.removeErasedKeys(
        PlanBuilders.createJoin(
            PlanNode.JoinKind.LEFT, rows, present, KeyLookups.equate(rowId, presentRowId)),
        lastKey,
        state);
  }

  /**
   * Returns the id of each row that was given an erased key in {@code range}, and the hash of its
   * present key, which is NULL if the row is deleted.
   */
  private static PlanNode findReassignedRows(
      TableDefinition table,
      Field key,
      ScanVersion.Reassigned range,
      Tombstones erasures,
      BindState state) {
    ScanVersion added = new ScanVersion.Difference(range.end(), range.start());
    PlanNode.Scan assigned = RelationBinder.createScan(table, range, List.of(Field.ROW_ID), state);
    PlanNode.Scan present = RelationBinder.createScan(table, added, List.of(Field.ROW_ID), state);
    PlanNode.Scan tombstones = KeyLookups.scanTombstones(erasures.set(), erasures.version(), state);
    Variable rowId = KeyLookups.getColumn(assigned, Field.ROW_ID);
    PlanNode erased =
        KeyLookups.filterByMatch(
            PlanNode.JoinKind.SEMI,
            assigned,
            tombstones,
            KeyLookups.equate(
                KeyLookups.hashKey(erasures.set(), KeyLookups.getColumn(assigned, key)),
                tombstones.outputs().getFirst()));
    Projection projection =
        new Projection(
            PlanBuilders.createJoin(
                PlanNode.JoinKind.LEFT,
                erased,
                present,
                KeyLookups.equate(rowId, KeyLookups.getColumn(present, Field.ROW_ID))),
            state);
    projection.append(rowId.name(), rowId);
    projection.append(
        "key_hash", KeyLookups.hashKey(erasures.set(), KeyLookups.getColumn(present, key)));
    return projection.build();
  }

  private static PlanNode removeMatches(PlanNode rows, Expression value, PlanNode.Scan tombstones) {
    return KeyLookups.filterByMatch(
        PlanNode.JoinKind.ANTI,
        rows,
        tombstones,
        KeyLookups.equate(value, tombstones.outputs().getFirst()));
  }
}
