package io.wharf.tests.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tests.sequences.SequenceRunner.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs fixed seeds. docs/testing.md describes the properties for longer runs and for replays. */
@Tag("slow")
class SequenceTest {
  private static final long FIRST_SEED = Long.getLong("wharf.sequences.seed", 1);
  private static final int DEFAULT_SEED_COUNT = 300;
  private static final int SEED_COUNT =
      Integer.getInteger("wharf.sequences.seeds", DEFAULT_SEED_COUNT);
  private static final int THREAD_COUNT = Integer.getInteger("wharf.sequences.threads", 3);
  private static final int MAX_FAILURE_COUNT = Integer.getInteger("wharf.sequences.failures", 1);
  private static final Path SCRIPT_PATH =
      Path.of(System.getProperty("wharf.sequences.scripts", "src/test/resources/sequences"));
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "sequences");

  private interface SeedAction {
    void runSeed(SequenceRunner runner, long seed) throws IOException, SQLException;
  }

  @TempDir private Path directory;

  private final AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
  private final Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();
  private final List<String> failedScripts = new CopyOnWriteArrayList<>();

  @Test
  void generatedSequencesDoubleNoFileAndReviveNoKey() throws Exception {
    runAllSeeds(this::runLoadSeed);

    // Fewer seeds serve to repeat a failure, and cannot reach everything.
    if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
      assertThat(Command.Kind.values())
          .as("commands with less than one success in 100 sequences")
          .filteredOn(
              kind ->
                  outcomeCounts.getOrDefault(kind + " " + SequenceRun.SUCCESS, 0L)
                      < SEED_COUNT / 100)
          .isEmpty();
    }
  }

  @Test
  void undoAcrossColumnChangesLosesNoRowAndRevivesNoKey() throws Exception {
    runAllSeeds(
        (runner, seed) ->
            runner
                .runUndoSeed(seed, this::countOutcome)
                .ifPresent(
                    failure -> failedScripts.add("seed " + seed + ":\n" + failure.formatScript())));

    if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
      assertThat(outcomeCounts)
          .containsKeys(
              "SELECT before a replacement succeeded",
              "RESTORE before a replacement succeeded",
              "REVERT before a replacement succeeded");
    }
  }

  @Test
  void restoreRevivesNoKeyAndPurgeLeavesNone() throws Exception {
    runAllSeeds(
        (runner, seed) ->
            runner
                .runBackupSeed(seed, this::countOutcome)
                .ifPresent(
                    failure -> failedScripts.add("seed " + seed + ":\n" + failure.formatScript())));

    if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
      assertThat(outcomeCounts)
          .containsKeys("restore refused", "restore succeeded", "purge completed")
          .containsKeys(
              Stream.of(BackupSequence.Operation.values())
                  .map(operation -> operation + " succeeded")
                  .toArray(String[]::new));
    }
  }

  @Test
  void storedSequencesDoubleNoFileAndReviveNoKey() throws IOException, SQLException {
    try (SequenceRunner runner = new SequenceRunner(directory);
        Stream<Path> paths = Files.walk(SCRIPT_PATH)) {
      List<Path> scripts = paths.filter(Files::isRegularFile).sorted().toList();
      assertThat(scripts).isNotEmpty();
      for (Path script : scripts) {
        runner
            .runScript(Files.readAllLines(script))
            .ifPresent(failure -> failedScripts.add(script + ":\n" + failure.formatScript()));
      }
    }
    assertThat(failedScripts).isEmpty();
  }

  private void runAllSeeds(SeedAction action) throws Exception {
    int sequenceCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<Integer> result :
          executor.invokeAll(
              Collections.<Callable<Integer>>nCopies(THREAD_COUNT, () -> runSeeds(action)))) {
        sequenceCount += result.get();
      }
    }
    System.out.println("Outcomes of " + sequenceCount + " sequences: " + outcomeCounts);
    assertThat(failedScripts).isEmpty();
  }

  private void runLoadSeed(SequenceRunner runner, long seed) throws IOException, SQLException {
    Optional<Failure> failure = runner.runSeed(seed, this::countOutcome);
    if (failure.isPresent()) {
      Path file = Files.createDirectories(OUTPUT_DIRECTORY).resolve("seed-" + seed + ".txt");
      // The long script remains if shrinking is interrupted.
      Files.writeString(file, failure.get().formatScript());
      String script = runner.shrinkFailure(failure.get()).formatScript();
      failedScripts.add(Files.writeString(file, script) + ":\n" + script);
    }
  }

  private void countOutcome(String outcome) {
    outcomeCounts.merge(outcome, 1L, Long::sum);
  }

  /** Returns the number of sequences that this thread ran. */
  private int runSeeds(SeedAction action) throws IOException, SQLException {
    int sequenceCount = 0;
    try (SequenceRunner runner = new SequenceRunner(directory)) {
      for (long seed = nextSeed.getAndIncrement();
          seed < FIRST_SEED + SEED_COUNT && failedScripts.size() < MAX_FAILURE_COUNT;
          seed = nextSeed.getAndIncrement()) {
        action.runSeed(runner, seed);
        sequenceCount++;
        if (seed % 1000 == 0) {
          System.out.println("Finished seed " + seed);
        }
      }
    }
    return sequenceCount;
  }
}
