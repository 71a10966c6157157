package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.Violation.Promise;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Transactions that upsert a few shared counters, and record the added amount in a receipt. In the
 * middle of each, a concurrent writer commits an upsert of the same counter, so the coordinator
 * must run the transaction again or refuse it. The next message that takes a snapshot is a Parse
 * inside a batch.
 *
 * <p>In every snapshot, each counter equals the sum of its receipts, and each acknowledged
 * transaction has one receipt.
 */
final class ContentionWorkload implements Workload {
  private static final int COUNTER_COUNT = 3;
  private static final int TRANSACTION_AMOUNT = 1 + ReparsedBatch.EXECUTION_COUNT;
  private static final String CONFLICT = "40001";
  private static final String INCREMENT =
      "INSERT INTO history_shared_counters AS t VALUES (%s, 1) ON CONFLICT (counter) DO UPDATE SET total = t.total + 1";
  private static final String RECEIPT = "INSERT INTO history_shared_receipts VALUES (%d, %d, %d)";
  private static final String UPDATE_OWNER =
      "UPDATE history_shared_claims SET owner = %d WHERE claim = 0";

  /** What a transaction writes besides its counter. */
  private enum Scenario {
    /** Nothing but its receipt, so its second run succeeds. */
    UPSERTS_ONLY(Mechanism.SECOND_RUN, false),
    /** A key that the concurrent writer inserts too, so a row count of its second run differs. */
    INSERT_IF_ABSENT(Mechanism.FAILED_SECOND_RUN, true),
    /** A row that the concurrent writer updates too. */
    UPDATE_ROW(Mechanism.UPDATE_CONFLICT_BESIDE_UPSERT, true),
    /** Its receipt comes from a file, which is then overwritten. */
    RECEIPT_FROM_FILE(Mechanism.CONFLICT_AFTER_FILE_INPUT, false);

    final Mechanism mechanism;

    /** Whether the transaction and the concurrent writer must not both commit. */
    final boolean isExclusive;

    Scenario(Mechanism mechanism, boolean isExclusive) {
      this.mechanism = mechanism;
      this.isExclusive = isExclusive;
    }
  }

  /** The concurrent writer's receipt has the negated {@code id}. */
  private record Step(long id, Scenario scenario, int counter) {}

  private final Recorder recorder;
  private final Path dataDirectory;
  private final Function<Path, String> filePublisher;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Outcome> outcomesById = new ConcurrentHashMap<>();

  ContentionWorkload(Recorder recorder, Path dataDirectory, Function<Path, String> filePublisher) {
    this.filePublisher = filePublisher;
    this.recorder = recorder;
    this.dataDirectory = dataDirectory;
  }

