package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.type.Type;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds CREATE, DROP and ALTER. */
final class DefinitionBinder {
  private final BindState state;
  private final Catalog catalog;
  private final RelationResolver relations;
  private final IndexBinder indexes;
  private final MembershipBinder memberships;

  DefinitionBinder(BindState state) {
    this.state = state;
    this.catalog = state.getContext().getCatalog();
    this.relations = state.getRelations();
    this.indexes = new IndexBinder(state);
    this.memberships = new MembershipBinder(catalog);
  }

  static void checkDistinctNames(List<String> columnNames) {
    Set<String> seen = new HashSet<>();
    for (String name : columnNames) {
      if (!seen.add(name)) {
        throw WharfException.format(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
      }
    }
  }

  BoundStatement bind(Definition definition) {
    return switch (definition) {
      case Definition.CreateTable create -> bindCreateTable(create);
      case Definition.CreateTableLike create -> bindCreateTableLike(create);
      case Definition.CreateTableAs create -> bindCreateTableAs(create);
      case Definition.CreateView create -> bindCreateView(create);
      case Definition.CreateMaterializedView create -> bindCreateMaterializedView(create);
      case Definition.RefreshView refresh -> new MaterializedViewBinder(state).bindRefresh(refresh);
      case Definition.CreateFunction create -> UserFunctions.bindCreate(create, state);
      case Definition.DropFunction drop -> UserFunctions.bindDrop(drop, state);
      case Definition.CreateSchema create -> bindCreateSchema(create);
      case Definition.DropRelations drop -> bindDropRelations(drop);
      case Definition.DropSchemas drop -> bindDropSchemas(drop);
      case Definition.AlterTable alter -> bindAlterTable(alter);
      case Definition.Comment comment -> CommentBinder.bind(comment, state);
      case Definition.CreateIndex create -> bindCreateIndex(create);
      case Definition.DropIndexes drop -> indexes.bindDropIndexes(drop);
      case Definition.AddFiles add ->
          add.ifExists() && relations.findRelation(add.name(), catalog) == null
              ? new BoundStatement.NoOperation("ALTER TABLE")
              : new BoundStatement.AddFiles(
                  relations.resolveTable(add.name()), add.pattern(), add.options());
      case Definition.ImportTable create -> {
        TableDefinitionBuilder target = startTable(create.header());
        yield target == null
            ? new BoundStatement.NoOperation("CREATE TABLE")
            : new BoundStatement.ImportTable(target.build(), create.location());
      }
    };
  }

  /** Returns null if the table exists and the statement has IF NOT EXISTS. */
  private @Nullable TableDefinitionBuilder startTable(Definition.TableHeader header) {
    String schemaName = relations.resolveCreationSchema(header.name(), header.temporary());
    String name = header.name().name();
    if (header.ifNotExists() && catalog.findRelation(schemaName, name) != null) {
      return null;
    }
    checkNameAvailable(schemaName, name);
    return new TableDefinitionBuilder(state.getContext().allocateTableId(), schemaName, name);
  }

  private void checkNameAvailable(String schemaName, String name) {
    if (catalog.findRelation(schemaName, name) != null) {
      throw WharfException.format(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  private BoundStatement bindCreateTable(Definition.CreateTable create) {
    TableDefinitionBuilder definition = startTable(create.header());
    if (definition == null) {
      return new BoundStatement.NoOperation("CREATE TABLE");
    }
    for (Definition.ColumnDefinition column : create.columns()) {
      definition.addColumn(
          column.name(), TypeResolver.resolveType(column.type()), column.nullable());
      if (column.defaultValue() != null) {
        setDefault(definition, column.name(), column.defaultValue());
      }
    }
    memberships.setOptions(definition, create.header().options());
    create.keys().forEach(key -> indexes.addIndex(definition, key));
    return new BoundStatement.CreateTable(definition.build());
  }

  private BoundStatement bindCreateTableLike(Definition.CreateTableLike create) {
    TableDefinitionBuilder definition = startTable(create.header());
    if (definition == null) {
      return new BoundStatement.NoOperation("CREATE TABLE");
    }
    TableDefinition source = relations.resolveTableOrStoredView(create.source());
    state.getAccess().requireColumns(source, Privilege.SELECT, source.fields());
    for (Field field : source.fields()) {
      definition.addColumn(field.name(), field.type(), field.nullable());
      if (create.copiesDefaults()) {
        definition.setDefault(definition.resolveField(field.name()), field.defaultExpression());
      }
    }
    definition.setLikeSource(source);
    if (create.copiesKeys()) {
      definition.copyKeys(source);

      indexes.copyIndexes(definition, source);
    }
    memberships.setLikeOptions(definition, create.header().options(), source, create.copiesKeys());
    TableDefinition table = definition.build();
    // A copy that stays outside the domain of its source gets none of the tombstones.
    return create.copiesKeys()
            && TableKeys.findEraseKey(source) != null
            && (EraseDomains.isMember(table) || !EraseDomains.isMember(source))
        ? new BoundStatement.CopyErasures(table, source, true)
        : new BoundStatement.CreateTable(table);
  }

  private void setDefault(
      TableDefinitionBuilder definition,
      String columnName,
      Definition.@Nullable StoredExpression value) {
    Field field = definition.resolveField(columnName);
    if (value != null) {
      Expression _ =
          TargetColumns.convertValue(
              ExpressionBinder.bindConstant(value.expression(), state), field, state);
      state.getParameters().checkUnused();
    }
    definition.setDefault(
        field,
        value == null
            ? null
            : StoredDefinitions.resolveDefault(value.text(), field, state.getContext()));
  }

  private BoundStatement bindCreateTableAs(Definition.CreateTableAs create) {
    BoundQuery query =
        bindDefiningQuery(create.query(), create.columnNames(), create.header().name());
    TableDefinitionBuilder definition = startTable(create.header());
    if (definition == null) {
      return new BoundStatement.NoOperation("CREATE TABLE AS");
    }
    ResultColumnTypes types = new ResultColumnTypes(query.plan());
    query
        .columns()
        .forEach(
            column ->
                definition.addColumn(column.name(), types.getColumnType(column.value()), true));
    memberships.setQueryOptions(definition, create.header().options(), query);
    definition.markCreatedFromQuery();
    ShiftedNames.recordFormerNames(query, definition);
    TableDefinition table = definition.build();
    if (!create.withData()) {
      return new BoundStatement.CreateTable(table);
    }
    ModificationBuilder builder =
        new ModificationBuilder(
            table,
            query.plan(),
            RowOperation.INSERT,
            new TargetColumns(table, state)
                .completeRow(table.fields(), NamedValue.getValues(query.columns())),
            state);
    // A new table has no tombstones, except those of its domain, which the commit applies.
    return new BoundStatement.CreateTableAs(
        builder.build(null, List.of()).withoutEraseGuard(), state.getParameters().getTypes());
  }

  private BoundStatement bindCreateMaterializedView(Definition.CreateMaterializedView create) {
    BoundQuery query =
        bindDefiningQuery(create.query(), create.columnNames(), create.header().name());
    TableDefinitionBuilder table = startTable(create.header());
    return table == null
        ? new BoundStatement.NoOperation("CREATE MATERIALIZED VIEW")
        : new MaterializedViewBinder(state).bindCreate(create, table, query);
  }

  private BoundQuery bindDefiningQuery(
      Query definingQuery, List<String> columnNames, QualifiedName name) {
    BoundQuery query = QueryBinder.bind(definingQuery, Scope.createRoot(state)).project(state);
    if (query.columns().isEmpty()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "relation \"%s\" would have no columns", name);
    }
    if (columnNames.size() > query.columns().size()) {
      throw new WharfException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<NamedValue> columns = NamedValue.rename(query.columns(), columnNames, name.name());
    checkDistinctNames(NamedValue.getNames(columns));
    if (columnNames.equals(ViewDefinition.FUNCTION_COLUMN_NAMES)) {
      throw WharfException.format(
          SqlState.RESERVED_NAME, "the column name \"%s\" is reserved", columnNames.getFirst());
    }
    return new BoundQuery(query.plan(), columns);
  }

  /**
   * A replacement keeps an earlier dialect version if its columns keep their types only in that.
   */
  private BoundStatement bindCreateView(Definition.CreateView create) {
    String schemaName = relations.resolveCreationSchema(create.name(), create.temporary());
    try {
      return bindCreateView(create, schemaName, ViewDefinition.CURRENT_DIALECT_VERSION);
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.INVALID_TABLE_DEFINITION
          && catalog.findRelation(schemaName, create.name().name())
              instanceof Catalog.View(ViewDefinition replaced)
          && replaced.dialectVersion() < ViewDefinition.CURRENT_DIALECT_VERSION) {
        return bindCreateView(create, schemaName, replaced.dialectVersion());
      }
      throw e;
    }
  }

  private BoundStatement bindCreateView(
      Definition.CreateView create, String schemaName, int dialectVersion) {
    String name = create.name().name();
    ViewDefinition written =
        new ViewDefinition(
            schemaName, name, create.columnNames(), create.queryText(), null, dialectVersion, null);
    state.allowUnsetSettings();
    BoundQuery query =
        relations.bindViewQuery(
            schemaName,
            new ViewSources(written),
            () -> bindDefiningQuery(create.query(), create.columnNames(), create.name()));
    state.getParameters().checkUnused();
    Catalog.Relation existing = catalog.findRelation(schemaName, name);
    if (!create.orReplace()) {
      checkNameAvailable(schemaName, name);
    } else if (existing instanceof Catalog.View(ViewDefinition replaced)
        && !replaced.isMaterialized()) {
      state.getAccess().requireOwner(replaced);
      StoredDefinitions.checkReplacement(replaced, query.columns(), state.getContext());
    } else if (existing != null) {
      throw WharfException.format(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view", name);
    }
    return new BoundStatement.CreateView(
        StoredDefinitions.resolveView(written, state.getContext()), existing != null);
  }

  private BoundStatement bindCreateSchema(Definition.CreateSchema create) {
    if (catalog.hasSchema(create.name())) {
      if (create.ifNotExists()) {
        return new BoundStatement.NoOperation("CREATE SCHEMA");
      }
      throw WharfException.format(
          SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists", create.name());
    }
    if (create.name().startsWith("pg_")) {
      throw WharfException.format(
          SqlState.RESERVED_NAME,
          "unacceptable schema name \"%s\": the prefix \"pg_\" is reserved",
          create.name());
    }
    return new BoundStatement.CreateSchema(create.name(), create.ownerName());
  }

  private BoundStatement bindDropRelations(Definition.DropRelations drop) {
    String kind = drop.kind().getSqlName().toLowerCase(Locale.ROOT);
    Set<TableDefinition> tables = new LinkedHashSet<>();
    Set<ViewDefinition> views = new LinkedHashSet<>();
    for (QualifiedName name : drop.names()) {
      RelationResolver.Match match = relations.findRelation(name, catalog);
      if (match == null) {
        if (drop.ifExists()) {
          continue;
        }
        throw WharfException.format(
            SqlState.UNDEFINED_TABLE, "%s \"%s\" does not exist", kind, name);
      }
      RelationResolver.checkWritable(match.schemaName());
      RelationResolver.requireKind(match.relation(), drop.kind(), name);
      if (match.relation() instanceof Catalog.View(ViewDefinition view)) {
        views.add(view);
      } else {
        tables.add(((Catalog.Table) match.relation()).definition());
      }
    }
    return switch (drop.kind()) {
      case TABLE -> new BoundStatement.DropTables(List.copyOf(tables));
      case VIEW -> new BoundStatement.DropViews(List.copyOf(views));
      case MATERIALIZED_VIEW ->
          new BoundStatement.DropMaterializedViews(List.copyOf(tables), List.copyOf(views));
    };
  }

  private BoundStatement bindDropSchemas(Definition.DropSchemas drop) {
    List<String> names =
        drop.names().stream()
            .distinct()
            .filter(name -> !drop.ifExists() || catalog.hasSchema(name))
            .toList();
    names.forEach(relations::checkSchemaExists);
    names.forEach(RelationResolver::checkWritable);
    return new BoundStatement.DropSchemas(names, drop.cascade());
  }

  private BoundStatement bindAlterTable(Definition.AlterTable alter) {
    String commandTag = "ALTER " + alter.kind().getSqlName();
    if (alter.ifExists() && relations.findRelation(alter.name(), catalog) == null) {
      return new BoundStatement.NoOperation(commandTag);
    }
    Catalog.Relation relation = relations.resolveRelation(alter.name(), catalog).relation();
    if (alter.kind() != Definition.RelationKind.TABLE) {
      RelationResolver.requireKind(relation, alter.kind(), alter.name());
    }
    return relation instanceof Catalog.View(ViewDefinition view)
        ? bindRenameView(view, alter.alterations(), commandTag)
        : bindAlterations(
            relations.resolveTableOrStoredView(alter.name()), alter.alterations(), commandTag);
  }

  private BoundStatement bindCreateIndex(Definition.CreateIndex create) {
    // PostgreSQL needs an index for a concurrent refresh. An incremental view has no rows to index.
    if (relations.resolveRelation(create.table(), catalog).relation()
            instanceof Catalog.View(ViewDefinition view)
        && view.isMaterialized()) {
      state.getAccess().requireOwner(view);
      return new BoundStatement.NoOperation("CREATE INDEX");
    }
    TableDefinition table = relations.resolveTableOrStoredView(create.table());
    return create.ifNotExists() && indexes.isNameTaken(table, requireNonNull(create.index().name()))
        ? new BoundStatement.NoOperation("CREATE INDEX")
        : bindAlterations(table, List.of(create.index()), "CREATE INDEX");
  }

  private BoundStatement bindAlterations(
      TableDefinition previous, List<Definition.Alteration> alterations, String commandTag) {
    MaterializedViewBinder.checkAlterations(previous, alterations);
    TableDefinitionBuilder definition = new TableDefinitionBuilder(previous);
    for (Definition.Alteration alteration : alterations) {
      switch (alteration) {
        case Definition.AddColumn(Definition.ColumnDefinition column, boolean ifNotExists) -> {
          if (!ifNotExists || !definition.hasColumn(column.name())) {
            addColumnToExistingRows(definition, column);
          }
        }
        case Definition.DropColumn(String columnName, boolean ifExists) -> {
          if (!ifExists || definition.hasColumn(columnName)) {
            definition.dropColumn(columnName);
          }
        }
        case Definition.AddIndex index -> indexes.addIndex(definition, index);
        case Definition.DropConstraint drop -> IndexBinder.dropConstraint(definition, drop);
        case Definition.RenameTable(String newName) -> {
          checkNameAvailable(previous.schemaName(), newName);
          definition.rename(newName);
        }
        case Definition.RenameColumn(String columnName, String newName) ->
            definition.renameColumn(columnName, newName);
        case Definition.DropNotNull(String columnName) -> definition.dropNotNull(columnName);
        case Definition.SetNotNull(String columnName) -> definition.setNotNull(columnName);
        case Definition.SetType change -> {
          Field field = definition.resolveField(change.columnName());
          Type type = ColumnEvolution.resolveWiderType(field, change);
          definition.widenType(field, type);
          definition.setDefault(
              definition.resolveField(change.columnName()),
              ColumnEvolution.widenDefault(field, type));
        }
        case Definition.SetDefault change ->
            setDefault(definition, change.columnName(), change.defaultValue());
        case Definition.SetOptions(Map<String, String> options) ->
            memberships.setOptions(definition, options);
      }
    }
    TableDefinition table = definition.build();

    MaterializedViewBinder.checkKeys(table);
    List<Integer> uniqueKey = Lists.mapAll(TableKeys.getUniqueKey(table), Field::id);
    boolean addsKey =
        !uniqueKey.isEmpty()
            && !uniqueKey.equals(Lists.mapAll(TableKeys.getUniqueKey(previous), Field::id));
    return new BoundStatement.AlterTable(
        previous,
        table,
        addsKey
            ? KeyLookups.findDuplicate(table, PlanNode.Scan.CURRENT_VERSION, false, state)
            : null,
        commandTag);
  }

  private BoundStatement bindRenameView(
      ViewDefinition view, List<Definition.Alteration> alterations, String commandTag) {
    RelationResolver.checkWritable(view.schemaName());
    if (view.isFunction()) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a function, not a view", view.name());
    }
    if (alterations.size() != 1
        || !(alterations.getFirst() instanceof Definition.RenameTable(String newName))) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a view, which can only be renamed", view.name());
    }
    checkNameAvailable(view.schemaName(), newName);
    return new BoundStatement.RenameView(
        view,
        new ViewDefinition(
            view.schemaName(),
            newName,
            view.columnNames(),
            view.queryText(),
            view.sources(),
            view.dialectVersion(),
            view.materializedTimeZone()),
        commandTag);
  }

  private void addColumnToExistingRows(
      TableDefinitionBuilder definition, Definition.ColumnDefinition column) {
    definition.addColumn(column.name(), TypeResolver.resolveType(column.type()), column.nullable());
    if (column.defaultValue() != null) {
      setDefault(definition, column.name(), column.defaultValue());
      Field field = definition.resolveField(column.name());
      definition.setInitialDefault(
          field,
          ColumnEvolution.evaluateInitialDefault(field, column.defaultValue().expression(), state));
    }
  }
}
