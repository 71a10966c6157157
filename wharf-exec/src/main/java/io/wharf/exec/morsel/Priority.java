package io.wharf.exec.morsel;

/** The scheduling class of a task. Within a class, tasks that have used less CPU time run first. */
public enum Priority {
  /** Statements that a client waits for. */
  INTERACTIVE,
  /** Compaction, cache warming and other maintenance. */
  BACKGROUND
}
