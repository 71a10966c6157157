package io.wharf.tests.guarantees;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements notice files that have moved, and paths that have other content. */
class ChangedFilesTest extends ExternalFileTestBase {
  private static final String IDS = "SELECT id FROM t ORDER BY id";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "hub=1/day=1 | depot=1/day=1 | ALTER TABLE t RENAME hub TO depot",
        "hub=1 | hub=1/day=2 | SELECT 1",
        "hub=1/day=2 | hub=1 | SELECT 1",
        "hub=1 | plain | SELECT 1",
        "hub=a b | hub=a%20b | SELECT 1",
        "hub=a%20b | HUB=a b | SELECT 1",
        "day=1 | day=01 | SELECT 1",
        "day=01 | day=1 | SELECT 1"
      })
  void refusesFileThatMovedWithinItsPartition(String oldName, String newName, String alteration)
      throws IOException {
    Path file = writeFile("old/" + oldName + "/a.parquet", "SELECT unnest([1, 2]) AS id");
    client.execute(
        "CREATE TABLE t (id int, hub text, day int) WITH (partitioning = 'hub, day')",
        formatAddFiles("old/"),
        "DELETE FROM t WHERE id = 2",
        "OPTIMIZE t",
        alteration);
    Files.move(
        file, Files.createDirectories(directory.resolve("new/" + newName)).resolve("a.parquet"));

    assertOptionDecides("new/", "1", "1, 1, 2");
  }

  @ParameterizedTest
  @CsvSource({
    "hub=1/day=2, hub=1, 40001, 1",
    "hub=1, hub=1/day=2, 40001, 1",
    "plain, hub=1, 40001, 1",
    "hub=1/day=1, hub=1/day=2, , 2"
  })
  void conflictsWithConcurrentAdoptionOfMovedFile(
      String ownName, String otherName, @Nullable String expectedState, String expectedCount)
      throws IOException {
    // The first adoption alters the table, which would conflict by itself.
    writeFile("initial/hub=9/day=9/a.parquet", "SELECT 0 AS id");
    writeFile("own/" + ownName + "/a.parquet", "SELECT 1 AS id");
    writeFile("other/" + otherName + "/a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id int, hub text, day int) WITH (partitioning = 'hub, day')",
        formatAddFiles("initial/"),
        "BEGIN",
        formatAddFiles("own/"));
    try (SqlClient other = cluster.connect(1)) {
      other.execute(formatAddFiles("other/"));
    }

    assertThat(client.tryExecute("COMMIT"))
        .isEqualTo(expectedState == null ? SqlClient.SUCCESS : expectedState);
    assertThat(client.query("SELECT count(*) FROM t WHERE id = 1")).isEqualTo(expectedCount);
  }

  @Test
  void adoptsMovedFileAfterTruncateInTheSameTransaction() throws IOException {
    writeFile("old/hub=1/a.parquet", "SELECT 1 AS id");
    writeFile("new/a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id int, hub text) WITH (partitioning = 'hub')", formatAddFiles("old/"));

    client.execute("BEGIN", "TRUNCATE t", formatAddFiles("new/"), "COMMIT");

    assertThat(client.query(IDS)).isEqualTo("1");
  }

  @Test
  void refusesCopyOfFileThatWasRecordedOnlyWithPaddedInteger() throws IOException {
    writeFile("old/day=01/a.parquet", "SELECT 1 AS id");
    writeFile("new/day=1/a.parquet", "SELECT 1 AS id");
    // A text column records only the spelled value, as log format 4 did for every type.
    client.execute(
        "CREATE TABLE t (id int, day text)",
        formatCopy("old/day=01/a.parquet"),
        "DROP TABLE t",
        "CREATE TABLE t (id int, day int) WITH (partitioning = 'day')",
        "INSERT INTO t VALUES (1, 1)");

    assertThat(client.tryExecute(formatAddFiles("new/"))).isEqualTo("55000");
  }

  @ParameterizedTest
  @CsvSource({"001", "00001"})
  void refusesCopyOfDeletedRowsThatWereRecordedOnlyWithWiderInteger(String text)
      throws IOException {
    writeFile("old/day=" + text + "/a.parquet", "SELECT 1 AS id");
    writeFile("new/day=1/a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id int, day text)",
        formatCopy("old/day=" + text + "/a.parquet"),
        "DROP TABLE t",
        "CREATE TABLE t (id int, day int) WITH (partitioning = 'day')",
        "INSERT INTO t VALUES (1, 1)",
        "DELETE FROM t");

    assertThat(client.tryExecute(formatAddFiles("new/"))).isEqualTo("55000");
  }

  @Test
  void refusesCopyUnderAnotherSpellingOfAnInstant() throws IOException {
    writeFile("old/hour=2024-01-01 00:00:00/a.parquet", "SELECT 1 AS id");
    writeFile("new/hour=2024-01-01 05:00:00+00/a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id int, hour timestamptz) WITH (partitioning = 'hour')",
        "BEGIN",
        "SET LOCAL TimeZone = 'America/New_York'",
        formatAddFiles("old/"),
        "COMMIT");

    assertOptionDecides("new/", "1", "1, 1");
  }

  @ParameterizedTest
  @CsvSource({"'', refuse", "not Parquet, skip"})
  void skipsKnownPathThatIsNoLongerReadable(String content, String option) throws IOException {
    Path file = writeFile("a.parquet", "SELECT 1 AS id");
    client.execute("CREATE TABLE t (id int)", formatAddFiles(""), "OPTIMIZE t");
    Files.writeString(file, content);
    writeFile("b.parquet", "SELECT 2 AS id");

    client.execute(formatAddFiles("", option), formatAddFiles(""));

    assertThat(client.query(IDS)).isEqualTo("1, 2");
  }

  @Test
  void addsEqualFilesOfEveryPartition() throws IOException {
    client.execute("CREATE TABLE t (id int, hub text, day int) WITH (partitioning = 'hub, day')");
    for (String partition :
        new String[] {"hub=1/day=1", "hub=2/day=2", "hub=1/day=2", "hub=2/day=1"}) {
      writeFile(partition + "/a.parquet", "SELECT 1 AS id");
      client.execute(formatAddFiles(""));
    }

    assertThat(client.query(IDS)).isEqualTo("1, 1, 1, 1");
  }

  @Test
  void refusesKnownPathWithNewContentOfEqualSize() throws IOException {
    Path file = writeFile("lake/a.parquet", "SELECT 1 AS id");
    client.execute("CREATE TABLE t (id int)", formatAddFiles("lake/"), "OPTIMIZE t");
    Path replacement = writeFile("next.parquet", "SELECT 2 AS id");
    assertThat(Files.size(replacement)).isEqualTo(Files.size(file));
    Files.move(replacement, file, REPLACE_EXISTING);

    assertThat(client.tryExecute(formatAddFiles("lake/"))).isEqualTo("55000");
    assertThat(client.tryExecute(formatAddFiles("lake/", "add"))).isEqualTo("55000");
    client.execute(formatAddFiles("lake/", "skip"), formatAddFiles("lake/"));
    assertThat(client.query(IDS)).isEqualTo("1");
  }

  @Test
  void skipsKnownPathThatWasReplacedByItsCopy() throws IOException {
    Path file = writeFile("lake/a.parquet", "SELECT 1 AS id");
    client.execute("CREATE TABLE t (id int)", formatAddFiles("lake/"));
    Files.move(Files.copy(file, directory.resolve("copy")), file, REPLACE_EXISTING);

    client.execute(formatAddFiles("lake/"));

    assertThat(client.query(IDS)).isEqualTo("1");
  }

  @Test
  void rebuildDoesNotInheritFileThatItsCopyMissed() throws IOException {
    writeFile("a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id int)",
        formatAddFiles(""),
        "CREATE TABLE rebuilt (LIKE t)",
        "INSERT INTO rebuilt TABLE t");
    writeFile("b.parquet", "SELECT 2 AS id");
    client.execute(formatAddFiles(""), "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t");

    assertOptionDecides("", "1", "1, 2");
  }

  @Test
  void twoReferencesAgreeOrFailWhileTheFileIsReplaced() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "v\n100000000\n");
    String query =
        "SELECT 1 / (a.v = b.v)::int FROM read_csv('%1$s') a, read_csv('%1$s') b (v bigint)"
            .formatted(file);
    assertThat(client.query(query)).isEqualTo("1");
    AtomicBoolean isRunning = new AtomicBoolean(true);
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              for (int value = 100_000_001; isRunning.get(); value++) {
                Path next = Files.writeString(directory.resolve("next"), "v\n" + value + "\n");
                // Inodes are reused faster than the file system's clock advances.
                Files.setLastModifiedTime(next, FileTime.fromMillis(value));
                Files.move(next, file, ATOMIC_MOVE);
              }
              return null;
            });
    Thread.ofPlatform().start(writer);

    try {
      assertThat(Collections.nCopies(200, query))
          .map(client::tryExecute)
          .isSubsetOf(SqlClient.SUCCESS, "55000");
    } finally {
      isRunning.set(false);
      assertThat(writer).succeedsWithin(Duration.ofMinutes(1));
    }
  }
}
