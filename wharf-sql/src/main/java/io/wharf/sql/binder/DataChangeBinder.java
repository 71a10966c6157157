package io.wharf.sql.binder;

import static io.wharf.sql.optimizer.Plans.containsVolatileCall;

import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.Query;
import io.wharf.sql.binder.BoundStatement.ModifyKind;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE and DELETE. */
final class DataChangeBinder {
  private final DataChange statement;
  private final BindState state;
  private final Scope outer;
  private final boolean isTopLevel;
  private final TableDefinition table;
  private final TargetColumns columns;

  DataChangeBinder(DataChange statement, BindState state) {
    this(statement, Scope.createRoot(state));
  }

  DataChangeBinder(DataChange statement, Scope enclosing) {
    this.statement = statement;
    this.state = enclosing.state();
    this.isTopLevel = enclosing.parent() == null;
    this.outer = QueryBinder.bindWithClause(statement.with(), enclosing);
    this.table = state.getRelations().resolveTable(statement.target().name());
    this.columns = new TargetColumns(table, state);
    state.getAccess().requireChange(table, statement, state);
  }

  BoundStatement.Modify bind() {
    return switch (statement) {
      case DataChange.Insert insert -> bindInsert(insert);
      case DataChange.Update update ->
          createResult(
              ModifyKind.UPDATE,
              bindRowChange(
                  RowOperation.UPDATE, update.from(), update.where(), update.assignments()));
      case DataChange.Delete delete ->
          createResult(
              ModifyKind.DELETE,
              bindRowChange(RowOperation.DELETE, delete.using(), delete.where(), List.of()));
      case DataChange.Merge merge ->
          createResult(ModifyKind.MERGE, new MergeBinder(merge, table, outer).bind());
    };
  }

  /** A part of a statement may precede the use of a parameter, whose type is then unknown. */
  private List<Type> getParameterTypes() {
    return isTopLevel ? state.getParameters().getTypes() : List.of();
  }

  private BoundStatement.Modify createResult(ModifyKind kind, Modification modification) {
    return new BoundStatement.Modify(
        kind, modification, getParameterTypes(), state.isReusable(), false);
  }

  private BoundStatement.Modify bindInsert(DataChange.Insert insert) {
    BoundQuery source =
        insert.source().body() instanceof Query.ValuesList values
                && insert.source().equals(Query.ofBody(values))
            ? bindInsertValues(values.rows(), insert.columnNames())
            : QueryBinder.bind(insert.source(), outer);
    List<Field> fields = columns.resolveInsertFields(insert.columnNames(), source.columns().size());
    List<Expression> row = columns.completeRow(fields, NamedValue.getValues(source.columns()));
    DataChange.OnConflict clause = insert.onConflict();
    if (clause == null || !UpsertBinder.isEffective(clause, table)) {
      ModificationBuilder builder =
          new ModificationBuilder(table, source.plan(), RowOperation.INSERT, row, state);
      return createResult(
          ModifyKind.INSERT, builder.build(null, bindReturning(builder, Namespace.EMPTY)));
    }
    UpsertBinder upsert = new UpsertBinder(insert, clause, table, source.plan(), row, outer);
    ModificationBuilder builder =
        upsert.build(source.plan() instanceof PlanNode.Values values && values.rows().size() == 1);
    Modification modification =
        builder.build(upsert.getTarget(), bindReturning(builder, Namespace.EMPTY));
    // A result that depends on the existing rows could not be repeated after a conflict.
    boolean dependsOnRows =
        !clause.updatesRow() || clause.where() != null || !insert.returning().isEmpty();
    return new BoundStatement.Modify(
        ModifyKind.UPSERT,
        modification,
        getParameterTypes(),
        state.isReusable(),
        dependsOnRows && !TableDefinition.isTemporarySchema(table.schemaName()));
  }

  /** Each value converts directly to its column's type, not to a type common to all rows. */
  private BoundQuery bindInsertValues(List<List<Expr>> rows, List<String> columnNames) {
    List<Field> fields = columns.resolveInsertFields(columnNames, rows.getFirst().size());
    Scope scope = outer.createChild(Namespace.EMPTY, Clause.VALUES);
    List<List<Expression>> values =
        Lists.mapAll(rows, row -> columns.bindValues(row, fields, scope));
    List<Variable> outputs =
        Lists.mapAll(fields, field -> state.allocateVariable(field.name(), field.type()));
    return new BoundQuery(
        QueryBinder.createValues(values, outputs, state),
        NamedValue.zip(Lists.mapAll(fields, Field::name), outputs));
  }

  /** A target row that joins several rows of {@code from} is changed once, with any one of them. */
  private Modification bindRowChange(
      RowOperation operation,
      List<FromItem> from,
      @Nullable Expr where,
      List<DataChange.SetClause> assignments) {
    TargetScan target = TargetScan.create(table, state);
    FromBinder.Source source = new FromBinder(outer).bindAll(from);
    Namespace names =
        ModificationBuilder.createNamespace(table, statement.target(), target.row())
            .combineWith(source.namespace());
    Expression condition = outer.createChild(names, Clause.WHERE).bindCondition(where, "WHERE");
    List<Expression> row =
        columns.bindAssignments(assignments, target.row(), outer.createChild(names, Clause.UPDATE));
    PlanNode targetRows =
        target.selectRows(
            List.of(operation == RowOperation.UPDATE ? Privilege.UPDATE : Privilege.DELETE), state);
    PlanNode matches = PlanBuilders.createFilter(source.plan(), condition, state);
    PlanNode plan;
    if (from.isEmpty()) {
      plan = PlanBuilders.createFilter(targetRows, condition, state);
    } else if (statement.returning().isEmpty()
        && !mayUseSource(row, source.namespace())
        && !containsVolatileCall(matches)) {
      // EXISTS needs no deduplication, but would make volatile calls more or less often than a
      // join.

      plan =
          new PlanNode.Filter(
              targetRows,
              new Expression.Subquery(Expression.SubqueryKind.EXISTS, matches, null, Type.BOOLEAN));
    } else {
      PlanNode product =
          PlanBuilders.createJoin(JoinKind.INNER, targetRows, source.plan(), Expression.TRUE);
      plan =
          PlanBuilders.keepFirstRows(
              PlanBuilders.createFilter(product, condition, state),
              List.of(target.fileId(), target.position()),
              List.of(),
              state);
    }
    ModificationBuilder builder = new ModificationBuilder(table, plan, operation, row, state);
    builder.declareUpdate(target.row(), row);
    return builder.build(target, bindReturning(builder, source.namespace()));
  }

  private boolean mayUseSource(List<Expression> row, Namespace source) {
    Set<Variable> variables = new HashSet<>();
    row.forEach(value -> variables.addAll(Expressions.collectVariables(value)));
    return source.definesAny(variables)
        || row.stream().anyMatch(state.getSharedOperands()::needsInput);
  }

  private List<NamedValue> bindReturning(ModificationBuilder builder, Namespace source) {
    Namespace names = builder.createResultNamespace(statement.target()).combineWith(source);
    return SelectBinder.bindItems(
        statement.returning(), outer.createChild(names, Clause.RETURNING));
  }
}
