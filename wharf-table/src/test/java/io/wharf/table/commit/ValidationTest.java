package io.wharf.table.commit;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.assertRefused;
import static io.wharf.table.testing.TestNode.assertThrows;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitOutcome.Blocked;
import io.wharf.table.model.CommitOutcome.Committed;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ScanRead;
import io.wharf.table.model.StatementSummary;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.Row;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidationTest {
  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(100);
  }

  @Test
  void commitsDisjointRowsOfOneFileInOneEntry() throws IOException {
    List<CommitOutcome> outcomes =
        node.commitTogether(
            IntStream.rangeClosed(1, 40)
                .mapToObj(id -> node.prepareDelete(Filter.ofId(id)))
                .toArray(CommitRequest[]::new));

    assertThat(outcomes)
        .isEqualTo(
            IntStream.range(0, outcomes.size())
                .mapToObj(position -> new Committed(4, position, "TEST", 1))
                .toList());
    assertThat(node.evaluationCount).isZero();
    node.assertRows(createRows(41, 100));
  }

  @Test
  void refusesPhantomAndNamesItsStatement() {
    CommitRequest delete = node.prepareDelete(Filter.ofId(7));
    CommitRequest phantom = node.prepareInsert(createRows(6, 8));

    List<CommitOutcome> outcomes =
        node.commitTogether(prepareInsertAround(7), phantom, prepareInsertAround(7), delete);

    assertRefused(outcomes.getLast(), SqlState.SERIALIZATION_FAILURE);
    assertThat(outcomes.getLast().toString()).contains(phantom.summary().id().toString());
  }

  @Test
  void endsWithoutFalseConflictWhenEveryRoundMeetsLargeInsert() {
    Submission delete = new Submission(node.prepareDelete(Filter.ofId(7)), false, null);
    List<Row> largeFile = new ArrayList<>(createRows(8, 600_000));
    largeFile.add(new Row(0, 0));
    int roundCount = 0;

    while (delete.getOutcome() == null) {
      node.validator.prepare(delete);
      node.commitOrThrow(node.prepareInsert(largeFile));
      node.committer.commit(List.of(delete));
      assertThat(++roundCount).isLessThanOrEqualTo(4);
    }

    assertThat(delete.getOutcome()).isInstanceOf(Committed.class);
  }

  @Test
  void needsOneEvaluationForManyInserts() {
    CommitRequest delete = node.prepareDelete(Filter.ofId(7));
    for (int i = 0; i < 50; i++) {
      node.commitOrThrow(prepareInsertAround(7));
    }

    node.commitOrThrow(delete);

    assertThat(node.evaluationCount).isOne();
  }

  @Test
  void refusesWhenRowThatMatchedUnchangedIsRemovedAfterCompaction() {
    CommitRequest merge = node.prepareUpdate(Filter.ofIds(1, 2), row -> row.id() == 1 ? null : row);
    node.commitOrThrow(node.prepareCompaction(true));
    node.commitOrThrow(node.prepareDelete(Filter.ofId(2)));

    assertRefused(node.commit(merge), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void commitsRewriteWhoseInputWasEmptied() throws IOException {
    CommitRequest compaction = node.prepareCompaction(false);
    node.commitOrThrow(node.prepareDelete(Filter.ofIds(1, 50)));
    assertThat(node.getTable().getFileCount()).isOne();

    node.commitOrThrow(compaction);

    node.assertRows(createRows(51, 100));
  }

  @Test
  void refusesSecondRewriteOfFile() {
    CommitRequest second = node.prepareCompaction(false);
    node.commitOrThrow(node.prepareCompaction(true));

    assertRefused(node.commit(second), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void foldKeepsLaterMarkersAndAppliesOnce() throws IOException {
    node.commitOrThrow(node.prepareDelete(Filter.ofIds(1, 10)));
    Supplier<CommitRequest> fold =
        () ->
            node.prepareChanges(
                node.engine.fold(
                    node.log.getLatest(), TABLE_ID, node.getTable().getFiles().getFirst()));
    CommitRequest first = fold.get();
    CommitRequest second = fold.get();

    node.commitTogether(node.prepareDelete(Filter.ofId(11)), first, second);

    DeletionVector deleted = node.getTable().getFiles().getFirst().deleted();
    assertThat(deleted.storedVectors()).hasSize(1);
    assertThat(deleted.inlinePositions().toArray()).containsExactly(10);
    node.assertRows(createRows(12, 100));
  }

  @Test
  void refusesWritesThatRaceWithDefinitionChanges() throws IOException {
    for (Change change :
        List.of(
            new Change.Truncate(TABLE_ID),
            new Change.AlterTable(FakeEngine.defineTable(TABLE_ID, "renamed", 2)),
            new Change.DropTable(TABLE_ID))) {
      node = TestNode.create(100);
      CommitRequest delete = node.prepareDelete(Filter.ofId(1));
      CommitRequest compaction = node.prepareCompaction(false);
      node.commitOrThrow(node.prepareChanges(change));

      node.commitTogether(delete, compaction)
          .forEach(outcome -> assertRefused(outcome, SqlState.SERIALIZATION_FAILURE));
    }
  }

  @Test
  void createsOneOfTwoTablesWithSameName() {
    List<CommitOutcome> outcomes =
        node.commitTogether(
            node.prepareChanges(new Change.CreateTable(FakeEngine.defineTable(1, "u", 1))),
            node.prepareChanges(new Change.CreateTable(FakeEngine.defineTable(2, "u", 1))));

    assertThat(outcomes.getFirst()).isInstanceOf(Committed.class);
    assertRefused(outcomes.getLast(), SqlState.DUPLICATE_TABLE);
  }

  @Test
  void returnsFirstResultForRepeatedIdempotencyKey() throws IOException {
    CommitRequest first = withKey(node.prepareIncrement(Filter.ofId(1)), 5);
    CommitRequest concurrent = withKey(node.prepareIncrement(Filter.ofId(1)), 6);
    Committed expected = new Committed(4, 0, "MERGE", 5);

    assertThat(node.commitTogether(first, concurrent)).containsOnly(expected);
    node.log.getLogStore().writeCheckpoint(node.log.getLatest());

    assertThat(node.startPeer().commit(withKey(node.prepareIncrement(Filter.ofId(1)), 7)))
        .isEqualTo(expected);
    assertThat(node.readRows().getFirst()).isEqualTo(new Row(1, 1));
  }

  @Test
  void loggedRefusalStopsPausedCommitter() throws IOException {
    TestNode peer = node.startPeer();
    CommitRequest delete = node.prepareDelete(Filter.ofId(1));
    CommitOutcome.Aborted timeout =
        new CommitOutcome.Aborted(SqlState.LOCK_NOT_AVAILABLE, "lock timeout");
    node.store.interceptOnce(
        Operation.PUT_IF_ABSENT,
        (_, _, call) -> {
          assertThat(peer.submit(List.of(new Submission(delete, true, timeout))))
              .containsOnly(timeout);
          return call.run();
        });

    assertThat(node.commit(delete)).isEqualTo(timeout);
    node.assertRows(createRows(1, 100));
  }

  @Test
  void reservationBlocksOnlyYoungerWritersOfItsRows() {
    CommitRequest older = node.prepareIncrement(Filter.ofIds(10, 20));
    CommitRequest younger = node.prepareIncrement(Filter.ofIds(20, 30));
    reserve(older);
    reserve(younger);

    node.commitOrThrow(node.prepareDelete(Filter.ofId(9)));
    for (CommitRequest blocked :
        List.of(
            younger,
            node.prepareDelete(Filter.ofId(10)),
            node.prepareChanges(new Change.Truncate(TABLE_ID)))) {
      assertThat(node.commit(blocked))
          .isInstanceOfSatisfying(
              Blocked.class,
              outcome -> assertThat(outcome.ownerId()).isEqualTo(older.summary().id()));
    }
    node.commitOrThrow(node.prepareCompaction(true));
    node.commitOrThrow(older);

    assertThat(node.log.getLatest().findReservation(older.summary().id())).isNull();
    assertRefused(node.commit(younger), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void reservationDoesNotBlockWritersOfItsOwnEntry() {
    CommitRequest owner = node.prepareIncrement(Filter.ofIds(10, 20));

    assertThat(node.commitTogether(prepareReservation(owner), node.prepareDelete(Filter.ofId(10))))
        .allSatisfy(outcome -> assertThat(outcome).isInstanceOf(CommitOutcome.Committed.class))
        .extracting(outcome -> ((CommitOutcome.Committed) outcome).sequence())
        .containsOnly(node.log.getLatest().getSequence());
    assertThat(node.commit(node.prepareDelete(Filter.ofId(11)))).isInstanceOf(Blocked.class);
    assertRefused(node.commit(owner), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void reservationBlocksWriterThatWasPreparedBeforeIt() {
    Submission writer = new Submission(node.prepareDelete(Filter.ofId(10)), false, null);
    node.validator.prepare(writer);
    reserve(node.prepareIncrement(Filter.ofIds(10, 20)));

    node.committer.commit(List.of(writer));

    assertThat(writer.getOutcome()).isNull();
    assertThat(node.submit(List.of(writer))).singleElement().isInstanceOf(Blocked.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checksFilesOfBulkChangeOutsideTheCriticalSection(boolean conflicts) {
    Submission writer = new Submission(node.prepareDelete(Filter.ofId(500)), false, null);
    node.validator.prepare(writer);
    node.commitOrThrow(
        node.prepare(
            snapshot ->
                new FakeEngine.Effects(
                    List.of(),
                    List.of(
                        new Change.WriteRows(
                            TABLE_ID,
                            node.getTable().getDefinition().schemaVersion(),
                            LongStream.rangeClosed(1, 5)
                                .mapToObj(
                                    distance ->
                                        List.of(
                                            new Row(500 - distance, 0),
                                            new Row(500 + distance - (conflicts ? 1 : 0), 0)))
                                .map(rows -> node.engine.writeFile(snapshot, TABLE_ID, rows))
                                .toList(),
                            Map.of())))));

    assertDeferredWithoutEvaluation(writer);

    CommitOutcome outcome = node.submit(List.of(writer)).getFirst();
    if (conflicts) {
      assertRefused(outcome, SqlState.SERIALIZATION_FAILURE);
    } else {
      assertThat(outcome).isInstanceOf(CommitOutcome.Committed.class);
    }
  }

  @Test
  void checksStoredKeysOfReservationOutsideTheCriticalSection() {
    Submission writer =
        new Submission(node.prepareInsert(List.of(new Row(499, 0), new Row(501, 0))), false, null);
    node.validator.prepare(writer);
    ScanRead read = Filter.ofId(500).toRead(TABLE_ID, false, Map.of());
    ScanRead storedRead =
        new ScanRead(
            TABLE_ID,
            read.schemaVersion(),
            read.domains(),
            read.predicate(),
            List.of("keys"),
            false,
            Map.of(),
            null);
    reserve(node.prepare(_ -> new FakeEngine.Effects(List.of(storedRead), List.of())));

    assertDeferredWithoutEvaluation(writer);

    assertThat(node.submit(List.of(writer)))
        .singleElement()
        .isInstanceOf(CommitOutcome.Committed.class);
  }

  private void assertDeferredWithoutEvaluation(Submission submission) {
    int evaluationCount = node.evaluationCount;
    node.committer.commit(List.of(submission));
    assertThat(submission.getOutcome()).isNull();
    assertThat(node.evaluationCount).isEqualTo(evaluationCount);
  }

  @Test
  void fenceDoesNotPassReservation() throws IOException {
    CommitRequest merge = node.prepareIncrement(Filter.ofId(1));
    reserve(merge);
    node.commitOrThrow(node.prepareCompaction(true));

    node.collect(Duration.ZERO, false);

    node.commitOrThrow(merge);
    assertThat(node.readRows().getFirst()).isEqualTo(new Row(1, 1));
  }

  @Test
  void transactionSeesOwnWritesOnceAfterCompaction() throws IOException {
    Transaction transaction = new Transaction(node.validator, false);
    for (int i = 0; i < 3; i++) {
      node.execute(
          transaction,
          snapshot ->
              node.modify(snapshot, Filter.ofIds(1, 2), row -> new Row(row.id(), row.value() + 1)));
      node.commitOrThrow(node.prepareCompaction(i == 1));
    }
    node.commitOrThrow(node.prepareDelete(Filter.ofIds(3, 99)));
    List<Row> expected = List.of(new Row(1, 3), new Row(2, 3), new Row(100, 0));

    Snapshot overlay = transaction.beginStatement(node.log.getLatest());

    assertThat(node.engine.readTable(overlay, TABLE_ID)).isEqualTo(expected);
    assertThat(overlay.findTable(TABLE_ID).prune(Filter.ofId(1).toDomains()))
        .isNotEmpty()
        .noneMatch(FileVersion::committed);
    node.commitOrThrow(transaction.toRequest("COMMIT", 0, null));
    node.assertRows(expected);
  }

  @Test
  void transactionFailsAtNextStatementUnlessPinned() {
    Transaction following = new Transaction(node.validator, false);
    Transaction pinned = new Transaction(node.validator, true);
    for (Transaction transaction : List.of(following, pinned)) {
      node.execute(transaction, snapshot -> node.modify(snapshot, Filter.ofId(1), _ -> null));
    }
    node.commitOrThrow(node.prepareDelete(Filter.ofIds(1, 10)));

    assertThrows(
        SqlState.SERIALIZATION_FAILURE, () -> following.beginStatement(node.log.getLatest()));
    assertThat(node.engine.readTable(pinned.beginStatement(node.log.getLatest()), TABLE_ID))
        .hasSize(99);
    assertRefused(node.commit(pinned.toRequest("COMMIT", 0, null)), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void refusesWhenRowThatRolledBackDeleteReadIsRemoved() {
    Transaction transaction = new Transaction(node.validator, false);
    node.execute(
        transaction, snapshot -> node.engine.insert(snapshot, TABLE_ID, createRows(101, 101)));
    Transaction.Savepoint savepoint = transaction.createSavepoint();
    node.execute(transaction, snapshot -> node.modify(snapshot, Filter.ofId(1), _ -> null));
    transaction.rollBackTo(savepoint);

    node.commitOrThrow(node.prepareDelete(Filter.ofId(1)));

    assertRefused(
        node.commit(transaction.toRequest("COMMIT", 0, null)), SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void commitsNewTableWithRowsAndDropsWorkAfterSavepoint() throws IOException {
    Transaction transaction = new Transaction(node.validator, false);
    node.execute(
        transaction,
        _ ->
            new FakeEngine.Effects(
                List.of(), List.of(new Change.CreateTable(FakeEngine.defineTable(8, "u", 1)))));
    node.execute(transaction, snapshot -> node.engine.insert(snapshot, 8, createRows(1, 3)));
    Transaction.Savepoint savepoint = transaction.createSavepoint();
    node.execute(transaction, snapshot -> node.modify(snapshot, Filter.ofId(1), _ -> null));
    transaction.rollBackTo(savepoint);

    node.commitOrThrow(transaction.toRequest("COMMIT", 0, null));

    assertThat(node.engine.readTable(node.startPeer().log.getLatest(), 8))
        .isEqualTo(createRows(1, 3));
    node.assertRows(createRows(1, 100));
  }

  private CommitRequest prepareInsertAround(long id) {
    return node.prepareInsert(List.of(new Row(id - 1, 0), new Row(id + 1, 0)));
  }

  private void reserve(CommitRequest request) {
    node.commitOrThrow(prepareReservation(request));
  }

  private CommitRequest prepareReservation(CommitRequest request) {
    return node.prepareChanges(
        new Change.Reserve(
            new Reservation(
                request.summary().id(),
                request.snapshotSequence(),
                List.of(TABLE_ID),
                request.reads(),
                false)));
  }

  private static CommitRequest withKey(CommitRequest request, long rowCount) {
    return new CommitRequest(
        new StatementSummary(
            request.summary().id(),
            "MERGE",
            rowCount,
            new IdempotencyKey("nightly", "digest", false, null)),
        request.snapshotSequence(),
        request.reads(),
        request.catalogReads(),
        request.changes(),
        false);
  }
}
