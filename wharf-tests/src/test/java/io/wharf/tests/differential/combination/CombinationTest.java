package io.wharf.tests.differential.combination;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs fixed seeds. docs/testing.md describes the properties for new seeds and for replays. */
@Tag("tools")
class CombinationTest {
  private static final long FIRST_SEED = Long.getLong("wharf.combination.seed", 1);
  private static final int DEFAULT_SEED_COUNT = 14;

  /** Further seeds run while a fast path has not, because some depend on background work. */
  private static final int MAX_COVERAGE_SEED_COUNT = 50;

  private static final int SEED_COUNT =
      Integer.getInteger("wharf.combination.seeds", DEFAULT_SEED_COUNT);
  private static final int MAX_SHRINK_RUN_COUNT =
      Integer.getInteger("wharf.combination.shrinkRuns", 300);
  private static final Path SCRIPT_PATH =
      Path.of(System.getProperty("wharf.combination.scripts", "src/test/resources/combination"));
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "combination").toAbsolutePath();

  @TempDir private static Path clusterDirectory;
  @TempDir private static Path postgresDirectory;
  private static Servers servers;

  private final Map<String, Integer> statementCounts = new TreeMap<>();

  @BeforeAll
  static void startServers() throws IOException {
    servers = new Servers(clusterDirectory, postgresDirectory);
  }

  @AfterAll
  static void stopServers() throws IOException {
    servers.close();
  }

  @Test
  void answersGeneratedScriptsLikeTheModel() throws IOException {
    Map<FastPath, Long> useCounts = new EnumMap<>(FastPath.class);
    Stream.of(FastPath.values()).forEach(path -> useCounts.put(path, path.getUseCount()));
    Predicate<FastPath> isUnused = path -> path.getUseCount() == useCounts.get(path);
    // Fewer seeds serve to repeat a failure, and cannot reach everything.
    boolean checksCoverage = SEED_COUNT >= DEFAULT_SEED_COUNT;
    int count = 0;
    while (count < SEED_COUNT
        || (checksCoverage
            && count < MAX_COVERAGE_SEED_COUNT
            && useCounts.keySet().stream().anyMatch(isUnused))) {
      long seed = FIRST_SEED + count++;
      List<Step> steps = ScriptGenerator.generateScript(seed);
      assertThat(Step.parseScript(Step.formatScript(ScriptGenerator.generateScript(seed))))
          .as("seed %d, generated again and parsed from its text", seed)
          .isEqualTo(steps);
      requireNoFailure("seed-" + seed + ".txt", steps);
    }
    useCounts.replaceAll((path, earlierCount) -> path.getUseCount() - earlierCount);
    System.out.println("Statements of " + count + " seeds: " + statementCounts);
    System.out.println("Uses of the fast paths: " + useCounts);

    if (checksCoverage) {
      assertThat(useCounts.keySet())
          .as("fast paths that never ran")
          .filteredOn(path -> useCounts.get(path) == 0)
          .isEmpty();
      assertThat(statementCounts.keySet())
          .as("commands that never succeeded")
          .filteredOn(
              label -> !statementCounts.containsKey(label.replaceFirst("[a-z]+$", "succeeded")))
          .isEmpty();
    }
  }

  @Test
  void answersStoredScriptsLikeTheModel() throws IOException {
    try (Stream<Path> paths = Files.walk(SCRIPT_PATH)) {
      List<Path> scripts = paths.filter(path -> path.toString().endsWith(".txt")).sorted().toList();
      assertThat(scripts).isNotEmpty();
      for (Path script : scripts) {
        requireNoFailure(
            script.getFileName().toString(), Step.parseScript(Files.readString(script)));
      }
    }
  }

  @Test
  void findsAndShrinksWriteThatTheModelLacks() {
    List<Step> steps =
        Step.parseScript(
            """
        0: CREATE TABLE t (id int)
        threshold DENSE_GROUPING 2
        0: INSERT INTO t VALUES (1), (2)
        1: SELECT count(*) FROM t
        1: INSERT INTO t VALUES (3)
        0: DELETE FROM t WHERE id = 2 =>
        1: SELECT sum(id) FROM t
        0: DROP TABLE t
        """);

    assertThat(
            Step.formatScript(
                Shrinker.shrink(findFailure(steps).orElseThrow(), this::findFailure, 100).steps()))
        .isEqualTo(
            """
            0: CREATE TABLE t (id int)
            0: INSERT INTO t VALUES (1), (2)
            0: DELETE FROM t WHERE id = 2 =>
            1: SELECT sum(id) FROM t
            """);
  }

  private void requireNoFailure(String fileName, List<Step> steps) throws IOException {
    Optional<Failure> failure = findFailure(steps);
    if (failure.isPresent()) {
      Path file = Files.createDirectories(OUTPUT_DIRECTORY).resolve(fileName);
      // The long script remains if shrinking is interrupted.
      Files.writeString(file, failure.get().format());
      String script =
          Shrinker.shrink(failure.get(), this::findFailure, MAX_SHRINK_RUN_COUNT).format();
      throw new AssertionError(
          "this script fails, and is stored as "
              + Files.writeString(file, script)
              + ":\n"
              + script);
    }
  }

  private Optional<Failure> findFailure(List<Step> steps) {
    return ScriptRun.findFailure(servers, steps, statementCounts);
  }
}
