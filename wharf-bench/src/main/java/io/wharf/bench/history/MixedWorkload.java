package io.wharf.bench.history;

import io.wharf.bench.driver.Client;
import io.wharf.bench.driver.Dialect;
import io.wharf.bench.history.Violation.Promise;
import io.wharf.bench.oracle.HistoryFile;
import io.wharf.bench.oracle.Oracle;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.ParquetGenerator;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.StatementGenerator;
import io.wharf.bench.workload.Table;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The statements of the {@code mixed} scenario at about its rates, checked by its oracle. The loop
 * is closed, so an outage builds no backlog.
 */
final class MixedWorkload implements Workload {
  private static final List<String> TABLE_OPTIONS =
      List.of(
          "partitioning = 'ship_date'",
          "sorted_by = 'shipment_id'",
          "index_columns = 'customer_id'",
          "spanning_index_min_files = 64");
  private static final Pattern SQL_STATE = Pattern.compile("SQLSTATE (\\w+)");
  private static final int MERGE_PAUSE_MILLIS = 20_000;

  private final Dataset dataset;
  private final Path dataDirectory;
  private final StatementGenerator generator;
  private final Client client;

  /** The oracle accepts one MERGE, so it is sent again only after a definite failure. */
  private final ReentrantLock mergeLock = new ReentrantLock();

  MixedWorkload(Dataset dataset, Path dataDirectory) {
    this.dataset = dataset;
    this.dataDirectory = dataDirectory;
    client = new Client(dataset);
    generator = new StatementGenerator(dataset);
  }

  @Override
  public void createTables(RecordingSession session) throws IOException, SQLException {
    Path directory = ParquetGenerator.generate(dataset, dataDirectory);
    try (Statement statement = session.session.getConnection().createStatement()) {
      for (Table table : Table.values()) {
        Dialect.WHARF.loadTable(statement, table, directory.toString(), TABLE_OPTIONS, false);
      }
    }
  }

  @Override
  public List<Actor> getActors() {
    Actor dashboard = createReader(150, generator::drawDashboardQuery);
    return List.of(
        dashboard,
        dashboard,
        dashboard,
        createReader(60_000, () -> generator.drawQuery(Query.Kind.A1)),
        createReader(60_000, () -> generator.drawQuery(Query.Kind.A2)),
        createWriter(2000, generator::drawDelete),
        createWriter(1000, generator::drawUpdate),
        createWriter(60_000, generator::drawRangeUpdate),
        createWriter(2000, generator::drawIngest),
        Actor.of(MERGE_PAUSE_MILLIS, this::runMergeOnce));
  }

  @Override
  public List<Violation> check(RecordingSession session) {
    List<Violation> violations = new ArrayList<>();
    int unknownWriteCount = client.getUnknownWriteCount();
    client.resolveUnknownWrites(session.session);
    for (Query query : Oracle.getFinalQueries(dataset, client.history)) {
      if (!client.read(session.session, query)) {
        violations.add(new Violation(Promise.P1, "the final " + query + " failed"));
      }
    }
    Oracle.Verdict verdict = Oracle.check(dataset, client.history);
    System.out.printf(
        "mixed: %d answers, %d wrong, %d failed statements, %d writes resolved by key%n",
        verdict.checkedCount(),
        verdict.wrongCount(),
        client.getFailures().size(),
        unknownWriteCount);
    verdict
        .descriptions()
        .forEach(description -> violations.add(new Violation(Promise.MIXED_ANSWERS, description)));
    for (String failure : client.getFailures()) {
      Matcher sqlState = SQL_STATE.matcher(failure);
      if (!sqlState.find() || !CallChecker.isExpectedFailure(sqlState.group(1))) {
        violations.add(new Violation(Promise.CLEAN_FAILURES, failure));
      }
    }
    return violations;
  }

  HistoryFile getRecord() {
    return new HistoryFile(dataset, client.history);
  }

  private Actor createReader(int pauseMillis, Supplier<Query> queries) {
    return Actor.of(pauseMillis, session -> client.read(session.session, queries.get()));
  }

  private Actor createWriter(int pauseMillis, Supplier<Write> writes) {
    return Actor.of(pauseMillis, session -> client.write(session.session, writes.get()));
  }

  private void runMergeOnce(RecordingSession session) {
    mergeLock.lock();
    try {
      Write merge = new Write.Merge(Dataset.Corrections.RECENT);
      if (!client.mayHaveCommitted(merge)) {
        client.write(session.session, merge);
      }
    } finally {
      mergeLock.unlock();
    }
  }
}
