package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Undo on the stores of earlier releases, which recorded no RESTORE and no replaced column. */
class ReleasedRestoreTest {
  @Test
  void refusesUnkeyedRowBesideRenamedFormerKey(@TempDir Path directory) throws Exception {
    try (ObjectStore store = ReleasedStoreTest.unpackStore("renamed-key.tar.gz", directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      SqlClient client = cluster.connect(0);

      client.execute("ERASE FROM t WHERE customer = 42");

      assertThat(client.tryExecute("SELECT id FROM t FOR VERSION AS OF 4")).isEqualTo("72000");
      assertThat(client.tryExecute("RESTORE TABLE t TO VERSION AS OF 4")).isEqualTo("72000");
      assertThat(client.query("SELECT id FROM t FOR VERSION AS OF 5")).isEqualTo("3");
      assertThat(client.query("SELECT id FROM t")).isEqualTo("3");
    }
  }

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
