package io.wharf.table.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs {@code wharf.simulation.seeds} seeds from {@code wharf.simulation.firstSeed}. To replay a
 * failure, pass its seed as the first and a count of 1.
 */
class SimulationTest {
  private static final long SEED_COUNT = Long.getLong("wharf.simulation.seeds", 400);
  private static final long FIRST_SEED = Long.getLong("wharf.simulation.firstSeed", 0);
  private static final int MAX_SEEDS_TO_CATCH_BUG = 300;

  @Test
  void everyHistoryIsStrictlySerializable() {
    Map<String, Long> eventCounts = new ConcurrentHashMap<>();

    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                Simulation simulation = new Simulation(seed, PlantedBug.NONE);
                simulation.run();
                simulation
                    .getEventCounts()
                    .forEach((event, count) -> eventCounts.merge(event, count, Long::sum));
              } catch (IOException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
              }
            });

    System.out.println("simulated events: " + new TreeMap<>(eventCounts));
    if (SEED_COUNT >= 100) {
      assertThat(eventCounts)
          .containsKeys(
              "Committed",
              "SERIALIZATION_FAILURE",
              "SNAPSHOT_TOO_OLD",
              "Blocked",
              "Unknown",
              "Rewrite",
              "Collection",
              "PeriodicCollection",
              "Redaction",
              "Crash");
    }
  }

  @Test
  void everyHistoryIsStrictlySerializableWithCheckpointsInParts() {
    long useCount = FastPath.CHECKPOINT_PART.getUseCount();
    FastPath.CHECKPOINT_PART.setThreshold(64);
    try {
      everyHistoryIsStrictlySerializable();
    } finally {
      FastPath.CHECKPOINT_PART.disable();
    }
    assertThat(FastPath.CHECKPOINT_PART.getUseCount()).isGreaterThan(useCount);
  }

  @Test
  void seedReplaysExactly() throws IOException {
    for (long seed = 0; seed < 10; seed++) {
      long traceHash = new Simulation(seed, PlantedBug.NONE).run();

      assertThat(new Simulation(seed, PlantedBug.NONE).run()).isEqualTo(traceHash);
      assertThat(new Simulation(seed + 100, PlantedBug.NONE).run()).isNotEqualTo(traceHash);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void catchesPlantedBug(PlantedBug bug) {
    assertThatThrownBy(
            () -> {
              for (long seed = 0; seed < MAX_SEEDS_TO_CATCH_BUG; seed++) {
                new Simulation(seed, bug).run();
              }
            })
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(bug == PlantedBug.NO_WATERMARK ? "NoSuchFileException: data/" : "");
  }
}
