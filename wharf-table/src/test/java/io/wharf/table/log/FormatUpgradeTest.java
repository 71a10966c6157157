package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.LogFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first entry of this release moves a log of flat slots to names with the warehouse id. */
class FormatUpgradeTest {
  private static final UUID WAREHOUSE_ID = UUID.fromString("6f1c2a9e-3b54-4d07-9c11-52e8a7d0b6f3");
  private static final SlotNames FLAT_NAMES = new SlotNames(WAREHOUSE_ID, Long.MAX_VALUE);
  private static final SlotNames UPGRADED_NAMES = new SlotNames(WAREHOUSE_ID, 3);

  /** The highest envelope version that a build without logged format versions reads. */
  private static final int LAST_FLAT_ENVELOPE_VERSION = 4;

  private final ObjectStore store = new MemoryObjectStore();
  private final Environment environment =
      Environment.createSteady(store, new SplittableRandom(1), () -> 0, Runnable::run);

  @BeforeEach
  void writeFlatLog() throws IOException {
    for (long sequence = 0; sequence <= 2; sequence++) {
      assertThat(tryAppendFlatEntry(sequence, 0)).isTrue();
    }
  }

  @Test
  void openingChangesNothing() throws IOException {
    assertThat(openLog().getLatest().getFormat()).isEqualTo(LogFormat.UNRECORDED);
    assertThat(store.list("")).hasSize(3);
  }

  @Test
  void pausedEarlierCommitterFindsItsSlotFilledWithEntryThatItRefuses() throws IOException {
    CommitLog log = openLog();
    appendEntries(log, 2);

    assertThat(tryAppendFlatEntry(3, 0)).isFalse();
    assertThat(store.list(SlotNames.PREFIX))
        .extracting(ObjectStore.ObjectInfo::name)
        .endsWith("log/00000000000000000003", "log/" + WAREHOUSE_ID + "/00000000000000000004");
    assertEarlierBuildRefuses(FLAT_NAMES.getName(3));

    log.getLogStore().ensureCheckpoint(4);
    log.getLogStore().getSlots().expireEntries(4);
    assertEarlierBuildRefuses(FLAT_NAMES.getName(3));
    assertEarlierBuildRefuses(LogStore.getCheckpointName(4));
  }

  @Test
  void upgradeFollowsEntryOfEarlierCommitterThatWonTheSlot() throws IOException {
    CommitLog log = openLog();
    assertThat(tryAppendFlatEntry(3, 0)).isTrue();

    assertThat(tryAppendEntry(log)).isFalse();
    appendEntries(log, 2);

    assertThat(openLog().getLatest().getFormat()).isEqualTo(new LogFormat(5, 4));
    assertThat(openLog().getLatest().getSequence()).isEqualTo(5);
  }

  @Test
  void loserOfTheUpgradeContinuesTheLogOfTheWinner() throws IOException {
    CommitLog loser = openLog();
    appendEntries(openLog(), 100);

    assertThat(tryAppendEntry(loser)).isFalse();
    assertThat(loser.readToTail().getSequence()).isEqualTo(102);
    appendEntries(loser, 1);

    assertThat(store.get(FLAT_NAMES.getName(4))).isNull();
    assertThat(openLog().getLatest().getSequence()).isEqualTo(103);
  }

  /** A reader of many entries probes flat names beyond the upgrade. */
  @Test
  void openingReadsPastTheUpgradeOfALongLog() throws IOException {
    for (long sequence = 3; sequence <= 20; sequence++) {
      assertThat(tryAppendFlatEntry(sequence, 0)).isTrue();
    }
    appendEntries(openLog(), 30);

    assertThat(openLog().getLatest().getSequence()).isEqualTo(50);

    String lostName = new SlotNames(WAREHOUSE_ID, 21).getName(49);
    store.delete(lostName);
    assertThatThrownBy(this::openLog)
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED)
        .hasMessageContaining(lostName);
  }

  @Test
  void checkpointAtTheUpgradeLeadsToTheLaterEntries() throws IOException {
    CommitLog lagging = openLog();
    CommitLog log = openLog();
    appendEntries(log, 3);
    log.getLogStore().ensureCheckpoint(3);
    assertThat(openLog().loadSnapshot(1).getSequence()).isOne();
    log.getLogStore().getSlots().expireEntries(3);

    assertThat(openLog().getLatest().getFormat()).isEqualTo(log.getLatest().getFormat());
    assertThat(openLog().getLatest().getSequence()).isEqualTo(5);
    assertThat(lagging.readToTail().getSequence()).isEqualTo(5);
    assertThat(LogAudit.findCorruption(environment)).isEmpty();
  }

  @Test
  void lostUpgradeEntryIsNotWrittenAgain() throws IOException {
    CommitLog lagging = openLog();
    appendEntries(openLog(), 2);
    store.delete(FLAT_NAMES.getName(3));

    assertThatThrownBy(this::openLog).hasMessageContaining(FLAT_NAMES.getName(3));
    assertThatThrownBy(() -> tryAppendEntry(lagging)).hasMessageContaining(FLAT_NAMES.getName(3));
    assertThat(LogAudit.findCorruption(environment)).hasSize(1);
  }

  @Test
  void auditNamesSlotOfAnotherWarehouse() throws IOException {
    appendEntries(openLog(), 2);
    String foreignName = new SlotNames(new UUID(1, 2), 0).getName(9);
    store.put(foreignName, List.of(ByteBuffer.wrap(store.getExisting(UPGRADED_NAMES.getName(4)))));

    assertThat(openLog().getLatest().getSequence()).isEqualTo(4);
    assertThat(LogAudit.findCorruption(environment))
        .extracting(Corruption::objectName)
        .containsExactly(foreignName);
  }

  @Test
  void refusesNewerLoggedVersion() throws IOException {
    assertThat(tryAppendFlatEntry(3, LogFormat.CURRENT_VERSION + 1)).isTrue();

    assertThatThrownBy(this::openLog)
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);
  }

  private void assertEarlierBuildRefuses(String name) throws IOException {
    assertThat(Envelope.getVersion(store.getExisting(name)))
        .isGreaterThan(LAST_FLAT_ENVELOPE_VERSION);
  }

  private boolean tryAppendFlatEntry(long sequence, int formatVersion) throws IOException {
    return store.putIfAbsent(
        FLAT_NAMES.getName(sequence),
        Envelope.ENTRY.wrap(
            Stored.Entry.newBuilder()
                .setWarehouseId(ValueCodec.encodeUuid(WAREHOUSE_ID))
                .setSequence(sequence)
                .setWriterToken(ValueCodec.encodeUuid(environment.createId()))
                .setCommitter("earlier")
                .setFormatVersion(formatVersion)
                .build()));
  }

  private CommitLog openLog() throws IOException {
    return CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
  }

  private static void appendEntries(CommitLog log, int entryCount) throws IOException {
    for (int index = 0; index < entryCount; index++) {
      assertThat(tryAppendEntry(log)).isTrue();
    }
  }

  private static boolean tryAppendEntry(CommitLog log) throws IOException {
    return log.append(new EntryBuilder(log, log.getLatest(), "committer").build());
  }
}
