package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.schema.Field;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceLayoutTest {
  /** Consecutive runs of {@code runLength} addresses are in one of three zones. */
  @ParameterizedTest
  @CsvSource({"12, 1", "300, 1", "99, 33", "100, 34", "120, 10"})
  void secondOwnerIsInAnotherZone(int workerCount, int runLength) {
    List<Roster.Entry> workers =
        IntStream.range(0, workerCount)
            .mapToObj(
                index ->
                    new Roster.Entry(
                        new NodeAddress("worker", 1 + index), 0, "zone " + index / runLength % 3))
            .toList();
    SliceLayout layout =
        new SliceLayout(1, Field.POSITION, new SliceDemand(0), new Roster(1, workers));

    for (int bucket = 0; bucket < workerCount; bucket++) {
      assertThat(workers.get(layout.getOwner(1, bucket).port() - 1).zone())
          .isNotEqualTo(workers.get(bucket).zone());
    }
  }
}
