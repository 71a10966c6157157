package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.sql.plan.Fragment;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.function.BiFunction;

/** Runs plans with the settings and limits of one statement or background job. */
public interface PlanRunner {
  /** Passes the rows for the client to {@code sink}, until that needs no more input. */
  void runPlan(List<Fragment> fragments, PlanInputs inputs, BatchSink sink);

  static PlanRunner of(BiFunction<List<Fragment>, PlanInputs, Execution> executor) {
    return (fragments, inputs, sink) -> {
      try (Execution execution = executor.apply(fragments, inputs)) {
        readResults(execution, sink);
      }
    };
  }

  static void readResults(Execution execution, BatchSink sink) {
    ResultCursor cursor = execution.openCursor();
    Batch batch = cursor.nextBatch();
    while (batch != null && sink.accept(batch)) {
      batch = cursor.nextBatch();
    }
  }
}
