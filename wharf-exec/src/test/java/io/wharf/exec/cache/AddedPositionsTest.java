package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class AddedPositionsTest {
  private final MemoryObjectStore store = new MemoryObjectStore();
  private final DataCache cache = new DataCache(StoreReader.ofLocalStore(store), 1 << 20);
  private final LongAdder storeBytes = new LongAdder();

  @Test
  void findsPositionsThatWereAddedInlineOrAsVectors() throws IOException {
    DeletionVectorReference base = writeVector("base", 1, 2);
    DeletionVector earlier = new DeletionVector(3, List.of(base), RoaringBitmap.bitmapOf(3));
    DeletionVector later =
        new DeletionVector(
            6, List.of(base, writeVector("delta", 4, 5)), RoaringBitmap.bitmapOf(3, 6));

    assertThat(cache.findAddedPositions(earlier, later, storeBytes)).containsExactly(4, 5, 6);
  }

  @Test
  void neverReadsAReplacedVectorFromTheStore() throws IOException {
    DeletionVector earlier =
        new DeletionVector(3, List.of(writeVector("base", 1, 2)), RoaringBitmap.bitmapOf(3));
    DeletionVector folded = DeletionVector.of(writeVector("folded", 1, 2, 3, 4));
    assertThat(cache.findAddedPositions(earlier, folded, storeBytes)).isNull();

    List<RoaringBitmap> _ = cache.getDeletedPositions(earlier, storeBytes);
    store.delete("base");

    assertThat(cache.findAddedPositions(earlier, folded, storeBytes)).containsExactly(4);
  }

  private DeletionVectorReference writeVector(String objectName, int... positions)
      throws IOException {
    return PuffinFiles.write(
            store,
            objectName,
            List.of(new PuffinFiles.Entry("file", RoaringBitmap.bitmapOf(positions))))
        .getFirst();
  }
}
