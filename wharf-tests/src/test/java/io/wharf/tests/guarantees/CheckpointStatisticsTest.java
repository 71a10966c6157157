package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.CommitLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint part holds sums of statistics, which checkpoints with other columns share. */
@ExtendWith(DividedCheckpoints.class)
class CheckpointStatisticsTest extends InProcessClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheStatisticsOfReplayAcrossSchemaChanges(boolean writesLaterVersionFirst)
      throws IOException {
    first.execute(
        "CREATE TABLE t (id integer, price numeric(9,2), note integer) WITH (partitioning = 'id', auto_compaction = false)",
        "INSERT INTO t SELECT i, nullif(i, 7) / 4.0, -i FROM generate_series(1, 40) i");
    CommitLog log = StoreAudit.openLog(cluster.store);
    Snapshot earlier = log.getLatest();
    first.execute(
        "ALTER TABLE t ALTER COLUMN price TYPE numeric(30,2)",
        "ALTER TABLE t DROP COLUMN note",
        "ALTER TABLE t ADD COLUMN note integer",
        "INSERT INTO t VALUES (41, 1e20, 5)");
    List<Snapshot> snapshots = List.of(earlier, log.readToTail());

    for (Snapshot snapshot : writesLaterVersionFirst ? snapshots.reversed() : snapshots) {
      log.getLogStore().writeCheckpoint(snapshot);
    }

    for (Snapshot replayed : snapshots) {
      Snapshot restored = log.getLogStore().loadSnapshot(replayed.getSequence());
      TableState table = replayed.findTable(getSchemaName(), "t");
      for (Field field : table.getDefinition().fields()) {
        assertThat(restored.findTable(getSchemaName(), "t").findColumnStatistics(field.id()))
            .isNotNull()
            .isEqualTo(table.findColumnStatistics(field.id()));
      }
    }
  }
}
