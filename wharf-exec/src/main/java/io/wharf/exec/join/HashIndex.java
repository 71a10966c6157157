package io.wharf.exec.join;

import io.wharf.exec.aggregate.KeyEquality;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing table of distinct keys. A slot holds the high half of the hash and the first
 * row id plus one. Probes match hashes for a whole batch, and then verify keys column by column.
 */
final class HashIndex extends JoinIndex {
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final long TAG_MASK = -1L << 32;

  private final JoinLayout layout;
  private final BuildPages pages;
  private final BuildColumn[] keyColumns;
  private final long[] slots;
  private final int mask;

  /** Null unless the key is one string, whose NULL matches nothing. */
  private final @Nullable DictionaryProbes dictionaryProbes;

  HashIndex(JoinLayout layout, BuildPages pages) {
    super(pages);
    this.layout = layout;
    this.pages = pages;
    keyColumns = new BuildColumn[layout.keyTypes.size()];
    Arrays.setAll(keyColumns, i -> BuildColumn.create(pages, i, layout.keyTypes.get(i), false));
    slots = new long[Integer.highestOneBit(2 * pages.getRowCount() - 1) << 1];
    mask = slots.length - 1;
    dictionaryProbes =
        layout.keyTypes.size() == 1
                && layout.keyTypes.getFirst().getPhysicalType() == PhysicalType.BYTES
                && !layout.areNullsEqual(0)
            ? new DictionaryProbes(pages.getRowCount())
            : null;
  }

  /** Returns the bytes that probes may add to the index. */
  long getMaxProbeCacheBytes() {
    return dictionaryProbes == null ? 0 : dictionaryProbes.getMaxRetainedBytes();
  }

  @Override
  void insertPage(int pageIndex) {
    Batch page = pages.getPage(pageIndex);
    long[] hashes = new long[page.rowCount()];
    Hashing.hashRows(layout.keyTypes, page, hashes);
    long[] firstSlots = new long[hashes.length];
    loadFirstSlots(hashes, hashes.length, firstSlots);
    for (int row = 0; row < hashes.length; row++) {
      if (!layout.isUnmatchable(page, row)) {
        insertRow(page, row, BuildPages.getFirstId(pageIndex) + row, hashes[row], firstSlots[row]);
      }
    }
  }

  @Override
  Prober openProber() {
    return dictionaryProbes == null
        ? new HashProber()
        : dictionaryProbes.wrapProber(new HashProber());
  }

  /** Loads without branches, so that the cache misses of a batch overlap. */
  private void loadFirstSlots(long[] hashes, int rowCount, long[] firstSlots) {
    for (int row = 0; row < rowCount; row++) {
      firstSlots[row] = slots[(int) hashes[row] & mask];
    }
  }

  /** A stale {@code firstSlot} is harmless: a slot never changes its key, and swaps are atomic. */
  private void insertRow(Batch page, int row, int id, long hash, long firstSlot) {
    int index = (int) hash & mask;
    long slot = firstSlot;
    while (true) {
      if (slot != 0 && !matchesSlot(slot, hash, page, row)) {
        index = (index + 1) & mask;
        slot = (long) SLOTS.getAcquire(slots, index);
        continue;
      }
      long witness =
          (long) SLOTS.compareAndExchange(slots, index, slot, (hash & TAG_MASK) | (id + 1));
      if (witness == slot) {
        if (slot != 0) {
          link(id, getId(slot));
        }
        return;
      }
      slot = witness;
    }
  }

  private boolean matchesSlot(long slot, long hash, Batch keys, int row) {
    int id = getId(slot);
    return hasTag(slot, hash)
        && KeyEquality.areEqual(
            layout.keyTypes,
            keys,
            row,
            pages.getPage(id >>> BuildPages.ROW_BITS),
            id & BuildPages.ROW_MASK);
  }

  private static boolean hasTag(long slot, long hash) {
    return ((slot ^ hash) & TAG_MASK) == 0;
  }

  /** Returns {@link BuildPages#NO_ROW} for an empty slot. */
  private static int getId(long slot) {
    return (int) slot - 1;
  }

  private final class HashProber implements Prober {
    private final BuildColumn.Reader[] keyReaders =
        Arrays.stream(keyColumns).map(BuildColumn::openReader).toArray(BuildColumn.Reader[]::new);
    private long[] hashes = {};
    private long[] firstSlots = {};
    private int[] candidateRows = {};
    private int[] candidateIds = {};

    @Override
    public void findFirstRows(Batch keys, int[] ids) {
      int rowCount = keys.rowCount();
      hashes = Buffers.reserve(hashes, rowCount);
      firstSlots = Buffers.reserve(firstSlots, rowCount);
      candidateRows = Buffers.reserve(candidateRows, rowCount);
      candidateIds = Buffers.reserve(candidateIds, rowCount);
      Hashing.hashRows(layout.keyTypes, keys, hashes);
      loadFirstSlots(hashes, rowCount, firstSlots);
      int candidateCount = matchTags(rowCount, ids);
      ColumnVector[] buildKeys = new ColumnVector[keyReaders.length];
      Arrays.setAll(buildKeys, i -> keyReaders[i].gather(candidateIds, candidateCount));
      // Unmatchable keys are not in the table, so equality of NULLs needs no further check.
      if (!KeyEquality.areAllEqual(
          layout.keyTypes, new Batch(candidateCount, buildKeys), keys, candidateRows)) {
        for (int i = 0; i < candidateCount; i++) {
          ids[candidateRows[i]] = findFirstRow(keys, candidateRows[i]);
        }
      }
    }

    private int matchTags(int rowCount, int[] ids) {
      int candidateCount = 0;
      for (int row = 0; row < rowCount; row++) {
        long hash = hashes[row];
        long slot = firstSlots[row];
        for (int index = (int) hash; slot != 0 && !hasTag(slot, hash); ) {
          slot = slots[++index & mask];
        }
        int id = getId(slot);
        ids[row] = id;
        candidateRows[candidateCount] = row;
        candidateIds[candidateCount] = id;
        candidateCount += ~id >>> 31;
      }
      return candidateCount;
    }

    private int findFirstRow(Batch keys, int row) {
      int index = (int) hashes[row] & mask;
      while (slots[index] != 0 && !matchesSlot(slots[index], hashes[row], keys, row)) {
        index = (index + 1) & mask;
      }
      return getId(slots[index]);
    }
  }
}
