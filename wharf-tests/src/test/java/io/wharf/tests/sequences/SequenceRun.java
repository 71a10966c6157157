package io.wharf.tests.sequences;

import io.wharf.tests.sequences.Command.Kind;
import io.wharf.tests.sequences.WarehouseModel.FileModel;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs the lines of one script, and reads the changed tables after each commit. */
final class SequenceRun implements AutoCloseable {
  static final String SUCCESS = "succeeded";

  /** Missing or duplicate objects, conflicts, and the refusals that the manual describes. */
  private static final Set<String> REFUSAL_STATES =
      Set.of("42P01", "42P07", "58P01", "40001", "55000", "72000", "23514");

  /** These act outside the transaction, so a transaction block skips them. */
  private static final Set<Kind> NONTRANSACTIONAL_KINDS =
      Set.of(
          Kind.BEGIN,
          Kind.COPY_TO,
          Kind.TIME_TRAVEL,
          Kind.OPTIMIZE,
          Kind.VACUUM,
          Kind.WRITE_FILE,
          Kind.COPY_FILE,
          Kind.MOVE_FILE,
          Kind.DOCUMENTED_REBUILD,
          Kind.DBT_RUN,
          Kind.RESTART);

  /** From docs/rebuilding-tables.md. The '#' is the table's name. */
  private static final String DOCUMENTED_REBUILD =
      """
      CREATE TABLE rebuilt (LIKE # INCLUDING ALL) WITH (auto_compaction = false)
      INSERT INTO rebuilt SELECT * FROM #
      BEGIN
      ERASE FROM rebuilt LIKE #
      DROP TABLE #
      ALTER TABLE rebuilt RENAME TO #
      COMMIT
      """;

  /** The statements of dbt's table materialization, which sets no erase key. */
  private static final String DBT_RUN =
      """
      BEGIN
      CREATE TABLE #__dbt_tmp WITH (auto_compaction = false) AS SELECT * FROM <source>
      ALTER TABLE # RENAME TO #__dbt_backup
      ALTER TABLE #__dbt_tmp RENAME TO #
      COMMIT
      DROP TABLE #__dbt_backup
      """;

  final WarehouseModel model = new WarehouseModel();

  /** The lines so far. A comment follows each one that Wharf refused. */
  final List<String> transcript = new ArrayList<>();

  private final Warehouse warehouse;
  private final InputFiles files;
  private final Consumer<String> outcomeCounter;
  private final List<Command> uncommittedWrites = new ArrayList<>();
  private boolean isInTransaction;
  private boolean isAborted;
  private boolean hasConcurrentCommit;
  private boolean requiresSuccess;

  /** The size of {@link #uncommittedWrites} at the last savepoint, or -1. */
  private int savepointIndex = -1;

  SequenceRun(Warehouse warehouse, Consumer<String> outcomeCounter)
      throws IOException, SQLException {
    this.warehouse = warehouse;
    this.outcomeCounter = outcomeCounter;
    files = new InputFiles(warehouse.startSequence());
  }

  void runLine(String line) throws IOException, SQLException {
    String text = line.replaceFirst(" *--.*", "");
    if (text.isEmpty()) {
      return;
    }
    transcript.add(text);
    if (text.startsWith(Command.CONCURRENT_PREFIX)) {
      addChangeToTransaction();
      hasConcurrentCommit |=
          commitStatement(1, Command.parseLine(text.substring(Command.CONCURRENT_PREFIX.length())));
    } else {
      runCommand(Command.parseLine(text));
    }
  }

  /** Also checks that the sequence leaves no state in which unrelated DDL is refused. */
  void checkFinalState() {
    checkAllTables();
    commitStatement(1, Command.parseLine("CREATE TABLE unrelated (id bigint, customer bigint)"));
  }

  private void checkAllTables() {
    checkTables(model.tables.keySet());
  }

