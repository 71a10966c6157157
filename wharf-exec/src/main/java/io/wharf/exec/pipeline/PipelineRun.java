package io.wharf.exec.pipeline;

import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.BatchSplitter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a source into its sinks.
 *
 * <p>It starts with one driver on the current thread. Drivers queue requests for more drivers while
 * the remaining work is worth a thread hand-off; a request that is dequeued too late does nothing,
 * and completion never waits for one. A saturated node adds no driver, because each has its own
 * operator state to fill and merge, and would only take the slot of another query.
 */
final class PipelineRun {
  private static final long MIN_NANOS_PER_DRIVER = 100_000;
  private static final int MAX_PENDING_REQUESTS = 3;
  private static final long UNKNOWN_NANOS = -1;

  private final TaskRuntime runtime;
  private final BatchSource source;
  private final Supplier<BatchSink> sinks;
  private final int morselCount;
  private final int maxDriverCount;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final AtomicInteger nextMorsel = new AtomicInteger();
  private final AtomicInteger activeDriverCount = new AtomicInteger(1);
  private final AtomicInteger pendingRequestCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** A decaying maximum of the durations of recent morsels. */
  private volatile long morselNanos = UNKNOWN_NANOS;

  private volatile boolean stopped;

  PipelineRun(
      TaskRuntime runtime, BatchSource source, Supplier<BatchSink> sinks, int maxDriverCount) {
    this.runtime = runtime;
    this.source = source;
    this.sinks = sinks;
    this.morselCount = source.getMorselCount();
    this.maxDriverCount = maxDriverCount;
  }

  CompletableFuture<Void> start() {
    new Driver().run();
    return completion;
  }

  private boolean needsDriverBeyond(int driverCount) {
    int unclaimedCount = morselCount - nextMorsel.get();
    long nanos = morselNanos;
    return driverCount < maxDriverCount
        && unclaimedCount > 0
        && !stopped
        && (nanos == UNKNOWN_NANOS
            || (double) nanos * unclaimedCount > MIN_NANOS_PER_DRIVER * driverCount)
        && !runtime.isSaturated();
  }

  private void requestDrivers() {
    int activeCount = activeDriverCount.get();
    int maxPendingCount = Math.min(MAX_PENDING_REQUESTS, activeCount);
    for (int pendingCount = pendingRequestCount.get();
        pendingCount < maxPendingCount && needsDriverBeyond(activeCount + pendingCount);
        pendingCount++) {
      pendingRequestCount.incrementAndGet();
      runtime.schedule(this::addDriver);
    }
  }

  private void addDriver() {
    pendingRequestCount.decrementAndGet();
    for (int count = activeDriverCount.get();
        count > 0 && needsDriverBeyond(count);
        count = activeDriverCount.get()) {
      if (activeDriverCount.compareAndSet(count, count + 1)) {
        new Driver().run();
        return;
      }
    }
  }

  private final class Driver implements Runnable, BatchSink {
    private final BatchSink sink = new LazySink(sinks);

    /** Null until the driver claims a morsel. */
    private BatchSource.@Nullable Reader reader;

    @Override
    public void run() {
      try {
        if (!runtime.callAsDriver(this::readMorsels)) {
          runtime.schedule(this);
          return;
        }
        if (failure.get() == null) {
          sink.finish();
        }
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
        stopped = true;
      }
      if (activeDriverCount.decrementAndGet() == 0) {
        Throwable firstFailure = failure.get();
        if (firstFailure == null) {
          completion.complete(null);
        } else {
          completion.completeExceptionally(firstFailure);
        }
      }
    }

    @Override
    public boolean accept(Batch batch) {
      runtime.recordSourceRows(batch.rowCount());
      runtime.checkpoint();
      return !stopped && BatchSplitter.emitSlices(batch, sink);
    }

    /** Returns false if the time slice ended before the morsels did. */
    private boolean readMorsels() {
      long sliceStartNanos = System.nanoTime();
      long morselStartNanos = sliceStartNanos;
      while (!stopped) {
        int morsel = nextMorsel.getAndIncrement();
        if (morsel >= morselCount) {
          break;
        }
        runtime.awaitHeapOrCancellation();
        requestDrivers();
        if (reader == null) {
          reader = source.openReader();
        }
        if (!reader.read(morsel, this)) {
          stopped = true;
          break;
        }
        long nowNanos = System.nanoTime();
        long previousNanos = morselNanos;
        morselNanos = Math.max(nowNanos - morselStartNanos, previousNanos - previousNanos / 8);
        morselStartNanos = nowNanos;
        if (nextMorsel.get() < morselCount && runtime.shouldReschedule(sliceStartNanos, nowNanos)) {
          return false;
        }
      }
      return true;
    }
  }
}
