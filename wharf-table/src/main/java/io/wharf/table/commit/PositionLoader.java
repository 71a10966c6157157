package io.wharf.table.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.file.VectorRange;
import io.wharf.table.Environment;
import io.wharf.table.PositionMap;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;

/**
 * Loads and caches the stored vectors and position maps that validation needs. Thread-safe. Its
 * bounded view throws {@link DeferredException} instead of reading the store or doing bulk work.
 */
final class PositionLoader {
  private static final long CACHE_BYTES = HeapShare.DELETED_POSITIONS.getBytes();

  /** Only a transaction that began before a rewrite needs its map. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  private static final int MAX_BOUNDED_POSITIONS = 20_000;

  private record LoadedMap(PositionMap map, int byteSize) {}

  private final Environment environment;
  private final Cache<DeletionVectorReference, RoaringBitmap> vectors;
  private final Cache<String, LoadedMap> maps;
  private final boolean bounded;

  PositionLoader(Environment environment) {
    this.environment = environment;
    vectors =
        createCacheBuilder(environment)
            .weigher((DeletionVectorReference vector, RoaringBitmap _) -> 512 + vector.length())
            .build();
    maps =
        createCacheBuilder(environment)
            .weigher(
                (String _, LoadedMap loaded) ->
                    (int) Math.min(CACHE_BYTES / 2, 4096L + loaded.byteSize()))
            .build();
    HeapGuard.addCache(vectors, Cache::invalidateAll);
    HeapGuard.addCache(maps, Cache::invalidateAll);
    bounded = false;
  }

  private PositionLoader(PositionLoader unbounded) {
    environment = unbounded.environment;
    vectors = unbounded.vectors;
    maps = unbounded.maps;
    bounded = true;
  }

  private static Caffeine<Object, Object> createCacheBuilder(Environment environment) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(CACHE_BYTES)
        .expireAfterAccess(MAX_IDLE_TIME)
        .ticker(() -> TimeUnit.MILLISECONDS.toNanos(environment.clockMillis().getAsLong()));
  }

  PositionLoader createBoundedView() {
    return new PositionLoader(this);
  }

  /** Loads the stored vectors of {@code sets} in parallel. */
  void prefetch(Collection<DeletionVector> sets) {
    List<DeletionVectorReference> missing = new ArrayList<>();
    for (DeletionVector set : sets) {
      for (DeletionVectorReference vector : set.storedVectors()) {
        if (vectors.getIfPresent(vector) == null) {
          requireUnbounded();
          missing.add(vector);
        }
      }
    }
    environment.runInParallel(VectorRange.groupVectors(missing), this::loadRange);
  }

  private void loadRange(VectorRange range) throws IOException {
    byte[] content =
        environment.store().getRange(range.getObjectName(), range.getOffset(), range.getLength());
    range.vectors().forEach(vector -> vectors.put(vector, range.decodeVector(content, vector)));
  }

  /** Returns all positions of {@code set}, in a bitmap that must not be modified. */
  RoaringBitmap loadPositions(DeletionVector set) {
    RoaringBitmap positions = set.inlinePositions();
    for (DeletionVectorReference vector : set.storedVectors()) {
      positions =
          positions.isEmpty()
              ? loadVector(vector)
              : RoaringBitmap.or(positions, loadVector(vector));
    }
    return positions;
  }

  PositionMap loadMap(String objectName) {
    LoadedMap loaded = maps.getIfPresent(objectName);
    if (loaded == null) {
      requireUnbounded();
      try {
        byte[] bytes = environment.store().get(objectName);
        if (bytes == null) {
          throw new NoSuchFileException(objectName);
        }
        loaded = new LoadedMap(PositionMap.deserialize(objectName, bytes), bytes.length);
      } catch (IOException e) {
        throw WharfException.from(e);
      }
      maps.put(objectName, loaded);
    }
    return loaded.map();
  }

  /** Returns the part of {@code positions} that lies in the inputs, by output file id. */
  Map<Long, DeletionVector> translate(Map<Long, DeletionVector> positions, Change.Rewrite rewrite) {
    Map<Long, DeletionVector> moved = new HashMap<>();
    long positionCount = 0;
    for (Long fileId : rewrite.inputFileIds()) {
      DeletionVector marked = positions.get(fileId);
      if (marked != null) {
        moved.put(fileId, marked);
        positionCount += marked.cardinality();
      }
    }
    if (moved.isEmpty()) {
      return moved;
    }
    if (positionCount > MAX_BOUNDED_POSITIONS) {
      requireUnbounded();
    }
    prefetch(moved.values());
    PositionMap map = loadMap(rewrite.positionMapName());
    Map<Long, RoaringBitmap> bitmaps = new HashMap<>();
    moved.forEach((fileId, set) -> map.translate(fileId, loadPositions(set), bitmaps));
    Map<Long, DeletionVector> translated = new HashMap<>();
    bitmaps.forEach(
        (fileId, bitmap) -> {
          bitmap.runOptimize();
          translated.put(fileId, DeletionVector.of(bitmap));
        });
    return translated;
  }

  void requireUnbounded() {
    if (bounded) {
      throw new DeferredException();
    }
  }

  private RoaringBitmap loadVector(DeletionVectorReference vector) {
    RoaringBitmap positions = vectors.getIfPresent(vector);
    if (positions == null) {
      requireUnbounded();
      try {
        positions = PuffinFiles.read(environment.store(), vector);
      } catch (IOException e) {
        throw WharfException.from(e);
      }
      vectors.put(vector, positions);
    }
    return positions;
  }
}
