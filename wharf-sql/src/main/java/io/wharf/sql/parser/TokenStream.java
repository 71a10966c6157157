package io.wharf.sql.parser;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.text.UriCredentials;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/** A cursor over tokens with bounded lookahead. It never backtracks, so parsing is linear. */
final class TokenStream {
  private static final int LOOKAHEAD_COUNT = 8;
  private static final int MAX_NESTING_DEPTH = 400;
  private static final int MAX_QUOTED_LENGTH = 60;

  private static final Set<String> INCOMPLETE_COMMAND_WORDS =
      Keywords.splitWords(
          "attach data detach disable drop enable event foreign import no recursive replica search security set text unlogged validate");

  private final String text;
  private final Lexer lexer;
  private final Token[] lookahead = new Token[LOOKAHEAD_COUNT];
  private int consumedCount;
  private int readCount;
  private int previousEnd;
  private int depth;

  TokenStream(String text) {
    this.text = text;
    this.lexer = new Lexer(text);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    while (readCount <= consumedCount + distance) {
      lookahead[readCount++ % LOOKAHEAD_COUNT] = lexer.readToken();
    }
    return lookahead[(consumedCount + distance) % LOOKAHEAD_COUNT];
  }

  @CanIgnoreReturnValue
  Token next() {
    Token token = peek();
    consumedCount++;
    previousEnd = token.end();
    return token;
  }

  boolean isAt(String expected) {
    return peek().is(expected);
  }

  boolean isAt(String first, String second) {
    return isAt(first) && peek(1).is(second);
  }

  boolean isAt(Token.Kind kind) {
    return peek().kind() == kind;
  }

  boolean isAtStatementEnd() {
    return isAt(Token.Kind.END) || isAt(";");
  }

  /** Consumes the next token if it is {@code expected}. */
  @CanIgnoreReturnValue
  boolean accept(String expected) {
    boolean matches = isAt(expected);
    if (matches) {
      next();
    }
    return matches;
  }

  /** Consumes the next two tokens if they are {@code first} and {@code second}. */
  @CanIgnoreReturnValue
  boolean accept(String first, String second) {
    return isAt(first, second) && accept(first) && accept(second);
  }

  @CanIgnoreReturnValue
  boolean acceptEither(String first, String second) {
    return accept(first) || accept(second);
  }

  void expect(String... sequence) {
    for (String expected : sequence) {
      require(accept(expected));
    }
  }

  /** Raises a syntax error at the next token unless {@code condition} holds. */
  void require(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  String expectIdentifier() {
    require(peek().isIdentifier());
    return next().text();
  }

  String expectLabel() {
    require(peek().isLabel());
    return next().text();
  }

  String expectString() {
    require(isAt(Token.Kind.STRING));
    return next().text();
  }

  /** Parses a path or URI. One with credentials is refused here, before anything can record it. */
  String expectLocation() {
    if (UriCredentials.arePresentIn(peek().text())) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "a URI must not hold credentials or query parameters: the nodes use those of their environment");
    }
    return expectString();
  }

  int expectInteger() {
    boolean negative = accept("-");
    String digits = peek().text();
    require(isAt(Token.Kind.NUMBER) && digits.matches("[0-9]{1,9}"));
    next();
    return negative ? -Integer.parseInt(digits) : Integer.parseInt(digits);
  }

  /** Parses a word, a string or a signed number: the value of an option or a setting. */
  String expectOptionValue() {
    String sign = accept("-") ? "-" : "";
    accept("+");
    require(
        isAt(Token.Kind.NUMBER)
            || (sign.isEmpty() && (peek().isLabel() || isAt(Token.Kind.STRING))));
    return sign + next().text();
  }

  QualifiedName parseQualifiedName() {
    int position = peek().position();
    String first = expectIdentifier();
    if (!accept(".")) {
      return new QualifiedName(null, null, first, position);
    }
    String second = expectLabel();
    return accept(".")
        ? new QualifiedName(first, second, expectLabel(), position)
        : new QualifiedName(null, first, second, position);
  }

  /** Parses one or more comma-separated elements. */
  <T> List<T> parseList(Supplier<T> elementParser) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementParser.get());
    } while (accept(","));
    return elements;
  }

  <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
    expect("(");
    List<T> elements = parseList(elementParser);
    expect(")");
    return elements;
  }

  /** Parses an optional parenthesized list of column names. */
  List<String> parseColumnNames() {
    return isAt("(") ? parseParenthesizedList(this::expectIdentifier) : List.of();
  }

  /** Returns the text from the start of {@code first} to the end of the last consumed token. */
  String getTextFrom(Token first) {
    return text.substring(first.start(), previousEnd);
  }

  /** Counts one level of recursion, until {@link #exitNesting}. */
  void enterNesting() {
    if (++depth > MAX_NESTING_DEPTH) {
      throw createError(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement is nested more than " + MAX_NESTING_DEPTH + " levels deep");
    }
  }

  void exitNesting() {
    depth--;
  }

  WharfException createSyntaxError() {
    Token token = peek();
    String quotedText = UriCredentials.redact(text.substring(token.start(), token.end()));
    int length = Math.min(quotedText.length(), MAX_QUOTED_LENGTH);
    return createError(
        SqlState.SYNTAX_ERROR,
        token.kind() == Token.Kind.END
            ? "syntax error at end of input"
            : "syntax error at or near \"" + quotedText.substring(0, length) + "\"");
  }

  /**
   * Returns the next word in upper case, with those after it that continue the name of a command.
   */
  String describeCommand() {
    StringBuilder name = new StringBuilder(peek().text());
    for (int distance = 1;
        distance < LOOKAHEAD_COUNT
            && peek(distance - 1).isKeywordIn(INCOMPLETE_COMMAND_WORDS)
            && peek(distance).kind() == Token.Kind.WORD;
        distance++) {
      name.append(' ').append(peek(distance).text());
    }
    return name.toString().toUpperCase(Locale.ROOT);
  }

  WharfException createUnsupportedError(String feature) {
    return createError(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Raises 0A000 if the next token is {@code keyword}. */
  void refuse(String keyword, String feature) {
    if (isAt(keyword)) {
      throw createUnsupportedError(feature);
    }
  }

  /** Returns an error at the position of the next token. */
  WharfException createError(SqlState sqlState, String message) {
    return new WharfException(sqlState, message).withPosition(peek().position());
  }
}
