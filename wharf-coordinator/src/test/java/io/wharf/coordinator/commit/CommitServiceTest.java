package io.wharf.coordinator.commit;

import static io.wharf.coordinator.commit.TestCluster.TABLE_ID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.coordinator.commit.TestCluster.Node;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.ManagedCache;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Reservation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommitServiceTest {
  private TestCluster cluster;
  private Node first;
  private Node second;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    first = cluster.nodes.get(0);
    second = cluster.nodes.get(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyNodeReadsEachAcknowledgedCommit() {
    for (int i = 0; i < 200; i++) {
      long sequence = cluster.write(cluster.nodes.get(i % 2), -1, i);

      assertThat(cluster.nodes.get(i / 2 % 2).service.getFreshSnapshot().getSequence())
          .isGreaterThanOrEqualTo(sequence);
    }
  }

  @Test
  void fiftyWritersOnDisjointRowsAreNeverRefused() {
    cluster.write(first, -1, LongStream.range(1, 2001).toArray());

    runWriters(
        50,
        (node, writer) -> {
          for (int i = 0; i < 40; i++) {
            // The new file's bounds cover every other writer's key.
            cluster.write(node, 1 + writer * 40L + i, 0, 1_000_000);
          }
        });

    assertThat(cluster.countRows(second)).isEqualTo(4000);
  }

  @Test
  void everyWriterOfHotRowNeedsAtMostOneRetry() {
    cluster.write(first, -1, 1, 2, 3);

    runWriters(
        200,
        (node, _) -> {
          try {
            cluster.write(node, 2, 2);
          } catch (WharfException e) {
            assertThat(e.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
            Transaction retry = node.service.begin(false);
            try (var _ = reserve(node, retry, 2)) {
              node.service.commit(cluster.prepare(node, retry, 2, 2), Duration.ZERO);
            }
          }
        });

    assertThat(cluster.countRows(first)).isEqualTo(3);
  }

  @Test
  void writerInsideReservationTimesOutOrLosesToItsOwner() {
    cluster.write(first, -1, 1, 2, 3);
    Transaction owner = second.service.begin(false);
    CommitRequest overlapping = cluster.prepare(first, first.service.begin(false), 2);

    try (var _ = reserve(second, owner, 2)) {
      cluster.write(first, 3);
      assertThrows(
          SqlState.LOCK_NOT_AVAILABLE,
          () -> first.service.commit(overlapping, Duration.ofMillis(50)));
      CompletableFuture<Void> waiting =
          CompletableFuture.runAsync(
              () ->
                  assertThrows(
                      SqlState.SERIALIZATION_FAILURE,
                      () -> first.service.commit(overlapping, Duration.ZERO)),
              Thread::startVirtualThread);
      second.service.commit(cluster.prepare(second, owner, 2, 2), Duration.ZERO);
      waiting.join();
    }
  }

  @Test
  void survivorTakesOverAndExpiresReservationOfKilledNode() throws IOException {
    cluster.write(first, -1, 1, 2);
    var _ = reserve(first, first.service.begin(false), 2);

    first.kill();
    cluster.write(second, 2);

    assertThat(second.service.isCommitter()).isTrue();
    assertThat(cluster.countRows(second)).isOne();
  }

  @Test
  void statementSentToPausedCommitterIsAppliedOnce() {
    CommitRequest insert = cluster.prepare(second, second.service.begin(false), -1, 1);
    first.pause();

    second.service.commit(insert, Duration.ZERO);
    assertThat(cluster.countRows(second)).isOne();
    first.resume();

    cluster.write(first, -1, 2);
    assertThat(cluster.countRows(first)).isEqualTo(2);
  }

  @Test
  void slowValidationOnBothCoordinatorsHasAKnownOutcome() throws InterruptedException {
    cluster.write(first, -1, 1, 2, 3);
    CommitRequest request = cluster.prepare(second, second.service.begin(false), 2);
    cluster.write(first, -1, 1, 3);
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    CompletableFuture<Void> resubmission = new CompletableFuture<>();
    CompletableFuture<Void> evaluationEnd = new CompletableFuture<>();
    first.evaluationAction = testEnd::join;
    second.evaluationAction =
        () -> {
          resubmission.complete(null);
          (evaluationEnd.isDone() ? testEnd : evaluationEnd).join();
        };
    CompletableFuture<Void> commit =
        CompletableFuture.runAsync(
            () ->
                assertThrows(
                    SqlState.SERIALIZATION_FAILURE,
                    () -> second.service.commit(request, Duration.ZERO)),
            Thread::startVirtualThread);

    resubmission.join();
    Thread.sleep(CommitRouter.RESOLUTION_TIMEOUT);
    cluster.write(first, -1, 1, 3);
    second.service.getFreshSnapshot();
    evaluationEnd.complete(null);
    commit.join();
    testEnd.complete(null);

    assertThat(cluster.countRows(first)).isEqualTo(7);
  }

  /**
   * After a purge, each of these submissions reads the commits since its snapshot from the store.
   */
  @Test
  void slowPredicatesDelayNoOtherLateSubmission() throws InterruptedException {
    cluster.write(first, -1, 0, 100);
    List<CommitRequest> deletes =
        IntStream.rangeClosed(1, CommitQueue.MAX_REPLAY_COUNT)
            .mapToObj(key -> cluster.prepare(first, first.service.begin(false), key, 200))
            .toList();
    CommitRequest insert = cluster.prepare(first, first.service.begin(false), -1, 300);
    long sequence = cluster.write(first, -1, 0, 100);
    first
        .service
        .getHistory()
        .invalidate(new ManagedCache.Purge(sequence, _ -> true, _ -> true, _ -> false));
    CountDownLatch evaluationStarts = new CountDownLatch(deletes.size());
    CompletableFuture<Void> evaluationEnd = new CompletableFuture<>();
    first.evaluationAction =
        () -> {
          evaluationStarts.countDown();
          evaluationEnd.join();
        };
    try {
      deletes.forEach(
          request -> Thread.startVirtualThread(() -> first.service.commit(request, Duration.ZERO)));
      evaluationStarts.await();

      assertThat(
              CompletableFuture.runAsync(
                  () -> first.service.commit(insert, Duration.ZERO), Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(30));
    } finally {
      evaluationEnd.complete(null);
    }
  }

  /** The store recovers just in time for the entry that refuses the statement. */
  @Test
  void storeOutageIsNotReportedAsConflict() {
    cluster.write(first, -1, 1, 2, 3);
    CommitRequest request = cluster.prepare(second, second.service.begin(false), 2);
    for (Node node : cluster.nodes) {
      node.failsWrite = content -> !new String(content, ISO_8859_1).contains("logged within");
    }

    assertThrows(SqlState.IO_ERROR, () -> second.service.commit(request, Duration.ZERO));

    cluster.nodes.forEach(node -> node.failsWrite = _ -> false);
    cluster.write(first, -1, 4);
    assertThat(cluster.countRows(first)).isEqualTo(4);
  }

  @Test
  void committerWithoutStoreHandsOverLeadershipAndKeepsServing() {
    first.storeIsDown = true;

    cluster.write(second, -1, 1);
    cluster.write(first, -1, 2);
    second.storeIsDown = true;

    assertThat(cluster.countRows(first)).isEqualTo(2);
    assertThat(cluster.countRows(second)).isEqualTo(2);
  }

  @Test
  void nodeWithNeitherProofServesOnlyExplicitSnapshots() throws IOException {
    long sequence = cluster.write(second, -1, 1);
    CommitRequest insert = cluster.prepare(second, second.service.begin(false), -1, 2);

    first.kill();
    second.storeIsDown = true;

    assertThrows(SqlState.CANNOT_CONNECT_NOW, second.service::getFreshSnapshot);
    assertThat(second.service.getHistory().getSnapshot(sequence))
        .isSameAs(second.service.getLastKnownSnapshot());
    assertThrows(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        () -> second.service.commit(insert, Duration.ZERO));
  }

  @Test
  void replacedCoordinatorReadsFreshlyButCannotCommit() throws IOException {
    Node third = cluster.createNode();
    third.start(List.of(third));

    cluster.write(third, -1, 1);

    assertThat(cluster.countRows(first)).isOne();
    assertThrows(SqlState.READ_ONLY_SQL_TRANSACTION, () -> cluster.write(second, -1, 2));
  }

  @Test
  void restartsOnNewAddressesAfterAllCoordinatorsStopped() throws IOException {
    cluster.write(first, -1, 1);
    first.kill();
    second.kill();

    Node third = cluster.createNode();
    third.localDirectory = second.localDirectory;
    third.start(List.of(third));

    assertThat(cluster.countRows(third)).isOne();
    cluster.write(third, -1, 2);
    assertThat(cluster.countRows(third)).isEqualTo(2);
  }

  @Test
  void freePortsDoNotProveThatCoordinatorsHaveExited() throws IOException {
    CommitRequest insert = cluster.prepare(first, first.service.begin(false), -1, 1);
    first.kill();
    second.kill();

    Node third = cluster.createNode();
    third.start(List.of(third));

    assertThrows(
        SqlState.READ_ONLY_SQL_TRANSACTION, () -> third.service.commit(insert, Duration.ZERO));
    assertThrows(SqlState.CANNOT_CONNECT_NOW, () -> cluster.countRows(third));
  }

  private static ReservationLease reserve(Node node, Transaction transaction, long key) {
    return node.service.reserve(
        new Reservation(
            transaction.getId(),
            node.service.getLastKnownSnapshot().getSequence(),
            List.of(TABLE_ID),
            List.of(TestCluster.createRead(key)),
            false),
        Set.of(),
        Duration.ZERO,
        () -> {});
  }

  private void runWriters(int count, BiConsumer<Node, Integer> writer) {
    IntStream.range(0, count)
        .mapToObj(
            i ->
                CompletableFuture.runAsync(
                    () -> writer.accept(cluster.nodes.get(i % 2), i), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void assertThrows(SqlState expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState()).isEqualTo(expected));
  }
}
