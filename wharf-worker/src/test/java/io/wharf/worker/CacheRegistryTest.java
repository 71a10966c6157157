package io.wharf.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.memory.ManagedCache;
import io.wharf.protocol.cache.EvictCachedFiles;
import io.wharf.protocol.cache.HasMissedPurge;
import io.wharf.protocol.cache.RetainCachedFiles;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CacheRegistryTest {
  private static final RetainCachedFiles PURGE =
      new RetainCachedFiles(
          0, new long[] {1, 3}, new long[] {20}, new long[] {8, 9}, Map.of(7L, 40L, 8L, 50L));

  private final CacheRegistry registry = new CacheRegistry(null);
  private final List<FakeCache> caches = List.of(new FakeCache(), new FakeCache(), new FakeCache());

  private static final class FakeCache implements ManagedCache {
    final Set<Long> fileIds = new HashSet<>(Set.of(1L, 2L, 3L));
    final Set<Long> objectHashes = new HashSet<>(Set.of(10L, 20L));
    long purgeSequence;
    long limitBytes = 100;

    @Override
    public void invalidate(Invalidation invalidation) {
      switch (invalidation) {
        case Purge purge -> {
          fileIds.removeIf(purge.isLiveFile().negate()::test);
          objectHashes.removeIf(purge.isLiveObject().negate()::test);
          purgeSequence = purge.sequence();
        }
        case Drop drop -> {
          fileIds.removeIf(drop.isDroppedFile()::test);
          objectHashes.removeIf(drop.isDroppedObject()::test);
        }
      }
    }

    @Override
    public long shrinkLimit(long bytes) {
      long evictedBytes = Math.min(bytes, limitBytes);
      limitBytes -= evictedBytes;
      return evictedBytes;
    }

    @Override
    public void growLimit(long bytes) {
      limitBytes = Math.min(100, limitBytes + bytes);
    }
  }

  CacheRegistryTest() {
    caches.forEach(registry::registerCache);
  }

  @Test
  void purgeLeavesOnlyLiveEntriesInEveryCache() {
    registry.applyPurge(PURGE);

    assertThat(caches).extracting(cache -> cache.fileIds).containsOnly(Set.of(1L, 3L));
    assertThat(caches).extracting(cache -> cache.objectHashes).containsOnly(Set.of(20L));
    assertThat(caches).extracting(cache -> cache.purgeSequence).containsOnly(50L);
    assertThat(registry.hasMissedPurge(new HasMissedPurge(PURGE.purgeSequences()))).isFalse();
    assertThat(registry.hasMissedPurge(new HasMissedPurge(Map.of(7L, 41L)))).isTrue();
  }

  @Test
  void purgeAlsoAffectsTablesWhosePurgeWasMissed() {
    List<Long> unaffectedIds = new ArrayList<>();
    registry.registerCache(
        invalidation ->
            LongStream.of(7, 8, 9)
                .filter(((ManagedCache.Purge) invalidation).isUnaffectedTable())
                .forEach(unaffectedIds::add));

    registry.applyPurge(PURGE);
    registry.applyPurge(PURGE);

    assertThat(unaffectedIds).containsExactly(9L, 8L, 9L);
  }

  @Test
  void missedPurgeOfOneTableIsReportedAmongAppliedOnes() {
    registry.applyPurge(PURGE);

    assertThat(registry.hasMissedPurge(new HasMissedPurge(Map.of(7L, 40L, 8L, 51L)))).isTrue();
  }

  @Test
  void repeatsPurgeOnlyAfterTaskThatOverlappedIt() {
    FakeCache taskCache = new FakeCache();
    registry.registerTaskCache(taskCache);

    boolean wasCachedAgain =
        registry.callTask(
            () -> {
              registry.applyPurge(PURGE);
              return taskCache.fileIds.add(2L);
            });
    boolean _ = registry.callTask(() -> taskCache.fileIds.add(4L));

    assertThat(wasCachedAgain).isTrue();
    assertThat(taskCache.fileIds).containsOnly(1L, 3L, 4L);
  }

  @Test
  void repeatsPurgeAfterTaskThatRanWithinIt() {
    FakeCache taskCache = new FakeCache();
    registry.registerTaskCache(taskCache);
    registry.registerCache(_ -> registry.callTask(() -> taskCache.fileIds.add(2L)));

    registry.applyPurge(PURGE);

    assertThat(taskCache.fileIds).containsOnly(1L, 3L);
  }

  @Test
  void dropEvictsItsEntriesFromEveryCache() {
    registry.applyDrop(new EvictCachedFiles(new long[] {1, 3}, new long[] {20}));

    assertThat(caches).extracting(cache -> cache.fileIds).containsOnly(Set.of(2L));
    assertThat(caches).extracting(cache -> cache.objectHashes).containsOnly(Set.of(10L));
  }

  @Test
  void purgeThatFailsInOneCacheCountsAsMissed() {
    registry.registerCache(
        _ -> {
          throw new IllegalStateException("disk failure");
        });

    assertThatThrownBy(() -> registry.applyPurge(PURGE)).hasMessage("disk failure");
    assertThat(registry.hasMissedPurge(new HasMissedPurge(PURGE.purgeSequences()))).isTrue();
  }

  @Test
  void memoryPressureShrinksOnlyAsManyCachesAsNeeded() {
    assertThat(registry.shrinkLimits(130)).isEqualTo(130);
    assertThat(caches).extracting(cache -> cache.limitBytes).containsExactly(0L, 70L, 100L);

    registry.growLimits(20);
    assertThat(caches).extracting(cache -> cache.limitBytes).containsExactly(20L, 90L, 100L);
  }
}
