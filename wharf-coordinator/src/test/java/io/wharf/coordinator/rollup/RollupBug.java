package io.wharf.coordinator.rollup;

/** Faults that the simulation must catch. Each breaks a dependency of the unchanged package. */
enum RollupBug {
  NONE,
  /** The log's listener misses the commits that delete from one file of one partition. */
  STALE_CACHED_PARTITION,
  /** Copied entries get the receiver's sequence, so they lack the commits made in transit. */
  STALE_COPIED_ENTRY,
  /** A large write shares the states of its added rows, but not those of its removed ones. */
  DELTA_WITHOUT_REMOVED_ROWS
}
