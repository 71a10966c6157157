package io.wharf.coordinator.commit;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import java.util.List;

/** Starts the production {@link CommitService} for the simulations of other packages. */
public final class SimulatedCommits {
  private SimulatedCommits() {}

  /** Its statements must have no read predicates. Only a fiber of {@code process} may call this. */
  public static CommitService startService(
      EventLoop loop,
      SimulatedProcess process,
      ObjectStore sharedStore,
      List<NodeAddress> coordinators) {
    // These simulations start a process only after the one at its address has exited.
    int index = coordinators.indexOf(process.getAddress());
    return CommitService.start(
        Environment.createSteady(
            new SimulatedStore(sharedStore, loop, process, () -> 0),
            loop.getRandom(),
            () -> loop.getNanos() / 1_000_000,
            Runnable::run),
        new CommitRuntime(
            process.getTransport(),
            process,
            process,
            process,
            new SimulatedExitDetector(index, pid -> pid == index)),
        coordinators,
        JoinOptions.DEFAULT,
        (_, _) -> true);
  }
}
