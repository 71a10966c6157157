package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs a process whose carriers all wait for the initializer of one class. */
class CarrierWatchdogTest {
  private static final int CARRIER_COUNT = 4;
  private static final int THREAD_COUNT = 10 * CARRIER_COUNT;
  private static final CompletableFuture<Boolean> INITIALIZER_START = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> LOCK_RELEASE = new CompletableFuture<>();

  private static final class BlockedClass {
    private static final boolean IS_INITIALIZED =
        INITIALIZER_START.complete(true) && LOCK_RELEASE.join();

    static void requireInitialization() {
      assertThat(IS_INITIALIZED).isTrue();
    }
  }

  @Test
  void virtualThreadRunsWhileAllCarriersArePinned() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-Djdk.virtualThreadScheduler.parallelism=" + CARRIER_COUNT,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("the process exits").isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  static void main() throws InterruptedException {
    CarrierWatchdog.start();
    Thread initializer = Thread.startVirtualThread(BlockedClass::requireInitialization);
    INITIALIZER_START.join();
    for (int index = 0; index < THREAD_COUNT; index++) {
      Thread.startVirtualThread(BlockedClass::requireInitialization);
    }
    // The scheduler is first-in, first-out, so this thread follows those that pin the carriers.
    Thread.startVirtualThread(() -> LOCK_RELEASE.complete(true));
    initializer.join();
  }
}
