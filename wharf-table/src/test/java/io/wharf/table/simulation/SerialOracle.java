package io.wharf.table.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.StatementSummary;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Executes each logged transaction again, alone and on lists of rows, at the moment its entry is
 * written. The transaction must have read the same rows, and the stored tables must equal the
 * lists.
 */
final class SerialOracle {
  static final List<Long> TABLE_IDS = List.of(1L, 2L);

  /**
   * A statement: it read {@code observed} through {@code filter}, and replaced {@code removed} by
   * {@code added}. The filter is null for an insert, and {@code removed} is null for a TRUNCATE.
   */
  record Step(
      long tableId, Filter filter, List<Row> observed, List<Row> removed, List<Row> added) {}

  private record LoggedStep(long sequence, Step step) {}

  private final CommitLog log;
  private final FakeEngine engine;
  private final Map<UUID, List<Step>> transactions = new HashMap<>();
  private final Map<UUID, CommitOutcome> loggedOutcomes = new HashMap<>();
  private final Map<UUID, CommitOutcome> reportedOutcomes = new HashMap<>();
  private final Map<IdempotencyKey, CommitOutcome> outcomesByKey = new HashMap<>();
  private final List<Map<Long, List<Row>>> tablesBySequence = new ArrayList<>();
  private final List<LoggedStep> loggedSteps = new ArrayList<>();
  private long acknowledgedSequence;

  /** {@code environment} must have no faults, and an empty store. */
  SerialOracle(Environment environment) throws IOException {
    log = CommitLog.open(environment, 0);
    engine = new FakeEngine(environment, 0);
    tablesBySequence.add(Map.of());
    log.addListener(this::checkEntry);
  }

  Snapshot getLatest() {
    return log.getLatest();
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  void registerTransaction(UUID id, List<Step> steps) {
    transactions.put(id, steps);
  }

  void handleSlotFilled(String name) throws IOException {
    long sequence = Long.parseLong(name.substring(name.lastIndexOf('/') + 1));
    assertThat(sequence)
        .as("the slot that was filled")
        .isEqualTo(log.getLatest().getSequence() + 1);
    log.readToTail();
  }

  void checkRows(long sequence, long tableId, List<Row> rows) {
    List<Row> expected = tablesBySequence.get((int) sequence).getOrDefault(tableId, List.of());
    if (!rows.equals(expected)) {
      throw new AssertionError(
          "table %d at sequence %d has %s, expected %s"
              .formatted(tableId, sequence, rows, expected));
    }
  }

  /** Checks an outcome that a client learned. */
  void checkOutcome(StatementSummary summary, CommitOutcome outcome) {
    if (outcome instanceof CommitOutcome.Committed committed) {
      if (summary.idempotencyKey() == null) {
        assertThat(outcome).isEqualTo(loggedOutcomes.get(summary.id()));
      } else {
        assertThat(outcomesByKey.get(summary.idempotencyKey())).isEqualTo(committed);
      }
      acknowledgedSequence = Math.max(acknowledgedSequence, committed.sequence());
    } else if (outcome instanceof CommitOutcome.Aborted) {
      assertThat(loggedOutcomes.get(summary.id()) instanceof CommitOutcome.Committed)
          .as("a refused statement had committed")
          .isFalse();
    }
    reportedOutcomes.put(summary.id(), outcome);
  }

  /** A conflict is genuine only if a later commit changed a row that {@code steps} read. */
  void checkConflict(long snapshotSequence, List<Step> steps, String message) {
    for (LoggedStep logged : loggedSteps) {
      Step other = logged.step();
      for (Step step : steps) {
        if (logged.sequence() > snapshotSequence
            && step.tableId() == other.tableId()
            && step.filter() != null
            && (other.removed() == null
                || Stream.concat(other.removed().stream(), other.added().stream())
                    .anyMatch(step.filter()::matches))) {
          return;
        }
      }
    }
    throw new AssertionError("false conflict for " + steps + ": " + message);
  }

  private void checkEntry(AppliedEntry entry) {
    long sequence = entry.snapshot().getSequence();
    Map<Long, List<Row>> tables = new HashMap<>(tablesBySequence.getLast());
    for (CommitRecord commit : entry.commits()) {
      UUID id = commit.summary().id();
      assertThat(loggedOutcomes.put(id, commit.getOutcome())).as("an earlier outcome").isNull();
      if (commit.refusal() == null) {
        assertThat(reportedOutcomes.get(id) instanceof CommitOutcome.Aborted)
            .as("a statement committed after its refusal")
            .isFalse();
        if (commit.summary().idempotencyKey() != null) {
          assertThat(outcomesByKey.put(commit.summary().idempotencyKey(), commit.getOutcome()))
              .as("an earlier commit with the same idempotency key")
              .isNull();
        }
        for (Step step : transactions.getOrDefault(id, List.of())) {
          tables.put(step.tableId(), execute(step, tables.getOrDefault(step.tableId(), List.of())));
          loggedSteps.add(new LoggedStep(sequence, step));
        }
      }
    }
    tablesBySequence.add(tables);
    for (long tableId : TABLE_IDS) {
      checkRows(sequence, tableId, engine.readTable(entry.snapshot(), tableId));
    }
  }

  private static List<Row> execute(Step step, List<Row> before) {
    if (step.removed() == null) {
      return List.of();
    }
    if (step.filter() != null) {
      assertThat(step.observed().stream().sorted(Row.ORDER).toList())
          .as("rows read through %s", step.filter())
          .isEqualTo(before.stream().filter(step.filter()::matches).toList());
    }
    List<Row> after = new ArrayList<>(before);
    step.removed().forEach(after::remove);
    after.addAll(step.added());
    after.sort(Row.ORDER);
    return after;
  }
}
