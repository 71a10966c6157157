package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses CREATE FUNCTION and DROP FUNCTION. A function's body is one expression. */
public final class FunctionParser {
  public static final int MAX_PARAMETER_COUNT = 100;

  /** A call is inlined, so these declarations change nothing. */
  private static final Set<String> IGNORED_OPTIONS =
      Keywords.splitWords("immutable stable volatile");

  /** A type and its spelling without modifiers. */
  private record ParsedType(TypeName name, String text) {}

  private record Parameter(String quotedName, ParsedType type) {}

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final List<Parameter> parameters = new ArrayList<>();

  FunctionParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  Definition parseCreate(boolean orReplace) {
    QualifiedName name = tokens.parseQualifiedName();
    parseParameters();
    tokens.expect("returns");
    tokens.refuse("table", "a function that returns rows");
    tokens.refuse("setof", "a function that returns rows");
    String resultType = parseType().text();
    String body = null;
    boolean isQuoted = false;
    boolean isStrict = false;
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("language")) {
        String language = tokens.expectOptionValue();
        if (!language.equalsIgnoreCase("sql")) {
          throw tokens.createUnsupportedError("LANGUAGE " + language);
        }
      } else if (tokens.accept("returns", "null")) {
        tokens.expect("on", "null", "input");
        isStrict = true;
      } else if (tokens.accept("strict")) {
        isStrict = true;
      } else if (tokens.accept("called")) {
        tokens.expect("on", "null", "input");
      } else if (tokens.acceptEither("parallel", "cost")) {
        String _ = tokens.expectOptionValue();
      } else if (body == null && tokens.accept("return")) {
        body = parseBody(tokens, expressions);
      } else if (body == null && tokens.accept("as")) {
        body = parseQuotedBody(tokens.expectString());
        isQuoted = true;
      } else if (tokens.peek().isKeywordIn(IGNORED_OPTIONS)) {
        tokens.next();
      } else if (!tokens.accept("security", "invoker")) {
        tokens.require(tokens.isAt(Token.Kind.WORD));
        throw tokens.createUnsupportedError("the function option " + tokens.describeCommand());
      }
    }
    if (body == null) {
      throw tokens.createError(SqlState.SYNTAX_ERROR, "a function needs RETURN and an expression");
    }
    String result = "CAST((%s) AS %s)".formatted(body, resultType);
    if (isStrict && !parameters.isEmpty()) {
      result =
          "CASE WHEN %s THEN %s END"
              .formatted(formatParameters("%1$s IS NOT NULL", " AND "), result);
    }
    return new Definition.CreateFunction(
        name,
        orReplace,
        "SELECT %s FROM (SELECT %s) AS %s"
            .formatted(
                result,
                formatParameters("CAST(NULL AS %2$s) AS %1$s", ", "),
                quoteName(name.name())),
        isQuoted);
  }

  Definition parseDrop() {
    boolean ifExists = tokens.accept("if", "exists");
    QualifiedName name = tokens.parseQualifiedName();
    boolean hasParameterList = tokens.isAt("(");
    if (hasParameterList) {
      parseParameters();
    }
    tokens.acceptEither("cascade", "restrict");
    return new Definition.DropFunction(
        name,
        hasParameterList ? Lists.mapAll(parameters, parameter -> parameter.type().name()) : null,
        ifExists);
  }

  private void parseParameters() {
    tokens.expect("(");
    while (!tokens.accept(")")) {
      tokens.require(parameters.isEmpty() || tokens.accept(","));
      if (parameters.size() == MAX_PARAMETER_COUNT) {
        throw tokens.createError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a function can have at most " + MAX_PARAMETER_COUNT + " parameters");
      }
      tokens.accept("in");
      for (String mode : List.of("out", "inout", "variadic")) {
        tokens.refuse(mode, "the parameter mode " + mode.toUpperCase(Locale.ROOT));
      }
      Token next = tokens.peek(1);
      boolean hasName =
          next.isFunctionName()
              && !next.is("precision")
              && !next.is("varying")
              && !next.is("without");
      parameters.add(
          new Parameter(
              quoteName(hasName ? tokens.expectIdentifier() : "$" + (parameters.size() + 1)),
              parseType()));
      tokens.refuse("default", "a parameter's default");
      tokens.refuse("=", "a parameter's default");
    }
  }

  /** As in PostgreSQL, a function ignores a type's length, precision and scale. */
  private ParsedType parseType() {
    Token first = tokens.peek();
    TypeName type = new TypeParser(tokens).parseType();
    // In quotes, bpchar would have the length 1.
    String name = type.name().equals("bpchar") ? type.name() : quoteName(type.name());
    return new ParsedType(
        type,
        type.modifiers().isEmpty() ? tokens.getTextFrom(first) : name + (type.array() ? "[]" : ""));
  }

  private String parseQuotedBody(String text) {
    TokenStream body = new TokenStream(text);
    if (body.accept("select")) {
      String expression = parseBody(body, new QueryParser(body).getExpressionParser());
      body.accept(";");
      if (body.isAt(Token.Kind.END)) {
        return expression;
      }
    }
    throw tokens.createUnsupportedError("a function body other than SELECT and one expression");
  }

  /** Returns the text of an expression, with each {@code $n} replaced by its parameter's name. */
  private String parseBody(TokenStream source, ExpressionParser parser) {
    Token first = source.peek();
    Expr _ = parser.parseExpression();
    String text = source.getTextFrom(first);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    Lexer lexer = new Lexer(text);
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      if (token.kind() == Token.Kind.PARAMETER) {
        int number = Integer.parseInt(text, token.start() + 1, token.end(), 10);
        if (number < 1 || number > parameters.size()) {
          throw tokens.createError(
              SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        result
            .append(text, /* start= */ copiedEnd, /* end= */ token.start())
            .append(parameters.get(number - 1).quotedName());
        copiedEnd = token.end();
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private String formatParameters(String format, String separator) {
    return parameters.stream()
        .map(parameter -> format.formatted(parameter.quotedName(), parameter.type().text()))
        .collect(Collectors.joining(separator));
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
