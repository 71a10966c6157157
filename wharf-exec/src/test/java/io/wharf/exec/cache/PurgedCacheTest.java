package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import org.junit.jupiter.api.Test;

class PurgedCacheTest {
  private record ResultKey() implements ByteBoundedCache.Key<String> {
    @Override
    public Class<String> getValueClass() {
      return String.class;
    }

    @Override
    public long computeRetainedBytes(String value) {
      return value.length();
    }
  }

  @Test
  void purgeDropsResultsAndJoinTables() {
    DataCache cache = new DataCache(StoreReader.ofLocalStore(new MemoryObjectStore()), 1 << 20);
    cache.getResults().put(new ResultKey(), "erased");
    cache.getJoinTables().put(new ResultKey(), "erased");
    assertThat(cache.getResults().getRetainedBytes()).isPositive();
    assertThat(cache.getJoinTables().getRetainedBytes()).isPositive();

    cache.retainFiles(_ -> true, _ -> true);

    assertThat(cache.getRetainedBytes()).isZero();
  }
}
