package io.wharf.table.simulation;

/**
 * Faults that the simulation must catch. Each breaks a dependency of the unchanged product code.
 */
enum PlantedBug {
  NONE,
  /** The predicate evaluator finds no row. */
  NO_PHANTOM_CHECK,
  /**
   * A rewrite claims the newest snapshot, so concurrent position deletes are not carried to its
   * outputs.
   */
  NO_TRANSLATION,
  /** A sorting rewrite stores the position map of an order-preserving one. */
  WRONG_POSITION_MAP,
  /** The store deletes an expired entry instead of writing its stub. */
  FREED_LOG_SLOT,
  /** The collector's watermark never reaches the shared log. */
  NO_WATERMARK,
  /** A stored log summary lacks the objects of its entries. */
  EMPTY_LOG_SUMMARY,
  /** A statement with an unknown outcome is reported as failed without a logged refusal. */
  UNLOGGED_REFUSAL
}
