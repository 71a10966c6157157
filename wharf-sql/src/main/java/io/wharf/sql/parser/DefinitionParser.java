package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Definition.Alteration;
import io.wharf.sql.ast.Definition.ColumnDefinition;
import io.wharf.sql.ast.Definition.StoredExpression;
import io.wharf.sql.ast.Definition.TableHeader;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Parses CREATE, DROP and ALTER. */
final class DefinitionParser {

  private static final Set<String> UNSUPPORTED_OBJECTS =
      Keywords.splitWords(
          """
          aggregate cast collation database domain event extension foreign function
          index language operator procedure publication recursive
          routine rule schema sequence server statistics subscription system tablespace text trigger
          type unique unlogged view""");

  private final TokenStream tokens;
  private final QueryParser queries;
  private final IndexParser indexes;
  private final ExpressionParser expressions;

  DefinitionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.indexes = new IndexParser(tokens);
    this.expressions = queries.getExpressionParser();
  }

  Definition parseCreate() {
    tokens.expect("create");
    boolean orReplace = tokens.accept("or", "replace");
    tokens.acceptEither("local", "global");
    boolean temporary = tokens.acceptEither("temp", "temporary");
    if (!orReplace && tokens.accept("table")) {
      return parseCreateTable(temporary);
    }
    if (tokens.accept("view")) {
      return parseCreateView(orReplace, temporary);
    }
    if (!temporary && tokens.accept("function")) {
      return new FunctionParser(tokens, expressions).parseCreate(orReplace);
    }
    if (orReplace || temporary) {
      throw createObjectError("CREATE");
    }
    if (tokens.accept("materialized", "view")) {
      return parseCreateMaterializedView();
    }
    if (tokens.isAt("index") || tokens.isAt("unique")) {
      return indexes.parseCreateIndex();
    }
    if (tokens.accept("schema")) {
      boolean ifNotExists = parseIfNotExists();
      if (tokens.accept("authorization")) {
        String ownerName = tokens.expectIdentifier();
        return new Definition.CreateSchema(ownerName, ifNotExists, ownerName);
      }
      String name = tokens.expectIdentifier();
      return new Definition.CreateSchema(
          name,
          ifNotExists,
          tokens.accept("authorization") ? new AccessParser(tokens).parseRoleName() : null);
    }
    throw createObjectError("CREATE");
  }

  Definition parseDrop() {
    tokens.expect("drop");
    if (tokens.accept("function")) {
      return new FunctionParser(tokens, expressions).parseDrop();
    }
    if (tokens.accept("index")) {
      return indexes.parseDropIndexes();
    }
    if (tokens.accept("schema")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<String> names = tokens.parseList(tokens::expectIdentifier);
      boolean cascade = !tokens.accept("restrict") && tokens.accept("cascade");
      return new Definition.DropSchemas(names, ifExists, cascade);
    }
    Definition.RelationKind kind = parseRelationKind("DROP");
    boolean ifExists = tokens.accept("if", "exists");
    List<QualifiedName> names = tokens.parseList(tokens::parseQualifiedName);
    tokens.acceptEither("cascade", "restrict");
    return new Definition.DropRelations(kind, names, ifExists);
  }

  private Statement parseSystemSetting() {
    Command.AlterSystem.Action action =
        switch (tokens.peek().text()) {
          case "query_history_days" -> Command.AlterSystem.Action.SET_QUERY_HISTORY_DAYS;
          case "audit_log_days" -> Command.AlterSystem.Action.SET_AUDIT_LOG_DAYS;
          default ->
              throw tokens.createUnsupportedError(
                  "ALTER SYSTEM SET of a parameter other than query_history_days and audit_log_days");
        };
    tokens.next();
    tokens.require(tokens.acceptEither("=", "to"));
    return new Command.AlterSystem(action, tokens.expectInteger());
  }

  Statement parseAlter() {
    tokens.expect("alter");
    if (tokens.isAt("system", "reset") && tokens.peek(2).is("clock")) {
      tokens.accept("system", "reset");
      tokens.next();
      return new Command.AlterSystem(Command.AlterSystem.Action.RESET_CLOCK, 0);
    }
    if (tokens.accept("system", "set")) {
      return parseSystemSetting();
    }
    Definition.RelationKind kind = parseRelationKind("ALTER");
    boolean ifExists = tokens.accept("if", "exists");
    tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    if (kind == Definition.RelationKind.TABLE && PolicyParser.startsTableAction(tokens)) {
      return new PolicyParser(tokens, expressions)
          .parseTableActions(new AccessCommand.Relations(List.of(name), ifExists));
    }
    if (tokens.isAt("owner", "to")) {
      return new AccessParser(tokens)
          .parseOwner(
              "ALTER " + kind.getSqlName(), new AccessCommand.Relations(List.of(name), ifExists));
    }
    if (kind == Definition.RelationKind.TABLE
        && tokens.isAt("add", "files")
        && tokens.peek(2).kind() == Token.Kind.STRING) {
      tokens.next();
      tokens.next();
      return new Definition.AddFiles(
          name,
          ifExists,
          tokens.expectLocation(),
          tokens.accept("with") ? parseOptions() : Map.of());
    }
    List<Alteration> alterations = new ArrayList<>();
    do {
      if (tokens.accept("add")) {
        alterations.addAll(parseAddition());
      } else {
        alterations.add(parseAlteration());
      }
    } while (tokens.accept(","));
    return new Definition.AlterTable(kind, name, ifExists, alterations);
  }

  private WharfException createObjectError(String command) {
    return tokens.peek().isKeywordIn(UNSUPPORTED_OBJECTS)
        ? tokens.createUnsupportedError(command + " " + tokens.describeCommand())
        : tokens.createSyntaxError();
  }

  private boolean parseIfNotExists() {
    boolean present = tokens.accept("if", "not");
    if (present) {
      tokens.expect("exists");
    }
    return present;
  }

  private Definition parseCreateTable(boolean temporary) {
    boolean ifNotExists = parseIfNotExists();
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.accept("(", "like")) {
      QualifiedName source = tokens.parseQualifiedName();
      boolean copiesKeys = tokens.accept("including", "all");
      boolean copiesDefaults = copiesKeys || tokens.accept("including", "defaults");
      if (!tokens.accept(")")) {
        throw tokens.createUnsupportedError("LIKE with more than INCLUDING DEFAULTS or ALL");
      }
      return new Definition.CreateTableLike(
          new TableHeader(name, temporary, ifNotExists, parseTableOptions()),
          source,
          copiesDefaults,
          copiesKeys);
    }
    if (tokens.accept("from", "iceberg")) {
      return new Definition.ImportTable(
          new TableHeader(name, temporary, ifNotExists, Map.of()), tokens.expectLocation());
    }
    boolean namesOnly = tokens.peek(2).is(",") || tokens.peek(2).is(")");
    if (tokens.isAt("(") && !namesOnly) {
      List<ColumnDefinition> columns = new ArrayList<>();
      List<Definition.AddIndex> keys = new ArrayList<>();
      tokens.expect("(");
      do {
        parseTableElement(columns::add, keys::add);
      } while (tokens.accept(","));
      tokens.expect(")");
      return new Definition.CreateTable(
          new TableHeader(name, temporary, ifNotExists, parseTableOptions()), columns, keys);
    }
    List<String> columnNames = tokens.parseColumnNames();
    TableHeader header = new TableHeader(name, temporary, ifNotExists, parseTableOptions());
    tokens.expect("as");
    Query query = expressions.getCollations().parseStoredColumns(queries::parseQuery);
    return new Definition.CreateTableAs(header, columnNames, query, parseWithData());
  }

  private boolean parseWithData() {
    boolean withData = true;
    if (tokens.accept("with")) {
      withData = !tokens.accept("no");
      tokens.expect("data");
    }
    return withData;
  }

  private Definition parseCreateMaterializedView() {
    boolean ifNotExists = parseIfNotExists();
    QualifiedName name = tokens.parseQualifiedName();
    List<String> columnNames = tokens.parseColumnNames();
    TableHeader header =
        new TableHeader(
            name, false, ifNotExists, tokens.accept("with") ? parseOptions() : Map.of());
    tokens.expect("as");
    Token first = tokens.peek();
    Query query = expressions.getCollations().parseStoredColumns(queries::parseQuery);
    String queryText = tokens.getTextFrom(first);
    return new Definition.CreateMaterializedView(
        header, columnNames, query, queryText, parseWithData());
  }

  /** Every refresh is concurrent, because readers keep their snapshots. */
  Definition parseRefresh() {
    tokens.expect("refresh", "materialized");
    tokens.expect("view");
    tokens.accept("concurrently");
    return new Definition.RefreshView(tokens.parseQualifiedName(), parseWithData());
  }

  private Definition.RelationKind parseRelationKind(String command) {
    if (tokens.accept("materialized", "view")) {
      return Definition.RelationKind.MATERIALIZED_VIEW;
    }
    if (tokens.accept("view")) {
      return Definition.RelationKind.VIEW;
    }
    if (!tokens.accept("table")) {
      throw createObjectError(command);
    }
    return Definition.RelationKind.TABLE;
  }

  private Map<String, String> parseTableOptions() {
    tokens.refuse("partition", "PARTITION BY (use the table option \"partitioning\")");
    tokens.refuse("inherits", "INHERITS");
    Map<String, String> options = tokens.accept("with") ? parseOptions() : Map.of();
    if (tokens.accept("on", "commit") && !tokens.accept("preserve", "rows")) {
      throw tokens.createUnsupportedError("ON COMMIT other than PRESERVE ROWS");
    }
    return options;
  }

  Map<String, String> parseOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    tokens.expect("(");
    do {
      String name = tokens.expectLabel();
      if (options.put(name, tokens.accept("=") ? tokens.expectOptionValue() : "true") != null) {
        throw tokens.createError(
            SqlState.INVALID_PARAMETER_VALUE,
            "parameter \"" + name + "\" specified more than once");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  /** Parses a table constraint, or a column with its constraints. */
  private void parseTableElement(
      Consumer<ColumnDefinition> columnConsumer, Consumer<Definition.AddIndex> keyConsumer) {
    tokens.refuse("like", "LIKE beside other columns");
    Definition.AddIndex key = indexes.parseKeyConstraint(null);
    if (key == null) {
      columnConsumer.accept(parseColumn(keyConsumer));
    } else {
      keyConsumer.accept(key);
    }
  }

  private ColumnDefinition parseColumn(Consumer<Definition.AddIndex> keyConsumer) {
    return expressions.getCollations().parseStoredColumns(() -> parseColumnClauses(keyConsumer));
  }

  private ColumnDefinition parseColumnClauses(Consumer<Definition.AddIndex> keyConsumer) {
    String name = tokens.expectIdentifier();
    TypeName type = new TypeParser(tokens).parseType();
    boolean declaredNull = false;
    boolean declaredNotNull = false;
    StoredExpression defaultValue = null;
    while (true) {
      Definition.AddIndex key = indexes.parseKeyConstraint(name);
      tokens.refuse("generated", "a generated column");
      if (key != null) {
        keyConsumer.accept(key);
      } else if (tokens.isAt("collate")) {
        expressions.getCollations().skipCollation();
      } else if (!declaredNull && tokens.accept("not", "null")) {
        declaredNotNull = true;
      } else if (!declaredNotNull && tokens.accept("null")) {
        declaredNull = true;
      } else if (defaultValue == null && tokens.accept("default")) {
        defaultValue = parseStoredExpression();
      } else {
        return new ColumnDefinition(name, type, !declaredNotNull, defaultValue);
      }
    }
  }

  private StoredExpression parseStoredExpression() {
    Token first = tokens.peek();
    Expr expression = expressions.parseExpression();
    return new StoredExpression(expression, tokens.getTextFrom(first));
  }

  private Definition parseCreateView(boolean orReplace, boolean temporary) {
    QualifiedName name = tokens.parseQualifiedName();
    List<String> columnNames = tokens.parseColumnNames();
    for (String option : tokens.accept("with") ? parseOptions().keySet() : Set.<String>of()) {
      // A view is a barrier for each user who may not read its tables.
      if (!option.equals("security_barrier")) {
        throw tokens.createUnsupportedError("the view option " + option);
      }
    }
    tokens.expect("as");
    Token first = tokens.peek();
    Query query = expressions.getCollations().parseStoredColumns(queries::parseQuery);
    tokens.refuse("with", "WITH CHECK OPTION");
    return new Definition.CreateView(
        name,
        orReplace,
        temporary,
        columnNames,
        query,
        tokens.getTextFrom(first),
        first.position());
  }

  /** Parses what follows ADD. A column precedes its constraints. */
  private List<Alteration> parseAddition() {
    tokens.accept("column");
    boolean ifNotExists = parseIfNotExists();
    List<Alteration> additions = new ArrayList<>();
    parseTableElement(
        column -> additions.addFirst(new Definition.AddColumn(column, ifNotExists)),
        additions::add);
    if (ifNotExists && additions.getLast() instanceof Definition.AddIndex) {
      throw tokens.createUnsupportedError("IF NOT EXISTS with a key constraint");
    }
    return additions;
  }

  private Alteration parseAlteration() {
    String form = tokens.describeCommand();
    if (tokens.accept("drop", "constraint")) {
      boolean ifExists = tokens.accept("if", "exists");
      String constraintName = tokens.expectIdentifier();
      tokens.acceptEither("cascade", "restrict");
      return new Definition.DropConstraint(constraintName, ifExists);
    }
    if (tokens.accept("drop")) {

      tokens.accept("column");
      boolean ifExists = tokens.accept("if", "exists");
      String columnName = tokens.expectIdentifier();
      tokens.acceptEither("cascade", "restrict");
      return new Definition.DropColumn(columnName, ifExists);
    }
    if (tokens.accept("rename", "to")) {
      return new Definition.RenameTable(tokens.expectIdentifier());
    }
    if (tokens.accept("rename")) {
      tokens.accept("column");
      String columnName = tokens.expectIdentifier();
      tokens.expect("to");
      return new Definition.RenameColumn(columnName, tokens.expectIdentifier());
    }
    if (tokens.isAt("set", "(")) {
      tokens.next();
      return new Definition.SetOptions(parseOptions());
    }
    if (tokens.accept("alter")) {
      tokens.accept("column");
      String columnName = tokens.expectIdentifier();
      form = "ALTER COLUMN ... " + tokens.describeCommand();
      if (tokens.accept("set", "default")) {
        return new Definition.SetDefault(columnName, parseStoredExpression());
      }
      if (tokens.accept("drop", "default")) {
        return new Definition.SetDefault(columnName, null);
      }
      if (tokens.accept("set", "not")) {
        tokens.expect("null");
        return new Definition.SetNotNull(columnName);
      }
      if (tokens.accept("set", "data") || tokens.isAt("type")) {
        tokens.expect("type");
        TypeName type = new TypeParser(tokens).parseType();
        return new Definition.SetType(
            columnName, type, tokens.accept("using") ? expressions.parseExpression() : null);
      }
      if (tokens.accept("drop", "not")) {
        tokens.expect("null");
        return new Definition.DropNotNull(columnName);
      }
    }
    tokens.require(tokens.isAt(Token.Kind.WORD));
    throw tokens.createUnsupportedError("ALTER TABLE ... " + form);
  }
}
