package io.wharf.exec.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.compiler.PlanExecutor;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.memory.MemoryPool;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.text.DateOrder;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Runs plans over rows in memory, and checks that every run releases its resources. */
public final class PlanFixture implements TaskContext, AutoCloseable {
  public static final long AMPLE_BYTES = 1L << 30;

  private final MorselScheduler scheduler = new MorselScheduler(4, 2);
  private final VariableAllocator variables = new VariableAllocator(0);
  private final List<BatchSource> sources = new ArrayList<>();
  private final Path spillDirectory;
  private final AtomicInteger spillFileCount = new AtomicInteger();
  private final AtomicInteger sinkCount = new AtomicInteger();
  private final AtomicInteger maxBatchRowCount = new AtomicInteger();
  private final AtomicLong checksBeforeCancellation = new AtomicLong(Long.MAX_VALUE);
  private MemoryPool pool = new MemoryPool("statement", AMPLE_BYTES);
  private int bytesPerRow;
  private int taskIndex;
  private int taskCount = 1;

  public PlanFixture(Path spillDirectory) {
    this.spillDirectory = spillDirectory;
  }

  public static Expression createConstant(long value) {
    return new Expression.Constant(Type.BIGINT, Value.of(value));
  }

  /** Asserts that the rows are equal as multisets of values that SQL holds equal. */
  public static void assertSameRows(List<List<Value>> actual, List<List<Value>> expected) {
    Map<List<Value>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(RandomRows.normalize(row), 1, Integer::sum));
    expected.forEach(row -> surplus.merge(RandomRows.normalize(row), -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(6))
        .as("unexpected (+) and missing (-) rows")
        .isEmpty();
  }

  public Variable allocate(Type type) {
    return variables.allocate("v", type);
  }

  public PlanNode createInput(List<Type> types, BatchSource source) {
    sources.add(source);
    return new PlanNode.ExchangeInput(
        sources.size() - 1, types.stream().map(this::allocate).toList());
  }

  /** Returns a leaf that yields {@code rows} in batches of random sizes and encodings. */
  public PlanNode createInput(List<Type> types, List<List<Value>> rows, Random random) {
    List<Batch> batches = RandomRows.toBatches(types, rows, random);
    long byteCount = bytesPerRow == 0 ? Long.MAX_VALUE : (long) bytesPerRow * rows.size();
    return createInput(
        types,
        new BatchSource() {
          @Override
          public int getMorselCount() {
            return batches.size();
          }

          @Override
          public long estimateByteCount() {
            return byteCount;
          }

          @Override
          public Reader openReader() {
            return (index, sink) -> sink.accept(batches.get(index));
          }
        });
  }

  /** Makes later inputs report their size. */
  public void setBytesPerRow(int byteCount) {
    bytesPerRow = byteCount;
  }

  public void setTask(int index, int count) {
    taskIndex = index;
    taskCount = count;
  }

  public void cancelAfter(long checkCount) {
    checksBeforeCancellation.set(checkCount);
  }

  public int getSpillFileCount() {
    return spillFileCount.get();
  }

  public int getMaxBatchRowCount() {
    return maxBatchRowCount.get();
  }

  public int getSinkCount() {
    return sinkCount.get();
  }

  public List<List<Value>> execute(PlanNode root) {
    return execute(root, AMPLE_BYTES);
  }

  public List<List<Value>> execute(PlanNode root, long memoryBytes) {
    pool = new MemoryPool("statement", memoryBytes);
    spillFileCount.set(0);
    sinkCount.set(0);
    maxBatchRowCount.set(0);
    List<List<Value>> rows = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger finishedCount = new AtomicInteger();
    Supplier<BatchSink> outputs =
        () -> {
          sinkCount.incrementAndGet();
          return new BatchSink() {
            @Override
            public boolean accept(Batch batch) {
              assertThat(batch.rowCount()).isBetween(1, Batch.MAX_ROWS);
              assertThat(batch.columns()).hasSameSizeAs(root.outputs());
              maxBatchRowCount.accumulateAndGet(batch.rowCount(), Math::max);
              rows.addAll(RandomRows.toRows(batch));
              return true;
            }

            @Override
            public void finish() {
              finishedCount.incrementAndGet();
            }
          };
        };
    try {
      Completions.join(
          new PlanExecutor(scheduler)
              .execute(root, this, outputs, new CpuAccount("analyst", Priority.INTERACTIVE)));
    } finally {
      assertThat(pool.getReservedBytes()).isZero();
      assertThat(spillDirectory).isEmptyDirectory();
    }
    assertThat(finishedCount).hasValue(sinkCount.get());
    return rows;
  }

  public void assertFails(PlanNode root, long memoryBytes, SqlState expected) {
    assertThatThrownBy(() -> execute(root, memoryBytes))
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState()).as("%s", e).isEqualTo(expected));
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return new EvaluationContext(ZoneId.of("Europe/Berlin"), DateOrder.UNSPECIFIED, 0);
  }

  @Override
  public BatchSource openSource(PlanNode leaf) {
    return sources.get(((PlanNode.ExchangeInput) leaf).exchangeId());
  }

  @Override
  public int getTaskIndex() {
    return taskIndex;
  }

  @Override
  public int getTaskCount() {
    return taskCount;
  }

  @Override
  public MemoryPool getMemoryPool() {
    return pool;
  }

  @Override
  public Path getSpillDirectory() {
    spillFileCount.incrementAndGet();
    return spillDirectory;
  }

  @Override
  public void checkCanceled() {
    if (checksBeforeCancellation.decrementAndGet() < 0) {
      throw new WharfException(SqlState.QUERY_CANCELED, "statement was canceled");
    }
  }

  @Override
  public void close() {
    scheduler.close();
  }
}
