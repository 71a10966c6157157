package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ErasureRetentionTest {
  private Snapshot snapshot = Snapshot.createEmpty(new UUID(1, 1));

  @Test
  void mergesOldestPurgedBatchesAndKeepsTheirRangeAndKeyCount() {
    applyChanges(new Change.CreateSchema("s"), createTable(1));

    for (int index = 0; index < 300; index++) {
      applyChanges(
          Change.Erase.of(1, 2),
          advance(1, ErasureBatch.State.CLOSED),
          advance(1, ErasureBatch.State.REWRITTEN),
          advance(1, ErasureBatch.State.PURGED));
    }

    List<ErasureBatch> batches = snapshot.getErasures(1);
    assertThat(batches).hasSize(256);
    assertThat(batches.getFirst().firstSequence()).isOne();
    assertThat(batches.stream().mapToLong(ErasureBatch::keyCount).sum()).isEqualTo(600);
  }

  @Test
  void removesOldestDroppedTablesOnlyOnceTheyArePurged() {
    applyChanges(
        new Change.CreateSchema("s"),
        createTable(1),
        Change.Erase.of(1, 1),
        new Change.DropTable(1));
    assertThat(ErasureRetention.mayOmitDroppedTables(snapshot)).isFalse();

    for (long id = 2; id <= 1002; id++) {
      applyChanges(
          createTable(id),
          Change.Erase.of(id, 1),
          new Change.DropTable(id),
          advance(id, ErasureBatch.State.PURGED));
    }

    assertThat(snapshot.getErasures()).hasSize(1001).containsKey(1L).doesNotContainKey(2L);
    assertThat(ErasureRetention.mayOmitDroppedTables(snapshot)).isTrue();
  }

  private void applyChanges(Change... changes) {
    SnapshotEditor editor = SnapshotEditor.beginEntry(snapshot, 0, "");
    for (Change change : changes) {
      editor.applyChange(change, editor.sequence, new HashMap<>());
    }
    snapshot = editor.build();
  }

  private static Change advance(long tableId, ErasureBatch.State state) {
    return new Change.AdvancePurge(tableId, state, Long.MAX_VALUE, 0, 0);
  }

  private static Change createTable(long id) {
    return new Change.CreateTable(
        new TableDefinition(
            id,
            "s",
            "t" + id,
            1,
            List.of(TableKeys.KEY_HASH),
            1,
            PartitionSpecs.UNPARTITIONED,
            List.of(),
            List.of(),
            Map.of()));
  }
}
