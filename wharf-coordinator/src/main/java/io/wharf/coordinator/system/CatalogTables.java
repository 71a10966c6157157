package io.wharf.coordinator.system;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.system.AccessTables.Ownership;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableIndex;
import io.wharf.schema.TableKind;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BuiltinCatalog;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.ErasureRequestsView;
import io.wharf.sql.binder.HistoryViews;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.access.AccessControl;
import io.wharf.table.access.AccessList;
import io.wharf.table.model.Role;
import io.wharf.table.model.RowSecurity;
import io.wharf.table.model.Securable;
import io.wharf.text.ArrayText;
import io.wharf.type.PostgresType;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The system tables that describe schemas, relations, types and settings, on which {@link
 * BuiltinCatalog} is defined.
 *
 * <p>Invariant: the OIDs of a snapshot's relations and indexes are distinct. An OID is a hash of a
 * table's id or another object's name, so it is the same on all coordinators.
 */
final class CatalogTables {
  /** PostgreSQL's types have lower OIDs. */
  private static final long FIRST_OID = 16384;

  private record SchemaRow(
      long oid, String name, Ownership ownership, Map<String, String> comments) {}

  /** {@code rowCount} is 0 unless the relation is a stored table that the user may read. */
  private record RelationRow(
      long oid,
      SchemaRow schema,
      String name,
      Catalog.Relation relation,
      long rowCount,
      Ownership ownership,
      boolean visible,
      Map<String, String> comments,
      AccessControl access) {
    RowSecurity getRowSecurity() {
      return relation instanceof Catalog.Table(TableDefinition table)
          ? access.getRowSecurity(table.id())
          : RowSecurity.INITIAL;
    }

    @Nullable String findQueryText() {
      ViewDefinition view = findView();
      return view == null ? null : view.queryText();
    }

    private @Nullable ViewDefinition findView() {
      if (relation instanceof Catalog.Table(TableDefinition table)) {
        return StoredViews.findQuery(table);
      }
      return relation instanceof Catalog.View(ViewDefinition view) ? view : null;
    }

    /** Returns PostgreSQL's {@code relkind}. */
    String getKind() {
      if (relation instanceof Catalog.View(ViewDefinition view)) {
        return view.isMaterialized() ? "m" : "v";
      }
      return relation instanceof Catalog.Table(TableDefinition table)
              && StoredViews.isStoredView(table)
          ? "m"
          : "r";
    }
  }

  private record PolicyRow(RelationRow relation, RowPolicy policy, long oid) {}

  private record ColumnGrantRow(ColumnRow column, String granteeName, Privilege privilege) {}

  private record ColumnRow(RelationRow relation, int position, Field field) {
    AccessList getGrants() {
      return relation.relation() instanceof Catalog.Table(TableDefinition table)
          ? relation.access().getList(Securable.ofColumn(table.id(), field.id()))
          : AccessList.PRIVATE;
    }

    @Nullable String findComment() {
      return relation
          .comments()
          .get(
              relation.relation() instanceof Catalog.Table
                  ? Integer.toString(field.id())
                  : field.name());
    }
  }

  private record IndexColumnRow(long oid, TableIndex index, int keyPosition, ColumnRow column) {}

  private final Map<String, Map<String, Catalog.Relation>> builtinRelations =
      new HashMap<>(BuiltinCatalog.getRelations());
  private final Map<ViewDefinition, List<ResultColumn>> builtinViewColumns =
      new ConcurrentHashMap<>();
  private final List<SystemTable<?>> tables;

  /** Describes {@code otherTables} of the schema {@code system} too. */
  CatalogTables(List<SystemTable<?>> otherTables) {
    tables = Stream.concat(otherTables.stream(), createTables()).toList();
    builtinRelations.put(
        "system",
        Stream.concat(
                tables.stream().map(SystemTable::describe),
                Stream.concat(
                    Stream.of(ErasureRequestsView.RELATION), HistoryViews.listRelations().stream()))
            .collect(
                Collectors.toMap(
                    table -> table.sourceName().substring("system.".length()), table -> table)));
  }

  /** Returns all tables of the schema {@code system}. */
  List<SystemTable<?>> getTables() {
    return tables;
  }

  /** Returns null unless {@code schemaName} is built in. */
  @Nullable Map<String, Catalog.Relation> findRelations(String schemaName) {
    return builtinRelations.get(schemaName);
  }

