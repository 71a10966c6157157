package io.wharf.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.OperatorProfiler;
import io.wharf.exec.pipeline.OperatorStatistics;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.BucketFilter;
import io.wharf.exec.scan.BucketSliceScan;
import io.wharf.exec.scan.MorselClaims;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.exec.scan.TableScan;
import io.wharf.exec.spill.SpillQuota;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.StatementContext;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.RoundTripCounter;
import io.wharf.vector.BatchSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One task attempt on this node, from its start until its output is released. Thread-safe. */
final class Attempt implements TaskContext {
  private static final long MIN_HEAVY_NANOS = 500_000_000;
  private static final long MIN_HEAVY_BYTES = 4 << 20;

  private enum Preemption {
    FORBIDDEN,
    ALLOWED,
    OCCURRED
  }

  private final AtomicReference<Preemption> preemption =
      new AtomicReference<>(Preemption.FORBIDDEN);
  private volatile BooleanSupplier mayContinue = () -> true;
  private final long startNanos = System.nanoTime();
  private final RoundTripCounter roundTrips = new RoundTripCounter();
  private final StatementContext statement;
  private final int taskIndex;
  private final int taskCount;
  private final MemoryPool memoryPool;
  private final Path spillDirectory;
  private final SpillQuotas spillQuotas;
  private final PageSpiller spiller;
  private final Map<Integer, PageBuffer> exchangeBuffers = new ConcurrentHashMap<>();
  private final ProducerLosses producerLosses = new ProducerLosses();
  private final PageBuffer results = PageBuffer.createForClient();
  private final BiFunction<PlanNode, Attempt, BatchSource> sourceFactory;
  private final List<TableScan> scans = new CopyOnWriteArrayList<>();
  private final List<BucketSliceScan> sliceScans = new CopyOnWriteArrayList<>();
  private final List<ExchangeSource> exchangeInputs = new CopyOnWriteArrayList<>();
  private final AtomicInteger joinPartitionCount = new AtomicInteger();
  private final AtomicInteger finishedJoinPartitionCount = new AtomicInteger();
  private volatile boolean released;
  private volatile boolean hasRun;
  private volatile boolean isOutOfMemory;

  /** Null until the fragment's partitioned scan is open. */
  @GuardedBy("this")
  private @Nullable MorselClaims claims;

  @GuardedBy("this")
  private boolean areSplitsSealed;

  /** Null unless {@link #startProfiling} was called. */
  private volatile @Nullable OperatorProfiler profiler;

  Attempt(
      StatementContext statement,
      int taskIndex,
      int taskCount,
      MemoryPool memoryPool,
      Path spillDirectory,
      SpillQuotas spillQuotas,
      PageSpiller spiller,
      BiFunction<PlanNode, Attempt, BatchSource> sourceFactory) {
    this.statement = statement;
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
    this.memoryPool = memoryPool;
    this.spillDirectory = spillDirectory;
    this.spillQuotas = spillQuotas;
    this.spiller = spiller;
    this.sourceFactory = sourceFactory;
  }

  StatementContext getStatement() {
    return statement;
  }

  PageBuffer getExchangeBuffer(int exchangeId) {
    return exchangeBuffers.computeIfAbsent(exchangeId, _ -> PageBuffer.createForExchange(spiller));
  }

  ProducerLosses getProducerLosses() {
    return producerLosses;
  }

  PageBuffer getResults() {
    return results;
  }

  void startProfiling(PlanNode root) {
    profiler = new OperatorProfiler(root);
  }

  @Override
  public @Nullable OperatorProfiler getProfiler() {
    return profiler;
  }

  List<OperatorStatistics> getOperatorStatistics() {
    OperatorProfiler current = profiler;
    return current == null ? List.of() : current.getStatistics();
  }

  ScanStatistics getScanStatistics() {
    return Stream.concat(
            scans.stream().map(TableScan::getStatistics),
            sliceScans.stream().map(BucketSliceScan::getStatistics))
        .reduce(ScanStatistics.ZERO, ScanStatistics::add);
  }

  @Override
  public void recordJoinPartitions(int addedCount, int finishedCount) {
    joinPartitionCount.addAndGet(addedCount);
    finishedJoinPartitionCount.addAndGet(finishedCount);
  }

  /** A spilled join reads all its input before it joins a row, so each phase counts for half. */
  double estimateProgress() {
    int partitionCount = joinPartitionCount.get();
    return partitionCount == 0
        ? estimateInputFraction()
        : (estimateInputFraction() + (double) finishedJoinPartitionCount.get() / partitionCount)
            / 2;
  }

  /** Returns the fraction that was read of the main input: the exchanges, or else the scans. */
  private double estimateInputFraction() {
    return Math.min(
        1,
        exchangeInputs.stream().anyMatch(ExchangeSource::isMainInput)
            ? exchangeInputs.stream().mapToDouble(ExchangeSource::estimateTaskFraction).sum()
            : (double) getScanStatistics().scannedRowCount() / Math.max(1, countRowsToScan()));
  }

