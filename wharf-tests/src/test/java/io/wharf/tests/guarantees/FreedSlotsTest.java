package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import io.wharf.table.log.SlotNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a warehouse whose expired log slots have been deleted. */
class FreedSlotsTest {
  @TempDir private Path directory;

  @Test
  void restartPurgeBackupRestoreAndVerificationNeedNoFreedSlot() throws IOException {
    try (InProcessCluster cluster =
            new InProcessCluster(directory, new DirectoryObjectStore(directory.resolve("store")));
        ObjectStore store = new DirectoryObjectStore(directory.resolve("store"));
        ObjectStore backup = new DirectoryObjectStore(directory.resolve("backup"));
        ObjectStore restored = new DirectoryObjectStore(directory.resolve("restored"))) {
      SqlClient client = cluster.connect(0);
      client.execute("CREATE TABLE t (id int) WITH (erase_key = 'id')");
      Path positionFile = directory.resolve("coordinator-0/log-position");
      Path oldPositionFile = Files.copy(positionFile, directory.resolve("old-position"));
      for (int round = 0; round < 2; round++) {
        for (int index = 0; index < 100; index++) {
          client.execute("INSERT INTO t VALUES (%d)".formatted(100 * round + index));
        }
        client.execute("VACUUM RETAIN '0 seconds'");
        cluster.getCommits().getMaintenance().freeSlots(0);
        assertThat(store.list(SlotNames.PREFIX)).hasSizeLessThan(50);
      }

      cluster.close();
      Files.copy(oldPositionFile, positionFile, StandardCopyOption.REPLACE_EXISTING);
      cluster.restartNodes();

      client = cluster.connect(1);
      assertThat(client.tryExecute("SELECT * FROM t FOR VERSION AS OF 50")).isEqualTo("72000");
      client.execute(
          "ERASE FROM t WHERE id = 7", "OPTIMIZE t PURGE", "VACUUM t", "VACUUM RETAIN '0 seconds'");
      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
      assertThat(client.query("SELECT count(*), sum(id) FROM t")).isEqualTo("199 19893");
      assertThat(Verifier.verify(store, true).corruptions()).isEmpty();
      Backup.run(store, backup, false);
      assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();

      client.execute("ERASE FROM t WHERE id = 8", "VACUUM RETAIN '0 seconds'");
      cluster.getCommits().getMaintenance().freeSlots(0);
      Restore.run(backup, restored, store, false);

      try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
        SqlClient copyClient = copy.connect(0);
        copyClient.execute("INSERT INTO t VALUES (8), (200)", "VACUUM RETAIN '0 seconds'");
        copy.getCommits().getMaintenance().freeSlots(0);
        assertThat(copyClient.query("SELECT count(*), sum(id) FROM t")).isEqualTo("199 20085");
        assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();
      }
    }
  }
}