  private Stream<SystemTable<?>> createTables() {
    return Stream.of(
        new SystemTable<SchemaRow>(
            "system.schemas",
            session -> List.copyOf(listSchemas(session).values()),
            List.of(
                Column.ofBigint("oid", SchemaRow::oid),
                Column.ofText("name", SchemaRow::name),
                Column.ofText("owner", row -> row.ownership().ownerName()),
                Column.ofBigint("owner_oid", row -> row.ownership().ownerId()),
                Column.ofText("access_list", row -> row.ownership().formatAccessList()),
                Column.ofText("comment", row -> row.comments().get("")))),
        new SystemTable<>(
            "system.relations",
            this::listRelations,
            List.of(
                Column.ofBigint("oid", RelationRow::oid),
                Column.ofBigint("schema_oid", row -> row.schema().oid()),
                Column.ofText("schema_name", row -> row.schema().name()),
                Column.ofText("name", RelationRow::name),
                Column.ofBoolean(
                    "temporary", row -> TableDefinition.isTemporarySchema(row.schema().name())),
                Column.ofBoolean("visible", RelationRow::visible),
                Column.ofText("view_query", RelationRow::findQueryText),
                Column.ofBigint("row_count", RelationRow::rowCount),
                Column.ofText("owner", row -> row.ownership().ownerName()),
                Column.ofBigint("owner_oid", row -> row.ownership().ownerId()),
                Column.ofText("access_list", row -> row.ownership().formatAccessList()),
                Column.ofText("comment", row -> row.comments().get("")),
                Column.ofText(
                    "options",
                    row ->
                        row.relation() instanceof Catalog.Table(TableDefinition table)
                            ? TableOptions.formatArray(table)
                            : null),
                Column.ofText("relation_kind", RelationRow::getKind),
                Column.ofBoolean(
                    "populated",
                    row ->
                        !(row.relation() instanceof Catalog.Table(TableDefinition table))
                            || StoredViews.isPopulated(table)),
                Column.ofBoolean("row_security", row -> row.getRowSecurity().isEnabled()),
                Column.ofBoolean("force_row_security", row -> row.getRowSecurity().isForced()))),
        new SystemTable<>(
            "system.policies",
            this::listPolicies,
            List.of(
                Column.ofBigint("oid", PolicyRow::oid),
                Column.ofBigint("relation_oid", row -> row.relation().oid()),
                Column.ofText("schema_name", row -> row.relation().schema().name()),
                Column.ofText("table_name", row -> row.relation().name()),
                Column.ofText("name", row -> row.policy().name()),
                Column.ofBoolean("permissive", row -> row.policy().isPermissive()),
                Column.ofText("command", row -> Objects.toString(row.policy().command(), "ALL")),
                Column.ofText("roles", row -> ArrayText.format(row.policy().roleNames())),
                Column.ofText("role_oids", CatalogTables::formatRoleIds),
                Column.ofText("using_condition", row -> findText(row.policy().using())),
                Column.ofText("check_condition", row -> findText(row.policy().check())))),
        SystemTable.ofStream(
            "system.column_privileges",
            this::streamColumnGrants,
            List.of(
                Column.ofBigint("relation_oid", row -> row.column().relation().oid()),
                Column.ofText("schema_name", row -> row.column().relation().schema().name()),
                Column.ofText("table_name", row -> row.column().relation().name()),
                Column.ofText("column_name", row -> row.column().field().name()),
                Column.ofText("grantee", ColumnGrantRow::granteeName),
                Column.ofText("privilege", ColumnGrantRow::privilege))),
        SystemTable.ofStream(
            "system.columns",
            this::streamColumns,
            List.of(
                Column.ofBigint("relation_oid", row -> row.relation().oid()),
                Column.ofBigint("position", ColumnRow::position),
                Column.ofText("name", row -> row.field().name()),
                Column.ofBigint(
                    "type_oid", row -> PostgresType.of(row.field().type().kind()).oid()),
                Column.ofBigint(
                    "type_modifier", row -> PostgresType.getModifier(row.field().type())),
                Column.ofBoolean("nullable", row -> row.field().nullable()),
                Column.ofText("default_expression", row -> row.field().defaultExpression()),
                Column.ofText("comment", ColumnRow::findComment),
                Column.ofText(
                    "access_list",
                    row -> row.relation().ownership().formatColumnList(row.getGrants())))),
        new SystemTable<>(
            "system.index_columns",
            this::listIndexColumns,
            List.of(
                Column.ofBigint("index_oid", IndexColumnRow::oid),
                Column.ofText("index_name", row -> row.index().name()),
                Column.ofText("kind", row -> row.index().kind().name().toLowerCase(Locale.ROOT)),
                Column.ofBigint("relation_oid", row -> row.column().relation().oid()),
                Column.ofBigint("key_position", IndexColumnRow::keyPosition),
                Column.ofBigint("column_position", row -> row.column().position()),
                Column.ofText("column_name", row -> row.column().field().name()))),
        new SystemTable<SessionView>(
            "system.databases",
            List::of,
            List.of(
                Column.ofText("name", SessionView::getDatabaseName),
                Column.ofText(
                    "comment", session -> getComments(session, Securable.DATABASE).get("")))),
        new SystemTable<>(
            "system.cursors",
            SessionView::listCursors,
            List.of(
                Column.ofText("name", SessionCommand.DeclareCursor::name),
                Column.ofBoolean("with_hold", SessionCommand.DeclareCursor::withHold))),
        new SystemTable<TypeKind>(
            "system.types",
            _ -> TypeKind.listVisibleKinds(),
            List.of(
                Column.ofBigint("oid", kind -> PostgresType.of(kind).oid()),
                Column.ofText("name", kind -> PostgresType.of(kind).name()),
                Column.ofText("sql_name", TypeKind::getSqlName),
                Column.ofBigint("length", kind -> PostgresType.of(kind).length()),
                Column.ofBigint("array_oid", kind -> PostgresType.of(kind).arrayOid()),
                Column.ofBigint(
                    "element_oid",
                    kind ->
                        kind.getElementKind() == null
                            ? 0
                            : PostgresType.of(kind.getElementKind()).oid()))),
        new SystemTable<Map.Entry<String, String>>(
            "system.settings",
            session -> List.copyOf(session.listSettings().entrySet()),
            List.of(
                Column.ofText("name", Map.Entry::getKey),
                Column.ofText("value", Map.Entry::getValue))));
  }

