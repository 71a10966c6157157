package io.wharf.table.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.table.Environment;
import io.wharf.table.PositionMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PositionLoaderTest {
  @Test
  void releasesUnusedMap() throws IOException {
    ObjectStore store = new MemoryObjectStore();
    store.putIfAbsent("map", PositionMap.ofOrder(List.of(), List.of()).serialize());
    AtomicLong clockMillis = new AtomicLong();
    PositionLoader loader =
        new PositionLoader(
            Environment.createSteady(store, new Random(0), clockMillis::get, Runnable::run));
    PositionMap map = loader.loadMap("map");

    clockMillis.addAndGet(Duration.ofMinutes(4).toMillis());
    assertThat(loader.loadMap("map")).isSameAs(map);
    clockMillis.addAndGet(Duration.ofMinutes(6).toMillis());
    assertThat(loader.loadMap("map")).isNotSameAs(map);
  }

  @Test
  void readsTheVectorsOfOneObjectTogether() throws IOException {
    AtomicInteger readCount = new AtomicInteger();
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public byte[] getRange(String name, long offset, int length) throws IOException {
            readCount.incrementAndGet();
            return super.getRange(name, offset, length);
          }
        };
    List<RoaringBitmap> bitmaps =
        IntStream.range(0, 50)
            .mapToObj(index -> RoaringBitmap.bitmapOf(index, 1000 + index))
            .toList();
    List<DeletionVector> vectors = new ArrayList<>();
    for (String name : List.of("b.puffin", "a.puffin")) {
      PuffinFiles.write(
              store,
              name,
              bitmaps.stream().map(bitmap -> new PuffinFiles.Entry("file", bitmap)).toList())
          .forEach(reference -> vectors.add(DeletionVector.of(reference)));
    }
    PositionLoader loader =
        new PositionLoader(Environment.createSteady(store, new Random(0), () -> 0, Runnable::run));

    loader.prefetch(vectors.reversed());

    for (int index = 0; index < vectors.size(); index++) {
      assertThat(loader.loadPositions(vectors.get(index)).toArray())
          .isEqualTo(bitmaps.get(index % bitmaps.size()).toArray());
    }
    assertThat(readCount).hasValue(2);
  }
}
