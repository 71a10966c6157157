package io.wharf.bench.overload;

import static io.wharf.bench.overload.OverloadSchema.NAME;

import io.wharf.bench.driver.Session;
import io.wharf.bench.overload.LargeStatementGenerator.LargeStatement;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;

/**
 * Sessions of large statements. Run the load to protect between {@link #start} and {@link #finish}.
 */
public final class OverloadRun {
  /** Lack of resources, a program limit, cancellation, a conflict, or a lock timeout. */
  private static final Pattern CLEAR_SQL_STATES = Pattern.compile("53...|54...|57014|40001|55P03");

  private static final String LIVE_NODES =
      "SELECT address || ', started at ' || started_at::text FROM system.nodes WHERE reachable";

  private static final String SESSION_VIEWS =
      "SELECT name FROM system.materialized_views WHERE schema_name = '%s' AND name LIKE 'summary%%'"
          .formatted(NAME);

  /**
   * The CPU check finds work that is not listed as a task. It tolerates sampling delay and
   * compilation.
   */
  private static final List<IdleCheck> IDLE_CHECKS =
      List.of(
          new IdleCheck(
              "statements_idle_after_cancel_ms", "task_count > system_task_count", Duration.ZERO),
          new IdleCheck("idle_after_cancel_ms", "task_count > 0", Duration.ZERO),
          new IdleCheck("cpu_idle_after_cancel_ms", "busy_cores > 0.5", Duration.ofSeconds(5)));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAINTENANCE_TIMEOUT = Duration.ofMinutes(5);

  /** Longer than the sampling interval of {@code system.nodes}, which is one second. */
  private static final Duration MAINTENANCE_QUIET_PERIOD = Duration.ofSeconds(3);

  /** The tables to which the run commits writes. */
  private static final List<String> WRITTEN_TABLES = List.of("shipments", NAME + ".documents");

  private static final int MAX_DESCRIPTIONS_PER_SQL_STATE = 10;
  private static final int MAX_ALTER_ATTEMPT_COUNT = 100;
  private static final int MAX_QUOTED_LENGTH = 300;

  private final Session adminSession;
  private final List<String> userUrls;
  private final OverloadFiles files;
  private final String password = UUID.randomUUID().toString();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Map<LargeStatementSession, Future<?>> tasksBySession = new LinkedHashMap<>();
  private final Map<String, Long> countsByOutcome = new ConcurrentSkipListMap<>();
  private final Queue<String> unclearErrors = new ConcurrentLinkedQueue<>();
  private final Set<String> initialNodes = new HashSet<>();

  /** The broken promises, and the count of each outcome. */
  public record Result(List<String> violations, Map<String, Object> metrics) {}

  private record IdleCheck(String metricName, String busyCondition, Duration tolerance) {}

  /**
   * {@code adminSession} must be a superuser's, and all nodes must share {@code parentDirectory}.
   */
  public OverloadRun(Session adminSession, List<String> urls, Path parentDirectory) {
    files =
        new OverloadFiles(parentDirectory.toAbsolutePath().resolve(NAME + "-" + UUID.randomUUID()));
    this.adminSession = adminSession;
    String parameters = "user=%1$s&currentSchema=%1$s&password=%2$s".formatted(NAME, password);
    userUrls =
        urls.stream().map(url -> url + (url.contains("?") ? "&" : "?") + parameters).toList();
  }

