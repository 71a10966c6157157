package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The alias of an adopted file's location does not prove that the file is deleted. */
class RedactedLocationsTest {
  private static final String STATES = "SELECT DISTINCT state FROM system.erasures";

  private @TempDir Path directory;
  private @TempDir Path lake;
  private Path original;
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void adoptFileAndRebuildTable() throws IOException {
    cluster = new InProcessCluster(directory, 400 << 20, 64 << 20);
    client = cluster.connect(0);
    original = lake.resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(3) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE t (id bigint) WITH (erase_key = 'id', auto_compaction = false)",
        "ALTER TABLE t ADD FILES '%s/'".formatted(lake));
    rebuildTable();
    purgeKey(0);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void secondRebuildKeepsOriginalListed() throws IOException {
    rebuildTable();
    assertThat(client.query("SELECT DISTINCT location FROM system.residual_copies"))
        .isEqualTo(original.toString());

    assertPurgeWaitsForOriginal();
  }

  @Test
  void aliasThatEarlierBuildInheritedKeepsOriginalListed() throws IOException {
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    long tableId = requireNonNull(snapshot.findTable("public", "t")).getDefinition().id();
    ResidualCopy alias =
        new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, original.toString()).toRedacted();
    cluster
        .getCommits()
        .commit(
            CommitRequest.of(
                snapshot.getSequence(),
                "ALTER TABLE",
                new Change.AddResidualCopies(tableId, 0, List.of(alias))),
            Duration.ZERO);

    assertPurgeWaitsForOriginal();
  }

  private void assertPurgeWaitsForOriginal() throws IOException {
    purgeKey(1);
    assertThat(client.query(STATES)).contains("residual");

    Files.delete(original);
    client.execute("VACUUM");
    assertThat(client.query(STATES)).isEqualTo("purged");
    assertThat(client.query("SELECT count(*) FROM system.residual_copies")).isEqualTo("0");
  }

  private void purgeKey(int id) {
    client.execute(
        "ERASE FROM t WHERE id = " + id, "OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED");
  }

  private void rebuildTable() {
    client.execute(
        "CREATE TABLE rebuilt (LIKE t INCLUDING ALL)",
        "INSERT INTO rebuilt SELECT * FROM t",
        "BEGIN",
        "ERASE FROM rebuilt LIKE t",
        "ALTER TABLE t RENAME TO t_old",
        "ALTER TABLE rebuilt RENAME TO t",
        "COMMIT",
        "DROP TABLE t_old");
  }
}
