package io.wharf.coordinator.commit;

import io.wharf.rpc.Clock;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * The network, time and threads of this package. It waits only through {@code clock}, so that it
 * runs under deterministic simulation.
 *
 * @param executor runs work that blocks
 * @param committerExecutor runs the one task that writes log entries
 */
record CommitRuntime(
    Transport transport,
    Clock clock,
    Executor executor,
    Executor committerExecutor,
    ExitDetector exitDetector) {

  static CommitRuntime createSystem(Transport transport, Path localDirectory) {
    return new CommitRuntime(
        transport,
        SystemClock.INSTANCE,
        Thread::startVirtualThread,
        Thread.ofPlatform().daemon().name("committer")::start,
        new LocalExitDetector(localDirectory, transport.getAddress().host()));
  }
}
