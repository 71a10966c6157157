package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Moves amounts between accounts, and the accounts between partitions. Every snapshot must have
 * each account once, the initial total, and no negative balance.
 */
final class TransferWorkload implements Workload {
  private static final int ACCOUNT_COUNT = 12;
  private static final int INITIAL_BALANCE = 100;
  private static final String AUDIT =
      "SELECT count(*), sum(id), sum(balance), count(*) FILTER (WHERE balance < 0) FROM history_accounts";
  private static final List<String> EXPECTED_AUDIT =
      IntStream.of(
              ACCOUNT_COUNT,
              ACCOUNT_COUNT * (ACCOUNT_COUNT - 1) / 2,
              ACCOUNT_COUNT * INITIAL_BALANCE,
              0)
          .mapToObj(Integer::toString)
          .toList();

  private final Recorder recorder;

  TransferWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable(
        "history_accounts",
        "WITH (partitioning = 'branch') AS SELECT id, id %% 3 AS branch, %d AS balance FROM generate_series(0, %d) ids (id)"
            .formatted(INITIAL_BALANCE, ACCOUNT_COUNT - 1));
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(200, TransferWorkload::runTransfer),
        Actor.of(
            100,
            session ->
                session.call(
                    "audit",
                    Category.FRESH_READ,
                    () -> recorder.violations.addAll(check(session)))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    return checkAudit(session.query(AUDIT).getFirst());
  }

  static List<Violation> checkAudit(List<String> row) {
    return row.equals(EXPECTED_AUDIT)
        ? List.of()
        : List.of(
            new Violation(Promise.P4, AUDIT + " returned " + row + ", expected " + EXPECTED_AUDIT));
  }

  /** The client computes the new balance, so a lost update changes the total. */
  private static void runTransfer(RecordingSession session) {
    int[] ids = ThreadLocalRandom.current().ints(0, ACCOUNT_COUNT).distinct().limit(2).toArray();
    session.call(
        "transfer",
        Category.OTHER,
        () -> {
          IntStream.of(ids).forEach(id -> session.declareRow("history_accounts", id, true));
          session.begin("REPEATABLE READ");
          int balance =
              Integer.parseInt(
                  session.queryValue(
                      "SELECT sum(balance) FROM history_accounts WHERE id = " + ids[0]));
          int amount = ThreadLocalRandom.current().nextInt(Math.max(balance, 0) + 1);
          session.execute(
              "UPDATE history_accounts SET balance = %d, branch = (branch + 1) %% 3 WHERE id = %d"
                  .formatted(balance - amount, ids[0]));
          session.execute(
              "UPDATE history_accounts SET balance = balance + %d WHERE id = %d"
                  .formatted(amount, ids[1]));
          session.commit("COMMIT");
        });
  }
}
