package io.wharf.server.cli;

import io.wharf.worker.Worker;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;

/** {@code wharf worker}. */
@Command(name = "worker", description = "Runs one worker.")
final class WorkerCommand extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerCommand.class);
  private static final int DEFAULT_CACHE_PERCENT = 45;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Worker worker = Worker.start(createConfiguration(DEFAULT_CACHE_PERCENT));
    LOG.info("worker {} started", address);
    return awaitShutdown(worker::close);
  }
}
