package io.wharf.table.gc;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectStore;
import io.wharf.storage.ObjectStore.ObjectInfo;
import io.wharf.table.Snapshot;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublicationsTest {
  private static final UUID SERIES_ID = new UUID(1, 2);
  private static final String MANIFEST_NAME =
      PublicationLease.getSeriesPrefix(TestNode.TABLE_ID, SERIES_ID) + "manifest.avro";
  private static final long LEASE_MILLIS = 1000;

  private TestNode node;
  private Snapshot published;

  @BeforeEach
  void replacePublishedFiles() throws IOException {
    node = TestNode.create(100);
    published = node.log.getLatest();
    node.commitOrThrow(node.prepareIncrement(Filter.ofIds(1, 100)));
  }

  @Test
  void keepsPublicationUntilItsLeaseExpires() throws IOException {
    publish(node.store);
    assertThat(node.collect(Duration.ZERO, false).objects()).isEmpty();
    assertThat(
            node.engine.readTable(
                node.log.loadSnapshot(published.getSequence()), TestNode.TABLE_ID))
        .hasSize(100);

    node.clockMillis.addAndGet(LEASE_MILLIS);
    assertThat(node.collect(Duration.ZERO, false).objects())
        .extracting(ObjectInfo::name)
        .contains(
            MANIFEST_NAME,
            published.findTable(TestNode.TABLE_ID).getFiles().getFirst().file().objectName());
    assertThat(node.store.list("iceberg/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, -1000})
  void keepsPublicationFromCollectorWithWrongClock(int errorHours) throws IOException {
    publish(node.store);

    node.clockErrorMillis.set(Duration.ofHours(errorHours).toMillis());

    assertThat(node.collect(Duration.ZERO, false).objects()).isEmpty();
  }

  @Test
  void keepsPublicationOfPublisherWhoseClockIsBehind() throws IOException {
    node.clockMillis.addAndGet(Duration.ofHours(2).toMillis());
    node.clockErrorMillis.set(-Duration.ofHours(2).toMillis());
    publish(node.store);
    node.clockErrorMillis.set(0);

    assertThat(node.collect(Duration.ZERO, false).objects()).isEmpty();
  }

  @Test
  void endsLeaseOfEarlierReleaseByWallClock() throws IOException {
    node.store.put(
        "iceberg/leases/%d_%d_%d_%s"
            .formatted(
                TestNode.TABLE_ID,
                published.getSequence(),
                node.clockMillis.get() + LEASE_MILLIS,
                SERIES_ID),
        List.of());
    assertThat(node.collect(Duration.ZERO, false).objects()).isEmpty();

    node.clockMillis.addAndGet(LEASE_MILLIS);
    assertThat(node.collect(Duration.ZERO, false).objects()).isNotEmpty();
    assertThat(node.store.list("iceberg/")).isEmpty();
  }

  @Test
  void endsLeaseFarBeyondLimit() throws IOException {
    long expiryMillis = node.clockMillis.get() + Duration.ofDays(365).toMillis();
    node.store.put(
        new PublicationLease(
                TestNode.TABLE_ID,
                published.getSequence(),
                new LeaseTime(expiryMillis, 0),
                SERIES_ID)
            .getObjectName(),
        List.of());

    assertThat(node.collect(Duration.ZERO, false).objects())
        .extracting(ObjectInfo::name)
        .contains(published.findTable(TestNode.TABLE_ID).getFiles().getFirst().file().objectName());
  }

  @Test
  void keepsPublicationWhoseLeaseRacesWithTheFence() throws IOException {
    ObjectStore publisherStore = node.startPeer().store;
    node.store.setInterceptor(
        (operation, _, call) -> {
          if (operation == InterceptingStore.Operation.PUT_IF_ABSENT) {
            publish(publisherStore);
          }
          return call.run();
        });
    assertThat(node.collect(Duration.ZERO, false).objects()).isEmpty();
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence())
        .isGreaterThan(published.getSequence());
  }

  private void publish(ObjectStore store) throws IOException {
    store.put(
        new PublicationLease(
                TestNode.TABLE_ID,
                published.getSequence(),
                LeaseTime.read(node.log).addMillis(LEASE_MILLIS),
                SERIES_ID)
            .getObjectName(),
        List.of());
    store.put(MANIFEST_NAME, List.of());
  }
}
