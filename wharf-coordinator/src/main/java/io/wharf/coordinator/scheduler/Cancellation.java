package io.wharf.coordinator.scheduler;

import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Ends one statement at a client's request or at its timeout. Waits poll it. Thread-safe. */
public final class Cancellation {

  private final Runnable parentCheck;
  private volatile long timeoutNanos;
  private volatile long startNanos = System.nanoTime();

  /** A role's limit, which unlike the timeout counts all of a cursor's fetches together. */
  private volatile long maxRunNanos = Long.MAX_VALUE;

  private volatile long earlierRunNanos;
  private volatile boolean requested;
  private volatile boolean preempted;

  /** Null unless {@link #fail} was called. */
  private volatile @Nullable WharfException failure;

  /** Creates a cancellation that also fires after {@code timeout}, unless that is zero. */
  public Cancellation(Duration timeout) {
    this(timeout, () -> {});
  }

  /** Creates a cancellation that also fires when {@code parentCheck} throws. */
  public Cancellation(Duration timeout, Runnable parentCheck) {
    this.parentCheck = parentCheck;
    this.timeoutNanos = toLimitNanos(timeout);
  }

  /** Also ends the statement once it has run for {@code limit}, unless that is zero. */
  public Cancellation limitRunTime(Duration limit) {
    maxRunNanos = toLimitNanos(limit);
    return this;
  }

  /** Ends a period of the run time. {@link #restartTimeout} starts the next. */
  public synchronized void suspend() {
    long nowNanos = System.nanoTime();
    earlierRunNanos += nowNanos - startNanos;
    startNanos = nowNanos;
  }

  /** Makes {@code timeout} count from now, unless that is zero. */
  public void restartTimeout(Duration timeout) {
    startNanos = System.nanoTime();
    timeoutNanos = toLimitNanos(timeout);
  }

  private static long toLimitNanos(Duration limit) {
    return limit.isZero() ? Long.MAX_VALUE : limit.toNanos();
  }

  public void request() {
    requested = true;
  }

  /** Ends the statement with {@code error} instead of 57014. */
  public void fail(WharfException error) {
    failure = error;
  }

  /** While it is set, the statement's current run ends. Unlike a request, it can be cleared. */
  public void setPreempted(boolean preempted) {
    this.preempted = preempted;
  }

  public boolean isPreempted() {
    return preempted;
  }

  public void throwIfRequested() {
    parentCheck.run();
    WharfException error = failure;
    if (error != null) {
      throw error;
    }
    if (preempted) {
      throw new WharfException(SqlState.QUERY_CANCELED, "the query lost its admission slot");
    }
    if (requested) {
      throw new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    if (earlierRunNanos + elapsedNanos > maxRunNanos) {
      throw WharfException.format(
          SqlState.QUERY_CANCELED,
          "canceling statement because it exceeded the role's wharf.max_run_time of %d ms",
          Duration.ofNanos(maxRunNanos).toMillis());
    }
    if (elapsedNanos > timeoutNanos) {
      throw new WharfException(
          SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    }
  }

  /** Waits for {@code future}, unless the statement is canceled first. */
  public <T> T await(Future<T> future) {
    return await(future, () -> {});
  }

  /** Also runs {@code check}, which may throw, at each poll. */
  public <T> T await(Future<T> future, Runnable check) {
    return Completions.await(
        future,
        () -> {
          throwIfRequested();
          check.run();
        });
  }
}
