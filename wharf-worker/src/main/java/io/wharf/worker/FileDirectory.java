package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.task.FileDescriptor;
import io.wharf.protocol.task.FileList;
import io.wharf.rpc.NodeAddress;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The committed file versions that this node has received from coordinators. Thread-safe.
 *
 * <p>Invariant: at most one large fetch from each coordinator is in flight, so concurrent tasks
 * that lack the same files receive and hold one copy of them.
 */
final class FileDirectory implements ManagedCache {
  static final int FILES_PER_FETCH = 1024;

  /** The descriptors of fewer files cost less than a second round trip. */
  private static final int MIN_FILES_PER_POSITION_FETCH = 64;

  /** A descriptor can take 100 KB, so even a fetch of few files counts as large. */
  private static final int MAX_UNSHARED_FETCH_FILE_COUNT = 16;

  private static final int VERSIONS_PER_FILE = 8;
  private static final int BYTES_PER_RECENT_VERSION = 2048;

  /** The heap that an entry takes besides its names and statistics. */
  private static final int ENTRY_OVERHEAD_BYTES = 500;

  /** The newest version of a file that is known, and a chain of older ones. */
  private record Entry(long tag, FileVersion version, int byteCount, @Nullable Entry older) {
    Entry withOlder(@Nullable Entry chain) {
      return new Entry(tag, version, byteCount, chain);
    }
  }

  private record Recent(long fileId, long tag, FileVersion version) {}

  private final Cache<Long, Entry> entriesByFileId;

  /**
   * By the hash of a file id, the version that was last found. A hit needs no bookkeeping, so the
   * cache misses of a list's lookups overlap.
   */
  private final AtomicReferenceArray<@Nullable Recent> recentVersions;

  private final Map<NodeAddress, ReentrantLock> fetchLocks = new ConcurrentHashMap<>();

  FileDirectory(long maxBytes) {
    recentVersions = new AtomicReferenceArray<>((int) (1 + maxBytes / BYTES_PER_RECENT_VERSION));
    entriesByFileId =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<Long, Entry>weigher((_, entry) -> entry.byteCount())
            .build();
  }

  /**
   * Returns the files in the list's order.
   *
   * @param fetcher returns from {@code coordinator} the descriptors at some indexes of {@code list}
   * @param positionFetcher returns {@link FileList#addedPositions} for such indexes, which is
   *     cheaper after a change of many known files
   */
  List<FileVersion> resolve(
      FileList list,
      NodeAddress coordinator,
      Function<int[], List<FileDescriptor>> fetcher,
      Function<int[], long[]> positionFetcher) {
    FileVersion[] files = new FileVersion[list.fileIds().length];
    list.newFiles().forEach((index, descriptor) -> files[index] = addFile(descriptor));
    fillFromRecent(list, files);
    deriveVersions(list, files);
    int[] missing = fillFromCache(list, IntStream.range(0, files.length), files);
    if (missing.length <= MAX_UNSHARED_FETCH_FILE_COUNT) {
      fetchFiles(updateKnownFiles(list, missing, positionFetcher, files), fetcher, files);
      return Arrays.asList(files);
    }
    ReentrantLock lock = fetchLocks.computeIfAbsent(coordinator, _ -> new ReentrantLock(true));
    for (int start = 0; start < missing.length; start += FILES_PER_FETCH) {
      int end = Math.min(missing.length, start + FILES_PER_FETCH);
      lock.lock();
      try {
        int[] uncached = fillFromCache(list, Arrays.stream(missing, start, end), files);
        fetchFiles(updateKnownFiles(list, uncached, positionFetcher, files), fetcher, files);
      } finally {
        lock.unlock();
      }
    }
    return Arrays.asList(files);
  }

