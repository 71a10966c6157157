package io.wharf.table.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SequenceRangesTest {
  @Test
  void mergesOnlyTheNearestRangesAboveItsLimit() {
    List<Long> sequences = new ArrayList<>(List.of(10L, 20L, 22L));
    while (sequences.size() <= SequenceRanges.MAX_RANGE_COUNT) {
      sequences.add(sequences.getLast() + 10);
    }
    SequenceRanges ranges = SequenceRanges.EMPTY;
    for (long sequence : sequences) {
      ranges = ranges.addRange(sequence, sequence).addRange(sequence, sequence);
    }
    sequences.add(2, 21L);

    assertThat(ranges.streamSequences().boxed().toList()).isEqualTo(sequences);
    assertThat(ranges.removeUpTo(20).streamSequences().limit(3)).containsExactly(21L, 22L, 32L);
  }
}
