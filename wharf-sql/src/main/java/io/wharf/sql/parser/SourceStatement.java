package io.wharf.sql.parser;

import io.wharf.sql.ast.Statement;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement, and the part of a message that it was parsed from.
 *
 * @param preparedConventions the settings in which its literals are read, or null for the current
 *     ones
 */
public record SourceStatement(
    Statement statement, String text, @Nullable Conventions preparedConventions) {
  private static final int OVERHEAD_BYTES = 256;
  private static final int HEAP_BYTES_PER_CHARACTER = 40;

  /**
   * Returns the size of the text and its syntax tree if the text is dense, as a list of rows is.
   */
  public long estimateHeapBytes() {
    return OVERHEAD_BYTES + (long) HEAP_BYTES_PER_CHARACTER * text.length();
  }

  /** Returns a hash that is equal for texts that differ only in literals or in their number. */
  public long computeFingerprint() {
    long hash = 0;
    TokenStream tokens = new TokenStream(text);
    while (!tokens.isAt(Token.Kind.END)) {
      Token token = tokens.next();
      if (token.isLabel()) {
        hash = 1_000_003 * hash + token.text().hashCode();
      }
    }
    return hash;
  }

  /** Returns the highest number of a parameter in the text, or 0. */
  public int countParameters() {
    int count = 0;
    TokenStream tokens = new TokenStream(text);
    while (!tokens.isAt(Token.Kind.END)) {
      Token token = tokens.next();
      if (token.kind() == Token.Kind.PARAMETER) {
        count = Math.max(count, Integer.parseInt(token.text()));
      }
    }
    return count;
  }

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
