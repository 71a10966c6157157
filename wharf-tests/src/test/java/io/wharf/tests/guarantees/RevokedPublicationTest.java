package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.iceberg.RestCatalog;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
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

  /** The second load has resolved the name, and waits for the first one during the swap. */
  @Test
  void loadFindsSuccessorOfTableThatIsDroppedWhileItWaits(@TempDir Path directory)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t AS SELECT 1 AS id");
      CompletableFuture<Void> reached = new CompletableFuture<>();
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      ObjectStore pausedStore =
          (ObjectStore)
              Proxy.newProxyInstance(
                  ObjectStore.class.getClassLoader(),
                  new Class<?>[] {ObjectStore.class},
                  (_, method, arguments) -> {
                    if (method.getName().startsWith("put")) {
                      reached.complete(null);
                      resumed.join();
                    }
                    return method.invoke(cluster.store, arguments);
                  });
      RestCatalog catalog = new RestCatalog(cluster.getCommits(), pausedStore, "/store/");
      FutureTask<String> firstLoad = new FutureTask<>(() -> loadMetadataName(catalog));
      FutureTask<String> secondLoad = new FutureTask<>(() -> loadMetadataName(catalog));
      try {
        Thread.ofPlatform().start(firstLoad);
        Concurrency.waitUntil("the first load writes", reached::isDone);
        Thread waiter = Thread.ofPlatform().start(secondLoad);
        Concurrency.waitUntil(
            "the second load waits",
            () ->
                Arrays.stream(waiter.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("publishTable")));
        client.execute("CREATE TABLE next AS TABLE t; DROP TABLE t; ALTER TABLE next RENAME TO t");
      } finally {
        resumed.complete(null);
      }

      assertThat(secondLoad.get()).isNotEqualTo(firstLoad.get());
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
