package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.LogicalStatement.PositionDeleteColumns;
import io.wharf.sql.plan.LogicalStatement.RowColumns;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the projections that all DML statements end with. */
final class ModificationBuilder {
  /**
   * A RESTORE has these operations, and its inserted rows keep their row ids. A MERGE also has
   * NONE.
   */
  static final Set<RowOperation> RESTORE_OPERATIONS =
      Set.of(RowOperation.INSERT, RowOperation.DELETE);

  private final TableDefinition table;
  private final Set<RowOperation> operations;
  private final BindState state;
  private final Variable operation;
  private final List<Variable> row = new ArrayList<>();
  private final PlanNode plan;
  private final Set<Field> assignedFields = new HashSet<>();
  private boolean insertsAbsentKeys;
  private boolean hidesInsertedRows;

  /** Null unless the erase keys that the statement may set are known before it runs. */
  private @Nullable BoundQuery candidateEraseKeys;

  /**
   * Starts with the rows of {@code input}.
   *
   * @param operations those that {@code operationCode} can yield
   * @param values the row to write, or for a deletion the old row; of the types of the fields
   */
  ModificationBuilder(
      TableDefinition table,
      PlanNode input,
      Set<RowOperation> operations,
      Expression operationCode,
      List<Expression> values,
      BindState state) {
    this.table = table;
    this.operations = operations;
    this.state = state;
    Projection projection = Projection.extend(input, state);
    this.operation = projection.append("operation", operationCode);
    for (Field field : table.fields()) {
      row.add(projection.append(field.name(), values.get(row.size())));
    }
    this.plan = projection.build();
  }

  /** Starts a statement that applies {@code only} to every row of {@code input}. */
  ModificationBuilder(
      TableDefinition table,
      PlanNode input,
      RowOperation only,
      List<Expression> values,
      BindState state) {
    this(table, input, Set.of(only), PlanBuilders.createInteger(only.getCode()), values, state);
  }

  /** Returns the namespace in which the target table of a statement has the values {@code row}. */
  static Namespace createNamespace(
      TableDefinition table, FromItem.Named target, List<? extends Expression> row) {
    List<NamedValue> columns = NamedValue.zip(Lists.mapAll(table.fields(), Field::name), row);
    return Namespace.of(table.schemaName(), table.name(), columns, target.alias());
  }

  /** Returns the target table as RETURNING sees it. */
  Namespace createResultNamespace(FromItem.Named target) {
    state.getAccess().guardColumns(table, row);
    return createNamespace(table, target, row);
  }

  /** Declares that an UPDATE replaces {@code oldRow} by {@code newRow}. */
  void declareUpdate(List<Expression> oldRow, List<Expression> newRow) {
    for (int index = 0; index < oldRow.size(); index++) {
      if (!oldRow.get(index).equals(newRow.get(index))) {
        assignedFields.add(table.fields().get(index));
      }
    }
  }

  /**
   * Declares that the only column of {@code keys} has every erase key that the statement may set.
   */
  void declareEraseKeys(BoundQuery keys) {
    candidateEraseKeys = keys;
  }

  /** Declares a MERGE, whose inserted rows need not be visible unless it {@code returnsRows}. */
  void declareMerge(boolean returnsRows) {
    hidesInsertedRows = !returnsRows;
  }

  /** Declares that the statement inserts only unique keys that no other row has. */
  void declareAbsentKeys() {
    insertsAbsentKeys = true;
  }

  /** Returns the predicate that a row's operation is {@code expected}. */
  Expression testOperation(RowOperation expected) {
    return PlanBuilders.compareWith(operation, ComparisonOperator.EQUAL, expected.getCode());
  }

