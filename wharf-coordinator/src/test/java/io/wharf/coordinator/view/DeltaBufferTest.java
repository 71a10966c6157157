package io.wharf.coordinator.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.result.GroupStates;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaBufferTest {
  private static final StateDelta DELTA = StateDelta.ofBase(GroupStates.EMPTY);
  private static final long ENTRY_BYTES = 100 + DELTA.getRetainedBytes();
  private static final Duration RETENTION = Duration.ofMinutes(2);
  private static final int OVERSIZED_KEY = 9;

  private long nanos;
  private final DeltaBuffer<Integer> buffer =
      new DeltaBuffer<>(
          3 * ENTRY_BYTES, RETENTION, () -> nanos, key -> key == OVERSIZED_KEY ? 1 << 20 : 100);

  @Test
  void evictsInTheOrderOfCompletion() {
    CompletableFuture<Optional<StateDelta>> running = buffer.addDelta(0, new CompletableFuture<>());
    IntStream.rangeClosed(1, 5).forEach(this::addCompletedDelta);
    assertThat(listKeys()).containsExactly(0, 3, 4, 5);

    running.complete(Optional.of(DELTA));
    addCompletedDelta(OVERSIZED_KEY);

    assertThat(listKeys()).containsExactly(0, 4, 5);
    assertThat(buffer.getRetainedBytes()).isEqualTo(3 * ENTRY_BYTES);
  }

  @Test
  void evictsAfterTheRetention() {
    addCompletedDelta(0);
    nanos++;
    addCompletedDelta(1);
    nanos = RETENTION.toNanos();

    buffer.removeDeltas(_ -> false);

    assertThat(listKeys()).containsExactly(1);
  }

  @Test
  void replacesOnlyAFailedDelta() {
    CompletableFuture<Optional<StateDelta>> first = buffer.addDelta(0, new CompletableFuture<>());
    assertThat(buffer.addDelta(0, new CompletableFuture<>())).isSameAs(first);
    first.complete(Optional.empty());

    addCompletedDelta(0);

    assertThat(buffer.addDelta(0, new CompletableFuture<>()))
        .isCompletedWithValue(Optional.of(DELTA));
    assertThat(buffer.getRetainedBytes()).isEqualTo(ENTRY_BYTES);
  }

  @Test
  void retainsNothingOfADeltaThatCompletesAfterItsRemoval() {
    CompletableFuture<Optional<StateDelta>> running = buffer.addDelta(0, new CompletableFuture<>());
    buffer.removeDeltas(_ -> true);

    running.complete(Optional.of(DELTA));

    assertThat(listKeys()).isEmpty();
    assertThat(buffer.getRetainedBytes()).isZero();
  }

  private void addCompletedDelta(int key) {
    buffer.addDelta(key, new CompletableFuture<>()).complete(Optional.of(DELTA));
  }

  private List<Integer> listKeys() {
    return IntStream.rangeClosed(0, OVERSIZED_KEY)
        .filter(key -> buffer.findDelta(key) != null)
        .boxed()
        .toList();
  }
}
