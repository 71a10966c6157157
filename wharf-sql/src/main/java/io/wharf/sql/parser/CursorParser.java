package io.wharf.sql.parser;

import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.SessionCommand.FetchDirection;

/** Parses DECLARE, FETCH and MOVE. */
final class CursorParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  CursorParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  SessionCommand parseDeclare() {
    tokens.expect("declare");
    String name = tokens.expectIdentifier();
    while (!tokens.accept("cursor")) {
      tokens.refuse("binary", "a BINARY cursor");
      tokens.refuse("scroll", "a SCROLL cursor");
      tokens.require(
          tokens.accept("no", "scroll") || tokens.acceptEither("insensitive", "asensitive"));
    }
    boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new SessionCommand.DeclareCursor(name, withHold, queries.parseQuery());
  }

  SessionCommand parseFetch() {
    boolean returnsRows = tokens.next().is("fetch");
    FetchDirection direction = FetchDirection.FORWARD;
    long count;
    if (tokens.isAt("first") || tokens.isAt("last")) {
      direction = FetchDirection.ABSOLUTE;
      count = tokens.next().is("first") ? 1 : -1;
    } else if (tokens.isAt("absolute") || tokens.isAt("relative")) {
      direction = tokens.next().is("absolute") ? FetchDirection.ABSOLUTE : FetchDirection.RELATIVE;
      count = parseNumber();
    } else if (tokens.isAt("next") || tokens.isAt("prior")) {
      count = tokens.next().is("next") ? 1 : -1;
    } else if (tokens.accept("backward")) {
      count = -parseRowCount();
    } else {
      tokens.accept("forward");
      count = parseRowCount();
    }
    tokens.acceptEither("from", "in");
    return new SessionCommand.Fetch(tokens.expectIdentifier(), direction, count, returnsRows);
  }

  private long parseRowCount() {
    if (tokens.accept("all")) {
      return Long.MAX_VALUE;
    }
    return tokens.peek().isLabel() ? 1 : parseNumber();
  }

  private long parseNumber() {
    long sign = !tokens.accept("+") && tokens.accept("-") ? -1 : 1;
    tokens.require(tokens.isAt(Token.Kind.NUMBER) && tokens.peek().text().matches("[0-9]{1,18}"));
    return sign * Long.parseLong(tokens.next().text());
  }
}
