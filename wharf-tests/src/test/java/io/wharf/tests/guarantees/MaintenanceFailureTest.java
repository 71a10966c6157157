package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Automatic compaction continues when a rewrite cannot sort or cannot succeed. */
class MaintenanceFailureTest {
  private static final String FILE_COUNT = "SELECT count(*) FROM system.files WHERE table_name = ";

  @Test
  void mergesFilesThatDoNotFitInMemoryBesideFailingTables(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 32 << 20)) {
      SqlClient client = cluster.connect(0);
      List<String> tableNames = List.of("a", "b", "c", "d", "t");
      for (String name : tableNames) {
        client.execute(
            "CREATE TABLE %s (id integer, x text) WITH (sorted_by = 'id', auto_compaction = false)"
                .formatted(name));
        for (int index = 0; index < (name.equals("t") ? 16 : 2); index++) {
          client.execute(
              "INSERT INTO %s SELECT 16 * id + %d, repeat('x', 200) || id FROM generate_series(1, %d) id"
                  .formatted(name, index, name.equals("t") ? 8000 : 1));
        }
      }
      for (String objectName :
          client.queryRows("SELECT object_name FROM system.files WHERE table_name <> 't'")) {
        cluster.store.delete(objectName);
      }
      tableNames.forEach(
          name -> client.execute("ALTER TABLE %s SET (auto_compaction = true)".formatted(name)));
      Concurrency.waitUntil("t is compacted", () -> client.queryLong(FILE_COUNT + "'t'") == 1);
      assertThat(client.query("SELECT count(*), count(DISTINCT id) FROM t"))
          .isEqualTo("128000 128000");
      assertThat(client.queryLong(FILE_COUNT + "'a'")).isEqualTo(2);
    }
  }
}
