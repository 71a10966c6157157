package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.FromItem.Alias;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.plan.PlanNode.JoinKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the entries of FROM and USING clauses. */
final class FromParser {
  private static final Set<String> JOIN_KEYWORDS =
      Keywords.splitWords("join inner left right full cross natural");

  private final TokenStream tokens;
  private final QueryParser queries;
  private final ExpressionParser expressions;
  private final CallParser calls;

  FromParser(TokenStream tokens, QueryParser queries, ExpressionParser expressions) {
    this.tokens = tokens;
    this.queries = queries;
    this.expressions = expressions;
    this.calls = new CallParser(tokens, expressions);
  }

  /** Parses an optional list of entries that {@code keyword} introduces. */
  List<FromItem> parseFromClause(String keyword) {
    return tokens.accept(keyword) ? tokens.parseList(this::parseFromItem) : List.of();
  }

  FromItem parseFromItem() {
    tokens.enterNesting();
    FromItem item = parsePrimary();
    while (tokens.peek().isKeywordIn(JOIN_KEYWORDS)) {
      item = parseJoin(item);
    }
    tokens.exitNesting();
    return item;
  }

  private FromItem parseJoin(FromItem left) {
    if (tokens.accept("cross", "join")) {
      return new FromItem.Joined(
          JoinKind.INNER, left, parsePrimary(), null, List.of(), false, null);
    }
    boolean natural = tokens.accept("natural");
    JoinKind kind = parseJoinKind();
    if (natural) {
      return new FromItem.Joined(kind, left, parsePrimary(), null, List.of(), true, null);
    }
    FromItem right = parseFromItem();
    if (tokens.accept("using")) {
      List<String> columnNames = tokens.parseParenthesizedList(tokens::expectIdentifier);
      tokens.refuse("as", "an alias of USING");
      return new FromItem.Joined(kind, left, right, null, columnNames, false, null);
    }
    tokens.expect("on");
    Expr condition = expressions.parseExpression();
    return new FromItem.Joined(kind, left, right, condition, List.of(), false, null);
  }

  private JoinKind parseJoinKind() {
    JoinKind kind = JoinKind.INNER;
    if (tokens.isAt("left") || tokens.isAt("right") || tokens.isAt("full")) {
      kind = JoinKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    }
    tokens.accept(kind == JoinKind.INNER ? "inner" : "outer");
    tokens.expect("join");
    return kind;
  }

  private FromItem parsePrimary() {
    return expressions.getCollations().parseRelation(this::parseRelation);
  }

  private FromItem parseRelation() {
    boolean lateral = tokens.accept("lateral");
    if (lateral && tokens.isAt("(")) {
      return new FromItem.Derived(queries.parseParenthesizedQuery(), true, parseAlias());
    }
    if (tokens.accept("(")) {
      return parseParenthesized();
    }
    if (tokens.isAt("read_parquet", "(") || tokens.isAt("read_csv", "(")) {
      return parseFiles();
    }
    if (calls.isAtCall()) {
      Expr.FunctionCall call = calls.parseCall();
      boolean hasOrdinality = tokens.accept("with", "ordinality");
      List<TypeName> columnTypes = new ArrayList<>();
      return new FromItem.FunctionTable(
          call, hasOrdinality, parseFunctionAlias(call.name(), columnTypes), columnTypes);
    }
    tokens.require(!lateral);
    tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    FromItem.AsOf asOf = parseAsOf();
    Alias alias = parseAlias();
    FromItem.Named table = new FromItem.Named(name, asOf == null ? parseAsOf() : asOf, alias);
    if (!tokens.accept("tablesample")) {
      return table;
    }
    if (!tokens.acceptEither("bernoulli", "system")) {
      throw tokens.createError(
          SqlState.UNDEFINED_OBJECT, "the sampling method must be BERNOULLI or SYSTEM");
    }
    Expr percentage = parseSampleArgument();
    return new FromItem.Sampled(
        table, percentage, tokens.accept("repeatable") ? parseSampleArgument() : null);
  }

