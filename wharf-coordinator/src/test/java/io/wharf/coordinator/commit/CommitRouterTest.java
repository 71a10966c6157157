package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.SubmitCommit;
import io.wharf.protocol.commit.CommitMessages.SubmitReply;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.rpc.SystemClock;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Environment;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommitRouterTest {
  private static final int LARGE_BYTES = Math.toIntExact(Runtime.getRuntime().maxMemory() / 128);

  private final List<String> submittedTags = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> firstArrival = new CompletableFuture<>();
  private final CompletableFuture<Void> firstReply = new CompletableFuture<>();

  @Test
  void submitsOneLargeCommitAtATime() throws IOException {
    try (RpcNode rpc =
        new RpcNode(new NodeAddress("127.0.0.1", 1), RpcNode.ANY_WAREHOUSE, "", null)) {
      rpc.register(SubmitCommit.class, this::handleSubmit);
      CommitRouter router =
          createRouter(
              new CommitRuntime(
                  rpc,
                  SystemClock.INSTANCE,
                  Thread::startVirtualThread,
                  Thread::startVirtualThread,
                  new SimulatedExitDetector(0, _ -> false)));
      CompletableFuture<?> first =
          CompletableFuture.runAsync(
              () -> router.commit(createRequest("first", LARGE_BYTES)), Thread::startVirtualThread);
      firstArrival.join();
      Runnable cancellation =
          () -> {
            throw new WharfException(SqlState.QUERY_CANCELED, "canceled");
          };

      assertThatThrownBy(
              () ->
                  router.commit(
                      createRequest("canceled", LARGE_BYTES),
                      Duration.ZERO,
                      cancellation,
                      () -> {}))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
      router.commit(createRequest("small", 1));
      firstReply.complete(null);
      first.join();
      router.commit(createRequest("last", LARGE_BYTES));

      assertThat(submittedTags).containsExactly("first", "small", "last");
    }
  }

  private SubmitReply handleSubmit(SubmitCommit submit) {
    String commandTag = submit.request().summary().commandTag();
    submittedTags.add(commandTag);
    if (firstArrival.complete(null)) {
      firstReply.join();
    }
    return new SubmitReply(new CommitOutcome.Committed(0, 0, commandTag, 0), 0);
  }

  private static CommitRouter createRouter(CommitRuntime runtime) throws IOException {
    CommitLog log =
        CommitLog.open(
            Environment.createSteady(
                new MemoryObjectStore(), new Random(1), () -> 0, Runnable::run),
            CommitLog.DEFAULT_HISTORY_BYTES);
    return new CommitRouter(
        log,
        runtime,
        new LogFollower(log, runtime, false),
        new ReservationWaiters(log, runtime.clock()));
  }

  /** The name of the request's one file makes its descriptor at least {@code byteCount} large. */
  private static CommitRequest createRequest(String commandTag, int byteCount) {
    DataFile file =
        new DataFile(
            1,
            "f".repeat(byteCount),
            1,
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null);
    return CommitRequest.of(
        0, commandTag, new Change.WriteRows(TestCluster.TABLE_ID, 1, List.of(file), Map.of()));
  }
}
