package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.DecommissionNode;
import io.wharf.protocol.admin.DrainNode;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Polling;
import io.wharf.rpc.RpcNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wharf node drain}. */
@Command(
    name = "drain",
    description =
        "Lets a node finish its sessions or tasks, and returns when it has exited. SIGTERM drains a node too.")
final class DrainCommand implements Callable<Integer> {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  @Command(name = "node", description = "Manages a running node.", subcommands = DrainCommand.class)
  static final class Group {}

  @CommandLine.Parameters(
      paramLabel = "NODE",
      description = "The node's --address; or with --directory its name, such as worker-0.")
  String node = "";

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "The directory of a cluster on this machine.")
  Optional<Path> directory = Optional.empty();

  @Option(
      names = "--decommission",
      description =
          "Retires a worker: it then deletes its caches and confirms that, and purges no longer wait for it.")
  boolean decommissions;

  @Mixin PeerOptions peerOptions = new PeerOptions();
  @Spec CommandSpec specification = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    int abortedCount = 0;
    if (directory.isEmpty()) {
      abortedCount = drainRemoteNode(parseAddress(), peerOptions);
    } else {
      LocalCluster cluster = ClusterCommand.openCluster(directory.get());
      if (decommissions) {
        abortedCount =
            drainRemoteNode(cluster.getNode(node).peerAddress(), cluster.getPeerOptions());
      }
      cluster.drain(node);
    }
    String outcome = decommissions ? "has deleted its caches and exited" : "has exited";
    if (abortedCount > 0) {
      throw WharfException.format(
          SqlState.QUERY_CANCELED,
          "%s %s, but aborted %d sessions or tasks that outlasted its --drain-timeout",
          node,
          outcome,
          abortedCount);
    }
    specification.commandLine().getOut().println(node + " " + outcome);
    return 0;
  }

  private NodeAddress parseAddress() {
    try {
      return NodeAddress.parse(node);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(
          specification.commandLine(), e.getMessage() + ", or a name with --directory", e);
    }
  }

  private int drainRemoteNode(NodeAddress address, PeerOptions credentials)
      throws IOException, InterruptedException {
    try (RpcNode rpc = credentials.createClient()) {
      int abortedCount =
          rpc.call(address, decommissions ? new DecommissionNode() : new DrainNode()).join();
      if (!Polling.waitUntil(EXIT_TIMEOUT, () -> !ReadinessProbe.isListening(address))) {
        throw WharfException.format(
            SqlState.IO_ERROR, "%s has drained, but its port is still open", address);
      }
      return abortedCount;
    } catch (CompletionException e) {
      WharfException failure = WharfException.from(e);
      if (!(failure instanceof NodeUnreachableException)) {
        throw failure;
      }
      throw new WharfException(
          failure.getSqlState(),
          failure.getMessage()
              + " (check that it runs, and that this command has its node secret and TLS options)",
          e);
    }
  }
}
