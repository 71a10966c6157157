package io.wharf.worker;

import io.wharf.exec.pipeline.TaskContext;
import io.wharf.vector.BatchSource;

/**
 * Opens the rows that exist only on the statement's coordinator: system tables and COPY FROM STDIN.
 */
public interface LocalInputs {
  LocalInputs NONE =
      (sourceName, _) -> {
        throw new IllegalArgumentException("the statement has no local input " + sourceName);
      };

  BatchSource open(String sourceName, TaskContext context);
}
