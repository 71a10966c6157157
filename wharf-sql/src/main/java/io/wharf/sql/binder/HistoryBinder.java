package io.wharf.sql.binder;

import static io.wharf.sql.binder.VersionComparison.LINEAGE_FIELDS;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.binder.VersionComparison.Side;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;

/** Binds {@code table_changes} and RESTORE. */
final class HistoryBinder {
  static final String CHANGES_FUNCTION_NAME = "table_changes";

  private HistoryBinder() {}

  /** Binds the net changes between two versions, with the columns that the later one has. */
  static BoundQuery bindChanges(Expr.FunctionCall call, BindState state) {
    List<Expr> arguments = call.arguments();
    if (arguments.size() != 3) {
      throw WharfException.format(
              SqlState.UNDEFINED_FUNCTION,
              "%s takes a table name and two versions, not %d arguments",
              CHANGES_FUNCTION_NAME,
              arguments.size())
          .withPosition(call.position());
    }
    QualifiedName name =
        Parser.parseName(
            ExpressionBinder.evaluateConstant(
                    arguments.getFirst(), Type.TEXT, CHANGES_FUNCTION_NAME, state)
                .toString());
    ScanVersion.Past from = resolveVersion(new FromItem.AsOf(false, arguments.get(1)), state);
    ScanVersion.Past to = resolveVersion(new FromItem.AsOf(false, arguments.get(2)), state);
    if (from.sequence() > to.sequence()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d is after version %d",
          from.sequence(),
          to.sequence());
    }
    Catalog later = state.getContext().getCatalog().getVersion(to.sequence());
    RelationResolver relations = state.getRelations();
    if (!(relations.resolveRelation(relations.qualifyInView(name), later).relation()
        instanceof Catalog.Table(TableDefinition table))) {
      throw WharfException.format(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table", name);
    }
    state.getAccess().requireSomeColumn(table, Privilege.SELECT);
    Catalog.Relation earlier =
        state
            .getContext()
            .getCatalog()
            .getVersion(from.sequence())
            .findRelation(table.schemaName(), table.name());
    if (earlier != null
        && !(earlier instanceof Catalog.Table(TableDefinition previous)
            && previous.id() == table.id())) {
      throw WharfException.format(
          SqlState.UNDEFINED_TABLE,
          "table \"%s\" was replaced between versions %d and %d, so its rows cannot be paired: compare the versions with FOR VERSION AS OF",
          table.name(),
          from.sequence(),
          to.sequence());
    }
    VersionComparison comparison = new VersionComparison(table, from, to, state);
    List<String> replacedNames = comparison.listReplacedColumnNames();
    // A grant or a policy on a column says nothing about the dropped column of the same name.
    if (!replacedNames.isEmpty() && !state.getAccess().canSelect(table)) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for table %s: column \"%s\" was dropped and added again between versions %d and %d, so comparing them needs SELECT on all columns and rows",
          table.name(),
          replacedNames.getFirst(),
          from.sequence(),
          to.sequence());
    }
    PlanNode removed =
        describeChanges(table, comparison.selectRemovedRows(), "delete", "update_preimage", state);
    PlanNode added =
        describeChanges(table, comparison.selectAddedRows(), "insert", "update_postimage", state);
    List<Variable> outputs = state.copyVariables(added.outputs());
    return state
        .getAccess()
        .restrictRead(
            table,
            new BoundQuery(
                new PlanNode.UnionAll(List.of(removed, added), outputs),
                Lists.mapAll(outputs, output -> new NamedValue(output.name(), output))),
            state);
  }

  /**
   * Lowers RESTORE to a modification that deletes the rows added since, and writes the rows removed
   * since to new files. So no file's deletion vector shrinks, and the table's keys are enforced.
   */
  static BoundStatement bindRestore(Command.Restore restore, BindState state) {
    if (state.getRelations().findRelation(restore.table(), state.getContext().getCatalog())
        == null) {
      return bindRestoreDropped(restore, state);
    }
    TableDefinition table = state.getRelations().resolveTable(restore.table());
    state
        .getAccess()
        .require(table, Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);
    ScanVersion.Past version = resolveVersion(restore.asOf(), state);
    if (state.getContext().getCatalog().getVersion(version.sequence()).findDefinition(table.id())
        == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_TABLE,
          "table \"%s\" does not exist in version %d",
          table.name(),
          version.sequence());
    }
    VersionComparison comparison =
        new VersionComparison(table, version, new ScanVersion.Unvalidated(), state);
    Side added = comparison.selectAddedRows();
    PlanNode deletions = tagRows(added, RowOperation.DELETE, state);
    Side removed = comparison.selectRemovedRows();
    PlanNode insertions = tagRows(removed, RowOperation.INSERT, state);
    List<Variable> outputs = state.copyVariables(deletions.outputs());
    int fieldCount = table.fields().size();
    List<Variable> lineage = outputs.subList(fieldCount, outputs.size());
    TargetScan target =
        new TargetScan(
            added.scan(),
            List.copyOf(outputs.subList(0, fieldCount)),
            lineage.get(LINEAGE_FIELDS.indexOf(Field.FILE_ID)),
            lineage.get(LINEAGE_FIELDS.indexOf(Field.POSITION)),
            lineage.get(LINEAGE_FIELDS.indexOf(Field.ROW_ID)));
    ModificationBuilder builder =
        new ModificationBuilder(
            table,
            new PlanNode.UnionAll(List.of(deletions, insertions), outputs),
            ModificationBuilder.RESTORE_OPERATIONS,
            outputs.getLast(),
            target.row(),
            state);
    return new BoundStatement.Undo(
        builder.build(target, List.of()),
        countRows(
            new PlanNode.Filter(removed.rows(), removed.isUnpaired()),
            UndoneRow.DELETED.createCode(),
            state),
        version.sequence(),
        null);
  }

  /** Returns the query for each value of {@code code} in {@code rows}, and its row count. */
  static LogicalStatement.Query countRows(PlanNode rows, Expression code, BindState state) {
    Projection projection = new Projection(rows, state);
    Variable key = projection.append("kind", code);
    AggregateCall count =
        AggregateCall.countRows(state.allocateVariable("count", Type.BIGINT), null);
    return new LogicalStatement.Query(
        new PlanNode.Aggregate(
            projection.build(), List.of(key), List.of(count), PlanNode.Step.SINGLE),
        List.of("kind", "count"),
        state.getNextVariableId());
  }

  /**
   * DROP TABLE ends the history of a table that has erasures, so a retained version has no erased
   * row.
   */
  private static BoundStatement bindRestoreDropped(Command.Restore restore, BindState state) {
    ScanVersion.Past version = resolveVersion(restore.asOf(), state);
    Catalog past = state.getContext().getCatalog().getVersion(version.sequence());
    if (!(state.getRelations().resolveRelation(restore.table(), past).relation()
        instanceof Catalog.Table(TableDefinition source))) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table", restore.table());
    }
    state.getAccess().requireRead(source);
    TableDefinition renamed = state.getContext().getCatalog().findDefinition(source.id());
    if (renamed != null) {
      throw WharfException.format(
          SqlState.UNDEFINED_TABLE,
          "table \"%s\" was not dropped, but renamed to \"%s\"",
          source.name(),
          renamed.name());
    }
    state.getRelations().checkSchemaExists(source.schemaName());
    PlanNode rows = PastRows.scanVersion(source, version, state);
    TableDefinition copy = source.copyWithId(state.getContext().allocateTableId());
    ModificationBuilder builder =
        new ModificationBuilder(
            EraseDomains.isMember(copy)
                ? new MembershipBinder(state.getContext().getCatalog())
                    .restoreMember(copy, state.getContext()::allocateTableId)
                : copy,
            rows,
            RowOperation.INSERT,
            List.copyOf(rows.outputs()),
            state);
    return new BoundStatement.RestoreDropped(
        new BoundStatement.CreateTableAs(
            builder.build(null, List.of()).withoutEraseGuard(), List.of()),
        source,
        version.sequence());
  }

  private static ScanVersion.Past resolveVersion(FromItem.AsOf asOf, BindState state) {
    return new ScanVersion.Past(RelationBinder.resolveVersion(asOf, state));
  }

  private static PlanNode describeChanges(
      TableDefinition table, Side side, String unpairedType, String pairedType, BindState state) {
    Projection projection = new Projection(side.rows(), state);
    side.columns()
        .subList(0, table.fields().size())
        .forEach(column -> projection.append(column.name(), column));
    projection.append(
        "_change_type",
        PlanBuilders.createCase(
            List.of(new Expression.When(side.isUnpaired(), PlanBuilders.createText(unpairedType))),
            PlanBuilders.createText(pairedType)));
    projection.append(Field.ROW_ID.name(), KeyLookups.getColumn(side.scan(), Field.ROW_ID));
    return projection.build();
  }

  private static PlanNode tagRows(Side side, RowOperation operation, BindState state) {
    Projection projection = new Projection(side.rows(), state);
    side.columns().forEach(column -> projection.append(column.name(), column));
    projection.append("operation", PlanBuilders.createInteger(operation.getCode()));
    return projection.build();
  }
}
