package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.Polling;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Starts calls that are expected to wait. */
final class BlockedCalls {
  private BlockedCalls() {}

  /** Returns once {@code call} waits, and fails if it ends instead. */
  static CompletableFuture<Void> startBlockedCall(Runnable call) throws InterruptedException {
    AtomicReference<Thread> thread = new AtomicReference<>();
    CompletableFuture<Void> end =
        CompletableFuture.runAsync(call, task -> thread.set(Thread.startVirtualThread(task)));
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () -> end.isDone() || thread.get().getState() == Thread.State.WAITING);
    assertThat(end).isNotDone();
    return end;
  }
}