  /**
   * Replaces the user and its tables, the largest with {@code rowCount} rows, and starts the
   * sessions.
   */
  public void start(long seed, int sessionCount, int rowCount, List<LargeStatementKind> kinds)
      throws SQLException {
    dropUser();
    executeStatements(
        adminSession.getConnection(),
        OverloadSchema.listCreateUserStatements(password, files.directory()));
    try (Connection connection = DriverManager.getConnection(userUrls.getFirst())) {
      executeStatements(
          connection, OverloadSchema.listSetupStatements(rowCount, files.getInputDirectory()));
    }
    initialNodes.addAll(queryStrings(LIVE_NODES));
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < sessionCount; index++) {
      SplittableRandom sessionRandom = random.split();
      LargeStatementSession session =
          new LargeStatementSession(
              userUrls.get(index % userUrls.size()),
              sessionRandom,
              new LargeStatementGenerator(sessionRandom, kinds, rowCount, index),
              files,
              stopSignal);
      FutureTask<Boolean> task =
          new FutureTask<>(
              () -> {
                session.runStatements(this::recordOutcome);
                return true;
              });
      tasksBySession.put(session, task);
      Thread.ofPlatform().daemon().start(task);
    }
  }

  /** Cancels all statements, and checks that the workers are idle within {@code idleTimeout}. */
  public Result finish(Duration idleTimeout) throws InterruptedException {
    List<String> violations = new ArrayList<>();
    Map<String, Object> metrics = new LinkedHashMap<>();
    try {
      stopCompaction();
    } catch (SQLException error) {
      violations.add("compaction was not stopped before the last cancellation: " + error);
    }
    stopSignal.countDown();
    long cancelNanos = System.nanoTime();
    long deadlineNanos = cancelNanos + STOP_TIMEOUT.plus(idleTimeout).toNanos();
    violations.addAll(stopSessions(deadlineNanos));
    try {
      for (IdleCheck check : IDLE_CHECKS) {
        Set<String> busyWorkers = waitForIdleWorkers(check.busyCondition(), deadlineNanos);
        long idleMillis = Duration.ofNanos(System.nanoTime() - cancelNanos).toMillis();
        metrics.put(check.metricName(), idleMillis);
        if (idleMillis > idleTimeout.plus(check.tolerance()).toMillis()) {
          violations.add(
              "%s is %d; workers that still have %s: %s"
                  .formatted(check.metricName(), idleMillis, check.busyCondition(), busyWorkers));
        }
      }
      Set<String> liveNodes = queryStrings(LIVE_NODES);
      initialNodes.stream()
          .filter(node -> !liveNodes.contains(node))
          .forEach(
              node -> violations.addFirst("node %s, exited or is unreachable".formatted(node)));
      setAutoCompaction(true);
      dropUser();
    } catch (SQLException error) {
      violations.addFirst("the final check of the nodes failed: " + error);
    }
    OverloadFiles.deleteTree(files.directory().toFile());
    violations.addAll(unclearErrors);
    metrics.putAll(countsByOutcome);
    metrics.put("overload_violations", (long) violations.size());
    return new Result(violations, metrics);
  }

  /**
   * The compaction of acknowledged writes and the filling of views rightly outlast a cancellation.
   * They therefore end first, while the sessions still run, so that the idle checks can count every
   * task.
   */
  private void stopCompaction() throws SQLException, InterruptedException {
    setAutoCompaction(false);
    tasksBySession.keySet().forEach(LargeStatementSession::stopCreatingViews);
    long startNanos = System.nanoTime();
    long busyNanos = startNanos;
    while (System.nanoTime() - busyNanos < MAINTENANCE_QUIET_PERIOD.toNanos()
        && System.nanoTime() - startNanos < MAINTENANCE_TIMEOUT.toNanos()) {
      dropSessionViews();
      Thread.sleep(POLL_INTERVAL);
      if (!queryStrings("SELECT address FROM system.nodes WHERE system_task_count > 0").isEmpty()) {
        busyNanos = System.nanoTime();
      }
    }
  }

  private void setAutoCompaction(boolean isEnabled) throws SQLException {
    for (String table : WRITTEN_TABLES) {
      executeWithRetries("ALTER TABLE %s SET (auto_compaction = %b)".formatted(table, isEnabled));
    }
  }

  private void dropSessionViews() throws SQLException {
    for (String name : queryStrings(SESSION_VIEWS)) {
      executeWithRetries("DROP MATERIALIZED VIEW IF EXISTS %s.%s".formatted(NAME, name));
    }
  }

  private void executeWithRetries(String sql) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        executeStatements(adminSession.getConnection(), List.of(sql));
        return;
      } catch (SQLException error) {
        if (!"40001".equals(error.getSQLState()) || attemptCount == MAX_ALTER_ATTEMPT_COUNT) {
          throw error;
        }
      }
    }
  }

  /** Cancels repeatedly, because a request that overtakes its statement has no effect. */
  private List<String> stopSessions(long deadlineNanos) throws InterruptedException {
    while (!tasksBySession.values().stream().allMatch(Future::isDone)
        && System.nanoTime() < deadlineNanos) {
      tasksBySession
          .keySet()
          .forEach(session -> Thread.startVirtualThread(session::cancelStatement));
      Thread.sleep(POLL_INTERVAL);
    }
    List<String> violations = new ArrayList<>();
    tasksBySession.forEach(
        (session, task) -> {
          if (!task.isDone()) {
            violations.add(
                "a canceled statement did not end: "
                    + session.getLastStatement().map(OverloadRun::quoteSql).orElse("the login"));
          } else if (task.state() == Future.State.FAILED) {
            violations.add("a session threw " + task.exceptionNow());
          }
        });
    return violations;
  }

  /** Returns the workers that were never seen idle. Maintenance may occupy the others again. */
  private Set<String> waitForIdleWorkers(String busyCondition, long deadlineNanos)
      throws SQLException, InterruptedException {
    String sql =
        "SELECT address FROM system.nodes WHERE role = 'worker' AND (NOT reachable OR %s)"
            .formatted(busyCondition);
    Set<String> busyWorkers = queryStrings(sql);
    while (!busyWorkers.isEmpty() && System.nanoTime() < deadlineNanos) {
      Thread.sleep(POLL_INTERVAL);
      busyWorkers.retainAll(queryStrings(sql));
    }
    return busyWorkers;
  }

  private void recordOutcome(LargeStatement statement, Optional<SQLException> error) {
    countsByOutcome.merge("large_statements", 1L, Long::sum);
    if (error.isEmpty()) {
      countsByOutcome.merge(
          "completed_" + statement.kind().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
      return;
    }
    String sqlState = String.valueOf(error.get().getSQLState());
    long errorCount = countsByOutcome.merge("large_statements_" + sqlState, 1L, Long::sum);
    if (!CLEAR_SQL_STATES.matcher(sqlState).matches()
        && errorCount <= MAX_DESCRIPTIONS_PER_SQL_STATE) {
      String description =
          "%s failed with SQLSTATE %s: %s"
              .formatted(quoteSql(statement), sqlState, error.get().getMessage());
      System.out.println(description);
      unclearErrors.add(description);
    }
  }

  private void dropUser() throws SQLException {
    boolean userExists = queryStrings("SELECT rolname FROM pg_roles").contains(NAME);
    executeStatements(
        adminSession.getConnection(), OverloadSchema.listDropUserStatements(userExists));
  }

  private Set<String> queryStrings(String sql) throws SQLException {
    try (Statement statement = adminSession.getConnection().createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      Set<String> values = new HashSet<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  private static void executeStatements(Connection connection, List<String> statements)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  private static String quoteSql(LargeStatement statement) {
    String sql = statement.sql();
    return sql.length() <= MAX_QUOTED_LENGTH
        ? sql
        : "%s... (%d characters)".formatted(sql.substring(0, MAX_QUOTED_LENGTH), sql.length());
  }
}