  /** Returns the live rows of the files that the opened scans did not prune. */
  private long countRowsToScan() {
    return scans.stream()
        .flatMap(scan -> scan.getFiles().stream())
        .mapToLong(FileVersion::getLiveRowCount)
        .sum();
  }

  /** See {@link MorselClaims#releaseMorsels}. */
  synchronized Map<Long, Integer> releaseSplits(int helperCount) {
    if (claims == null || !tryForbidPreemption()) {
      return Map.of();
    }
    return areSplitsSealed ? claims.seal() : claims.releaseMorsels(helperCount);
  }

  /** Returns the released splits. The attempt reads all others, even if it has yet to open them. */
  synchronized Map<Long, Integer> sealSplits() {
    areSplitsSealed = true;
    return releaseSplits(0);
  }

  private synchronized void setClaims(MorselClaims newClaims) {
    claims = newClaims;
  }

  /** Frees what was read ahead, once the attempt has run. */
  void closeInputs() {
    hasRun = true;
    exchangeInputs.forEach(ExchangeSource::close);
  }

  /** Returns whether the attempt only holds output until that is fetched. */
  boolean isIdle() {
    return hasRun || results.isFull();
  }

  /**
   * Returns whether the attempt holds much memory, or has long been running or waiting for its
   * client.
   */
  boolean isHeavy() {
    return memoryPool.getReservedBytes() >= MIN_HEAVY_BYTES
        || ((!hasRun || results.isFull()) && System.nanoTime() - startNanos >= MIN_HEAVY_NANOS);
  }

  /** Makes the attempt fail with 53200 at its next check. */
  void failForMemory() {
    isOutOfMemory = true;
    results.finish(createMemoryError());
  }

  private static WharfException createMemoryError() {
    return new WharfException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the heap of a node is nearly full, and this statement is among its largest");
  }

  /** Makes the attempt stop at the first check at which {@code condition} is false. */
  void allowPreemption(BooleanSupplier condition) {
    mayContinue = condition;
    preemption.set(Preemption.ALLOWED);
  }

  /** Called before rows or splits leave the node. Returns false if the attempt was preempted. */
  boolean tryForbidPreemption() {
    return preemption.compareAndExchange(Preemption.ALLOWED, Preemption.FORBIDDEN)
        != Preemption.OCCURRED;
  }

  boolean mayRestart() {
    return preemption.get() != Preemption.FORBIDDEN;
  }

  /** Throws {@link TaskPreemptedException} after a preemption, unless a cancellation prevails. */
  void throwIfPreempted() {
    if (preemption.get() == Preemption.OCCURRED) {
      if (released) {
        checkCanceled();
      }
      throw new TaskPreemptedException();
    }
  }

  /** Throws {@link TaskOutOfMemoryException} if that describes {@code failure}. */
  void throwIfRestartable(WharfException failure) {
    if (failure.getSqlState() == SqlState.OUT_OF_MEMORY
        && !released
        && preemption.compareAndSet(Preemption.ALLOWED, Preemption.OCCURRED)) {
      throw new TaskOutOfMemoryException(failure);
    }
  }

  /** Makes the attempt stop at its next check. */
  void cancel() {
    released = true;
  }

  /** Stops the attempt if it runs, and frees its output. */
  void release() {
    cancel();
    results.finish(new CancellationException());
    spiller.close();
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return statement.evaluation();
  }

  @Override
  public BatchSource openSource(PlanNode leaf) {
    BatchSource source = sourceFactory.apply(leaf, this);
    if (source instanceof TableScan scan) {
      scans.add(scan);
      // A background scan releases no splits, because its helpers would read the store.
      if (!((PlanNode.Scan) leaf).replicated() && statement.priority() != Priority.BACKGROUND) {
        setClaims(scan.getClaims());
      }
    } else if (source instanceof BucketFilter filter) {
      scans.add(filter.getScan());
    } else if (source instanceof BucketSliceScan slices) {
      sliceScans.add(slices);
    } else if (source instanceof ExchangeSource input) {
      exchangeInputs.add(input);
    }
    return source;
  }

  @Override
  public boolean usesResultCache() {
    return statement.useResultCache();
  }

  @Override
  public boolean modifiesRows() {
    return statement.modifiesRows();
  }

  @Override
  public boolean isWaitingForClient() {
    return results.isFull();
  }

  @Override
  public RoundTripCounter getRoundTrips() {
    return roundTrips;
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
    return memoryPool;
  }

  @Override
  public Path getSpillDirectory() {
    return spillDirectory;
  }

  @Override
  public SpillQuota getSpillQuota() {
    return spillQuotas.getQuota(statement);
  }

  @Override
  public void checkCanceled() {
    if (isOutOfMemory) {
      throw createMemoryError();
    }
    if (released) {
      throw new WharfException(SqlState.QUERY_CANCELED, "task was canceled");
    }
    if (preemption.get() == Preemption.ALLOWED && !mayContinue.getAsBoolean()) {
      preemption.compareAndSet(Preemption.ALLOWED, Preemption.OCCURRED);
    }
    if (preemption.get() == Preemption.OCCURRED) {
      throw new TaskPreemptedException();
    }
  }
}
