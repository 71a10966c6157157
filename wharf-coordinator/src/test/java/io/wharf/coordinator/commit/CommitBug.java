package io.wharf.coordinator.commit;

/** Faults that the simulation must catch. Each breaks a dependency of the unchanged package. */
enum CommitBug {
  NONE(""),
  /**
   * A submission is never marked as resubmitted, so its refusal is reported without being logged.
   */
  UNMARKED_RESUBMISSION("was reported as failed, but has committed"),
  /** A resubmission has another statement id, so both copies may commit. */
  RESUBMISSION_WITH_NEW_ID("has committed twice|is already live"),
  /** A peer reports a sequence that is one entry behind. */
  STALE_PEER_REPORT("stale read"),

  /** The predicate evaluator finds no row. */
  NO_PHANTOM_CHECK("is not serializable");

  /** Matches the violation that the simulation reports. */
  final String messagePattern;

  CommitBug(String messagePattern) {
    this.messagePattern = messagePattern;
  }
}
