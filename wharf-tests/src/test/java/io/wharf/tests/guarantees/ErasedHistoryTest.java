package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What past versions, RESTORE and rebuilt tables show after ERASE and changes of columns. */
class ErasedHistoryTest extends InProcessClusterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET customer = 42 WHERE id < 3; COMMIT; OPTIMIZE t; ERASE FROM t WHERE customer = 42",
        "BEGIN; UPDATE t SET customer = 42 WHERE id < 3; INSERT INTO t VALUES (4, 42); ERASE FROM t WHERE customer = 42; COMMIT"
      })
  void hidesVersionsFromBeforeRowHadErasedKey(String statements) {
    long start = createKeyedTable();

    first.execute(statements.split("; "));

    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("3 30");
    assertThat(queryChanges("id", start)).isEmpty();
    assertThat(first.execute("RESTORE TABLE t TO VERSION AS OF " + start)).isZero();
    first.execute("OPTIMIZE t PURGE", "VACUUM t");
    assertDurableResult("SELECT * FROM t", "3 30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET customer = 42 WHERE id < 3; DELETE FROM t WHERE id < 3",
        "BEGIN; UPDATE t SET customer = 42 WHERE id < 3; DELETE FROM t WHERE id < 3; COMMIT",
        "MERGE INTO t USING (VALUES (1), (2), (4)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET customer = 42 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 42); OPTIMIZE t; DELETE FROM t WHERE id <> 3"
      })
  void hidesHistoryOfRowsThatWereDeletedBeforeErase(String statements) throws IOException {
    long start = createKeyedTable();
    first.execute(statements.split("; "));
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    cluster.restartCoordinators();
    first = connect(0);
    second = connect(1);
    first.execute("ERASE FROM t WHERE customer = 42");

    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("3 30");
    assertThat(queryChanges("id", start)).isEmpty();
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertDurableResult("SELECT * FROM t", "3 30");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesEarlierVersionsOfReassignedRowUnlessItHasThatKeyAgain(boolean setsEraseKeyLater) {
    first.execute(
        "CREATE TABLE t (id integer, customer integer)"
            + (setsEraseKeyLater ? "" : " WITH (erase_key = 'customer')"),
        "INSERT INTO t VALUES (1, NULL), (2, 20), (3, 30)");
    long start = getVersion();
    first.execute(
        "UPDATE t SET customer = 42", "UPDATE t SET customer = CASE WHEN id > 1 THEN 30 END");
    long corrected = getVersion();
    first.execute(
        setsEraseKeyLater ? "ALTER TABLE t SET (erase_key = 'customer')" : "SELECT 1",
        "ERASE FROM t WHERE customer = 42");

    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("3 30");
    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + corrected + " ORDER BY id"))
        .isEqualTo("1 null, 2 30, 3 30");
  }

  @Test
  void restoreCountsAsReassignmentAndAssignmentOfEqualKeyDoesNot() {
    long start = createKeyedTable();
    first.execute("UPDATE t SET customer = customer + id - id");
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    assertThat(
            snapshot
                .getKeyReassignments(
                    snapshot.findTable(getSchemaName(), "t").getDefinition().id(), 0)
                .bounds())
        .isEmpty();

    first.execute("UPDATE t SET customer = NULL WHERE id = 2");
    long anonymized = getVersion();
    first.execute(
        "RESTORE TABLE t TO VERSION AS OF " + start,
        "TRUNCATE t",
        "ERASE FROM t WHERE customer = 20");

    assertThat(second.query("SELECT id FROM t FOR VERSION AS OF " + anonymized + " ORDER BY id"))
        .isEqualTo("1, 3");
  }

  @Test
  void allReferencesOfQueryApplySameTombstones() {
    first.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 200) id");
    String scan = "SELECT id FROM t FOR VERSION AS OF " + getVersion();
    // The list separates the binding of the two references.
    String query = scan + " WHERE id NOT IN (" + "0 - 1, ".repeat(3000) + "0) EXCEPT " + scan;
    CompletableFuture<Void> erasures =
        Concurrency.startThreads(
            1,
            _ ->
                IntStream.range(1, 80)
                    .forEach(id -> first.execute("ERASE FROM t WHERE id = " + id)));

    do {
      assertThat(second.query(query)).isEmpty();
    } while (!erasures.isDone());
    erasures.join();
  }

  @Test
  void validationAgainstCollectedFilesFailsAsSnapshotTooOld() {
    createKeyedTable();
    first.execute("BEGIN", "INSERT INTO t VALUES (7, 70)");
    second.execute(
        "INSERT INTO t VALUES (6, 60), (8, 80)", "OPTIMIZE t", "VACUUM t RETAIN '0 seconds'");

    assertThat(first.tryExecute("SELECT 1 FROM t")).isEqualTo("72000");
  }

  @Test
  void likeIncludingAllKeepsKeysAndTombstones() {
    createKeyedTable();
    first.execute(
        "ERASE FROM t WHERE customer = 20", "BEGIN", "CREATE TABLE u (LIKE t INCLUDING ALL)");
    second.execute("ERASE FROM t WHERE customer = 99");
    first.execute(
        "COMMIT",
        "INSERT INTO u SELECT * FROM t",
        SqlClient.ignoreErasures("DROP TABLE t"),
        "ALTER TABLE u RENAME TO t");

    assertThat(first.execute("INSERT INTO t VALUES (2, 20)")).isZero();
    assertThat(first.tryExecute("INSERT INTO t VALUES (3, 31)")).isEqualTo("23505");
    assertThat(queryBatches()).isEmpty();
    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 3");
  }

  @Test
  void copyOfTombstonesNeedsInsertPrivilegeAndBelongsToItsCreator() {
    createKeyedTable();
    first.execute(
        "CREATE ROLE copier",
        "GRANT ALL ON SCHEMA " + getSchemaName() + " TO copier",
        "GRANT SELECT ON t TO copier");
    second.execute("SET ROLE copier");
    assertThat(second.tryExecute("CREATE TABLE u (LIKE t INCLUDING ALL)")).isEqualTo("42501");

    first.execute("GRANT INSERT ON t TO copier");
    second.execute("CREATE TABLE u (LIKE t INCLUDING ALL)");
    assertThat(second.tryExecute("DROP TABLE u")).isEqualTo(SqlClient.SUCCESS);
  }

  @Test
  void eraseLikeRepeatsErasuresOnRebuiltTable() {
    createKeyedTable();
    first.execute(
        "CREATE TABLE u WITH (erase_key = 'customer') AS SELECT id, customer::bigint FROM t",
        "CREATE TABLE w WITH (erase_key = 'customer') AS SELECT * FROM t");
    long copied = getVersion();
    first.execute("ERASE FROM t WHERE customer IN (20, 5000000000)");

    first.execute("ERASE FROM u LIKE t", "ERASE FROM u LIKE t");

    assertThat(first.execute("INSERT INTO u VALUES (2, 20), (5, 5000000000)")).isZero();
    assertThat(first.query("SELECT id FROM u ORDER BY id")).isEqualTo("1, 3");
    assertThat(first.query("SELECT id FROM u FOR VERSION AS OF " + copied + " ORDER BY id"))
        .isEqualTo("1, 3");
    assertThat(queryBatches()).isEqualTo("t 2, u 2");
    first.execute("ERASE FROM w WHERE customer = 1");
    assertThat(first.tryExecute("ERASE FROM w LIKE t")).isEqualTo("55000");
  }

  @Test
  void keyOutsideColumnRangeErasesNoOtherKey() {
    createKeyedTable();

    first.execute(
        "ERASE FROM t WHERE customer = 4294967326",
        "ERASE FROM t WHERE customer IN (20, 4294967326)");

    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE t SET wide = charge + id - 1|2 20.00, 2 21.00",
        "UPDATE t SET wide = charge WHERE id = 1|2 20.00, 2 null"
      })
  void replacedColumnHasValuesOfItsPredecessor(String update, String expectedChanges) {
    first.execute(
        "CREATE TABLE t (id integer, charge numeric(8, 2))",
        "INSERT INTO t VALUES (1, 10), (2, 20)");
    long start = getVersion();
    first.execute(
        "ALTER TABLE t ADD wide numeric(24, 2)",
        update,
        "ALTER TABLE t DROP charge",
        "ALTER TABLE t RENAME wide TO charge");
    assertThat(queryChanges("id, charge", start)).isEqualTo(expectedChanges);

    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);

    assertDurableResult("SELECT * FROM t ORDER BY id", "1 10.00, 2 20.00");
  }

  @Test
  void changesCanBeStoredAndAreEmptyAfterRestore() {
    first.execute("CREATE TABLE t AS SELECT 1 AS id, interval '1 month' AS term");
    long start = getVersion();
    first.execute("UPDATE t SET term = '30 days'");
    first.execute(
        "CREATE TABLE feed AS SELECT * FROM table_changes('t', %d, %d)"
            .formatted(start, getVersion()),
        "RESTORE TABLE t TO VERSION AS OF " + start);

    assertThat(queryChanges("id", start)).isEmpty();
    first.execute("UPDATE feed SET id = 2", "DROP TABLE t", "ALTER TABLE feed RENAME TO t");
    assertDurableResult(
        "SELECT * FROM t ORDER BY _change_type",
        "2 30 days update_postimage 0, 2 1 mon update_preimage 0");
  }

  /** Returns the version that has the table's rows. */
  @Test
  void refusesDroppedTableAfterEraseOnLaterTableOfItsName() {
    long start = createKeyedTable();
    String pastQuery = "SELECT count(*) FROM t FOR VERSION AS OF " + start;
    String restore = "RESTORE TABLE t TO VERSION AS OF " + start;
    String otherSchema = getSchemaName() + "_other";
    first.execute("DROP TABLE t", restore);
    assertThat(second.query(pastQuery)).isEqualTo("3");
    first.execute(
        "CREATE SCHEMA " + otherSchema,
        "CREATE TABLE %s.t (LIKE t INCLUDING ALL)".formatted(otherSchema),
        "ERASE FROM %s.t WHERE customer = 20".formatted(otherSchema),
        SqlClient.ignoreErasures("DROP TABLE %s.t".formatted(otherSchema)));
    assertThat(second.tryExecute(pastQuery)).isEqualTo("72000");

    first.execute("ERASE FROM t WHERE customer = 20");

    assertThat(second.tryExecute(pastQuery)).isEqualTo("72000");
    assertThat(
            second.tryExecute(
                "SELECT * FROM table_changes('t', %d, %d)".formatted(start - 1, start)))
        .isEqualTo("72000");
    first.execute("ALTER TABLE t RENAME TO u", "ERASE FROM u WHERE customer = 99");
    assertThat(second.tryExecute(restore)).isEqualTo("72000");
    first.execute(SqlClient.ignoreErasures("DROP TABLE u"));
    assertThat(second.tryExecute(restore)).isEqualTo("72000");
  }

  @Test
  void hidesErasedKeyInColumnThatEraseKeyReplaced() {
    first.execute(
        "CREATE TABLE t (id integer, customer integer)", "INSERT INTO t VALUES (2, 20), (3, 30)");
    long start = getVersion();
    first.execute(
        "DELETE FROM t WHERE id = 2",
        "ALTER TABLE t ADD code text",
        "UPDATE t SET code = customer",
        "ALTER TABLE t DROP customer",
        "ALTER TABLE t RENAME code TO customer",
        "ALTER TABLE t SET (erase_key = 'customer')",
        "ERASE FROM t WHERE customer = '20'");

    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + start)).isEqualTo("3 30");
    assertThat(queryChanges("id", start)).isEmpty();
    first.execute("RESTORE TABLE t TO VERSION AS OF " + start);
    assertDurableResult("SELECT * FROM t", "3 30");
  }

  private long createKeyedTable() {
    first.execute(
        "CREATE TABLE t (id integer, customer integer) WITH (unique_key = 'id', erase_key = 'customer', auto_compaction = false)",
        "INSERT INTO t VALUES (1, NULL), (2, 20), (3, 30)");
    return getVersion();
  }

  private long getVersion() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }

  private String queryBatches() {
    return first.query(
        "SELECT table_name, key_count FROM system.erasures WHERE schema_name = current_schema() ORDER BY 1");
  }

  private String queryChanges(String columns, long startVersion) {
    return second.query(
        "SELECT %s FROM table_changes('t', %d, %d) ORDER BY %s"
            .formatted(columns, startVersion, getVersion(), columns));
  }

  /** Leaves customer 42 in {@code t} beside its tombstone, as wrong statistics did in format 1. */
  static void eraseWithoutDeleting(InProcessCluster cluster, SqlClient client, String schemaName) {
    CommitService commits = cluster.getCommits();
    TableState table = commits.getFreshSnapshot().findTable(schemaName, "t");
    client.execute("TRUNCATE t", "ERASE FROM t WHERE customer = 42");
    TableDefinition definition = table.getDefinition();
    List<DataFile> files = table.getFiles().stream().map(FileVersion::file).toList();
    assertThat(
            MaintenanceCommits.tryCommit(
                commits,
                commits.getFreshSnapshot(),
                "INSERT",
                new Change.WriteRows(definition.id(), definition.schemaVersion(), files, Map.of())))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE FROM t WHERE customer = 42",
        "ERASE FROM t LIKE t",
        "DELETE FROM t WHERE id = 4; ERASE FROM t LIKE t",
        "CREATE TABLE u (LIKE t INCLUDING ALL); ERASE FROM t LIKE u"
      })
  void repeatedEraseHidesAndPurgesRowThatFirstOneMissed(String statements) {
    createKeyedTable();
    first.execute("INSERT INTO t VALUES (4, 42)");
    eraseWithoutDeleting(cluster, first, getSchemaName());
    long missed = getVersion();

    first.execute(statements.split("; "));

    assertThat(second.query("SELECT id FROM t FOR VERSION AS OF " + missed + " ORDER BY id"))
        .isEqualTo("1, 2, 3");
    assertThat(queryBatches()).isEqualTo("t 2");
    first.execute("RESTORE TABLE t TO VERSION AS OF " + missed);
    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 2, 3");
  }

  @Test
  void hidesVersionsFromBeforeColumnWithErasedDefault() {
    first.execute(
        "CREATE TABLE t (id integer)",
        "INSERT INTO t VALUES (1), (2)",
        "VACUUM t RETAIN '0 seconds'");
    long start = getVersion();
    first.execute(
        "ALTER TABLE t ADD customer integer DEFAULT 42",
        "ALTER TABLE t SET (erase_key = 'customer')",
        "ERASE FROM t WHERE customer = 7");
    assertThat(second.query("SELECT count(*) FROM t FOR VERSION AS OF " + start)).isEqualTo("2");

    first.execute("ERASE FROM t WHERE customer = 42");

    assertThat(second.query("SELECT * FROM t FOR VERSION AS OF " + start)).isEmpty();
  }

  @Test
  void restoreOmitsRowThatItsTransactionReassignedDeletedAndErased() {
    long start = createKeyedTable();

    first.execute(
        "BEGIN",
        "UPDATE t SET customer = 42 WHERE id = 2",
        "DELETE FROM t WHERE id = 2",
        "ERASE FROM t WHERE customer = 42",
        "RESTORE TABLE t TO VERSION AS OF " + start,
        "COMMIT");

    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 3");
  }

  @Test
  void batchOfRebuiltTableHasVersionAndDeadlineOfRepeatedErase() {
    createKeyedTable();
    first.execute("ERASE FROM t WHERE customer = 99", "OPTIMIZE t PURGE", "VACUUM t");
    first.execute("CREATE TABLE u (LIKE t INCLUDING ALL)", "INSERT INTO u TABLE t");
    first.execute("ERASE FROM t WHERE customer = 20");
    String query =
        "SELECT first_sequence, purge_deadline FROM system.erasures WHERE schema_name = current_schema() AND state = 'open'";
    String expected = first.query(query);

    first.execute(
        "BEGIN", "ERASE FROM u LIKE t", "DROP TABLE t", "ALTER TABLE u RENAME TO t", "COMMIT");

    assertThat(second.query(query)).isEqualTo(expected);
  }

  @Test
  void cutOffCoordinatorRefusesPastVersionsOfTableWithEraseKey() {
    String pastQuery = "SELECT count(*) FROM t FOR VERSION AS OF " + createKeyedTable();
    assertThat(first.query(pastQuery)).isEqualTo("3");
    cluster.killNode("coordinator-1");
    cluster.setInterceptor(
        call -> {
          if (call.nodeName().equals("coordinator-0")) {
            throw new IOException("connection timed out");
          }
          return call.action().call();
        });

    assertThat(first.tryExecute(pastQuery)).isEqualTo("57P03");
    first.execute("SET wharf.read_mode = 'last_known'");
    assertThat(first.query(pastQuery)).isEqualTo("3");
  }

  @Test
  void erasedDefaultRemovesNoRowThatHasAnotherKey() {
    first.execute("CREATE TABLE t AS SELECT generate_series(1, 3) AS id");
    long start = getVersion();
    first.execute(
        "ALTER TABLE t ADD customer integer DEFAULT 0",
        "UPDATE t SET customer = id WHERE id < 3",
        "ALTER TABLE t SET (erase_key = 'customer')",
        "ERASE FROM t WHERE customer = 0");

    assertThat(queryChanges("id, _change_type", start))
        .isEqualTo("1 update_postimage, 1 update_preimage, 2 update_postimage, 2 update_preimage");
    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + start)).isEqualTo("23514");
    assertDurableResult("SELECT id FROM t ORDER BY id", "1, 2");
  }
}