  private void runCommand(Command command) throws IOException, SQLException {
    if (isInTransaction && NONTRANSACTIONAL_KINDS.contains(command.kind())) {
      return;
    }
    boolean hasSucceeded =
        switch (command.kind()) {
          case BEGIN, SAVEPOINT, ROLLBACK_TO, ROLLBACK, COMMIT -> controlTransaction(command);
          case WRITE_FILE, COPY_TO -> createFile(command);
          case COPY_FILE, MOVE_FILE -> copyFile(command);
          case DOCUMENTED_REBUILD, DBT_RUN -> rebuildTable(command);
          case TIME_TRAVEL, OPTIMIZE, CREATE_VIEW -> tryStatement(0, command);
          case VACUUM -> {
            model.hasLostHistory = true;
            yield tryStatement(0, command);
          }
          case LABEL_VERSION -> {
            model.labelVersion(command.getVersionLabel(), warehouse.getSequence());
            yield true;
          }
          case RESTART -> {
            warehouse.restartNodes(command.getText().endsWith("checkpoint"));
            checkAllTables();
            yield true;
          }
          default -> {
            runWrite(command);
            // A write counts when it commits.
            yield false;
          }
        };
    if (hasSucceeded) {
      countOutcome(command, SUCCESS);
    }
  }

  private void runWrite(Command statement) {
    if (!isInTransaction) {
      commitStatement(0, statement);
    } else if (!isAborted && tryStatement(0, statement)) {
      uncommittedWrites.add(statement);
    }
  }

  private boolean commitStatement(int sessionIndex, Command statement) {
    boolean hasSucceeded = tryStatement(sessionIndex, statement);
    if (hasSucceeded && isInTransaction) {
      countOutcome(statement, SUCCESS);
      checkTables(model.applyConcurrentStatement(statement));
    } else if (hasSucceeded) {
      checkCommit(List.of(statement));
    }
    return hasSucceeded;
  }

  private void checkCommit(List<Command> statements) {
    statements.forEach(statement -> countOutcome(statement, SUCCESS));
    checkTables(model.applyTransaction(statements));
  }

  /** Reads in the second session, so that an open transaction gets no additional conflicts. */
  private void checkTables(Collection<String> names) {
    for (String name : names) {
      String query = "SELECT * FROM " + name;
      try {
        model.getTable(name).checkRows(query, warehouse.executeSql(1, query));
      } catch (SQLException e) {
        throw new Violation(Violation.Kind.UNEXPECTED_ERROR, query + ": " + describeError(e));
      }
    }
  }

  private boolean controlTransaction(Command command) throws IOException, SQLException {
    Kind kind = command.kind();
    if ((!isInTransaction && kind != Kind.BEGIN)
        || (kind == Kind.SAVEPOINT && isAborted)
        || (kind == Kind.ROLLBACK_TO && savepointIndex < 0)) {
      return false;
    }
    if (kind == Kind.COMMIT || kind == Kind.ROLLBACK) {
      return endTransaction(command);
    }
    warehouse.executeSql(0, command.getText());
    if (kind == Kind.BEGIN) {
      isInTransaction = true;
      hasConcurrentCommit = false;
    } else if (kind == Kind.SAVEPOINT) {
      savepointIndex = uncommittedWrites.size();
    } else {
      uncommittedWrites.subList(savepointIndex, uncommittedWrites.size()).clear();
      isAborted = false;
      if (hasConcurrentCommit) {
        addChangeToTransaction();
      }
    }
    return true;
  }

  /** A transaction that changes nothing would be serialized at its snapshot, not at its commit. */
  private void addChangeToTransaction() throws IOException, SQLException {
    if (isInTransaction && !isAborted) {
      runCommand(Command.parseLine("CREATE VIEW v%d AS SELECT 1".formatted(transcript.size())));
    }
  }

  private boolean endTransaction(Command command) throws IOException, SQLException {
    boolean hasSucceeded = command.kind() == Kind.ROLLBACK;
    if (hasSucceeded || isAborted) {
      warehouse.executeSql(0, "ROLLBACK");
    } else {
      hasSucceeded = tryStatement(0, command);
      if (hasSucceeded) {
        checkCommit(uncommittedWrites);
      }
    }
    model.endTransactionBlock();
    uncommittedWrites.clear();
    isInTransaction = false;
    isAborted = false;
    savepointIndex = -1;
    return hasSucceeded;
  }

