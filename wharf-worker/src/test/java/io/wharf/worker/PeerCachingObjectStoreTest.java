package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.memory.ManagedCache;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.RpcNode;
import io.wharf.rpc.SystemClock;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerCachingObjectStoreTest {
  private static final int BLOCK_BYTES = PeerCachingObjectStore.BLOCK_BYTES;

  private final RpcNode rpc =
      new RpcNode(new NodeAddress("worker", 0), RpcNode.ANY_WAREHOUSE, "", null);
  private final ObjectStore remoteStore = new MemoryObjectStore(true);
  private final PeerCachingObjectStore store =
      new PeerCachingObjectStore(remoteStore, rpc, 8 << 20);
  private final byte[] content = new byte[2 * BLOCK_BYTES + 100];

  @AfterEach
  void closeNode() {
    rpc.close();
  }

  @Test
  void readsAcrossBlocksWithoutTheStoreUntilPurge() throws IOException {
    String name = putObject(ObjectNames.Kind.PUFFIN, rpc.getAddress());
    remoteStore.delete(name);

    for (int offset : new int[] {0, BLOCK_BYTES - 150, 2 * BLOCK_BYTES - 100}) {
      assertThat(awaitRange(name, offset, 200))
          .isEqualTo(Arrays.copyOfRange(content, offset, offset + 200));
    }
    assertThatThrownBy(() -> store.getRange(name, 2 * BLOCK_BYTES, 101))
        .isInstanceOf(NoSuchFileException.class);

    store.invalidate(new ManagedCache.Purge(1, _ -> true, _ -> true, _ -> true));
    assertThatThrownBy(() -> store.getRange(name, 0, 200)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void readsTheStoreIfThePeerRefusesConnections() throws IOException {
    String name = putObject(ObjectNames.Kind.KEYS, new NodeAddress("127.0.0.1", 0));

    assertThat(store.getRange(name, 7, 200)).isEqualTo(Arrays.copyOfRange(content, 7, 207));
  }

  private String putObject(ObjectNames.Kind kind, NodeAddress peer) throws IOException {
    int workerCount = (int) FastPath.PEER_OBJECT_CACHE.getThreshold();
    store.setRosterSource(
        () -> new Roster(1, Collections.nCopies(workerCount, new Roster.Entry(peer, 1, ""))));
    new Random(1).nextBytes(content);
    String name = ObjectNames.create(1, 5, kind);
    store.put(name, List.of(ByteBuffer.wrap(content)));
    return name;
  }

  /** Blocks arrive in the background. */
  private byte[] awaitRange(String name, int offset, int length) throws IOException {
    while (true) {
      try {
        return store.getRange(name, offset, length);
      } catch (NoSuchFileException _) {
        SystemClock.INSTANCE.sleep(1_000_000);
      }
    }
  }
}
