package io.wharf.coordinator.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.result.GroupStates;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Test
  void retainedBytesIncludeComputedDeltas() {
    GroupStates states = new GroupStates(List.of(), 1, 1, 1000);
    CompletableFuture<Optional<StateDelta>> delta = new CompletableFuture<>();
    Segment segment = Segment.of(1, states, List.of(new Segment.Change(2, 0, delta)));
    assertThat(segment.getRetainedBytes()).isEqualTo(1000);

    delta.complete(Optional.of(new StateDelta(states, states)));

    assertThat(segment.getRetainedBytes()).isEqualTo(3000);
  }
}
