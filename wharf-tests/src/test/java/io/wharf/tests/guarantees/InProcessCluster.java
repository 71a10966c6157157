package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.erasure.Purger;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.monitoring.Monitoring;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.protocol.PostgresServer;
import io.wharf.server.protocol.ServerOptions;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.S3Options;
import io.wharf.table.Environment;
import io.wharf.table.log.CommitLog;
import io.wharf.testports.TestPorts;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.Worker;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real nodes and sockets in the test's process, on a store in memory. A test fixes an interleaving
 * by intercepting the nodes' calls to the store.
 */
public final class InProcessCluster implements AutoCloseable {
  /** A call of {@link ObjectStore}'s method {@code methodName}, which {@code action} makes. */
  record StoreCall(
      String nodeName,
      String methodName,
      String objectName,
      List<Object> arguments,
      Callable<Object> action) {
    boolean writes(String suffix) {
      return methodName.equals("put") && objectName.endsWith(suffix);
    }

    boolean appendsToLog() {
      return methodName.equals("putIfAbsent") && objectName.startsWith("log/");
    }
  }

  /** Returns the result that the node sees. */
  interface Interceptor {
    Object intercept(StoreCall call) throws Exception;
  }

  /** Holds one call until it is resumed. */
  record Pause(
      CompletableFuture<StoreCall> reached,
      CompletableFuture<Void> resumed,
      CompletableFuture<Void> finished) {
    StoreCall awaitCall() {
      return reached.orTimeout(1, TimeUnit.MINUTES).join();
    }

    /** Returns once the call has been made. */
    void resume() {
      resumed.complete(null);
      finished.join();
    }
  }

  private static final int COORDINATOR_COUNT = 2;
  static final int WORKER_COUNT = 3;
  private static final Interceptor NO_FAULT = call -> call.action().call();

  /** Returns the number of sessions or attempts that outlasted {@code timeout}. */
  private interface DrainAction {
    int drain(Duration gracePeriod, Duration timeout) throws InterruptedException;
  }

  ObjectStore store;
  private final Map<String, DrainAction> drainActions = new ConcurrentHashMap<>();

  private Path directory;
  private final long queryMemoryBytes;
  private final long diskCacheBytes;
  private final Coordinator[] coordinators = new Coordinator[COORDINATOR_COUNT];
  private final int workerCount;
  private final int firstPort;
  private final Map<String, Runnable> stopActions = new ConcurrentHashMap<>();
  private final int[] clientPorts = new int[COORDINATOR_COUNT];
  private final List<SqlClient> clients = new CopyOnWriteArrayList<>();
  private volatile Interceptor interceptor = NO_FAULT;
  private Set<Long> earlierTableIds = Set.of();

  public InProcessCluster(Path directory) throws IOException {
    this(directory, 400 << 20);
  }

  InProcessCluster(Path directory, long queryMemoryBytes) throws IOException {
    this(directory, queryMemoryBytes, 0);
  }

  InProcessCluster(Path directory, long queryMemoryBytes, long diskCacheBytes) throws IOException {
    this(directory, queryMemoryBytes, diskCacheBytes, new MemoryObjectStore(), WORKER_COUNT);
  }

  public InProcessCluster(Path directory, ObjectStore store) throws IOException {
    this(directory, 400 << 20, 0, store, WORKER_COUNT);
  }

  private InProcessCluster(
      Path directory,
      long queryMemoryBytes,
      long diskCacheBytes,
      ObjectStore store,
      int workerCount)
      throws IOException {
    this.workerCount = workerCount;
    this.firstPort = TestPorts.reserveRange(COORDINATOR_COUNT + workerCount);
    this.store = store;
    this.diskCacheBytes = diskCacheBytes;
    this.directory = directory;
    this.queryMemoryBytes = queryMemoryBytes;
    restartNodes();
  }

  /** Starts nodes that hedge their requests to a remote store, and cache it on disk. */
  public static InProcessCluster startOnRemoteStore(Path directory) throws IOException {
    return startWithDiskCaches(directory, WORKER_COUNT);
  }

  static InProcessCluster startWithDiskCaches(Path directory, int workerCount) throws IOException {
    return new InProcessCluster(
        directory, 400 << 20, 64 << 20, new MemoryObjectStore(true), workerCount);
  }

  static InProcessCluster startOnRemoteStore(Path directory, int workerCount) throws IOException {
    return new InProcessCluster(directory, 64 << 20, 0, new MemoryObjectStore(true), workerCount);
  }

  public static InProcessCluster startWithWorkers(Path directory, int workerCount)
      throws IOException {
    return new InProcessCluster(directory, 64 << 20, 0, new MemoryObjectStore(), workerCount);
  }

