package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TombstoneSet;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session and its in-memory catalog, for tests that start from SQL text. Table ids start at 1.
 */
public final class FakeSession implements BindContext, Catalog {
  private final Set<String> schemas = new HashSet<>(Set.of("public", "pg_catalog", "system"));
  private final Map<List<String>, Relation> relations = new HashMap<>();
  private final Map<String, BoundStatement.Prepare> preparedStatements = new HashMap<>();
  private List<String> searchPath = List.of("$user", "public");
  private long lastTableId;

  /** Starts with the objects that the statements of {@code definitions} create. */
  public FakeSession(String definitions) {
    List<ResultColumn> nodeColumns =
        List.of(
            new ResultColumn("node_id", Type.TEXT), new ResultColumn("core_count", Type.INTEGER));
    relations.put(
        List.of("system", "nodes"), new External("system.nodes", nodeColumns, 10, Set.of()));
    execute(definitions);
  }

  /** Applies CREATE, ALTER TABLE, PREPARE and SET search_path statements. */
  public void execute(String statements) {
    for (Statement statement : Parser.parse(statements)) {
      switch (Binder.bind(statement, this)) {
        case BoundStatement.CreateTable create -> putTable(create.table());
        case BoundStatement.AlterTable(TableDefinition previous, TableDefinition table, _, _) -> {
          relations.remove(List.of(previous.schemaName(), previous.name()));
          putTable(table);
        }
        case BoundStatement.CreateView(ViewDefinition view, _) ->
            relations.put(List.of(view.schemaName(), view.name()), new View(view));
        case BoundStatement.CreateSchema(String name, _) -> schemas.add(name);
        case BoundStatement.Prepare prepare -> preparedStatements.put(prepare.name(), prepare);
        case BoundStatement.Session(SessionCommand.SetVariable set) -> searchPath = set.values();
        default -> throw new IllegalArgumentException("cannot execute " + statement);
      }
    }
  }

  private void putTable(TableDefinition table) {
    relations.put(List.of(table.schemaName(), table.name()), new Table(table));
  }

  public BoundStatement bind(String sql) {
    return Binder.bind(Parser.parse(sql).getFirst(), this);
  }

  /** Binds a query, a DML statement, CREATE TABLE AS or COPY FROM. */
  public LogicalStatement bindLogical(String sql) {
    return switch (bind(sql)) {
      case BoundStatement.Select select -> select.query();
      case BoundStatement.Modify modify -> modify.modification();
      case BoundStatement.CreateTableAs create -> create.modification();
      case BoundStatement.CopyFrom copy -> copy.modification();
      default -> throw new IllegalArgumentException("statement has no plan: " + sql);
    };
  }

  /** Returns a table of the schema public. */
  public TableDefinition getTable(String name) {
    return ((Table) requireNonNull(findRelation("public", name))).definition();
  }

  @Override
  public boolean hasSchema(String schemaName) {
    return schemas.contains(schemaName);
  }

  @Override
  public @Nullable Relation findRelation(String schemaName, String name) {
    return relations.get(List.of(schemaName, name));
  }

  @Override
  public @Nullable TableDefinition findDefinition(long tableId) {
    return null;
  }

  @Override
  public @Nullable Erasures findErasures(long tableId, long sequence) {
    return null;
  }

  @Override
  public Catalog getVersion(long sequence) {
    return this;
  }

  @Override
  public @Nullable TableDefinition findDomain(String name) {
    return null;
  }

  @Override
  public List<TableDefinition> listMembers(TableDefinition domain) {
    return List.of();
  }

  @Override
  public boolean hasTombstones(TombstoneSet set) {
    return false;
  }

  @Override
  public boolean mayViolateNotNull(long tableId, ScanVersion version) {
    return false;
  }

  @Override
  public long getSequenceAt(long epochMicroseconds) {
    return epochMicroseconds;
  }

  @Override
  public Catalog getCatalog() {
    return this;
  }

  @Override
  public List<String> getSearchPath() {
    return searchPath;
  }

  @Override
  public String getTemporarySchemaName() {
    return "pg_temp_1";
  }

  @Override
  public AccessPolicy getAccessPolicy() {
    return AccessPolicy.UNRESTRICTED;
  }

  @Override
  public String getSessionUserName() {
    return getUserName();
  }

  @Override
  public String getUserName() {
    return "wharf";
  }

  @Override
  public String getDatabaseName() {
    return "wharf";
  }

  @Override
  public String getVersionText() {
    return "PostgreSQL 17 (Wharf)";
  }

  @Override
  public long getStatementMicroseconds() {
    return 0;
  }

  @Override
  public int getBackendProcessId() {
    return 1;
  }

  @Override
  public List<String> listSettingNames() {
    return List.of("timezone");
  }

  @Override
  public @Nullable String findSetting(String name) {
    return name.equals("timezone") ? "UTC" : null;
  }

  @Override
  public BoundStatement.@Nullable Prepare findPreparedStatement(String name) {
    return preparedStatements.get(name);
  }

  @Override
  public long allocateTableId() {
    return ++lastTableId;
  }

  /** Returns an evaluator for casts of text constants only. */
  @Override
  public Conventions getConventions() {
    return new Conventions(ZoneOffset.UTC, DateOrder.UNSPECIFIED);
  }

  @Override
  public @Nullable Conventions findPreparedConventions() {
    return null;
  }

  @Override
  public ConstantEvaluator getConstantEvaluator() {
    return expression -> {
      if (expression
          instanceof Expression.Cast(Expression.Constant(_, Value value), Type type, _)) {
        return value instanceof Value.BytesValue
            ? new TextCodec(ZoneOffset.UTC).parse(type, value.toString())
            : value;
      }
      throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "cannot evaluate " + expression);
    };
  }

  @Override
  public void hideProgress() {}

  @Override
  public List<TableDefinition> listTables(String schemaName) {
    return relations.values().stream()
        .filter(Table.class::isInstance)
        .map(relation -> ((Table) relation).definition())
        .filter(table -> table.schemaName().equals(schemaName))
        .toList();
  }

  @Override
  public List<TableCommit> listCommits(long tableId, long sequence) {
    return List.of();
  }

  @Override
  public External openFiles(
      String pattern, Map<String, String> options, List<ResultColumn> declaredColumns) {
    throw new UnsupportedOperationException("the fake has no files");
  }
}