  private FromItem parseFiles() {
    String functionName = tokens.next().text();
    tokens.expect("(");
    if (!tokens.isAt(Token.Kind.STRING)) {
      throw tokens.createError(
          SqlState.SYNTAX_ERROR,
          "the first argument of " + functionName + " must be a path or a URI in single quotes");
    }
    String pattern = tokens.expectLocation();
    Map<String, String> options =
        new LinkedHashMap<>(Map.of("format", functionName.substring("read_".length())));
    while (tokens.accept(",")) {
      String name = tokens.expectLabel();
      tokens.require(tokens.acceptEither("=>", "="));
      if (options.put(name, tokens.expectOptionValue()) != null) {
        throw tokens.createError(
            SqlState.SYNTAX_ERROR, "conflicting or redundant options: \"" + name + "\"");
      }
    }
    tokens.expect(")");
    List<TypeName> columnTypes = new ArrayList<>();
    return new FromItem.Files(
        functionName, pattern, options, parseFunctionAlias(functionName, columnTypes), columnTypes);
  }

  /**
   * Like {@link #parseAlias}, but adds the types of a column definition list to {@code
   * columnTypes}.
   */
  private @Nullable Alias parseFunctionAlias(String functionName, List<TypeName> columnTypes) {
    boolean hasKeyword = tokens.accept("as");
    if (!hasKeyword && !isAtBareAlias()) {
      return null;
    }
    boolean isAnonymous = tokens.isAt("(");
    String name = isAnonymous ? functionName : tokens.expectIdentifier();
    if (!tokens.isAt("(") || (!isAnonymous && (tokens.peek(2).is(",") || tokens.peek(2).is(")")))) {
      return new Alias(name, tokens.parseColumnNames());
    }
    return new Alias(
        name,
        tokens.parseParenthesizedList(
            () -> {
              String columnName = tokens.expectIdentifier();
              columnTypes.add(new TypeParser(tokens).parseType());
              return columnName;
            }));
  }

  private Expr parseSampleArgument() {
    tokens.expect("(");
    Expr argument = expressions.parseExpression();
    tokens.expect(")");
    return argument;
  }

  /** Parses a subquery or a join after its opening parenthesis. */
  private FromItem parseParenthesized() {
    Query query;
    if (QueryParser.startsQuery(tokens.peek(), tokens.peek(1))) {
      query = queries.parseQuery();
    } else {
      FromItem inner = parseFromItem();
      if (inner instanceof FromItem.Joined join && join.alias() == null) {
        tokens.expect(")");
        return new FromItem.Joined(
            join.kind(),
            join.left(),
            join.right(),
            join.condition(),
            join.usingColumns(),
            join.natural(),
            parseAlias());
      }
      if (!(inner instanceof FromItem.Derived first) || first.alias() != null) {
        throw tokens.createSyntaxError();
      }
      query = queries.continueQuery(first.query());
    }
    tokens.expect(")");
    return new FromItem.Derived(query, false, parseAlias());
  }

  /** Returns null without a FOR ... AS OF clause. */
  private FromItem.@Nullable AsOf parseAsOf() {
    boolean byTimestamp = tokens.accept("for", "timestamp");
    if (!byTimestamp && !tokens.accept("for", "version")) {
      return null;
    }
    tokens.expect("as", "of");
    return new FromItem.AsOf(byTimestamp, expressions.parseOperand());
  }

  /** QUALIFY is not reserved. It starts a clause if an expression, and no column list, follows. */
  private boolean isAtBareAlias() {
    if (!tokens.isAt("qualify")) {
      return tokens.peek().isIdentifier();
    }
    Token next = tokens.peek(1);
    return next.is("(")
        ? tokens.peek(3).is(",") || tokens.peek(3).is(")")
        : next.is("tablesample")
            || !(next.isIdentifier()
                || next.kind() == Token.Kind.NUMBER
                || next.is("not")
                || next.is("case"));
  }

  /** Returns null without an alias. */
  private @Nullable Alias parseAlias() {
    return tokens.accept("as") || isAtBareAlias()
        ? new Alias(tokens.expectIdentifier(), tokens.parseColumnNames())
        : null;
  }
}
