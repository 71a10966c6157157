package io.wharf.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.protocol.commit.CommitMessages.FetchLogTail;
import io.wharf.protocol.commit.CommitMessages.Health;
import io.wharf.protocol.commit.CommitMessages.LogTail;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.SystemClock;
import io.wharf.rpc.Transport;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each heartbeat has a thread, on which its reply is complete at once. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeartbeatBacklogTest {
  private static final String LEADER = "leader:1";

  @Test
  void oneHeartbeatWaitsWhileAnEntryIsApplied() throws Exception {
    Environment environment = Environment.createSystem(new MemoryObjectStore(), Runnable::run);
    CommitLog leaderLog = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
    appendEntry(
        leaderLog,
        new Change.SetCoordinators(new Coordinators(1, List.of(LEADER), List.of(), List.of())));
    CommitLog log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
    appendEntry(leaderLog, new Change.CreateSchema("first"));
    appendEntry(leaderLog, new Change.CreateSchema("second"));
    CompletableFuture<Void> applicationEnd = new CompletableFuture<>();
    log.addListener(_ -> applicationEnd.join());
    LogFollower follower =
        new LogFollower(
            log,
            new CommitRuntime(
                createTransport(leaderLog), SystemClock.INSTANCE, Runnable::run, null, null),
            /* isProbeOnly= */ false);

    List<Thread> heartbeats = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      Thread heartbeat = Thread.ofPlatform().daemon().start(follower::sendHeartbeats);
      heartbeats.add(heartbeat);
      while (heartbeat.isAlive() && LockSupport.getBlocker(heartbeat) == null) {
        Thread.sleep(1);
      }
    }
    long unfinishedCount = heartbeats.stream().filter(Thread::isAlive).count();
    applicationEnd.complete(null);
    for (Thread heartbeat : heartbeats) {
      heartbeat.join();
    }

    assertThat(unfinishedCount).as("heartbeats that applied or waited").isEqualTo(2);
    assertThat(follower.hasHealth(LEADER, Health.HEALTHY)).isTrue();
    assertThat(log.getLatest().getSequence()).isEqualTo(leaderLog.getLatest().getSequence());
  }

  private static void appendEntry(CommitLog log, Change change) throws IOException {
    EntryBuilder entry = new EntryBuilder(log, log.getLatest(), LEADER);
    entry.addStatement(
        new StatementSummary(UUID.randomUUID(), "TEST", 0, null),
        List.of(change),
        ChangeCodec::encode);
    assertThat(log.append(entry.build())).isTrue();
  }

  private static Transport createTransport(CommitLog leaderLog) {
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) ->
                method.getName().equals("getAddress")
                    ? new NodeAddress("follower", 1)
                    : CompletableFuture.completedFuture(
                        new LogTail(
                            new UUID(1, 1),
                            leaderLog.getLatest().getSequence(),
                            leaderLog.getEntriesAfter(
                                ((FetchLogTail) arguments[1]).afterSequence(), 1),
                            Health.HEALTHY)));
  }
}
