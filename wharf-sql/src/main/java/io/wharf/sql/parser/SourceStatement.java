package io.wharf.sql.parser;

import io.wharf.sql.ast.Statement;
import java.util.function.Consumer;

/** A statement, and the part of a message that it was parsed from. */
public record SourceStatement(Statement statement, String text) {
  /** Passes each token's kind and text to {@code visitor}, without white space and comments. */
  public void visitTokens(Consumer<String> visitor) {
    TokenStream tokens = new TokenStream(text);
    while (!tokens.isAt(Token.Kind.END)) {
      Token token = tokens.next();
      if (!token.is(";")) {
        visitor.accept(token.kind() + " " + token.text());
      }
    }
  }
}