  private Map<String, SchemaRow> listSchemas(SessionView session) {
    Set<String> names = new TreeSet<>(session.getSnapshot().getSchemaNames());
    names.addAll(builtinRelations.keySet());
    names.add(session.getTemporarySchemaName());
    Set<Long> usedOids = new HashSet<>();
    return names.stream()
        .collect(
            Collectors.toMap(
                name -> name,
                name ->
                    new SchemaRow(
                        allocateOid(name, usedOids),
                        name,
                        Ownership.of(Securable.ofSchema(name), name, session.getAccessPolicy()),
                        getComments(session, Securable.ofSchema(name)))));
  }

  /** Omits the temporary tables of other sessions. */
  private List<RelationRow> listRelations(SessionView session) {
    Snapshot snapshot = session.getSnapshot();
    Map<String, Map<String, Catalog.Relation>> relations = new TreeMap<>(builtinRelations);
    for (TableState table : snapshot.getTables()) {
      TableDefinition definition = table.getDefinition();
      if (TableKind.of(definition) == TableKind.USER) {
        relations
            .computeIfAbsent(definition.schemaName(), _ -> new HashMap<>())
            .put(definition.name(), new Catalog.Table(definition));
      }
    }
    for (ViewDefinition view : snapshot.getViews()) {
      if (view.isFunction()) {
        continue;
      }
      relations
          .computeIfAbsent(view.schemaName(), _ -> new HashMap<>())
          .put(view.name(), new Catalog.View(view));
    }
    Map<String, SchemaRow> schemas = listSchemas(session);
    relations.keySet().retainAll(schemas.keySet());
    Map<String, String> visibleSchemas = new HashMap<>();
    for (String schemaName : Binder.listSearchedSchemas(session)) {
      relations
          .getOrDefault(schemaName, Map.of())
          .keySet()
          .forEach(name -> visibleSchemas.putIfAbsent(name, schemaName));
    }
    Authorizer user = session.getAccessPolicy();
    List<RelationRow> rows = new ArrayList<>();
    Set<Long> usedOids = new HashSet<>();
    relations.forEach(
        (schemaName, relationsByName) ->
            new TreeMap<>(relationsByName)
                .forEach(
                    (name, relation) -> {
                      TableState table = snapshot.findTable(schemaName, name);
                      long oid =
                          allocateOid(
                              table == null
                                  ? schemaName + "." + name
                                  : Long.toString(table.getDefinition().id()),
                              usedOids);
                      Securable object =
                          table == null
                              ? Securable.ofView(schemaName, name)
                              : Securable.ofTable(table.getDefinition().id());
                      rows.add(
                          new RelationRow(
                              oid,
                              Objects.requireNonNull(schemas.get(schemaName)),
                              name,
                              relation,
                              table != null && user.canSelect(table.getDefinition())
                                  ? table.getLiveRowCount()
                                  : 0,
                              Ownership.of(object, schemaName, user),
                              schemaName.equals(visibleSchemas.get(name)),
                              getComments(session, object),
                              user.getAccess()));
                    }));
    return rows;
  }

