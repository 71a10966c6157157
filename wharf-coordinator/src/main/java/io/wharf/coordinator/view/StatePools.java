package io.wharf.coordinator.view;

import io.wharf.memory.MemoryPool;

/**
 * The parts of the node's operator memory from which views reserve what they compute. Views never
 * fill that pool, and neither reads nor maintenance can take all of the views' part. Thread-safe.
 */
final class StatePools {
  private final MemoryPool node;
  private final MemoryPool reads;
  private final MemoryPool maintenance;

  StatePools(MemoryPool node) {
    this.node = node;
    MemoryPool views = node.createChild("materialized views", node.getLimitBytes() / 4 * 3);
    reads = views.createChild("reads of materialized views", node.getLimitBytes() / 2);
    maintenance = views.createChild("maintenance of materialized views", node.getLimitBytes() / 2);
  }

  long getMaintenanceLimitBytes() {
    return maintenance.getLimitBytes();
  }

  StateMemory createReadMemory() {
    return new StateMemory(createTaskPool(), reads);
  }

  /** For maintenance that is usually small, and must then succeed beside bulk work. */
  StateMemory createDeltaMemory() {
    return new StateMemory(createTaskPool(), maintenance);
  }

  StateMemory createBulkMemory() {
    return new StateMemory(maintenance, maintenance);
  }

  /** The copies of a build's groups become segments, which count toward the views' own limit. */
  StateMemory createBuildMemory() {
    return new StateMemory(maintenance, maintenance, /* reservesCopies= */ false);
  }

  /** Like a small task, its consumer may overdraw the node's pool. */
  private MemoryPool createTaskPool() {
    return node.createChild("materialized view", node.getLimitBytes());
  }
}
