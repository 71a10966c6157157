package io.wharf.table.gc;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.schema.TableKeys;
import io.wharf.storage.ObjectNames;
import io.wharf.table.log.LogRedactor;
import io.wharf.table.log.SlotNames;
import io.wharf.table.model.Change;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.InterceptingStore.Operation;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts with 1,000 retained entries, two for each minute, of which none is in memory. */
class IncrementalMaintenanceTest {
  private static final Duration RETENTION = Duration.ofDays(7);

  private TestNode node;

  @BeforeEach
  void writeHistory() throws IOException {
    TestNode writer = TestNode.create(600);
    for (int id = 1; id <= 500; id++) {
      writer.clockMillis.addAndGet(Duration.ofMinutes(1).toMillis());
      writer.commitOrThrow(writer.prepareDelete(Filter.ofId(id)));
      writer.commitOrThrow(writer.prepareCompaction(false));
    }
    // A longer interval without an entry would count as one day.
    for (int day = 1; day <= 6; day++) {
      writer.clockMillis.addAndGet(Duration.ofDays(1).toMillis());
      writer.commitOrThrow(writer.prepareChanges(new Change.CreateSchema("day" + day)));
    }
    writer.log.getLogStore().writeCheckpoint(writer.log.getLatest());
    node = writer.startPeer();
    node.clockMillis.set(RETENTION.plusSeconds(2).toMillis());
  }

  @Test
  void periodicCollectionReadsOnlyExpiredHistory() throws IOException {
    node.collector.collectExpired(RETENTION);
    node.clockMillis.addAndGet(Duration.ofMinutes(10).toMillis());
    int objectCount = node.store.list(ObjectNames.DATA_PREFIX).size();
    AtomicLong readCount = node.store.countReads();

    int deletedCount = node.collector.collectExpired(RETENTION);

    assertThat(readCount).hasValueLessThan(100);
    // The two first files, the outputs of nine rewrites, and ten position maps.
    assertThat(deletedCount).isEqualTo(2 + 9 * 3 + 10);
    assertThat(node.store.list(ObjectNames.DATA_PREFIX)).hasSize(objectCount - deletedCount);
    assertThat(node.collect(RETENTION, true).objects()).isEmpty();
    long oldest = node.log.getLatest().getWarehouseWatermark().snapshotSequence();
    assertThat(node.engine.readTable(node.log.loadSnapshot(oldest), TABLE_ID))
        .isEqualTo(TestNode.createRows(11, 600));
  }

  /** One VACUUM with a purge expires the same entries about ten times. */
  @Test
  void repeatedExpiryReadsNoSlot() throws IOException {
    node.collector.collectExpired(RETENTION);
    long oldest = node.log.getLatest().getWarehouseWatermark().snapshotSequence();
    assertThat(oldest).isPositive();
    AtomicLong readCount = node.store.countReads();

    node.log.getLogStore().getSlots().expireEntries(oldest);

    assertThat(readCount).hasValue(0);
  }

  @Test
  void collectionResumesAfterFailedRead() throws IOException {
    node.store.setInterceptor(
        (_, name, call) -> {
          if (name.equals(getSlotName(950))) {
            throw new IOException("throttled");
          }
          return call.run();
        });
    assertThatThrownBy(() -> node.collector.collectExpired(RETENTION))
        .hasMessageContaining("throttled");
    AtomicLong readCount = node.store.countReads();

    assertThat(node.collector.collectExpired(RETENTION)).isZero();

    assertThat(readCount).hasValueLessThan(200);
  }

  @Test
  void staleRedactorThatCrashesRestoresNothing() throws IOException {
    eraseAndRaiseWatermark();
    String slotName = getSlotName(5);
    AtomicBoolean hasPaused = new AtomicBoolean();
    List<byte[]> stubs = new ArrayList<>();
    node.store.setInterceptor(
        (operation, name, call) -> {
          if (operation == Operation.PUT && name.equals(slotName) && !hasPaused.getAndSet(true)) {
            node.startPeer().collect(Duration.ZERO, false);
            stubs.add(node.store.get(slotName));
            call.run();
            throw new IOException("crashed");
          }
          return call.run();
        });

    assertThatThrownBy(() -> LogRedactor.redact(node.log, node.summaries))
        .hasMessageContaining("crashed");

    assertThat(node.store.get(slotName)).isEqualTo(stubs.getFirst());
  }

  @Test
  void redactionResumesAndLaterRewritesOnlyNewlyEndedFiles() throws IOException {
    eraseAndRaiseWatermark();
    List<String> written = new ArrayList<>();
    node.store.setInterceptor(
        (operation, name, call) -> {
          if (operation == Operation.PUT && name.startsWith("log/")) {
            written.add(name);
            if (written.size() == 300) {
              throw new IOException("throttled");
            }
          }
          return call.run();
        });
    assertThatThrownBy(() -> LogRedactor.redact(node.log, node.summaries))
        .hasMessageContaining("throttled");

    LogRedactor.redact(node.log, node.summaries);

    assertThat(written).containsOnlyOnce(getSlotName(5));
    for (long sequence = 5; sequence <= 901; sequence += 2) {
      Change.Rewrite rewrite = (Change.Rewrite) node.log.readChanges(sequence).changes().getFirst();
      assertThat(rewrite.outputs().getFirst().statistics()).hasSize(sequence < 901 ? 0 : 2);
    }
    written.clear();
    node.commitOrThrow(
        node.prepareChanges(new Change.RaiseWatermark(TABLE_ID, new GcWatermark(905, 905))));
    LogRedactor.redact(node.log, node.summaries);
    assertThat(written).containsExactly(getSlotName(901), getSlotName(903));
  }

  private String getSlotName(long sequence) {
    return SlotNames.of(node.log.getLatest()).getName(sequence);
  }

  private void eraseAndRaiseWatermark() throws IOException {
    node.commitOrThrow(
        node.prepareChanges(
            new Change.AlterTable(
                FakeEngine.defineTable(TABLE_ID, "t", 2)
                    .withProperties(Map.of(TableKeys.ERASE_FIELD_ID, "1")))));
    node.commitOrThrow(node.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    node.commitOrThrow(
        node.prepareChanges(new Change.RaiseWatermark(TABLE_ID, new GcWatermark(901, 901))));
  }
}
