package io.wharf.tests.sequences;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs and shrinks sequences, one at a time, on its own cluster. */
final class SequenceRunner implements AutoCloseable {
  record Failure(Violation violation, List<String> lines) {
    String formatScript() {
      return String.join("\n", lines) + "\n-- " + violation.getMessage() + "\n";
    }
  }

  /** Bounds the log that a restart replays, and the tables that a VACUUM visits. */
  private static final int SEQUENCES_PER_STORE = 25;

  private final Warehouse warehouse;
  private int remainingSequenceCount = SEQUENCES_PER_STORE;

  SequenceRunner(Path directory) throws IOException {
    warehouse = new Warehouse(directory);
  }

  Optional<Failure> runSeed(long seed, Consumer<String> outcomeCounter)
      throws IOException, SQLException {
    return runOperations(
        model ->
            Stream.generate(new SequenceGenerator(seed, model)::generateLines)
                .takeWhile(lines -> !lines.isEmpty())
                .iterator(),
        outcomeCounter);
  }

  Optional<Failure> runScript(List<String> lines) throws IOException, SQLException {
    return runOperations(_ -> List.of(lines).iterator(), _ -> {});
  }

  Optional<Failure> runUndoSeed(long seed, Consumer<String> outcomeCounter)
      throws IOException, SQLException {
    prepareStore();
    Files.delete(warehouse.startSequence());
    UndoSequence sequence = new UndoSequence(warehouse, seed, outcomeCounter);
    try {
      sequence.runOperations();
      return Optional.empty();
    } catch (Violation violation) {
      remainingSequenceCount = 0;
      return Optional.of(new Failure(violation, sequence.transcript));
    }
  }

  Optional<Failure> runBackupSeed(long seed, Consumer<String> outcomeCounter)
      throws IOException, SQLException {
    prepareStore();
    Files.delete(warehouse.startSequence());
    BackupSequence sequence = new BackupSequence(warehouse, seed, outcomeCounter);
    try {
      sequence.runOperations();
      return Optional.empty();
    } catch (Violation violation) {
      remainingSequenceCount = 0;
      return Optional.of(new Failure(violation, sequence.transcript));
    }
  }

  private void prepareStore() throws IOException, SQLException {
    if (remainingSequenceCount-- == 0) {
      warehouse.replaceStore();
      remainingSequenceCount = SEQUENCES_PER_STORE - 1;
    }
  }

  private Optional<Failure> runOperations(
      Function<WarehouseModel, Iterator<List<String>>> source, Consumer<String> outcomeCounter)
      throws IOException, SQLException {
    prepareStore();
    SequenceRun run = new SequenceRun(warehouse, outcomeCounter);
    try (run) {
      for (Iterator<List<String>> operations = source.apply(run.model); operations.hasNext(); ) {
        for (String line : operations.next()) {
          run.runLine(line);
        }
      }
      run.checkFinalState();
      return Optional.empty();
    } catch (Violation violation) {
      // The state that caused the violation could also fail later sequences.
      remainingSequenceCount = 0;
      return Optional.of(new Failure(violation, run.transcript));
    }
  }

  /** Removes ranges of lines while the script has a violation of the same kind. */
  Failure shrinkFailure(Failure failure) throws IOException, SQLException {
    Failure shortest = failure;
    for (int length : new int[] {16, 8, 6, 5, 4, 3, 2, 1}) {
      for (int end = shortest.lines().size();
          end >= length;
          end = Math.min(end - Math.max(1, length / 4), shortest.lines().size())) {
        List<String> lines = new ArrayList<>(shortest.lines());
        lines.subList(end - length, end).clear();
        shortest =
            runScript(lines)
                .filter(found -> found.violation().kind == failure.violation().kind)
                .orElse(shortest);
      }
    }
    return shortest.lines().size() < failure.lines().size() ? shrinkFailure(shortest) : shortest;
  }

  @Override
  public void close() throws SQLException {
    warehouse.close();
  }
}
