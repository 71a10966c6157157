package io.wharf.exec.expression;

import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A CASE whose results are constants. It chooses their indexes, which are the dictionary codes of
 * strings.
 */
final class ConstantCaseEvaluator implements Evaluator {
  private final Evaluator indexEvaluator;
  private final ColumnVector constants;
  private final ResultBuffers buffers = new ResultBuffers();
  private final Gatherer gatherer = new Gatherer();

  /** {@code indexEvaluator} yields an index into {@code results} for each row. */
  ConstantCaseEvaluator(Type type, List<Value> results, Evaluator indexEvaluator) {
    this.indexEvaluator = indexEvaluator;
    ColumnBuilder builder = new ColumnBuilder(type);
    results.forEach(builder::appendValue);
    ColumnVector values = builder.getView();
    constants =
        values instanceof BytesColumn
            ? new DictionaryColumn(
                MemoizingEvaluator.copyToDictionary(builder),
                IntStream.range(0, results.size()).toArray(),
                values.nulls())
            : values;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    long[] wideIndexes = ((LongColumn) indexEvaluator.evaluate(batch)).values();
    int[] indexes = buffers.getStarts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = (int) wideIndexes[row];
    }
    return gatherer.gather(constants, indexes, 0, rowCount);
  }
}
