package io.wharf.tests.sequences;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.ObjectStore;
import io.wharf.tests.differential.Choices;
import io.wharf.tests.guarantees.StoredValues;
import io.wharf.type.Value;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One random sequence that moves rows between tables and columns around a backup. A row leaves the
 * warehouse only by a request, which erases its customer from each table that has it. So a restore
 * must refuse or lack that customer in every table, and so must the store after a purge.
 */
final class BackupSequence {
  enum Operation {
    INSERT,
    REQUEST,
    PURGE,
    REBUILD,
    ROLLED_BACK_REBUILD,
    RENAME_COLUMN,
    REBUILD_WITH_OTHER_COLUMNS,
    REPLACE_COLUMN,
    RENAME_TABLE,
    COPY,
    MOVE,
    ARCHIVE,
    RELOAD,
    JOIN_DOMAIN,
    REASSIGN,
    REVERT,
    ARCHIVE_BY_CLIENT
  }

  /** The names of a table's two columns. */
  record Columns(String id, String customer) {}

  private static final List<String> TABLE_NAMES = List.of("a", "b", "c", "d");
  private static final List<String> COLUMN_NAMES = List.of("id", "customer", "buyer");
  private static final int CUSTOMER_COUNT = 6;
  private static final String IGNORE_ERASURES = "SET LOCAL wharf.ignore_erasures = on";

  /** The documented refusals of a copy, a rebuild, or a change of an erase key. */
  private static final Set<String> REFUSAL_STATES = Set.of("55000", "0A000", "2BP01");

  /** After only these, a restore must succeed. So it must after the rebuild of a member. */
  private static final Set<Operation> ORDINARY_OPERATIONS =
      Set.of(
          Operation.INSERT,
          Operation.REQUEST,
          Operation.PURGE,
          Operation.ROLLED_BACK_REBUILD,
          Operation.RENAME_COLUMN);

  final List<String> transcript = new ArrayList<>();

  private final Warehouse warehouse;
  private final Choices choices;
  private final Consumer<String> outcomeCounter;
  private final Map<String, Columns> columnsByTable = new TreeMap<>();
  private final Set<Long> erasedKeys = new HashSet<>();

  /** The rows that reassignments have produced. */
  private final Set<Row> assignedRows = new HashSet<>();

  /** These may be in the history of any table, so their requests go to all tables. */
  private final Set<Long> reassignedKeys = new HashSet<>();

  /** The tables that have an erase key in the backup. */
  private final Set<String> keyedNames = new HashSet<>();

  /** Large enough that a search of the store finds a key only where it was written. */
  private final long firstKey;

  private long nextId = 1;
  private boolean isOrdinary = true;

  BackupSequence(Warehouse warehouse, long seed, Consumer<String> outcomeCounter) {
    this.warehouse = warehouse;
    this.outcomeCounter = outcomeCounter;
    choices = new Choices(seed);
    firstKey = 0x7123456700000000L + seed * CUSTOMER_COUNT;
  }

  void runOperations() throws IOException {
    // Most operations cause a refusal, which would hide what the others do.
    List<Operation> operations =
        Stream.concat(
                Stream.of(Operation.values()).filter(_ -> choices.nextChance(25)),
                Stream.of(Operation.REQUEST))
            .toList();
    for (String name : TABLE_NAMES.subList(0, 2)) {
      createTable(name);
      runOperation(Operation.INSERT, name);
    }
    for (int count = choices.nextInt(4); count > 0; count--) {
      runOperation(choices.pickElement(operations), pickTable());
    }
    transcript.add("-- backup");
    SavedWarehouse saved = new SavedWarehouse(warehouse, columnsByTable, queryAllRows());
    isOrdinary = true;
    columnsByTable.keySet().stream().filter(this::hasEraseKey).forEach(keyedNames::add);
    for (int count = 2 + choices.nextInt(5); count > 0; count--) {
      runOperation(count == 1 ? Operation.REQUEST : choices.pickElement(operations), pickTable());
    }
    if (choices.nextChance(30)) {
      runOperation(choices.pickElement(operations), pickTable());
    }
    Set<Long> erasedRowIds =
        assignedRows.stream()
            .filter(row -> erasedKeys.contains(row.customer()))
            .map(Row::id)
            .collect(Collectors.toSet());
    String refusal = saved.checkRestore(erasedKeys, erasedRowIds);
    if (refusal != null && isOrdinary) {
      throw new Violation(Violation.Kind.REFUSAL, refusal);
    }
    outcomeCounter.accept("restore " + (refusal == null ? "succeeded" : "refused"));
  }