  private boolean tryStatement(int sessionIndex, Command statement) {
    String sql = statement.getText().replace("$", files.getDirectory().toString());
    if (statement.kind() == Kind.RESTORE || statement.kind() == Kind.TIME_TRAVEL) {
      WarehouseModel.Version version = model.versions.get(statement.getVersionLabel());
      if (version == null) {
        return false;
      }
      sql = sql.replace(statement.getVersionLabel(), Long.toString(version.sequence()));
    }
    try {
      List<Row> rows = warehouse.executeSql(sessionIndex, sql);
      if (statement.kind() == Kind.TIME_TRAVEL) {
        model.computePastTable(statement).checkRows(statement.getText(), rows);
      }
      return true;
    } catch (SQLException e) {
      boolean isInBlock = sessionIndex == 0 && isInTransaction;
      isAborted |= isInBlock;
      checkRefusal(statement, e, isInBlock);
      return false;
    }
  }

  private void checkRefusal(Command statement, SQLException error, boolean isInBlock) {
    String message = statement.getText() + ": " + describeError(error);
    if (!REFUSAL_STATES.contains(error.getSQLState())) {
      throw new Violation(Violation.Kind.UNEXPECTED_ERROR, message);
    }
    if (requiresSuccess || (!isInBlock && new RequiredStatements(model).isRequired(statement))) {
      throw new Violation(Violation.Kind.REFUSAL, message);
    }
    transcript.add(transcript.removeLast() + " -- " + error.getSQLState());
    countOutcome(statement, error.getSQLState());
  }

  private boolean rebuildTable(Command command) throws IOException, SQLException {
    TableModel table = model.tables.get(command.getTable());
    boolean isDbt = command.kind() == Kind.DBT_RUN;
    if (table == null || (isDbt && !model.tables.containsKey(command.getSource()))) {
      return false;
    }
    String script = isDbt ? DBT_RUN.replace("<source>", command.getSource()) : DOCUMENTED_REBUILD;
    requiresSuccess = true;
    for (String line : script.replace("#", command.getTable()).lines().toList()) {
      if (table.hasEraseKey || !table.erasedKeys.isEmpty() || !line.startsWith("ERASE")) {
        runCommand(Command.parseLine(line));
      }
    }
    requiresSuccess = false;
    if (!isDbt && !table.contents.rows.isEmpty()) {
      model.getTable(command.getTable()).contents.adoptedPaths.addAll(table.contents.adoptedPaths);
    }
    return true;
  }

  private boolean createFile(Command command) throws IOException {
    if (command.kind() == Kind.WRITE_FILE) {
      files.writeFile(command.getPath(), command.getRows());
      model.files.put(command.getPath(), new FileModel(command.getRows(), false));
      return true;
    }
    boolean hasSucceeded = tryStatement(0, command);
    if (hasSucceeded) {
      model.files.put(
          command.getPath(),
          new FileModel(List.copyOf(model.getTable(command.getTable()).contents.rows), true));
    }
    return hasSucceeded;
  }

  private boolean copyFile(Command command) throws IOException, SQLException {
    FileModel file = model.files.get(command.getSource());
    if (file == null) {
      return false;
    }
    files.copyFile(command.getSource(), command.getPath());
    model.files.put(command.getPath(), file);
    if (command.kind() == Kind.MOVE_FILE) {
      // A table reads an adopted file at its path until compaction has rewritten it.
      for (String name : model.tables.keySet()) {
        if (model.getTable(name).contents.adoptedPaths.contains(command.getSource())) {
          warehouse.executeSql(0, "OPTIMIZE " + name);
        }
      }
      files.deleteFile(command.getSource());
      model.files.remove(command.getSource());
      model.hasLostHistory = true;
    }
    return true;
  }

  private void countOutcome(Command command, String outcome) {
    outcomeCounter.accept(command.kind() + " " + outcome);
  }

  private static String describeError(SQLException error) {
    return error.getSQLState() + " " + error.getMessage();
  }

  @Override
  public void close() throws IOException, SQLException {
    if (isInTransaction) {
      warehouse.executeSql(0, "ROLLBACK");
    }
    files.deleteDirectory();
  }
}
