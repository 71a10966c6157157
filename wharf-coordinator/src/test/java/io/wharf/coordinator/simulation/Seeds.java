package io.wharf.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Runs a scenario for {@code wharf.simulation.seeds} seeds from {@code wharf.simulation.firstSeed}.
 * To replay a failure, pass its seed as the first and a count of 1.
 */
public final class Seeds {
  private static final long FIRST_SEED = Long.getLong("wharf.simulation.firstSeed", 0);
  private static final int MAX_SEEDS_TO_CATCH_BUG = 500;

  private Seeds() {}

  /** With at least {@code defaultSeedCount} seeds, all of {@code expectedEvents} must occur. */
  public static void assertAllPass(
      long defaultSeedCount, Consumer<EventLoop> scenario, String... expectedEvents) {
    long seedCount = Long.getLong("wharf.simulation.seeds", defaultSeedCount);
    Map<String, Long> eventCounts = new ConcurrentHashMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + seedCount)
        .parallel()
        .forEach(
            seed ->
                runSeed(seed, scenario)
                    .getEventCounts()
                    .forEach((event, count) -> eventCounts.merge(event, count, Long::sum)));
    System.out.println("simulated events: " + new TreeMap<>(eventCounts));
    if (seedCount >= defaultSeedCount) {
      assertThat(eventCounts).containsKeys(expectedEvents);
    }
  }

  public static void assertExactReplay(Consumer<EventLoop> scenario) {
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 0; seed < 5; seed++) {
      long traceHash = runSeed(seed, scenario).getTraceHash();
      assertThat(runSeed(seed, scenario).getTraceHash()).as("seed %d", seed).isEqualTo(traceHash);
      assertThat(traceHashes.add(traceHash)).isTrue();
    }
  }

  /** Asserts that some seed fails, with a message in which {@code messagePattern} occurs. */
  public static void assertAnyFails(Consumer<EventLoop> scenario, String messagePattern) {
    assertThatThrownBy(
            () ->
                LongStream.range(0, MAX_SEEDS_TO_CATCH_BUG)
                    .forEach(seed -> runSeed(seed, scenario)))
        .isInstanceOf(AssertionError.class)
        .message()
        .containsPattern(messagePattern);
  }

  public static EventLoop runSeed(long seed, Consumer<EventLoop> scenario) {
    EventLoop loop = new EventLoop(seed);
    try {
      loop.runScenario(() -> scenario.accept(loop));
    } catch (CompletionException e) {
      throw new AssertionError("seed " + seed + ": " + e.getCause().getMessage(), e);
    }
    return loop;
  }
}
