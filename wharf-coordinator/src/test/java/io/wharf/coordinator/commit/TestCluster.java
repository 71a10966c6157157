package io.wharf.coordinator.commit;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.testports.TestPorts;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/** Coordinators in one process, on real sockets. A node can be paused or cut off from the store. */
final class TestCluster implements AutoCloseable {
  static final long TABLE_ID = 7;
  static final TableDefinition TABLE =
      new TableDefinition(
          TABLE_ID,
          "public",
          "t",
          1,
          List.of(new Field(1, "key", Type.BIGINT, false, null, Value.NULL, List.of(), List.of())),
          1,
          PartitionSpecs.UNPARTITIONED,
          List.of(),
          List.of(),
          Map.of());

  /** A coordinator whose peers reach it through a relay. */
  final class Node {
    final NodeAddress address;
    final RpcNode rpc;
    Path localDirectory = Files.createTempDirectory(directory, "node");
    CommitService service;
    volatile boolean storeIsDown;

    /** Runs before each evaluation of a predicate on this node. */
    volatile Runnable evaluationAction = () -> {};

    /** Selects, by its content, each conditional write of this node that fails. */
    volatile Predicate<byte[]> failsWrite = _ -> false;

    private final ServerSocket relay =
        new ServerSocket(TestPorts.reserveRange(1), 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
    private boolean killed;

    private Node() throws IOException {
      address = new NodeAddress("127.0.0.1", relay.getLocalPort());
      rpc = new RpcNode(address, RpcNode.ANY_WAREHOUSE, "", null);
      InetSocketAddress target =
          new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.reserveRange(1));
      rpc.listen(target);
      Thread.startVirtualThread(() -> acceptConnections(target));
    }

    void start(List<Node> coordinators) {
      service =
          CommitService.start(
              new NodeStore(this),
              rpc,
              localDirectory,
              coordinators.stream().map(node -> node.address).toList(),
              JoinOptions.DEFAULT,
              (read, files) -> {
                evaluationAction.run();
                return matchesAnyRow(read, files);
              },
              _ -> {},
              _ -> Map.of());
    }

    /** Freezes the calls to this node, their replies, and its own calls to the store. */
    void pause() {
      resumed = new CompletableFuture<>();
    }

    void resume() {
      resumed.complete(null);
    }

    void kill() throws IOException {
      if (!killed) {
        killed = true;
        storeIsDown = true;
        if (service != null) {
          service.close();
        }
        relay.close();
        for (Socket socket : sockets) {
          socket.close();
        }
        rpc.close();
        resume();
      }
    }

    private void acceptConnections(InetSocketAddress target) {
      try {
        while (true) {
          Socket client = relay.accept();
          Socket server = new Socket(target.getAddress(), target.getPort());
          sockets.addAll(List.of(client, server));
          Thread.startVirtualThread(() -> copy(client, server));
          Thread.startVirtualThread(() -> copy(server, client));
        }
      } catch (IOException e) {
        // The node was killed.
      }
    }

