package io.wharf.sql.parser;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Expr.Literal;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Raises 0A000 where an ASCII collation such as "C" may change a result. Values carry no collation:
 * all are ordered by bytes, and have the letter cases and character classes of Unicode.
 */
final class CollationChecker {
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Keywords.splitWords("C POSIX default ucs_basic pg_c_utf8");
  private static final Set<String> ASCII_COLLATIONS = Keywords.splitWords("C POSIX ucs_basic");
  private static final Set<String> CLASS_OPERATORS = Set.of("~", "!~", "~*", "!~*", "~~*", "!~~*");

  private final TokenStream tokens;

  /** The ASCII collations so far, without those that cannot reach an enclosing expression. */
  private int clauseCount;

  private boolean hasCollatedColumn;
  private boolean hasCharacterClassOperation;

  CollationChecker(TokenStream tokens) {
    this.tokens = tokens;
  }

  void startStatement() {
    hasCollatedColumn = false;
    hasCharacterClassOperation = false;
  }

  int getClauseCount() {
    return clauseCount;
  }

  /**
   * Ends the scope of the clauses after {@code previousCount}, as a condition or a sort key does.
   */
  void discardClauses(int previousCount) {
    clauseCount = previousCount;
  }

  /**
   * Parses a FROM entry or a WITH query, whose columns any expression of the statement may read.
   */
  <T> T parseRelation(Supplier<T> parser) {
    int previousCount = clauseCount;
    T relation = parser.get();
    hasCollatedColumn |= clauseCount > previousCount;
    refuseOperationIf(hasCollatedColumn && hasCharacterClassOperation);
    return relation;
  }

  /** Parses the definition of stored columns. Later statements would not know their collation. */
  <T> T parseStoredColumns(Supplier<T> parser) {
    int previousCount = clauseCount;
    T definition = parser.get();
    if (clauseCount > previousCount) {
      throw tokens.createUnsupportedError("COLLATE \"C\" on a column of a table or a view");
    }
    return definition;
  }

  /**
   * Refuses {@code operation} if it depends on letter cases or character classes, and an operand
   * may have an ASCII collation.
   *
   * @param previousCount the result of {@link #getClauseCount} before its first operand
   */
  Expr checkOperation(Expr operation, int previousCount) {
    if (usesCharacterClasses(operation)) {
      hasCharacterClassOperation = true;
      refuseOperationIf(hasCollatedColumn || clauseCount > previousCount);
    }
    return operation;
  }

  private void refuseOperationIf(boolean isCollated) {
    if (isCollated) {
      throw tokens.createUnsupportedError(
          "a case conversion or a character class under COLLATE \"C\"");
    }
  }

  private static boolean usesCharacterClasses(Expr operation) {
    if (operation instanceof Expr.FunctionCall call) {
      return call.name().matches("upper|lower|initcap")
          || (call.name().startsWith("regexp_")
              && !call.arguments().stream().skip(1).allMatch(CollationChecker::isPlainPattern))
          || (call.name().equals("substring")
              && call.arguments().stream()
                  .skip(1)
                  .anyMatch(pattern -> pattern instanceof Literal && !isPlainPattern(pattern)));
    }
    return (operation instanceof Expr.Binary binary
            && CLASS_OPERATORS.contains(binary.symbol())
            && !isPlainPattern(binary.right()))
        || (operation instanceof Expr.QuantifiedArray array
            && CLASS_OPERATORS.contains(array.symbol()))
        || (operation instanceof Expr.QuantifiedSubquery subquery
            && CLASS_OPERATORS.contains(subquery.symbol()));
  }

  /** Returns whether {@code pattern} is an ASCII literal without escapes and named classes. */
  private static boolean isPlainPattern(Expr pattern) {
    return pattern instanceof Literal literal
        && literal.text().chars().allMatch(character -> character < 0x80 && character != '\\')
        && !literal.text().contains("[:");
  }

  /** Consumes COLLATE with one of the collations that order by bytes, which is the only order. */
  void skipCollation() {
    tokens.expect("collate");
    tokens.accept("pg_catalog", ".");
    if (tokens.peek().isLabel() && !BYTE_ORDER_COLLATIONS.contains(tokens.peek().text())) {
      throw tokens.createUnsupportedError("collation \"" + tokens.peek().text() + "\"");
    }
    clauseCount += ASCII_COLLATIONS.contains(tokens.expectLabel()) ? 1 : 0;
  }
}
