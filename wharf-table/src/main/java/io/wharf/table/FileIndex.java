package io.wharf.table;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The live files of one table, in chunks of 64 slots with column-wise bounds, and groups of 64
 * chunks with the bounds of those. Immutable: an edit copies the chunks that it touches and one
 * reference per chunk, and shares the rest. A delete keeps all bounds.
 */
final class FileIndex {
  static final FileIndex EMPTY = new FileIndex(new Editor());

  private static final int CHUNK_SLOTS = Long.SIZE;
  private static final int GROUP_CHUNKS = Long.SIZE;
  private static final int CHUNK_BYTES = 336;

  /** Modified only by the editor that copied it, before that editor builds its index. */
  private static final class Chunk {
    long occupiedMask;
    long liveRowCount;
    FileVersion[] files = new FileVersion[0];
    long[] firstDeleteMillis = new long[0];

    /** Of the files at the last addition. */
    LazyBounds bounds = LazyBounds.ofFiles(new DataFile[0]);

    /** The slots whose files a spanning index covers. */
    long coveredMask;

    /** For each slot of {@code coveredMask}, the id of that index. */
    long[] indexIds = new long[0];

    boolean ownsIndexIds;
    boolean ownsFirstDeleteMillis;

    Chunk copy() {
      Chunk copy = new Chunk();
      copy.occupiedMask = occupiedMask;
      copy.liveRowCount = liveRowCount;
      copy.files = Arrays.copyOf(files, CHUNK_SLOTS);
      copy.firstDeleteMillis = firstDeleteMillis;
      copy.bounds = bounds;
      copy.coveredMask = coveredMask;
      copy.indexIds = indexIds;
      return copy;
    }

    void setFirstDeleteMillis(int slot, long millis) {
      if (!ownsFirstDeleteMillis) {
        firstDeleteMillis = Arrays.copyOf(firstDeleteMillis, CHUNK_SLOTS);
        ownsFirstDeleteMillis = true;
      }
      firstDeleteMillis[slot] = millis;
    }

    void resetBounds() {
      @Nullable DataFile[] liveFiles = new DataFile[CHUNK_SLOTS];
      for (long mask = occupiedMask; mask != 0; mask &= mask - 1) {
        int slot = Long.numberOfTrailingZeros(mask);
        liveFiles[slot] = files[slot].file();
      }
      bounds = LazyBounds.ofFiles(liveFiles);
    }

    /** Returns the slots of {@code mask} that the index of its lowest slot covers. */
    long selectSameIndex(long mask) {
      long indexId = getFirstIndexId(mask);
      long matches = 0;
      for (int slot = 0; slot < CHUNK_SLOTS; slot++) {
        matches |= (indexIds[slot] == indexId ? 1L : 0L) << slot;
      }
      return matches & mask;
    }

    long getFirstIndexId(long mask) {
      return indexIds[Long.numberOfTrailingZeros(mask)];
    }
  }

  private final Chunk[] chunks;
  private final LazyBounds[] groups;

  /** The id and the slot of each file. */
  private final LongPairSet slots;

  private final long liveRowCount;

  /** The estimated heap bytes of the live files' descriptors. */
  private final long descriptorBytes;

  /** The part of {@code descriptorBytes} that is the content of inline files. */
  final long inlineBytes;

  /** The subset of {@code slots} for {@link TableState#hasUntrustedFiles}. */
  final LongPairSet untrustedSlots;

  /** No earlier chunk has a free slot. */
  private final int firstOpenChunk;

  /** By id. At most one covers a live file. */
  final PMap<Long, SpanningIndex> spanningIndexes;

  private FileIndex(Editor editor) {
    chunks = editor.chunks;
    groups = editor.groups;
    slots = editor.slots;
    untrustedSlots = editor.untrustedSlots;
    liveRowCount = editor.liveRowCount;
    descriptorBytes = editor.descriptorBytes;
    inlineBytes = editor.inlineBytes;
    firstOpenChunk = editor.firstOpenChunk;

    spanningIndexes = editor.spanningIndexes;
  }

  int getFileCount() {
    return slots.getSize();
  }

  long getLiveRowCount() {
    return liveRowCount;
  }

  long getDescriptorBytes() {
    return descriptorBytes;
  }

