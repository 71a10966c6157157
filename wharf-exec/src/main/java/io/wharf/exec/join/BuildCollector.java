package io.wharf.exec.join;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.Expressions;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Collects a build side in pages. As soon as one driver is refused memory, all rows go to spilled
 * partitions instead. Thread-safe.
 */
final class BuildCollector {
  /** Smaller batches are combined, so that row ids stay dense. */
  private static final int MIN_DIRECT_PAGE_ROWS = Batch.MAX_ROWS * 3 / 4;

  private final JoinLayout layout;
  private final MemoryBudget budget;
  private final int level;
  private final boolean spillable;
  private final SpilledPartitions partitions;
  private final Queue<PageSink> sinks = new ConcurrentLinkedQueue<>();
  private volatile boolean spilling;

  /** Creates a collector that fails with 53200 instead of spilling unless {@code spillable}. */
  BuildCollector(TaskRuntime runtime, JoinLayout layout, int level, boolean spillable) {
    this.layout = layout;
    this.level = level;
    this.spillable = spillable;
    budget = runtime.createMemoryBudget("join");
    partitions = new SpilledPartitions(runtime.createSpillFile());
  }

  /** Returns a sink for batches of the layout's build columns. */
  BatchSink createSink() {
    PageSink sink = new PageSink();
    sinks.add(sink);
    return sink;
  }

  boolean hasSpilled() {
    return spilling;
  }

  /** Returns all rows, after the sinks have finished without spilling. */
  BuildPages takePages() {
    List<Batch> pages = new ArrayList<>();
    List<Batch> remainders = new ArrayList<>();
    for (PageSink sink : sinks) {
      for (Batch page : sink.pages) {
        (page.rowCount() < MIN_DIRECT_PAGE_ROWS ? remainders : pages).add(page);
      }
    }
    sinks.clear();
    if (remainders.size() > 1) {
      PageSink combined = new PageSink();
      remainders.forEach(combined::addRows);
      combined.flushStaging();
      remainders = combined.pages;
    }
    pages.addAll(remainders);
    return new BuildPages(pages);
  }

  /** Returns all rows, after the sinks have finished and one has spilled. */
  SpilledPartitions takePartitions() {
    sinks.forEach(PageSink::finish);
    sinks.clear();
    return partitions;
  }

  void close() {
    budget.close();
    partitions.close();
  }

  private final class PageSink implements BatchSink {
    private final MemoryBudget.Lease lease = budget.createLease();
    private final BatchBuilder staging =
        new BatchBuilder(Expressions.getTypes(layout.buildColumns));
    private final List<Batch> pages = new ArrayList<>();
    private final BatchSink spill =
        new LazySink(
            () ->
                new PartitioningSink(
                    layout,
                    layout.buildColumns,
                    layout.buildKeyIndexes,
                    level,
                    partitions,
                    budget.createLease()));
    private long pageBytes;

    @Override
    public boolean accept(Batch batch) {
      if (spilling) {
        spillPages();
        return spill.accept(batch);
      }
      addRows(batch);
      long bytes =
          pageBytes
              + staging.getRetainedBytes()
              + (long) JoinIndex.BYTES_PER_ROW * staging.getRowCount();
      if (!spillable) {
        lease.resize(bytes);
      } else if (!lease.tryResize(bytes)) {
        spilling = true;
        spillPages();
      }
      return true;
    }

    @Override
    public void finish() {
      flushStaging();
      if (spilling) {
        spillPages();
        spill.finish();
      }
    }

    void addRows(Batch batch) {
      if (batch.rowCount() >= MIN_DIRECT_PAGE_ROWS) {
        addPage(batch);
        return;
      }
      int count = Math.min(batch.rowCount(), Batch.MAX_ROWS - staging.getRowCount());
      staging.appendRange(batch, 0, count);
      if (count < batch.rowCount()) {
        flushStaging();
        staging.appendRange(batch, count, batch.rowCount() - count);
      }
      if (staging.getStringBytes() >= 2 * Batch.MAX_STRING_BYTES) {
        flushStaging();
      }
    }

    void flushStaging() {
      if (staging.getRowCount() > 0) {
        addPage(staging.getView());
        staging.reset();
      }
    }

    private void addPage(Batch batch) {
      Batch page = Batches.copy(batch);
      pages.add(page);
      pageBytes +=
          Batches.getRetainedBytes(page) + (long) JoinIndex.BYTES_PER_ROW * page.rowCount();
    }

    private void spillPages() {
      flushStaging();
      pages.forEach(spill::accept);
      pages.clear();
      pageBytes = 0;
      lease.release();
    }
  }
}
