package io.wharf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ShardedStoreTest {
  private static final int SHARD_COUNT = 48;

  private final CyclicBarrier barrier = new CyclicBarrier(SHARD_COUNT);

  @Test
  void listsAndDeletesOnAllShardsAtOnce() throws IOException {
    ShardedStore store =
        new ShardedStore(Stream.generate(this::createShard).limit(SHARD_COUNT).toList());
    List<String> names = IntStream.range(1000, 2000).mapToObj(index -> "data/" + index).toList();
    for (String name : names) {
      assertThat(store.putIfAbsent(name, new byte[1])).isTrue();
    }

    assertThat(store.list("data/")).map(ObjectStore.ObjectInfo::name).isEqualTo(names);
    store.deleteAll(names);
    assertThat(store.list("data/")).isEmpty();
  }

  /** Returns a shard whose listings and deletions wait for those of all others. */
  private ObjectStore createShard() {
    return new ForwardingObjectStore(new MemoryObjectStore()) {
      @Override
      public List<ObjectInfo> listAfter(String prefix, String startName) throws IOException {
        awaitOtherShards();
        return super.listAfter(prefix, startName);
      }

      @Override
      public void deleteAll(List<String> names) throws IOException {
        awaitOtherShards();
        super.deleteAll(names);
      }
    };
  }

  private void awaitOtherShards() throws IOException {
    try {
      barrier.await(1, TimeUnit.MINUTES);
    } catch (InterruptedException | BrokenBarrierException | TimeoutException e) {
      throw new IOException("not all shards were called concurrently", e);
    }
  }
}
