package io.wharf.exec.operator;

import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.RowFilter;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Gatherer;
import java.util.List;

/** Passes on the rows that satisfy a predicate. */
final class FilterSink extends StreamingSink {
  private final RowFilter filter;
  private final Gatherer[] gatherers;
  private int[] selectedRows = {};

  FilterSink(PlanNode.Filter node, EvaluationContext context, BatchSink downstream) {
    super(downstream);
    List<Variable> columns = node.outputs();
    filter = ExpressionCompiler.compileFilter(node.predicate(), columns, context);
    gatherers = Gatherer.createArray(columns.size());
  }

  @Override
  public boolean accept(Batch batch) {
    selectedRows = Buffers.reserve(selectedRows, batch.rowCount());
    int count = filter.select(batch, selectedRows);
    return count == 0
        || downstream.accept(Batches.selectAscending(gatherers, batch, selectedRows, count));
  }
}
