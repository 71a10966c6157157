package io.wharf.coordinator.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.SystemClock;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.model.Change;
import io.wharf.table.model.StatementSummary;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private final Environment environment =
      Environment.createSteady(new MemoryObjectStore(), new Random(1), () -> 0, Runnable::run);
  private final ChangeLog log = new ChangeLog(SystemClock.INSTANCE, null, null);

  @Test
  void refusesPeerMessageFromBeforePurge() {
    long tableId = SimulatedTables.EVENTS.id();
    log.start(() -> Snapshot.createEmpty(environment.createId()));
    recordChange(new Change.CreateSchema("public"));
    long earlierSequence = recordChange(new Change.CreateTable(SimulatedTables.EVENTS));
    long purgeSequence = recordChange(new Change.CreateTable(SimulatedTables.KINDS));
    assertThat(log.trackTableOfPeer(tableId, earlierSequence)).isNotNull();

    log.recordPurge(_ -> false);

    assertThat(log.trackTableOfPeer(tableId, earlierSequence)).isNull();
    assertThat(log.trackTableOfPeer(tableId, purgeSequence)).isNotNull();
  }

  @Test
  void stopsTrackingTableWhileItHasRedactedFile() {
    long tableId = SimulatedTables.EVENTS.id();
    log.start(() -> Snapshot.createEmpty(environment.createId()));
    recordChange(new Change.CreateSchema("public"));
    TrackedTable table =
        log.trackTable(tableId, recordChange(new Change.CreateTable(SimulatedTables.EVENTS)));
    DataFile redacted =
        new DataFile(
            1,
            "data/1/1-00.parquet",
            1,
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            /* sortFieldIds= */ null);

    long sequence = recordChange(new Change.WriteRows(tableId, 1, List.of(redacted), Map.of()));

    assertThat(table.isClosed()).isTrue();
    assertThat(log.trackTable(tableId, sequence)).isNull();
    assertThat(log.trackTable(tableId, recordChange(new Change.Truncate(tableId)))).isNotNull();
  }

  /** Returns the sequence of the new entry. */
  private long recordChange(Change change) {
    EntryBuilder entry = new EntryBuilder(environment, log.getSnapshot(), "coordinator");
    entry.addStatement(
        new StatementSummary(environment.createId(), "TEST", 0, null),
        List.of(change),
        ChangeCodec::encode);
    log.recordEntry(entry.build());
    return entry.getSnapshot().getSequence();
  }
}
