package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.QualifiedName;
import java.util.Locale;

/** Parses COMMENT ON. */
final class CommentParser {
  /** Every checkpoint holds all comments. */
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  private final TokenStream tokens;

  CommentParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  Definition parseComment() {
    tokens.expect("comment", "on");
    Definition.CommentTarget target = parseTarget();
    int position = tokens.peek().position();
    return switch (target) {
      case DATABASE, SCHEMA ->
          new Definition.Comment(
              target,
              new QualifiedName(null, null, tokens.expectIdentifier(), position),
              null,
              parseText());
      case TABLE, VIEW, MATERIALIZED_VIEW ->
          new Definition.Comment(target, tokens.parseQualifiedName(), null, parseText());
      case COLUMN -> parseColumnComment();
    };
  }

  private Definition.CommentTarget parseTarget() {
    if (tokens.accept("materialized", "view")) {
      return Definition.CommentTarget.MATERIALIZED_VIEW;
    }
    for (Definition.CommentTarget target : Definition.CommentTarget.values()) {
      if (tokens.accept(target.name().toLowerCase(Locale.ROOT))) {
        return target;
      }
    }
    tokens.require(tokens.isAt(Token.Kind.WORD));
    throw tokens.createUnsupportedError(
        "COMMENT ON " + tokens.peek().text().toUpperCase(Locale.ROOT));
  }

  private Definition parseColumnComment() {
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.accept(".")) {
      return new Definition.Comment(
          Definition.CommentTarget.COLUMN, name, tokens.expectLabel(), parseText());
    }
    if (name.schemaName() == null) {
      throw tokens.createError(SqlState.SYNTAX_ERROR, "column name must be qualified");
    }
    return new Definition.Comment(
        Definition.CommentTarget.COLUMN,
        new QualifiedName(null, name.databaseName(), name.schemaName(), name.position()),
        name.name(),
        parseText());
  }

  private String parseText() {
    tokens.expect("is");
    String text = tokens.accept("null") ? "" : tokens.expectString();
    if (text.length() > MAX_TEXT_LENGTH) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "comment has %d characters, more than the limit of %d",
          text.length(),
          MAX_TEXT_LENGTH);
    }
    return text;
  }
}
