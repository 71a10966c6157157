package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Expr.Literal;
import io.wharf.sql.ast.Expr.LiteralKind;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.ast.WindowSpecification;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses scalar expressions by precedence climbing. */
final class ExpressionParser {
  /** PostgreSQL's levels, loosest first. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    MEMBERSHIP,
    OTHER_OPERATOR,
    ADDITION,
    MULTIPLICATION,
    EXPONENTIATION,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    CAST
  }

  private static final Set<String> MEMBERSHIP_KEYWORDS =
      Keywords.splitWords("between in like ilike similar");
  private static final Set<String> QUANTIFIERS = Keywords.splitWords("any some all");
  private static final int MAX_PARAMETER_NUMBER = 65535;

  private final TokenStream tokens;
  private final QueryParser queries;
  private final TypeParser types;
  private final CallParser calls;
  private final CollationChecker collations;

  ExpressionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.types = new TypeParser(tokens);
    this.calls = new CallParser(tokens, this);
    this.collations = new CollationChecker(tokens);
  }

  CollationChecker getCollations() {
    return collations;
  }

  Expr parseExpression() {
    return parseTighterThan(Precedence.NONE);
  }

  /** Parses an expression that ends before a keyword operator such as IN or AND. */
  Expr parseOperand() {
    return parseTighterThan(Precedence.MEMBERSHIP);
  }

  List<Expr> parseExpressions() {
    return tokens.parseList(this::parseExpression);
  }

  /** Parses an optional clause of a keyword and an expression; returns null without it. */
  @Nullable Expr parseClause(String keyword) {
    return tokens.accept(keyword) ? parseExpression() : null;
  }

  /** Parses an optional ORDER BY clause. */
  List<OrderItem> parseOrderBy() {
    return tokens.accept("order", "by") ? tokens.parseList(this::parseOrderItem) : List.of();
  }

  WindowSpecification parseWindowSpecification() {
    return calls.parseWindowSpecification();
  }

  private OrderItem parseOrderItem() {
    int collationCount = collations.getClauseCount();
    Expr expression = parseExpression();
    collations.discardClauses(collationCount);
    tokens.refuse("using", "ORDER BY ... USING");
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new OrderItem(expression, descending, nullsFirst);
  }

  private Expr parseTighterThan(Precedence floor) {
    tokens.enterNesting();
    int collationCount = collations.getClauseCount();
    Expr left = parsePrefix();
    Precedence precedence = getInfixPrecedence();
    while (precedence.compareTo(floor) > 0) {
      left = parseInfix(left, precedence);
      if (precedence != Precedence.COLLATE) {
        left = collations.checkOperation(left, collationCount);
      }
      if (precedence.compareTo(Precedence.MEMBERSHIP) <= 0) {
        collations.discardClauses(collationCount);
      }
      Precedence next = getInfixPrecedence();
      boolean chained = precedence == Precedence.COMPARISON && next == Precedence.COMPARISON;
      tokens.require(!(chained && left instanceof Expr.Binary));
      precedence = next;
    }
    tokens.exitNesting();
    return left;
  }

