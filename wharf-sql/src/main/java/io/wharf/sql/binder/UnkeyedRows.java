package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.schema.ReplacedFields;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a past version in which the erase key's column was absent or not yet filled.
 *
 * <p>Invariant: after an ERASE, such a row is returned only if a later version proves its key.
 * Nothing records how the column was filled, so for any other row the query fails with 72000.
 */
final class UnkeyedRows {
  private final TableDefinition table;
  private final Field key;
  private final ScanVersion.Past start;
  private final ScanVersion end;
  private final BindState state;
  private final boolean precedesKey;

  /** Null unless the key's column is recorded to have replaced one of the past version. */
  private final @Nullable Field predecessor;

  /**
   * The columns that may have identified the customer. If the version lacks the key's column and a
   * predecessor, it is empty, and any may have.
   */
  private final List<Field> candidates;

  private final PlanNode.Scan scan;

  /** {@code table} and {@code past} are the definitions in {@code end} and {@code start}. */
  UnkeyedRows(
      PlanNode.Scan pastScan,
      TableDefinition table,
      TableDefinition past,
      ScanVersion.Past start,
      ScanVersion end,
      BindState state) {
    this.table = table;
    this.start = start;
    this.end = end;
    this.state = state;
    key = EraseBinder.requireEraseKey(table);
    precedesKey = !past.hasField(key.id());
    boolean precedesOption = TableKeys.findEraseKey(past) == null;
    // A predecessor that remains beside the declared key is an ordinary column.
    List<Field> predecessors =
        ReplacedFields.listPredecessors(table, key, past).stream()
            .filter(
                field ->
                    precedesOption
                        || !table.hasField(field.id())
                        || !ReplacedFields.listPredecessorIds(past, key).contains(field.id()))
            .toList();
    predecessor = predecessors.isEmpty() ? null : predecessors.getFirst();
    candidates =
        predecessor != null
            ? predecessors
            : past.fields().stream()
                .filter(
                    field ->
                        precedesOption
                            && !precedesKey
                            && ReplacedFields.mayHaveBeenAdded(table, key))
                .filter(field -> field.id() != key.id() && mayBeFormerKey(field, table, key))
                .toList();
    scan = PastColumn.addMissingFields(pastScan, candidates, state);
  }

  /** Log formats 1 to 4 recorded no replacement, so any column that has lost its name counts. */
  private static boolean mayBeFormerKey(Field pastField, TableDefinition table, Field key) {
    boolean isDropped = !table.hasField(pastField.id());
    return ReplacedFields.hasCompleteRecord(table)
        ? isDropped && pastField.id() < key.id()
        : pastField.name().equals(key.name())
            || (pastField.id() < key.id()
                && (isDropped || !table.getField(pastField.id()).name().equals(pastField.name())));
  }

  /** Returns the scan of the past version, with the columns that the other methods use. */
  PlanNode.Scan getScan() {
    return scan;
  }

  /** Returns the key of a row, or its converted predecessor if the key was not yet filled. */
  Expression createPastKey() {
    Expression converted =
        predecessor == null
            ? PlanBuilders.createNull(EraseBinder.getKeyType(key))
            : convertToKey(KeyLookups.getColumn(scan, predecessor));
    if (precedesKey) {
      return converted;
    }
    Variable value = KeyLookups.getColumn(scan, key);
    return predecessor == null
        ? value
        : PlanBuilders.createCase(
            List.of(new Expression.When(PastColumn.testUnfilled(value, key), converted)),
            convertToKey(value));
  }

  /** Returns NULL for a value that has no conversion. */
  private Expression convertToKey(Variable value) {
    Type type = key.type().isString() ? Type.TEXT : EraseBinder.getKeyType(key);
    if (!Coercions.canCoerce(value.type(), type, CastContext.EXPLICIT)) {
      return PlanBuilders.createNull(type);
    }
    Expression conversion = Coercions.coerce(value, type, CastContext.EXPLICIT);
    return conversion instanceof Expression.Cast cast && !type.isString()
        ? new Expression.Call(ScalarFunction.TRY_CAST, List.of(cast.operand()), type)
        : conversion;
  }

