package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFileReplicaTest {
  private static final int WORKER_COUNT = 4;
  private static final int FILE_COUNT = 12;

  @TempDir private Path directory;

  @Test
  void secondReplicaLoadsEachSmallFileThatIsReadRepeatedly() throws IOException {
    try (InProcessCluster cluster = InProcessCluster.startWithDiskCaches(directory, WORKER_COUNT)) {
      SqlClient client = cluster.connect(0);
      client.execute(
          """
          CREATE TABLE t WITH (partitioning = 'day', auto_compaction = false)
          AS SELECT g %% %d AS day, g AS id FROM generate_series(1, %d) g"""
              .formatted(FILE_COUNT, FILE_COUNT * 6000));
      Map<String, Set<String>> readersByFile = new HashMap<>();
      requireNonNull(cluster.getCommits().getFreshSnapshot().findTable("public", "t"))
          .getFiles()
          .forEach(
              version ->
                  readersByFile.put(version.file().objectName(), ConcurrentHashMap.newKeySet()));
      assertThat(readersByFile).hasSize(FILE_COUNT);
      for (int index = 0; index < WORKER_COUNT; index++) {
        cluster.killNode("worker-" + index);
        Files.move(directory.resolve("worker-" + index), directory.resolve("lost-disk-" + index));
      }
      cluster.restartNodes();
      cluster.setInterceptor(
          call -> {
            Set<String> readers = readersByFile.get(call.objectName());
            if (readers != null && call.nodeName().startsWith("worker")) {
              readers.add(call.nodeName());
            }
            return call.action().call();
          });
      client.execute("SET wharf.result_cache = off");

      Concurrency.waitUntil(
          "two workers have read each file",
          () -> {
            assertThat(client.queryLong("SELECT count(*) FROM t WHERE id % 2 = 0"))
                .isEqualTo(FILE_COUNT * 3000);
            return readersByFile.values().stream().allMatch(readers -> readers.size() >= 2);
          });
    }
  }
}
