package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** REVERT on the store that {@code released/restored-row.sql} wrote, whose RESTORE has no mark. */
class ReleasedRestoreTest {
  @Test
  void revertSkipsRowThatWasRestoredAndDeletedAgain(@TempDir Path directory) throws Exception {
    try (ObjectStore store = ReleasedStoreTest.unpackStore("restored-row.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);
      assertThat(client.query("SELECT _change_type FROM table_changes('t', 4, 5)"))
          .isEqualTo("delete, delete");

      client.execute("REVERT TABLE t VERSION 5 WITH (deleted_rows = 'reinsert')");

      assertThat(client.query("SELECT id FROM t ORDER BY id")).isEqualTo("2, 3");
    }
  }
}
