package io.wharf.exec.expression;

import io.wharf.sql.expression.ConstantEvaluator;
import io.wharf.sql.expression.EvaluationContext;
import io.wharf.sql.expression.Expression;
import java.util.List;
import io.wharf.sql.expression.Variable;
/** Builds evaluators. */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Evaluator compile(Expression expression, List<Variable> inputs, EvaluationContext context) { throw new UnsupportedOperationException(); }

  public static RowFilter compileFilter(Expression predicate, List<Variable> inputs, EvaluationContext context) { throw new UnsupportedOperationException(); }

  public static ConstantEvaluator createConstantEvaluator(EvaluationContext context) { throw new UnsupportedOperationException(); }
}