  private void runOperation(Operation operation, String name) throws IOException {
    Columns columns = getColumns(name);
    boolean keepsOrdinary =
        ORDINARY_OPERATIONS.contains(operation)
            || (operation == Operation.REBUILD && isMember(name));
    boolean hasSucceeded =
        switch (operation) {
          case INSERT -> insertRows(name, choices.generateList(4, this::generateRow));
          case REQUEST -> eraseCustomer();
          case PURGE -> purgeTables();
          case REBUILD -> tryTransaction(formatRebuild(name, "TABLE " + name), "COMMIT");
          case ROLLED_BACK_REBUILD ->
              tryTransaction(formatRebuild(name, "TABLE " + name), "ROLLBACK");
          case RENAME_COLUMN -> renameColumn(name, columns);
          case REBUILD_WITH_OTHER_COLUMNS -> rebuildWithOtherColumns(name, columns);
          case REPLACE_COLUMN ->
              tryTransaction(
                  "ALTER TABLE %1$s ADD added bigint; UPDATE %1$s SET added = %2$s; ALTER TABLE %1$s DROP %2$s; ALTER TABLE %1$s RENAME added TO %2$s"
                      .formatted(name, columns.customer),
                  "COMMIT");
          case RENAME_TABLE -> renameTable(name);
          case COPY, MOVE, ARCHIVE, ARCHIVE_BY_CLIENT, RELOAD -> transferRows(operation, name);
          case JOIN_DOMAIN ->
              tryTransaction(
                  "ALTER TABLE %s SET (erase_key = '%s', erase_domain = '#')"
                      .formatted(name, columns.customer),
                  "COMMIT");
          case REASSIGN -> reassignRow(name);
          case REVERT -> revertDeletion(name, columns);
        };
    isOrdinary &= keepsOrdinary;
    outcomeCounter.accept(operation + (hasSucceeded ? " succeeded" : " refused"));
  }

  private boolean createTable(String name) {
    Columns columns = pickColumns();
    String options =
        choices.pickText(
            "", " WITH (erase_key = '%s')", " WITH (erase_key = '%s', erase_domain = '#')");
    if (!tryTransaction(
        "%s; CREATE TABLE %s (%s bigint, %s bigint)%s"
            .formatted(
                IGNORE_ERASURES,
                name,
                columns.id,
                columns.customer,
                options.replace("%s", columns.customer)),
        "COMMIT")) {
      return false;
    }
    columnsByTable.put(name, columns);
    return true;
  }

  private Row generateRow() {
    return new Row(nextId++, pickCustomer());
  }

  private boolean insertRows(String name, List<Row> rows) {
    return tryTransaction(formatInsert(name, rows), "COMMIT");
  }

  private String formatInsert(String name, List<Row> rows) {
    Columns columns = getColumns(name);
    return "INSERT INTO %s (%s, %s) VALUES %s"
        .formatted(
            name,
            columns.id,
            columns.customer,
            rows.stream().map(Row::toString).collect(Collectors.joining(", ")));
  }

  private boolean eraseCustomer() {
    if (erasedKeys.size() == CUSTOMER_COUNT - 1) {
      return false;
    }
    Map<String, List<Row>> rowsByTable = queryAllRows();
    List<Long> customers =
        Stream.concat(
                rowsByTable.values().stream().flatMap(List::stream).map(Row::customer),
                reassignedKeys.stream())
            .filter(key -> !erasedKeys.contains(key))
            .sorted()
            .toList();
    if (customers.isEmpty()) {
      return false;
    }
    long customer = choices.pickElement(customers);
    Set<String> statements = new TreeSet<>();
    rowsByTable.forEach(
        (name, rows) -> {
          if (reassignedKeys.contains(customer)
              || rows.stream().anyMatch(row -> row.customer() == customer)) {
            String column = getColumns(name).customer;
            // A restore may refuse a table that got its erase key after the backup.
            isOrdinary &= keyedNames.contains(name);
            statements.add(
                isMember(name)
                    ? "ERASE FROM DOMAIN # WHERE VALUE = " + customer
                    : "ALTER TABLE %1$s SET (erase_key = '%2$s'); ERASE FROM %1$s WHERE %2$s = %3$d"
                        .formatted(name, column, customer));
          }
        });
    statements.forEach(this::execute);
    erasedKeys.add(customer);
    return true;
  }

