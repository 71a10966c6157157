package io.wharf.exec.scan;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.ChunkDirectory.Chunk;
import io.wharf.statistics.Domain;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stored keys, of which a node reads only the chunks that its probes fall into. A scan of files
 * that are clustered by the key, and the check of a few rows, therefore read a small part.
 *
 * <p>Probes in random order would need every chunk all the time. They get one structure for the
 * whole set: an exact one if it fits into the memory limit, and otherwise a Bloom filter.
 */
final class ChunkedKeys implements SortedKeys {
  /** The keys and a {@link LongLookup.Prefiltered}. */
  private static final int EXACT_BYTES_PER_KEY = 16;

  /** A batch that changes its chunk more often than this is in random order. */
  private static final int MAX_CLUSTERED_RUN_COUNT = 64;

  /** A shorter run is searched in the chunk's array, which needs no lookup structure. */
  private static final int MIN_LOOKUP_RUN_LENGTH = 64;

  private static final int CHUNKS_PER_FILTER_READ = 128;

  /** A file whose bounds overlap more chunks may have rows in only a few of them. */
  private static final int MAX_PREFETCHED_CHUNKS_PER_FILE = 8;

  private static final int READ_AHEAD_KEYS = 1 << 18;

  private final ChunkDirectory directory;
  private final List<Chunk> chunks;
  private final KeySetStore store;
  private final long memoryBytes;
  private final LoadingCache<Integer, ResidentKeys> chunkCache;
  private final AtomicLong scatteredRunCount = new AtomicLong();

  /** Null until the probes have proved to be in random order. */
  private volatile @Nullable LongLookup wholeSet;

  /** {@code memoryBytes} limits the cached chunks, and separately the whole set's structure. */
  ChunkedKeys(ChunkDirectory directory, KeySetStore store, long memoryBytes) {
    this.directory = directory;
    this.chunks = directory.getChunks();
    this.store = store;
    this.memoryBytes = memoryBytes;
    this.chunkCache =
        Caffeine.newBuilder()
            .maximumWeight(memoryBytes)
            .<Integer, ResidentKeys>weigher((index, _) -> estimateBytes(chunks.get(index)))
            .executor(Runnable::run)
            .build(index -> new ResidentKeys(store.readChunks(List.of(chunks.get(index)))));
  }

  @Override
  public long getCount() {
    return directory.getCount();
  }

  @Override
  public List<Domain.Range> listRanges(int maxRangeCount) {
    return directory.listRanges(maxRangeCount);
  }

  @Override
  public boolean mayContainBetween(long low, long high) {
    if (!directory.mayContainBetween(low, high)) {
      return false;
    }
    int index = directory.findChunk(low);
    Chunk chunk = chunks.get(index);
    return low <= chunk.firstKey()
        || chunk.lastKey() <= high
        || getChunk(index).mayContainBetween(low, high);
  }

  /** The bounds of the key in one file, of which a scan reads {@code rowCount} rows. */
  record FileBounds(long low, long high, int rowCount) {}

  /**
   * Loads concurrently the chunks that a scan of {@code files} would otherwise wait for one by one,
   * as far as they fit into half of the memory limit.
   */
  void prefetchChunks(List<FileBounds> files) {
    Set<Integer> missing = new LinkedHashSet<>();
    long byteCount = 0;
    for (FileBounds file : files) {
      int start = directory.findChunk(file.low());
      int count = directory.selectChunks(file.low(), file.high()).size();
      if (count > Math.min(MAX_PREFETCHED_CHUNKS_PER_FILE, file.rowCount())) {
        continue;
      }
      for (int index = start; index < start + count && byteCount < memoryBytes / 2; index++) {
        if (chunkCache.getIfPresent(index) == null && missing.add(index)) {
          byteCount += estimateBytes(chunks.get(index));
        }
      }
    }
    if (missing.size() > 1 && wholeSet == null) {
      List<ResidentKeys> _ = KeySetStore.readConcurrently(List.copyOf(missing), chunkCache::get);
    }
  }

  @Override
  public long[] toArray() {
    return store.readChunks(chunks);
  }

