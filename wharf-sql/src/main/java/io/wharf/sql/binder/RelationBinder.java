package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.binder.FromBinder.Source;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a reference to a table, a view, a system table or a WITH query. */
final class RelationBinder {
  private RelationBinder() {}

  static Source bind(FromItem.Named reference, Scope scope) {
    BindState state = scope.state();
    QualifiedName name = reference.name();
    Scope.CommonTable commonTable =
        name.schemaName() == null ? scope.findCommonTable(name.name()) : null;
    if (commonTable != null) {
      checkNoAsOf(reference);
      return createSource(bindCommonTable(commonTable, name, state), null, reference);
    }
    Catalog catalog = state.getContext().getCatalog();
    ScanVersion version = PlanNode.Scan.CURRENT_VERSION;
    if (reference.asOf() != null) {
      long sequence = resolveVersion(reference.asOf(), state);
      version = new ScanVersion.Past(sequence);
      catalog = catalog.getVersion(sequence);
    }
    RelationResolver.Match match = state.getRelations().resolveRelation(name, catalog);
    if (!(match.relation() instanceof Catalog.Table)) {
      checkNoAsOf(reference);
    }
    state.getAccess().recordRelation(match.relation());
    BoundQuery relation =
        switch (match.relation()) {
          case Catalog.Table(TableDefinition table) -> {
            state.getAccess().requireSomeColumn(table, Privilege.SELECT);
            if (state.executes() && !StoredViews.isPopulated(table)) {
              throw WharfException.format(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "materialized view \"%s\" has not been populated: use REFRESH MATERIALIZED VIEW",
                  table.name());
            }
            yield exposeOutputs(
                version instanceof ScanVersion.Past past
                    ? PastRows.scanVersion(table, past, state)
                    : createScan(table, version, List.of(), state));
          }
          case Catalog.View(ViewDefinition view) -> bindGuardedView(view, name.position(), state);
          case Catalog.Empty(List<ResultColumn> columns) -> bindEmptyRelation(columns, state);
          case Catalog.External external when external.equals(ErasureRequestsView.RELATION) ->
              ErasureRequestsView.bindRows(state);
          case Catalog.External external when HistoryViews.listRelations().contains(external) ->
              HistoryViews.bindRows(external, state);
          case Catalog.External(
                  String sourceName,
                  List<ResultColumn> columns,
                  long rowCount,
                  _) -> {
            state.getAccess().recordSystemRead(sourceName);
            yield exposeOutputs(createExternalInput(sourceName, columns, false, rowCount, state));
          }
        };
    TableDefinition table =
        match.relation() instanceof Catalog.Table(TableDefinition definition) ? definition : null;
    BoundQuery visible =
        state.getRelations().selectVisibleColumns(name.position(), name.name(), table, relation);
    return createSource(
        table == null ? visible : state.getAccess().restrictRead(table, visible, state),
        match.schemaName(),
        reference);
  }

  /** Returns a scan that outputs all fields of {@code table}, and then {@code systemFields}. */
  static PlanNode.Scan createScan(
      TableDefinition table, ScanVersion version, List<Field> systemFields, BindState state) {
    List<Field> fields =
        state.getContext().getCatalog().mayViolateNotNull(table.id(), version)
            ? table.withNullableFields().fields()
            : table.fields();
    List<PlanNode.ScanColumn> columns =
        createColumns(Lists.concatenate(fields, systemFields), state);
    return new PlanNode.Scan(
        state.allocateScanId(),
        table.id(),
        table.name(),
        version,
        columns,
        Expression.TRUE,
        List.of(),
        false,
        Lists.mapAll(columns, PlanNode.ScanColumn::variable),
        /* buckets= */ null);
  }

  /** Returns {@code scan} with {@code fields} as further outputs. */
  static PlanNode.Scan addColumns(PlanNode.Scan scan, List<Field> fields, BindState state) {
    List<PlanNode.ScanColumn> columns = createColumns(fields, state);
    return new PlanNode.Scan(
        scan.scanId(),
        scan.tableId(),
        scan.tableName(),
        scan.version(),
        Lists.concatenate(scan.columns(), columns),
        scan.filter(),
        scan.dynamicFilters(),
        scan.replicated(),
        Lists.concatenate(scan.outputs(), Lists.mapAll(columns, PlanNode.ScanColumn::variable)),
        /* buckets= */ null);
  }

  private static List<PlanNode.ScanColumn> createColumns(List<Field> fields, BindState state) {
    return Lists.mapAll(
        fields,
        field ->
            new PlanNode.ScanColumn(state.allocateVariable(field.name(), field.type()), field));
  }

  static PlanNode createExternalInput(
      String sourceName,
      List<ResultColumn> columns,
      boolean distributed,
      long estimatedRowCount,
      BindState state) {
    return new PlanNode.ExternalInput(
        sourceName,
        IntStream.range(0, columns.size()).boxed().toList(),
        distributed,
        estimatedRowCount,
        Lists.mapAll(columns, column -> state.allocateVariable(column.name(), column.type())));
  }

  static BoundQuery bindEmptyRelation(List<ResultColumn> columns, BindState state) {
    return exposeOutputs(
        new PlanNode.Values(
            List.of(),
            Lists.mapAll(columns, column -> state.allocateVariable(column.name(), column.type()))));
  }

  private static BoundQuery exposeOutputs(PlanNode plan) {
    return new BoundQuery(
        plan, Lists.mapAll(plan.outputs(), output -> new NamedValue(output.name(), output)));
  }