    private void copy(Socket from, Socket to) {
      byte[] buffer = new byte[1 << 16];
      try (to) {
        to.setTcpNoDelay(true);
        for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
          resumed.join();
          to.getOutputStream().write(buffer, 0, length);
        }
      } catch (IOException e) {
        // One side closed the connection.
      }
    }
  }

  private final class NodeStore implements ObjectStore {
    private final Node node;

    NodeStore(Node node) {
      this.node = node;
    }

    private ObjectStore connect() throws IOException {
      node.resumed.join();
      if (node.storeIsDown) {
        throw new IOException("503 Service Unavailable");
      }
      return store;
    }

    @Override
    public void put(String name, List<ByteBuffer> parts) throws IOException {
      connect().put(name, parts);
    }

    @Override
    public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
      return connect().replaceIfEqual(name, expected, content);
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) throws IOException {
      if (node.failsWrite.test(content)) {
        throw new IOException("503 Service Unavailable");
      }
      return connect().putIfAbsent(name, content);
    }

    @Override
    public byte[] get(String name) throws IOException {
      return connect().get(name);
    }

    @Override
    public void readRange(String name, long offset, int length, byte[] target) throws IOException {
      connect().readRange(name, offset, length, target);
    }

    @Override
    public List<ObjectInfo> list(String prefix) throws IOException {
      return connect().list(prefix);
    }

    @Override
    public void delete(String name) throws IOException {
      connect().delete(name);
    }

    @Override
    public void close() {}
  }

  final List<Node> nodes = new ArrayList<>();

  private final Path directory;
  private final ObjectStore store = new MemoryObjectStore();
  private final Map<Long, long[]> keysByFileId = new ConcurrentHashMap<>();

  /** Starts coordinators with an empty table of one column. The first holds the lease. */
  TestCluster(Path directory, int nodeCount) throws IOException {
    this.directory = directory;
    for (int i = 0; i < nodeCount; i++) {
      createNode();
    }
    nodes.forEach(node -> node.start(nodes));
    nodes
        .getFirst()
        .service
        .commit(CommitRequest.of(0, "CREATE TABLE", new Change.CreateTable(TABLE)), Duration.ZERO);
  }

  Node createNode() throws IOException {
    nodes.add(new Node());
    return nodes.getLast();
  }

  static ScanRead createRead(long key) {
    Domain domain =
        new Domain(Type.BIGINT, List.of(Domain.Range.between(Value.of(key), Value.of(key))), false);
    return new ScanRead(
        TABLE_ID,
        1,
        Map.of(1, domain),
        ByteBuffer.allocate(Long.BYTES).putLong(key).array(),
        List.of(),
        true,
        Map.of(),
        null);
  }

  /**
   * Deletes the rows with {@code deletedKey}, if it is not negative, and inserts {@code addedKeys}.
   */
  CommitRequest prepare(Node node, Transaction transaction, long deletedKey, long... addedKeys) {
    Snapshot snapshot = transaction.beginStatement(node.service.getFreshSnapshot());
    List<ScanRead> reads = deletedKey < 0 ? List.of() : List.of(createRead(deletedKey));
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    for (ScanRead read : reads) {
      for (FileVersion file : snapshot.findTable(TABLE_ID).prune(read.domains())) {
        RoaringBitmap positions = findPositions(file, deletedKey);
        if (!positions.isEmpty()) {
          positionDeletes.put(file.file().id(), DeletionVector.of(positions));
        }
      }
    }
    List<DataFile> files = addedKeys.length == 0 ? List.of() : List.of(createFile(addedKeys));
    transaction.record(reads, List.of(new Change.WriteRows(TABLE_ID, 1, files, positionDeletes)));
    return transaction.toRequest("TEST", 1, null);
  }

  long write(Node node, long deletedKey, long... addedKeys) {
    return node.service
        .commit(prepare(node, node.service.begin(false), deletedKey, addedKeys), Duration.ZERO)
        .sequence();
  }

  long countRows(Node node) {
    return node.service.getFreshSnapshot().findTable(TABLE_ID).getLiveRowCount();
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes) {
      node.kill();
    }
  }

  private DataFile createFile(long[] keys) {
    long fileId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    keysByFileId.put(fileId, keys);
    var summary = Arrays.stream(keys).summaryStatistics();
    ColumnStatistics statistics =
        new ColumnStatistics(1, Value.of(summary.getMin()), Value.of(summary.getMax()), 0, 0, null);
    return new DataFile(
        fileId,
        fileId + ".parquet",
        keys.length,
        1,
        0,
        List.of(),
        List.of(statistics),
        List.of(),
        null,
        null,
        /* sortFieldIds= */ null);
  }

  private boolean matchesAnyRow(ScanRead read, List<FileVersion> files) {
    long key = ByteBuffer.wrap(read.predicate()).getLong();
    return files.stream().anyMatch(file -> !findPositions(file, key).isEmpty());
  }

  private RoaringBitmap findPositions(FileVersion file, long key) {
    long[] keys = keysByFileId.get(file.file().id());
    RoaringBitmap positions = new RoaringBitmap();
    for (int position = 0; position < keys.length; position++) {
      if (keys[position] == key && !file.deleted().inlinePositions().contains(position)) {
        positions.add(position);
      }
    }
    return positions;
  }
}
