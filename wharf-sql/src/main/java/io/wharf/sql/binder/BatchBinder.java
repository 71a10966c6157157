package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundBatch.Precedence;
import io.wharf.sql.binder.BoundStatement.ModifyKind;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds several executions of an INSERT, UPDATE or DELETE as one statement, whose source has a row
 * with the parameters of each execution.
 *
 * <p>Invariant: an execution reads and changes only rows with its key, and gives no row another
 * key. So executions with different keys commute. A statement for which that is not proven is
 * refused.
 */
public final class BatchBinder {
  private final BindState state;
  private final Scope outer;
  private final DataChange statement;
  private final TableDefinition table;
  private final TargetColumns columns;
  private final PlanNode.Values source;
  private final Variable executionIndex;
  private final Set<Variable> varyingColumns = new HashSet<>();

  /** Every expression of the statement that may use a parameter. */
  private final List<Expression> expressions = new ArrayList<>();

  private final List<Expression> partitionValues = new ArrayList<>();
  private final List<Expression> key = new ArrayList<>();
  private final List<Expression> comparedValues = new ArrayList<>();

  /** What an execution must satisfy to be subject to {@link #precedence}. */
  private final List<Expression> precedenceConditions = new ArrayList<>();

  private Precedence precedence = Precedence.NONE;
  private boolean scansTable;

