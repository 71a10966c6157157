package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ADD FILES notices rows that the table has or had, in files with other bytes. */
class RewrittenFilesTest extends ExternalFileTestBase {
  private static final String CREATE_TABLE = "CREATE TABLE t (id bigint, name text, hub int)";
  private static final String COUNTS = "SELECT count(*), count(DISTINCT id) FROM t";

  private static String selectRows(int firstId, int endId) {
    return "SELECT id, nullif('n' || id %% 7, 'n0') AS name FROM range(%d, %d) r (id)"
        .formatted(firstId, endId);
  }

  private void assertSkippedOrRefused(String pattern, String countsAfterSkip) {
    String initialCounts = client.query(COUNTS);
    assertThat(client.tryExecute(formatAddFiles(pattern))).isEqualTo("55000");
    assertThat(client.query(COUNTS)).isEqualTo(initialCounts);
    client.execute(formatAddFiles(pattern, "skip"), formatAddFiles(pattern));
    assertThat(client.query(COUNTS)).isEqualTo(countsAfterSkip);
  }

  @Test
  void optionDecidesOnRewrittenFile() throws IOException {
    writeFile("a.parquet", "SELECT unnest([1, 2]) AS id");
    client.execute(CREATE_TABLE, formatAddFiles(""), "DELETE FROM t WHERE id = 2", "OPTIMIZE t");
    writeFile("b.parquet", "SELECT unnest([2, 1])::bigint AS id");

    assertOptionDecides("", "1", "1, 1, 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5_000, 70_000})
  void rewrittenFileRevivesNoDeletedRow(int rowCount) throws IOException {
    writeFile("a.parquet", selectRows(0, rowCount));
    client.execute(CREATE_TABLE, formatAddFiles(""), "DELETE FROM t", "OPTIMIZE t");
    writeFile(
        "b.parquet",
        "SELECT name, NULL::int AS hub, id FROM (%s) ORDER BY id DESC"
            .formatted(selectRows(0, rowCount)));

    assertSkippedOrRefused("", "0 0");
  }

  @Test
  void rewrittenFileRevivesNoRowAfterDropColumn() throws IOException {
    writeFile("a.parquet", selectRows(0, 300));
    client.execute(
        CREATE_TABLE,
        formatAddFiles(""),
        "DELETE FROM t WHERE id < 150",
        "ALTER TABLE t DROP COLUMN name");
    writeFile("b.parquet", selectRows(0, 300) + " ORDER BY id DESC");

    assertSkippedOrRefused("", "150 150");
  }

  /** No row stays live, so only the ledger can recognize the rewrite. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP COLUMN name; %1$s",
        "%1$s; ALTER TABLE t DROP COLUMN name",
        "ALTER TABLE t DROP COLUMN name; %1$s; ALTER TABLE t ADD COLUMN note text; %1$s",
        "ALTER TABLE t DROP COLUMN name; %1$s; ALTER TABLE t ADD COLUMN name text",
        "%1$s; ALTER TABLE t DROP COLUMN name; ALTER TABLE t ADD COLUMN name text; %1$s",
        "ALTER TABLE t DROP COLUMN name; ALTER TABLE t ADD COLUMN name text; %1$s",
        "CREATE TABLE rebuilt AS TABLE t; %2$s"
      })
  void rewrittenFileRevivesNoRowAfterRebuild(String script) throws IOException {
    String rows = "SELECT *, (id %% 5)::int AS hub FROM (%s)".formatted(selectRows(0, 300));
    String swap = "BEGIN; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT";
    writeFile("old/a.parquet", rows);
    client.execute(
        CREATE_TABLE, formatAddFiles("old/"), "DELETE FROM t", "INSERT INTO t (id) VALUES (-1)");
    client.execute(
        script
            .formatted("CREATE TABLE rebuilt (LIKE t); INSERT INTO rebuilt TABLE t; " + swap, swap)
            .split(";"));
    writeFile("new/b.parquet", rows + " ORDER BY id DESC");

    assertSkippedOrRefused("new/", "1 1");
  }

  @ParameterizedTest
  @CsvSource({"name, label, zone", "zone, name, zone", "zone, name, label"})
  void renameInLikeCopyKeepsRowDigests(String renamed, String secondName, String thirdName)
      throws IOException {
    String rows = "SELECT id, 'n' || id AS %s, id + 7 AS %s FROM range(300) r (id)";
    writeFile("first.parquet", selectRows(-9, 0));
    writeFile("a.parquet", rows.formatted("name", "zone"));
    client.execute(
        CREATE_TABLE,
        formatAddFiles("first.parquet"),
        "CREATE TABLE rebuilt (LIKE t); INSERT INTO rebuilt TABLE t",
        "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t",
        "ALTER TABLE t ADD COLUMN zone bigint",
        formatAddFiles("a.parquet"),
        "DELETE FROM t",
        "ALTER TABLE t RENAME %s TO label".formatted(renamed));
    writeFile("b.parquet", rows.formatted(secondName, thirdName) + " ORDER BY id DESC");

    assertSkippedOrRefused("b.parquet", "0 0");
  }

  @Test
  void refusesRunOfRowsWithinMergedFile() throws IOException {
    client.execute(
        CREATE_TABLE,
        "INSERT INTO t SELECT id, nullif('n' || id % 7, 'n0') FROM generate_series(0, 2999) id WHERE id < 1000 OR id >= 1500");
    writeFile("rewritten.parquet", selectRows(500, 1_500));

    assertRefusedDespiteSkip();
  }

  @Test
  void refusesFileWithInvalidValueInDroppedColumn() throws IOException {
    writeFile("a.parquet", "SELECT 1 AS id, DATE '2026-01-01' AS day");
    client.execute(
        "CREATE TABLE t (id int, day date)", formatAddFiles(""), "ALTER TABLE t DROP COLUMN day");
    writeFile("b.parquet", "SELECT 2 AS id, DATE 'infinity' AS day");

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("22003");
    assertThat(client.query(COUNTS)).isEqualTo("1 1");
  }

  @Test
  void likeCopyIgnoresInvalidValueInColumnThatSourceDropped() throws IOException {
    writeFile("a.parquet", "SELECT 1 AS id, DATE '2026-01-01' AS day");
    client.execute(
        "CREATE TABLE t (id int, day date, due date)",
        formatAddFiles(""),
        "ALTER TABLE t DROP COLUMN day",
        "CREATE TABLE rebuilt (LIKE t); INSERT INTO rebuilt TABLE t",
        "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t");
    writeFile("b.parquet", "SELECT 2 AS id, DATE 'infinity' AS day");
    writeFile("c.parquet", "SELECT 3 AS id, DATE 'infinity' AS due");

    client.execute(formatAddFiles("b.parquet"));

    assertThat(client.tryExecute(formatAddFiles("c.parquet"))).isEqualTo("22003");
    assertThat(client.query(COUNTS)).isEqualTo("2 2");
  }

  @Test
  void addedColumnSharesNoDigestIdWithRenamedOne() throws IOException {
    writeFile("a.parquet", "SELECT 1 AS id, 'a' AS name");
    client.execute(
        CREATE_TABLE,
        formatAddFiles(""),
        "CREATE TABLE rebuilt (LIKE t); INSERT INTO rebuilt TABLE t",
        "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t",
        "ALTER TABLE t RENAME name TO label",
        "ALTER TABLE t ADD COLUMN name text");
    writeFile("b.parquet", "SELECT 2 AS id, 'x' AS label, 'y' AS name");
    writeFile("c.parquet", "SELECT 2 AS id, 'y' AS label, 'x' AS name");

    client.execute(formatAddFiles("b.parquet"), formatAddFiles("c.parquet"));

    assertThat(client.query(COUNTS)).isEqualTo("3 2");
  }

  @Test
  void addsOneOfTwoFilesWithEqualRows() throws IOException {
    writeFile("hub=1/a.parquet", selectRows(0, 10));
    writeFile("flat.parquet", "SELECT *, 1 AS hub FROM (%s)".formatted(selectRows(0, 10)));
    client.execute(CREATE_TABLE + " WITH (partitioning = 'hub')");

    assertSkippedOrRefused("", "10 10");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void skipsCompactedFilesAndAddsNewOne(int outputCount) throws IOException {
    writeFile("a.parquet", selectRows(0, 4_000));
    writeFile("b.parquet", selectRows(4_000, 9_000));
    client.execute(CREATE_TABLE, formatAddFiles(""));
    for (int index = 0; index < outputCount; index++) {
      writeFile(
          "compacted" + index + ".parquet",
          selectRows(0, 9_000) + " WHERE id % " + outputCount + " = " + index);
    }
    writeFile("new.parquet", selectRows(9_000, 9_500));

    assertSkippedOrRefused("", "9500 9500");
  }

  @Test
  void excludesCompactedFileWhoseRowsHaveChanged() throws IOException {
    writeFile("a.parquet", selectRows(0, 4_000));
    writeFile("b.parquet", selectRows(4_000, 9_000));
    client.execute(CREATE_TABLE, formatAddFiles(""), "UPDATE t SET name = '' WHERE id % 100 = 1");
    writeFile("compacted.parquet", selectRows(0, 9_000));
    writeFile("new.parquet", selectRows(9_000, 9_500));
    assertRefusedDespiteSkip();

    client.execute(formatAddFiles("compacted.parquet", "exclude"), formatAddFiles(""));

    assertThat(client.query(COUNTS)).isEqualTo("9500 9500");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 | 90000",
        "SELECT 1 | 1100000",
        "UPDATE t SET name = '' | 9000",
        "DELETE FROM t WHERE id % 10 > 0 | 9000",
        "DELETE FROM t | 20000"
      })
  void refusesCompactedFileWithFewLiveRows(String change, int rowCount) throws IOException {
    writeFile("hub=1/a.parquet", selectRows(0, 4_000));
    writeFile("hub=1/b.parquet", selectRows(4_000, 9_000));
    client.execute(
        CREATE_TABLE + " WITH (partitioning = 'hub')", formatAddFiles(""), change, "OPTIMIZE t");
    writeFile("hub=1/compacted.parquet", selectRows(0, rowCount) + " ORDER BY hash(id)");

    assertRefusedDespiteSkip();
  }

  @Test
  void refusesOutputsThatDivideAdoptedFile() throws IOException {
    writeFile("a.parquet", selectRows(0, 1_000));
    client.execute(CREATE_TABLE, formatAddFiles(""));
    for (int index = 0; index < 10; index++) {
      writeFile(
          "compacted" + index + ".parquet", selectRows(0, 10_000) + " WHERE id % 10 = " + index);
    }

    assertRefusedDespiteSkip();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "auto_compaction = false | SELECT 1 | id % 10 = 3",
        "auto_compaction = false | SELECT 1 | id < 400 OR id >= 9000",
        "auto_compaction = false | DELETE FROM t WHERE id % 7 = 0 | id % 10 = 3",
        "sorted_by = 'name' | OPTIMIZE t | id % 10 = 3",
        "partitioning = 'bucket(4, id)' | OPTIMIZE t | id % 10 = 3"
      })
  void refusesSingleOutputWithPartOfAdoptedFile(String option, String change, String condition)
      throws IOException {
    writeFile("a.parquet", selectRows(0, 1_000));
    client.execute(CREATE_TABLE + " WITH (" + option + ")", formatAddFiles(""), change);
    writeFile(
        "compacted.parquet", selectRows(0, 10_000) + " WHERE " + condition + " ORDER BY hash(id)");

    assertRefusedDespiteSkip();
  }

  @ParameterizedTest
  @CsvSource({"SELECT 1, UNION", "SELECT 1, UNION ALL", "OPTIMIZE t, UNION ALL"})
  void refusesCompactionOfOverlappingBatches(String change, String union) throws IOException {
    client.execute(CREATE_TABLE + " WITH (auto_compaction = false)");
    List<String> batches = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      batches.add(selectRows(700 * index, 700 * index + 1_000));
      writeFile(index + ".parquet", batches.getLast());
      client.execute(formatAddFiles(""));
    }
    client.execute(change);
    batches.add(selectRows(2_400, 6_000));
    writeFile("compacted.parquet", String.join(" " + union + " ", batches) + " ORDER BY id");

    assertRefusedDespiteSkip();
  }

  @Test
  void refusesCompactionOfFewInsertedRows() throws IOException {
    client.execute(
        CREATE_TABLE,
        "INSERT INTO t SELECT id, nullif('n' || id % 7, 'n0') FROM generate_series(0, 299) id");
    writeFile("compacted.parquet", selectRows(0, 2_000));

    assertRefusedDespiteSkip();
  }

  @ParameterizedTest
  @CsvSource({
    "100, 5000, 1000, 1",
    "500, 500, 10000, 1",
    "2000, 2000, 1000000, 4",
    "60, 900, 40, 1"
  })
  void addsRandomRowsAtAnyDensity(int firstCount, int laterCount, int valueCount, int skew)
      throws IOException {
    client.execute("CREATE TABLE t (id bigint)");
    for (int index = 0; index < 6; index++) {
      writeFile(
          index + ".parquet",
          "SELECT floor(%d * pow(hash(i + %d) %% 1000003 / 1000003, %d))::bigint AS id FROM range(%d) r (i)"
              .formatted(valueCount, 10_000 * index, skew, index == 0 ? firstCount : laterCount));
      client.execute(formatAddFiles(""));
    }

    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(firstCount + 5L * laterCount);
  }

  @Test
  void refusesCompactionOfManySmallFiles() throws IOException {
    for (int index = 0; index < 50; index++) {
      writeFile(index + ".parquet", selectRows(100 * index, 100 * index + 100));
    }
    client.execute(CREATE_TABLE, formatAddFiles(""));
    writeFile("compacted.parquet", selectRows(0, 50_000));

    assertRefusedDespiteSkip();
  }

  private void assertRefusedDespiteSkip() {
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
    assertThatThrownBy(() -> client.execute(formatAddFiles("", "skip")))
        .hasMessageContaining("copied_files = 'exclude'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 900})
  void skipsNoFileWithNewRows(int newRowCount) throws IOException {
    writeFile("a.parquet", selectRows(0, 9_000));
    client.execute(CREATE_TABLE, formatAddFiles(""));
    writeFile("b.parquet", selectRows(0, 9_000 + newRowCount));
    assertRefusedDespiteSkip();

    client.execute(
        "MERGE INTO t USING read_parquet('%s/b.parquet') s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.name)"
            .formatted(directory));

    assertSkippedOrRefused("", "%1$d %1$d".formatted(9_000 + newRowCount));
  }

  private void writeOtherPairing(int rowCount) throws IOException {
    String query = "SELECT id, ((id + %d) %% %d)::int AS hub FROM range(%2$d) r (id)";
    writeFile("a.parquet", query.formatted(0, rowCount));
    client.execute(CREATE_TABLE, formatAddFiles(""));
    writeFile("b.parquet", query.formatted(1, rowCount));
  }

  @Test
  void addsLargeFileThatDiffersOnlyInPairing() throws IOException {
    writeOtherPairing(70_000);

    client.execute(formatAddFiles("", "skip"));

    assertThat(client.query(COUNTS)).isEqualTo("140000 70000");
  }

  @Test
  void skipsNoFileForInexactDigest() throws IOException {
    writeOtherPairing(1_100_000);

    assertRefusedDespiteSkip();
  }

  @Test
  void refusesSortedFileWhoseGroupsStartWithNewRows() throws IOException {
    writeFile("a.parquet", selectRows(0, 6_400) + " WHERE id % 10 > 0");
    client.execute(CREATE_TABLE, formatAddFiles(""));
    writeFile("b.parquet", selectRows(0, 6_400));

    assertRefusedDespiteSkip();
  }

  @Test
  void addsSortedFileWhoseGroupsStartWithPresentRows() throws IOException {
    // The negative ids keep the bounds from ruling out a repetition.
    writeFile("a.parquet", selectRows(-6_400, 6_400) + " WHERE id % 10 = 0 OR id < 0");
    client.execute(CREATE_TABLE, formatAddFiles(""));
    writeFile("b.parquet", selectRows(0, 6_400));

    client.execute(formatAddFiles("", "skip"));

    assertThat(client.query("SELECT count(DISTINCT id) FROM t")).isEqualTo("12800");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT *", "SELECT *, NULL::int AS hub"})
  void refusesCompactedFileWithNullKeys(String selectList) throws IOException {
    writeFile("a.parquet", selectRows(0, 150));
    writeFile("b.parquet", selectRows(150, 300));
    client.execute(CREATE_TABLE + " WITH (unique_key = 'id, hub')", formatAddFiles(""));
    writeFile("compacted.parquet", "%s FROM (%s)".formatted(selectList, selectRows(0, 300)));

    assertSkippedOrRefused("", "300 300");
  }

  @Test
  void refusesFileOfInsertedRowsOfEveryType() throws IOException {
    writeFile(
        "a.parquet",
        """
        SELECT id, 'NaN'::double AS ratio, [id, NULL] AS items, {'sku': 'a'} AS label,
          MAP {'k': 1.5::double} AS weights, (-id)::decimal(9, 2) AS charge, true AS is_open,
          DATE '2026-01-01' AS day, 'x'::blob AS code FROM range(100) r (id)""");
    client.execute(
        """
        CREATE TABLE t (id bigint, ratio float8, items bigint[], label row(sku text),
          weights map(text, float8), charge numeric(30, 2), is_open boolean, day date, code bytea,
          payload json, details jsonb, payloads json[], pause interval)
          WITH (unknown_former_names = false)""",
        "BEGIN",
        "INSERT INTO t SELECT * FROM read_parquet('%s/a.parquet')".formatted(directory),
        "COMMIT");
    editFooter(directory.resolve("a.parquet"), footer -> footer.setCreated_by("another engine"));
    Files.move(directory.resolve("a.parquet"), directory.resolve("b.parquet"));

    assertSkippedOrRefused("", "100 100");
  }

  @Test
  void addsNewRowsWithinTheBoundsOfPresentOnes() throws IOException {
    client.execute(CREATE_TABLE);
    for (int index = 0; index < 3; index++) {
      // Each file also repeats a twenty-fifth of the previous one.
      writeFile(
          index + ".parquet",
          selectRows(0, 3_000) + " WHERE id % 3 = " + index + " OR id % 75 = " + (index - 1));
      client.execute(formatAddFiles(""));
    }

    assertThat(client.query(COUNTS)).isEqualTo("3080 3000");
  }

  @Test
  void addsRowsThatRepeatByChance() throws IOException {
    client.execute("CREATE TABLE t (id bigint)");
    for (int index = 0; index < 12; index++) {
      writeFile(
          index + ".parquet",
          "SELECT (hash(i + %d) %% 1000)::bigint AS id FROM range(250) r (i)"
              .formatted(250 * index));
      client.execute(formatAddFiles(""));
    }

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("3000");
  }

  @Test
  void addsBatchesOfDistinctRowsThatOverlapByChance() throws IOException {
    client.execute("CREATE TABLE t (id bigint)");
    for (int index = 0; index < 40; index++) {
      writeFile(
          index + ".parquet",
          "SELECT id FROM range(5000) r (id) ORDER BY md5(id || '/%d') LIMIT 1000"
              .formatted(index));
      if (index == 1) {
        // The table has no duplicates yet, so this file may as well be a compaction's output.
        assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("55000");
        client.execute(formatAddFiles("", "add"));
      }
      client.execute(formatAddFiles(""));
    }

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("40000");
  }

  @Test
  void addsFilesThatDifferOnlyInPairingOrNestedValues() throws IOException {
    writeFile("a.parquet", "SELECT unnest([1, 2]) AS id, unnest([[1], [2]]) AS items");
    client.execute("CREATE TABLE t (id int, items int[])", formatAddFiles(""));
    writeFile("b.parquet", "SELECT unnest([1, 2]) AS id, unnest([[2], [1]]) AS items");

    client.execute(formatAddFiles(""));

    assertThat(client.query(COUNTS)).isEqualTo("4 2");
  }

  @Test
  void addsRewrittenFileAfterTruncate() throws IOException {
    writeFile("a.parquet", selectRows(0, 10));
    writeFile("b.parquet", selectRows(0, 10) + " ORDER BY id DESC");
    client.execute(CREATE_TABLE, formatAddFiles("a.parquet"));

    client.execute("BEGIN", "TRUNCATE t", formatAddFiles("b.parquet"), "COMMIT");

    assertThat(client.query(COUNTS)).isEqualTo("10 10");
  }

  @ParameterizedTest
  @CsvSource({"0, 40001, 600 600", "900, 00000, 1500 1500"})
  void conflictsWithConcurrentAdoptionOfContainedFile(
      int firstId, String expectedState, String expectedCounts) throws IOException {
    writeFile("initial.parquet", selectRows(10_000, 10_100));
    writeFile("output.parquet", selectRows(0, 900));
    writeFile("input.parquet", selectRows(firstId, firstId + 500));
    client.execute(
        CREATE_TABLE, formatAddFiles("initial.parquet"), "BEGIN", formatAddFiles("output.parquet"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(formatAddFiles("input.parquet"));
    }

    assertThat(client.tryExecute("COMMIT")).isEqualTo(expectedState);
    assertThat(client.query(COUNTS)).isEqualTo(expectedCounts);
  }

  @Test
  void conflictsWithConcurrentAdoptionOfRewrittenFile() throws IOException {
    // The first adoption alters the table, which would conflict by itself.
    writeFile("initial.parquet", selectRows(0, 10));
    writeFile("a.parquet", selectRows(10, 23));
    writeFile("b.parquet", selectRows(10, 23) + " ORDER BY id DESC");
    client.execute(
        CREATE_TABLE, formatAddFiles("initial.parquet"), "BEGIN", formatAddFiles("a.parquet"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(formatAddFiles("b.parquet"));
    }

    assertThat(client.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(client.query(COUNTS)).isEqualTo("23 23");
  }
}
