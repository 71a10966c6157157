package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds relations by the search path, and decides the schema of new ones. */
final class RelationResolver {
  static final String CATALOG_SCHEMA = "pg_catalog";
  private static final String TEMPORARY_ALIAS = "pg_temp";
  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of(CATALOG_SCHEMA, "information_schema", "system");

  /** A relation, with the schema in which it was found. */
  record Match(String schemaName, Catalog.Relation relation) {}

  /** A name as written, with the schema in which it was found. */
  record Reference(QualifiedName name, String schemaName) {}

  private final BindContext context;
  private final Set<Reference> references = new HashSet<>();
  private int viewDepth;
  private boolean recordsListings = true;

  /** Null outside the query of a view. */
  private @Nullable String viewSchemaName;

  /** Null outside the text of a view, such as in the body of a function that it calls. */
  private @Nullable ViewSources viewSources;

  RelationResolver(BindContext context) {
    this.context = context;
  }

  /** Returns null if {@code catalog} has no such relation. */
  @Nullable Match findRelation(QualifiedName name, Catalog catalog) {
    for (String schemaName : getCandidateSchemas(name)) {
      Catalog.Relation relation = catalog.findRelation(schemaName, name.name());
      if (relation != null) {
        if (viewDepth == 0) {
          references.add(new Reference(name, schemaName));
        }
        if (recordsListings) {
          catalog.recordListing(schemaName, name.name());
        }
        return new Match(schemaName, relation);
      }
    }
    return null;
  }

  Match resolveRelation(QualifiedName name, Catalog catalog) {
    Match match = findRelation(name, catalog);
    if (match == null) {
      throw WharfException.format(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name)
          .withPosition(name.position());
    }
    return match;
  }

  static Definition.RelationKind getKind(Catalog.Relation relation) {
    if (relation instanceof Catalog.View(ViewDefinition view)) {
      return view.isMaterialized()
          ? Definition.RelationKind.MATERIALIZED_VIEW
          : Definition.RelationKind.VIEW;
    }
    return relation instanceof Catalog.Table(TableDefinition table)
            && StoredViews.isStoredView(table)
        ? Definition.RelationKind.MATERIALIZED_VIEW
        : Definition.RelationKind.TABLE;
  }

