package io.wharf.coordinator.commit;

/** Faults that {@link ReplacementScenario} must catch. Each causes a stale read. */
enum ReplacementBug {
  NONE,
  /** A report counts for the listed incarnation, whichever process at its address gives it. */
  REPORT_BY_ADDRESS,
  /** Any process at a witness's address can confirm a join. */
  WITNESS_BY_ADDRESS,
  /** A witness confirms a join that it has not applied. */
  WITNESS_WITHOUT_ENTRY,
  /** A new process takes the previous one at its address for exited, as a cloned disk would. */
  FALSE_EXIT_PROOF,
  /** Slots are freed whether or not all incarnations have applied the watermark. */
  FLOOR_WITHOUT_WAIT,
  /** A process that has not joined does not find the floor. */
  START_WITHOUT_FLOOR
}
