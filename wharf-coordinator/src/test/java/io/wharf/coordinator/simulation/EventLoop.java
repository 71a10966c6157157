package io.wharf.coordinator.simulation;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import io.wharf.vector.Hashing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Simulated time, randomness and threads. Events run one at a time in the order of their times.
 * Blocking code runs in fibers: threads of which only one is runnable, while the loop waits.
 */
public final class EventLoop {
  private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  /** Unwinds a fiber whose process has ended. */
  static final class FiberKilledError extends Error {
    private static final long serialVersionUID = 1;

    FiberKilledError() {
      super("the simulated process has ended", null, false, false);
    }
  }

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Set<Fiber> fibers = new LinkedHashSet<>();
  private final Semaphore loopPermit = new Semaphore(0);
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private Fiber currentFiber;
  private Throwable firstFailure;
  private long nanos;
  private long nextOrder;
  private long traceHash;

  public EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getNanos() {
    return nanos;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws from a log-uniform distribution. */
  public long drawNanos(long minNanos, long maxNanos) {
    return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
  }

  /** Counts an occurrence, so that a test can check that its seeds reach it. */
  public void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
    traceHash = Hashing.mix(traceHash + name.hashCode());
  }

  public Map<String, Long> getEventCounts() {
    return eventCounts;
  }

  /** Returns a hash of the times and the order of all events so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Fails the run unless {@code condition} holds. The code under test cannot catch that. */
  @FormatMethod
  public void checkInvariant(boolean condition, String format, Object... arguments) {
    if (!condition) {
      recordFailure(new AssertionError(String.format(format, arguments)));
    }
  }

  public void recordFailure(Throwable failure) {
    // The code under test may convert a FiberKilledError to an error of its own.
    if (firstFailure == null && (currentFiber == null || !currentFiber.isKilled)) {
      firstFailure = failure;
    }
  }

  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nanos + Math.max(0, delayNanos), nextOrder++, action));
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns whether {@code condition} became true in time, or throws the first failure. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long endNanos = nanos + timeoutNanos;
    while (firstFailure == null && !condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().nanos() > endNanos) {
        nanos = endNanos;
        return false;
      }
      Event event = events.remove();
      nanos = event.nanos();
      traceHash = Hashing.mix(traceHash + nanos) + event.order();
      event.action().run();
    }
    if (firstFailure != null) {
      throw new AssertionError("at %.3f s: %s".formatted(nanos / 1e9, firstFailure), firstFailure);
    }
    return true;
  }

  /** Runs {@code scenario}, which drives this loop, and then ends all fibers. */
  public void runScenario(Runnable scenario) {
    // A switch between two virtual threads needs no system call.
    CompletableFuture.runAsync(
            () -> {
              try {
                scenario.run();
                runFor(0);
              } finally {
                List.copyOf(fibers).forEach(Fiber::kill);
              }
            },
            Thread::startVirtualThread)
        .join();
  }

  Fiber getCurrentFiber() {
    checkInvariant(currentFiber != null, "a timer or a non-blocking handler blocks");
    return requireNonNull(currentFiber);
  }

  /** Runs {@code body} until it first suspends. Only an event may call this. */
  void startFiber(Runnable body) {
    Fiber fiber = new Fiber();
    fibers.add(fiber);
    currentFiber = fiber;
    Thread.startVirtualThread(
        () -> {
          try {
            body.run();
          } catch (RuntimeException | Error e) {
            recordFailure(e);
          }
          fibers.remove(fiber);
          currentFiber = null;
          loopPermit.release();
        });
    loopPermit.acquireUninterruptibly();
  }

  final class Fiber {
    private final Semaphore permit = new Semaphore(0);
    private boolean isKilled;

    void suspend() {
      if (!isKilled) {
        currentFiber = null;
        loopPermit.release();
        permit.acquireUninterruptibly();
      }
      if (isKilled) {
        throw new FiberKilledError();
      }
    }

    void resume() {
      currentFiber = this;
      permit.release();
      loopPermit.acquireUninterruptibly();
    }

    void kill() {
      isKilled = true;
      resume();
    }
  }
}