  @Override
  public void createTables(RecordingSession session) throws IOException, SQLException {
    Files.createDirectories(dataDirectory);
    session.replaceTable("history_shared_counters", "(counter bigint PRIMARY KEY, total bigint)");
    session.replaceTable("history_shared_receipts", "(id bigint, counter bigint, amount bigint)");
    session.replaceTable("history_shared_claims", "(claim bigint PRIMARY KEY, owner bigint)");
    session.execute("INSERT INTO history_shared_claims VALUES (0, 0)");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(500, this::runStep),
        Actor.of(
            2000,
            session ->
                session.call(
                    "counter audit",
                    Category.OTHER,
                    () -> recorder.violations.addAll(check(session)))));
  }

  /** The transaction has a new connection, since one that has had a conflict reserves its rows. */
  private void runStep(RecordingSession concurrentWriter) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long id = lastId.incrementAndGet();
    Scenario scenario = Scenario.values()[(int) (id % Scenario.values().length)];
    Step step = new Step(id, scenario, random.nextInt(COUNTER_COUNT));
    Call call;
    try (RecordingSession session =
        new RecordingSession(recorder, random.nextInt(recorder.getCoordinatorCount()), Map.of())) {
      call =
          session.call(
              "contended transaction",
              Category.OTHER,
              () -> runTransaction(step, session, concurrentWriter));
    }
    outcomesById.put(id, call.outcome());
    if (outcomesById.get(-id) != Outcome.SUCCEEDED) {
      return;
    }
    recorder.recordUseIf(
        scenario.mechanism,
        scenario == Scenario.UPSERTS_ONLY ? call.hasSucceeded() : call.sqlState().equals(CONFLICT));
    if (scenario.isExclusive && call.hasSucceeded()) {
      recorder.violations.add(
          new Violation(Promise.P4, "both writers of one row have committed in " + step));
    }
  }

  private void runTransaction(
      Step step, RecordingSession session, RecordingSession concurrentWriter) throws SQLException {
    ReparsedBatch batch =
        new ReparsedBatch(session.session.getConnection(), INCREMENT.formatted("?"));
    session.begin("READ COMMITTED");
    List<String> concurrentWrites = new ArrayList<>();
    if (step.scenario() == Scenario.INSERT_IF_ABSENT) {
      // A single execution would reserve its key.
      int[] _ =
          session.executeBatch(
              "INSERT INTO history_shared_claims VALUES (?, 0) ON CONFLICT DO NOTHING",
              List.of(List.of(step.id()), List.of(-step.id())));
      concurrentWrites.add("INSERT INTO history_shared_claims VALUES (%d, 0)".formatted(step.id()));
    } else if (step.scenario() == Scenario.UPDATE_ROW) {
      session.execute(UPDATE_OWNER.formatted(step.id()));
      concurrentWrites.add(UPDATE_OWNER.formatted(-step.id()));
    }
    session.execute(INCREMENT.formatted(step.counter()));
    insertReceipt(step, session);

    concurrentWrites.add(INCREMENT.formatted(step.counter()));
    concurrentWrites.add(RECEIPT.formatted(-step.id(), step.counter(), 1));
    Call concurrentCall =
        concurrentWriter.call(
            "contending write",
            Category.OTHER,
            () -> concurrentWriter.commit(String.join(";", concurrentWrites)));
    outcomesById.put(-step.id(), concurrentCall.outcome());

    batch.executeBoth(step.counter());
    session.commit("COMMIT");
  }

  /** Each thread has one file, which holds no transaction's receipt between its loads. */
  private void insertReceipt(Step step, RecordingSession session) throws SQLException {
    if (step.scenario() != Scenario.RECEIPT_FROM_FILE) {
      session.execute(RECEIPT.formatted(step.id(), step.counter(), TRANSACTION_AMOUNT));
      return;
    }
    Path file =
        dataDirectory
            .toAbsolutePath()
            .resolve("receipt-%d.csv".formatted(Thread.currentThread().threadId()));
    String content = "id,counter,amount\n%d,%d,%d\n";
    try {
      Files.writeString(file, content.formatted(step.id(), step.counter(), TRANSACTION_AMOUNT));
      session.execute(
          "INSERT INTO history_shared_receipts SELECT * FROM read_csv('%s')"
              .formatted(filePublisher.apply(file).replace("'", "''")));
      Files.writeString(file, content.formatted(0, step.counter(), TRANSACTION_AMOUNT));
      String _ = filePublisher.apply(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<Violation> violations = new ArrayList<>();
    for (List<String> row :
        session.query(
            """
            SELECT counter, sum(total) FROM (
              SELECT counter, total FROM history_shared_counters UNION ALL SELECT counter, -amount FROM history_shared_receipts) amounts
            GROUP BY counter HAVING sum(total) <> 0\
            """)) {
      violations.add(
          new Violation(
              Promise.P2,
              "counter %s differs from its receipts by %s"
                  .formatted(row.getFirst(), row.getLast())));
    }
    Map<Long, Outcome> earlierOutcomes = Map.copyOf(outcomesById);
    violations.addAll(
        checkReceipts(session.query("SELECT id FROM history_shared_receipts"), earlierOutcomes));
    return violations;
  }

  /** {@code earlierOutcomes} were known before the query of the receipts' ids was sent. */
  static List<Violation> checkReceipts(
      List<List<String>> rows, Map<Long, Outcome> earlierOutcomes) {
    List<Violation> violations = new ArrayList<>();
    Map<Long, Long> receiptCountsById =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> Long.parseLong(row.getFirst()), Collectors.counting()));
    earlierOutcomes.forEach(
        (id, outcome) -> {
          long receiptCount = receiptCountsById.getOrDefault(id, 0L);
          boolean isMissing = outcome == Outcome.SUCCEEDED && receiptCount == 0;
          if (isMissing || receiptCount > (outcome == Outcome.FAILED ? 0 : 1)) {
            violations.add(
                new Violation(
                    isMissing ? Promise.P1 : Promise.P2,
                    "transaction %d has the outcome %s, and %d receipts"
                        .formatted(id, outcome, receiptCount)));
          }
        });
    return violations;
  }
}
