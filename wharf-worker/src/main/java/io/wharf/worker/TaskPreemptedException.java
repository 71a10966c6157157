package io.wharf.worker;

/** Ends a run of a task that {@link TaskAdmission} starts again. It never leaves the node. */
final class TaskPreemptedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  TaskPreemptedException() {
    super("the task's statement lost its slot", null, false, false);
  }
}
