package io.wharf.tests.differential.combination;

import static io.wharf.tests.differential.Outcome.executeRequired;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs one script on an empty warehouse, with one session on each coordinator. */
final class ScriptRun implements AutoCloseable {
  static final int SESSION_COUNT = 2;

  private static final Pattern COMMIT_REFERENCE = Pattern.compile("VERSION #(\\d+)");
  private static final Pattern MARK_REFERENCE = Pattern.compile("(\\w*)@(\\d+)(?:\\.\\.(\\d+))?");

  final Servers servers;

  /** The writes of each committed transaction that had an idempotency key. */
  final Map<String, List<ModelTransaction.Entry>> writesByKey = new HashMap<>();

  private final Map<String, Integer> statementCounts;
  private final Path fileDirectory;
  private final List<Session> sessions = new ArrayList<>();
  private final Map<String, Long> versionsByMark = new HashMap<>();

  /** The version of the last DML commit before a mark, if one followed the previous mark. */
  private final Map<String, Long> commitsByMark = new HashMap<>();

  private ScriptRun(Servers servers, Map<String, Integer> statementCounts)
      throws IOException, SQLException {
    this.servers = servers;
    this.statementCounts = statementCounts;
    fileDirectory = servers.reset();
    for (int index = 0; index < SESSION_COUNT; index++) {
      sessions.add(new Session(this, index));
    }
  }

  /** Stops at the first difference. Adds to {@code statementCounts}, by command and verdict. */
  static Optional<Failure> findFailure(
      Servers servers, List<Step> steps, Map<String, Integer> statementCounts) {
    try (ScriptRun run = new ScriptRun(servers, statementCounts)) {
      for (int index = 0; index < steps.size(); index++) {
        Optional<Difference> difference = Optional.empty();
        switch (steps.get(index)) {
          case Statement statement -> difference = run.execute(statement);
          case Step.Action action -> run.perform(action);
        }
        if (difference.isPresent()) {
          return Optional.of(
              new Failure(List.copyOf(steps.subList(0, index + 1)), difference.get()));
        }
      }
      return Optional.empty();
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  void countStatement(Statement statement, String verdict) {
    if (!statement.sql().isEmpty()) {
      String command =
          statement.isQuery()
              ? "SELECT"
              : statement.sql().contains(" ADD FILES ")
                  ? "ADD FILES"
                  : statement.sql().split(" ", 2)[0];
      statementCounts.merge(command + " " + verdict, 1, Integer::sum);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Session session : sessions) {
      session.close();
    }
  }

  /** Skips a statement whose mark shrinking has removed. */
  private Optional<Difference> execute(Statement statement) {
    Matcher commit = COMMIT_REFERENCE.matcher(statement.sql());
    if (commit.find()) {
      Long version = commitsByMark.get(commit.group(1));
      return version == null
          ? Optional.empty()
          : execute(
              statement.withSql(commit.replaceFirst("VERSION " + version), statement.modelSql()));
    }
    if (!MARK_REFERENCE
        .matcher(statement.sql())
        .results()
        .flatMap(match -> Stream.of(match.group(2), match.group(3)))
        .allMatch(mark -> mark == null || versionsByMark.containsKey(mark))) {
      return Optional.empty();
    }
    Session session = sessions.get(statement.sessionIndex());
    sessions.stream().filter(other -> other != session).forEach(other -> other.yieldTo(statement));
    return session.execute(
        statement.withSql(
            MARK_REFERENCE
                .matcher(statement.sql())
                .replaceAll(this::formatVersion)
                .replace("$FILES", fileDirectory.toString()),
            MARK_REFERENCE.matcher(statement.modelSql()).replaceAll("history.\"$0\"")));
  }

  private String formatVersion(MatchResult reference) {
    String tableName = reference.group(1);
    long version = versionsByMark.get(reference.group(2));
    if (reference.group(3) != null) {
      return "table_changes('%s', %d, %d)"
          .formatted(tableName, version, versionsByMark.get(reference.group(3)));
    }
    return tableName.isEmpty()
        ? String.valueOf(version)
        : tableName + " FOR VERSION AS OF " + version;
  }

  private void perform(Step.Action action) throws IOException, SQLException {
    List<String> arguments = action.arguments();
    switch (action.kind()) {
      case MARK -> markVersion(arguments.getFirst());
      case THRESHOLD ->
          FastPath.valueOf(arguments.getFirst()).setThreshold(Long.parseLong(arguments.getLast()));
      case RESTART -> {
        servers.restartNodes(arguments);
        for (Session session : sessions) {
          session.reconnect();
        }
      }
      case REWRITE ->
          rewriteFile(
              fileDirectory.resolve(arguments.getFirst()),
              String.join(" ", arguments.subList(1, arguments.size())));
    }
  }

  private void markVersion(String mark) throws SQLException {
    if (sessions.stream().noneMatch(Session::isInTransaction)) {
      try (Connection postgres = servers.connectToPostgres()) {
        executeRequired(postgres, "CALL model.mark_version(" + mark + ")");
      }
      versionsByMark.put(mark, sessions.getFirst().fetchVersion());
      Long previous = versionsByMark.get(String.valueOf(Integer.parseInt(mark) - 1));
      long commit = sessions.getFirst().fetchLastCommit();
      if (previous != null && commit > previous) {
        commitsByMark.put(mark, commit);
      }
    }
  }

  private static void rewriteFile(Path file, String options) throws SQLException {
    if (Files.exists(file)) {
      try (Connection duckDb =
              DriverManager.getConnection(
                  "jdbc:duckdb:;threads=1;autoinstall_known_extensions=false");
          java.sql.Statement copy = duckDb.createStatement()) {
        copy.execute(
            "CREATE TABLE content AS FROM '%1$s'; COPY content TO '%1$s' (FORMAT parquet, %2$s)"
                .formatted(file, options));
      }
    }
  }
}