  private boolean purgeTables() throws IOException {
    for (String name : columnsByTable.keySet()) {
      tryExecute("OPTIMIZE %s PURGE".formatted(name), REFUSAL_STATES);
    }
    execute("VACUUM DROPPED");
    execute("VACUUM");
    long pendingCount =
        execute(
                "SELECT count(*), 0 FROM system.erasures WHERE state <> 'purged' AND (schema_name = '#' OR schema_name IS NULL)")
            .getFirst()
            .id();
    if (pendingCount > 0 || erasedKeys.isEmpty()) {
      return false;
    }
    outcomeCounter.accept("purge completed");
    StoredValues keys =
        new StoredValues(erasedKeys.stream().<Value>map(Value::of).collect(Collectors.toSet()));
    ObjectStore store = warehouse.getStore();
    for (ObjectStore.ObjectInfo object : store.list("")) {
      byte[] content = store.get(object.name());
      if (content != null && keys.occurInObject(object.name(), content)) {
        throw new Violation(Violation.Kind.PURGED_KEY, object.name());
      }
    }
    return true;
  }

  /** The statements of a dbt model. */
  private static String formatRebuild(String name, String query) {
    return "CREATE TABLE %1$s_tmp AS %2$s; ALTER TABLE %1$s RENAME TO %1$s_old; ALTER TABLE %1$s_tmp RENAME TO %1$s; DROP TABLE %1$s_old"
        .formatted(name, query);
  }

  private boolean renameColumn(String name, Columns columns) {
    String unused =
        COLUMN_NAMES.stream()
            .filter(column -> !column.equals(columns.id) && !column.equals(columns.customer))
            .findFirst()
            .orElseThrow();
    boolean renamesId = choices.nextChance(40);
    execute(
        "ALTER TABLE %s RENAME %s TO %s"
            .formatted(name, renamesId ? columns.id : columns.customer, unused));
    columnsByTable.put(
        name, renamesId ? new Columns(unused, columns.customer) : new Columns(columns.id, unused));
    return true;
  }

  private boolean rebuildWithOtherColumns(String name, Columns columns) {
    Columns next = pickColumns();
    String query =
        "SELECT %s AS %s, %s AS %s FROM %s"
            .formatted(columns.id, next.id, columns.customer, next.customer, name);
    if (!tryTransaction(IGNORE_ERASURES + "; " + formatRebuild(name, query), "COMMIT")) {
      return false;
    }
    columnsByTable.put(name, next);
    return true;
  }

  private boolean renameTable(String name) {
    String other = choices.pickElement(TABLE_NAMES);
    if (columnsByTable.containsKey(other)
        || !tryTransaction(
            "%s; ALTER TABLE %s RENAME TO %s".formatted(IGNORE_ERASURES, name, other), "COMMIT")) {
      return false;
    }
    columnsByTable.put(other, requireNonNull(columnsByTable.remove(name)));
    return true;
  }

  private boolean transferRows(Operation operation, String name) {
    String other = choices.pickElement(TABLE_NAMES);
    List<Row> rows = queryRows(name);
    if (other.equals(name)
        || rows.isEmpty()
        || !(columnsByTable.containsKey(other) || createTable(other))) {
      return false;
    }
    Columns source = getColumns(name);
    Columns target = getColumns(other);
    String copy =
        "INSERT INTO %s (%s, %s) SELECT %s, %s FROM %s"
            .formatted(
                other,
                target.id,
                target.customer,
                source.id,
                choices
                    .pickText("%s", "%s", "%s", "coalesce(%s, -1)", "%s + 0")
                    .replace("%s", source.customer),
                name);
    String drop = "; %s; DROP TABLE %s".formatted(IGNORE_ERASURES, name);
    String script =
        switch (operation) {
          case MOVE -> copy + drop;
          case RELOAD -> formatInsert(other, rows) + drop;
          case ARCHIVE ->
              "%s WHERE %s %% 2 = 0; %s"
                  .formatted(
                      copy,
                      source.id,
                      formatRebuild(
                          name, "SELECT * FROM %s WHERE %s %% 2 = 1".formatted(name, source.id)));
          case ARCHIVE_BY_CLIENT ->
              "%s; %s"
                  .formatted(
                      formatInsert(other, rows.subList(0, 1)),
                      formatRebuild(
                          name,
                          "SELECT * FROM %s WHERE (%s, %s) <> %s"
                              .formatted(name, source.id, source.customer, rows.getFirst())));
          default -> copy;
        };
    if (!tryTransaction(script, "COMMIT")) {
      return false;
    }
    if (operation == Operation.MOVE || operation == Operation.RELOAD) {
      columnsByTable.remove(name);
    }
    return true;
  }

