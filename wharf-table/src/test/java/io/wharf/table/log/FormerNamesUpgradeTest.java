package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.CheckpointCodec;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.testing.FakeEngine;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The former names that an earlier release's checkpoint lacks survive maintenance and restarts. */
class FormerNamesUpgradeTest {
  private TestNode node;
  private long sequenceBeforeRename;

  @BeforeEach
  void renameTableUnderEarlierRelease() throws IOException {
    node = TestNode.create(10);
    sequenceBeforeRename = node.log.getLatest().getSequence();
    node.clockMillis.addAndGet(Duration.ofHours(2).toMillis());
    node.commitOrThrow(
        node.prepareChanges(new Change.AlterTable(FakeEngine.defineTable(TABLE_ID, "renamed", 2))));
    writeEarlierCheckpoint(node.log.getLatest());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void namesSurviveCollection(int retentionHours) throws IOException {
    node = node.startPeer();
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("later")));

    node.collect(Duration.ofHours(retentionHours), false);

    assertNamesAfterRestart();
  }

  @Test
  void namesSurviveRewriteOfCheckpoint() throws IOException {
    Snapshot checkpoint = node.log.getLatest();
    node = node.startPeer();
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("later")));

    LogRedactor.redact(node.log, node.summaries);
    // A redaction stores the checkpoint in the present version.
    putCheckpoint(checkpoint, ByteBuffer.wrap(encodeWithoutNames(checkpoint)));

    assertNamesAfterRestart();
  }

  @Test
  void recoversNamesIfEarlierReleaseCollectedAfterItsCheckpoint() throws IOException {
    writeEarlierCheckpoint(node.log.loadSnapshot(sequenceBeforeRename));
    node.log.getLogStore().expireEntries(sequenceBeforeRename);

    assertNamesAfterRestart();
  }

  private void assertNamesAfterRestart() throws IOException {
    assertThat(node.startPeer().log.getLatest().getFormerNames().getNames(TABLE_ID)).hasSize(1);
  }

  private void writeEarlierCheckpoint(Snapshot snapshot) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(encodeWithoutNames(snapshot));
    CRC32C checksum = new CRC32C();
    int checksumOffset = bytes.limit() - Integer.BYTES;
    checksum.update(bytes.putInt(Integer.BYTES, 2).array(), 0, checksumOffset);
    putCheckpoint(snapshot, bytes.putInt(checksumOffset, (int) checksum.getValue()));
  }

  private void putCheckpoint(Snapshot snapshot, ByteBuffer bytes) throws IOException {
    String name = LogStore.getCheckpointName(snapshot.getSequence());
    node.log.getEnvironment().store().put(name, List.of(bytes));
  }

  private static byte[] encodeWithoutNames(Snapshot snapshot) {
    return Envelope.CHECKPOINT.wrap(
        Envelope.CHECKPOINT
            .unwrap("checkpoint", CheckpointCodec.encode(snapshot), Stored.Checkpoint.parser())
            .toBuilder()
            .clearFormerNames()
            .build());
  }
}
