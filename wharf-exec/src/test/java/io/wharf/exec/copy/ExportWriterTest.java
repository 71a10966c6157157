package io.wharf.exec.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ExportWriterTest {
  @Test
  void failedFileInterruptsNoOtherUpload() {
    CompletableFuture<Boolean> secondStarted = new CompletableFuture<>();
    AtomicBoolean hasFinished = new AtomicBoolean();

    assertThatThrownBy(
            () ->
                ExportWriter.stageConcurrently(
                    List.of(0, 1),
                    index -> {
                      if (index == 0 && secondStarted.join()) {
                        throw new IllegalStateException("the export is closed");
                      }
                      secondStarted.complete(true);
                      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                      hasFinished.set(!Thread.currentThread().isInterrupted());
                      return index;
                    }))
        .hasMessage("the export is closed");
    assertThat(hasFinished).isTrue();
  }
}
