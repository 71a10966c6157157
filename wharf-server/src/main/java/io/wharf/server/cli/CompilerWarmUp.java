package io.wharf.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.commit.JoinOptions;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.TaskActivity;
import io.wharf.worker.Worker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs statements on a private, temporary warehouse in this process, so that the JVM compiles the
 * engine before clients wait for it. Until they are compiled, the Vector API kernels allocate for
 * every operation.
 *
 * <p>The request path needs about a thousand statements, which no start should wait for. So after a
 * first period, they continue while the node is idle.
 *
 * <p>Invariant: no statement starts while the node has real work.
 */
final class CompilerWarmUp implements ClientChannel {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerWarmUp.class);
  private static final long CACHE_BYTES = 32 << 20;
  private static final int THREAD_COUNT = 2;
  private static final int MAX_STATEMENT_COUNT = 3000;

  /** The whole warm-up lasts at most this many times its first period. */
  private static final int MAX_DURATION_RATIO = 8;

  /** A node that has run this many tasks or statements is in use, and they compile the rest. */
  private static final int MAX_REAL_TASK_COUNT = 100;

  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(200);

  private static final TaskActivity NO_ACTIVITY = new TaskActivity(0, 0);

  private final NodeConfiguration node;
  private final Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final Duration firstPeriod;
  private final int rowCount;
  private final CountDownLatch firstPeriodEnd = new CountDownLatch(1);
  private final CompletableFuture<Integer> statementCount = new CompletableFuture<>();
  private volatile Supplier<TaskActivity> activitySource = () -> NO_ACTIVITY;
  private boolean hasStarted;

  /** Only the warm-up's thread uses these. */
  private TaskActivity lastActivity = NO_ACTIVITY;

  private long startNanos;

  /** The statements use a table of {@code rowCount} rows. None runs if {@code firstPeriod} is 0. */
  CompilerWarmUp(NodeConfiguration node, Duration firstPeriod, int rowCount) {
    this.node = node;
    this.directory = node.localDirectory().resolve("warm-up");
    this.firstPeriod = firstPeriod;
    this.rowCount = rowCount;
  }

  /**
   * Starts the statements of a node that serves nothing yet, and returns after the first period.
   */
  void runFirstPeriod() throws InterruptedException {
    startThread(Duration.ZERO);
    firstPeriodEnd.await();
  }

  /**
   * Lets statements start only while {@code activity} shows no real work. Without {@link
   * #runFirstPeriod}, the first also waits until the node has been idle for {@code startDelay}.
   */
  void runWhileIdle(Supplier<TaskActivity> activity, Duration startDelay) {
    activitySource = activity;
    if (!hasStarted) {
      startThread(startDelay);
    }
  }

  /** Waits for the end of the warm-up, and returns the number of statements that it has run. */
  int awaitStatementCount() {
    return statementCount.join();
  }

  private void startThread(Duration startDelay) {
    hasStarted = true;
    Thread.ofPlatform().daemon().name("warm-up").start(() -> run(startDelay));
  }

  /** A failure only leaves the node slower, so it is logged. */
  private void run(Duration startDelay) {
    try {
      startNanos = System.nanoTime();
      int count = awaitIdle(startDelay) ? runStatements() : 0;
      if (count > 0) {
        LOG.info("warmed up with {} statements", count);
      }
      statementCount.complete(count);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("the warm-up failed", e);
      statementCount.completeExceptionally(e);
    } finally {
      firstPeriodEnd.countDown();
    }
  }

  private int runStatements() throws IOException, InterruptedException {
    deleteDirectory(directory);
    NodeAddress coordinatorAddress = findFreeAddress();
    NodeConfiguration configuration = configure(coordinatorAddress, coordinatorAddress);
    int count;
    try (Coordinator coordinator =
            Coordinator.start(
                configuration,
                Node.open(configuration),
                JoinOptions.DEFAULT,
                new IcebergImporter(),
                AdmissionLimits.DEFAULT);
        Worker _ = Worker.start(configure(findFreeAddress(), coordinatorAddress));
        ClientSession session = coordinator.openSession("wharf", Map.of(), this)) {
      count = runScripts(session);
    }
    deleteDirectory(directory);
    return count;
  }

  private int runScripts(ClientSession session) throws IOException, InterruptedException {
    int count = 0;
    for (String statement : readStatements("warm-up-setup.sql")) {
      if (!awaitIdle(Duration.ZERO)) {
        return count;
      }
      execute(session, statement);
      count++;
    }
    List<String> round = readStatements("warm-up-round.sql");
    startNanos = System.nanoTime();
    for (int index = 0; count < MAX_STATEMENT_COUNT && awaitIdle(Duration.ZERO); index++) {
      execute(session, round.get(index % round.size()));
      count++;
      if (System.nanoTime() - startNanos >= firstPeriod.toNanos()) {
        firstPeriodEnd.countDown();
      }
    }
    return count;
  }

  /** Waits until the node has been idle for {@code duration}. Returns false to end the warm-up. */
  private boolean awaitIdle(Duration duration) throws InterruptedException {
    long idleStartNanos = System.nanoTime();
    while (true) {
      TaskActivity activity = activitySource.get();
      boolean isIdle = activity.isIdleSince(lastActivity);
      lastActivity = activity;
      long nowNanos = System.nanoTime();
      if (activity.startedCount() >= MAX_REAL_TASK_COUNT
          || nowNanos - startNanos >= MAX_DURATION_RATIO * firstPeriod.toNanos()) {
        return false;
      }
      if (!isIdle) {
        idleStartNanos = nowNanos;
      } else if (nowNanos - idleStartNanos >= duration.toNanos()) {
        return true;
      }
      Thread.sleep(IDLE_CHECK_INTERVAL);
    }
  }

  private void execute(ClientSession session, String template) {
    String script =
        Pattern.compile(":n\\b")
            .matcher(template.replace(":rows", Integer.toString(rowCount)))
            .replaceAll(_ -> Integer.toString(ThreadLocalRandom.current().nextInt(100)));
    for (SourceStatement statement : Parser.parseWithSources(script)) {
      try (StatementResult result = session.execute(statement, "warm-up")) {
        while (result.nextBatch() != null) {
          // Only the work matters.
        }
      }
      session.commitImplicitTransaction();
    }
  }

  private NodeConfiguration configure(NodeAddress address, NodeAddress coordinatorAddress) {
    return new NodeConfiguration(
        address,
        new InetSocketAddress(address.host(), address.port()),
        "",
        secret,
        null,
        List.of(coordinatorAddress),
        directory.resolve("store").toUri(),
        node.s3Options(),
        directory.resolve("node-" + address.port()),
        THREAD_COUNT,
        1,
        CACHE_BYTES,
        node.queryMemoryBytes() / 2,
        0);
  }

  /**
   * The background jobs of a closed warehouse may still create files. They do so by path, so they
   * cannot reach the directory once it is renamed.
   */
  static void deleteDirectory(Path directory) throws IOException {
    Path renamed = directory.resolveSibling(directory.getFileName() + "-deleted");
    deleteTree(renamed);
    deleteTree(Files.move(Files.createDirectories(directory), renamed));
  }

  private static void deleteTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(Files.createDirectories(root))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  static NodeAddress findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new NodeAddress(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
  }

  private static List<String> readStatements(String name) throws IOException {
    try (InputStream input = requireNonNull(CompilerWarmUp.class.getResourceAsStream(name))) {
      return Pattern.compile(";\n").splitAsStream(new String(input.readAllBytes(), UTF_8)).toList();
    }
  }

  @Override
  public void sendNotice(String message) {}

  @Override
  public InputStream beginCopyIn(int columnCount, boolean isBinary) {
    return InputStream.nullInputStream();
  }

  @Override
  public OutputStream beginCopyOut(int columnCount, boolean isBinary) {
    return OutputStream.nullOutputStream();
  }

  @Override
  public boolean deallocate(@Nullable String name) {
    return false;
  }
}
