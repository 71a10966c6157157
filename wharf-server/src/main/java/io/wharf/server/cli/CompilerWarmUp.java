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
 */
final class CompilerWarmUp implements ClientChannel {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerWarmUp.class);
  private static final long CACHE_BYTES = 32 << 20;
  private static final int THREAD_COUNT = 2;
  private static final int MAX_STATEMENT_COUNT = 3000;

  /** The whole warm-up lasts at most this many times its first period. */
  private static final int MAX_DURATION_RATIO = 8;

  /** A node that has run this many tasks is in use, and its real statements compile the rest. */
  private static final int MAX_REAL_TASK_COUNT = 100;

  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(200);

  private final NodeConfiguration node;
  private final Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final Duration firstPeriod;
  private final int rowCount;
  private final CountDownLatch firstPeriodEnd = new CountDownLatch(1);
  private final CompletableFuture<Supplier<TaskActivity>> activitySource =
      new CompletableFuture<>();

  private CompilerWarmUp(NodeConfiguration node, Duration firstPeriod, int rowCount) {
    this.node = node;
    this.directory = node.localDirectory().resolve("warm-up");
    this.firstPeriod = firstPeriod;
    this.rowCount = rowCount;
  }

  /** Starts statements on a table of {@code rowCount} rows, unless {@code firstPeriod} is zero. */
  static CompilerWarmUp start(NodeConfiguration node, Duration firstPeriod, int rowCount) {
    CompilerWarmUp warmUp = new CompilerWarmUp(node, firstPeriod, rowCount);
    Thread.ofPlatform().daemon().name("warm-up").start(warmUp::run);
    return warmUp;
  }

  void awaitFirstPeriod() throws InterruptedException {
    firstPeriodEnd.await();
  }

  /** Lets statements run after the first period, while {@code activity} shows no real task. */
  void continueWhileIdle(Supplier<TaskActivity> activity) {
    activitySource.complete(activity);
  }

  /** A failure only leaves the node slower, so it is logged. */
  private void run() {
    try {
      if (firstPeriod.isPositive()) {
        LOG.info("warmed up with {} statements", runStatements());
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("the warm-up failed", e);
    } finally {
      firstPeriodEnd.countDown();
    }
  }

  private int runStatements() throws IOException, InterruptedException {
    deleteDirectory();
    NodeAddress coordinatorAddress = findFreeAddress();
    NodeConfiguration configuration = configure(coordinatorAddress, coordinatorAddress);
    int statementCount;
    try (Coordinator coordinator =
            Coordinator.start(
                configuration,
                Node.open(configuration),
                JoinOptions.DEFAULT,
                new IcebergImporter(),
                AdmissionLimits.DEFAULT);
        Worker _ = Worker.start(configure(findFreeAddress(), coordinatorAddress));
        ClientSession session = coordinator.openSession("wharf", Map.of(), this)) {
      execute(session, readScript("warm-up-setup.sql"));
      statementCount = repeatRound(session);
    }
    deleteDirectory();
    return statementCount;
  }

  private int repeatRound(ClientSession session) throws IOException, InterruptedException {
    List<String> round =
        Pattern.compile(";\n").splitAsStream(readScript("warm-up-round.sql")).toList();
    long startNanos = System.nanoTime();
    int count = 0;
    while (System.nanoTime() - startNanos < firstPeriod.toNanos()) {
      execute(session, round.get(count++ % round.size()));
    }
    firstPeriodEnd.countDown();
    Supplier<TaskActivity> activity = activitySource.join();
    TaskActivity earlier = activity.get();
    while (count < MAX_STATEMENT_COUNT
        && earlier.startedCount() < MAX_REAL_TASK_COUNT
        && System.nanoTime() - startNanos < MAX_DURATION_RATIO * firstPeriod.toNanos()) {
      TaskActivity current = activity.get();
      if (current.isIdleSince(earlier)) {
        execute(session, round.get(count++ % round.size()));
      } else {
        Thread.sleep(IDLE_CHECK_INTERVAL);
      }
      earlier = current;
    }
    return count;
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

  private void deleteDirectory() throws IOException {
    try (Stream<Path> paths = Files.walk(Files.createDirectories(directory))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  private static NodeAddress findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new NodeAddress(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
  }

  private static String readScript(String name) throws IOException {
    try (InputStream input = requireNonNull(CompilerWarmUp.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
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