  private Stream<ColumnRow> streamColumns(SessionView session) {
    List<Map.Entry<RelationRow, List<Field>>> relations = new ArrayList<>();
    for (RelationRow relation : listRelations(session)) {
      List<Field> fields =
          switch (relation.relation()) {
            case Catalog.Table(TableDefinition table) -> table.fields();
            case Catalog.External external -> toFields(external.columns());
            case Catalog.Empty empty -> toFields(empty.columns());
            case Catalog.View(ViewDefinition view) ->
                toFields(
                    builtinRelations.containsKey(view.schemaName())
                        ? builtinViewColumns.computeIfAbsent(
                            view, _ -> Binder.describeView(view, session))
                        : Binder.describeViewIfValid(view, session));
          };
      relations.add(Map.entry(relation, fields));
    }
    return relations.stream().flatMap(entry -> streamColumns(entry.getKey(), entry.getValue()));
  }

  private static Stream<ColumnRow> streamColumns(RelationRow relation, List<Field> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(index -> new ColumnRow(relation, index + 1, fields.get(index)));
  }

  private List<PolicyRow> listPolicies(SessionView session) {
    Set<Long> usedOids = new HashSet<>();
    return listRelations(session).stream()
        .flatMap(
            relation ->
                relation.getRowSecurity().policies().stream()
                    .map(
                        policy ->
                            new PolicyRow(
                                relation,
                                policy,
                                allocateOid(relation.oid() + "." + policy.name(), usedOids))))
        .toList();
  }

  /** PUBLIC has the OID 0. */
  private static String formatRoleIds(PolicyRow row) {
    return ArrayText.format(
        row.policy().roleNames().stream()
            .map(
                name ->
                    name.equals(Role.PUBLIC)
                        ? "0"
                        : Long.toString(row.relation().access().getRole(name).id()))
            .toList());
  }

  private static @Nullable String findText(RowPolicy.@Nullable Condition condition) {
    return condition == null ? null : condition.text().queryText();
  }

  private Stream<ColumnGrantRow> streamColumnGrants(SessionView session) {
    return listRelations(session).stream()
        .flatMap(
            relation ->
                relation.relation() instanceof Catalog.Table(TableDefinition table)
                    ? streamColumns(relation, table.fields())
                    : Stream.empty())
        .flatMap(CatalogTables::streamGrants);
  }

  private static Stream<ColumnGrantRow> streamGrants(ColumnRow column) {
    return column.getGrants().grants().entrySet().stream()
        .flatMap(
            grant ->
                grant.getValue().stream()
                    .map(privilege -> new ColumnGrantRow(column, grant.getKey(), privilege)));
  }

  private List<IndexColumnRow> listIndexColumns(SessionView session) {
    List<RelationRow> relations = listRelations(session);
    Set<Long> usedOids =
        relations.stream().map(RelationRow::oid).collect(Collectors.toCollection(HashSet::new));
    List<IndexColumnRow> rows = new ArrayList<>();
    for (RelationRow relation : relations) {
      if (relation.relation() instanceof Catalog.Table(TableDefinition table)) {
        for (TableIndex index : TableIndex.listAll(table)) {
          long oid = allocateOid(table.id() + "." + index.name(), usedOids);
          int keyPosition = 0;
          for (int fieldId : index.fieldIds()) {
            Field field = table.getField(fieldId);
            rows.add(
                new IndexColumnRow(
                    oid,
                    index,
                    ++keyPosition,
                    new ColumnRow(relation, table.fields().indexOf(field) + 1, field)));
          }
        }
      }
    }
    return rows;
  }

  private static Map<String, String> getComments(SessionView session, Securable object) {
    return session.getSnapshot().getAccess().getComments(object);
  }

  private static List<Field> toFields(List<ResultColumn> columns) {
    return columns.stream()
        .map(
            column ->
                new Field(
                    0, column.name(), column.type(), true, null, Value.NULL, List.of(), List.of()))
        .toList();
  }

  /** Drivers read OIDs as signed 32-bit integers, so the hash has 30 bits. */
  private static long allocateOid(String key, Set<Long> usedOids) {
    long oid = FIRST_OID + (key.hashCode() & ((1 << 30) - 1));
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
