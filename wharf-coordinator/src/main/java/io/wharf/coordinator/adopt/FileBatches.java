package io.wharf.coordinator.adopt;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.storage.file.DataFile;
import io.wharf.text.DateOrder;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Divides work on external files among the workers. */
record FileBatches(Scheduler scheduler, long startSequence, Cancellation cancellation) {
  private static final int MAX_FILES_PER_REQUEST = 512;
  private static final int REQUESTS_PER_WORKER = 4;

  /** Sends a request for each batch of {@code files}, and returns the results in their order. */
  <F, R> Stream<R> callWorkers(
      List<F> files, BiFunction<StatementContext, List<F>, Request<R>> requestFactory) {
    int parallelism = REQUESTS_PER_WORKER * Math.max(1, scheduler.getWorkerCount());
    return files.stream()
        .gather(
            Gatherers.<F>windowFixed(
                Math.clamp(files.size() / parallelism, 1, MAX_FILES_PER_REQUEST)))
        .gather(
            Gatherers.mapConcurrent(
                parallelism,
                batch -> {
                  cancellation.throwIfRequested();
                  StatementContext context =
                      scheduler.createContext(
                          new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0),
                          startSequence,
                          Priority.BACKGROUND,
                          false);
                  return scheduler.callOwner(
                      DataFile.createId(),
                      context,
                      requestFactory.apply(context, batch),
                      cancellation);
                }));
  }
}
