package io.wharf.exec.pipeline;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Int128Column;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the operators of one task for EXPLAIN ANALYZE. Other tasks have none, and no wrappers.
 * Thread-safe.
 *
 * <p>Invariant: a thread's time is charged to one operator at a time: the one whose pipeline it
 * runs, or else the one that it last passed a batch to.
 */
public final class OperatorProfiler {
  private final List<PlanNode> nodes;
  private final IdentityHashMap<PlanNode, Counters> countersByNode = new IdentityHashMap<>();
  private final Counters destination = new Counters();
  private final ThreadLocal<Clock> clocks = ThreadLocal.withInitial(Clock::new);

  public OperatorProfiler(PlanNode root) {
    nodes = PlanNodes.collect(root, PlanNode.class);
    nodes.forEach(node -> countersByNode.put(node, new Counters()));
    for (PlanNode node : nodes) {
      PlanNodes.getChildren(node).forEach(child -> getCounters(child).consumer = getCounters(node));
    }
    getCounters(root).consumer = destination;
  }

  /** Returns the statistics of the plan's nodes in pre-order, and then those of its destination. */
  public List<OperatorStatistics> getStatistics() {
    return Stream.concat(nodes.stream().map(this::getCounters), Stream.of(destination))
        .map(
            counters ->
                new OperatorStatistics(
                    counters.rowCount.sum(), counters.byteCount.sum(), counters.nanos.sum()))
        .toList();
  }

  /** Counts the output of {@code node}, and charges its processing to the node's consumer. */
  public Producer measureOutput(PlanNode node, Producer producer) {
    Counters consumer = getCounters(node).consumer;
    return sinks -> producer.produce(() -> measureSink(node, charge(consumer, sinks)));
  }

  /** Like {@link #measureOutput}, for one {@code sink} of that output. */
  public BatchSink measureSink(PlanNode node, BatchSink sink) {
    Counters counters = getCounters(node);
    Counters consumer = counters.consumer;
    return new BatchSink() {
      @Override
      public boolean accept(Batch batch) {
        counters.rowCount.add(batch.rowCount());
        counters.byteCount.add(computeByteCount(batch));
        return charge(consumer, () -> sink.accept(batch));
      }

      @Override
      public void finish() {
        charge(
            consumer,
            () -> {
              sink.finish();
              return true;
            });
      }
    };
  }

  /** Charges the reading of {@code source} to {@code node}. */
  public BatchSource measureSource(PlanNode node, BatchSource source) {
    Counters counters = getCounters(node);
    return new MorselSource(
        source.getMorselCount(),
        () -> {
          BatchSource.Reader reader = source.openReader();
          return (morsel, sink) -> charge(counters, () -> reader.read(morsel, sink));
        });
  }

  private Counters getCounters(PlanNode node) {
    return requireNonNull(countersByNode.get(node));
  }

  private <T> T charge(Counters counters, Supplier<T> action) {
    Clock clock = clocks.get();
    Counters previous = clock.current;
    clock.switchTo(counters);
    try {
      return action.get();
    } finally {
      clock.switchTo(previous);
    }
  }

  private static long computeByteCount(Batch batch) {
    long byteCount = 0;
    for (ColumnVector column : batch.columns()) {
      if (column instanceof BytesColumn bytes) {
        byteCount += new ByteRanges(bytes).sumLengths(batch.rowCount());
      } else {
        byteCount += (column instanceof Int128Column ? 16L : 8L) * batch.rowCount();
      }
    }
    return byteCount;
  }

  private static final class Counters {
    final LongAdder rowCount = new LongAdder();
    final LongAdder byteCount = new LongAdder();
    final LongAdder nanos = new LongAdder();
    Counters consumer = this;
  }

  private static final class Clock {
    /** Null while the thread is outside the task's operators. */
    @Nullable Counters current;

    long startNanos;

    void switchTo(@Nullable Counters next) {
      long nowNanos = System.nanoTime();
      if (current != null) {
        current.nanos.add(nowNanos - startNanos);
      }
      current = next;
      startNanos = nowNanos;
    }
  }
}