  /** Returns the estimated heap bytes of this index that {@code newer} does not share. */
  long estimateUnsharedBytes(FileIndex newer) {
    if (this == newer) {
      return 0;
    }
    long bytes = (long) Integer.BYTES * chunks.length;
    for (int i = 0; i < chunks.length; i++) {
      Chunk other = i < newer.chunks.length ? newer.chunks[i] : null;
      if (chunks[i] != other) {
        bytes += CHUNK_BYTES;
        for (long mask = chunks[i].occupiedMask; mask != 0; mask &= mask - 1) {
          int slot = Long.numberOfTrailingZeros(mask);
          bytes +=
              HeapSizes.estimateFileVersion(
                  chunks[i].files[slot], other == null ? null : other.files[slot]);
        }
      }
    }
    return bytes;
  }

  /** Returns null if the file is not live. */
  @Nullable FileVersion findFile(long fileId) {
    int slot = findSlot(slots, fileId);
    return slot < 0 ? null : chunks[slot / CHUNK_SLOTS].files[slot % CHUNK_SLOTS];
  }

  /** Returns the time for a live file that has deleted rows, and otherwise 0. */
  long getFirstDeleteMillis(long fileId) {
    int slot = findSlot(slots, fileId);
    Chunk chunk = chunks[slot / CHUNK_SLOTS];
    return chunk.files[slot % CHUNK_SLOTS].deleted().cardinality() == 0
        ? 0
        : chunk.firstDeleteMillis[slot % CHUNK_SLOTS];
  }

  List<FileVersion> prune(List<KeyRanges> filters) {
    return listFiles(filterChunks(filters));
  }

  Map<Long, Integer> countCoveredFiles(List<KeyRanges> filters) {
    long[] masks = filterChunks(filters);
    Map<Long, Integer> counts = new HashMap<>();
    for (int i = 0; i < masks.length; i++) {
      for (long mask = masks[i] == 0 ? 0 : masks[i] & chunks[i].coveredMask; mask != 0; ) {
        long covered = chunks[i].selectSameIndex(mask);
        counts.merge(chunks[i].getFirstIndexId(mask), Long.bitCount(covered), Integer::sum);
        mask &= ~covered;
      }
    }
    return counts;
  }

  List<FileVersion> pruneByIndexes(
      List<KeyRanges> filters, Set<Long> probedIndexIds, Collection<Long> candidateFileIds) {
    long[] masks = filterChunks(filters);
    long[] keptMasks = masks.clone();
    for (int i = 0; i < masks.length; i++) {
      for (long mask = masks[i] == 0 ? 0 : masks[i] & chunks[i].coveredMask; mask != 0; ) {
        long covered = chunks[i].selectSameIndex(mask);
        if (probedIndexIds.contains(chunks[i].getFirstIndexId(mask))) {
          keptMasks[i] &= ~covered;
        }
        mask &= ~covered;
      }
    }
    for (long fileId : candidateFileIds) {
      int slot = findSlot(slots, fileId);
      if (slot >= 0) {
        keptMasks[slot / CHUNK_SLOTS] |= masks[slot / CHUNK_SLOTS] & 1L << (slot % CHUNK_SLOTS);
      }
    }

    return listFiles(keptMasks);
  }

  /**
   * Returns the live rows of the files that {@link #prune} returns. It reads no file of a chunk
   * that matches whole.
   */
  long countLiveRows(List<KeyRanges> filters) {
    long[] masks = filterChunks(filters);
    long rowCount = 0;
    for (int i = 0; i < masks.length; i++) {
      if (masks[i] != 0 && masks[i] == chunks[i].occupiedMask) {
        rowCount += chunks[i].liveRowCount;
        continue;
      }
      for (long mask = masks[i]; mask != 0; mask &= mask - 1) {
        rowCount += chunks[i].files[Long.numberOfTrailingZeros(mask)].getLiveRowCount();
      }
    }
    return rowCount;
  }

  /** Returns a negative number if the file is not live. */
  private static int findSlot(LongPairSet slots, long fileId) {
    return (int) slots.findValue(fileId, -1);
  }

  /** Returns for each chunk the slots whose files may match all {@code filters}. */
  private long[] filterChunks(List<KeyRanges> filters) {

    long[] masks = new long[chunks.length];
    for (int first = 0; first < chunks.length; first += GROUP_CHUNKS) {
      long allChunks = -1L >>> -Math.min(GROUP_CHUNKS, chunks.length - first);
      for (long chunkMask = groups[first / GROUP_CHUNKS].filter(allChunks, filters);
          chunkMask != 0;
          chunkMask &= chunkMask - 1) {
        int index = first + Long.numberOfTrailingZeros(chunkMask);
        masks[index] = chunks[index].bounds.filter(chunks[index].occupiedMask, filters);
      }
    }
    return masks;
  }

