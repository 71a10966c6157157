package io.wharf.worker;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** The 53200 of a task of which nothing has left the node, so that it can start again. */
final class TaskOutOfMemoryException extends WharfException {
  private static final long serialVersionUID = 1;

  TaskOutOfMemoryException(WharfException cause) {
    super(SqlState.OUT_OF_MEMORY, String.valueOf(cause.getMessage()), cause);
  }
}
