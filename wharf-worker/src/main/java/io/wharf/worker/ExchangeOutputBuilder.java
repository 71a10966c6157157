package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.RunTask;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One attempt's output to one exchange. Thread-safe.
 *
 * <p>A few partial groups travel in the reply as one bucket, instead of as a tiny page for each.
 * They usually have one consumer; if they have several, the coordinator calls {@link
 * #divideOutput}.
 */
public final class ExchangeOutputBuilder {
  private static final int MAX_UNDIVIDED_BYTES = 256 << 10;
  private static final int MIN_BUCKET_COUNT = 8;

  private final Exchange exchange;
  private final RunTask task;
  private final PageBuffer buffer;
  private final int bucketCount;

  @GuardedBy("this")
  private final List<Batch> undividedRows = new ArrayList<>();

  /** Negative once the output is to be divided. */
  @GuardedBy("this")
  private long remainingBytes;

  ExchangeOutputBuilder(Exchange exchange, RunTask task, PageBuffer buffer) {
    this.exchange = exchange;
    this.task = task;
    this.buffer = buffer;
    this.bucketCount = exchange.kind() == Exchange.Kind.BROADCAST ? 1 : task.bucketCount();
    boolean defersDivision =
        exchange.kind() == Exchange.Kind.HASH
            && bucketCount >= MIN_BUCKET_COUNT
            && task.fragment().root() instanceof PlanNode.Aggregate aggregate
            && aggregate.step() == PlanNode.Step.PARTIAL;
    this.remainingBytes = defersDivision ? Math.min(task.inlineBytes(), MAX_UNDIVIDED_BYTES) : -1;
  }

  /** Returns a sink for one thread. */
  BatchSink createSink() {
    return new StreamingSink(
        new LazySink(() -> ExchangeWriter.create(exchange, task, bucketCount, buffer))) {
      @Override
      public boolean accept(Batch batch) {
        return tryDeferRows(batch) || downstream.accept(batch);
      }
    };
  }

  private synchronized boolean tryDeferRows(Batch batch) {
    if (remainingBytes < 0) {
      return false;
    }
    undividedRows.add(Batches.copy(batch));
    remainingBytes -= Batches.getRetainedBytes(undividedRows.getLast());
    return true;
  }

  /** Describes the output, after all sinks have finished. */
  synchronized ExchangeOutput build() {
    boolean isDivided = remainingBytes < 0;
    int writtenBucketCount = isDivided ? bucketCount : 1;
    if (!undividedRows.isEmpty()) {
      BatchSink writer = ExchangeWriter.create(exchange, task, writtenBucketCount, buffer);
      undividedRows.forEach(writer::accept);
      writer.finish();
    }
    // A lowered threshold makes readers fetch even small outputs, as they do large ones.
    return buffer.finishExchange(
        writtenBucketCount,
        isDivided
            ? (int) FastPath.BULK_REPLY_WINDOW.scaleLimit(task.inlineBytes())
            : Integer.MAX_VALUE);
  }

  /** Returns the pages of each bucket of an output that was left undivided. */
  public static List<List<byte[]>> divideOutput(
      ExchangeOutput output, Exchange exchange, int bucketCount) {
    List<List<byte[]>> buckets =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(bucketCount).toList();
    BatchSink writer =
        ExchangeWriter.createDivider(
            exchange, bucketCount, (page, bucket) -> buckets.get(bucket).add(page));
    BatchCodec codec = new BatchCodec();
    output.inlinePages().forEach(page -> writer.accept(codec.decodeTransient(page)));
    writer.finish();
    return buckets;
  }
}