  /** Returns a connection that {@link #reset} closes. */
  SqlClient connect(int coordinatorIndex) {
    return connect(coordinatorIndex, "user=wharf");
  }

  /** Logs in with the URL parameters {@code login}. */
  SqlClient connect(int coordinatorIndex, String login) {
    SqlClient client =
        new SqlClient(
            "jdbc:postgresql://127.0.0.1:" + clientPorts[coordinatorIndex] + "/wharf?" + login);
    clients.add(client);
    return client;
  }

  public int getClientPort(int coordinatorIndex) {
    return clientPorts[coordinatorIndex];
  }

  void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  Monitoring getMonitoring(int coordinatorIndex) {
    return coordinators[coordinatorIndex].getMonitoring();
  }

  /** Stores the first coordinator's snapshot as a checkpoint, which the next start loads. */
  public void writeCheckpoint() throws IOException {
    CommitLog.open(Environment.createSystem(store, Runnable::run), CommitLog.DEFAULT_HISTORY_BYTES)
        .getLogStore()
        .writeCheckpoint(getCommits().getFreshSnapshot());
  }

  public ObjectStore getStore() {
    return store;
  }

  public CommitService getCommits() {
    return coordinators[0].getCommits();
  }

  Coordinator getCoordinator(int coordinatorIndex) {
    return coordinators[coordinatorIndex];
  }

  /** Appends what both coordinators have recorded, as a running server does every 10 s. */
  public void flushHistory() {
    Stream.of(coordinators).forEach(coordinator -> coordinator.getHistory().flush());
  }

  Purger getPurger() {
    return coordinators[0].getPurger();
  }

  /** Stores the views now, if a coordinator is the leader. */
  void storeViews() {
    Stream.of(coordinators).forEach(coordinator -> coordinator.getViews().storeViews());
  }

  Compactor getCompactor() {
    return coordinators[0].getCompactor();
  }

  /** Makes a purge fail when it evicts the caches, until {@link #removeInterceptor}. */
  void failListingOfNodes() {
    setInterceptor(
        call -> {
          if (call.methodName().equals("list") && call.objectName().equals("nodes/")) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });
  }

  void removeInterceptor() {
    interceptor = NO_FAULT;
  }