  private List<FileVersion> listFiles(long[] masks) {
    int fileCount = 0;
    for (long mask : masks) {
      fileCount += Long.bitCount(mask);
    }
    List<FileVersion> files = new ArrayList<>(fileCount);
    for (int i = 0; i < masks.length; i++) {
      for (long mask = masks[i]; mask != 0; mask &= mask - 1) {
        files.add(chunks[i].files[Long.numberOfTrailingZeros(mask)]);
      }
    }
    return files;
  }

  /** Builds the next version of an index. It must not be used after {@link #build}. */
  static final class Editor {
    /** Fills freed slots, so that they do not retain their last version. */
    private static final FileVersion VACANT =
        new FileVersion(
            new DataFile(
                0,
                "",
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                /* sortFieldIds= */ null),
            0,
            0,
            DeletionVector.EMPTY,
            true);

    /** The chunks that have received a file, and so need new bounds. */
    private final BitSet grownChunks = new BitSet();

    private Chunk[] sharedChunks = {};
    private Chunk[] chunks = {};
    private LazyBounds[] groups = {};
    private LongPairSet slots = LongPairSet.EMPTY;
    private LongPairSet untrustedSlots = LongPairSet.EMPTY;
    private long liveRowCount;
    private long descriptorBytes;
    private long inlineBytes;
    private int firstOpenChunk;

    private PMap<Long, SpanningIndex> spanningIndexes = TreePMap.empty();

    private Editor() {}

    Editor(FileIndex base) {
      sharedChunks = base.chunks;
      chunks = base.chunks.clone();
      groups = base.groups;
      slots = base.slots;
      untrustedSlots = base.untrustedSlots;
      liveRowCount = base.liveRowCount;
      descriptorBytes = base.descriptorBytes;
      inlineBytes = base.inlineBytes;
      firstOpenChunk = base.firstOpenChunk;

      spanningIndexes = base.spanningIndexes;
    }

    void add(FileVersion version, long firstDeleteMillis) {
      if (findSlot(slots, version.file().id()) >= 0) {
        throw new IllegalArgumentException("file " + version.file().id() + " is already live");
      }
      slots = slots.plus(version.file().id(), occupySlot(version, firstDeleteMillis));
    }

    /** Fills an empty index with the distinct files of a checkpoint. */
    void restoreFiles(List<FileVersion> versions, IntToLongFunction firstDeleteMillisByIndex) {
      long[] idsAndSlots = new long[2 * versions.size()];
      for (int index = 0; index < versions.size(); index++) {
        idsAndSlots[2 * index] = versions.get(index).file().id();
        idsAndSlots[2 * index + 1] =
            occupySlot(versions.get(index), firstDeleteMillisByIndex.applyAsLong(index));
      }
      slots = LongPairSet.of(idsAndSlots);
    }

    /** Returns the slot's index among those of all chunks. */
    private long occupySlot(FileVersion version, long firstDeleteMillis) {
      while (firstOpenChunk < chunks.length && chunks[firstOpenChunk].occupiedMask == -1L) {
        firstOpenChunk++;
      }
      if (firstOpenChunk == chunks.length) {
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        chunks[firstOpenChunk] = new Chunk();
      }
      Chunk chunk = getOwnChunk(firstOpenChunk);
      int slot = Long.numberOfTrailingZeros(~chunk.occupiedMask);
      grownChunks.set(firstOpenChunk);
      chunk.occupiedMask |= 1L << slot;
      chunk.files[slot] = version;
      if (version.deleted().cardinality() > 0) {
        chunk.setFirstDeleteMillis(slot, firstDeleteMillis);
      }
      liveRowCount += version.getLiveRowCount();
      chunk.liveRowCount += version.getLiveRowCount();
      descriptorBytes += HeapSizes.estimateDescriptor(version.file());
      inlineBytes += version.file().getInlineBytes();
      return (long) firstOpenChunk * CHUNK_SLOTS + slot;
    }

    /** Returns false, and leaves this editor unusable, if another index covers one of the files. */
    boolean addSpanningIndex(SpanningIndex index) {
      for (long fileId : index.fileIds()) {
        int globalSlot = findSlot(slots, fileId);
        if (globalSlot < 0) {
          continue;
        }
        Chunk chunk = getOwnChunk(globalSlot / CHUNK_SLOTS);
        int slot = globalSlot % CHUNK_SLOTS;
        if ((chunk.coveredMask & 1L << slot) != 0) {
          return false;
        }
        if (!chunk.ownsIndexIds) {
          chunk.indexIds = Arrays.copyOf(chunk.indexIds, CHUNK_SLOTS);
          chunk.ownsIndexIds = true;
        }
        chunk.indexIds[slot] = index.id();
        chunk.coveredMask |= 1L << slot;
      }
      spanningIndexes = spanningIndexes.plus(index.id(), index);
      return true;
    }

