package io.wharf.table.gc;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The ways in which an unreferenced object outlives a collection without retention. A later
 * collection deletes it in each. {@link PublicationsTest} covers publication leases.
 */
class SurvivingObjectsTest {
  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(100);
  }

  @Test
  void automaticCollectionDeletesUploadThatArrivedAfterListing() throws IOException {
    List<InterceptingStore.Call> delayedPuts = new ArrayList<>();
    node.store.interceptOnce(Operation.PUT, (_, _, call) -> delayedPuts.add(call));
    CommitRequest insert = node.prepareInsert(createRows(101, 101));
    node.collect(Duration.ZERO, false);
    delayedPuts.getFirst().run();
    TestNode.assertRefused(node.commit(insert), SqlState.SNAPSHOT_TOO_OLD);

    for (int hour = 0; hour < 24; hour++) {
      assertThat(listUnreferenced()).hasSize(1);
      node.clockMillis.addAndGet(Duration.ofHours(1).toMillis());
      node.collector.collectExpired(GarbageCollector.DEFAULT_RETENTION);
    }

    assertThat(listUnreferenced()).isEmpty();
  }

  @Test
  void reservationOnAnyTableKeepsLaterObjectsUntilItsRelease() throws IOException {
    UUID ownerId = new UUID(1, 2);
    long startSequence = node.log.getLatest().getSequence();
    node.commitOrThrow(
        node.prepareChanges(
            new Change.Reserve(
                new Reservation(ownerId, startSequence, List.of(TABLE_ID + 1), List.of(), false))));
    node.prepareInsert(createRows(101, 101));

    assertThat(node.collect(Duration.ZERO, false).watermark().statementSequence())
        .isEqualTo(startSequence);

    node.commitOrThrow(node.prepareChanges(new Change.Release(ownerId)));
    assertNextCollectionDeletesRemainder();
  }

  @Test
  void statementThatStartsAfterWatermarkKeepsItsObjects() throws IOException {
    node.store.setInterceptor(
        (operation, name, call) -> {
          if (operation == Operation.LIST && name.equals(ObjectNames.DATA_PREFIX)) {
            node.startPeer().prepareInsert(createRows(101, 101));
          }
          return call.run();
        });

    node.collect(Duration.ZERO, false);

    assertNextCollectionDeletesRemainder();
  }

  @Test
  void compactionThatCommitsJustBeforeWatermarkKeepsItsInputs() throws IOException {
    TestNode peer = node.startPeer();
    CommitRequest compaction = peer.prepareCompaction(false);
    node.store.interceptOnce(
        Operation.PUT_IF_ABSENT,
        (_, _, call) -> {
          peer.commitOrThrow(compaction);
          return call.run();
        });

    node.collect(Duration.ZERO, false);

    assertNextCollectionDeletesRemainder();
  }

  @Test
  void compactionThatIsRunningAtWatermarkLeavesNothing() throws IOException {
    CommitRequest compaction = node.prepareCompaction(false);

    node.collect(Duration.ZERO, false);

    TestNode.assertRefused(node.commit(compaction), SqlState.SNAPSHOT_TOO_OLD);
    assertThat(listUnreferenced()).isEmpty();
  }

  @Test
  void refusedDeletionFailsCollection() throws IOException {
    node.prepareInsert(createRows(101, 101));
    node.store.interceptOnce(
        Operation.DELETE,
        (_, name, _) -> {
          throw new IOException("could not delete " + name);
        });

    TestNode.assertThrows(SqlState.IO_ERROR, () -> node.collect(Duration.ZERO, false));

    assertNextCollectionDeletesRemainder();
  }

  @Test
  void collectionOfFullStoreNeedsSpaceForOneEntryOnly() throws IOException {
    for (int index = 0; index < 2 * TestNode.SEGMENT_ENTRIES; index++) {
      node.commitOrThrow(node.prepareCompaction(false));
    }
    node.clockMillis.addAndGet(Duration.ofDays(8).toMillis());
    for (int id = 1; id <= 2 * TestNode.SEGMENT_ENTRIES; id++) {
      node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    }

    limitObjectCount(node.store.list("").size() + 1);
    node.collect(GarbageCollector.DEFAULT_RETENTION, false);

    assertThat(listUnreferenced()).isEmpty();
    node.assertRows(createRows(2 * TestNode.SEGMENT_ENTRIES + 1, 100));
  }

  private void limitObjectCount(int maxCount) throws IOException {
    ObjectStore store = node.startPeer().store;
    node.store.setInterceptor(
        (operation, name, call) -> {
          if ((operation == Operation.PUT || operation == Operation.PUT_IF_ABSENT)
              && store.list("").size() >= maxCount) {
            throw new WharfException(SqlState.DISK_FULL, "no space for " + name);
          }
          return call.run();
        });
  }

  private void assertNextCollectionDeletesRemainder() throws IOException {
    node.store.removeInterceptor();
    assertThat(listUnreferenced()).isNotEmpty();
    node.collect(Duration.ZERO, false);
    assertThat(listUnreferenced()).isEmpty();
    node.assertRows(createRows(1, 100));
  }

  private Set<String> listUnreferenced() throws IOException {
    Set<String> names = new TreeSet<>();
    node.store.list(ObjectNames.DATA_PREFIX).forEach(object -> names.add(object.name()));
    RetainedObjects.visitCurrent(node.log.readToTail(), names::remove);
    return names;
  }
}