  /**
   * Returns the statement.
   *
   * @param target null if the statement only inserts
   */
  Modification build(@Nullable TargetScan target, List<NamedValue> returning) {
    RowPolicies policies = state.getAccess().findTargetPolicies();
    Projection projection =
        new Projection(policies == null ? plan : checkPolicies(policies, target), state);
    Variable operationColumn = projection.define(operation);
    PositionDeleteColumns positionDeletes =
        target == null
            ? null
            : new PositionDeleteColumns(
                target.scan().scanId(),
                projection.define(target.fileId()),
                projection.define(target.position()));
    boolean updates = operations.contains(RowOperation.UPDATE);
    RowColumns newRows = null;
    if (updates || operations.contains(RowOperation.INSERT)) {
      newRows =
          new RowColumns(
              Lists.mapAll(row, value -> projection.append(value.name(), value)),
              Lists.mapAll(
                  table.partitioning(),
                  field -> projection.append("partition", applyTransform(field))),
              target != null && (updates || operations.equals(RESTORE_OPERATIONS))
                  ? projection.define(target.rowId())
                  : null);
    }
    List<Variable> returned =
        Lists.mapAll(
            returning,
            column -> projection.append(column.name(), skipUnchangedRows(column.value())));
    boolean inserts = operations.contains(RowOperation.INSERT);
    List<Field> uniqueKey = TableKeys.getUniqueKey(table);
    boolean assignsUniqueKey = uniqueKey.stream().anyMatch(assignedFields::contains);
    LogicalStatement.KeyLookup uniqueCheck =
        !uniqueKey.isEmpty() && ((inserts && !insertsAbsentKeys) || assignsUniqueKey)
            ? KeyLookups.findDuplicate(
                table, new ScanVersion.Written(), updates && !assignsUniqueKey, state)
            : null;
    Field eraseKey = TableKeys.findEraseKey(table);
    LogicalStatement.EraseGuard eraseGuard =
        eraseKey != null && (inserts || assignedFields.contains(eraseKey))
            ? new LogicalStatement.EraseGuard(
                Lists.mapAll(
                    TableKeys.listTombstoneSets(table),
                    set ->
                        new LogicalStatement.TombstoneLookup(
                            projection.append("key_hash", hashNewKey(eraseKey, set, target)),
                            KeyLookups.scanTombstones(set, PlanNode.Scan.CURRENT_VERSION, state),
                            candidateEraseKeys == null
                                ? null
                                : KeyLookups.findTombstones(set, candidateEraseKeys, state))),
                assignedFields.contains(eraseKey))
            : null;
    return new Modification(
        projection.build(),
        table,
        operationColumn,
        positionDeletes,
        newRows,
        returned,
        NamedValue.getNames(returning),
        uniqueCheck,
        eraseGuard,
        state.getNextVariableId());
  }

  /** Only a statement with WHEN clauses reaches rows that its operation may not change. */
  private PlanNode checkPolicies(RowPolicies policies, @Nullable TargetScan target) {
    List<Expression.When> violations = new ArrayList<>();
    for (RowOperation checked :
        List.of(RowOperation.INSERT, RowOperation.UPDATE, RowOperation.DELETE)) {
      if (!operations.contains(checked)) {
        continue;
      }
      Privilege command = Privilege.valueOf(checked.name());
      Expression applies = testOperation(checked);
      if (target != null
          && checked != RowOperation.INSERT
          && operations.contains(RowOperation.NONE)) {
        violations.add(policies.requireExistingRow(applies, command, target.row()));
      }
      if (checked != RowOperation.DELETE) {
        violations.add(policies.requireNewRow(applies, command, row));
        if (state.getAccess().readsTarget()
            && !(checked == RowOperation.INSERT && hidesInsertedRows)) {
          violations.add(policies.requireNewRow(applies, Privilege.SELECT, row));
        }
      }
    }
    return violations.isEmpty() ? plan : policies.checkRows(plan, violations);
  }

  /** An update that leaves the key as it is needs no check, since no live row has an erased key. */
  private Expression hashNewKey(Field eraseKey, TombstoneSet set, @Nullable TargetScan target) {
    int index = table.fields().indexOf(eraseKey);
    Expression hash = KeyLookups.hashKey(set, row.get(index));
    if (target == null) {
      return hash;
    }
    Expression setsKey = testOperation(RowOperation.INSERT);
    if (assignedFields.contains(eraseKey)) {
      setsKey =
          new Expression.Or(
              List.of(
                  setsKey,
                  new Expression.Not(
                      new Expression.Comparison(
                          ComparisonOperator.NOT_DISTINCT,
                          row.get(index),
                          target.row().get(index)))));
    }
    return PlanBuilders.createCase(
        List.of(new Expression.When(setsKey, hash)), PlanBuilders.createNull(hash.type()));
  }

  /** A RETURNING expression must not fail on a row that is not returned. */
  private Expression skipUnchangedRows(Expression value) {
    if (value instanceof Variable || !operations.contains(RowOperation.NONE)) {
      return value;
    }
    Expression resolved = state.resolveUnknown(value);
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                testOperation(RowOperation.NONE), PlanBuilders.createNull(resolved.type()))),
        resolved);
  }

  private Expression applyTransform(PartitionField partition) {
    Expression value = row.get(table.fields().indexOf(table.getField(partition.fieldId())));
    return PartitionTransforms.applyTransform(partition, value);
  }
}
