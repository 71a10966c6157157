package io.wharf.coordinator.view;

/** Faults that the simulation must catch. Each breaks a dependency of the unchanged package. */
enum ViewBug {
  NONE(""),
  /** The log's listener misses the commits that delete from one file of one partition. */
  MISSED_DELETE("wrong answer"),
  /** The log's listener misses the commits that change the joined table. */
  MISSED_JOINED_CHANGE("wrong answer"),
  /** A coordinator copies the leader's states of the snapshot before its own. */
  STALE_COPIED_STATES("wrong answer"),
  /** A write shares the states of its added rows, but not those of its removed ones. */
  DELTA_WITHOUT_REMOVED_ROWS("wrong answer"),
  /** The store returns the third object of a chain in place of the second. */
  SKIPPED_STORED_DELTA("wrong answer"),
  /** A purge does not reach the coordinators' segments. */
  PURGE_SKIPS_SEGMENTS("erased value"),
  /** The store ignores the deletion of chains. */
  PURGE_SKIPS_CHAINS("erased value");

  final String messagePattern;

  ViewBug(String messagePattern) {
    this.messagePattern = messagePattern;
  }
}
