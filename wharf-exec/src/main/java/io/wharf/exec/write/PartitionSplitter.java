package io.wharf.exec.write;

import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.RowSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Groups the rows of batches by their partition values. Not thread-safe. */
public final class PartitionSplitter {
  /**
   * Receives the rows {@code rows[offset, offset + count)} of one partition, in their original
   * order.
   */
  public interface GroupConsumer {
    void accept(List<Value> partitionValues, int[] rows, int offset, int count);
  }

  private static final int[] ALL_ROWS = IntStream.range(0, Batch.MAX_ROWS).toArray();

  private final List<SortColumn> keys = new ArrayList<>();

  public PartitionSplitter(List<Variable> partitionValues, List<Variable> inputs) {
    for (Variable value : partitionValues) {
      keys.add(SortColumn.ascending(inputs.indexOf(value), value.type()));
    }
  }

  public void split(Batch batch, GroupConsumer consumer) {
    if (findGroupEnd(batch, ALL_ROWS, 0) == batch.rowCount()) {
      consumer.accept(getValues(batch, 0), ALL_ROWS, 0, batch.rowCount());
      return;
    }
    int[] rows = RowSorter.sort(batch, keys);
    for (int start = 0; start < rows.length; ) {
      int end = findGroupEnd(batch, rows, start);
      consumer.accept(getValues(batch, rows[start]), rows, start, end - start);
      start = end;
    }
  }

  private List<Value> getValues(Batch batch, int row) {
    Value[] values = new Value[keys.size()];
    Arrays.setAll(values, i -> batch.getColumn(keys.get(i).index()).getValue(row));
    return List.of(values);
  }

  private int findGroupEnd(Batch batch, int[] rows, int start) {
    int end = batch.rowCount();
    for (SortColumn key : keys) {
      ColumnVector column = batch.getColumn(key.index());
      int index = start + 1;
      while (index < end
          && RowComparator.compare(key, column, rows[start], column, rows[index]) == 0) {
        index++;
      }
      end = index;
    }
    return end;
  }
}