  private static Source createSource(
      BoundQuery relation, @Nullable String schemaName, FromItem.Named reference) {
    return new Source(
        relation.plan(),
        Namespace.of(schemaName, reference.name().name(), relation.columns(), reference.alias()));
  }

  private static BoundQuery bindCommonTable(
      Scope.CommonTable commonTable, QualifiedName name, BindState state) {
    if (commonTable instanceof Scope.IteratedTable(var rows, var columnNames)) {
      List<Variable> outputs = state.copyVariables(rows.outputs());
      return new BoundQuery(
          new PlanNode.WorkingTable(rows.rowsId(), outputs), NamedValue.zip(columnNames, outputs));
    }
    if (commonTable instanceof Scope.RowlessChange) {
      throw WharfException.format(
              SqlState.FEATURE_NOT_SUPPORTED,
              "WITH query \"%s\" does not have a RETURNING clause",
              name)
          .withPosition(name.position());
    }
    if (!(commonTable instanceof Scope.DefinedTable table)) {
      throw WharfException.format(
              SqlState.INVALID_RECURSION,
              "WITH query \"%s\" can be used only after its definition, or in the last operand of its UNION",
              name)
          .withPosition(name.position());
    }
    state.addRelations(table.relationCount());
    state.addInlinedPlan(table.plan());
    List<Variable> outputs = state.copyVariables(table.plan().outputs());
    return new BoundQuery(
        new PlanNode.CteReference(table.cteId(), table.plan(), outputs),
        NamedValue.zip(table.columnNames(), outputs));
  }

  /** A view of a table that the user may not select is a security barrier. */
  private static BoundQuery bindGuardedView(ViewDefinition view, int position, BindState state) {
    AccessChecker access = state.getAccess();
    int hiddenReadCount = access.getHiddenReadCount();
    BoundQuery query = access.bindInView(view, () -> bindView(view, position, state));
    if (access.getHiddenReadCount() == hiddenReadCount) {
      return query;
    }
    if (PlanNodes.containsMatch(query.plan(), RelationBinder::mayOmitRows)) {
      access.listHiddenReads(hiddenReadCount).forEach(state.getContext()::hideBounds);
    }
    return new BoundQuery(
        hideRows(query.plan(), "SELECT on the tables of view \"" + view.name() + "\"", state),
        query.columns());
  }

  private static boolean mayOmitRows(PlanNode node) {
    return !(node instanceof PlanNode.Scan
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.UnionAll
        || node instanceof PlanNode.Sort);
  }

  /**
   * Returns {@code rows} behind a security barrier. No error, plan or progress of the statement
   * then tells its user about the rows that they omit.
   *
   * @param requirement what EXPLAIN would need
   */
  static PlanNode hideRows(PlanNode rows, String requirement, BindState state) {
    if (state.isExplained()) {
      throw new WharfException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: EXPLAIN needs " + requirement);
    }
    state.getContext().hideProgress();
    return new PlanNode.Barrier(rows);
  }

  /** An error inside the view is reported at {@code position}, that of the reference. */
  static BoundQuery bindView(ViewDefinition stored, int position, BindState state) {
    try {
      boolean isBuiltin = BuiltinCatalog.getRelations().containsKey(stored.schemaName());
      if (!isBuiltin) {
        state.addViewText(stored.queryText());
      }
      boolean needsMigration = stored.sources() == null && state.executes() && !isBuiltin;
      ViewDefinition view =
          needsMigration ? StoredDefinitions.migrateView(stored, state.getContext()) : stored;
      RelationResolver relations = state.getRelations();
      Supplier<BoundQuery> binder =
          () ->
              QueryBinder.bind(Parser.parseQuery(view.queryText()), Scope.createRoot(state))
                  .project(state);
      Supplier<BoundQuery> viewBinder =
          () ->
              relations.bindWithoutRecording(
                  () -> relations.bindViewQuery(view.schemaName(), new ViewSources(view), binder));
      // Drivers query pg_type within a user's transaction. It has only built-in types.
      BoundQuery query =
          view.schemaName().equals(RelationResolver.CATALOG_SCHEMA) && view.name().equals("pg_type")
              ? relations.bindWithoutListing(viewBinder)
              : viewBinder.get();
      if (view.schemaName().equals(RelationResolver.CATALOG_SCHEMA)) {
        state.getCatalogColumns().registerColumns(query.columns());
      }
      return new BoundQuery(
          query.plan(), NamedValue.rename(query.columns(), view.columnNames(), view.name()));
    } catch (WharfException e) {
      String prefix =
          e.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX
              ? ""
              : "in view \"" + stored.name() + "\": ";
      throw new WharfException(e.getSqlState(), prefix + e.getMessage(), e).withPosition(position);
    }
  }

  static long resolveVersion(FromItem.AsOf asOf, BindState state) {
    Type type = asOf.byTimestamp() ? Type.TIMESTAMPTZ : Type.BIGINT;
    long value =
        ((Value.LongValue) ExpressionBinder.evaluateConstant(asOf.value(), type, "AS OF", state))
            .value();
    if (asOf.byTimestamp()) {
      return state.getContext().getCatalog().getSequenceAt(value);
    }
    if (value < 0) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE, "version %d is negative", value);
    }
    return value;
  }

  private static void checkNoAsOf(FromItem.Named reference) {
    if (reference.asOf() != null) {
      throw WharfException.format(
              SqlState.WRONG_OBJECT_TYPE,
              "AS OF applies only to tables, and \"%s\" is not one",
              reference.name())
          .withPosition(reference.name().position());
    }
  }
}
