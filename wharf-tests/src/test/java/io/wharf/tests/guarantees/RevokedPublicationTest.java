package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.iceberg.RestCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedPublicationTest {
  private static final Pattern METADATA_NAME =
      Pattern.compile("iceberg/tables/[^\"]+\\.metadata\\.json");

  /** The collector's first listing lacks the lease, as if that had arrived just afterward. */
  @Test
  void loadAfterPurgeDoesNotReuseRevokedSeries(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      RestCatalog catalog = new RestCatalog(cluster.getCommits(), cluster.store, "/store/");
      client.execute(
          "CREATE TABLE t WITH (erase_key = 'id') AS SELECT id FROM generate_series(1, 20000) id",
          "ERASE FROM t WHERE id = 42",
          "OPTIMIZE t PURGE");
      String revokedName = loadMetadataName(catalog);
      client.execute("CREATE TABLE other (id integer)");
      AtomicBoolean hasListedLeases = new AtomicBoolean();
      cluster.setInterceptor(
          call ->
              call.methodName().equals("list")
                      && call.objectName().startsWith("iceberg/leases/")
                      && !hasListedLeases.getAndSet(true)
                  ? List.of()
                  : call.action().call());
      client.execute("VACUUM t RETAIN '0 seconds'");
      assertThat(cluster.store.get(revokedName)).isNull();

      assertThat(cluster.store.get(loadMetadataName(catalog))).isNotNull();
    }
  }

  private static String loadMetadataName(RestCatalog catalog) {
    String reply =
        catalog
            .handleRequest(
                "GET", List.of("v1", "namespaces", "public", "tables", "t"), null, "wharf")
            .toString();
    return METADATA_NAME.matcher(reply).results().findFirst().orElseThrow().group();
  }
}
