package io.wharf.coordinator.commit;

import io.wharf.table.model.ProcessIdentity;

/** Proves, without a clock, that the process of another incarnation has exited. */
interface ExitDetector extends AutoCloseable {
  ProcessIdentity getOwnIdentity();

  /** Returns false if {@code other} may still run. It must not be this incarnation's identity. */
  boolean hasExited(ProcessIdentity other);

  /** Lets a successor prove this incarnation's exit, so it must give no report afterward. */
  @Override
  void close();
}
