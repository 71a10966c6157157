package io.wharf.exec.operator;

import io.wharf.exec.expression.Evaluator;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.SlicedEvaluation;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/** Emits each batch once for each projection: one for a Project node, several for an Expand. */
final class ProjectionSink extends StreamingSink {
  private final Evaluator[][] projections;
  private final int[] copiedColumns;
  private final int maxRowCount;

  ProjectionSink(
      List<List<Expression>> expressions,
      List<Variable> inputs,
      int[] copiedColumns,
      EvaluationContext context,
      BatchSink downstream) {
    super(downstream);
    this.copiedColumns = copiedColumns;
    maxRowCount =
        SlicedEvaluation.computeMaxRowCount(expressions.stream().flatMap(List::stream).toList());
    projections = new Evaluator[expressions.size()][];
    for (int i = 0; i < projections.length; i++) {
      List<Expression> projection = expressions.get(i);
      projections[i] = new Evaluator[projection.size()];
      Arrays.setAll(
          projections[i],
          column -> ExpressionCompiler.compileForSlices(projection.get(column), inputs, context));
    }
  }

  @Override
  public boolean accept(Batch batch) {
    for (Evaluator[] evaluators : projections) {
      if (!SlicedEvaluation.evaluateSlices(
          batch,
          maxRowCount,
          slice -> projectRows(evaluators, slice),
          (result, _, _) -> BatchSplitter.emitSlices(result, copiedColumns, downstream))) {
        return false;
      }
    }
    return true;
  }

  private static Batch projectRows(Evaluator[] evaluators, Batch batch) {
    ColumnVector[] columns = new ColumnVector[evaluators.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators[i].evaluate(batch);
    }
    return new Batch(batch.rowCount(), columns);
  }
}
