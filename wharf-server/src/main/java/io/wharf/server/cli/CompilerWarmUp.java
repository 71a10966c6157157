package io.wharf.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.Coordinator;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.StatementResult;
import io.wharf.coordinator.workload.AdmissionLimits;
import io.wharf.iceberg.IcebergImporter;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.worker.Node;
import io.wharf.worker.NodeConfiguration;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs statements on a private, temporary warehouse in this process, so that the JVM compiles the
 * engine before clients wait for it. Until they are compiled, the Vector API kernels allocate for
 * every operation.
 */
final class CompilerWarmUp implements ClientChannel {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerWarmUp.class);
  private static final long CACHE_BYTES = 32 << 20;
  private static final int THREAD_COUNT = 2;

  private final NodeConfiguration node;
  private final Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final NodeAddress coordinatorAddress = findFreeAddress();

  private CompilerWarmUp(NodeConfiguration node) throws IOException {
    this.node = node;
    this.directory = node.localDirectory().resolve("warm-up");
  }

  /**
   * Runs statements for about {@code duration}. A failure only leaves the node slower, so it is
   * logged.
   */
  static void run(NodeConfiguration node, Duration duration) {
    if (duration.isPositive()) {
      try {
        LOG.info("warmed up with {} statements", new CompilerWarmUp(node).runFor(duration));
      } catch (IOException | RuntimeException e) {
        LOG.warn("the warm-up failed", e);
      }
    }
  }

  private int runFor(Duration duration) throws IOException {
    deleteDirectory();
    NodeConfiguration configuration = configure(coordinatorAddress);
    int statementCount = 0;
    try (Coordinator coordinator =
            Coordinator.start(
                configuration,
                Node.open(configuration),
                false,
                new IcebergImporter(),
                AdmissionLimits.DEFAULT);
        Worker _ = Worker.start(configure(findFreeAddress()));
        ClientSession session = coordinator.openSession("wharf", Map.of(), this)) {
      execute(session, readScript("warm-up-setup.sql"));
      long endNanos = System.nanoTime() + duration.toNanos();
      for (String round = readScript("warm-up-round.sql"); System.nanoTime() < endNanos; ) {
        statementCount +=
            execute(
                session,
                Pattern.compile(":n\\b")
                    .matcher(round)
                    .replaceAll(_ -> Integer.toString(ThreadLocalRandom.current().nextInt(100))));
      }
    }
    deleteDirectory();
    return statementCount;
  }

  private static int execute(ClientSession session, String script) {
    List<SourceStatement> statements = Parser.parseWithSources(script);
    for (SourceStatement statement : statements) {
      try (StatementResult result = session.execute(statement, "warm-up")) {
        while (result.nextBatch() != null) {
          // Only the work matters.
        }
      }
      session.commitImplicitTransaction();
    }
    return statements.size();
  }

  private NodeConfiguration configure(NodeAddress address) {
    return new NodeConfiguration(
        address,
        new InetSocketAddress(address.host(), address.port()),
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
