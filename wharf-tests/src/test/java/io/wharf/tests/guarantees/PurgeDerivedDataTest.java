package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A purge also removes what other statements have derived from the erased rows. */
class PurgeDerivedDataTest {
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void purgeDeletesKeySetsUnderOtherTablesAndKeepsTheirHistory() throws IOException {
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT n::bigint * n * 1000003 AS id FROM generate_series(1, 20000) n",
        "CREATE TABLE other AS SELECT n::bigint * 1000003 AS id FROM generate_series(1, 100000) n");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("MERGE INTO other USING t ON other.id = t.id WHEN MATCHED THEN DELETE");
    assertThat(listKeySets()).isNotEmpty();

    client.execute("ERASE FROM t WHERE id = 1000003", "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(listKeySets()).isEmpty();
    assertThat(client.query("SELECT count(*) FROM other FOR VERSION AS OF " + version))
        .isEqualTo("100000");
  }

  private List<String> listKeySets() throws IOException {
    return cluster.store.list(ObjectNames.DATA_PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(name -> name.endsWith(".keys"))
        .toList();
  }
}
