package io.wharf.table;

import static io.wharf.table.testing.TestNode.assertRefused;
import static io.wharf.table.testing.TestNode.assertThrows;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.gc.CollectionReport;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitOutcome.Committed;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore.Call;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.Row;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that were reported against other table formats and storage engines. */
class FailureCasesTest {
  private static final int ROW_COUNT = 100_000;
  private static final Filter ALL_ROWS = Filter.ofIds(1, ROW_COUNT);

  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(ROW_COUNT);
  }

  /** F1. C is a compaction, D the DELETE, U the UPDATE, and X a chained compaction. */
  @ParameterizedTest
  @CsvSource({
    "CDU,false", "CUD,false", "DCU,false", "DUC,false", "UCD,false", "UDC,false",
    "CDU,true", "CUD,true", "DCU,true", "DUC,true", "UCD,true", "UDC,true",
    "CXDU,true", "CXUD,false", "CUXD,true", "UCXD,false", "DCXU,true"
  })
  void preservesDeletesAcrossCompaction(String order, boolean sorts) throws IOException {
    node.commitOrThrow(node.prepareUpdate(ALL_ROWS, row -> row.id() % 10 == 0 ? null : row));
    CommitRequest compaction = node.prepareCompaction(sorts);
    CommitRequest delete = node.prepareDelete(Filter.ofId(15));
    CommitRequest update = node.prepareIncrement(Filter.ofId(25));

    for (int i = 0; i < order.length(); i++) {
      node.commitOrThrow(
          switch (order.charAt(i)) {
            case 'C' -> compaction;
            case 'D' -> delete;
            case 'U' -> update;
            default -> node.prepareCompaction(!sorts);
          });
    }

    List<Row> expected =
        createRows(1, ROW_COUNT).stream()
            .filter(row -> row.id() % 10 != 0 && row.id() != 15)
            .map(row -> row.id() == 25 ? new Row(25, 1) : row)
            .toList();
    assertThat(expected).hasSize(89_999);
    node.assertRows(expected);
  }

  /** F2. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void detectsOverlapOfInlineAndStoredMarkers(boolean updates, boolean largeCommitsFirst)
      throws IOException {
    Supplier<CommitRequest> small =
        () -> updates ? node.prepareIncrement(Filter.ofId(7)) : node.prepareDelete(Filter.ofId(7));
    Supplier<CommitRequest> large = () -> node.prepareDelete(Filter.ofIds(1, 50_000));
    CommitRequest winner = (largeCommitsFirst ? large : small).get();
    CommitRequest loser = (largeCommitsFirst ? small : large).get();

    node.commitOrThrow(winner);
    CommitOutcome outcome = node.startPeer().commit(loser);

    assertRefused(outcome, SqlState.SERIALIZATION_FAILURE);
    assertThat(outcome.toString()).contains(winner.summary().id().toString());
    node.commitOrThrow((largeCommitsFirst ? small : large).get());
    node.assertRows(createRows(50_001, ROW_COUNT));
  }

  /** F3. */
  @Test
  void reportsUnknownOutcomeWhileWriteIsInFlight() throws IOException {
    CommitRequest update = node.prepareIncrement(ALL_ROWS);
    List<Call> delayedWrites = new ArrayList<>();
    node.store.setInterceptor(
        (operation, _, call) -> {
          if (operation == Operation.PUT_IF_ABSENT) {
            delayedWrites.add(call);
            throw new IOException("timeout");
          }
          return call.run();
        });

    assertThat(node.commit(update)).isInstanceOf(CommitOutcome.Unknown.class);
    node.store.removeInterceptor();
    delayedWrites.getFirst().run();

    assertThat(node.resubmit(update)).isInstanceOf(Committed.class);
    node.collect(Duration.ZERO, false);
    node.assertRows(createRows(1, ROW_COUNT).stream().map(row -> new Row(row.id(), 1)).toList());
  }

  /** F4. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void identifiesOwnerOfFilledSlot(boolean ownEntryWins, boolean firstAttemptThrows)
      throws IOException {
    TestNode peer = node.startPeer();
    node.store.interceptOnce(
        Operation.PUT_IF_ABSENT,
        (_, _, call) -> {
          if (!ownEntryWins) {
            peer.commitOrThrow(peer.prepareDelete(Filter.ofId(1)));
          }
          call.run();
          if (firstAttemptThrows) {
            throw new IOException("409 ConditionalRequestConflict");
          }
          return call.run();
        });

    node.commitOrThrow(node.prepareInsert(List.of(new Row(ROW_COUNT + 1, 0))));

    node.assertRows(createRows(ownEntryWins ? 1 : 2, ROW_COUNT + 1));
  }

  /** F5. */
  @Test
  void neverAcknowledgesWriteToCollectedSlot() throws IOException {
    TestNode peer = node.startPeer();
    TestNode pausedReader = node.startPeer();
    node.store.interceptOnce(
        Operation.PUT_IF_ABSENT,
        (_, _, call) -> {
          for (int id = ROW_COUNT + 1; id <= ROW_COUNT + 101; id++) {
            peer.commitOrThrow(peer.prepareInsert(createRows(id, id)));
          }
          peer.collect(Duration.ZERO, false);
          return call.run();
        });

    CommitOutcome outcome = node.commit(node.prepareDelete(Filter.ofId(1)));

    assertThat(outcome).isInstanceOf(CommitOutcome.Unknown.class);
    assertThat(pausedReader.log.readToTail().getSequence())
        .isEqualTo(peer.log.getLatest().getSequence());
    node.assertRows(createRows(1, ROW_COUNT + 101));
  }

  /** F6. */
  @ParameterizedTest
  @ValueSource(strings = {"before fence", "before listing", "before deletions", "after collection"})
  void commitsWithAllFilesOrRefusesDuringCollection(String commitPoint) throws IOException {
    TestNode writer = node.startPeer();
    CommitRequest merge = writer.prepareIncrement(Filter.ofIds(1, 5000));
    node.commitOrThrow(node.prepareCompaction(true));
    long retainedSequence = node.log.getLatest().getSequence();
    node.clockMillis.addAndGet(Duration.ofDays(2).toMillis());
    List<CommitOutcome> outcomes = new ArrayList<>();
    node.store.setInterceptor(
        (operation, name, call) -> {
          String point =
              switch (operation) {
                case PUT_IF_ABSENT -> "before fence";
                case LIST -> name.startsWith("data/") ? "before listing" : "";
                case DELETE -> "before deletions";
                default -> "";
              };
          if (outcomes.isEmpty() && point.equals(commitPoint)) {
            outcomes.add(writer.commit(merge));
          }
          return call.run();
        });

    CollectionReport report = node.collect(GarbageCollector.DEFAULT_RETENTION, false);
    node.store.removeInterceptor();

    CommitOutcome outcome = outcomes.isEmpty() ? writer.commit(merge) : outcomes.getFirst();
    boolean commits = commitPoint.equals("before fence");
    // A commit keeps the data file, but not the vector, whose position deletes it translated.
    assertThat(report.objects()).hasSize(commits ? 1 : 2);
    if (!commits) {
      assertRefused(outcome, SqlState.SNAPSHOT_TOO_OLD);
    }
    for (long sequence : List.of(retainedSequence - 1, retainedSequence)) {
      assertThat(node.engine.readTable(node.log.loadSnapshot(sequence), TestNode.TABLE_ID))
          .hasSize(ROW_COUNT);
    }
    node.assertRows(
        createRows(1, ROW_COUNT).stream()
            .map(row -> commits && row.id() <= 5000 ? new Row(row.id(), 1) : row)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesOnFullDiskUnlessEarlierWriteTimedOut(int timeoutCount) {
    CommitRequest delete = node.prepareDelete(Filter.ofId(1));
    AtomicInteger writeCount = new AtomicInteger();
    node.store.setInterceptor(
        (operation, _, call) -> {
          if (operation != Operation.PUT_IF_ABSENT) {
            return call.run();
          }
          if (writeCount.getAndIncrement() < timeoutCount) {
            throw new IOException("timeout");
          }
          throw new WharfException(SqlState.DISK_FULL, "no space left on device");
        });

    CommitOutcome outcome = node.commit(delete);

    if (timeoutCount == 0) {
      assertRefused(outcome, SqlState.DISK_FULL);
    } else {
      assertThat(outcome).isInstanceOf(CommitOutcome.Unknown.class);
    }
  }

  @Test
  void refusesCorruptEntry() throws IOException {
    String name = node.store.list("log/").getLast().name();
    byte[] bytes = node.store.get(name);
    bytes[bytes.length / 2] ^= 1;
    node.store.put(name, List.of(ByteBuffer.wrap(bytes)));

    assertThrows(SqlState.DATA_CORRUPTED, node::startPeer);
  }
}
