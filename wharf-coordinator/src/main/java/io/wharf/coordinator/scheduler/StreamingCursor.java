package io.wharf.coordinator.scheduler;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeUnreachableException;
import io.wharf.rpc.Transport;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the accepted attempts of a plan send to the client, one attempt after another. Once
 * rows are delivered an attempt cannot be replaced, so the loss of its node fails the statement
 * with 58030.
 */
final class StreamingCursor implements ResultCursor {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Transport rpc;
  private final Clock clock;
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
      Task.Result source, long firstPage, CompletableFuture<FetchResults.Reply> reply) {}

  StreamingCursor(
      Transport rpc, Clock clock, List<Task.Result> results, Cancellation cancellation) {
    this.rpc = rpc;
    this.clock = clock;
    this.remainingResults = results.iterator();
    this.cancellation = cancellation;
    this.maxRetainedBytes =
        results.stream().mapToLong(StreamingCursor::estimateRetainedBytes).sum();
  }

  @Override
  public long getMaxRetainedBytes() {
    return maxRetainedBytes;
  }

  /** An attempt with more rows buffers as much again. */
  static long estimateRetainedBytes(Task.Result result) {
    TaskOutput.Results output = (TaskOutput.Results) result.reply().output();
    return output.pages().stream().mapToLong(page -> page.length).sum()
        * (output.finished() ? 1 : 2);
  }

  @Override
  public byte @Nullable [] nextPage() {
    while (!pages.hasNext()) {
      if (pendingFetch != null) {
        do {
          cancellation.throwIfRequested();
        } while (!clock.awaitCompletion(pendingFetch.reply(), POLL_INTERVAL_NANOS));
        startReading(
            pendingFetch.source(),
            pendingFetch.firstPage(),
            requirePages(clock.join(pendingFetch.reply())));
      } else if (remainingResults.hasNext()) {
        Task.Result result = remainingResults.next();
        startReading(result, 0, (TaskOutput.Results) result.reply().output());
      } else {
        return null;
      }
    }
    return pages.next();
  }

  private static TaskOutput.Results requirePages(FetchResults.Reply reply) {
    return switch (reply) {
      case FetchResults.Pages(TaskOutput.Results results) -> results;
      case FetchResults.InputLost(NodeAddress producer) ->
          throw WharfException.format(
              SqlState.IO_ERROR,
              "exchange output on node %s was lost while rows were sent to the client",
              producer);
    };
  }

  /**
   * Continues with {@code results}, which are the pages of {@code source} from {@code firstPage}.
   */
  void startReading(Task.Result source, long firstPage, TaskOutput.Results results) {
    pages = results.pages().iterator();
    long nextPage = firstPage + results.pages().size();
    pendingFetch =
        results.finished() ? null : new Fetch(source, nextPage, fetchPages(rpc, source, nextPage));
  }

  /**
   * The node retains unacknowledged pages, so a fetch whose connection breaks is sent again. If the
   * node is then unreachable, the result is the disconnection, which shows that it has exited.
   */
  static CompletableFuture<FetchResults.Reply> fetchPages(
      Transport rpc, Task.Result source, long firstPage) {
    FetchResults request = new FetchResults(source.attemptId(), firstPage);
    return rpc.call(source.node(), request)
        .exceptionallyCompose(
            failure ->
                WharfException.from(failure) instanceof NodeUnreachableException unreachable
                        && unreachable.isDisconnection()
                    ? rpc.call(source.node(), request)
                        .exceptionallyCompose(
                            second ->
                                CompletableFuture.failedFuture(
                                    WharfException.from(second) instanceof NodeUnreachableException
                                        ? failure
                                        : second))
                    : CompletableFuture.failedFuture(failure));
  }
}
