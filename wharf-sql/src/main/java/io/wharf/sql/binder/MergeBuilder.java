package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.ast.DataChange.MatchKind;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Lowers MERGE or ON CONFLICT to a join of the target (left) with the source (right), a projection
 * that selects each row's WHEN clause, and one CASE for each column.
 *
 * <p>Invariant: every matched row reaches the position deletes, with the operation NONE if no
 * clause acts on it, so that a target row with several source rows is detected whichever clauses
 * apply.
 */
final class MergeBuilder {
  private static final int NO_CLAUSE = -1;

  /** {@code row} is the row to write, or else the target's. */
  record BoundClause(
      MatchKind kind, Expression condition, RowOperation operation, List<Expression> row) {
    boolean writesRow() {
      return operation == RowOperation.INSERT || operation == RowOperation.UPDATE;
    }
  }

  /** {@code sourcePresence} is NULL for a target row without a source row. */
  record Result(ModificationBuilder modification, Expression sourcePresence) {}

  private final TableDefinition table;
  private final TargetScan target;
  private final PlanNode source;
  private final boolean returnsRows;
  private final BindState state;

  MergeBuilder(
      TableDefinition table,
      TargetScan target,
      PlanNode source,
      boolean returnsRows,
      BindState state) {
    this.table = table;
    this.target = target;
    this.source = source;
    this.returnsRows = returnsRows;
    this.state = state;
  }

  /**
   * Joins {@code targetRows}. {@code joinFilter} may drop joined rows before their clause is
   * selected.
   */
  Result build(
      PlanNode targetRows,
      Expression condition,
      List<BoundClause> clauses,
      UnaryOperator<PlanNode> joinFilter) {
    boolean keepsTarget = hasAction(clauses, MatchKind.NOT_MATCHED_BY_SOURCE);
    boolean keepsSource = hasAction(clauses, MatchKind.NOT_MATCHED_BY_TARGET);

    Projection sourceColumns = Projection.extend(source, state);
    Expression sourcePresence =
        keepsTarget ? sourceColumns.append("source_present", Expression.TRUE) : Expression.TRUE;
    Expression targetAbsent =
        keepsSource ? new Expression.IsNull(target.fileId()) : Expression.FALSE;
    PlanNode join =
        joinFilter.apply(
            PlanBuilders.createJoin(
                getJoinKind(keepsTarget, keepsSource),
                targetRows,
                sourceColumns.build(),
                condition,
                state));

    List<When> unmatchedCases = new ArrayList<>();
    if (keepsSource) {
      unmatchedCases.add(
          new When(targetAbsent, selectClause(clauses, MatchKind.NOT_MATCHED_BY_TARGET)));
    }
    if (keepsTarget) {
      unmatchedCases.add(
          new When(
              new Expression.IsNull(sourcePresence),
              selectClause(clauses, MatchKind.NOT_MATCHED_BY_SOURCE)));
    }
    Projection selection =
        Projection.extend(
            keepsTarget ? filterUnmatchedTargetRows(join, sourcePresence, clauses) : join, state);
    Variable clauseIndex =
        selection.append(
            "clause",
            PlanBuilders.createCase(unmatchedCases, selectClause(clauses, MatchKind.MATCHED)));
    PlanNode plan = selection.build();
    if (!unmatchedCases.isEmpty()) {
      Expression matched =
          Expressions.combineConjuncts(
              Lists.mapAll(unmatchedCases, absent -> new Expression.Not(absent.condition())));
      Expression hasClause =
          PlanBuilders.compareWith(clauseIndex, ComparisonOperator.NOT_EQUAL, NO_CLAUSE);
      plan = new PlanNode.Filter(plan, new Expression.Or(List.of(matched, hasClause)));
    }
    return new Result(applyClauses(plan, clauseIndex, clauses), sourcePresence);
  }

  /**
   * Repeats the conditions of the NOT MATCHED BY SOURCE actions in a form that the optimizer can
   * move into the target's scan.
   */
  private PlanNode filterUnmatchedTargetRows(
      PlanNode join, Expression sourcePresence, List<BoundClause> clauses) {
    List<Expression> alternatives =
        new ArrayList<>(List.of(new Expression.Not(new Expression.IsNull(sourcePresence))));
    for (BoundClause clause : clauses) {
      if (clause.kind == MatchKind.NOT_MATCHED_BY_SOURCE && clause.operation != RowOperation.NONE) {
        alternatives.add(
            Expressions.combineConjuncts(
                Expressions.splitConjuncts(clause.condition).stream()
                    .filter(this::isSafeOnEveryTargetRow)
                    .toList()));
      }
    }
    return alternatives.contains(Expression.TRUE)
        ? join
        : new PlanNode.Filter(join, new Expression.Or(alternatives));
  }

  private boolean isSafeOnEveryTargetRow(Expression conjunct) {
    return !ExpressionAnalysis.isVolatile(conjunct)
        && !Expressions.containsMatch(conjunct, Expression.Subquery.class::isInstance)
        && ExpressionAnalysis.usesOnly(conjunct, target.scan().outputs())
        && !ExpressionAnalysis.mayFail(removeConstantOperands(conjunct));
  }

