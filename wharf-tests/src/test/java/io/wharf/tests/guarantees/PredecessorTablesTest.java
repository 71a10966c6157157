package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.log.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ERASE ends the history of the dropped tables that its table has replaced, and of no other. */
class PredecessorTablesTest extends InProcessClusterTest {
  private long firstTableId;
  private long createdVersion;
  private int nextKey;

  @BeforeEach
  void createFirstTable() {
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
    assertThat(listPredecessors(decodeCheckpoint(encodeCheckpoint()))).contains(firstTableId);
    second.execute("OPTIMIZE u PURGE", "VACUUM u");
    assertThat(cluster.store.list(ObjectNames.getTablePrefix(firstTableId))).isEmpty();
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

    assertThat(second.execute("RESTORE TABLE t TO VERSION AS OF " + createdVersion)).isEqualTo(9);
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

    assertThat(first.execute("RESTORE TABLE old TO VERSION AS OF " + renamedVersion)).isEqualTo(9);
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
  void recoversNamesThatCheckpointOfEarlierReleaseLacks() throws IOException {
    execute(first, "DROP t; CREATE t; RENAME t u; ERASE u");
    Stored.Checkpoint.Builder checkpoint = encodeCheckpoint().clearFormerNames();
    checkpoint
        .getErasuresBuilderList()
        .forEach(
            table -> table.getBatchesBuilderList().forEach(batch -> batch.clearPredecessors()));
    ByteBuffer bytes = ByteBuffer.wrap(Envelope.CHECKPOINT.wrap(checkpoint.build()));
    CRC32C checksum = new CRC32C();
    int checksumOffset = bytes.limit() - Integer.BYTES;
    checksum.update(bytes.putInt(Integer.BYTES, 2).array(), 0, checksumOffset);
    bytes.putInt(checksumOffset, (int) checksum.getValue());
    String name = LogStore.CHECKPOINT_PREFIX + LogStore.pad(checkpoint.getSequence());
    cluster.store.put(name, List.of(bytes));

    Snapshot opened = StoreAudit.openLog(cluster.store).getLatest();
    cluster.store.delete(name);

    assertThat(listPredecessors(opened)).containsExactly(firstTableId);
  }

  @Test
  void derivesPredecessorsThatCheckpointDoesNotList() {
    execute(first, "DROP t; CREATE t; ERASE t; RENAME t u; ERASE u");
    Stored.Checkpoint.Builder checkpoint = encodeCheckpoint();
    checkpoint
        .getErasuresBuilderList()
        .forEach(
            table -> table.getBatchesBuilderList().forEach(batch -> batch.clearPredecessors()));
    checkpoint.getFormerNamesBuilderList().forEach(name -> name.clearOwnerName());

    assertThat(listPredecessors(decodeCheckpoint(checkpoint))).containsExactly(firstTableId);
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

  private Set<Long> listPredecessors(Snapshot snapshot) {
    return snapshot.listDroppedPredecessors(snapshot.getErasures(getTableId("u")).getLast());
  }

  private Stored.Checkpoint.Builder encodeCheckpoint() {
    return Envelope.CHECKPOINT
        .unwrap("checkpoint", CheckpointCodec.encode(getSnapshot()), Stored.Checkpoint.parser())
        .toBuilder();
  }

  private static Snapshot decodeCheckpoint(Stored.Checkpoint.Builder checkpoint) {
    return CheckpointCodec.decode("checkpoint", Envelope.CHECKPOINT.wrap(checkpoint.build()));
  }

  private long getTableId(String name) {
    return requireNonNull(getSnapshot().findTable(getSchemaName(), name)).getDefinition().id();
  }

  private Snapshot getSnapshot() {
    return cluster.getCommits().getFreshSnapshot();
  }
}
