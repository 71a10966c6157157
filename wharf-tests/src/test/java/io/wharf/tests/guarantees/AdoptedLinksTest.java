package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ADD FILES refuses a symbolic link if adopting or skipping its file could be wrong. */
class AdoptedLinksTest extends ExternalFileTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"disk2", "lake"})
  void refusesRelocatedTargetOfLink(String newName) throws IOException {
    Path original = writeFile("disk1/a.parquet", "SELECT unnest([1, 2]) AS id");
    Path link = Files.createSymbolicLink(directory.resolve("lake"), Path.of("disk1"));
    client.execute(
        "CREATE TABLE t (id integer)",
        formatAddFiles("lake/"),
        formatAddFiles("lake/"),
        "DELETE FROM t WHERE id = 1",
        "OPTIMIZE t");
    Files.delete(link);
    Path moved = Files.move(original.getParent(), directory.resolve(newName));
    if (!moved.equals(link)) {
      Files.createSymbolicLink(link, moved);
    }

    assertOptionDecides("lake/", "2", "1, 2, 2");
  }

  @Test
  void refusesLinkInOtherPartitionThanEarlierStatement() throws IOException {
    Path target = writeFile("blob", "SELECT 1 AS id");
    for (String name : new String[] {"day=1", "day=2", "mirror/day=1"}) {
      Files.createSymbolicLink(
          Files.createDirectories(directory.resolve(name)).resolve("a.parquet"), target);
    }
    client.execute(
        "CREATE TABLE t (id integer, day integer) WITH (partitioning = 'day')",
        formatAddFiles("day=1/"),
        formatAddFiles("mirror/"),
        formatAddFiles("day=1/"));

    assertThat(client.tryExecute(formatAddFiles("day=2/"))).isEqualTo("22023");
    assertThat(client.query("TABLE t")).isEqualTo("1 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeWaitsForFormerTargetOfLinkInStoredPath(boolean compactsFirst) throws IOException {
    writeFile("day2/b.parquet", "SELECT 3 AS id");
    Path original = adoptPathWithLink(compactsFirst);
    if (compactsFirst) {
      assertOptionDecides("latest/", "1, 2", "1, 1, 2, 2");
    } else {
      client.execute("OPTIMIZE t");
    }
    moveLink("day2");
    client.execute("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t");

    String query =
        "SELECT location FROM system.residual_copies WHERE location LIKE '" + directory + "/%'";
    assertThat(client.query(query)).isEqualTo(original.toString());
    Files.delete(original);
    client.execute("VACUUM t");
    assertThat(client.query(query)).isEmpty();
  }

  @Test
  void listsNoLiveFileAsTargetOfLinkThatMovedUnnoticed() throws IOException {
    Path live = writeFile("day2/a.parquet", "SELECT 3 AS id");
    adoptPathWithLink(true);
    client.execute(formatAddFiles("day2/"));
    moveLink("day2");
    client.execute(formatAddFiles("latest/"));

    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    long tableId = snapshot.findTable("public", "t").getDefinition().id();
    assertThat(snapshot.getResidualCopies().getSequences(tableId))
        .doesNotContainKey(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, live.toString()));
  }

  @Test
  void addsNewTargetOfLinkInStoredPath() throws IOException {
    writeFile("day2/a.parquet", "SELECT 3 AS id");
    Path original = adoptPathWithLink(false);
    Files.copy(original, Files.createDirectory(directory.resolve("disk2")).resolve("a.parquet"));
    client.execute(formatAddFiles("latest/"), "OPTIMIZE t", formatAddFiles("latest/"));

    moveLink("disk2");
    assertOptionDecides("latest/", "1, 2", "1, 1, 2, 2");
    for (String target : new String[] {"day2", "day1", "day2"}) {
      moveLink(target);
      client.execute(formatAddFiles("latest/"));
      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("1, 2, 3");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "other"})
  void listsNoLinkThatMovedToLiveFile(String readingTable) throws IOException {
    writeFile("day2/a.parquet", "SELECT 3 AS id");
    Path original = adoptPathWithLink(true);
    assertOptionDecides("latest/", "1, 2", "1, 1, 2, 2");
    // Expires the tables that other tests have dropped, so that only an original delays the purge.
    client.execute("VACUUM DROPPED");
    client.execute("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t");
    moveLink("day2");
    client.execute(
        "CREATE TABLE IF NOT EXISTS other (id integer) WITH (auto_compaction = false)",
        "ALTER TABLE %s ADD FILES '%s/latest/a.parquet'".formatted(readingTable, directory));

    String stateQuery = "SELECT state FROM system.erasures WHERE schema_name = 'public'";
    assertThat(
            client.query(
                "SELECT location FROM system.residual_copies WHERE schema_name = 'public'"))
        .isEqualTo(original.toString());
    client.execute("VACUUM t");
    assertThat(client.query(stateQuery)).isEqualTo("residual");
    Files.delete(original);
    client.execute("VACUUM t");
    assertThat(client.query(stateQuery)).isEqualTo("purged");
    client.execute("DROP TABLE other");
  }

  @Test
  void linkToLiveFileRemainsOriginalOfOtherTable() throws IOException {
    writeFile("latest/a.parquet", "SELECT unnest([1, 2]) AS id");
    client.execute(
        "CREATE TABLE sharing (id integer) WITH (erase_key = 'id', auto_compaction = false)",
        "ALTER TABLE sharing ADD FILES '%s/latest/'".formatted(directory),
        "OPTIMIZE sharing");
    Path _ = adoptPathWithLink(false);
    client.execute("ERASE FROM sharing WHERE id = 1", "OPTIMIZE sharing PURGE", "VACUUM sharing");

    client.execute("TRUNCATE t", formatAddFiles("latest/"));
    client.execute("ERASE FROM t WHERE id = 9", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM sharing");

    assertThat(client.query("SELECT state FROM system.erasures WHERE table_name = 'sharing'"))
        .isEqualTo("residual");
    assertThat(
            client.query(
                "SELECT location FROM system.residual_copies WHERE table_name = 'sharing' AND location LIKE '%s/%%'"
                    .formatted(directory)))
        .contains(directory + "/latest/a.parquet");
    client.execute("SET LOCAL wharf.ignore_erasures = on; DROP TABLE sharing");
  }

  /** Leaves a stored path with a link, as earlier releases did, and returns its real path. */
  private Path adoptPathWithLink(boolean compactsFirst) throws IOException {
    writeFile("latest/a.parquet", "SELECT unnest([1, 2]) AS id");
    client.execute(
        "CREATE TABLE t (id integer) WITH (erase_key = 'id', auto_compaction = false)",
        formatAddFiles("latest/"));
    if (compactsFirst) {
      client.execute("OPTIMIZE t");
    }
    Path moved = Files.move(directory.resolve("latest"), directory.resolve("day1"));
    moveLink("day1");
    return moved.resolve("a.parquet");
  }

  private void moveLink(String target) throws IOException {
    Files.deleteIfExists(directory.resolve("latest"));
    Files.createSymbolicLink(directory.resolve("latest"), Path.of(target));
  }
}
