package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the accepted attempts of a plan send to the client, one attempt after another. Once
 * rows are delivered an attempt cannot be replaced, so the loss of its node fails the statement
 * with 58030.
 */
public final class ResultCursor {
  private final Transport rpc;
  private final Iterator<Task.Result> remainingResults;
  private final Cancellation cancellation;
  private final long maxRetainedBytes;
  private Iterator<byte[]> pages = Collections.emptyIterator();

  /**
   * The attempt that is being read and the fetch of its next pages, or null if it has sent its
   * last.
   */
  private @Nullable Fetch pendingFetch;

  private record Fetch(
      Task.Result source, long firstPage, CompletableFuture<TaskOutput.Results> reply) {}

  ResultCursor(Transport rpc, List<Task.Result> results, Cancellation cancellation) {
    this.rpc = rpc;
    this.remainingResults = results.iterator();
    this.cancellation = cancellation;
    this.maxRetainedBytes = results.stream().mapToLong(ResultCursor::estimateRetainedBytes).sum();
  }

  /** Estimates the most bytes of pages that the cursor holds while its client does not read. */
  public long getMaxRetainedBytes() {
    return maxRetainedBytes;
  }

  /** An attempt with more rows buffers as much again. */
  private static long estimateRetainedBytes(Task.Result result) {
    TaskOutput.Results output = (TaskOutput.Results) result.reply().output();
    return output.pages().stream().mapToLong(page -> page.length).sum()
        * (output.finished() ? 1 : 2);
  }

  /** Returns null after the last rows. */
  public @Nullable Batch nextBatch() {
    while (!pages.hasNext()) {
      if (pendingFetch != null) {
        cancellation.throwIfRequested();
        startReading(
            pendingFetch.source(),
            pendingFetch.firstPage(),
            cancellation.await(pendingFetch.reply()));
      } else if (remainingResults.hasNext()) {
        Task.Result result = remainingResults.next();
        startReading(result, 0, (TaskOutput.Results) result.reply().output());
      } else {
        return null;
      }
    }
    return BatchCodec.decode(pages.next());
  }

  private void startReading(Task.Result source, long firstPage, TaskOutput.Results results) {
    pages = results.pages().iterator();
    pendingFetch =
        results.finished() ? null : startFetch(source, firstPage + results.pages().size());
  }

  /** The node retains unacknowledged pages, so a fetch whose connection breaks is sent again. */
  private Fetch startFetch(Task.Result source, long firstPage) {
    FetchResults request = new FetchResults(source.attemptId(), firstPage);
    return new Fetch(
        source,
        firstPage,
        rpc.call(source.node(), request)
            .exceptionallyCompose(
                failure ->
                    WharfException.from(failure) instanceof NodeUnreachableException unreachable
                            && unreachable.isDisconnection()
                        ? rpc.call(source.node(), request)
                        : CompletableFuture.failedFuture(failure)));
  }
}
