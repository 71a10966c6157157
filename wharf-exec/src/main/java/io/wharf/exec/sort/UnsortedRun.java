package io.wharf.exec.sort;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSource;
import io.wharf.vector.CompactBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Rows in any order, in memory or spilled.
 *
 * @param reader appends the rows to its argument
 * @param byteCount their size there
 */
record UnsortedRun(Consumer<BatchBuilder> reader, int rowCount, long byteCount) {
  static UnsortedRun of(CompactBatch rows, long byteCount) {
    return new UnsortedRun(
        target -> target.appendRange(rows, 0, rows.getRowCount()), rows.getRowCount(), byteCount);
  }

  /**
   * Calls {@code action} in parallel with the rows and the index of each run that {@code
   * isSelected}.
   */
  static CompletableFuture<Void> readAll(
      TaskRuntime runtime,
      UnsortedRun[] runs,
      List<Type> types,
      IntPredicate isSelected,
      ObjIntConsumer<Batch> action) {
    Supplier<BatchSource.Reader> readers =
        () -> {
          BatchBuilder buffer = BatchBuilder.createKeepingDictionaries(types);
          return (index, _) -> {
            if (isSelected.test(index)) {
              runtime.checkpoint();
              buffer.reset();
              runs[index].reader().accept(buffer);
              action.accept(buffer.getView(), index);
            }
            return true;
          };
        };
    return runtime.run(new MorselSource(runs.length, readers), () -> _ -> true);
  }
}
