package io.wharf.coordinator.simulation;

/** Faults that the simulation must catch. Each breaks a dependency of the unchanged scheduler. */
enum SchedulerBug {
  NONE(""),

  /** An attempt also scans the splits that it has released to other tasks. */
  SPLIT_ACCEPTED_TWICE("duplicates segment"),
  /** A relay whose merge fails replies with an empty output for its whole group. */
  LOST_SUBTREE("lacks segment"),
  /** A relay does not say which attempts it merged, so they are accepted one by one. */
  UNMARKED_MERGE("(lacks|duplicates) segment"),
  /** A fragment whose plan is repeatable has another output in each attempt. */
  UNDECLARED_VOLATILITY("(lacks|duplicates) segment|mixes the attempts"),
  /** The coordinator's releases are never sent. */
  NO_RELEASE("was never released"),
  /** A worker that has been paused answers probes as if it were draining. */
  EVICTION_AFTER_PAUSE("lost its shards");

  /** Matches the violation that the simulation reports. */
  final String messagePattern;

  SchedulerBug(String messagePattern) {
    this.messagePattern = messagePattern;
  }
}
