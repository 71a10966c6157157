package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.monitoring.NodeStatus;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.S3Options;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.tests.TestCluster;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.Worker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes work together if they use one and the same store, and only then. */
class SharedStoreTest {
  @TempDir Path directory;
  private InProcessCluster cluster;
  private SqlClient client;
  private List<NodeAddress> coordinators;

  @BeforeEach
  void startCluster() throws IOException {
    // With a disk cache, the nodes take their store for S3.
    cluster = new InProcessCluster(directory, 64 << 20, 16 << 20);
    client = cluster.connect(0);
    client.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 1 AS id");
    coordinators =
        List.of(cluster.getAddress("coordinator-0"), cluster.getAddress("coordinator-1"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void coordinatorWithAnotherWarehouseDoesNotStart() {
    cluster.killNode("coordinator-1");

    assertStartIsRefused(coordinators.getLast(), coordinators, new MemoryObjectStore());
  }

  @Test
  void coordinatorWithCopiedStoreDoesNotStart() throws IOException {
    cluster.killNode("coordinator-1");

    assertStartIsRefused(coordinators.getLast(), coordinators, copyStore());
  }

  @Test
  void copiedStoreDoesNotReplaceTheCoordinatorsOfItsOriginal() throws IOException {
    NodeAddress address = createAddress();

    assertStartIsRefused(address, List.of(address), copyStore());
  }

  @Test
  void workerWithCopiedStoreGetsNoTask() throws IOException {
    NodeAddress address = createAddress();
    NodeConfiguration configuration = createConfiguration(address, coordinators);
    ObjectStore copy = copyStore();
    int objectCount = copy.list("data/").size();
    String query = "SELECT reachable FROM system.nodes WHERE address = '" + address + "'";

    try (Worker _ = Worker.start(configuration, Node.open(configuration, copy))) {
      Concurrency.waitUntil("the worker is known", () -> !client.query(query).isEmpty());
      for (int round = 0; round < 10; round++) {
        client.execute("INSERT INTO t SELECT id FROM generate_series(1, 200000) AS g(id)");
        client.execute("UPDATE t SET id = id + 1 WHERE id % 1000 = 0");
      }

      assertThat(client.query(query)).isEqualTo("f");
      assertThat(copy.list("data/")).hasSize(objectCount);
    }
  }

  @Test
  void coordinatorThatOutlivesRestoreLeavesTheRestoredLogAlone() throws IOException {
    ObjectStore backup = new MemoryObjectStore();
    Backup.run(cluster.store, backup, false);
    client.execute("UPDATE t SET id = 2", "UPDATE t SET id = 3");
    for (ObjectStore.ObjectInfo object : cluster.store.list("")) {
      cluster.store.delete(object.name());
    }
    Restore.run(backup, cluster.store, null, false);

    assertThatThrownBy(() -> client.execute("INSERT INTO t VALUES (4)"))
        .hasMessageContaining("\"log/");
    assertThat(cluster.store.list("log/")).hasSize(1);
  }

  @Test
  void addedCoordinatorIsListedAndFindsTheWorkers() throws IOException {
    NodeAddress address = createAddress();
    NodeConfiguration configuration =
        createConfiguration(
            address, List.of(coordinators.getFirst(), coordinators.getLast(), address));

    try (Coordinator added =
        startCoordinator(configuration, Node.open(configuration, cluster.store))) {
      assertThat(
              client.queryLong(
                  "SELECT count(*) FROM system.nodes WHERE role = 'coordinator' AND reachable"))
          .isEqualTo(3);
      Concurrency.waitUntil(
          "the added coordinator reaches all workers",
          () ->
              added.getMonitoring().nodes().listNodes().stream()
                      .filter(NodeStatus::reachable)
                      .count()
                  == 3 + InProcessCluster.WORKER_COUNT);
    }
  }

  @Test
  void coordinatorThatReplacesAllOthersFindsTheWorkers() throws IOException {
    NodeAddress address = createAddress();
    cluster.killNode("coordinator-0");
    cluster.killNode("coordinator-1");
    NodeConfiguration configuration = createConfiguration(address, List.of(address));

    try (Coordinator added =
        Coordinator.start(
            configuration,
            Node.open(configuration, cluster.store),
            JoinOptions.DEFAULT,
            new IcebergImporter(),
            AdmissionLimits.DEFAULT)) {
      Concurrency.waitUntil(
          "the coordinator reaches all workers",
          () ->
              added.getMonitoring().nodes().listNodes().stream()
                      .filter(NodeStatus::reachable)
                      .count()
                  == 1 + InProcessCluster.WORKER_COUNT);
    }
  }

  @Test
  void workerWithAnotherListIsFoundBesideReachableWorkers() throws IOException {
    NodeConfiguration configuration =
        createConfiguration(createAddress(), List.of(createAddress()));

    try (Worker _ = Worker.start(configuration, Node.open(configuration, cluster.store))) {
      Concurrency.waitUntil(
          "the coordinator reaches the added worker",
          () ->
              client.queryLong(
                      "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND reachable")
                  == InProcessCluster.WORKER_COUNT + 1);
    }
  }

  private void assertStartIsRefused(
      NodeAddress address, List<NodeAddress> list, ObjectStore store) {
    NodeConfiguration configuration = createConfiguration(address, list);
    assertThatThrownBy(
            () -> {
              try (Node node = Node.open(configuration, store)) {
                startCoordinator(configuration, node).close();
              }
            })
        .hasMessageContaining("check --store on both");
    assertThat(client.execute("INSERT INTO t VALUES (2)")).isOne();
  }

  private static Coordinator startCoordinator(NodeConfiguration configuration, Node node) {
    return Coordinator.start(
        configuration, node, JoinOptions.DEFAULT, new IcebergImporter(), AdmissionLimits.DEFAULT);
  }

  private ObjectStore copyStore() throws IOException {
    ObjectStore copy = new MemoryObjectStore();
    for (ObjectStore.ObjectInfo object : cluster.store.list("")) {
      byte[] content = cluster.store.get(object.name());
      if (content != null) {
        copy.putIfAbsent(object.name(), content);
      }
    }
    return copy;
  }

  private static NodeAddress createAddress() {
    return new NodeAddress("127.0.0.1", TestCluster.findFreePorts(1));
  }

  private NodeConfiguration createConfiguration(NodeAddress address, List<NodeAddress> list) {
    return new NodeConfiguration(
        address,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()),
        "",
        "",
        null,
        list,
        URI.create("memory:/store"),
        S3Options.DEFAULT,
        directory.resolve("added"),
        2,
        1,
        16 << 20,
        64 << 20,
        0);
  }
}
