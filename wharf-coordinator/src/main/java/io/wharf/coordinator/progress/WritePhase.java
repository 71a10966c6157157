package io.wharf.coordinator.progress;

/** The timed phases of a statement that changes rows, in their order. They do not overlap. */
public enum WritePhase {
  /** The scans that compute the key sets of a reservation. */
  PREDICTION,
  /** The commit of a reservation, and the wait for older ones. */
  RESERVATION,
  /** The stages of the plan. */
  EXECUTION,
  /** The wait for the holders of the changed files to cache them. */
  WARMING,
  /** The checks of unique keys and erased keys. */
  CONSTRAINTS,
  /** The remaining wait for the materialized views' deltas, which begin with the warming. */
  VIEW_DELTAS,
  /** The commit, with its validation and its waits for reservations. */
  COMMIT
}
