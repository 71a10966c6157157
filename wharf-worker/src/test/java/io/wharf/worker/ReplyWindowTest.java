package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchPages;
import io.wharf.rpc.Polling;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplyWindowTest {
  private final List<Integer> admittedPages = new CopyOnWriteArrayList<>();

  @Test
  void admitsWaitingRepliesInOrderAsEarlierOnesAreAcknowledged() throws InterruptedException {
    ReplyWindow window = new ReplyWindow(100, Duration.ofHours(1));
    admitReply(window, 0, 60);
    admitReply(window, 1, 60);
    Thread large = startWaitingReply(window, 2, 1000);
    Thread small = startWaitingReply(window, 3, 1);

    window.acknowledgeReply(createRequest(1));
    large.join();
    // A repeated acknowledgement, and one of an unknown reply, free nothing.
    window.acknowledgeReply(createRequest(1));
    window.acknowledgeReply(createRequest(9));
    window.acknowledgeReply(createRequest(0));
    Polling.waitUntil(Duration.ofMinutes(1), () -> small.getState() == Thread.State.TIMED_WAITING);
    assertThat(admittedPages).containsExactly(0, 1, 2);

    window.acknowledgeReply(createRequest(2));
    small.join();
    assertThat(admittedPages).containsExactly(0, 1, 2, 3);
  }

  @Test
  void continuesWithoutAcknowledgements() {
    ReplyWindow window = new ReplyWindow(100, Duration.ofMillis(1));
    for (int page = 0; page < 3; page++) {
      admitReply(window, page, 100);
    }
    assertThat(admittedPages).containsExactly(0, 1, 2);
  }

  private Thread startWaitingReply(ReplyWindow window, int page, long byteCount)
      throws InterruptedException {
    Thread thread = Thread.startVirtualThread(() -> admitReply(window, page, byteCount));
    List<Thread.State> states = List.of(Thread.State.WAITING, Thread.State.TIMED_WAITING);
    Polling.waitUntil(
        Duration.ofMinutes(1), () -> !thread.isAlive() || states.contains(thread.getState()));
    assertThat(admittedPages).doesNotContain(page);
    return thread;
  }

  private void admitReply(ReplyWindow window, int page, long byteCount) {
    window.admitReply(createRequest(page), byteCount, () -> admittedPages.add(page));
  }

  private static FetchPages createRequest(int page) {
    return new FetchPages(new AttemptId(new UUID(0, 1), 0), 0, page, page + 1, true);
  }
}