  static void requireKind(
      Catalog.Relation relation, Definition.RelationKind kind, QualifiedName name) {
    if (getKind(relation) != kind) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s",
          name,
          kind.getSqlName().toLowerCase(Locale.ROOT));
    }
  }

  /** Returns the table whose rows a statement changes. */
  TableDefinition resolveTable(QualifiedName name) {
    TableDefinition table = resolveTableOrStoredView(name);
    if (StoredViews.isStoredView(table)) {
      throw WharfException.format(
              SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"%s\"", name)
          .withPosition(name.position());
    }
    return table;
  }

  /** Returns the table that a statement alters or maintains. */
  TableDefinition resolveTableOrStoredView(QualifiedName name) {
    Match match = resolveRelation(name, context.getCatalog());
    checkWritable(match.schemaName());
    if (match.relation() instanceof Catalog.Table(TableDefinition table)) {
      return table;
    }
    throw WharfException.format(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table", name)
        .withPosition(name.position());
  }

  /** Returns the names resolved so far in the statement's own text. */
  Set<Reference> getReferences() {
    return references;
  }

  /** Binds the body of a view or a function, whose names are not in the statement's text. */
  <T> T bindWithoutRecording(Supplier<T> binder) {
    ViewSources outerSources = viewSources;
    viewSources = null;
    viewDepth++;
    T bound = binder.get();
    viewSources = outerSources;
    viewDepth--;
    return bound;
  }

  /**
   * Binds a built-in definition whose result, although it reads the catalog's tables, depends only
   * on built-in objects and on names that have been looked up.
   */
  <T> T bindWithoutListing(Supplier<T> binder) {
    boolean outerRecordsListings = recordsListings;
    recordsListings = false;
    T bound = binder.get();
    recordsListings = outerRecordsListings;
    return bound;
  }

  /**
   * Looks up the relation that {@code text} names, and those that could hide it in the search path,
   * so that a change to them is a conflict. Returns false if {@code text} is no such name.
   */
  boolean lookUpRelationName(String text) {
    return findCandidateRelations(text) != null;
  }

  /** Looks up all relations that {@code text} may name. Returns null if it is no name. */
  @Nullable List<Catalog.Relation> findCandidateRelations(String text) {
    List<String> schemaNames = listSearchedSchemas();
    QualifiedName name;
    try {
      name = Parser.parseName(text);
      schemaNames.addAll(getCandidateSchemas(name));
    } catch (WharfException _) {
      return null;
    }
    return schemaNames.stream()
        .flatMap(
            schemaName ->
                Stream.ofNullable(context.getCatalog().findRelation(schemaName, name.name())))
        .toList();
  }

  /** Binds the query of a view of {@code schemaName}. */
  <T> T bindViewQuery(String schemaName, ViewSources sources, Supplier<T> binder) {
    ViewSources outerSources = viewSources;
    viewSources = sources;
    String outerSchemaName = viewSchemaName;
    viewSchemaName = schemaName;
    T bound = binder.get();
    viewSources = outerSources;
    viewSchemaName = outerSchemaName;
    return bound;
  }

  /** Returns whether the text being bound is the statement's, and not a view's or a function's. */
  boolean isInStatementText() {
    return viewDepth == 0;
  }

  /** Returns whether the text being bound is that of a view of dialect version 0. */
  boolean isInInitialDialect() {
    return !hasDialectVersion(1);
  }

  /** Returns false only if the text being bound is that of a view below {@code minimumVersion}. */
  boolean hasDialectVersion(int minimumVersion) {
    return viewSources == null || viewSources.getDialectVersion() >= minimumVersion;
  }

  /**
   * Returns {@code relation}, the FROM entry at {@code position}, as the text being bound sees it.
   */
  BoundQuery selectVisibleColumns(
      int position, String relationName, @Nullable TableDefinition table, BoundQuery relation) {
    return viewSources == null
        ? relation
        : new BoundQuery(
            relation.plan(),
            viewSources.selectColumns(position, relationName, table, relation.columns()));
  }

  /**
   * Qualifies a name that was computed from a string, and so is stored without a schema. A view
   * reads with its owner's privileges, so its reader's search path must not select the table.
   */
  QualifiedName qualifyInView(QualifiedName name) {
    return name.schemaName() == null && viewSchemaName != null
        ? new QualifiedName(null, viewSchemaName, name.name(), name.position())
        : name;
  }

  /**
   * Returns the schemas of the search path that exist, each once. As in PostgreSQL, the temporary
   * schema is included if no other precedes it, and is then where relations are created.
   */
  List<String> getExistingSchemas() {
    Set<String> schemas = new LinkedHashSet<>();
    for (String schemaName : getSearchPath()) {
      if (schemaName.equals(context.getTemporarySchemaName())
          ? schemas.isEmpty() || hasTemporaryTables()
          : context.getCatalog().hasSchema(schemaName)) {
        schemas.add(schemaName);
      }
    }
    return List.copyOf(schemas);
  }

  private boolean hasTemporaryTables() {
    return !context.getCatalog().listTables(context.getTemporarySchemaName()).isEmpty();
  }

  String resolveCreationSchema(QualifiedName name, boolean temporary) {
    String temporarySchema = context.getTemporarySchemaName();
    if (name.schemaName() == null && temporary) {
      return temporarySchema;
    }
    List<String> candidates =
        name.schemaName() == null ? getExistingSchemas() : getCandidateSchemas(name);
    if (candidates.isEmpty()) {
      throw new WharfException(
          SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    }
    String schemaName = candidates.getFirst();
    if (!schemaName.equals(temporarySchema)) {
      checkSchemaExists(schemaName);
      checkWritable(schemaName);
      if (temporary) {
        throw new WharfException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot create temporary relation in non-temporary schema");
      }
    }
    return schemaName;
  }

  void checkSchemaExists(String schemaName) {
    if (!context.getCatalog().hasSchema(schemaName)) {
      throw WharfException.format(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", schemaName);
    }
  }

  static void checkWritable(String schemaName) {
    if (SYSTEM_SCHEMAS.contains(schemaName)) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE, "system schema \"%s\" is read-only", schemaName);
    }
  }

  void checkDatabase(String databaseName) {
    if (!databaseName.equals(context.getDatabaseName())) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cross-database references are not implemented: \"%s\"",
          databaseName);
    }
  }

  List<String> getCandidateSchemas(QualifiedName name) {
    if (name.databaseName() != null) {
      checkDatabase(name.databaseName());
    }
    if (name.schemaName() != null) {
      return List.of(expandSchemaName(name.schemaName()));
    }
    return listSearchedSchemas();
  }

  /** Returns the search path with its implicit schemas. */
  List<String> listSearchedSchemas() {
    List<String> schemas = getSearchPath();
    for (String implicitSchema : List.of(CATALOG_SCHEMA, context.getTemporarySchemaName())) {
      if (!schemas.contains(implicitSchema)) {
        schemas.addFirst(implicitSchema);
      }
    }
    return schemas;
  }

  private List<String> getSearchPath() {
    return Lists.mapAll(
        context.getSearchPath(),
        entry -> entry.equals("$user") ? context.getUserName() : expandSchemaName(entry));
  }

  private String expandSchemaName(String schemaName) {
    if (TableDefinition.isTemporarySchema(schemaName)
        && !schemaName.equals(context.getTemporarySchemaName())) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
    }
    return schemaName.equals(TEMPORARY_ALIAS) ? context.getTemporarySchemaName() : schemaName;
  }
}
