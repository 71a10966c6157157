package io.wharf.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TableChangesTest {
  private static final int INTERVAL_ROUND_COUNT = 20;
  private static final int TABLE_COUNT =
      INTERVAL_ROUND_COUNT * TableChanges.UNCHANGED_TABLES_PER_ROUND;

  private final TableChanges changes = new TableChanges(3);
  private Snapshot snapshot =
      Snapshot.createEmpty(new UUID(0, 0))
          .overlay(List.of(new Change.CreateSchema("public")))
          .overlay(
              LongStream.rangeClosed(1, TABLE_COUNT)
                  .mapToObj(TableChangesTest::createTable)
                  .toList());

  @Test
  void examinesAChangedTableAtOnceAndTheOthersInTurn() {
    for (int round = 0; round <= 3; round++) {
      assertThat(runRound()).hasSize(TABLE_COUNT);
    }
    snapshot = snapshot.overlay(List.of(new Change.Truncate(1)));
    List<Long> examinedIds = new ArrayList<>();

    for (int round = 0; round < INTERVAL_ROUND_COUNT; round++) {
      List<Long> tableIds = runRound();
      assertThat(tableIds).hasSizeLessThanOrEqualTo(TableChanges.UNCHANGED_TABLES_PER_ROUND + 1);
      assertThat(round > 3 || tableIds.contains(1L)).isTrue();
      examinedIds.addAll(tableIds);
    }

    assertThat(examinedIds.stream().distinct()).hasSize(TABLE_COUNT);
  }

  private List<Long> runRound() {
    changes.beginRound(snapshot);
    List<Long> tableIds =
        snapshot.getTables().stream()
            .filter(changes::needsJob)
            .map(table -> table.getDefinition().id())
            .toList();
    tableIds.forEach(changes::recordStart);
    return tableIds;
  }

  private static Change createTable(long id) {
    return new Change.CreateTable(
        new TableDefinition(
            id,
            "public",
            "t" + id,
            0,
            List.of(),
            0,
            PartitionSpecs.UNPARTITIONED,
            List.of(),
            List.of(),
            Map.of()));
  }
}
