package io.wharf.sql.parser;

import io.wharf.schema.TableIndex;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses indexes and constraints. It refuses each one that Wharf would not enforce. */
final class IndexParser {
  private static final Set<String> UNSUPPORTED_CONSTRAINTS =
      Keywords.splitWords("check references foreign");

  private final TokenStream tokens;

  IndexParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Parses what follows CREATE. */
  Definition parseCreateIndex() {
    TableIndex.Kind kind =
        tokens.accept("unique") ? TableIndex.Kind.UNIQUE_INDEX : TableIndex.Kind.INDEX;
    tokens.expect("index");
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not");
    if (ifNotExists) {
      tokens.expect("exists");
    }
    String name = tokens.isAt("on") && !ifNotExists ? null : tokens.expectIdentifier();
    tokens.expect("on");
    tokens.accept("only");
    QualifiedName table = tokens.parseQualifiedName();
    if (tokens.accept("using") && !tokens.acceptEither("btree", "hash")) {
      throw tokens.createUnsupportedError("index method \"" + tokens.peek().text() + "\"");
    }
    List<String> columnNames = tokens.parseParenthesizedList(this::parseIndexColumn);
    skipNullsDistinct();
    refuseIndexOptions();
    return new Definition.CreateIndex(
        table, new Definition.AddIndex(name, kind, columnNames), ifNotExists);
  }

  /** Parses what follows DROP INDEX. */
  Definition parseDropIndexes() {
    tokens.accept("concurrently");
    boolean ifExists = tokens.accept("if", "exists");
    List<QualifiedName> names = tokens.parseList(tokens::parseQualifiedName);
    tokens.acceptEither("cascade", "restrict");
    return new Definition.DropIndexes(names, ifExists);
  }

  /**
   * Consumes an optional CONSTRAINT name. Returns null unless PRIMARY KEY or UNIQUE follows.
   *
   * @param columnName null for a table constraint, which lists its columns
   */
  Definition.@Nullable AddIndex parseKeyConstraint(@Nullable String columnName) {
    String name = tokens.accept("constraint") ? tokens.expectIdentifier() : null;
    if (tokens.peek().isKeywordIn(UNSUPPORTED_CONSTRAINTS)) {
      throw tokens.createUnsupportedError(
          "a "
              + tokens.peek().text().toUpperCase(Locale.ROOT)
              + (tokens.peek(1).is("key") ? " KEY" : "")
              + " constraint");
    }
    boolean primary = tokens.accept("primary", "key");
    if (!primary && !tokens.accept("unique")) {
      return null;
    }
    skipNullsDistinct();
    List<String> columnNames =
        columnName == null
            ? tokens.parseParenthesizedList(tokens::expectIdentifier)
            : List.of(columnName);
    refuseIndexOptions();
    tokens.accept("not", "deferrable");
    tokens.accept("initially", "immediate");
    tokens.refuse("deferrable", "a deferrable constraint");
    tokens.refuse("initially", "a deferrable constraint");
    return new Definition.AddIndex(
        name,
        primary ? TableIndex.Kind.PRIMARY_KEY : TableIndex.Kind.UNIQUE_CONSTRAINT,
        columnNames);
  }

  /** An index finds equal values, so its sort order has no effect. */
  private String parseIndexColumn() {
    if (tokens.isAt("(") || tokens.peek(1).is("(")) {
      throw tokens.createUnsupportedError("an index on an expression");
    }
    String name = tokens.expectIdentifier();
    tokens.acceptEither("asc", "desc");
    if (tokens.accept("nulls")) {
      tokens.require(tokens.acceptEither("first", "last"));
    }
    if (tokens.peek().isLabel()) {
      throw tokens.createUnsupportedError("an operator class or a collation in an index");
    }
    return name;
  }

  private void skipNullsDistinct() {
    if (tokens.accept("nulls")) {
      tokens.refuse("not", "NULLS NOT DISTINCT");
      tokens.expect("distinct");
    }
  }

  private void refuseIndexOptions() {
    tokens.refuse("include", "INCLUDE");
    tokens.refuse("with", "an index option");
    tokens.refuse("tablespace", "TABLESPACE");
    tokens.refuse("where", "a partial index");
  }
}
