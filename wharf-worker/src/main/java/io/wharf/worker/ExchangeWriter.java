package io.wharf.worker;

import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.RowFilter;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.Selections;
import io.wharf.protocol.task.RunTask;
import io.wharf.schema.Bucketing;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Filters, projects and partitions one thread's rows for one exchange. */
final class ExchangeWriter implements BatchSink {
  /**
   * ARBITRARY moves to the next bucket this rarely, so that written files keep their input's
   * clustering.
   */
  private static final int ROWS_PER_RUN = 1 << 20;

  private final Exchange exchange;
  private final int taskIndex;
  private final int[] columnIndexes;
  private final int[] keyIndexes;
  private final List<Type> keyTypes;
  private final @Nullable RowFilter filter;
  private final PageWriter[] buckets;
  private final int[] bucketEnds;
  private final long[] rangeBounds;
  private int[] selectedRows = {};
  private int[] partitionedRows = {};
  private long[] hashes = {};
  private int[] rowBuckets = {};
  private long rowCount;

  /** {@code pages} takes each page with the index of its bucket. */
  private ExchangeWriter(
      Exchange exchange,
      List<Variable> inputs,
      int taskIndex,
      @Nullable RowFilter filter,
      int bucketCount,
      ObjIntConsumer<byte[]> pages) {
    this.exchange = exchange;
    this.taskIndex = taskIndex;
    this.columnIndexes = exchange.columns().stream().mapToInt(inputs::indexOf).toArray();
    this.keyIndexes = exchange.keys().stream().mapToInt(inputs::indexOf).toArray();
    this.keyTypes = Expressions.getTypes(exchange.keys());
    this.filter = filter;
    this.rangeBounds = exchange.rangeBounds().stream().mapToLong(Long::longValue).toArray();
    this.buckets = new PageWriter[bucketCount];
    this.bucketEnds = new int[buckets.length];
    List<Type> types = Expressions.getTypes(exchange.columns());
    BatchCodec codec = BatchCodec.createKeepingDictionaries();
    Arrays.setAll(
        buckets, bucket -> new PageWriter(types, codec, page -> pages.accept(page, bucket)));
  }

  /** Returns a writer of the rows of the task's root. */
  static ExchangeWriter create(
      Exchange exchange, RunTask task, int bucketCount, PageBuffer buffer) {
    List<Variable> inputs = task.fragment().root().outputs();
    RowFilter filter =
        exchange.filter().equals(Expression.TRUE)
            ? null
            : ExpressionCompiler.compileFilter(
                exchange.filter(), inputs, task.statement().evaluation());
    return new ExchangeWriter(
        exchange,
        inputs,
        task.taskIndex(),
        filter,
        bucketCount,
        (page, bucket) -> buffer.addPage(bucket, page));
  }

  /** Returns a writer of rows that another writer of the HASH {@code exchange} has written. */
  static ExchangeWriter createDivider(
      Exchange exchange, int bucketCount, ObjIntConsumer<byte[]> pages) {
    return new ExchangeWriter(exchange, exchange.columns(), 0, null, bucketCount, pages);
  }

  @Override
  public boolean accept(Batch batch) {
    if (selectedRows.length < batch.rowCount()) {
      selectedRows = Buffers.createRange(0, Gatherer.roundCapacity(batch.rowCount()));
    }
    int count = filter == null ? batch.rowCount() : filter.select(batch, selectedRows);
    if (count == 0) {
      return true;
    }
    Batch projected = batch.selectColumns(columnIndexes);
    if (!exchange.keys().isEmpty() && buckets.length > 1) {
      partitionRows(batch, projected, count);
    } else {
      PageWriter bucket = buckets[(int) ((taskIndex + rowCount / ROWS_PER_RUN) % buckets.length)];
      if (count == batch.rowCount()) {
        bucket.accept(projected);
      } else {
        bucket.appendSelected(projected, selectedRows, 0, count);
      }
    }
    rowCount += count;
    return true;
  }

  @Override
  public void finish() {
    for (PageWriter bucket : buckets) {
      bucket.finish();
    }
  }

  /** Groups the selected rows by bucket with a counting sort, and appends each group. */
  private void partitionRows(Batch batch, Batch projected, int count) {
    if (hashes.length < selectedRows.length) {
      hashes = new long[selectedRows.length];
      partitionedRows = new int[selectedRows.length];
    }

    rowBuckets = Buffers.reserve(rowBuckets, batch.rowCount());
    computeBuckets(batch.selectColumns(keyIndexes));
    if (buckets.length <= Selections.MAX_PASS_COUNT && count == batch.rowCount()) {
      selectEachBucket(projected);
      return;
    }
    sortByBucket(selectedRows, count, rowBuckets, bucketEnds, partitionedRows);
    for (int bucket = 0, start = 0; bucket < buckets.length; start = bucketEnds[bucket++]) {
      if (bucketEnds[bucket] > start) {
        buckets[bucket].appendSelected(
            projected, partitionedRows, start, bucketEnds[bucket] - start);
      }
    }
  }

  private void computeBuckets(Batch keys) {
    int[] indexes = rowBuckets;
    int bucketCount = buckets.length;
    if (exchange.kind() == Exchange.Kind.BUCKET) {
      Bucketing.computeBuckets(
          keyTypes.getFirst(), keys.getColumn(0), keys.rowCount(), bucketCount, indexes);
      return;
    }
    if (exchange.kind() == Exchange.Kind.RANGE) {
      computeRangeBuckets((LongColumn) keys.getColumn(0), keys.rowCount());
      return;
    }
    long[] rowHashes = hashes;
    Hashing.hashRows(keyTypes, keys, rowHashes);
    for (int row = 0; row < keys.rowCount(); row++) {
      indexes[row] = Hashing.toBucket(rowHashes[row], bucketCount);
    }
  }

  private void computeRangeBuckets(LongColumn keys, int rowCount) {
    long[] bounds = rangeBounds;
    boolean[] nulls = keys.nulls();
    for (int row = 0; row < rowCount; row++) {
      int index =
          nulls != null && nulls[row] ? ~0 : Arrays.binarySearch(bounds, keys.values()[row]);
      long range = index < 0 ? ~index : index + 1L;
      rowBuckets[row] = (int) (range * buckets.length / (bounds.length + 1));
    }
  }

  /** With few buckets, each step of a counting sort would wait for the previous one's store. */
  private void selectEachBucket(Batch rows) {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      int count = Selections.selectEqual(rowBuckets, rows.rowCount(), bucket, partitionedRows);
      if (count > 0) {
        buckets[bucket].appendSelected(rows, partitionedRows, 0, count);
      }
    }
  }

  private static void sortByBucket(
      int[] rows, int count, int[] rowBuckets, int[] ends, int[] sortedRows) {
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      ends[rowBuckets[rows[i]]]++;
    }
    for (int bucket = 0, start = 0; bucket < ends.length; bucket++) {
      int size = ends[bucket];
      ends[bucket] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      sortedRows[ends[rowBuckets[rows[i]]]++] = rows[i];
    }
  }
}
