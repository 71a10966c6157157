package io.wharf.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.rpc.NodeAddress;
import io.wharf.storage.LocalFiles;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One node of a local cluster. A process counts as the node only if its command line names the
 * node's directory, so a stale PID file never leads to a signal to another program.
 *
 * @param clientAddress empty for a worker
 */
record LocalNode(
    String role,
    Path directory,
    NodeAddress peerAddress,
    Optional<NodeAddress> clientAddress,
    List<String> jvmOptions,
    List<String> arguments) {
  private static final int LOG_TAIL_LINE_COUNT = 15;

  String getName() {
    return directory.getFileName().toString();
  }

  Optional<ProcessHandle> findProcess() throws IOException {
    Path pidFile = directory.resolve("pid");
    String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
    return pid.matches("\\d{1,18}")
        ? ProcessHandle.of(Long.parseLong(pid))
            .filter(process -> process.info().commandLine().orElse("").contains(getMarker() + " "))
        : Optional.empty();
  }

  /** Starts the node in its own session, with this JVM's runtime and class path. */
  Process start() throws IOException {
    LocalFiles.createPrivateDirectory(directory);
    Files.deleteIfExists(getSkipDrainFile());
    Path root =
        Path.of(requireNonNull(System.getProperty("wharf.root"), "system property wharf.root"));
    List<String> command =
        new ArrayList<>(
            List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                getMarker(),
                "@" + root.resolve("bin/lib/node-jvm.options")));
    command.addAll(jvmOptions);
    command.addAll(
        List.of(
            WharfCommand.class.getName(),
            role,
            "--address=" + peerAddress,
            "--local-directory=" + getLocalDirectory()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    Files.move(
        Files.writeString(directory.resolve("pid.new"), process.pid() + "\n"),
        directory.resolve("pid"),
        StandardCopyOption.ATOMIC_MOVE);
    return process;
  }

  /** Makes the next signal stop the node without a drain. */
  void disableDrain() throws IOException {
    Files.createDirectories(getLocalDirectory());
    Files.write(getSkipDrainFile(), new byte[0]);
  }

  private Path getLocalDirectory() {
    return directory.resolve("local");
  }

  private Path getSkipDrainFile() {
    return getLocalDirectory().resolve(NodeLifecycle.SKIP_DRAIN_FILE_NAME);
  }

  void deletePidFile() throws IOException {
    Files.deleteIfExists(directory.resolve("pid"));
  }

  /** Returns an address of this node on which some process listens. */
  Optional<NodeAddress> findBoundAddress() throws IOException {
    for (NodeAddress address :
        Stream.concat(Stream.of(peerAddress), clientAddress.stream()).toList()) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(address.host(), address.port()));
      } catch (BindException e) {
        return Optional.of(address);
      }
    }
    return Optional.empty();
  }

  String readLogTail() throws IOException {
    Path logFile = directory.resolve("log");
    List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
    return logFile
        + " ends with:\n"
        + String.join(
            "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }

  private String getMarker() {
    return "-Dwharf.node=" + directory;
  }
}
