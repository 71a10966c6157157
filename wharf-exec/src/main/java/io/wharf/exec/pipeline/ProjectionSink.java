package io.wharf.exec.pipeline;

import io.wharf.exec.expression.Evaluator;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.sql.expression.EvaluationContext;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/** Emits each batch once for each projection: one for a Project node, several for an Expand. */
final class ProjectionSink extends StreamingSink {
  private final Evaluator[][] projections;

  ProjectionSink(
      List<List<Expression>> expressions,
      List<Variable> inputs,
      EvaluationContext context,
      BatchSink downstream) {
    super(downstream);
    projections = new Evaluator[expressions.size()][];
    for (int i = 0; i < projections.length; i++) {
      List<Expression> projection = expressions.get(i);
      projections[i] = new Evaluator[projection.size()];
      Arrays.setAll(
          projections[i],
          column -> ExpressionCompiler.compile(projection.get(column), inputs, context));
    }
  }

  @Override
  public boolean accept(Batch batch) {
    for (Evaluator[] evaluators : projections) {
      ColumnVector[] columns = new ColumnVector[evaluators.length];
      for (int i = 0; i < columns.length; i++) {
        columns[i] = evaluators[i].evaluate(batch);
      }
      if (!downstream.accept(new Batch(batch.rowCount(), columns))) {
        return false;
      }
    }
    return true;
  }
}