  /** An operand without columns is folded later, and fails for all rows or for none. */
  private static Expression removeConstantOperands(Expression expression) {
    return Expressions.collectVariables(expression).isEmpty()
        ? PlanBuilders.createNull(expression.type())
        : Expressions.mapChildren(expression, MergeBuilder::removeConstantOperands);
  }

  private static JoinKind getJoinKind(boolean keepsTarget, boolean keepsSource) {
    if (keepsTarget) {
      return keepsSource ? JoinKind.FULL : JoinKind.LEFT;
    }
    return keepsSource ? JoinKind.RIGHT : JoinKind.INNER;
  }

  private static boolean hasAction(List<BoundClause> clauses, MatchKind kind) {
    return clauses.stream()
        .anyMatch(clause -> clause.kind == kind && clause.operation != RowOperation.NONE);
  }

  /** Returns the index of the first clause of {@code kind} that applies, unless it does nothing. */
  private static Expression selectClause(List<BoundClause> clauses, MatchKind kind) {
    List<When> branches = new ArrayList<>();
    for (int index = 0; index < clauses.size(); index++) {
      BoundClause clause = clauses.get(index);
      if (clause.kind == kind) {
        Expression result =
            PlanBuilders.createInteger(clause.operation == RowOperation.NONE ? NO_CLAUSE : index);
        if (clause.condition.equals(Expression.TRUE)) {
          return PlanBuilders.createCase(branches, result);
        }
        branches.add(new When(clause.condition, result));
      }
    }
    return PlanBuilders.createCase(branches, PlanBuilders.createInteger(NO_CLAUSE));
  }

  /** Returns the value that {@code valueOf} gives for a row's clause, or else {@code otherwise}. */
  private static Expression switchOnClause(
      Variable clauseIndex,
      List<BoundClause> clauses,
      Function<BoundClause, Expression> valueOf,
      Expression otherwise) {
    List<When> branches = new ArrayList<>();
    for (int index = 0; index < clauses.size(); index++) {
      Expression value = valueOf.apply(clauses.get(index));
      if (!value.equals(otherwise)) {
        branches.add(
            new When(
                PlanBuilders.compareWith(clauseIndex, ComparisonOperator.EQUAL, index), value));
      }
    }
    return PlanBuilders.createCase(branches, otherwise);
  }

  /** Without RETURNING, the scan need not read a column that every written row replaces. */
  private Expression selectColumnValue(Variable clauseIndex, List<BoundClause> clauses, int index) {
    Expression oldValue = target.row().get(index);
    boolean usesOldValue =
        returnsRows
            || clauses.stream()
                .anyMatch(clause -> clause.writesRow() && clause.row.get(index).equals(oldValue));
    Expression otherwise = usesOldValue ? oldValue : PlanBuilders.createNull(oldValue.type());
    return switchOnClause(
        clauseIndex,
        clauses,
        clause -> clause.writesRow() ? clause.row.get(index) : otherwise,
        otherwise);
  }

  /**
   * If all clauses take the erase key from one source column, a reservation can name its values.
   */
  private void declareEraseKeys(ModificationBuilder builder, List<BoundClause> clauses) {
    Field eraseKey = TableKeys.findEraseKey(table);
    if (eraseKey == null) {
      return;
    }
    int index = table.fields().indexOf(eraseKey);
    List<BoundClause> setters =
        clauses.stream()
            .filter(clause -> !clause.row.get(index).equals(target.row().get(index)))
            .toList();
    List<Expression> keys =
        setters.stream().map(clause -> clause.row.get(index)).distinct().toList();
    if (keys.size() == 1 && isSafeOnEverySourceRow(keys.getFirst())) {
      List<Expression> conditions =
          Lists.mapAll(
              setters,
              clause ->
                  isSafeOnEverySourceRow(clause.condition) ? clause.condition : Expression.TRUE);
      builder.declareEraseKeys(
          new BoundQuery(
              new PlanNode.Filter(source, new Expression.Or(conditions)),
              List.of(new NamedValue(eraseKey.name(), keys.getFirst()))));
    }
  }

  private boolean isSafeOnEverySourceRow(Expression expression) {
    return !ExpressionAnalysis.mayFail(expression)
        && ExpressionAnalysis.usesOnly(expression, source.outputs());
  }

  private ModificationBuilder applyClauses(
      PlanNode input, Variable clauseIndex, List<BoundClause> clauses) {
    Set<RowOperation> operations = EnumSet.of(RowOperation.NONE);
    clauses.forEach(clause -> operations.add(clause.operation));
    Expression operationCode =
        switchOnClause(
            clauseIndex,
            clauses,
            clause -> PlanBuilders.createInteger(clause.operation.getCode()),
            PlanBuilders.createInteger(RowOperation.NONE.getCode()));
    for (int index = 0; index < clauses.size(); index++) {
      state
          .getSharedOperands()
          .guardRows(
              clauses.get(index).row,
              PlanBuilders.compareWith(clauseIndex, ComparisonOperator.EQUAL, index));
    }
    List<Expression> row =
        IntStream.range(0, target.row().size())
            .mapToObj(index -> selectColumnValue(clauseIndex, clauses, index))
            .toList();
    ModificationBuilder builder =
        new ModificationBuilder(table, input, operations, operationCode, row, state);

    declareEraseKeys(builder, clauses);
    return builder;
  }
}
