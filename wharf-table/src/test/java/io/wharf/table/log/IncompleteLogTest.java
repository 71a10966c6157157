package io.wharf.table.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** No node opens or extends a log that has lost entries. */
class IncompleteLogTest {
  private final ObjectStore store = new MemoryObjectStore();
  private final Environment environment =
      Environment.createSteady(store, new SplittableRandom(1), () -> 0, Runnable::run);

  @Test
  void refusesToOpenLogWithGap() throws IOException {
    writeLogWithGap();
    assertMissingSlot(1, this::openLog);
  }

  @Test
  void refusesToOpenLogWithLongGap() throws IOException {
    appendEntry(openLog(), "committer");
    store.put(getSlotName(35_000), List.of());

    assertMissingSlot(2, this::openLog);
  }

  @Test
  void laggingNodeDoesNotFillGap() throws IOException {
    CommitLog follower = openLog();
    writeLogWithGap();
    assertMissingSlot(1, () -> appendEntry(follower, "follower"));
  }

  @Test
  void createsNoWarehouseOverLaterEntries() throws IOException {
    appendEntry(openLog(), "committer");
    store.delete(getSlotName(0));
    assertMissingSlot(0, this::openLog);
  }

  @Test
  void createsNoWarehouseOverTableObjects() throws IOException {
    store.put(ObjectNames.create(1, 1, ObjectNames.Kind.PARQUET), List.of());
    assertMissingSlot(0, this::openLog);
  }

  @Test
  void runningCommitterStopsUntilItsLostEntryIsBack() throws IOException {
    CommitLog log = openLog();
    appendEntry(log, "committer");
    byte[] entry = store.getExisting(getSlotName(1));
    store.delete(getSlotName(1));

    assertMissingSlot(1, () -> appendEntry(log, "committer"));
    assertMissingSlot(1, log::readToTail);
    assertThat(store.get(getSlotName(2))).isNull();

    store.putIfAbsent(getSlotName(1), entry);
    appendEntry(log, "committer");
    assertThat(openLog().getLatest().getSequence()).isEqualTo(2);
  }

  @Test
  void nodeThatOutlivesRollbackFollowsNoOtherHistory() throws IOException {
    CommitLog survivor = openLog();
    appendEntry(survivor, "survivor");
    store.delete(getSlotName(1));
    CommitLog restarted = openLog();
    appendEntry(restarted, "restarted");
    appendEntry(restarted, "restarted");

    assertThatThrownBy(survivor::readToTail).hasMessageContaining("does not continue");
    assertThatThrownBy(() -> appendEntry(survivor, "survivor"))
        .hasMessageContaining("\"%s\" holds another entry", getSlotName(1));
  }

  @Test
  void expiryDoesNotHideRollback() throws IOException {
    CommitLog survivor = openLog();
    appendEntry(survivor, "survivor");
    store.delete(getSlotName(1));
    CommitLog restarted = openLog();
    appendEntry(restarted, "restarted");
    appendEntry(restarted, "restarted");
    restarted.getLogStore().ensureCheckpoint(2);
    restarted.getLogStore().getSlots().expireEntries(2);

    restarted.verifyTail();
    assertThatThrownBy(survivor::readToTail).hasMessageContaining("does not continue");
    assertThatThrownBy(survivor::verifyTail).hasMessageContaining("holds another entry");
  }

  @Test
  void auditNamesLostTailThatTableObjectFollows() throws IOException {
    appendEntry(openLog(), "committer");
    store.put(ObjectNames.create(1, 1, ObjectNames.Kind.PARQUET), List.of());
    assertThat(LogAudit.findCorruption(environment)).isEmpty();

    store.delete(getSlotName(1));

    assertThat(LogAudit.findCorruption(environment))
        .extracting(Corruption::objectName)
        .containsExactly(getSlotName(1));
  }

  private void writeLogWithGap() throws IOException {
    CommitLog log = openLog();
    for (int index = 0; index < 3; index++) {
      appendEntry(log, "committer");
    }
    store.delete(getSlotName(1));
    store.delete(getSlotName(2));
  }

  private String getSlotName(long sequence) throws IOException {
    return sequence == 0
        ? SlotNames.FIRST_NAME
        : new SlotNames(WarehouseIds.findId(store), 0).getName(sequence);
  }

  private CommitLog openLog() throws IOException {
    return CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
  }

  private void appendEntry(CommitLog log, String committer) throws IOException {
    log.append(new EntryBuilder(log, log.getLatest(), committer).build());
  }

  private void assertMissingSlot(long sequence, ThrowingCallable action) throws IOException {
    assertThatThrownBy(action)
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED)
        .hasMessageContaining(getSlotName(sequence));
    assertThat(store.get(getSlotName(sequence))).isNull();
  }
}