  private BatchBinder(DataChange statement, BatchParameters parameters, BindContext context) {
    this.statement = statement;
    state = new BindState(context, new ParameterTypes(parameters.types()));
    outer = Scope.createRoot(state);
    table = state.getRelations().resolveTable(statement.target().name());
    columns = new TargetColumns(table, state);
    state.getAccess().requireChange(table, statement, state);
    List<Variable> parameterColumns =
        Lists.mapAll(parameters.types(), type -> state.allocateVariable("parameter", type));
    state.getParameters().replaceWithColumns(parameterColumns);
    parameters.varyingIndexes().forEach(index -> varyingColumns.add(parameterColumns.get(index)));
    executionIndex = state.allocateVariable("execution", Type.INTEGER);
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Constant> values : parameters.rows()) {
      List<Expression> row = new ArrayList<>(values);
      row.add(PlanBuilders.createInteger(rows.size()));
      rows.add(row);
    }
    source =
        new PlanNode.Values(rows, Lists.concatenate(parameterColumns, List.of(executionIndex)));
  }

  /** Returns false if the syntax of {@code statement} shows that {@link #bind} cannot accept it. */
  public static boolean isCandidate(Statement statement) {
    return statement instanceof DataChange change
        && change.with().isEmpty()
        && change.returning().isEmpty()
        && switch (change) {
          case DataChange.Insert insert ->
              insert.source().body() instanceof Query.ValuesList values
                  && values.rows().size() == 1
                  && insert.source().equals(Query.ofBody(values));
          case DataChange.Update update -> update.from().isEmpty() && update.where() != null;
          case DataChange.Delete delete -> delete.using().isEmpty() && delete.where() != null;
          case DataChange.Merge _ -> false;
        };
  }

  /**
   * Returns null if the {@code executions}, which are lists of parameters, must run one at a time.
   */
  public static @Nullable BoundBatch bind(
      Statement statement, List<List<Constant>> executions, BindContext context) {
    Conventions conventions = context.findPreparedConventions();
    if (!isCandidate(statement)
        || (conventions != null && !conventions.equals(context.getConventions()))) {
      return null;
    }
    BatchParameters parameters = BatchParameters.unifyTypes(executions);
    return parameters == null
        ? null
        : new BatchBinder((DataChange) statement, parameters, context).bindStatement();
  }

  private @Nullable BoundBatch bindStatement() {
    // An execution that a later one overwrites would escape its check.
    if (state.getAccess().findTargetPolicies() != null) {
      return null;
    }
    return switch (statement) {
      case DataChange.Insert insert -> bindInsert(insert);
      case DataChange.Update update ->
          bindRowChange(ModifyKind.UPDATE, update.where(), update.assignments());
      case DataChange.Delete delete -> bindRowChange(ModifyKind.DELETE, delete.where(), List.of());
      case DataChange.Merge _ -> null;
    };
  }

  private @Nullable BoundBatch bindInsert(DataChange.Insert insert) {
    List<Expr> values = ((Query.ValuesList) insert.source().body()).rows().getFirst();
    List<Field> fields = columns.resolveInsertFields(insert.columnNames(), values.size());
    List<Expression> row =
        columns.completeRow(
            fields,
            columns.bindValues(values, fields, outer.createChild(Namespace.EMPTY, Clause.VALUES)));
    expressions.addAll(row);
    DataChange.OnConflict clause = insert.onConflict();
    if (clause == null || !UpsertBinder.isEffective(clause, table)) {
      return createBatch(
          ModifyKind.INSERT,
          new ModificationBuilder(table, source, RowOperation.INSERT, row, state),
          null,
          true);
    }
    UpsertBinder upsert = new UpsertBinder(insert, clause, table, source, row, outer);
    List<Expression> oldRow = upsert.getTarget().row();
    List<Expression> updatedRow = upsert.getUpdatedRow();
    expressions.addAll(updatedRow);
    expressions.add(upsert.getUpdateCondition());
    for (Field field : TableKeys.getUniqueKey(table)) {
      int index = table.fields().indexOf(field);
      Expression value = row.get(index);
      if (!isKeyValue(value)
          || !(updatedRow.get(index).equals(oldRow.get(index))
              || updatedRow.get(index).equals(value))) {
        return null;
      }
      key.add(value);
    }
    requireValidRow(row, oldRow);
    boolean alwaysUpdates = clause.updatesRow() && clause.where() == null;
    if (!clause.updatesRow()) {
      precedence = Precedence.FIRST;
    } else if (alwaysUpdates) {
      precedence = compareOverwrites(oldRow, row, updatedRow) ? Precedence.LAST : Precedence.NONE;
    }
    return createBatch(
        ModifyKind.UPSERT,
        upsert.build(/* hasDistinctKeys= */ true),
        upsert.getTarget(),
        alwaysUpdates);
  }

  /**
   * Returns whether an upsert can leave the same row as an insert of its {@code proposedRow}, after
   * an earlier one with the same values in the columns that it does not assign.
   */
  private boolean compareOverwrites(
      List<Expression> oldRow, List<Expression> proposedRow, List<Expression> updatedRow) {
    for (int index = 0; index < oldRow.size(); index++) {
      Expression proposed = proposedRow.get(index);
      Expression updated = updatedRow.get(index);
      if (updated.equals(oldRow.get(index))) {
        comparedValues.add(proposed);
      } else if (!updated.equals(proposed)) {
        if (!isKeyValue(updated) || !isKeyValue(proposed)) {
          return false;
        }
        precedenceConditions.add(
            new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, updated, proposed));
      }
    }
    return true;
  }

  private @Nullable BoundBatch bindRowChange(
      ModifyKind kind, @Nullable Expr where, List<DataChange.SetClause> assignments) {
    TargetScan target = TargetScan.create(table, state);
    Namespace names = ModificationBuilder.createNamespace(table, statement.target(), target.row());
    Expression condition = outer.createChild(names, Clause.WHERE).bindCondition(where, "WHERE");
    List<Expression> row =
        columns.bindAssignments(assignments, target.row(), outer.createChild(names, Clause.UPDATE));
    expressions.add(condition);
    expressions.addAll(row);
    Map<Variable, Field> unassignedFields = new HashMap<>();
    boolean overwrites = true;
    for (int index = 0; index < row.size(); index++) {
      if (row.get(index).equals(target.row().get(index))) {
        unassignedFields.put((Variable) row.get(index), table.fields().get(index));
      } else {
        overwrites &= usesOnlyParameters(row.get(index));
      }
    }
    Set<Integer> keyFieldIds = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      Field field = addKeyValue(conjunct, unassignedFields);
      if (field != null) {
        keyFieldIds.add(field.id());
      } else {
        overwrites &= ExpressionAnalysis.usesOnly(conjunct, unassignedFields.keySet());
      }
    }
    if (key.isEmpty()
        || ExpressionAnalysis.isVolatile(condition)
        || !unassignedFields.values().containsAll(TableKeys.getUniqueKey(table))) {
      return null;
    }
    scansTable =
        Stream.concat(table.indexFieldIds().stream(), table.sortFieldIds().stream().limit(1))
            .noneMatch(keyFieldIds::contains);
    if (overwrites) {
      precedence = kind == ModifyKind.DELETE ? Precedence.FIRST : Precedence.LAST;
      requireValidRow(row, target.row());
    }
    PlanNode matches =
        PlanBuilders.createFilter(
            PlanBuilders.createJoin(
                PlanNode.JoinKind.INNER, target.scan(), source, Expression.TRUE),
            condition,
            state);
    ModificationBuilder builder =
        new ModificationBuilder(
            table,
            matches,
            kind == ModifyKind.DELETE ? RowOperation.DELETE : RowOperation.UPDATE,
            row,
            state);
    builder.declareUpdate(target.row(), row);
    return createBatch(kind, builder, target, false);
  }

  /**
   * Extends the key if {@code conjunct} equates one of {@code fields} with parameters, and returns
   * that field or null.
   */
  private @Nullable Field addKeyValue(Expression conjunct, Map<Variable, Field> fields) {
    if (conjunct
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
        && operator == ComparisonOperator.EQUAL) {
      Expression column = usesOnlyParameters(left) ? right : left;
      Expression value = usesOnlyParameters(left) ? left : right;
      Field field = column instanceof Variable variable ? fields.get(variable) : null;
      if (field != null && isKeyValue(value)) {
        key.add(value);
        return field;
      }
    }
    return null;
  }

  /**
   * An execution is omitted only if its {@code row} would pass the checks that the other one's
   * does.
   */
  private void requireValidRow(List<Expression> row, List<Expression> oldRow) {
    for (PartitionField partition : table.partitioning()) {
      partitionValues.add(
          PartitionTransforms.applyTransform(
              partition, row.get(table.fields().indexOf(table.getField(partition.fieldId())))));
    }
    Field eraseKey = TableKeys.findEraseKey(table);
    for (int index = 0; index < row.size(); index++) {
      Field field = table.fields().get(index);
      if (row.get(index).equals(oldRow.get(index))) {
        continue;
      }
      for (Expression.When violation : RowChecks.listViolations(table, field, row.get(index))) {
        precedenceConditions.add(new Expression.Not(violation.condition()));
      }
      if (RowChecks.isCheckedOnlyByWriter(field.type())) {
        precedenceConditions.add(new Expression.IsNull(row.get(index)));
      }
      if (field.equals(eraseKey)) {
        comparedValues.add(row.get(index));
      }
    }
  }

  private boolean usesOnlyParameters(Expression expression) {
    return ExpressionAnalysis.usesOnly(expression, source.outputs());
  }

  /**
   * Returns whether the parameters decide {@code value}, and equal values have one representation.
   */
  private boolean isKeyValue(Expression value) {
    Type type = value.type();
    return usesOnlyParameters(value)
        && !ExpressionAnalysis.isVolatile(value)
        && !type.hasUnequalEquivalents()
        && !type.isDecimalFloat()
        && !ComparisonKeys.isHeldAsText(type);
  }

  private @Nullable BoundBatch createBatch(
      ModifyKind kind,
      ModificationBuilder builder,
      @Nullable TargetScan target,
      boolean changesOneRow) {
    // A subquery could read the rows of another execution.
    if (expressions.stream()
        .anyMatch(
            expression ->
                state.getSharedOperands().needsInput(expression)
                    || !BatchParameters.ignoresTypes(expression, varyingColumns))) {
      return null;
    }
    boolean hasKnownCounts = changesOneRow && TableKeys.findEraseKey(table) == null;
    LogicalStatement.Modification modification =
        builder.build(
            target,
            hasKnownCounts
                ? List.of()
                : List.of(new NamedValue(executionIndex.name(), executionIndex)));
    return new BoundBatch(
        new BoundStatement.Modify(kind, modification, List.of(), false, false),
        createInspection(),
        key.size(),
        comparedValues.size(),
        precedence,
        scansTable);
  }

  private LogicalStatement.Query createInspection() {
    List<Expression> values =
        new ArrayList<>(
            List.of(executionIndex, Expressions.combineConjuncts(precedenceConditions)));
    values.addAll(key);
    values.addAll(comparedValues);
    Set<Expression> checks = new LinkedHashSet<>();
    expressions.forEach(expression -> collectChecks(expression, checks));
    partitionValues.forEach(expression -> collectChecks(expression, checks));
    values.addAll(checks);
    Projection projection = new Projection(source, state);
    List<String> names = Lists.mapAll(values, value -> projection.append("value", value).name());
    return new LogicalStatement.Query(projection.build(), names, state.getNextVariableId());
  }

  /** A single execution evaluates these while it is planned, even if it then matches no row. */
  private void collectChecks(Expression expression, Set<Expression> checks) {
    if (!usesOnlyParameters(expression)) {
      Expressions.getChildren(expression).forEach(child -> collectChecks(child, checks));
    } else if (ExpressionAnalysis.mayFail(expression)) {
      checks.add(expression);
    }
  }
}
