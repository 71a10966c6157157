package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableProperty;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.RowOperation;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds CREATE and REFRESH MATERIALIZED VIEW. An incremental view is a view whose aggregates the
 * coordinators maintain. Any other is a table: see {@link StoredViews}.
 */
final class MaterializedViewBinder {
  private static final String INCREMENTAL_OPTION = "incremental";

  private static final TableProperty<Boolean> INCREMENTAL =
      new TableProperty<>(INCREMENTAL_OPTION, "true", TableProperty.AUTO_COMPACTION.parser());

  private final BindState state;
  private final BindContext context;

  MaterializedViewBinder(BindState state) {
    this.state = state;
    this.context = state.getContext();
  }

  /** {@code table} has the view's name, and no column yet. */
  BoundStatement bindCreate(
      Definition.CreateMaterializedView create, TableDefinitionBuilder table, BoundQuery query) {
    TableDefinition empty = table.build();
    if (TableDefinition.isTemporarySchema(empty.schemaName())) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "a materialized view cannot be temporary");
    }
    state.getParameters().checkUnused();
    ViewDefinition view =
        StoredDefinitions.resolveView(
            new ViewDefinition(
                empty.schemaName(),
                empty.name(),
                create.columnNames(),
                create.queryText(),
                null,
                ViewDefinition.CURRENT_DIALECT_VERSION,
                context.getConventions().timeZone()),
            context);
    Map<String, String> options = new LinkedHashMap<>(create.header().options());
    String incrementalText = options.remove(INCREMENTAL_OPTION);
    String obstacle =
        incrementalText != null && !INCREMENTAL.parse(incrementalText)
            ? "it has incremental = false"
            : !options.isEmpty()
                ? "it has table options"
                : !state.isReusable()
                    ? "it depends on the session"
                    : IncrementalViews.findObstacle(query.plan());
    if (obstacle == null) {
      return new BoundStatement.CreateView(view, false);
    }
    if (incrementalText != null && INCREMENTAL.parse(incrementalText)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized view \"%s\" cannot be incremental, because %s",
          view.name(),
          obstacle);
    }
    ResultColumnTypes types = new ResultColumnTypes(query.plan());
    query
        .columns()
        .forEach(
            column -> table.addColumn(column.name(), types.getColumnType(column.value()), true));
    options.forEach(table::setOption);
    table.markCreatedFromQuery();
    table.putProperties(StoredViews.encodeQuery(view));
    table.putProperties(recordSources(Map.of(), create.withData() ? query : null));
    TableDefinition stored = table.build();
    checkKeys(stored);
    return new BoundStatement.StoreView(
        null,
        stored,
        create.withData() ? bindRows(stored, query) : null,
        "materialized view \"%s\" is stored, and changes only at REFRESH, because %s"
            .formatted(view.name(), obstacle));
  }

  BoundStatement bindRefresh(Definition.RefreshView refresh) {
    Catalog.Relation relation =
        state.getRelations().resolveRelation(refresh.name(), context.getCatalog()).relation();
    RelationResolver.requireKind(
        relation, Definition.RelationKind.MATERIALIZED_VIEW, refresh.name());
    if (relation instanceof Catalog.View(ViewDefinition view)) {
      return new BoundStatement.RefreshView(view);
    }
    TableDefinition previous = ((Catalog.Table) relation).definition();
    ViewDefinition view = requireNonNull(StoredViews.findQuery(previous));
    // The owner reads the stored rows, so they must not depend on who refreshes.
    context.assumeOwner(previous);
    state.getAccess().replaceUser(context.getAccessPolicy());
    BoundQuery query =
        refresh.withData() ? RelationBinder.bindView(view, refresh.name().position(), state) : null;
    TableDefinition widened = query == null ? previous : widenColumns(previous, query);
    Map<String, String> properties = recordSources(previous.properties(), query);
    TableDefinition table =
        properties.equals(previous.properties()) ? widened : widened.withProperties(properties);
    return new BoundStatement.StoreView(
        previous, table, query == null ? null : bindRows(table, query), null);
  }

  /**
   * Returns {@code view} with columns that store each value of {@code query} unchanged. Throws
   * 42804 if that needs more than a widening.
   */
  private static TableDefinition widenColumns(TableDefinition view, BoundQuery query) {
    ResultColumnTypes types = new ResultColumnTypes(query.plan());
    TableDefinitionBuilder builder = new TableDefinitionBuilder(view);
    for (int index = 0; index < view.fields().size(); index++) {
      Field field = view.fields().get(index);
      Expression value = query.columns().get(index).value();
      Type type = types.getColumnType(value);
      if (ColumnEvolution.isWidening(type, field.type())) {
        continue;
      }
      if (ColumnEvolution.isWidening(field.type(), type)) {
        builder.widenType(field, type);
      } else if (!keepsAllDigits(value.type(), field.type())) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" of materialized view \"%s\" has type %s, but its query now returns %s: drop the view and create it again",
            field.name(),
            view.name(),
            field.type(),
            type);
      }
    }
    TableDefinition widened = builder.build();
    return widened.fields().equals(view.fields()) ? view : widened;
  }

  /** Returns whether both types are exact numbers, and a conversion can fail but never rounds. */
  private static boolean keepsAllDigits(Type source, Type target) {
    return Stream.of(source, target)
            .allMatch(type -> type.isInteger() || type.kind() == TypeKind.DECIMAL)
        && !source.isInexact()
        && (target.isUnconstrained() || source.scale() <= target.scale());
  }

  /**
   * Throws 42809 unless each of {@code alterations} leaves the columns of a stored view as they
   * are.
   */
  static void checkAlterations(TableDefinition table, List<Definition.Alteration> alterations) {
    if (StoredViews.isStoredView(table)
        && !alterations.stream()
            .allMatch(
                alteration ->
                    alteration instanceof Definition.RenameTable
                        || alteration instanceof Definition.RenameColumn
                        || alteration instanceof Definition.AddIndex
                        || alteration instanceof Definition.SetOptions)) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change the columns of materialized view \"%s\"",
          table.name());
    }
  }

  /**
   * Throws 0A000 if {@code table} is a stored view with an erase key, whose erasures REFRESH would
   * undo.
   */
  static void checkKeys(TableDefinition table) {
    if (StoredViews.isStoredView(table) && TableKeys.findEraseKey(table) != null) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized view \"%s\" cannot have an erase_key",
          table.name());
    }
  }

  private LogicalStatement.Modification bindRows(TableDefinition table, BoundQuery query) {
    collectSources(query.plan()).forEach(source -> StoredViews.checkSource(table, source));
    List<Expression> row =
        new TargetColumns(table, state)
            .completeRow(table.fields(), NamedValue.getValues(query.columns()));
    return new ModificationBuilder(table, query.plan(), RowOperation.INSERT, row, state)
        .build(null, List.of());
  }

  /** {@code query} is null for WITH NO DATA. */
  private Map<String, String> recordSources(
      Map<String, String> properties, @Nullable BoundQuery query) {
    return StoredViews.recordSources(
        properties,
        query == null ? null : collectSources(query.plan()),
        id -> context.getCatalog().findDefinition(id) != null);
  }

  private Set<TableDefinition> collectSources(PlanNode root) {
    Set<TableDefinition> sources = new HashSet<>();
    PlanNodes.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            Stream.ofNullable(context.getCatalog().findDefinition(scan.tableId()))
                .forEach(sources::add);
          }
          PlanNodes.getExpressions(node)
              .forEach(expression -> addSubquerySources(expression, sources));
        });
    return sources;
  }

  private void addSubquerySources(Expression expression, Set<TableDefinition> sources) {
    if (expression instanceof Expression.Subquery subquery) {
      sources.addAll(collectSources(subquery.plan()));
    }
    Expressions.getChildren(expression).forEach(child -> addSubquerySources(child, sources));
  }
}
