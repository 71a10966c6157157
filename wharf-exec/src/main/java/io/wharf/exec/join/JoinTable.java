package io.wharf.exec.join;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.Variable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * An indexed build side. It is immutable and holds nothing of the task that built it, so it serves
 * any probes with the same keys and build columns.
 *
 * @param columns one for each build column of the layout
 */
record JoinTable(BuildPages pages, JoinIndex index, BuildColumn[] columns) {
  private static final int PAGES_PER_MORSEL = 8;

  long computeRetainedBytes() {
    long bytes =
        index instanceof UniqueKeyIndex packed
            ? packed.getRetainedBytes()
            : (long) JoinIndex.BYTES_PER_ROW * pages.getRowCount();
    bytes += index instanceof HashIndex hashed ? hashed.getMaxProbeCacheBytes() : 0;
    for (int page = 0; page < pages.getPageCount(); page++) {
      bytes += Batches.getRetainedBytes(pages.getPage(page));
    }
    return bytes;
  }

  static CompletableFuture<JoinTable> build(
      TaskRuntime runtime, JoinLayout layout, BuildPages pages) {
    JoinIndex index = JoinIndex.create(layout, pages);
    BuildColumn[] columns = new BuildColumn[layout.buildColumns.size()];
    IntConsumer job =
        morsel -> {
          if (morsel < columns.length) {
            Variable variable = layout.buildColumns.get(morsel);
            columns[morsel] =
                BuildColumn.create(pages, morsel, variable.type(), layout.isUsed(variable));
            return;
          }
          int start = (morsel - columns.length) * PAGES_PER_MORSEL;
          int end = Math.min(pages.getPageCount(), start + PAGES_PER_MORSEL);
          for (int page = start; page < end; page++) {
            index.insertPage(page);
          }
        };
    int morselCount = columns.length + Math.ceilDiv(pages.getPageCount(), PAGES_PER_MORSEL);
    CompletableFuture<Void> completion =
        index
            .prepareInsertion(runtime)
            .thenCompose(
                _ ->
                    pages.getPageCount() <= 1
                        ? runtime.runForEach(1, _ -> IntStream.range(0, morselCount).forEach(job))
                        : runtime.runForEach(morselCount, job));
    return completion.thenApply(_ -> new JoinTable(pages, index, columns));
  }
}
