package io.wharf.table.commit;

import static io.wharf.table.testing.TestNode.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Environment;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.ScanRead;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.Row;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE whose predicate is slow validates beside inserts that statistics do not exclude. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowPredicateTest {
  private final CompletableFuture<Boolean> blockedEvaluation = new CompletableFuture<>();
  private TestNode node;
  private CommitLog log;
  private Submission delete;

  @BeforeEach
  void prepareDelete() throws IOException {
    node = TestNode.create(100);
    delete = new Submission(node.prepareDelete(Filter.ofId(7)), false, null);
    log =
        CommitLog.open(
            Environment.createSteady(
                node.store, new Random(2), node.clockMillis::get, Thread::startVirtualThread),
            CommitLog.DEFAULT_HISTORY_BYTES);
  }

  @AfterEach
  void endEvaluations() {
    blockedEvaluation.complete(false);
  }

  @Test
  void committerNeverWaitsForPredicateWithoutTimeout() throws IOException {
    Committer committer =
        new Committer(new Validator(log, (_, _) -> blockedEvaluation.join(), _ -> {}), "node");
    insertOtherRows();

    while (delete.getOutcome() == null) {
      committer.commit(List.of(delete));
    }

    assertRefused(delete.getOutcome(), SqlState.SERIALIZATION_FAILURE);
    assertThat(log.getLatest().findTable(TestNode.TABLE_ID).getLiveRowCount()).isEqualTo(102);
  }

  @Test
  void checksStoredFilesOfEarlierCommitsBeforeTheCriticalSection() throws IOException {
    AtomicLong evaluationCount = new AtomicLong();
    Validator validator =
        new Validator(log, (_, _) -> evaluationCount.incrementAndGet() < 0, _ -> {});
    insertOtherRows();

    validator.prepare(delete);
    assertThat(evaluationCount).hasValue(1);
    new Committer(validator, "node").commit(List.of(delete));

    assertThat(delete.getOutcome()).isInstanceOf(CommitOutcome.Committed.class);
    assertThat(evaluationCount).hasValue(1);
  }

  @Test
  void cancellationEndsWaitForPredicate() throws IOException {
    CommitOutcome.Aborted cause =
        CommitOutcome.Aborted.from(new WharfException(SqlState.QUERY_CANCELED, "canceled"));
    PredicateEvaluator evaluator =
        (_, _) -> {
          delete.cancel(cause);
          return blockedEvaluation.join();
        };
    insertOtherRows();
    delete.deferred = true;

    new Validator(log, evaluator, _ -> {}).prepare(delete);

    assertRefused(delete.getOutcome(), SqlState.QUERY_CANCELED);
  }

  @Test
  void refusesStatementWhoseEvaluationsKeepGrowing() throws IOException {
    AtomicLong durationMillis = new AtomicLong(5000);
    PredicateEvaluator evaluator =
        (_, _) -> {
          node.clockMillis.addAndGet(durationMillis.addAndGet(500));
          return false;
        };
    Validator validator = new Validator(log, evaluator, _ -> {});
    delete.deferred = true;

    for (int round = 0; round < 10 && delete.getOutcome() == null; round++) {
      insertOtherRows();
      validator.prepare(delete);
    }

    assertRefused(delete.getOutcome(), SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"5 50 500, 26", "5 9 8 12 11 16 15, 26", "30 3000, 151"})
  void slowEvaluationsAfterTheFirstShareOneTimeout(String roundSeconds, long expectedSeconds)
      throws IOException {
    long startMillis = node.clockMillis.get();

    prepareInRounds(roundSeconds);

    assertThat(delete.getOutcome())
        .isInstanceOfSatisfying(
            CommitOutcome.Aborted.class,
            refusal -> assertThat(SlowValidation.isRefusal(refusal.toException())).isTrue());
    assertThat(node.clockMillis.get() - startMillis).isEqualTo(1000 * expectedSeconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"300 200 130 90 60 40 1", "1 300 1", "3 20 1 1 1 1"})
  void evaluationsThatCatchUpAreNotRefused(String roundSeconds) throws IOException {
    Validator validator = prepareInRounds(roundSeconds);
    new Committer(validator, "node").commit(List.of(delete));

    assertThat(delete.getOutcome()).isInstanceOf(CommitOutcome.Committed.class);
  }

  /** Each round's evaluation advances the simulated clock by its number in {@code roundSeconds}. */
  private Validator prepareInRounds(String roundSeconds) throws IOException {
    Deque<String> durations = new ConcurrentLinkedDeque<>(List.of(roundSeconds.split(" ", -1)));
    PredicateEvaluator evaluator =
        new PredicateEvaluator() {
          @Override
          public boolean matchesAnyRow(ScanRead read, List<FileVersion> files) {
            return matchesAnyRow(read, files, () -> {});
          }

          @Override
          public boolean matchesAnyRow(
              ScanRead read, List<FileVersion> files, Runnable cancellationCheck) {
            for (int seconds = Integer.parseInt(durations.remove()); seconds > 0; seconds--) {
              node.clockMillis.addAndGet(1000);
              cancellationCheck.run();
            }
            return false;
          }
        };
    CommitLog serialLog = node.startPeer().log;
    Validator validator = new Validator(serialLog, evaluator, _ -> {});
    delete.deferred = true;
    while (!durations.isEmpty() && delete.getOutcome() == null) {
      insertOtherRows();
      serialLog.readToTail();
      validator.prepare(delete);
    }
    return validator;
  }

  private void insertOtherRows() throws IOException {
    node.commitOrThrow(node.prepareInsert(List.of(new Row(6, 0), new Row(8, 0))));
    log.readToTail();
  }
}
