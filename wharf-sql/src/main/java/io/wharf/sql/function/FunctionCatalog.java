package io.wharf.sql.function;

import io.wharf.sql.expression.ComparisonOperator;
import io.wharf.sql.expression.Expression;
import java.util.List;
/** Resolves functions and operators by name and argument types. */
public final class FunctionCatalog {
  private FunctionCatalog() {}

  /** Returns the call with coerced arguments, or throws 42883 or 42725. */
  public static Expression resolveFunction(String name, List<Expression> arguments) { throw new UnsupportedOperationException(); }

  /** Resolves a prefix or infix operator, including the comparisons. */
  public static Expression resolveOperator(String symbol, List<Expression> operands) { throw new UnsupportedOperationException(); }

  public static Expression resolveComparison(ComparisonOperator operator, Expression left, Expression right) {
    List<Expression> operands = Coercions.coerceComparisonOperands(operator.getSymbol(), List.of(left, right));
    return new Expression.Comparison(operator, operands.getFirst(), operands.getLast());
  }
}
