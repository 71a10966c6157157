package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.plan.Expression;
import java.util.List;

/**
 * Binds the keys of ORDER BY, DISTINCT ON and GROUP BY, which may name or number an output column.
 */
final class OutputReferences {
  private OutputReferences() {}

  /** An output name takes precedence over an input column. */
  static Expression bindSortKey(Expr key, List<NamedValue> outputs, Scope scope, String construct) {
    int index = findOutputIndex(key, outputs, construct);
    return index < 0 ? scope.bind(key) : outputs.get(index).value();
  }

  /** Returns the index of the output that a GROUP BY key refers to, or -1. An input column wins. */
  static int findGroupingOutputIndex(Expr key, List<NamedValue> outputs, Scope scope) {
    boolean inputColumn =
        key instanceof Expr.ColumnReference column
            && scope.namespace().columns().stream()
                .anyMatch(input -> input.name().equals(column.name()));
    return inputColumn ? -1 : findOutputIndex(key, outputs, "GROUP BY");
  }

  /** Returns -1 if {@code key} is an ordinary expression. */
  private static int findOutputIndex(Expr key, List<NamedValue> outputs, String construct) {
    if (key instanceof Expr.Literal literal) {
      return getOrdinal(literal, outputs.size(), construct) - 1;
    }
    int match = -1;
    if (key instanceof Expr.ColumnReference column && column.qualifiers().isEmpty()) {
      for (int index = outputs.size() - 1; index >= 0; index--) {
        if (outputs.get(index).name().equals(column.name())) {
          if (match >= 0 && !outputs.get(match).value().equals(outputs.get(index).value())) {
            throw WharfException.format(
                    SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", construct, column.name())
                .withPosition(key.position());
          }
          match = index;
        }
      }
    }
    return match;
  }

  private static int getOrdinal(Expr.Literal literal, int outputCount, String construct) {
    String text = literal.text();
    boolean integer =
        literal.kind() == Expr.LiteralKind.NUMBER
            && text.length() < 10
            && text.chars().skip(text.startsWith("-") ? 1 : 0).allMatch(Character::isDigit);
    if (!integer) {
      throw WharfException.format(SqlState.SYNTAX_ERROR, "non-integer constant in %s", construct)
          .withPosition(literal.position());
    }
    int ordinal = Integer.parseInt(text);
    if (ordinal < 1 || ordinal > outputCount) {
      throw WharfException.format(
              SqlState.INVALID_COLUMN_REFERENCE,
              "%s position %d is not in select list",
              construct,
              ordinal)
          .withPosition(literal.position());
    }
    return ordinal;
  }
}
