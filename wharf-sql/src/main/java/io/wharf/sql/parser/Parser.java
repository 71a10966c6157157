package io.wharf.sql.parser;

import java.util.List;
import io.wharf.error.SqlState;
import io.wharf.sql.ast.Statement;
import io.wharf.error.WharfException;
/** Parses SQL text. */
public final class Parser {
  private Parser() {}

  /** Returns the non-empty statements of {@code text}, which semicolons separate. */
  public static List<Statement> parse(String text) {
    throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, text);
  }
}
