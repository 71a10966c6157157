package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.Query.CommonTable;
import io.wharf.sql.ast.Query.SetOperator;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.ast.WindowSpecification;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Parses queries: WITH, SELECT, VALUES, set operations, ORDER BY and LIMIT. */
final class QueryParser {
  private static final Set<String> DATA_CHANGE_KEYWORDS =
      Keywords.splitWords("insert update delete merge");
  private static final Set<String> SELECT_LIST_TERMINATORS =
      Keywords.splitWords("from where group having union intersect except order limit offset");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final FromParser fromItems;

  QueryParser(TokenStream tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
    this.fromItems = new FromParser(tokens, this, expressions);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  FromParser getFromParser() {
    return fromItems;
  }

  /** Returns whether two consecutive tokens start a query that is not parenthesized. */
  static boolean startsQuery(Token first, Token second) {
    return first.is("select")
        || first.is("with")
        || first.is("table")
        || (first.is("values") && second.is("("));
  }

  boolean isAtDataChange() {
    return tokens.peek().isKeywordIn(DATA_CHANGE_KEYWORDS);
  }

  Query parseQuery() {
    tokens.enterNesting();
    Query query = parseQueryAfter(parseWithClause());
    tokens.exitNesting();
    return query;
  }

  Query parseParenthesizedQuery() {
    tokens.expect("(");
    if (isAtDataChange()) {
      throw tokens.createUnsupportedError(
          "a data-modifying statement outside the top-level WITH clause");
    }
    Query query = parseQuery();
    tokens.expect(")");
    return query;
  }

  /** Parses an optional WITH clause that has only queries. */
  List<CommonTable> parseWithClause() {
    if (!tokens.accept("with")) {
      return List.of();
    }
    boolean recursive = tokens.accept("recursive");
    return tokens.parseList(() -> parseCommonTable(parseEntryHeader(), recursive));
  }

  /** The part of a WITH entry that precedes its parenthesized statement. */
  record EntryHeader(String name, List<String> columnNames, boolean materialized, int position) {}

  EntryHeader parseEntryHeader() {
    int position = tokens.peek().position();
    String name = tokens.expectIdentifier();
    List<String> columnNames = tokens.parseColumnNames();
    tokens.expect("as");
    boolean materialized = tokens.accept("materialized");
    if (!materialized) {
      tokens.accept("not", "materialized");
    }
    return new EntryHeader(name, columnNames, materialized, position);
  }

  private CommonTable parseCommonTable(EntryHeader header, boolean recursive) {
    return finishCommonTable(
        header,
        expressions.getCollations().parseRelation(this::parseParenthesizedQuery),
        recursive);
  }

  /** Parses what follows the parenthesized {@code query} of a WITH entry. */
  CommonTable finishCommonTable(EntryHeader header, Query query, boolean recursive) {
    if (tokens.accept("search") || tokens.accept("cycle")) {
      throw tokens.createUnsupportedError("a SEARCH or CYCLE clause");
    }
    return new CommonTable(
        header.name(),
        header.columnNames(),
        query,
        recursive,
        header.materialized(),
        header.position());
  }

  Query parseQueryAfter(List<CommonTable> with) {
    Query query = continueQuery(parsePrimary());
    if (with.isEmpty()) {
      return query;
    }
    checkSingleClause("WITH", !query.with().isEmpty());
    return new Query(
        with, query.body(), query.orderBy(), query.limit(), query.withTies(), query.offset());
  }

  /** Parses the rest of a query whose first operand, {@code first}, has been consumed. */
  Query continueQuery(Query first) {
    Query query = parseIntersections(first);
    while (tokens.isAt("union") || tokens.isAt("except")) {
      query = parseSetOperation(query, () -> parseIntersections(parsePrimary()));
    }
    return parseTrailingClauses(query);
  }

  private Query parseIntersections(Query first) {
    Query query = first;
    while (tokens.isAt("intersect")) {
      query = parseSetOperation(query, this::parsePrimary);
    }
    return query;
  }

  /** Parses a run of operands that one operator with one quantifier joins. */
  private Query parseSetOperation(Query first, Supplier<Query> operandParser) {
    String keyword = tokens.peek().text();
    boolean all = tokens.peek(1).is("all");
    List<Query> operands = new ArrayList<>(List.of(first));
    while (tokens.isAt(keyword) && tokens.peek(1).is("all") == all) {
      tokens.next();
      tokens.acceptEither("all", "distinct");
      operands.add(operandParser.get());
    }
    SetOperator operator = SetOperator.valueOf(keyword.toUpperCase(Locale.ROOT));
    return Query.ofBody(new Query.SetOperation(operator, all, operands));
  }

  private Query parseTrailingClauses(Query query) {
    List<OrderItem> orderBy = query.orderBy();
    if (tokens.isAt("order", "by")) {
      checkSingleClause("ORDER BY", !orderBy.isEmpty());
      orderBy = expressions.parseOrderBy();
    }
    Expr limit = query.limit();
    boolean withTies = query.withTies();
    Expr offset = query.offset();
    while (true) {
      if (tokens.isAt("limit") || tokens.isAt("fetch")) {
        checkSingleClause("LIMIT", limit != null);
        boolean isFetch = tokens.isAt("fetch");
        limit = parseLimit();
        withTies = isFetch && tokens.accept("with", "ties");
        tokens.require(!isFetch || withTies || tokens.accept("only"));
        if (withTies && orderBy.isEmpty()) {
          throw tokens.createError(
              SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
      } else if (tokens.accept("offset")) {
        checkSingleClause("OFFSET", offset != null);
        offset = expressions.parseExpression();
        tokens.acceptEither("row", "rows");
      } else {
        tokens.refuse("for", "row locking");
        return new Query(query.with(), query.body(), orderBy, limit, withTies, offset);
      }
    }
  }

  private Expr parseLimit() {
    Token keyword = tokens.next();
    if (keyword.is("limit")) {
      return tokens.accept("all")
          ? new Expr.Literal(Expr.LiteralKind.NULL, "", keyword.position())
          : expressions.parseExpression();
    }
    tokens.require(tokens.acceptEither("first", "next"));
    Expr count =
        tokens.isAt("row") || tokens.isAt("rows")
            ? new Expr.Literal(Expr.LiteralKind.NUMBER, "1", keyword.position())
            : expressions.parseExpression();
    tokens.require(tokens.acceptEither("row", "rows"));

    return count;
  }

  private void checkSingleClause(String clauseName, boolean alreadyPresent) {
    if (alreadyPresent) {
      throw tokens.createError(
          SqlState.SYNTAX_ERROR, "multiple " + clauseName + " clauses not allowed");
    }
  }

  private Query parsePrimary() {
    if (tokens.isAt("(")) {
      return parseParenthesizedQuery();
    }
    if (tokens.accept("values")) {
      return Query.ofBody(parseValuesList());
    }
    if (tokens.accept("table")) {
      return createTableQuery(tokens.parseQualifiedName(), List.of());
    }
    tokens.expect("select");
    return Query.ofBody(parseSelect());
  }

  /** Returns the query that selects {@code columnNames} of a table, or all columns if empty. */
  static Query createTableQuery(QualifiedName table, List<String> columnNames) {
    List<SelectItem> items = new ArrayList<>();
    for (String columnName : columnNames) {
      Expr column = new Expr.ColumnReference(List.of(), columnName, table.position());
      items.add(new SelectItem(column, null));
    }
    if (items.isEmpty()) {
      items.add(new SelectItem(new Expr.Star(List.of(), table.position()), null));
    }
    List<FromItem> from = List.of(new FromItem.Named(table, null, null));
    return Query.ofBody(
        new Query.Select(false, List.of(), items, from, null, null, null, Map.of(), null));
  }

  private Query.ValuesList parseValuesList() {
    List<List<Expr>> rows =
        tokens.parseList(() -> tokens.parseParenthesizedList(expressions::parseExpression));
    for (List<Expr> row : rows) {
      if (row.size() != rows.getFirst().size()) {
        throw new WharfException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length")
            .withPosition(row.getFirst().position());
      }
    }
    return new Query.ValuesList(rows);
  }

  private Query.Select parseSelect() {
    List<Expr> distinctOn =
        tokens.accept("distinct", "on")
            ? tokens.parseParenthesizedList(expressions::parseExpression)
            : List.of();
    boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
    boolean emptyList =
        !distinct
            && distinctOn.isEmpty()
            && (tokens.isAtStatementEnd()
                || tokens.isAt(")")
                || tokens.peek().isKeywordIn(SELECT_LIST_TERMINATORS));
    List<SelectItem> items = emptyList ? List.of() : parseSelectItems();
    tokens.refuse("into", "SELECT INTO");
    List<FromItem> from = fromItems.parseFromClause("from");
    Expr where = expressions.parseClause("where");
    List<List<Expr>> groupBy =
        tokens.accept("group", "by")
            ? new GroupingParser(tokens, expressions).parseGroupingSets()
            : null;
    Expr having = expressions.parseClause("having");
    Expr qualify = expressions.parseClause("qualify");
    Map<String, WindowSpecification> windows = parseWindowClause();
    return new Query.Select(
        distinct,
        distinctOn,
        items,
        from,
        where,
        groupBy,
        having,
        windows,
        qualify == null ? expressions.parseClause("qualify") : qualify);
  }

  List<SelectItem> parseSelectItems() {
    return tokens.parseList(this::parseSelectItem);
  }

  private SelectItem parseSelectItem() {
    if (tokens.isAt("*")) {
      return new SelectItem(new Expr.Star(List.of(), tokens.next().position()), null);
    }
    Expr expression = expressions.parseExpression();
    boolean hasAlias =
        tokens.accept("as")
            || (tokens.peek().isLabel() && !tokens.peek().isKeywordIn(Keywords.REQUIRING_AS));
    return new SelectItem(expression, hasAlias ? tokens.expectLabel() : null);
  }

  private Map<String, WindowSpecification> parseWindowClause() {
    if (!tokens.accept("window")) {
      return Map.of();
    }
    Map<String, WindowSpecification> windows = new LinkedHashMap<>();
    do {
      String name = tokens.expectIdentifier();
      tokens.expect("as");
      if (windows.put(name, expressions.parseWindowSpecification()) != null) {
        throw tokens.createError(
            SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
      }
    } while (tokens.accept(","));
    return windows;
  }
}
