package io.wharf.exec.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.StoreReader;
import io.wharf.memory.ManagedCache;
import io.wharf.storage.MemoryObjectStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeOverlapTest {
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
  void onlyTaskThatBeganAfterPurgeFillsCache(@TempDir Path directory) {
    DataCache cache = new DataCache(StoreReader.ofLocalStore(new MemoryObjectStore()), 1 << 20);
    ByteBoundedCache results = cache.getResults();
    try (PlanFixture context = new PlanFixture(directory)) {
      TaskRuntime earlier = new TaskRuntime(null, null, context);
      cache.invalidate(new ManagedCache.Purge(1, _ -> false, _ -> false, _ -> false));

      assertThat(
              earlier
                  .createNestedRuntime()
                  .callAsDriver(() -> results.get(new ResultKey(), () -> "erased")))
          .isEqualTo("erased");
      assertThat(results.find(new ResultKey())).isNull();

      new TaskRuntime(null, null, context)
          .callAsDriver(() -> results.get(new ResultKey(), () -> "live"));
      assertThat(results.find(new ResultKey())).isEqualTo("live");
    }
  }
}
