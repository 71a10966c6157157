package io.wharf.sql.parser;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Expr;
import java.util.ArrayList;
import java.util.List;

/** Parses a GROUP BY clause and expands it to its grouping sets. */
final class GroupingParser {
  private static final int MAX_GROUPING_SET_COUNT = 4096;

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  GroupingParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  List<List<Expr>> parseGroupingSets() {
    tokens.refuse("distinct", "GROUP BY DISTINCT");
    tokens.accept("all");
    List<List<Expr>> sets = List.of(List.of());
    do {
      sets = multiplySets(sets, parseElement());
    } while (tokens.accept(","));
    return sets;
  }

  private List<List<Expr>> parseElement() {
    if (tokens.accept("(", ")")) {
      return List.of(List.of());
    }
    if (tokens.accept("grouping", "sets")) {
      tokens.enterNesting();
      List<List<Expr>> sets = new ArrayList<>();
      tokens.expect("(");
      do {
        sets.addAll(parseElement());
        checkSetCount(sets.size());
      } while (tokens.accept(","));
      tokens.expect(")");
      tokens.exitNesting();
      return sets;
    }
    if (tokens.accept("rollup", "(")) {
      List<List<Expr>> sets = new ArrayList<>(List.of(List.of()));
      for (List<Expr> keys : tokens.parseList(this::parseKeys)) {
        sets.addFirst(concatenateKeys(sets.getFirst(), keys));
        checkSetCount(sets.size());
      }
      tokens.expect(")");
      return sets;
    }
    if (tokens.accept("cube", "(")) {
      List<List<Expr>> sets = List.of(List.of());
      for (List<Expr> keys : tokens.parseList(this::parseKeys)) {
        sets = multiplySets(sets, List.of(keys, List.of()));
      }
      tokens.expect(")");
      return sets;
    }
    return List.of(parseKeys());
  }

  private List<Expr> parseKeys() {
    Expr key = expressions.parseExpression();
    return key instanceof Expr.Row row ? row.elements() : List.of(key);
  }

  private List<List<Expr>> multiplySets(List<List<Expr>> leftSets, List<List<Expr>> rightSets) {
    checkSetCount(leftSets.size() * rightSets.size());
    List<List<Expr>> product = new ArrayList<>();
    for (List<Expr> left : leftSets) {
      rightSets.forEach(right -> product.add(concatenateKeys(left, right)));
    }
    return product;
  }

  private List<Expr> concatenateKeys(List<Expr> first, List<Expr> second) {
    if (first.size() + second.size() > Parser.MAX_COLUMN_COUNT) {
      throw tokens.createError(
          SqlState.TOO_MANY_COLUMNS,
          "grouping sets can have at most " + Parser.MAX_COLUMN_COUNT + " entries");
    }
    List<Expr> keys = new ArrayList<>(first);
    keys.addAll(second);
    return keys;
  }

  private void checkSetCount(int setCount) {
    if (setCount > MAX_GROUPING_SET_COUNT) {
      throw tokens.createError(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + MAX_GROUPING_SET_COUNT + ")");
    }
  }
}
