package io.wharf.server.cli;

import io.wharf.coordinator.Coordinator;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.server.protocol.PostgresServer;
import io.wharf.server.protocol.ServerOptions;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf coordinator}. */
@Command(name = "coordinator", description = "Runs one coordinator.")
final class CoordinatorCommand extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorCommand.class);
  private static final int DEFAULT_CACHE_PERCENT = 20;

  @Option(
      names = "--port",
      description = "Accepts clients on this port. Default: ${DEFAULT-VALUE}.")
  int port = 5433;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!coordinators.contains(address)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--coordinators %s does not include --address %s",
          coordinators,
          address);
    }
    ServerOptions serverOptions = clientOptions.toServerOptions(port);
    Coordinator coordinator = Coordinator.start(createConfiguration(DEFAULT_CACHE_PERCENT));
    PostgresServer server = new PostgresServer(serverOptions, coordinator::openSession);
    LOG.info("coordinator {} accepts clients on {}:{}", address, clientOptions.host, port);
    return awaitShutdown(
        () -> {
          server.close();
          coordinator.close();
        });
  }
}
