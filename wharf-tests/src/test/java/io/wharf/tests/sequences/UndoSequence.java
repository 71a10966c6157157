package io.wharf.tests.sequences;

import io.wharf.tests.differential.Choices;
import io.wharf.tests.sequences.RowHistory.Version;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One random sequence on a table whose customer column is replaced and renamed before and after it
 * becomes the erase key. {@link RowHistory} checks each past version, RESTORE and REVERT.
 */
final class UndoSequence {
  private static final int CUSTOMER_COUNT = 5;

  /** The documented refusals, which only a version from before a replacement may get. */
  private static final Set<String> REFUSAL_STATES = Set.of("72000", "55000", "42804");

  final List<String> transcript = new ArrayList<>();

  private final Warehouse warehouse;
  private final Choices choices;
  private final Consumer<String> outcomeCounter;
  private final RowHistory history = new RowHistory();

  /** The indexes of the versions that an INSERT, UPDATE or DELETE created. */
  private final List<Integer> writeIndexes = new ArrayList<>();

  private String columnName = "customer";
  private int replacementCount;
  private int nextNumber = 1;
  private boolean hasEraseKey;
  private boolean isMember;

  UndoSequence(Warehouse warehouse, long seed, Consumer<String> outcomeCounter) {
    this.warehouse = warehouse;
    this.outcomeCounter = outcomeCounter;
    choices = new Choices(seed);
  }

  void runOperations() {
    commit("CREATE TABLE t (id bigint, customer bigint) WITH (auto_compaction = false)");
    insertRows();
    int declarationIndex = choices.nextInt(8);
    for (int index = 0; index < declarationIndex + 12; index++) {
      if (index == declarationIndex) {
        declareEraseKey();
      }
      switch (choices.nextInt(13)) {
        case 0 -> insertRows();
        case 1 -> deleteRow();
        case 2, 3 -> reassignRow();
        case 4, 5, 6 -> {
          if (hasEraseKey) {
            eraseCustomer();
          } else {
            replaceColumn();
          }
        }
        case 7 -> renameColumn("customer" + nextNumber++);
        case 8 -> commit("OPTIMIZE t FULL");
        case 9 -> rollBackRebuild();
        case 10 -> restoreVersion();
        default -> revertWrite();
      }
      queryVersion();
    }
  }

