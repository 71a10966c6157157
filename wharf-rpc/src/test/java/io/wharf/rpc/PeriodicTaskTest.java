package io.wharf.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
  @Test
  void continuesAfterError() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(2);
    Runnable action =
        () -> {
          runs.countDown();
          throw new StackOverflowError();
        };
    try (PeriodicTask _ = PeriodicTask.start("test", Duration.ofMillis(1), action)) {
      assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
