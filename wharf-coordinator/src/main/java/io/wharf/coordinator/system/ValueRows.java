package io.wharf.coordinator.system;

import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import java.util.ArrayList;
import java.util.List;

/** Converts the boxed rows of system tables and utility statements to batches. */
public final class ValueRows {
  private ValueRows() {}

  public static List<Batch> toBatches(List<Type> types, List<List<Value>> rows) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += Batch.MAX_ROWS) {
      BatchBuilder builder = new BatchBuilder(types);
      rows.subList(start, Math.min(start + Batch.MAX_ROWS, rows.size()))
          .forEach(builder::appendValues);
      batches.add(builder.getView());
    }
    return batches;
  }
}
