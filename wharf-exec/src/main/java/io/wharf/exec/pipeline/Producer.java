package io.wharf.exec.pipeline;

import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Rows that can be produced once, in parallel. */
public interface Producer {
  /**
   * Pushes the rows into sinks that it takes from {@code sinks}, at most one for each driver, and
   * finishes those. It stops early when any sink needs no more input.
   *
   * @return completes, also on failure, only after all drivers have stopped
   */
  CompletableFuture<Void> produce(Supplier<BatchSink> sinks);

  /** Runs {@code producers} one after another, until a sink needs no more input. */
  static Producer concatenate(List<Producer> producers) {
    return sinks -> {
      AtomicBoolean satisfied = new AtomicBoolean();
      Supplier<BatchSink> observedSinks =
          () ->
              new StreamingSink(sinks.get()) {
                @Override
                public boolean accept(Batch batch) {
                  if (downstream.accept(batch)) {
                    return true;
                  }
                  satisfied.set(true);
                  return false;
                }
              };
      CompletableFuture<Void> completion = TaskRuntime.complete();
      for (Producer producer : producers) {
        completion =
            completion.thenCompose(
                _ -> satisfied.get() ? TaskRuntime.complete() : producer.produce(observedSinks));
      }
      return completion;
    };
  }
}