  /** Gives a row another customer, in all its copies. */
  private boolean reassignRow(String name) {
    List<Row> rows = queryRows(name);
    if (rows.isEmpty()) {
      return false;
    }
    Row row = choices.pickElement(rows);
    long customer = pickCustomer();
    reassignedKeys.add(row.customer());
    assignedRows.add(new Row(row.id(), customer));
    columnsByTable.forEach(
        (table, columns) ->
            execute(
                "UPDATE %s SET %s = %d WHERE %s = %d"
                    .formatted(table, columns.customer, customer, columns.id, row.id())));
    return true;
  }

  private boolean revertDeletion(String name, Columns columns) {
    List<Row> rows = queryRows(name);
    if (rows.isEmpty()) {
      return false;
    }
    execute(
        "DELETE FROM %s WHERE %s = %d".formatted(name, columns.id, choices.pickElement(rows).id()));
    execute(
        "REVERT TABLE %s VERSION %d WITH (deleted_rows = 'reinsert')"
            .formatted(name, warehouse.getClientSequence()));
    if (!queryRows(name).equals(rows)) {
      throw new Violation(Violation.Kind.MISSING_ROW, name + " had " + rows);
    }
    return true;
  }

  private Map<String, List<Row>> queryAllRows() {
    return columnsByTable.keySet().stream()
        .collect(Collectors.toMap(name -> name, this::queryRows));
  }

  private List<Row> queryRows(String name) {
    Columns columns = getColumns(name);
    List<Row> rows =
        execute(
            "SELECT %s, %s FROM %s ORDER BY 1, 2".formatted(columns.id, columns.customer, name));
    if (rows.stream().map(Row::customer).anyMatch(erasedKeys::contains)) {
      throw new Violation(Violation.Kind.ERASED_KEY, name + " has " + rows);
    }
    return rows;
  }

  private boolean hasEraseKey(String name) {
    return !execute(
            "SELECT 1, 1 FROM pg_class WHERE oid = '%s'::regclass AND reloptions::text LIKE '%%erase_key=%%'"
                .formatted(name))
        .isEmpty();
  }

  private boolean isMember(String name) {
    return !execute(
            "SELECT 1, 1 FROM system.erase_domain_members WHERE domain_name = '#' AND table_name = '%s'"
                .formatted(name))
        .isEmpty();
  }

  /** Returns false if the transaction gets one of {@link #REFUSAL_STATES}. */
  private boolean tryTransaction(String script, String end) {
    if (tryExecute("BEGIN; " + script + "; " + end, REFUSAL_STATES) != null) {
      return true;
    }
    execute("ROLLBACK");
    return false;
  }

  private List<Row> execute(String sql) {
    return requireNonNull(tryExecute(sql, Set.of()));
  }

  private @Nullable List<Row> tryExecute(String sql, Set<String> allowedStates) {
    try {
      List<Row> rows = warehouse.executeSql(0, sql);
      if (!sql.startsWith("SELECT") && !sql.equals("ROLLBACK")) {
        transcript.add(sql);
      }
      return rows;
    } catch (SQLException e) {
      if (!allowedStates.contains(e.getSQLState())) {
        throw new Violation(
            Violation.Kind.REFUSAL, sql + ": " + e.getSQLState() + " " + e.getMessage());
      }
      return null;
    }
  }

  private Columns getColumns(String name) {
    return requireNonNull(columnsByTable.get(name));
  }

  private Columns pickColumns() {
    String id = choices.pickElement(COLUMN_NAMES);
    return new Columns(
        id, choices.pickElement(COLUMN_NAMES.stream().filter(name -> !name.equals(id)).toList()));
  }

  private String pickTable() {
    return choices.pickElement(List.copyOf(columnsByTable.keySet()));
  }

  /** Returns a customer who is not erased. */
  private long pickCustomer() {
    return choices.pickElement(
        LongStream.range(firstKey, firstKey + CUSTOMER_COUNT)
            .boxed()
            .filter(key -> !erasedKeys.contains(key))
            .toList());
  }
}