    /** Returns false if there is no such index. */
    boolean removeSpanningIndex(long indexId) {
      SpanningIndex index = spanningIndexes.get(indexId);
      if (index == null) {
        return false;
      }
      for (long fileId : index.fileIds()) {
        int slot = findSlot(slots, fileId);
        if (slot >= 0) {
          getOwnChunk(slot / CHUNK_SLOTS).coveredMask &= ~(1L << (slot % CHUNK_SLOTS));
        }
      }
      spanningIndexes = spanningIndexes.minus(indexId);
      return true;
    }

    void setTrusted(long fileId, boolean isTrusted) {
      long slot = untrustedSlots.findValue(fileId, -1);
      if (isTrusted && slot >= 0) {
        untrustedSlots = untrustedSlots.minus(fileId, slot);
      } else if (!isTrusted && slot < 0) {
        untrustedSlots = untrustedSlots.plus(fileId, findSlot(slots, fileId));
      }
    }

    /**
     * Replaces a file by the result of {@code update}, and removes it if that has no live row.
     *
     * @return the previous version, or null if the file is not live
     */
    @Nullable FileVersion update(long fileId, long nowMillis, UnaryOperator<FileVersion> update) {
      int globalSlot = findSlot(slots, fileId);
      if (globalSlot < 0) {
        return null;
      }
      Chunk chunk = getOwnChunk(globalSlot / CHUNK_SLOTS);
      int slot = globalSlot % CHUNK_SLOTS;
      FileVersion previous = chunk.files[slot];
      FileVersion next = update.apply(previous);
      int addedRowCount = next.getLiveRowCount() - previous.getLiveRowCount();
      liveRowCount += addedRowCount;
      chunk.liveRowCount += addedRowCount;
      chunk.files[slot] = next;
      descriptorBytes +=
          (next.getLiveRowCount() == 0 ? 0 : HeapSizes.estimateDescriptor(next.file()))
              - HeapSizes.estimateDescriptor(previous.file());
      if (next.getLiveRowCount() == 0) {
        inlineBytes -= previous.file().getInlineBytes();
        chunk.files[slot] = VACANT;
        chunk.occupiedMask &= ~(1L << slot);
        chunk.coveredMask &= chunk.occupiedMask;
        setTrusted(fileId, true);
        slots = slots.minus(fileId, globalSlot);
        firstOpenChunk = Math.min(firstOpenChunk, globalSlot / CHUNK_SLOTS);
      } else if (previous.deleted().cardinality() == 0) {
        chunk.setFirstDeleteMillis(slot, nowMillis);
      }
      return previous;
    }

    /**
     * Replaces the descriptor that has the id of {@code file}, or returns false if none is live.
     */
    boolean replaceDescriptor(DataFile file) {
      int slot = findSlot(slots, file.id());
      if (slot < 0) {
        return false;
      }
      grownChunks.set(slot / CHUNK_SLOTS);
      update(
          file.id(),
          0,
          old ->
              new FileVersion(
                  file, old.firstRowId(), old.dataSequence(), old.deleted(), old.committed()));
      return true;
    }

    void remove(long fileId) {
      update(fileId, 0, _ -> VACANT);
    }

    FileIndex build() {
      if (!grownChunks.isEmpty()) {
        resetBounds();
      }
      int chunkCount = chunks.length;
      while (chunkCount > 0 && chunks[chunkCount - 1].occupiedMask == 0) {
        chunkCount--;
      }
      chunks = chunkCount == chunks.length ? chunks : Arrays.copyOf(chunks, chunkCount);
      firstOpenChunk = Math.min(firstOpenChunk, chunkCount);
      return new FileIndex(this);
    }

    private void resetBounds() {
      grownChunks.stream().forEach(index -> chunks[index].resetBounds());
      groups = Arrays.copyOf(groups, Math.ceilDiv(chunks.length, GROUP_CHUNKS));
      for (int group : grownChunks.stream().map(i -> i / GROUP_CHUNKS).distinct().toArray()) {
        groups[group] =
            LazyBounds.ofChunks(
                Arrays.stream(
                        chunks,
                        group * GROUP_CHUNKS,
                        Math.min(chunks.length, (group + 1) * GROUP_CHUNKS))
                    .map(chunk -> chunk.bounds)
                    .toList());
      }
    }

    private Chunk getOwnChunk(int index) {
      Chunk chunk = chunks[index];
      if (chunk.files.length == 0
          || (index < sharedChunks.length && chunk == sharedChunks[index])) {
        chunks[index] = chunk.copy();
      }
      return chunks[index];
    }
  }
}
