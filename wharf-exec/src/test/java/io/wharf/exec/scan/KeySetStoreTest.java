package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.statistics.Domain;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeySetStoreTest {
  private static final int CHUNK_KEYS = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicLong readBytes = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final ObjectStore objects =
      new ForwardingObjectStore(new MemoryObjectStore()) {
        @Override
        public void readRange(String name, long offset, int length, byte[] target)
            throws IOException {
          readBytes.addAndGet(length);
          readCount.incrementAndGet();
          super.readRange(name, offset, length, target);
        }
      };
  private final KeySetStore store = new KeySetStore(objects);

  @ParameterizedTest
  @CsvSource({"0, 1000000", "0, 20000", "30, 20000", "47, 1000000", "47, 20000", "58, 1000000"})
  void unionOfRunsHasExactlyTheirKeys(int shift, long memoryBytes) {
    List<KeySet> runs = new ArrayList<>();
    LongStream.Builder added = LongStream.builder();
    for (int size : new int[] {1, 150, 5000, 5000, 10_000}) {
      long[] keys = random.longs(size).map(key -> key >> shift).toArray();
      keys[0] = shift > 0 ? keys[0] : size == 1 ? Long.MAX_VALUE : Long.MIN_VALUE;
      Arrays.stream(keys).forEach(added);
      runs.add(writeKeys(keys));
    }
    long[] expected = added.build().sorted().distinct().toArray();
    List<KeySet> merged = new ArrayList<>();
    for (KeyRuns.Range range : KeyRuns.divide(runs, 3000)) {
      KeySet part = store.mergeRange(range.runs(), range.low(), range.high());
      assertThat(part.getSize()).isLessThanOrEqualTo(3000 + (runs.size() + 1) * CHUNK_KEYS);
      merged.add(store.write(part, CHUNK_KEYS, 1, 1));
    }
    KeySet directory = KeySet.deserialize(KeyRuns.concatenate(merged).serialize());
    SortedKeys keys = store.open(directory, memoryBytes).getKeys();

    assertThat(keys.toArray()).isEqualTo(expected);
    Domain domain = directory.getDomain(0);
    assertThat(Arrays.stream(expected).mapToObj(Value::of))
        .allMatch(key -> domain.overlaps(key, key));
    // Ascending probes use the chunks, and the random ones after them the whole set's structure.
    for (int round = 0; round < 40; round++) {
      int spread = round < 30 ? Math.min(expected.length, 1 + 20 * round) : expected.length;
      int start = random.nextInt(expected.length - spread + 1);
      long[] probes =
          random
              .ints(1000, start, start + spread)
              .mapToLong(i -> expected[i] + random.nextInt(-1, 2))
              .toArray();
      if (round < 30) {
        Arrays.sort(probes);
      }
      int[] expectedRows =
          IntStream.range(0, probes.length)
              .filter(row -> Arrays.binarySearch(expected, probes[row]) >= 0)
              .toArray();
      assertThat(selectRows(keys, probes, true)).isEqualTo(expectedRows);
      assertThat(selectRows(keys, probes, false)).contains(expectedRows);
      long low = Math.min(probes[0], probes[1]);
      long high = Math.max(probes[0], probes[1]);
      assertThat(keys.mayContainBetween(low, high))
          .isEqualTo(Arrays.stream(expected).anyMatch(key -> key >= low && key <= high));
    }
  }

  @Test
  void clusteredProbesReadOnlyTheirChunks() {
    KeySet set = writeKeys(LongStream.range(0, 100_000).map(key -> 3 * key).toArray());
    SortedKeys keys = store.open(set, 1 << 30).getKeys();

    assertThat(selectRows(keys, LongStream.range(150_000, 150_600).toArray(), true)).hasSize(200);
    assertThat(readBytes.get()).isLessThan(3 * CHUNK_KEYS);
  }

  @Test
  void prefetchReadsTheChunksOfNarrowFilesOnce() {
    KeySet set = writeKeys(LongStream.range(0, 100_000).map(key -> 3 * key).toArray());
    ChunkedKeys keys = (ChunkedKeys) store.open(set, 1 << 30).getKeys();

    keys.prefetchChunks(
        List.of(
            new ChunkedKeys.FileBounds(31, 31, 1),
            new ChunkedKeys.FileBounds(150_010, 150_590, 500),
            new ChunkedKeys.FileBounds(0, 299_999, 500)));

    assertThat(readCount).hasValue(3);
    assertThat(keys.mayContainBetween(31, 31)).isFalse();
    assertThat(selectRows(keys, LongStream.range(150_010, 150_310).toArray(), true)).hasSize(100);
    assertThat(readCount).hasValue(3);
  }

  @Test
  void unionOfManyScatteredRunsDoesNotReadEveryRunForEveryRange() {
    List<long[]> runs = Stream.generate(() -> random.longs(2000).toArray()).limit(500).toList();

    // A single pass takes 200 ranges times 500 runs.
    assertThat(uniteAndCountReads(runs, 5000)).isLessThan(20_000);
  }

  @Test
  void unionOfRunsFromInterleavedSortedFilesReadsNothing() {
    List<long[]> runs =
        LongStream.range(0, 50)
            .mapToObj(
                task ->
                    LongStream.range(0, 4)
                        .map(index -> 550 * (task + 50 * index))
                        .flatMap(firstKey -> LongStream.range(firstKey, firstKey + 550))
                        .toArray())
            .toList();

    assertThat(uniteAndCountReads(runs, 1000)).isZero();
  }

  @Test
  void scanInKeyOrderReadsManyChunksAtOnce() {
    KeySet set = writeKeys(LongStream.range(0, 100_000).map(key -> 2 * key).toArray());
    SortedKeys keys = store.open(set, 1 << 20).getKeys();

    for (long start = 0; start < 200_000; start += 1000) {
      assertThat(selectRows(keys, LongStream.range(start, start + 1000).toArray(), true))
          .isEqualTo(IntStream.range(0, 500).map(row -> 2 * row).toArray());
    }
    assertThat(readCount.get()).isLessThan(100_000 / CHUNK_KEYS / 10);
  }

  @Test
  void reportsCorruptAndCollectedChunks() throws IOException {
    KeySet set = writeKeys(new long[] {1, 2, 3});
    String name = set.listObjectNames().getFirst();

    objects.put(name, List.of(ByteBuffer.wrap(new byte[] {1, 1, 2})));
    assertThatThrownBy(() -> store.open(set, 1000).getKeys().toArray())
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED);
    objects.delete(name);
    assertThatThrownBy(() -> store.open(set, 1000).getKeys().toArray())
        .hasFieldOrPropertyWithValue("sqlState", SqlState.SNAPSHOT_TOO_OLD);
  }

  private long uniteAndCountReads(List<long[]> runs, int rangeKeyCount) {
    KeySet union =
        KeyRuns.unite(
            runs.stream().map(this::writeKeys).toList(),
            rangeKeyCount,
            ranges ->
                ranges.stream()
                    .map(range -> store.mergeRange(range.runs(), range.low(), range.high()))
                    .map(part -> store.write(part, CHUNK_KEYS, 1, 1))
                    .toList());
    long count = readCount.get();
    assertThat(store.open(union, 1 << 30).getKeys().toArray())
        .isEqualTo(runs.stream().flatMapToLong(Arrays::stream).sorted().distinct().toArray());
    return count;
  }

  private KeySet writeKeys(long[] values) {
    long[] keys = Arrays.stream(values).sorted().distinct().toArray();
    Domain.Range bounds = Domain.Range.between(Value.of(keys[0]), Value.of(keys[keys.length - 1]));
    return store.write(new KeySet(List.of(Type.BIGINT), keys, List.of(bounds)), CHUNK_KEYS, 1, 1);
  }

  private static int[] selectRows(SortedKeys keys, long[] probes, boolean exact) {
    int[] rows = new int[probes.length];
    return Arrays.copyOf(rows, keys.selectContained(probes, probes.length, rows, exact));
  }
}
