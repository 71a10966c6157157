package io.wharf.worker;

import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.protocol.task.AcknowledgePages;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.FetchResults;
import io.wharf.protocol.task.PushPages;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.List;

/** Sends the pages of this node's {@link PageBuffer}s to their readers. Thread-safe. */
final class PageServer {
  /** A larger bucket is fetched at the pace of its reader. */
  private static final int MAX_PUSHED_BUCKET_BYTES = 240 << 10;

  /** Far above the time that a full window takes on a working link. */
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMillis(200);

  private final Transport transport;
  private final StoreThrottle throttle;
  private final ReplyWindow bulkReplies =
      new ReplyWindow(ExchangeSource.BULK_READ_AHEAD_BYTES, ACKNOWLEDGEMENT_TIMEOUT);
  private final AttemptRegistry attempts;

  /** Registers the handlers of fetches. */
  PageServer(Transport transport, AttemptRegistry attempts, StoreThrottle throttle) {
    this.transport = transport;
    this.throttle = throttle;
    this.attempts = attempts;
    transport.register(FetchPages.class, this::serveFetch);
    transport.registerNonBlocking(
        AcknowledgePages.class,
        acknowledgement -> {
          bulkReplies.acknowledgeReply(acknowledgement.request());
          return Acknowledgement.INSTANCE;
        });
    transport.register(FetchResults.class, this::readResults);
  }

  /**
   * Answers the fetches of short buckets before the readers that {@link PushTargets} expects have
   * started. {@link ExchangeClient} keeps the replies.
   */
  void pushOutput(RunTask task, Attempt attempt, TaskOutput.Exchanged output) {
    output.exchanges().forEach((id, exchange) -> pushExchange(task, attempt, id, exchange));
  }

  private void pushExchange(
      RunTask task, Attempt attempt, int exchangeId, ExchangeOutput exchange) {
    List<NodeAddress> nodes = task.pushTargets().nodes();
    int[] offsets = exchange.pageOffsets();
    for (int i = 0; i < nodes.size() && exchange.isRetained(); i++) {
      // Each task starts at another reader, so that none receives from all at once.
      int index = (i + task.taskIndex()) % nodes.size();
      int bucket = task.pushTargets().firstBucket() + index;
      long byteCount = exchange.byteOffsets()[bucket + 1] - exchange.byteOffsets()[bucket];
      if (byteCount == 0 || byteCount > MAX_PUSHED_BUCKET_BYTES) {
        continue;
      }
      FetchPages request =
          new FetchPages(
              task.getAttemptId(), exchangeId, offsets[bucket], offsets[bucket + 1], false);
      PushPages push = new PushPages(request, readPages(attempt, request));
      transport.notify(nodes.get(index), push);
      if (nodes.get(index).equals(transport.getAddress())) {
        transport.notify(nodes.get((index + 1) % nodes.size()), push);
      }
    }
  }

  /** While short statements run, a bulk reply waits for room on the link and for a free core. */
  private List<byte[]> serveFetch(FetchPages request) {
    if (request.isBulk() && throttle.isContended() && FastPath.BULK_REPLY_WINDOW.tryUse()) {
      long byteCount =
          attempts
              .get(request.attempt())
              .getExchangeBuffer(request.exchangeId())
              .countBytes(request.firstPage(), request.endPage());
      bulkReplies.admitReply(request, byteCount, throttle::yieldToShortTasks);
    }
    return readPages(attempts.get(request.attempt()), request);
  }

  private static List<byte[]> readPages(Attempt attempt, FetchPages request) {
    return attempt
        .getExchangeBuffer(request.exchangeId())
        .readPages(request.firstPage(), request.endPage());
  }

  private FetchResults.Reply readResults(FetchResults request) {
    FastPath.STREAMED_RESULT.recordUse();
    try {
      return new FetchResults.Pages(
          attempts.get(request.attempt()).getResults().readNextPages(request.firstPage()));
    } catch (ExchangeSource.InputLostException e) {
      return new FetchResults.InputLost(e.getNode());
    }
  }
}