  private Precedence getInfixPrecedence() {
    Token token = tokens.peek();
    return switch (token.kind()) {
      case PUNCTUATION -> token.is("::") || token.is("[") ? Precedence.CAST : Precedence.NONE;
      case OPERATOR ->
          switch (token.text()) {
            case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "+", "-" -> Precedence.ADDITION;
            case "*", "/", "%" -> Precedence.MULTIPLICATION;
            case "^" -> Precedence.EXPONENTIATION;
            default -> Precedence.OTHER_OPERATOR;
          };
      case WORD ->
          switch (token.text()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "between", "in", "like", "ilike", "overlaps" -> Precedence.MEMBERSHIP;
            case "similar" -> tokens.peek(1).is("to") ? Precedence.MEMBERSHIP : Precedence.NONE;
            case "not" ->
                tokens.peek(1).isKeywordIn(MEMBERSHIP_KEYWORDS)
                    ? Precedence.MEMBERSHIP
                    : Precedence.NONE;
            case "operator" -> tokens.peek(1).is("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "at" -> tokens.peek(1).is("time") ? Precedence.AT_TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            default -> Precedence.NONE;
          };
      case QUOTED_IDENTIFIER, STRING, NUMBER, PARAMETER, END -> Precedence.NONE;
    };
  }

  private Expr parseInfix(Expr left, Precedence precedence) {
    int position = tokens.peek().position();
    return switch (precedence) {
      case OR, AND -> {
        List<Expr> operands = new ArrayList<>(List.of(left));
        while (tokens.accept(precedence == Precedence.AND ? "and" : "or")) {
          operands.add(parseTighterThan(precedence));
        }
        yield new Expr.Logical(precedence == Precedence.AND, operands, position);
      }
      case IS -> parseIsTest(left, position);
      case MEMBERSHIP -> parseMembership(left, position);
      case AT_TIME_ZONE -> {
        tokens.expect("at", "time", "zone");
        yield Expr.FunctionCall.ofScalar(
            "timezone", List.of(parseTighterThan(precedence), left), position);
      }
      case COLLATE -> {
        collations.skipCollation();
        yield left;
      }
      case CAST -> {
        if (tokens.accept("[")) {
          yield parseFieldSelections(parseSubscript(left, position), position);
        }
        tokens.expect("::");
        yield new Expr.Cast(left, types.parseType(), position);
      }
      default -> parseRightOperand(left, parseOperatorSymbol(), precedence, position);
    };
  }

  /** Parses a subscript or a slice after its opening bracket. */
  private Expr parseSubscript(Expr array, int position) {
    Expr lower =
        tokens.isAt(":") ? new Literal(LiteralKind.NUMBER, "1", position) : parseExpression();
    if (!tokens.accept(":")) {
      tokens.expect("]");
      return new Expr.Subscript(array, lower, position);
    }
    Expr upper =
        tokens.isAt("]")
            ? new Literal(LiteralKind.NUMBER, Integer.toString(Integer.MAX_VALUE), position)
            : parseExpression();
    tokens.expect("]");
    tokens.refuse("[", "a multidimensional slice");
    return Expr.FunctionCall.ofScalar("array_slice", List.of(array, lower, upper), position);
  }

  private String parseOperatorSymbol() {
    if (!tokens.accept("operator", "(")) {
      return tokens.next().text();
    }
    tokens.accept("pg_catalog", ".");
    tokens.require(tokens.isAt(Token.Kind.OPERATOR));
    String symbol = tokens.next().text();
    tokens.expect(")");
    return symbol;
  }

  private Expr parseRightOperand(Expr left, String symbol, Precedence precedence, int position) {
    if (!tokens.peek().isKeywordIn(QUANTIFIERS)) {
      return new Expr.Binary(symbol, left, parseTighterThan(precedence), position);
    }
    boolean all = tokens.next().is("all");
    Expr right = parseParenthesized();
    return right instanceof Expr.ScalarSubquery subquery
        ? new Expr.QuantifiedSubquery(left, symbol, all, subquery.query(), position)
        : new Expr.QuantifiedArray(left, symbol, all, right, position);
  }

  private Expr parseIsTest(Expr operand, int position) {
    Token keyword = tokens.next();
    if (!keyword.is("is")) {
      return new Expr.NullTest(operand, keyword.is("notnull"), position);
    }
    boolean negated = tokens.accept("not");
    if (tokens.accept("null")) {
      return new Expr.NullTest(operand, negated, position);
    }
    if (tokens.accept("distinct", "from")) {
      Expr right = parseTighterThan(Precedence.IS);
      return negateIf(!negated, new Expr.NotDistinct(operand, right, position));
    }
    tokens.require(tokens.isAt("true") || tokens.isAt("false") || tokens.isAt("unknown"));
    LiteralKind kind = tokens.isAt("unknown") ? LiteralKind.NULL : LiteralKind.BOOLEAN;
    return negateIf(negated, new Expr.BooleanTest(operand, parseLiteral(kind), position));
  }

  private Expr parseOverlaps(Expr left, int position) {
    List<Expr> bounds = new ArrayList<>();
    for (Expr period : List.of(left, parseTighterThan(Precedence.MEMBERSHIP))) {
      if (!(period instanceof Expr.Row row && row.elements().size() == 2)) {
        throw new WharfException(
                SqlState.SYNTAX_ERROR, "each side of OVERLAPS must be a pair of values")
            .withPosition(position);
      }
      bounds.addAll(row.elements());
    }
    return Expr.FunctionCall.ofScalar("overlaps", bounds, position);
  }

  private Expr parseMembership(Expr operand, int position) {
    if (tokens.accept("overlaps")) {
      return parseOverlaps(operand, position);
    }
    boolean negated = tokens.accept("not");
    String keyword = tokens.next().text();
    return switch (keyword) {
      case "between" -> {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Expr low = parseOperand();
        tokens.expect("and");
        yield negateIf(
            negated, new Expr.Between(operand, low, parseOperand(), symmetric, position));
      }
      case "in" -> {
        List<Expr> elements = parseParenthesizedElements();
        yield negateIf(
            negated,
            elements.size() == 1 && elements.getFirst() instanceof Expr.ScalarSubquery subquery
                ? new Expr.QuantifiedSubquery(operand, "=", false, subquery.query(), position)
                : new Expr.InList(operand, elements, position));
      }
      case "similar" -> {
        tokens.expect("to");
        Expr pattern = parseOperand();
        List<Expr> arguments =
            tokens.accept("escape") ? List.of(pattern, parseOperand()) : List.of(pattern);
        Expr regularExpression =
            Expr.FunctionCall.ofScalar("similar_to_escape", arguments, position);
        yield new Expr.Binary(negated ? "!~" : "~", operand, regularExpression, position);
      }
      default -> {
        String symbol = (negated ? "!" : "") + (keyword.equals("like") ? "~~" : "~~*");
        Expr match = parseRightOperand(operand, symbol, Precedence.MEMBERSHIP, position);
        if (match instanceof Expr.Binary binary && tokens.accept("escape")) {
          Expr pattern =
              Expr.FunctionCall.ofScalar(
                  "like_escape", List.of(binary.right(), parseOperand()), position);
          yield new Expr.Binary(symbol, operand, pattern, position);
        }
        yield match;
      }
    };
  }

  private static Expr negateIf(boolean negated, Expr predicate) {
    return negated ? new Expr.Not(predicate, predicate.position()) : predicate;
  }

  private Expr parsePrefix() {
    Token token = tokens.peek();
    return switch (token.kind()) {
      case NUMBER -> parseLiteral(LiteralKind.NUMBER);
      case STRING -> parseString();
      case PARAMETER -> parseParameter();
      case OPERATOR -> parsePrefixOperator();
      case WORD -> parseKeywordOrName();
      case QUOTED_IDENTIFIER -> parseName();
      case PUNCTUATION, END -> parseParenthesized();
    };
  }

  private Literal parseLiteral(LiteralKind kind) {
    Token token = tokens.next();
    return new Literal(kind, token.text(), token.position());
  }

  private Literal parseString() {
    Token token = tokens.next();
    boolean isNational = Character.toLowerCase(tokens.getTextFrom(token).charAt(0)) == 'n';
    return new Literal(
        isNational ? LiteralKind.NATIONAL_STRING : LiteralKind.STRING,
        token.text(),
        token.position());
  }

  private Expr parseParameter() {
    String digits = tokens.peek().text();
    int number = digits.length() > 9 ? 0 : Integer.parseInt(digits);
    if (number < 1 || number > MAX_PARAMETER_NUMBER) {
      throw tokens.createError(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits);
    }
    return new Expr.ParameterReference(number, tokens.next().position());
  }

  private Expr parsePrefixOperator() {
    int position = tokens.peek().position();
    Precedence precedence = getInfixPrecedence();
    tokens.require(precedence == Precedence.ADDITION || precedence == Precedence.OTHER_OPERATOR);
    String symbol = parseOperatorSymbol();
    Expr operand =
        parseTighterThan(precedence == Precedence.ADDITION ? Precedence.SIGN : precedence);
    if (symbol.equals("-")
        && operand instanceof Literal number
        && number.kind() == LiteralKind.NUMBER) {
      String text = number.text();
      return new Literal(
          LiteralKind.NUMBER, text.startsWith("-") ? text.substring(1) : "-" + text, position);
    }
    return new Expr.Unary(symbol, operand, position);
  }

  private Expr parseCast() {
    Token keyword = tokens.next();
    tokens.expect("(");
    Expr operand = parseExpression();
    tokens.expect("as");
    TypeName type = types.parseType();
    tokens.expect(")");
    return keyword.is("cast")
        ? new Expr.Cast(operand, type, keyword.position())
        : new Expr.TryCast(operand, type, keyword.position());
  }

  private Expr parseKeywordOrName() {
    if (tokens.isAt("try_cast", "(")) {
      return parseCast();
    }
    int position = tokens.peek().position();
    return switch (tokens.peek().text()) {
      case "null" -> parseLiteral(LiteralKind.NULL);
      case "true", "false" -> parseLiteral(LiteralKind.BOOLEAN);
      case "default" -> new Expr.Default(tokens.next().position());
      case "not" -> {
        tokens.next();
        yield new Expr.Not(parseTighterThan(Precedence.NOT), position);
      }
      case "case" -> parseCase();
      case "cast" -> parseCast();
      case "array" -> {
        tokens.next();
        if (tokens.isAt("(")) {
          yield new Expr.ArraySubquery(queries.parseParenthesizedQuery(), position);
        }
        tokens.expect("[");
        yield new Expr.ArrayConstructor(parseExpressionsUntil("]"), position);
      }
      case "exists" ->
          tokens.peek(1).is("(") && tokens.accept("exists")
              ? new Expr.Exists(queries.parseParenthesizedQuery(), position)
              : parseName();
      case "row" ->
          tokens.accept("row", "(")
              ? new Expr.Row(parseExpressionsUntil(")"), position)
              : parseName();
      case "operator" -> tokens.peek(1).is("(") ? parsePrefixOperator() : parseName();
      default -> calls.isAtValueFunction() ? calls.parseValueFunction() : parseName();
    };
  }

  private List<Expr> parseExpressionsUntil(String terminator) {
    List<Expr> elements = tokens.isAt(terminator) ? List.of() : parseExpressions();
    tokens.expect(terminator);
    return elements;
  }

  private Expr parseName() {
    if (types.isAtTypedLiteral()) {
      return types.parseTypedLiteral();
    }
    if (calls.isAtCall()) {
      int collationCount = collations.getClauseCount();
      return collations.checkOperation(calls.parseCall(), collationCount);
    }
    int position = tokens.peek().position();
    String name = tokens.expectIdentifier();
    List<String> qualifiers = new ArrayList<>();
    while (tokens.accept(".")) {
      qualifiers.add(name);
      if (tokens.accept("*")) {
        return new Expr.Star(qualifiers, position);
      }
      name = tokens.expectLabel();
    }
    return new Expr.ColumnReference(qualifiers, name, position);
  }

  private Expr parseCase() {
    int position = tokens.next().position();
    Expr operand = tokens.isAt("when") ? null : parseExpression();
    List<Expr.When> branches = new ArrayList<>();
    do {
      tokens.expect("when");
      Expr condition = parseExpression();
      tokens.expect("then");
      branches.add(new Expr.When(condition, parseExpression()));
    } while (tokens.isAt("when"));
    Expr otherwise =
        tokens.accept("else") ? parseExpression() : new Literal(LiteralKind.NULL, "", position);
    tokens.expect("end");
    return new Expr.Case(operand, branches, otherwise, position);
  }

  private Expr parseParenthesized() {
    int position = tokens.peek().position();
    List<Expr> elements = parseParenthesizedElements();
    Expr value = elements.size() == 1 ? elements.getFirst() : new Expr.Row(elements, position);
    return parseFieldSelections(value, position);
  }

  private Expr parseFieldSelections(Expr row, int position) {
    Expr value = row;
    while (tokens.accept(".")) {
      tokens.refuse("*", "field selection");
      value = new Expr.FieldSelection(value, tokens.expectLabel(), position);
    }
    return value;
  }

  /** Parses parenthesized expressions, or a parenthesized query as one ScalarSubquery. */
  private List<Expr> parseParenthesizedElements() {
    int position = tokens.peek().position();
    tokens.expect("(");
    List<Expr> elements;
    if (QueryParser.startsQuery(tokens.peek(), tokens.peek(1))) {
      elements = List.of(new Expr.ScalarSubquery(queries.parseQuery(), position));
    } else {
      elements = parseExpressions();
      if (elements.size() == 1 && elements.getFirst() instanceof Expr.ScalarSubquery first) {
        elements = List.of(new Expr.ScalarSubquery(queries.continueQuery(first.query()), position));
      }
    }
    tokens.expect(")");
    return elements;
  }
}
