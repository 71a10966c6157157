package io.wharf.server.cli;

import static io.wharf.rpc.Polling.waitUntil;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The processes of a cluster on this machine. */
final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final ClusterOptions options;
  private final List<LocalNode> nodes;

  LocalCluster(Path directory, ClusterOptions options) {
    this.directory = directory;
    this.options = options;
    nodes = options.createNodes(directory);
  }

  /** Starts the nodes that are down, and returns when the cluster is ready. */
  void start() throws IOException, InterruptedException {
    Optional<Path> secretFile = options.findGeneratedSecretFile(directory);
    if (secretFile.isPresent()) {
      Secrets.generateIfAbsent(secretFile.get());
    }
    ReadinessProbe probe = createProbe();
    Map<LocalNode, Process> startedProcesses = new HashMap<>();
    // Every poll looks for nodes that are down, because one that was just killed may still have
    // appeared to run.
    boolean ready =
        waitUntil(
            START_TIMEOUT,
            () -> {
              ClusterLocks.requireNoStop(directory);
              startMissingNodes(startedProcesses);
              return probe.findProblem().isEmpty();
            });
    if (!ready) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW,
          "the cluster is not ready after %d s: %s",
          START_TIMEOUT.toSeconds(),
          probe.findProblem().orElse("it was slow"));
    }
  }

  private void startMissingNodes(Map<LocalNode, Process> startedProcesses)
      throws IOException, InterruptedException {
    List<LocalNode> missingNodes = new ArrayList<>();
    for (LocalNode node : nodes) {
      Process process = startedProcesses.get(node);
      if (process != null && !process.isAlive()) {
        throw WharfException.format(
            SqlState.CANNOT_CONNECT_NOW,
            "%s exited with code %d; %s",
            node.getName(),
            process.exitValue(),
            node.readLogTail());
      }
      if (process == null && node.findProcess().isEmpty()) {
        if (!waitUntilUnbound(node)) {
          throw WharfException.format(
              SqlState.CONFIG_FILE_ERROR,
              "%s cannot listen on %s, which is in use or not local: choose another --port",
              node.getName(),
              node.findBoundAddress().orElse(node.peerAddress()));
        }
        missingNodes.add(node);
      }
    }
    for (LocalNode node : missingNodes) {
      startedProcesses.put(node, node.start());
    }
  }

  /** Drains and restarts one node at a time, and waits until the cluster is ready after each. */
  void restart(PrintWriter output) throws IOException, InterruptedException {
    start();
    for (LocalNode node : nodes) {
      drain(node);
      start();
      output.println(node.getName() + " restarted");
      output.flush();
    }
  }

  /** Returns once the node called {@code nodeName} has drained and exited. */
  void drain(String nodeName) throws IOException, InterruptedException {
    drain(getNode(nodeName));
  }

  LocalNode getNode(String nodeName) {
    return nodes.stream()
        .filter(node -> node.getName().equals(nodeName))
        .findFirst()
        .orElseThrow(
            () ->
                WharfException.format(
                    SqlState.CONFIG_FILE_ERROR,
                    "the cluster has no node \"%s\": expected one of %s",
                    nodeName,
                    nodes.stream().map(LocalNode::getName).toList()));
  }

  /** Returns the options with which a command reaches the cluster's nodes. */
  PeerOptions getPeerOptions() {
    PeerOptions peerOptions = options.nodeOptions.peerOptions;
    peerOptions.secretFile =
        peerOptions.secretFile.or(() -> options.findGeneratedSecretFile(directory));
    return peerOptions;
  }

  private void drain(LocalNode node) throws IOException, InterruptedException {
    node.findProcess().ifPresent(ProcessHandle::destroy);
    Duration timeout = EXIT_TIMEOUT.plusSeconds(options.nodeOptions.drainTimeoutSeconds);
    if (!waitUntil(
        timeout,
        () -> {
          ClusterLocks.requireNoStop(directory);
          return node.findProcess().isEmpty();
        })) {
      throw WharfException.format(
          SqlState.IO_ERROR,
          "%s did not exit within %d s of SIGTERM; %s",
          node.getName(),
          timeout.toSeconds(),
          node.readLogTail());
    }
    waitUntilUnbound(node);
  }

  /** Stops every node without a drain, with SIGKILL if it remains after a timeout. */
  void stop() throws IOException, InterruptedException {
    Map<LocalNode, ProcessHandle> processes = findProcesses();
    for (LocalNode node : processes.keySet()) {
      node.disableDrain();
    }
    processes.values().forEach(ProcessHandle::destroy);
    if (!waitUntil(EXIT_TIMEOUT, () -> !isRunning())) {
      findProcesses().values().forEach(ProcessHandle::destroyForcibly);
      if (!waitUntil(EXIT_TIMEOUT, () -> !isRunning())) {
        throw WharfException.format(
            SqlState.IO_ERROR, "processes %s did not exit after SIGKILL", findProcesses().values());
      }
    }
    for (LocalNode node : nodes) {
      if (processes.containsKey(node)) {
        waitUntilUnbound(node);
      }
      node.deletePidFile();
    }
  }

  boolean isRunning() throws IOException {
    return !findProcesses().isEmpty();
  }

  void printNodes(PrintWriter output) throws IOException {
    for (LocalNode node : nodes) {
      output.printf(
          "%-16s %-20s %s%n",
          node.getName(),
          node.findProcess().map(process -> "up, pid " + process.pid()).orElse("down"),
          node.clientAddress()
              .map(address -> "postgresql://wharf@" + address + "/wharf")
              .orElse(""));
    }
  }

  ReadinessProbe createProbe() throws IOException {
    return new ReadinessProbe(nodes, options.clientOptions.readPassword());
  }

  private Map<LocalNode, ProcessHandle> findProcesses() throws IOException {
    Map<LocalNode, ProcessHandle> processes = new HashMap<>();
    for (LocalNode node : nodes) {
      node.findProcess().ifPresent(process -> processes.put(node, process));
    }
    return processes;
  }

  /** An exiting process keeps its ports until it has released its memory. */
  private static boolean waitUntilUnbound(LocalNode node) throws IOException, InterruptedException {
    return waitUntil(EXIT_TIMEOUT, () -> node.findBoundAddress().isEmpty());
  }
}
