package io.wharf.server.cli;

import io.wharf.thread.BackgroundThreads;
import io.wharf.worker.NodeConfiguration;
import io.wharf.worker.RestartCheck;
import io.wharf.worker.WorkerSupervisor;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;

/** {@code wharf worker}. */
@Command(name = "worker", description = "Runs one worker.")
final class WorkerCommand extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerCommand.class);
  private static final int DEFAULT_CACHE_PERCENT = 45;
  private static final int WARM_UP_ROW_COUNT = 80_000;
  private static final Duration COORDINATOR_REPLY_TIMEOUT = Duration.ofSeconds(1);

  /** With more cores, long jobs leave some to short statements. */
  private static final int MAX_SHARED_CORE_COUNT = 2;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfiguration configuration = createConfiguration(DEFAULT_CACHE_PERCENT);
    if (onlyChecks) {
      return 0;
    }
    prepareHeap();
    CompilerWarmUp warmUp = new CompilerWarmUp(configuration, getWarmUpPeriod(), WARM_UP_ROW_COUNT);
    if (getWarmUpPeriod().isPositive()
        && !RestartCheck.isWorkerNeeded(configuration, COORDINATOR_REPLY_TIMEOUT)) {
      warmUp.runFirstPeriod();
    }
    NodeLifecycle lifecycle = new NodeLifecycle();
    if (Runtime.getRuntime().availableProcessors() <= MAX_SHARED_CORE_COUNT) {
      BackgroundThreads.enable();
    }
    WorkerSupervisor worker = new WorkerSupervisor(configuration, lifecycle::registerHandler);
    lifecycle.setDecommissionAction(worker::decommission);
    warmUp.runWhileIdle(worker::getActivity, getWarmUpPeriod());
    LOG.info("worker {} started", address);
    return lifecycle.run(localDirectory, () -> worker.drain(getDrainTimeout()), worker::close);
  }
}
