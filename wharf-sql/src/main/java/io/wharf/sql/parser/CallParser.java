package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Expr.FunctionCall;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.ast.WindowSpecification;
import io.wharf.sql.ast.WindowSpecification.FrameBound;
import io.wharf.sql.ast.WindowSpecification.FrameClause;
import io.wharf.sql.plan.WindowCall.BoundKind;
import io.wharf.sql.plan.WindowCall.Exclusion;
import io.wharf.sql.plan.WindowCall.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses function calls, the functions that have their own syntax, and window specifications. */
final class CallParser {
  private static final Set<String> VALUE_FUNCTIONS =
      Keywords.splitWords(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user""");
  private static final Map<String, String> TIME_TYPES_BY_FUNCTION =
      Map.of(
          "current_timestamp",
          "timestamptz",
          "localtimestamp",
          "timestamp",
          "localtime",
          "time",
          "current_time",
          "time");
  private static final Set<String> FRAME_UNITS = Keywords.splitWords("rows range groups");

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  CallParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  boolean isAtValueFunction() {
    return tokens.peek().isKeywordIn(VALUE_FUNCTIONS) && !tokens.isAt("current_schema", "(");
  }

  /** Parses a function without parentheses, or with a precision in them. */
  Expr parseValueFunction() {
    Token name = tokens.next();
    List<Expr> arguments =
        tokens.isAt("(") ? tokens.parseParenthesizedList(expressions::parseExpression) : List.of();
    String typeName = TIME_TYPES_BY_FUNCTION.get(name.text());
    if (typeName == null || arguments.isEmpty()) {
      return FunctionCall.ofScalar(name.text(), arguments, name.position());
    }
    if (!(arguments.size() == 1
        && arguments.getFirst() instanceof Expr.Literal precision
        && precision.text().matches("[0-9]{1,9}"))) {
      throw tokens.createError(SqlState.SYNTAX_ERROR, "the precision must be an integer");
    }
    return new Expr.Cast(
        FunctionCall.ofScalar(name.text(), List.of(), name.position()),
        new TypeName(
            typeName,
            List.of(Integer.parseInt(precision.text())),
            false,
            name.position(),
            List.of()),
        name.position());
  }

  boolean isAtCall() {
    return tokens.peek().isFunctionName()
        && (tokens.peek(1).is("(")
            || (isQualifiedAt(1) && tokens.peek(3).is("("))
            || isAtDatabaseName());
  }

  private boolean isQualifiedAt(int distance) {
    return tokens.peek(distance).is(".") && tokens.peek(distance + 1).isLabel();
  }

  private boolean isAtDatabaseName() {
    return isQualifiedAt(1) && isQualifiedAt(3) && tokens.peek(5).is("(");
  }

  FunctionCall parseCall() {
    int position = tokens.peek().position();
    String databaseName = null;
    if (isAtDatabaseName()) {
      databaseName = tokens.next().text();
      tokens.expect(".");
    }
    Token first = tokens.next();
    String name = first.text();
    if (tokens.accept(".")) {
      name = (name.equals("pg_catalog") ? "" : name + ".") + tokens.expectLabel();
    }
    tokens.expect("(");
    FunctionCall call =
        switch (first.kind() == Token.Kind.WORD ? first.text() : "") {
          case "extract" -> FunctionCall.ofScalar(name, parseExtractArguments(), position);
          case "substring" -> FunctionCall.ofScalar(name, parseSubstringArguments(), position);
          case "position" -> FunctionCall.ofScalar(name, parsePositionArguments(), position);
          case "overlay" -> FunctionCall.ofScalar(name, parseOverlayArguments(), position);
          case "trim" -> parseTrim(position);
          case "json_value" -> FunctionCall.ofScalar(name, parseJsonValueArguments(), position);
          default -> null;
        };
    if (call == null) {
      return parseOrdinaryCall(databaseName, name, position);
    }
    tokens.expect(")");
    return call;
  }

  private List<Expr> parseExtractArguments() {
    int position = tokens.peek().position();
    String field =
        tokens.isAt(Token.Kind.STRING) ? tokens.expectString() : tokens.expectIdentifier();
    tokens.expect("from");
    return List.of(
        new Expr.Literal(Expr.LiteralKind.STRING, field, position), expressions.parseExpression());
  }

  private List<Expr> parseSubstringArguments() {
    List<Expr> arguments = expressions.parseExpressions();
    if (arguments.size() == 1) {
      tokens.refuse("similar", "SUBSTRING ... SIMILAR");
      Expr start = expressions.parseClause("from");
      Expr length = expressions.parseClause("for");
      if (start == null) {
        tokens.require(length != null);
        start =
            tokens.accept("from")
                ? expressions.parseExpression()
                : new Expr.Literal(Expr.LiteralKind.NUMBER, "1", tokens.peek().position());
      }
      arguments.add(start);
      if (length != null) {
        arguments.add(length);
      }
    }
    return arguments;
  }

  private List<Expr> parsePositionArguments() {
    Expr substring = expressions.parseOperand();
    tokens.expect("in");
    return List.of(expressions.parseOperand(), substring);
  }

  private List<Expr> parseOverlayArguments() {
    List<Expr> arguments = expressions.parseExpressions();
    if (arguments.size() == 1 && tokens.accept("placing")) {
      arguments.add(expressions.parseExpression());
      tokens.expect("from");
      arguments.add(expressions.parseExpression());
      if (tokens.accept("for")) {
        arguments.add(expressions.parseExpression());
      }
    }
    return arguments;
  }

  /** RETURNING becomes a third argument, which is a NULL of that type. */
  private List<Expr> parseJsonValueArguments() {
    List<Expr> arguments = expressions.parseExpressions();
    tokens.require(arguments.size() == 2);
    int position = tokens.peek().position();
    if (tokens.accept("returning")) {
      arguments.add(
          new Expr.Cast(
              new Expr.Literal(Expr.LiteralKind.NULL, "", position),
              new TypeParser(tokens).parseType(),
              position));
    }
    if (tokens.isAt(Token.Kind.WORD)) {
      throw tokens.createUnsupportedError("PASSING, ON EMPTY or ON ERROR in json_value");
    }
    return arguments;
  }

  private FunctionCall parseTrim(int position) {
    String name = "btrim";
    if (tokens.accept("leading")) {
      name = "ltrim";
    } else if (tokens.accept("trailing")) {
      name = "rtrim";
    } else {
      tokens.accept("both");
    }
    List<Expr> arguments = tokens.isAt("from") ? new ArrayList<>() : expressions.parseExpressions();
    if (tokens.accept("from")) {
      arguments.addAll(0, expressions.parseExpressions());
    }
    return FunctionCall.ofScalar(name, arguments, position);
  }

  private FunctionCall parseOrdinaryCall(@Nullable String databaseName, String name, int position) {
    boolean star = tokens.accept("*");
    boolean distinct = false;
    List<Expr> arguments = List.of();
    List<OrderItem> orderBy = List.of();
    if (!star && !tokens.isAt(")")) {
      distinct = !tokens.accept("all") && tokens.accept("distinct");
      arguments = tokens.parseList(this::parseArgument);
      orderBy = expressions.parseOrderBy();
    }
    boolean ignoresNulls = parseNullTreatment();
    tokens.expect(")");
    ignoresNulls |= parseNullTreatment();
    boolean withinGroup = tokens.isAt("within", "group");
    if (withinGroup) {
      tokens.require(orderBy.isEmpty() && !distinct);
      tokens.expect("within", "group", "(");
      tokens.require(tokens.isAt("order", "by"));
      orderBy = expressions.parseOrderBy();
      tokens.expect(")");
    }
    Expr filter = null;
    if (tokens.accept("filter", "(")) {
      tokens.expect("where");
      filter = expressions.parseExpression();
      tokens.expect(")");
    }
    WindowSpecification window = null;
    if (tokens.accept("over")) {
      window =
          tokens.isAt("(")
              ? parseWindowSpecification()
              : new WindowSpecification(
                  tokens.expectIdentifier(), false, List.of(), List.of(), null);
    }
    return new FunctionCall(
        databaseName,
        name,
        arguments,
        star,
        distinct,
        orderBy,
        withinGroup,
        filter,
        window,
        ignoresNulls,
        position);
  }

  /** Returns true after IGNORE NULLS. RESPECT NULLS is the default. */
  private boolean parseNullTreatment() {
    return !tokens.accept("respect", "nulls") && tokens.accept("ignore", "nulls");
  }

  private Expr parseArgument() {
    tokens.refuse("variadic", "VARIADIC");
    if (tokens.peek().isLabel() && tokens.peek(1).is("=>")) {
      throw tokens.createUnsupportedError("a named argument");
    }
    return expressions.parseExpression();
  }

  WindowSpecification parseWindowSpecification() {
    tokens.expect("(");
    boolean hasBase =
        tokens.peek().isIdentifier()
            && !tokens.isAt("partition")
            && !tokens.peek().isKeywordIn(FRAME_UNITS);
    String baseName = hasBase ? tokens.expectIdentifier() : null;
    List<Expr> partitionBy =
        tokens.accept("partition", "by") ? expressions.parseExpressions() : List.of();
    List<OrderItem> orderBy = expressions.parseOrderBy();
    FrameClause frame = tokens.peek().isKeywordIn(FRAME_UNITS) ? parseFrame() : null;
    tokens.expect(")");
    return new WindowSpecification(baseName, true, partitionBy, orderBy, frame);
  }

  private FrameClause parseFrame() {
    Unit unit = Unit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    boolean between = tokens.accept("between");
    FrameBound start = parseFrameBound();
    FrameBound end = new FrameBound(BoundKind.CURRENT_ROW, null);
    if (between) {
      tokens.expect("and");
      end = parseFrameBound();
    }
    if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
        || end.kind() == BoundKind.UNBOUNDED_PRECEDING
        || start.kind().compareTo(end.kind()) > 0) {
      throw tokens.createError(
          SqlState.WINDOWING_ERROR,
          "frame cannot start at %s and end at %s"
              .formatted(start.kind(), end.kind())
              .replace('_', ' '));
    }
    return new FrameClause(
        unit, start, end, tokens.accept("exclude") ? parseExclusion() : Exclusion.NO_OTHERS);
  }

  private Exclusion parseExclusion() {
    if (tokens.accept("current", "row")) {
      return Exclusion.CURRENT_ROW;
    }
    if (tokens.accept("group")) {
      return Exclusion.GROUP;
    }
    if (tokens.accept("ties")) {
      return Exclusion.TIES;
    }
    if (tokens.accept("no", "others")) {
      return Exclusion.NO_OTHERS;
    }
    throw tokens.createError(
        SqlState.SYNTAX_ERROR, "EXCLUDE needs CURRENT ROW, GROUP, TIES or NO OTHERS");
  }

  private FrameBound parseFrameBound() {
    if (tokens.accept("unbounded", "preceding")) {
      return new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null);
    }
    if (tokens.accept("unbounded", "following")) {
      return new FrameBound(BoundKind.UNBOUNDED_FOLLOWING, null);
    }
    if (tokens.accept("current", "row")) {
      return new FrameBound(BoundKind.CURRENT_ROW, null);
    }
    Expr offset = expressions.parseExpression();
    boolean preceding = tokens.isAt("preceding");
    tokens.require(tokens.acceptEither("preceding", "following"));
    return new FrameBound(preceding ? BoundKind.PRECEDING : BoundKind.FOLLOWING, offset);
  }
}
