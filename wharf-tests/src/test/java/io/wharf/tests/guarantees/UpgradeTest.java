package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.DroppedTables;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.SlotNames;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The conversion of an earlier release's store. */
class UpgradeTest {
  private static final int EARLIER_PROTOCOL_VERSION = 3;

  @TempDir Path directory;

  @Test
  void redactedCheckpointOfThirdReleaseStillKnowsItsDroppedTables() throws Exception {
    try (ObjectStore store = ReleasedFormatThreeTest.unpackStoreAndLake(directory)) {
      String name = store.list(LogStore.CHECKPOINT_PREFIX).getFirst().name();
      byte[] released = store.getExisting(name);
      // That release has dropped no table then.
      byte[] original =
          LaterErasuresTest.withFormatVersion(
              Envelope.CHECKPOINT.wrap(
                  Envelope.CHECKPOINT.unwrap(name, released, Stored.Checkpoint.parser()).toBuilder()
                      .clearFormerNames()
                      .build()),
              Envelope.getVersion(released));
      store.put(name, List.of(ByteBuffer.wrap(original)));
      try (InProcessCluster cluster = new InProcessCluster(directory, store)) {
        cluster.connect(0).execute("OPTIMIZE contacts PURGE", "VACUUM contacts");
      }

      assertThat(store.getExisting(name)).isNotEqualTo(original);
      DroppedTables dropped = StoreAudit.openLog(store).getLatest().getDroppedTables();
      assertThat(dropped.findEntry(DroppedTables.UNRECORDED_ID)).isNull();
    }
  }

  @Test
  void batchThatWasRewrittenBeforeOldCheckpointWaitsForUnrecordedTables() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory)) {
      cluster
          .connect(0)
          .execute(
              "CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id",
              "CREATE TABLE scratch AS TABLE t",
              "DROP TABLE scratch",
              "ERASE FROM t WHERE id = 2",
              "OPTIMIZE t PURGE",
              "CREATE SCHEMA later");
      cluster.writeCheckpoint();
      cluster.close();
      // The first two releases recorded no dropped tables.
      String name = cluster.store.list(LogStore.CHECKPOINT_PREFIX).getLast().name();
      Stored.Checkpoint checkpoint =
          Envelope.CHECKPOINT.unwrap(
              name, cluster.store.getExisting(name), Stored.Checkpoint.parser());
      byte[] earlier =
          Envelope.CHECKPOINT.wrap(checkpoint.toBuilder().clearDroppedTables().build());
      cluster.store.put(name, List.of(ByteBuffer.wrap(earlier)));
      cluster.restartNodes();
      SqlClient client = cluster.connect(0);

      client.execute("VACUUM DROPPED", "VACUUM t");
      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("residual");

      client.execute("VACUUM RETAIN '0 seconds'");
      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    }
  }

  @Test
  void purgeWaitsForTemporaryTableThatThirdReleaseDidNotRecord() throws Exception {
    try (ObjectStore store = ReleasedFormatThreeTest.unpackStoreAndLake(directory);
        InProcessCluster cluster = new InProcessCluster(directory, store)) {
      cluster
          .connect(0)
          .execute(
              "CREATE TABLE scratch WITH (auto_compaction = false) AS SELECT 1 AS id",
              "DROP TABLE scratch");
      cluster.writeCheckpoint();
      cluster.close();
      String name = store.list(LogStore.CHECKPOINT_PREFIX).getLast().name();
      Stored.Checkpoint.Builder checkpoint =
          Envelope.CHECKPOINT
              .unwrap(name, store.getExisting(name), Stored.Checkpoint.parser())
              .toBuilder();
      List<Stored.Checkpoint.FormerName> recorded =
          checkpoint.getDroppedTables().getEntriesList().stream()
              .filter(entry -> !entry.getName().equals("scratch"))
              .toList();
      checkpoint.getDroppedTablesBuilder().clearEntries().addAllEntries(recorded);
      store.put(name, List.of(ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()))));
      cluster.restartNodes();
      SqlClient client = cluster.connect(0);
      String stateQuery = "SELECT state FROM system.erasures WHERE table_name = 'contacts'";

      client.execute("OPTIMIZE contacts PURGE", "VACUUM DROPPED", "VACUUM contacts");
      assertThat(client.query(stateQuery)).isEqualTo("rewritten");

      client.execute("VACUUM RETAIN '0 seconds'");
      assertThat(client.query(stateQuery)).isIn("purged", "residual");
    }
  }

  @Test
  void refusesStoreWhoseCommitterStillRunsEarlierRelease() throws IOException {
    ObjectStore store = new MemoryObjectStore();
    UUID warehouseId = UUID.randomUUID();
    try (ServerSocket committer = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread _ = Thread.startVirtualThread(() -> sendEarlierGreeting(committer, warehouseId));
      store.putIfAbsent(
          SlotNames.FIRST_NAME,
          Envelope.ENTRY.wrap(
              Stored.Entry.newBuilder()
                  .setWarehouseId(ValueCodec.encodeUuid(warehouseId))
                  .setCommitter("127.0.0.1:" + committer.getLocalPort())
                  .build()));

      assertThatThrownBy(() -> new InProcessCluster(directory, store).close())
          .hasFieldOrPropertyWithValue("sqlState", SqlState.CONFIG_FILE_ERROR)
          .hasMessageContaining("an earlier release still runs");
    }
    assertThat(store.list(SlotNames.PREFIX)).hasSize(1);
  }

  private static void sendEarlierGreeting(ServerSocket server, UUID warehouseId) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept();
          DataOutputStream greeting = new DataOutputStream(socket.getOutputStream())) {
        greeting.writeInt(EARLIER_PROTOCOL_VERSION);
        greeting.writeLong(warehouseId.getMostSignificantBits());
        greeting.writeLong(warehouseId.getLeastSignificantBits());
      } catch (IOException e) {
        if (!server.isClosed()) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }
}
