package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.gc.PurgedHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every dropped table that precedes an ERASE counts as holding its rows, whatever its names. */
class PredecessorTablesTest extends InProcessClusterTest {
  private long firstTableId;
  private long createdVersion;
  private int nextKey;

  @BeforeEach
  void createFirstTable() {
    first.execute("VACUUM DROPPED");
    execute(first, "CREATE t");
    createdVersion = getSnapshot().getSequence();
    firstTableId = getTableId("t");
  }

  /** The first table {@code t} is dropped, and the last erased table is named {@code u}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP t; CREATE t; ERASE t; RENAME t u; ERASE u",
        "CREATE u; ERASE u; DROP t; RENAME u t; ERASE t; RENAME t u; ERASE u",
        "CREATE u; ERASE u; DROP t; RENAME u t; RENAME t u; ERASE u",
        "RENAME t old; CREATE t; DROP old; ERASE t; RENAME t u",
        "RENAME t old; CREATE t; ERASE t; RENAME t u; ERASE u; DROP old",
        "DROP t; CREATE t; RENAME t u; ERASE u",
        "CREATE s; BEGIN; RENAME t old; RENAME s t; COMMIT; DROP old; RENAME t u; ERASE u",
        // The predecessor of a predecessor.
        "CREATE s; DROP t; RENAME s t; RENAME t u; CREATE s; DROP u; RENAME s u; ERASE u",
        "DROP t; CREATE t; RENAME t u; DROP u; CREATE u; ERASE u",
        "CREATE s; RENAME t old; RENAME s t; DROP old; RENAME t v; CREATE s; DROP v; RENAME s v; RENAME v u; CREATE s; RENAME u old; RENAME s u; ERASE u",
        // A later owner.
        "CREATE s; DROP t; RENAME s t; RENAME t u; CREATE USER next_owner; ALTER TABLE u OWNER TO next_owner; ERASE u"
      })
  void purgeReachesPredecessor(String script) throws IOException {
    execute(first, script);

    assertThat(second.tryExecute("SELECT * FROM t FOR VERSION AS OF " + createdVersion))
        .isEqualTo("72000");
    assertThat(decodeCheckpoint(encodeCheckpoint()).getDroppedTables())
        .isEqualTo(getSnapshot().getDroppedTables());
    second.execute("OPTIMIZE u PURGE", "VACUUM u");
    assertResidualUntilVacuum();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // A staging name.
        "RENAME t old; CREATE t; RENAME t u; DROP old; ERASE u",
        // The temporary name of two swaps.
        "CREATE s; BEGIN; RENAME t tmp; RENAME tmp old; COMMIT; BEGIN; RENAME s tmp; RENAME tmp u; COMMIT; DROP old; ERASE u",
        // The name under which two rebuilds drop their tables.
        "RENAME t old; DROP old; CREATE u; CREATE s; RENAME u old; RENAME s u; DROP old; ERASE u",
        // The predecessor of a table that was dropped under the staging name.
        "DROP t; CREATE t; RENAME t s; DROP s; CREATE s; RENAME s u; ERASE u",
        // The staging name of a predecessor.
        "DROP t; CREATE u; CREATE t; RENAME u old; RENAME t u; DROP u; RENAME old u; ERASE u",
        "DROP t; CREATE u; CREATE t; DROP u; RENAME t u; CREATE s; DROP u; RENAME s u; ERASE u",
        // The name that a table had during a rebuild that was undone.
        "RENAME t old; DROP old; CREATE u; RENAME u old; RENAME old u; CREATE s; DROP u; RENAME s u; ERASE u",
        "DROP t; CREATE t; RENAME t old; DROP old; CREATE u; RENAME u old; RENAME old u; ERASE u",
        // A later holder of a former name.
        "CREATE old; RENAME old u; RENAME t old; DROP old; ERASE u"
      })
  void purgeKeepsHistoryOfUnrelatedTable(String script) {
    execute(first, script + "; OPTIMIZE u PURGE; VACUUM u");

    assertRestorableOnlyWithSetting("t", createdVersion);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE t; ERASE t; RENAME t u",
        "CREATE old; RENAME old u; ERASE u",
        "CREATE s; RENAME s t; RENAME t u; ERASE u"
      })
  void purgeKeepsHistoryOfAnotherOwnersTable(String script) {
    execute(first, "RENAME t old");
    long renamedVersion = getSnapshot().getSequence();
    String user = "guest_" + getSchemaName();
    first.execute(
        "DROP TABLE old",
        "CREATE USER " + user,
        "GRANT ALL ON SCHEMA %s TO %s".formatted(getSchemaName(), user));
    second.execute("SET ROLE " + user);

    execute(second, script + "; OPTIMIZE u PURGE; VACUUM u");

    second.execute("VACUUM DROPPED");
    assertRestorableOnlyWithSetting("old", renamedVersion);
  }

  @Test
  void restoreConflictsWithEraseOnSuccessorThatHadBeenRenamed() {
    execute(first, "DROP t; CREATE t; RENAME t u; BEGIN");
    first.execute("RESTORE TABLE t TO VERSION AS OF " + createdVersion);
    execute(second, "ERASE u");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
  }

  @Test
  void eraseReachesPredecessorThatOutlivedHistoryOfSwap() {
    execute(first, "CREATE s; RENAME t old; RENAME s t; VACUUM RETAIN '0 seconds'");
    long version = getSnapshot().getSequence();

    execute(first, "DROP old; ERASE t");

    assertThat(second.tryExecute("RESTORE TABLE old TO VERSION AS OF " + version))
        .isEqualTo("72000");
  }

  @Test
  void historyOfEarlierFormatCountsAsDroppedTable() {
    execute(first, "DROP t; CREATE t; RENAME t u; ERASE u");
    Stored.Checkpoint.Builder checkpoint = encodeCheckpoint().clearDroppedTables();
    ByteBuffer bytes = ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()));
    CRC32C checksum = new CRC32C();
    int checksumOffset = bytes.limit() - Integer.BYTES;
    checksum.update(bytes.putInt(Integer.BYTES, 2).array(), 0, checksumOffset);
    bytes.putInt(checksumOffset, (int) checksum.getValue());
    Snapshot opened = decodeCheckpoint(bytes.array());

    assertThat(opened.precedesErasure(firstTableId)).isTrue();
    assertThat(PurgedHistory.planResidualTables(opened, getTableId("u"), opened.getSequence()))
        .hasSize(1);
  }

  private void assertRestorableOnlyWithSetting(String name, long version) {
    String restore = "RESTORE TABLE %s TO VERSION AS OF %d".formatted(name, version);
    assertThat(first.tryExecute(restore)).isEqualTo("72000");
    first.execute("SET wharf.ignore_erasures = on");
    assertThat(first.execute(restore)).isEqualTo(9);
    assertResidualUntilVacuum();
  }

  private void assertResidualUntilVacuum() {
    String filter = " WHERE table_name = 'u' AND schema_name = current_schema()";
    assertThat(first.query("SELECT state FROM system.erasures" + filter)).isEqualTo("residual");
    assertThat(first.query("SELECT DISTINCT kind FROM system.residual_copies" + filter))
        .isEqualTo("dropped_table");
    first.execute("VACUUM DROPPED");
    assertThat(first.query("SELECT state FROM system.erasures" + filter)).isEqualTo("purged");
    try {
      assertThat(cluster.store.list(ObjectNames.getTablePrefix(firstTableId))).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Expands {@code CREATE a}, {@code DROP a}, {@code RENAME a b} and {@code ERASE a}. */
  private void execute(SqlClient client, String script) {
    for (String step : script.split("; ", -1)) {
      String[] words = step.split(" ", -1);
      client.execute(
          switch (words[0]) {
            case "CREATE" ->
                words.length > 2
                    ? step
                    : "CREATE TABLE %s WITH (erase_key = 'id') AS SELECT generate_series(0, 8) AS id"
                        .formatted(words[1]);
            case "DROP" -> "DROP TABLE " + words[1];
            case "RENAME" -> "ALTER TABLE %s RENAME TO %s".formatted(words[1], words[2]);
            case "ERASE" -> "ERASE FROM %s WHERE id = %d".formatted(words[1], nextKey++ % 9);
            default -> step;
          });
    }
  }

  private Stored.Checkpoint.Builder encodeCheckpoint() {
    return CheckpointCodec.encodeMessage(getSnapshot(), Set.of());
  }

  private static Snapshot decodeCheckpoint(Stored.Checkpoint.Builder checkpoint) {
    return decodeCheckpoint(Envelope.CHECKPOINT.wrap(checkpoint.build()));
  }

  private static Snapshot decodeCheckpoint(byte[] bytes) {
    return CheckpointCodec.decodeMessage(
        Envelope.CHECKPOINT.unwrap("checkpoint", bytes, Stored.Checkpoint.parser()),
        Envelope.getVersion(bytes),
        Map.of());
  }

  private long getTableId(String name) {
    return requireNonNull(getSnapshot().findTable(getSchemaName(), name)).getDefinition().id();
  }

  private Snapshot getSnapshot() {
    return cluster.getCommits().getFreshSnapshot();
  }
}