  /** Returns the known version of a file that has the most deleted rows, or null. */
  @Nullable FileVersion findNewestVersion(long fileId) {
    Entry newest = entriesByFileId.getIfPresent(fileId);
    return newest == null ? null : newest.version();
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> retainFiles(purge.isLiveFile());
      case Drop drop -> retainFiles(drop.isDroppedFile().negate());
    }
  }

  private void retainFiles(LongPredicate isLive) {
    entriesByFileId.asMap().keySet().removeIf(fileId -> !isLive.test(fileId));
    for (int slot = 0; slot < recentVersions.length(); slot++) {
      recentVersions.set(slot, null);
    }
  }

  private void fillFromRecent(FileList list, FileVersion[] files) {
    long[] fileIds = list.fileIds();
    long[] tags = list.versionTags();
    for (int index = 0; index < files.length; index++) {
      Recent recent = recentVersions.getAcquire(getRecentSlot(fileIds[index]));
      if (recent != null
          && recent.fileId() == fileIds[index]
          && recent.tag() == tags[index]
          && files[index] == null) {
        files[index] = recent.version();
      }
    }
  }

  private int getRecentSlot(long fileId) {
    return Hashing.toBucket(Hashing.mix(~fileId), recentVersions.length());
  }

  /**
   * Sets the cached elements of {@code files} at {@code indexes}, and returns the other indexes.
   */
  private int[] fillFromCache(FileList list, IntStream indexes, FileVersion[] files) {
    IntStream.Builder missing = IntStream.builder();
    indexes.forEach(
        index -> {
          FileVersion version = files[index] != null ? files[index] : findVersion(list, index);
          if (version == null) {
            missing.add(index);
          } else {
            files[index] = version;
          }
        });
    return missing.build().toArray();
  }

  private void deriveVersions(FileList list, FileVersion[] files) {
    for (int start = 0, end; start < list.addedPositions().length; start = end) {
      end = list.findEndOfChangedFile(start);
      int index = list.getChangedFileIndex(start);
      FileVersion version = files[index] != null ? files[index] : deriveVersion(list, start, end);
      if (version != null) {
        files[index] = version;
      }
    }
  }

  /** Derives files at {@code indexes} from earlier versions, and returns the other indexes. */
  private int[] updateKnownFiles(
      FileList list, int[] indexes, Function<int[], long[]> positionFetcher, FileVersion[] files) {
    int[] known =
        Arrays.stream(indexes)
            .filter(index -> entriesByFileId.asMap().containsKey(list.fileIds()[index]))
            .toArray();
    if (known.length < MIN_FILES_PER_POSITION_FETCH) {
      return indexes;
    }
    deriveVersions(list.withAddedPositions(positionFetcher.apply(known)), files);
    return Arrays.stream(indexes).filter(index -> files[index] == null).toArray();
  }

  private void fetchFiles(
      int[] indexes, Function<int[], List<FileDescriptor>> fetcher, FileVersion[] files) {
    if (indexes.length > 0) {
      List<FileDescriptor> descriptors = fetcher.apply(indexes);
      for (int i = 0; i < indexes.length; i++) {
        files[indexes[i]] = addFile(descriptors.get(i));
      }
    }
  }

  private @Nullable FileVersion findVersion(FileList list, int index) {
    Long fileId = list.fileIds()[index];
    Entry newest = entriesByFileId.getIfPresent(fileId);
    for (Entry entry = newest; entry != null; entry = entry.older()) {
      if (entry.tag() == list.versionTags()[index]) {
        recentVersions.setRelease(
            getRecentSlot(fileId), new Recent(fileId, entry.tag(), entry.version()));
        return entry.version();
      }
    }
    DeletionVector deleted = list.newDeletionVectors().get(fileId);
    if (newest == null || deleted == null) {
      return null;
    }
    FileVersion other = newest.version();
    FileVersion version =
        new FileVersion(other.file(), other.firstRowId(), other.dataSequence(), deleted, true);
    if (FileList.computeVersionTag(version) != list.versionTags()[index]) {
      return null;
    }
    addVersion(version, newest.byteCount());
    return version;
  }

  /**
   * Returns the version that {@code addedPositions[start, end)} complete, or null if no cached one
   * is recent enough. The known and the added positions are all deleted in that version, so they
   * are its deletion vector if their number is right.
   */
  private @Nullable FileVersion deriveVersion(FileList list, int start, int end) {
    int index = list.getChangedFileIndex(start);
    long tag = list.versionTags()[index];
    int cardinality = FileList.getCardinality(tag);
    Entry base = entriesByFileId.getIfPresent(list.fileIds()[index]);
    while (base != null
        && (FileList.getCardinality(base.tag()) > cardinality
            || !FileList.haveSameVectors(base.tag(), tag))) {
      base = base.older();
    }
    if (base == null || base.tag() == tag) {
      return base == null ? null : base.version();
    }
    FileVersion known = base.version();
    RoaringBitmap added = new RoaringBitmap();
    int missingCount = cardinality - known.deleted().cardinality();
    for (int offset = start; offset < end && missingCount > 0; offset++) {
      int position = (int) list.addedPositions()[offset];
      if (!known.deleted().inlinePositions().contains(position) && added.checkedAdd(position)) {
        missingCount--;
      }
    }
    if (missingCount > 0) {
      return null;
    }
    DeletionVector deleted = known.deleted().union(DeletionVector.of(added));
    FileVersion version =
        new FileVersion(known.file(), known.firstRowId(), known.dataSequence(), deleted, true);
    addVersion(version, base.byteCount());
    return version;
  }

  FileVersion addFile(FileDescriptor descriptor) {
    FileVersion version = descriptor.toVersion();
    if (version.committed()) {
      addVersion(version, ENTRY_OVERHEAD_BYTES + descriptor.encodedFile().length);
    }
    return version;
  }

  private void addVersion(FileVersion version, int byteCount) {
    Entry added = new Entry(FileList.computeVersionTag(version), version, byteCount, null);
    entriesByFileId.asMap().merge(version.file().id(), added, FileDirectory::mergeVersions);
  }

  /** Keeps the versions with the most deleted rows, which all share the known file's descriptor. */
  private static Entry mergeVersions(Entry known, Entry added) {
    FileVersion version = added.version();
    if (version.file().hasTrustedStatistics() != known.version().file().hasTrustedStatistics()) {
      return added;
    }
    FileVersion shared =
        new FileVersion(
            known.version().file(),
            version.firstRowId(),
            version.dataSequence(),
            version.deleted(),
            true);
    return requireNonNull(
        insertVersion(
            known, new Entry(added.tag(), shared, known.byteCount(), null), VERSIONS_PER_FILE));
  }

  /** Returns the first {@code maxCount} entries of {@code chain} and {@code added}, if any. */
  private static @Nullable Entry insertVersion(
      @Nullable Entry chain, @Nullable Entry added, int maxCount) {
    if (maxCount == 0 || chain == null) {
      return maxCount == 0 ? null : added;
    }
    if (added != null
        && FileList.getCardinality(added.tag()) >= FileList.getCardinality(chain.tag())) {
      Entry older = chain.tag() == added.tag() ? chain.older() : chain;
      return added.withOlder(insertVersion(older, null, maxCount - 1));
    }
    return chain.withOlder(insertVersion(chain.older(), added, maxCount - 1));
  }
}
