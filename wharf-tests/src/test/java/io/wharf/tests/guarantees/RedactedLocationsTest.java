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
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The alias of an adopted file's location does not prove that the file is deleted. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RedactedLocationsTest {
  private static final String STATES = "SELECT DISTINCT state FROM system.erasures";

  private static final String LAST_STATE =
      "SELECT state FROM system.erasures WHERE table_name = 't' ORDER BY last_sequence DESC LIMIT 1";

  /** All tables wait for a dropped table's originals, which would hide a loss in the transfer. */
  @Parameter private boolean dropsReplacedTables;

  private int rebuildCount;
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
    assertThat(client.query(LAST_STATE)).isEqualTo("residual");
    assertThat(client.query("SELECT DISTINCT kind FROM system.residual_copies"))
        .isEqualTo("adopted_file");
    assertThat(client.query("SELECT location FROM system.residual_copies WHERE table_name = 't'"))
        .contains(original.toString());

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
    String replacedName = "t_old" + rebuildCount++;
    client.execute(
        "CREATE TABLE rebuilt (LIKE t INCLUDING ALL)",
        "INSERT INTO rebuilt SELECT * FROM t",
        "BEGIN",
        "ERASE FROM rebuilt LIKE t",
        "ALTER TABLE t RENAME TO " + replacedName,
        "ALTER TABLE rebuilt RENAME TO t",
        "COMMIT");
    if (dropsReplacedTables) {
      client.execute("DROP TABLE " + replacedName);
    }
  }
}
