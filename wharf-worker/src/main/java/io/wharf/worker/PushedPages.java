package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.wharf.protocol.task.FetchPages;
import io.wharf.protocol.task.PushPages;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends short exchange output to its readers before their tasks start, and keeps what this node has
 * received until a task takes it. A reader fetches whatever it does not find here. Thread-safe.
 */
final class PushedPages {
  /** A larger bucket is fetched at the pace of its reader. */
  private static final int MAX_BUCKET_BYTES = 240 << 10;

  private static final Duration RETENTION = Duration.ofSeconds(2);

  private final Transport transport;
  private final Cache<FetchPages, List<byte[]>> received;

  PushedPages(Transport transport, long maxBytes) {
    this.transport = transport;
    this.received =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<FetchPages, List<byte[]>>weigher(
                (_, pages) -> pages.stream().mapToInt(page -> page.length).sum())
            .expireAfterWrite(RETENTION)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();
    transport.registerNonBlocking(
        PushPages.class,
        push -> {
          received.put(push.request(), push.pages());
          return Acknowledgement.INSTANCE;
        });
  }

  /** Pushes the retained buckets of the finished {@code task} to its {@link PushTargets}. */
  void pushOutput(RunTask task, TaskOutput.Exchanged output, PageStore store) {
    List<NodeAddress> nodes = task.pushTargets().nodes();
    output
        .exchanges()
        .forEach(
            (exchangeId, exchange) -> {
              for (int i = 0; i < nodes.size() && exchange.isRetained(); i++) {
                // Each task starts at another reader, so that none receives from all at once.
                int index = (i + task.taskIndex()) % nodes.size();
                int bucket = task.pushTargets().firstBucket() + index;
                long byteCount =
                    exchange.byteOffsets()[bucket + 1] - exchange.byteOffsets()[bucket];
                if (byteCount > 0 && byteCount <= MAX_BUCKET_BYTES) {
                  int[] offsets = exchange.pageOffsets();
                  FetchPages request =
                      new FetchPages(
                          task.getAttemptId(),
                          exchangeId,
                          offsets[bucket],
                          offsets[bucket + 1],
                          false);
                  PushPages push = new PushPages(request, store.readPages(request));
                  transport.notify(nodes.get(index), push);
                  if (nodes.get(index).equals(transport.getAddress())) {
                    transport.notify(nodes.get((index + 1) % nodes.size()), push);
                  }
                }
              }
            });
  }

  /** Removes and returns the reply to {@code request}, or returns null if it was not pushed. */
  @Nullable List<byte[]> takePages(FetchPages request) {
    return received.asMap().remove(request);
  }
}
