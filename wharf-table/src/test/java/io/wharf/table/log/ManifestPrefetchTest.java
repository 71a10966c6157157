package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.wharf.error.SqlState;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Snapshot;
import io.wharf.table.model.Change;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ManifestPrefetchTest {
  @Test
  void entryThatArrivesDuringPrefetchDecodesNoSecondCopy() throws Exception {
    TestNode leader = TestNode.create(2);
    TestNode follower = leader.startPeer();
    String manifestName = commitManifest(leader);
    FutureTask<Snapshot> replay = new FutureTask<>(follower.log::readToTail);
    Thread replayThread = new Thread(replay);
    AtomicInteger readCount = new AtomicInteger();
    follower.store.setInterceptor(
        (_, name, call) -> {
          if (name.equals(manifestName) && readCount.incrementAndGet() == 1) {
            replayThread.start();
            while (replayThread.isAlive() && replayThread.getState() != Thread.State.WAITING) {
              Thread.onSpinWait();
            }
          }
          return call.run();
        });

    follower.log.prefetchManifest(manifestName);

    assertThat(replay.get().getSequence()).isEqualTo(leader.log.getLatest().getSequence());
    assertThat(readCount).hasValue(1);
  }

  /** No decoder accepts these bytes, so only a prefetch that skips them returns. */
  @Test
  void largeManifestIsNotDecodedBeforeItsEntry() throws IOException {
    TestNode follower = TestNode.create(2);
    int maxBytes = EntryDecoder.MAX_PREFETCHED_STORED_BYTES;
    follower.store.put("small.manifest", List.of(ByteBuffer.allocate(maxBytes)));
    follower.store.put("large.manifest", List.of(ByteBuffer.allocate(maxBytes + 1)));

    TestNode.assertThrows(
        SqlState.DATA_CORRUPTED, () -> follower.log.prefetchManifest("small.manifest"));
    assertThatCode(() -> follower.log.prefetchManifest("large.manifest"))
        .doesNotThrowAnyException();
  }

  private static String commitManifest(TestNode node) throws IOException {
    List<DataFile> files =
        LongStream.rangeClosed(101, 2100)
            .mapToObj(
                id ->
                    node.engine.writeFile(
                        node.log.getLatest(), TABLE_ID, TestNode.createRows(id, id)))
            .toList();
    node.commitOrThrow(node.prepareChanges(new Change.WriteRows(TABLE_ID, 1, files, Map.of())));
    return node.store.list(ObjectNames.DATA_PREFIX).stream()
        .map(ObjectStore.ObjectInfo::name)
        .filter(name -> name.endsWith(".manifest"))
        .findFirst()
        .orElseThrow();
  }
}
