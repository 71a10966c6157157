package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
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

  /** Returns the input that reads {@code root}, partitioned by {@code keys} if there are any. */
  static PlanNode addProducer(
      List<Fragment> fragments,
      PlanNode root,
      Fragment.Distribution distribution,
      List<Variable> keys) {
    int id = fragments.size();
    Exchange.Kind kind = keys.isEmpty() ? Exchange.Kind.BROADCAST : Exchange.Kind.HASH;
    Exchange exchange = new Exchange(id, kind, Expression.TRUE, root.outputs(), keys, List.of());
    fragments.add(
        new Fragment(
            id, root, distribution, new Fragment.ToExchanges(List.of(exchange), List.of())));
    return new PlanNode.ExchangeInput(id, root.outputs());
  }

  static void readResults(Execution execution, BatchSink sink) {
    ResultCursor cursor = execution.openCursor();
    Batch batch = cursor.nextBatch();
    while (batch != null && sink.accept(batch)) {
      batch = cursor.nextBatch();
    }
  }
}