  /**
   * Pauses the next call that matches {@code filter}, before it reaches the store. Tables from
   * before the last {@link #reset} are ignored, since compaction may write to them at any time. The
   * hedges of a paused put wait for it, and write nothing.
   */
  Pause pauseNextCall(Predicate<StoreCall> filter) {
    Set<Long> ignoredTableIds = earlierTableIds;
    Pause pause =
        new Pause(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    setInterceptor(
        call -> {
          ObjectNames.ParsedName name = ObjectNames.parse(call.objectName());
          if ((name != null && ignoredTableIds.contains(name.tableId())) || !filter.test(call)) {
            return call.action().call();
          }
          if (!pause.reached().complete(call)) {
            return isHedge(call, pause.reached().join())
                ? pause.finished().join()
                : call.action().call();
          }
          pause.resumed().join();
          try {
            return call.action().call();
          } finally {
            pause.finished().complete(null);
          }
        });
    return pause;
  }

  private boolean isHedge(StoreCall call, StoreCall original) {
    return diskCacheBytes > 0 && original.writes("") && call.writes(original.objectName());
  }

  /** Closes the node's sockets and discards its memory. A paused store call can still complete. */
  public void killNode(String nodeName) {
    requireNonNull(stopActions.remove(nodeName)).run();
  }

  /** Drains and stops a node. Returns the number of sessions or attempts that it aborted. */
  int drainNode(String nodeName, Duration gracePeriod, Duration timeout) {
    DrainAction drainAction = drainActions.get(nodeName);
    try {
      int abortedCount = drainAction.drain(gracePeriod, timeout);
      killNode(nodeName);
      return abortedCount;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Ends a test: closes its connections, removes its faults and restarts the nodes it killed. */
  void reset() throws IOException {
    clients.forEach(SqlClient::close);
    clients.clear();
    earlierTableIds =
        store.list(ObjectNames.DATA_PREFIX).stream()
            .map(object -> requireNonNull(ObjectNames.parse(object.name())).tableId())
            .collect(Collectors.toSet());
    removeInterceptor();
    restartNodes();
  }

  /**
   * Stops all nodes, and starts them on a new store with local directories in {@code newDirectory}.
   */
  public void replaceWarehouse(Path newDirectory) throws IOException {
    clients.forEach(SqlClient::close);
    clients.clear();
    close();
    store = new MemoryObjectStore(store.isRemote());
    directory = newDirectory;
    restartNodes();
  }

  /** Starts the nodes that are down, and waits until each coordinator reaches all workers. */
  public void restartNodes() throws IOException {
    if (stopActions.size() == COORDINATOR_COUNT + workerCount) {
      return;
    }
    for (int index = 0; index < COORDINATOR_COUNT + workerCount; index++) {
      String nodeName =
          index < COORDINATOR_COUNT
              ? "coordinator-" + index
              : "worker-" + (index - COORDINATOR_COUNT);
      if (!stopActions.containsKey(nodeName)) {
        stopActions.put(nodeName, startNode(nodeName, index));
      }
    }
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      SqlClient client = connect(index);
      // A coordinator that awaits its admission refuses fresh reads.
      client.execute("SET wharf.read_mode = 'last_known'");
      Concurrency.waitUntil(
          "all workers are reachable",
          () ->
              client.queryLong(
                      "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND reachable")
                  == workerCount);
    }
  }

  /** Kills and starts both coordinators, which then know only the running workers. */
  void restartCoordinators() throws IOException {
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      String nodeName = "coordinator-" + index;
      killNode(nodeName);
      stopActions.put(nodeName, startNode(nodeName, index));
    }
  }

  /** Stops all nodes. {@link #restartNodes} starts them again on the same store. */
  @Override
  public void close() {
    List.copyOf(stopActions.keySet()).forEach(this::killNode);
  }

  /** Returns the action that stops the node. */
  private Runnable startNode(String nodeName, int index) throws IOException {
    NodeConfiguration configuration =
        new NodeConfiguration(
            getAddress(index),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort + index),
            "",
            "",
            null,
            IntStream.range(0, COORDINATOR_COUNT).mapToObj(this::getAddress).toList(),
            // Only a remote store is cached on disk. No node opens this URI.
            URI.create(
                diskCacheBytes > 0
                    ? "s3://store"
                    : "memory:" + directory.toUri().getRawPath() + "store"),
            S3Options.DEFAULT,
            directory.resolve(nodeName),
            2,
            1,
            64 << 20,
            queryMemoryBytes,
            diskCacheBytes);
    Node node = Node.open(configuration, createStoreView(nodeName));
    if (index >= COORDINATOR_COUNT) {
      Worker worker = Worker.start(configuration, node);
      drainActions.put(nodeName, (_, timeout) -> worker.drain(timeout));
      return worker::close;
    }
    Coordinator coordinator =
        Coordinator.start(
            configuration,
            node,
            // An earlier cluster on this store had this PID. A restart has the directory lock.
            new JoinOptions(coordinators[index] == null, false),
            new IcebergImporter(),
            AdmissionLimits.DEFAULT);
    PostgresServer server =
        new PostgresServer(
            new ServerOptions(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                false,
                null,
                1000),
            coordinator);
    clientPorts[index] = server.getPort();
    coordinators[index] = coordinator;
    drainActions.put(
        nodeName,
        (gracePeriod, timeout) -> {
          coordinator.startDraining();
          return server.drain(gracePeriod, timeout);
        });
    return () -> {
      server.close();
      coordinator.close();
    };
  }

  NodeAddress getAddress(String nodeName) {
    int index = Integer.parseInt(nodeName.substring(nodeName.indexOf('-') + 1));
    return getAddress(nodeName.startsWith("worker") ? COORDINATOR_COUNT + index : index);
  }

  private NodeAddress getAddress(int index) {
    return new NodeAddress("127.0.0.1", firstPort + index);
  }

  private ObjectStore createStoreView(String nodeName) {
    AtomicBoolean closed = new AtomicBoolean();
    ObjectStore target = store;
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              // Interceptors see each deletion of a batch.
              if (method.getName().equals("deleteAll")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              if (method.getName().equals("close")) {
                return closed.getAndSet(true);
              }
              if (method.getName().equals("isThrottled")) {
                return target.isThrottled();
              }
              if (method.getName().equals("estimateClockMillis")) {
                return target.estimateClockMillis();
              }
              if (method.getName().equals("isRemote")) {
                return target.isRemote();
              }
              if (closed.get()) {
                throw new IOException(nodeName + " was killed");
              }
              try {
                return interceptor.intercept(
                    new StoreCall(
                        nodeName,
                        method.getName(),
                        arguments == null ? "" : String.valueOf(arguments[0]),
                        arguments == null ? List.of() : Arrays.asList(arguments),
                        () -> method.invoke(target, arguments)));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
