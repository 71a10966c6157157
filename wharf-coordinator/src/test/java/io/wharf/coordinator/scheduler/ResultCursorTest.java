package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.protocol.task.TaskReply;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Request;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ResultCursorTest {
  private static final NodeAddress WORKER = new NodeAddress("worker", 1);
  private static final int PAGE_COUNT = 4;

  @Test
  void repeatsFetchAfterDisconnection() {
    FakeWorker worker = new FakeWorker(Set.of(1, 4));

    assertThat(readRowCounts(worker)).containsExactly(1, 2, 3, 4);
    assertThat(worker.requestedPages).containsExactly(1L, 1L, 2L, 3L, 3L);
  }

  @Test
  void failsIfRepeatedFetchFails() {
    assertThatThrownBy(() -> readRowCounts(new FakeWorker(Set.of(2, 3))))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR);
  }

  private static List<Integer> readRowCounts(Transport transport) {
    TaskReply.Succeeded reply =
        new TaskReply.Succeeded(
            createReply(0), ScanStatistics.ZERO, List.of(), List.of(), Map.of(), 0);
    ResultCursor cursor =
        new StreamingCursor(
            transport,
            SystemClock.INSTANCE,
            List.of(new Task.Result(WORKER, new AttemptId(new UUID(0, 0), 0), reply, 0)),
            new Cancellation(Duration.ZERO));
    List<Integer> rowCounts = new ArrayList<>();
    for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
      rowCounts.add(batch.rowCount());
    }
    return rowCounts;
  }

  /** Page n has n + 1 rows. */
  private static TaskOutput.Results createReply(long pageNumber) {
    int rowCount = (int) pageNumber + 1;
    return new TaskOutput.Results(
        List.of(new BatchCodec().encode(new Batch(rowCount))), rowCount == PAGE_COUNT, rowCount);
  }

  private static final class FakeWorker implements Transport {
    final List<Long> requestedPages = new ArrayList<>();

    /** Calls are numbered from 1. */
    private final Set<Integer> disconnectedCalls;

    FakeWorker(Set<Integer> disconnectedCalls) {
      this.disconnectedCalls = disconnectedCalls;
    }

    @Override
    @SuppressWarnings("unchecked") // The reply to FetchResults is FetchResults.Reply.
    public <R> CompletableFuture<R> call(NodeAddress target, Request<R> request) {
      requestedPages.add(((FetchResults) request).firstPage());
      return disconnectedCalls.contains(requestedPages.size())
          ? CompletableFuture.failedFuture(new NodeUnreachableException(target, "reset", true))
          : CompletableFuture.completedFuture(
              (R) new FetchResults.Pages(createReply(requestedPages.getLast())));
    }

    @Override
    public <R> CompletableFuture<R> callNonBlocking(NodeAddress target, Request<R> request) {
      return call(target, request);
    }

    @Override
    public NodeAddress getAddress() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q extends Request<R>, R> void register(Class<Q> type, Function<Q, R> handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q extends Request<R>, R> void registerNonBlocking(
        Class<Q> type, Function<Q, R> handler) {
      throw new UnsupportedOperationException();
    }
  }
}