  /**
   * Filters {@code rows}, which are those of {@link #getScan} that no tombstone hides.
   *
   * @param tombstones returns the hashes of a set that may be those of keys in the past version
   */
  PlanNode requireProvenKeys(PlanNode rows, Function<TombstoneSet, PlanNode.Scan> tombstones) {
    if (!precedesKey && candidates.isEmpty()) {
      return rows;
    }
    List<TombstoneSet> sets = TableKeys.listTombstoneSets(table);
    Variable rowId = KeyLookups.getColumn(scan, Field.ROW_ID);
    List<Expression> proofs = new ArrayList<>();
    proofs.add(
        new Expression.Not(
            combineDisjuncts(
                Lists.mapAll(
                    sets,
                    set ->
                        new Expression.Subquery(
                            Expression.SubqueryKind.EXISTS,
                            tombstones.apply(set),
                            null,
                            Type.BOOLEAN)))));
    if (!precedesKey) {
      proofs.add(new Expression.Not(PastColumn.testUnfilled(KeyLookups.getColumn(scan, key), key)));
    }
    if (!candidates.isEmpty()) {
      proofs.add(
          Expressions.combineConjuncts(
              Lists.mapAll(
                  candidates, field -> new Expression.IsNull(KeyLookups.getColumn(scan, field)))));
    }
    PlanNode.Scan present = RelationBinder.createScan(table, end, List.of(Field.ROW_ID), state);
    Variable presentRowId = KeyLookups.getColumn(present, Field.ROW_ID);
    Expression isDeleted = new Expression.IsNull(presentRowId);
    PlanNode joined =
        PlanBuilders.createJoin(
            PlanNode.JoinKind.LEFT, rows, present, KeyLookups.equate(rowId, presentRowId));
    PlanNode assigned = selectAssignedKeys();
    proofs.add(new Expression.Not(new Expression.IsNull(assigned.outputs().getFirst())));
    List<Expression> matches =
        new ArrayList<>(List.of(KeyLookups.equate(rowId, assigned.outputs().getFirst())));
    List<Expression> erasures = new ArrayList<>();
    if (predecessor == null) {
      proofs.add(new Expression.Not(isDeleted));
    } else {
      matches.add(KeyLookups.equate(createPastKey(), assigned.outputs().getLast()));
      for (TombstoneSet set : sets) {
        PlanNode hashes = PlanBuilders.removeDuplicates(tombstones.apply(set));
        Variable hash = hashes.outputs().getFirst();
        joined =
            PlanBuilders.createJoin(
                PlanNode.JoinKind.LEFT,
                joined,
                hashes,
                KeyLookups.equate(KeyLookups.hashKey(set, createPastKey()), hash));
        erasures.add(new Expression.Not(new Expression.IsNull(hash)));
      }
    }
    joined =
        PlanBuilders.createJoin(
            PlanNode.JoinKind.LEFT, joined, assigned, Expressions.combineConjuncts(matches));
    String message =
        "version %d of table \"%s\" cannot be read, because it has rows from before erase_key column \"%s\" was filled, which cannot be tested against the later erasures: use a later version"
            .formatted(start.sequence(), table.name(), key.name());
    return new PlanNode.Filter(
        new PlanNode.Barrier(joined),
        PlanBuilders.createCase(
            List.of(
                new Expression.When(combineDisjuncts(proofs), Expression.TRUE),
                new Expression.When(
                    new Expression.And(List.of(isDeleted, combineDisjuncts(erasures))),
                    Expression.FALSE)),
            new Expression.Fail(SqlState.SNAPSHOT_TOO_OLD, message, Type.BOOLEAN)));
  }

  /** Returns the ids of the rows that were given a key, with each key if there is a predecessor. */
  private PlanNode selectAssignedKeys() {
    PlanNode.Scan written =
        RelationBinder.createScan(
            table.withNullableFields(),
            new ScanVersion.Reassigned(start, end),
            List.of(Field.ROW_ID),
            state);
    Variable value = KeyLookups.getColumn(written, key);
    Projection projection =
        new Projection(
            new PlanNode.Filter(written, new Expression.Not(PastColumn.testUnfilled(value, key))),
            state);
    projection.append(Field.ROW_ID.name(), KeyLookups.getColumn(written, Field.ROW_ID));
    if (predecessor != null) {
      projection.append(key.name(), convertToKey(value));
    }
    return PlanBuilders.removeDuplicates(projection.build());
  }

  private static Expression combineDisjuncts(List<Expression> operands) {
    return switch (operands.size()) {
      case 0 -> Expression.FALSE;
      case 1 -> operands.getFirst();
      default -> new Expression.Or(operands);
    };
  }
}
