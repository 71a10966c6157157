package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** The clock and the threads of one process, from its start until it crashes. */
public final class SimulatedProcess implements Clock, Executor {
  private record Waiter(EventLoop.Fiber fiber, BooleanSupplier condition) {}

  private final EventLoop loop;
  private final SimulatedTransport transport;
  private final List<Waiter> waiters = new ArrayList<>();
  private long pauseEndNanos;
  private boolean isAlive = true;

  SimulatedProcess(SimulatedNetwork network, NodeAddress address) {
    this.loop = network.getLoop();
    this.transport = new SimulatedTransport(network, this, address);
  }

  public SimulatedTransport getTransport() {
    return transport;
  }

  public NodeAddress getAddress() {
    return transport.getAddress();
  }

  public boolean isAlive() {
    return isAlive;
  }

  boolean isPaused() {
    return loop.getNanos() < pauseEndNanos;
  }

  public void pause(long durationNanos) {
    pauseEndNanos = Math.max(pauseEndNanos, loop.getNanos() + durationNanos);
  }

  /** Ends the process, and closes its connections. A fiber must not call this. */
  public void crash() {
    isAlive = false;
    transport.closeConnections();
    List.copyOf(waiters).forEach(waiter -> waiter.fiber().kill());
    waiters.clear();
  }

  @Override
  public long getNanos() {
    return loop.getNanos();
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    schedule(delay.toNanos(), action);
  }

  public void schedule(long delayNanos, Runnable action) {
    loop.schedule(delayNanos, () -> runEvent(action));
  }

  @Override
  public void execute(Runnable body) {
    schedule(loop.getRandom().nextLong(MICROSECONDS.toNanos(100)), () -> loop.startFiber(body));
  }

  @Override
  public <T> T poll(BlockingQueue<T> queue, long timeoutNanos) {
    waitUntil(() -> !queue.isEmpty(), timeoutNanos);
    return queue.poll();
  }

  @Override
  public boolean awaitCompletion(Future<?> future, long timeoutNanos) {
    waitUntil(future::isDone, timeoutNanos);
    return future.isDone();
  }

  /** Suspends the calling fiber. Only events of this process may change {@code condition}. */
  public void waitUntil(BooleanSupplier condition, long timeoutNanos) {
    if (condition.getAsBoolean() || timeoutNanos <= 0) {
      return;
    }
    long startNanos = loop.getNanos();
    if (timeoutNanos < Long.MAX_VALUE / 2) {
      schedule(timeoutNanos, () -> {});
    }
    EventLoop.Fiber fiber = loop.getCurrentFiber();
    waiters.add(
        new Waiter(
            fiber, () -> loop.getNanos() - startNanos >= timeoutNanos || condition.getAsBoolean()));
    fiber.suspend();
  }

  /** Runs {@code action} once the process is not paused, and then the fibers that can continue. */
  void runEvent(Runnable action) {
    if (!isAlive) {
      return;
    }
    if (isPaused()) {
      // Threads resume in any order.
      schedule(pauseEndNanos - loop.getNanos() + loop.getRandom().nextLong(100_000), action);
      return;
    }
    action.run();
    int index = 0;
    while (index < waiters.size()) {
      if (waiters.get(index).condition().getAsBoolean()) {
        waiters.remove(index).fiber().resume();
        index = 0;
      } else {
        index++;
      }
    }
  }
}