  private void insertRows() {
    List<String> values = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      long id = nextNumber++;
      long customer = pickCustomer();
      values.add("(%d, '%d')".formatted(id, customer));
      if (!history.erasedKeys.contains(customer)) {
        history.rows.put(id, customer);
      }
    }
    commitWrite("INSERT INTO t VALUES " + String.join(", ", values));
  }

  private void deleteRow() {
    if (!history.rows.isEmpty()) {
      long id = pickRowId();
      history.rows.remove(id);
      commitWrite("DELETE FROM t WHERE id = " + id);
    }
  }

  private void reassignRow() {
    long customer = pickCustomer();
    if (!history.rows.isEmpty() && !history.erasedKeys.contains(customer)) {
      long id = pickRowId();
      history.rows.put(id, customer);
      commitWrite("UPDATE t SET %s = '%d' WHERE id = %d".formatted(columnName, customer, id));
    }
  }

  /** Runs the steps of docs/schema-changes.md, with deletions between them. */
  private void replaceColumn() {
    String name = columnName;
    String type = choices.pickText("bigint", "integer", "text");
    commit("ALTER TABLE t ADD replacement " + type);
    if (choices.nextChance(30)) {
      deleteRow();
    }
    commit("UPDATE t SET replacement = %s::%s".formatted(name, type));
    if (choices.nextChance(30)) {
      deleteRow();
    }
    columnName = "replacement";
    replacementCount++;
    commit("ALTER TABLE t DROP " + name);
    renameColumn(name);
  }

  private void renameColumn(String newName) {
    String sql = "ALTER TABLE t RENAME %s TO %s".formatted(columnName, newName);
    columnName = newName;
    commit(sql);
  }

  /** The domain has integer keys. */
  private void declareEraseKey() {
    hasEraseKey = true;
    commit("ALTER TABLE t SET (erase_key = '%s')".formatted(columnName));
    isMember =
        choices.nextChance(40)
            && tryExecute("ALTER TABLE t SET (erase_domain = '#')", Set.of("42804")) != null;
  }

  private void eraseCustomer() {
    long customer = pickCustomer();
    history.erasedKeys.add(customer);
    history.rows.values().removeIf(value -> value == customer);
    commit(
        "ERASE FROM %s = '%d'"
            .formatted(isMember ? "DOMAIN # WHERE VALUE" : "t WHERE " + columnName, customer));
  }

  private void rollBackRebuild() {
    List.of(
            "BEGIN",
            "CREATE TABLE rebuilt (LIKE t INCLUDING ALL)",
            "INSERT INTO rebuilt SELECT * FROM t WHERE id % 2 = 0",
            hasEraseKey ? "ERASE FROM rebuilt LIKE t" : "TRUNCATE t",
            "DROP TABLE t",
            "ALTER TABLE rebuilt RENAME TO t")
        .forEach(sql -> tryExecute(sql, Set.of()));
    commit("ROLLBACK");
  }

  private void queryVersion() {
    int index = choices.nextInt(history.versions.size());
    Version version = history.versions.get(index);
    List<Row> rows =
        tryUndo(
            "SELECT id, %s::bigint FROM t FOR VERSION AS OF %d"
                .formatted(version.columnName(), version.sequence()),
            version);
    if (rows != null) {
      history.checkPastRows(index, indexRows(rows));
    }
  }

  private void restoreVersion() {
    int index = choices.nextInt(history.versions.size());
    Version version = history.versions.get(index);
    if (tryUndo("RESTORE TABLE t TO VERSION AS OF " + version.sequence(), version) != null) {
      Map<Long, Long> rows = queryRows();
      history.checkPastRows(index, rows);
      acceptRows(rows);
    }
  }

  private void revertWrite() {
    int index = choices.pickElement(writeIndexes);
    Version version = history.versions.get(index);
    String sql =
        "REVERT TABLE t VERSION %d WITH (updated_rows = 'skip', deleted_rows = 'reinsert', erase_keys = 'restore')"
            .formatted(version.sequence());
    if (tryUndo(sql, version) != null) {
      Map<Long, Long> rows = queryRows();
      history.checkRevertedRows(index, rows);
      acceptRows(rows);
    }
  }

  private void acceptRows(Map<Long, Long> rows) {
    history.rows.clear();
    history.rows.putAll(rows);
    addVersion();
  }

  private @Nullable List<Row> tryUndo(String sql, Version version) {
    boolean isReplaced = version.replacementCount() < replacementCount;
    List<Row> rows = tryExecute(sql, isReplaced ? REFUSAL_STATES : Set.of());
    outcomeCounter.accept(
        sql.substring(0, sql.indexOf(' '))
            + (isReplaced ? " before a replacement" : "")
            + (rows == null ? " refused" : " succeeded"));
    return rows;
  }

  private void commitWrite(String sql) {
    Map<Long, Long> previousRows = history.versions.getLast().rows();
    commit(sql);
    if (!previousRows.equals(history.rows)) {
      writeIndexes.add(history.versions.size() - 1);
    }
  }

  private void commit(String sql) {
    tryExecute(sql, Set.of());
    addVersion();
    history.checkPresentRows(queryRows());
  }

  private void addVersion() {
    history.versions.add(
        new Version(
            warehouse.getClientSequence(), Map.copyOf(history.rows), columnName, replacementCount));
  }

  private Map<Long, Long> queryRows() {
    String query = "SELECT id, %s::bigint FROM t".formatted(columnName);
    try {
      return indexRows(warehouse.executeSql(1, query));
    } catch (SQLException e) {
      throw new Violation(Violation.Kind.UNEXPECTED_ERROR, query + ": " + e.getMessage());
    }
  }

  /** Returns null if {@code sql} fails with one of {@code allowedStates}. */
  private @Nullable List<Row> tryExecute(String sql, Set<String> allowedStates) {
    transcript.add(sql);
    try {
      return warehouse.executeSql(0, sql);
    } catch (SQLException e) {
      if (!allowedStates.contains(e.getSQLState())) {
        throw new Violation(Violation.Kind.REFUSAL, e.getSQLState() + " " + e.getMessage());
      }
      transcript.add(transcript.removeLast() + " -- " + e.getSQLState());
      return null;
    }
  }

  private static Map<Long, Long> indexRows(List<Row> rows) {
    Map<Long, Long> customersById = new TreeMap<>();
    for (Row row : rows) {
      if (customersById.put(row.id(), row.customer()) != null) {
        throw new Violation(Violation.Kind.DOUBLED_ROW, rows.toString());
      }
    }
    return customersById;
  }

  /** No customer is 0, as which a NULL is read. */
  private long pickCustomer() {
    return 1L + choices.nextInt(CUSTOMER_COUNT);
  }

  private long pickRowId() {
    return choices.pickElement(List.copyOf(history.rows.keySet()));
  }
}