  @Override
  public int selectContained(long[] values, int count, int[] selectedRows, boolean exact) {
    LongLookup whole = wholeSet;
    if (whole == null && recordScatteredRuns(values, count)) {
      whole = MorselScheduler.callBlocking(this::loadWholeSet);
    }
    if (whole == null) {
      return selectByRuns(values, count, selectedRows);
    }
    int candidateCount = whole.selectContained(values, count, selectedRows);
    if (!exact || !(whole instanceof LongLookup.BloomFilter)) {
      return candidateCount;
    }
    int selectedCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int row = selectedRows[i];
      selectedRows[selectedCount] = row;
      selectedCount += mayContainBetween(values[row], values[row]) ? 1 : 0;
    }
    return selectedCount;
  }

  /** Returns whether probes in random order would by now have read a quarter of the chunks. */
  private boolean recordScatteredRuns(long[] values, int count) {
    int runCount = 0;
    for (int start = 0; start < count; runCount++) {
      start = findRunEnd(values, start, count, directory.findChunk(values[start]));
    }
    return runCount > MAX_CLUSTERED_RUN_COUNT
        && scatteredRunCount.addAndGet(runCount) > chunks.size() / 4;
  }

  /**
   * Returns the end of the rows from {@code start} for which findChunk gives {@code chunkIndex}.
   */
  private int findRunEnd(long[] values, int start, int count, int chunkIndex) {
    long low = chunkIndex == 0 ? Long.MIN_VALUE : chunks.get(chunkIndex - 1).lastKey() + 1;
    long high = chunkIndex == chunks.size() ? Long.MAX_VALUE : chunks.get(chunkIndex).lastKey();
    int end = start + 1;
    while (end < count && values[end] >= low && values[end] <= high) {
      end++;
    }
    return end;
  }

  private int selectByRuns(long[] values, int count, int[] selectedRows) {
    int selectedCount = 0;
    for (int start = 0, end; start < count; start = end) {
      int chunkIndex = directory.findChunk(values[start]);
      end = findRunEnd(values, start, count, chunkIndex);
      if (chunkIndex == chunks.size()) {
        continue;
      }
      if (end - start < MIN_LOOKUP_RUN_LENGTH) {
        for (int row = start; row < end; row++) {
          selectedRows[selectedCount] = row;
          selectedCount += mayContainBetween(values[row], values[row]) ? 1 : 0;
        }
      } else if (end - start == count) {
        return getChunk(chunkIndex).selectContained(values, count, selectedRows, true);
      } else {
        int[] runRows = new int[end - start];
        int matchCount =
            getChunk(chunkIndex)
                .selectContained(
                    Arrays.copyOfRange(values, start, end), runRows.length, runRows, true);
        for (int i = 0; i < matchCount; i++) {
          selectedRows[selectedCount++] = start + runRows[i];
        }
      }
    }
    return selectedCount;
  }

  /**
   * A scan in key order would wait for the store at each chunk. So a miss loads as many chunks as
   * are cached directly before it, which at most doubles the bytes.
   */
  private void readAheadIfSequential(int index) {
    Map<Integer, ResidentKeys> cached = chunkCache.asMap();
    long maxKeyCount = Math.min(READ_AHEAD_KEYS, memoryBytes / EXACT_BYTES_PER_KEY / 16);
    int end = index;
    for (long keyCount = 0;
        keyCount < maxKeyCount
            && end < chunks.size()
            && !cached.containsKey(end)
            && cached.containsKey(2 * index - end - 1);
        end++) {
      keyCount += chunks.get(end).keyCount();
    }
    if (end - index < 2) {
      return;
    }
    List<Chunk> loaded = chunks.subList(index, end);
    long[] keys = store.readChunks(loaded);
    for (int i = 0, start = 0; i < loaded.size(); start += loaded.get(i++).keyCount()) {
      chunkCache.put(
          index + i,
          new ResidentKeys(Arrays.copyOfRange(keys, start, start + loaded.get(i).keyCount())));
    }
  }

  /** A thread that waits for another one's load must not hold a CPU slot either. */
  private ResidentKeys getChunk(int index) {
    ResidentKeys keys = chunkCache.getIfPresent(index);
    return keys != null
        ? keys
        : MorselScheduler.callBlocking(
            () -> {
              readAheadIfSequential(index);
              return chunkCache.get(index);
            });
  }

  private synchronized LongLookup loadWholeSet() {
    LongLookup result = wholeSet;
    if (result == null) {
      result =
          getCount() * EXACT_BYTES_PER_KEY <= memoryBytes
              ? LongLookup.create(toArray())
              : buildBloomFilter();
      wholeSet = result;
    }
    return result;
  }

  private LongLookup buildBloomFilter() {
    LongLookup.BloomFilter filter =
        new LongLookup.BloomFilter(Math.min(getCount() / 8, memoryBytes / (2 * Long.BYTES)));
    for (int start = 0; start < chunks.size(); start += CHUNKS_PER_FILTER_READ) {
      int end = Math.min(chunks.size(), start + CHUNKS_PER_FILTER_READ);
      filter.addKeys(store.readChunks(chunks.subList(start, end)));
    }
    return filter;
  }

  private static int estimateBytes(Chunk chunk) {
    long span = chunk.lastKey() - chunk.firstKey();
    long bitmapBytes = LongLookup.usesBitmap(chunk.keyCount(), span) ? span / 8 : 0;
    return Math.toIntExact((long) chunk.keyCount() * EXACT_BYTES_PER_KEY + bitmapBytes);
  }
}
