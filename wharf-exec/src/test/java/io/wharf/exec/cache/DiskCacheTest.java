package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskCacheTest {
  private static final int SIZE = 5 << 20;
  private static final ObjectVersion OBJECT = new ObjectVersion("data/1/object", 1, SIZE);

  private final MemoryObjectStore remote = new MemoryObjectStore();
  private final byte[] content = new byte[SIZE];
  private final LongAdder storeBytes = new LongAdder();
  private final List<Runnable> fillJobs = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void putObject() throws IOException {
    new Random(1).nextBytes(content);
    remote.put(OBJECT.name(), List.of(ByteBuffer.wrap(content)));
  }

  @Test
  void cacheThatRefusesWritesCreatesNoFile() throws IOException {
    DiskCache cache = new DiskCache(directory, "warehouse", SIZE);
    DiskCache.Entry entry = cache.openEntry(OBJECT.name(), "");
    entry.write(0, 100, content);

    cache.refuseWrites();
    entry.write(200, 100, content);

    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).hasSize(1);
    }
  }

  private StoreReader openReader(ObjectStore store, String warehouseId, long maxBytes)
      throws IOException {
    return new StoreReader(
        store, true, new DiskCache(directory, warehouseId, maxBytes), fillJobs::add);
  }

  private StoreReader openReader() throws IOException {
    return openReader(remote, "a", 1 << 30);
  }

  /** Checks the content of a range, and returns the bytes that the store supplied. */
  private long readRange(StoreReader reader, int offset, int length) {
    assertThat(reader.read(OBJECT, offset, length, storeBytes))
        .isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
    return storeBytes.sumThenReset();
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  @Test
  void readRestartsTheRetentionOfItsContent() throws IOException {
    assertThat(readRange(openReader(), 0, 100)).isEqualTo(100);
    Path file = listFiles().getFirst();
    Instant earlier = Instant.now().minus(Duration.ofHours(23));
    Files.setLastModifiedTime(file, FileTime.from(earlier));

    assertThat(readRange(openReader(), 0, 100)).isZero();
    assertThat(Files.getLastModifiedTime(file).toInstant())
        .isAfter(earlier.plus(Duration.ofHours(22)));
  }

  @Test
  void servesEveryRangeThatEarlierReadsCover() throws IOException {
    StoreReader reader = openReader();
    BitSet cached = new BitSet();
    Random random = new Random(2);
    for (int i = 0; i < 1000; i++) {
      int offset = random.nextInt(1 << 20);
      int length = 1 + random.nextInt(1 << random.nextInt(17));
      boolean isCovered = cached.nextClearBit(offset) >= offset + length;
      assertThat(readRange(reader, offset, length)).isEqualTo(isCovered ? 0 : length);
      cached.set(offset, offset + length);
    }
  }

  @Test
  void servesOnlyTheSameWarehouseAndVersionAfterRestart() throws IOException {
    assertThat(readRange(openReader(), 1, 20)).isEqualTo(20);
    assertThat(readRange(openReader(), 2, 10)).isZero();
    assertThat(readRange(openReader(remote, "b", 1 << 30), 2, 10)).isEqualTo(10);

    remote.put(OBJECT.name(), List.of(ByteBuffer.allocate(SIZE)));
    assertThat(openReader().read(new ObjectVersion(OBJECT.name(), 2, SIZE), 2, 10, storeBytes))
        .containsOnly(0);
  }

  @Test
  void refetchesCorruptBlocks() throws IOException {
    StoreReader reader = openReader();
    for (int corruptIndex : new int[] {0, 200, 15_000, 29_000}) {
      long _ = readRange(reader, 0, 30_000);
      Path file = listFiles().getFirst();
      byte[] stored = Files.readAllBytes(file);
      stored[corruptIndex]++;
      Files.write(file, stored);
      assertThat(readRange(reader, 100, 29_000)).isEqualTo(29_000);
    }
  }

  @Test
  void deletesFilesBeyondItsLimitAndOfOtherFormats() throws IOException {
    Files.writeString(directory.resolve("0123456789abcdef-1.range"), "rows");
    StoreReader reader = openReader(remote, "a", 10_000);
    for (int offset = 0; offset < 4; offset++) {
      assertThat(readRange(reader, offset, 1)).isOne();
    }
    assertThat(listFiles()).hasSize(2);
  }

  @Test
  void copiesTheRestOfAnObjectAfterAMiss() throws IOException {
    StoreReader reader = openReader();
    reader.open(OBJECT, true, new LongAdder()).read(100, 10, new byte[10]);
    fillJobs.forEach(Runnable::run);
    assertThat(readRange(reader, 0, SIZE)).isZero();
  }

  @Test
  void readsASmallObjectInOneRequest() throws IOException {
    RangeReader input =
        openReader().open(new ObjectVersion(OBJECT.name(), 1, 100_000), true, storeBytes);
    byte[] range = new byte[10];
    for (int offset : new int[] {99_990, 0, 5_000}) {
      input.read(offset, range.length, range);

      assertThat(range).isEqualTo(Arrays.copyOfRange(content, offset, offset + range.length));
      assertThat(storeBytes.sum()).isEqualTo(100_000);
    }
    assertThat(fillJobs).isEmpty();
  }

  @Test
  void readsTheTailOfALargeObjectInOneRequest() throws IOException {
    RangeReader input = openReader().open(OBJECT, true, storeBytes);
    byte[] range = new byte[10];
    for (int offset : new int[] {SIZE - 10, SIZE - SIZE / 128, SIZE - 5_000}) {
      input.read(offset, range.length, range);

      assertThat(range).isEqualTo(Arrays.copyOfRange(content, offset, offset + range.length));
      assertThat(storeBytes.sum()).isEqualTo(SIZE / 128);
    }
  }

  @Test
  void copiesMissedObjectFirstAndSkipsItsLargeCachedRanges() throws IOException {
    remote.put("data/1/new", List.of(ByteBuffer.allocate(10)));
    List<String> requests = new ArrayList<>();
    ObjectStore recordingStore =
        new ForwardingObjectStore(remote) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            requests.add(name + " " + offset + " " + length);
            super.readRange(name, offset, length, target);
          }
        };
    StoreReader reader = openReader(recordingStore, "a", 1 << 30);
    reader.fillDiskCache(new ObjectVersion("data/1/new", 2, 10));
    RangeReader input = reader.open(OBJECT, true, storeBytes);
    input.read(100, 10, new byte[10]);
    input.read(1_000_000, 2_000_000, new byte[2_000_000]);
    requests.clear();
    storeBytes.reset();

    fillJobs.forEach(Runnable::run);

    assertThat(requests)
        .containsExactly(
            "data/1/object 0 1000000", "data/1/object 3000000 2242880", "data/1/new 0 10");
    assertThat(readRange(reader, 0, SIZE)).isZero();
  }

  @Test
  void copiesBackOffWhenTheStoreIsSlow() {
    assertThat(DiskCacheFiller.computePause(Duration.ofMillis(100), false)).isZero();
    assertThat(DiskCacheFiller.computePause(Duration.ofMillis(100), true)).isPositive();
    assertThat(DiskCacheFiller.computePause(Duration.ofSeconds(1), false)).hasSeconds(4);
    assertThat(DiskCacheFiller.computePause(Duration.ofSeconds(2), false)).hasSeconds(16);
    assertThat(DiskCacheFiller.computePause(Duration.ofSeconds(60), false)).hasMinutes(1);
  }

  @Test
  void stopsCopyingAtThreeQuartersOfItsLimit() throws IOException {
    StoreReader reader = openReader(remote, "a", 5 << 20);
    reader.fillDiskCache(OBJECT);
    fillJobs.forEach(Runnable::run);
    assertThat(readRange(reader, 0, 3 << 20)).isZero();
    assertThat(listFiles()).hasSize(1);
  }

  @Test
  void keepsNothingOfAnObjectThatIsPurgedDuringItsCopy() throws IOException {
    AtomicReference<StoreReader> reader = new AtomicReference<>();
    ObjectStore purgingStore =
        new ForwardingObjectStore(remote) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            super.readRange(name, offset, length, target);
            if (offset > 0) {
              reader.get().retainObjects(_ -> false);
            }
          }
        };
    reader.set(openReader(purgingStore, "a", 1 << 30));
    reader.get().fillDiskCache(OBJECT);
    assertThat(fillJobs).hasSize(1);
    fillJobs.getFirst().run();
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void leavesHalfOfTheDiskFree() throws IOException {
    AtomicLong freeBytes = new AtomicLong(1 << 30);
    StoreReader reader =
        new StoreReader(
            remote, true, new DiskCache(directory, "a", 1 << 30, freeBytes::get), fillJobs::add);
    for (int part = 0; part < 5; part++) {
      freeBytes.set(part < 4 ? 1 << 30 : 0);
      assertThat(readRange(reader, part << 20, 1 << 20)).isEqualTo(1 << 20);
    }
    assertThat(listFiles()).hasSize(2);
  }
}
