package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.DataChange.MatchKind;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.binder.MergeBuilder.BoundClause;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.RowOperation;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Binds MERGE. */
final class MergeBinder {
  private final DataChange.Merge merge;
  private final TableDefinition table;
  private final Scope outer;
  private final BindState state;
  private final TargetScan target;
  private final Namespace targetNames;
  private final FromBinder.Source source;

  MergeBinder(DataChange.Merge merge, TableDefinition table, Scope outer) {
    checkClausesReachable(merge.clauses());
    this.merge = merge;
    this.table = table;
    this.outer = outer;
    this.state = outer.state();
    this.target = TargetScan.create(table, state);
    this.targetNames = ModificationBuilder.createNamespace(table, merge.target(), target.row());
    this.source = new FromBinder(outer).bindAll(List.of(merge.source()));
  }

  private static void checkClausesReachable(List<DataChange.MergeClause> clauses) {
    Set<MatchKind> exhausted = EnumSet.noneOf(MatchKind.class);
    for (DataChange.MergeClause clause : clauses) {
      if (exhausted.contains(clause.kind())) {
        throw new WharfException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      if (clause.condition() == null) {
        exhausted.add(clause.kind());
      }
    }
  }

  LogicalStatement.Modification bind() {
    Scope joinScope = outer.createChild(getVisibleNames(MatchKind.MATCHED), Clause.JOIN);
    Expression condition = joinScope.bindCondition(merge.condition(), "JOIN/ON");
    List<BoundClause> clauses = Lists.mapAll(merge.clauses(), this::bindClause);
    MergeBuilder.Result result =
        new MergeBuilder(table, target, source.plan(), !merge.returning().isEmpty(), state)
            .build(
                target.selectRows(List.of(), state), condition, clauses, UnaryOperator.identity());
    ModificationBuilder builder = result.modification();
    builder.declareMerge(!merge.returning().isEmpty());
    clauses.stream()
        .filter(clause -> clause.operation() == RowOperation.UPDATE)
        .forEach(clause -> builder.declareUpdate(target.row(), clause.row()));
    Expression actionName =
        PlanBuilders.createCase(
            Stream.of(RowOperation.INSERT, RowOperation.UPDATE)
                .map(
                    operation ->
                        new When(
                            builder.testOperation(operation),
                            PlanBuilders.createText(operation.name())))
                .toList(),
            PlanBuilders.createText(RowOperation.DELETE.name()));
    Namespace names =
        source
            .namespace()
            .toNullable(result.sourcePresence())
            .combineWith(builder.createResultNamespace(merge.target()));
    Scope scope = outer.createChild(names, Clause.RETURNING).withMergeAction(actionName);
    return builder.build(target, SelectBinder.bindItems(merge.returning(), scope));
  }

  private Namespace getVisibleNames(MatchKind kind) {
    return switch (kind) {
      case MATCHED -> source.namespace().combineWith(targetNames);
      case NOT_MATCHED_BY_SOURCE -> targetNames;
      case NOT_MATCHED_BY_TARGET -> source.namespace();
    };
  }

  private BoundClause bindClause(DataChange.MergeClause clause) {
    MatchKind kind = clause.kind();
    Scope scope = outer.createChild(getVisibleNames(kind), Clause.MERGE_WHEN);
    Expression condition = scope.bindCondition(clause.condition(), "WHEN");
    TargetColumns columns = new TargetColumns(table, state);
    return switch (clause.action()) {
      case DataChange.NoAction() ->
          new BoundClause(kind, condition, RowOperation.NONE, target.row());
      case DataChange.DeleteAction() ->
          new BoundClause(kind, condition, RowOperation.DELETE, target.row());
      case DataChange.UpdateAction(List<DataChange.SetClause> assignments) ->
          new BoundClause(
              kind,
              condition,
              RowOperation.UPDATE,
              columns.bindAssignments(assignments, target.row(), scope.withClause(Clause.UPDATE)));
      case DataChange.InsertAction(List<String> columnNames, List<Expr> values) -> {
        List<Field> fields = columns.resolveInsertFields(columnNames, values.size());
        List<Expression> bound =
            columns.bindValues(values, fields, scope.withClause(Clause.VALUES));
        yield new BoundClause(
            kind, condition, RowOperation.INSERT, columns.completeRow(fields, bound));
      }
    };
  }
}
