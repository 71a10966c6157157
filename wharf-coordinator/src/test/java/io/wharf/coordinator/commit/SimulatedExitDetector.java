package io.wharf.coordinator.commit;

import io.wharf.table.model.ProcessIdentity;
import java.util.function.IntPredicate;

/** Identifies simulated processes by PID alone. */
record SimulatedExitDetector(int pid, IntPredicate provesExit) implements ExitDetector {
  @Override
  public ProcessIdentity getOwnIdentity() {
    return new ProcessIdentity("", "simulation", pid, "");
  }

  @Override
  public boolean hasExited(ProcessIdentity other) {
    return provesExit.test(Math.toIntExact(other.pid()));
  }

  @Override
  public void close() {}
}
