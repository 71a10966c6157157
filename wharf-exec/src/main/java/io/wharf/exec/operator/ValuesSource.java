package io.wharf.exec.operator;

import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSource;
import java.util.List;

/** The rows of a Values node, one batch to a morsel. */
public final class ValuesSource implements BatchSource {
  private final PlanNode.Values node;
  private final EvaluationContext context;

  public ValuesSource(PlanNode.Values node, EvaluationContext context) {
    this.node = node;
    this.context = context;
  }

  public static Value evaluateConstant(Expression expression, EvaluationContext context) {
    return expression instanceof Expression.Constant constant
        ? constant.value()
        : ExpressionCompiler.createConstantEvaluator(context).evaluate(expression);
  }

  @Override
  public int getMorselCount() {
    return Math.ceilDiv(node.rows().size(), Batch.MAX_ROWS);
  }

  @Override
  public Reader openReader() {
    BatchBuilder builder = new BatchBuilder(Expressions.getTypes(node.outputs()));
    return (morselIndex, sink) -> {
      builder.reset();
      int start = morselIndex * Batch.MAX_ROWS;
      int end = Math.min(node.rows().size(), start + Batch.MAX_ROWS);
      for (List<Expression> row : node.rows().subList(start, end)) {
        for (int i = 0; i < row.size(); i++) {
          builder.getColumn(i).appendValue(evaluateConstant(row.get(i), context));
        }
        builder.finishRow();
      }
      return sink.accept(builder.getView());
    };
  }
}
