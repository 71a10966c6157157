package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.ManagedCache;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.file.VectorRange;
import io.wharf.storage.index.KeyIndex;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A node's cache of table data. Thread-safe. Methods that may read the store add the bytes that
 * they read to {@code storeBytes}.
 *
 * <p>A column or key index of which a scan needs only a little is read in place, and is admitted
 * once such partial reads have recurred. So one MERGE does not evict the columns of dashboards.
 */
public final class DataCache implements ManagedCache {
  /** The most that one use counts for: about the page reads that loading a whole segment takes. */
  public static final int FULL_READ_COST = 16;

  /** One join table may take one in this many bytes of its cache. */
  public static final int MAX_JOIN_TABLE_RATIO = 2;

  /** A bucket slice that nothing has read for this long gives its space back to the columns. */
  public static final Duration SLICE_IDLE_TIMEOUT = Duration.ofMinutes(20);

  private static final long SLICE_EXPIRY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bucket slices may take one in this many bytes, which the columns then lose. */
  private static final int MAX_SLICE_RATIO = 2;

  private static final int ADMISSION_COST_WITH_FREE_SPACE = 4;
  private static final int ADMISSION_COST_WHEN_FULL = 2 * FULL_READ_COST;
  private static final int READS_PER_INDEX_PROBE = 2;

  /** Building a block filter costs about this many scans of its column. */
  private static final int LOOKUPS_PER_FILTER_BUILD = 3;

  /** In a full cache, a filter displaces columns, and is soon evicted unless it is used often. */
  private static final int LOOKUPS_PER_FILTER_BUILD_WHEN_FULL = 32;

  private static final int MAX_TRACKED_KEYS = 200_000;
  private static final Duration COST_RETENTION = Duration.ofMinutes(10);

  /**
   * Computed results get one in this many bytes, so that they never evict the columns that they
   * come from.
   */
  private static final int RESULT_SHARE_RATIO = 10;

  /**
   * Packed join tables and those of whole tables get one in this many bytes. They take long to
   * build, and among the results, which are admitted by frequency, they would not stay.
   */
  private static final int JOIN_TABLE_SHARE_RATIO = 5;

  /** Whole small files get one in this many bytes: they serve only until columns are cached. */
  private static final int CONTENT_SHARE_RATIO = 32;

  /**
   * Key indexes that are also on a local disk get one in this many bytes. A probe reads little of
   * one, but so often that they would displace the columns.
   */
  private static final int LOCAL_INDEX_SHARE_RATIO = 8;

  /** A load holds each column of a bundle unpacked, which takes megabytes. */
  private static final int MAX_BUNDLE_LOAD_COLUMN_COUNT = 16;

  /** Bundles may keep descriptors alive that are this part of the cache's size. */
  private static final int BUNDLED_FILE_RATIO = 8;

  private static final double MAX_PREFETCH_FILL = 0.9;

  /** Up to this size, one copy takes less time than a request for each column of each segment. */
  private static final long MAX_AWAITED_COPY_BYTES = 32 << 20;

  /** Bounds the buffers of {@link #loadVectors}, at 2 MiB each. */
  private static final int MAX_OVERLAPPED_RANGE_COUNT = 8;

  private final StoreReader store;
  private final @Nullable DiskColumns diskColumns;
  private final ByteBoundedCache contents;
  private final ByteBoundedCache localIndexes;
  private final FileBundler bundler;
  private final ByteBoundedCache cache;
  private final ByteBoundedCache results;
  private final ByteBoundedCache joinTables;
  private final ByteBoundedCache slices;
  private volatile long sliceExpiryNanos = System.nanoTime();
  private final Cache<ByteBoundedCache.Key<?>, AtomicInteger> partialReadCosts =
      Caffeine.newBuilder()
          .maximumSize(MAX_TRACKED_KEYS)
          .expireAfterWrite(COST_RETENTION)
          .executor(Runnable::run)
          .build();

  /**
   * Identifies one column of the segment that starts at {@code firstPosition}. A bundle holds
   * copies of {@code initialDefault}, and a column that is added after a rollback reuses the field
   * id.
   */
  public record ColumnKey(
      long fileId, int firstPosition, int fieldId, PhysicalType physicalType, Value initialDefault)
      implements ByteBoundedCache.Key<PackedColumn> {
    public static ColumnKey of(long fileId, int firstPosition, Field field) {
      return new ColumnKey(
          fileId,
          firstPosition,
          field.id(),
          field.type().getPhysicalType(),
          field.initialDefault());
    }

    @Override
    public boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(fileId);
    }

    @Override
    public Class<PackedColumn> getValueClass() {
      return PackedColumn.class;
    }

    @Override
    public long computeRetainedBytes(PackedColumn column) {
      return column.getRetainedBytes();
    }
  }

  private record BlockFilterKey(ColumnKey column) implements ByteBoundedCache.Key<BlockFilter> {
    @Override
    public boolean belongsToFile(LongPredicate isLive) {
      return column.belongsToFile(isLive);
    }

    @Override
    public Class<BlockFilter> getValueClass() {
      return BlockFilter.class;
    }

    @Override
    public long computeRetainedBytes(BlockFilter filter) {
      return filter.getRetainedBytes();
    }
  }

  private record FileKey(long fileId, boolean hasStatistics)
      implements ByteBoundedCache.Key<CachedFile> {
    @Override
    public boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(fileId);
    }

    @Override
    public Class<CachedFile> getValueClass() {
      return CachedFile.class;
    }

    @Override
    public long computeRetainedBytes(CachedFile file) {
      return file.getRetainedBytes();
    }
  }

  private record TinyFileKey(long fileId) implements ByteBoundedCache.Key<TinyFile> {
    @Override
    public boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(fileId);
    }

    @Override
    public Class<TinyFile> getValueClass() {
      return TinyFile.class;
    }

    @Override
    public long computeRetainedBytes(TinyFile file) {
      return file.getRetainedBytes();
    }
  }

  /** Identifies a whole object of a file. */
  private interface ObjectKey extends ByteBoundedCache.Key<RangeReader> {
    long fileId();

    @Override
    default boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(fileId());
    }

    @Override
    default Class<RangeReader> getValueClass() {
      return RangeReader.class;
    }

    @Override
    default long computeRetainedBytes(RangeReader object) {
      return object.getSize();
    }
  }

  private record IndexKey(long fileId) implements ObjectKey {}

  private record ContentKey(long fileId) implements ObjectKey {}

  private record VectorKey(String objectName, long offset)
      implements ByteBoundedCache.Key<RoaringBitmap> {
    @Override
    public Class<RoaringBitmap> getValueClass() {
      return RoaringBitmap.class;
    }

    @Override
    public long computeRetainedBytes(RoaringBitmap positions) {
      return positions.getLongSizeInBytes();
    }
  }

  public DataCache(StoreReader store, long maxBytes) {
    this.store = store;
    this.diskColumns = store.createDiskColumns();
    long resultBytes = maxBytes / RESULT_SHARE_RATIO;
    long contentBytes = maxBytes / CONTENT_SHARE_RATIO;
    long joinTableBytes = maxBytes / JOIN_TABLE_SHARE_RATIO;
    long indexBytes = maxBytes / LOCAL_INDEX_SHARE_RATIO;
    this.cache =
        new ByteBoundedCache(
            maxBytes - resultBytes - contentBytes - joinTableBytes - indexBytes, null);
    this.localIndexes = new ByteBoundedCache(indexBytes, cache);
    this.results = new ByteBoundedCache(resultBytes, cache);
    this.contents = new ByteBoundedCache(contentBytes, cache);
    this.joinTables = new ByteBoundedCache(joinTableBytes, cache);
    this.slices =
        ByteBoundedCache.createTenant(getMaxSliceBytes(maxBytes), cache, SLICE_IDLE_TIMEOUT);
    this.bundler = new FileBundler(maxBytes / BUNDLED_FILE_RATIO, cache);
  }

  /** Returns the size of the largest join table that a cache of {@code maxBytes} keeps. */
  public static long getMaxJoinTableBytes(long maxBytes) {
    return maxBytes / JOIN_TABLE_SHARE_RATIO / MAX_JOIN_TABLE_RATIO;
  }

  /** Returns the most bytes of bucket slices that a cache of {@code maxBytes} keeps. */
  public static long getMaxSliceBytes(long maxBytes) {
    return maxBytes / MAX_SLICE_RATIO;
  }

  public ByteBoundedCache getSlices() {
    return slices;
  }

  /** Returns the bytes that file content and results retain. */
  public long getRetainedBytes() {
    return cache.getRetainedBytes()
        + contents.getRetainedBytes()
        + localIndexes.getRetainedBytes()
        + results.getRetainedBytes()
        + joinTables.getRetainedBytes()
        + slices.getRetainedBytes();
  }

  /** Returns the cache of filtered join tables and partial results. */
  public ByteBoundedCache getResults() {
    return results;
  }

  public ByteBoundedCache getJoinTables() {
    return joinTables;
  }

  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> retainFiles(purge.isLiveFile(), purge.isUnaffectedTable());
      case Drop drop -> evictFiles(drop.isDroppedFile());
    }
  }

  /** Drops everything but the content of the files that {@code isLive} accepts. */
  void retainFiles(LongPredicate isLive, LongPredicate isUnaffectedTable) {
    bundler.dissolveAll();
    cache.retainFiles(isLive, isUnaffectedTable);
    contents.retainFiles(isLive, isUnaffectedTable);
    localIndexes.retainFiles(isLive, isUnaffectedTable);
    results.retainFiles(isLive, isUnaffectedTable);
    joinTables.retainFiles(isLive, isUnaffectedTable);
    slices.retainFiles(isLive, isUnaffectedTable);
  }

  /**
   * See {@link ByteBoundedCache#shrinkLimit}. The partial results of dashboards keep their share.
   */
  @Override
  public long shrinkLimit(long bytes) {
    long evictedBytes = 0;
    for (ByteBoundedCache part : List.of(cache, contents, localIndexes, joinTables, slices)) {
      if (evictedBytes < bytes) {
        evictedBytes += part.shrinkLimit(bytes - evictedBytes);
      }
    }
    return evictedBytes;
  }

  @Override
  public void growLimit(long bytes) {
    List.of(cache, contents, localIndexes, joinTables, slices)
        .forEach(part -> part.growLimit(bytes));
  }

  /** See {@link StoreReader#recordScan}. */
  public void recordScan() {
    store.recordScan();
    long nowNanos = System.nanoTime();
    if (nowNanos - sliceExpiryNanos > SLICE_EXPIRY_INTERVAL_NANOS) {
      sliceExpiryNanos = nowNanos;
      slices.removeExpiredEntries();
    }
  }

  public FileBundler getBundler() {
    return bundler;
  }

  /** Returns the selected files as one file that has statistics for {@code fields}. */
  public FileVersion describeBundle(
      FileBundler.Selection selection, List<Field> fields, LongAdder storeBytes) {
    return selection.bundle.describe(
        fields, selection.versions, deleted -> getDeletedPositions(deleted, storeBytes));
  }

  /**
   * Returns {@code fields} of {@code bundle}, and loads those that are not cached together. Opening
   * the files is most of the cost, so while the cache has room a load also takes {@code hotFields}.
   */
  public List<PackedColumn> getBundleColumns(
      FileBundle bundle,
      List<Field> fields,
      Supplier<List<Field>> hotFields,
      LongAdder storeBytes) {
    Function<Field, ColumnKey> toKey = bundle::getColumnKey;
    Map<Field, PackedColumn> loaded = new HashMap<>();
    List<PackedColumn> columns = new ArrayList<>();
    for (Field field : fields) {
      Supplier<PackedColumn> loader =
          () -> {
            boolean hasRoom = cache.getRetainedBytes() < MAX_PREFETCH_FILL * cache.getMaxBytes();
            List<Field> missing =
                Stream.concat(
                        fields.stream().skip(columns.size()),
                        hasRoom ? hotFields.get().stream() : Stream.empty())
                    .distinct()
                    .filter(other -> other.equals(field) || cache.find(toKey.apply(other)) == null)
                    .limit(MAX_BUNDLE_LOAD_COLUMN_COUNT)
                    .toList();
            List<PackedColumn> packed =
                bundle.readColumns(missing, files -> openAllUncached(files, storeBytes));
            for (int i = 1; i < missing.size(); i++) {
              loaded.put(missing.get(i), packed.get(i));
              cache.put(toKey.apply(missing.get(i)), packed.get(i));
            }
            return packed.getFirst();
          };
      PackedColumn column = loaded.get(field);
      columns.add(column != null ? column : cache.get(toKey.apply(field), loader));
    }
    return columns;
  }

  private List<RangeReader> openAllUncached(List<DataFile> files, LongAdder storeBytes) {
    return FastPath.OVERLAPPED_SMALL_FILES.tryUse(
            files.stream().filter(this::isSmallRemoteFile).count())
        ? OverlappedReads.readFiles(files, file -> openUncached(file, storeBytes))
        : files.stream().map(file -> openUncached(file, storeBytes)).toList();
  }

  private boolean isSmallRemoteFile(DataFile file) {
    return isRemoteFile(file, ParquetFooter.SMALL_FILE_BYTES);
  }

  private boolean isRemoteFile(DataFile file, long maxFileBytes) {
    return file.byteSize() <= maxFileBytes && isRemoteFile(file);
  }

  /** Returns whether an uncached read of {@code file} needs the network. */
  public boolean isRemoteFile(DataFile file) {
    return file.inlineContent() == null && store.isRemote(file.objectName());
  }

  /** Fetches concurrently the uncached remote {@code files} of at most {@code maxFileBytes}. */
  public void loadSmallFiles(Stream<DataFile> files, long maxFileBytes, LongAdder storeBytes) {
    List<DataFile> missing =
        files.filter(file -> isRemoteFile(file, maxFileBytes) && !isOpen(file)).toList();
    if (FastPath.OVERLAPPED_SMALL_FILES.tryUse(missing.size())) {
      List<Object> _ = OverlappedReads.readFiles(missing, file -> loadFile(file, storeBytes));
    }
  }

  private Object loadFile(DataFile file, LongAdder storeBytes) {
    if (TinyFile.isTiny(file)) {
      return getTinyFile(file, storeBytes);
    }
    if (file.byteSize() > ParquetFooter.SMALL_FILE_BYTES) {
      store.copyToDisk(ObjectVersion.ofFile(file), storeBytes);
    }
    return getFile(file, storeBytes);
  }

  private boolean isOpen(DataFile file) {
    return (TinyFile.isTiny(file)
            ? cache.peek(new TinyFileKey(file.id()))
            : cache.peek(new FileKey(file.id(), file.hasTrustedStatistics())))
        != null;
  }

  /** Like {@link #getFile}, but reads a missing footer from {@code input} and does not cache it. */
  public CachedFile readFile(DataFile file, RangeReader input) {
    CachedFile cached = cache.find(new FileKey(file.id(), file.hasTrustedStatistics()));
    return cached != null ? cached : CachedFile.read(file, input);
  }

  public CachedFile getFile(DataFile file, LongAdder storeBytes) {
    return cache.get(
        new FileKey(file.id(), file.hasTrustedStatistics()),
        () -> CachedFile.read(file, openFile(file, storeBytes)));
  }

  /** Returns the rows of a file that {@link TinyFile#isTiny} accepts. */
  public TinyFile getTinyFile(DataFile file, LongAdder storeBytes) {
    return cache.get(
        new TinyFileKey(file.id()),
        () -> {
          RangeReader content = openUncached(file, storeBytes);
          return new TinyFile(CachedFile.read(file, content), content);
        });
  }

  /**
   * Copies a new file whole into the disk cache, so that no lookup of its rows waits for the store.
   * It returns after the copy only if {@code isQueried} and the file is not large.
   */
  public void copyToDisk(DataFile file, boolean isQueried) {
    if (file.inlineContent() != null || file.byteSize() <= ParquetFooter.SMALL_FILE_BYTES) {
      // The read of its footer loads all of it.
      return;
    }
    if (isQueried && file.byteSize() <= MAX_AWAITED_COPY_BYTES) {
      store.copyToDisk(ObjectVersion.ofFile(file), new LongAdder());
    } else {
      store.fillDiskCache(ObjectVersion.ofFile(file));
    }
  }

  /** Returns a reader of the pages of {@code file}. */
  public RangeReader openFile(DataFile file, LongAdder storeBytes) {
    if (file.inlineContent() != null) {
      return openUncached(file, storeBytes);
    }
    return file.byteSize() <= ParquetFooter.SMALL_FILE_BYTES
        ? contents.get(new ContentKey(file.id()), () -> openUncached(file, storeBytes))
        : store.open(ObjectVersion.ofFile(file), true, storeBytes);
  }

  /** Like {@link #openFile}, but reads a small file again and does not cache it. */
  public RangeReader openUncached(DataFile file, LongAdder storeBytes) {
    if (file.inlineContent() != null) {
      return RangeReader.of(file.objectName(), file.inlineContent().bytes());
    }
    return file.byteSize() <= ParquetFooter.SMALL_FILE_BYTES
        ? loadObject(ObjectVersion.ofFile(file), storeBytes)
        : store.open(ObjectVersion.ofFile(file), false, storeBytes);
  }

  /** Returns null if the column is not cached. */
  public @Nullable PackedColumn findColumn(ColumnKey key) {
    return FastPath.MEMORY_COLUMN.isEnabled() ? cache.find(key) : null;
  }

  /** Returns the cached bytes of one field of a file. The call does not count as a use. */
  public long measureColumn(DataFile dataFile, Field field) {
    long fileId = dataFile.id();
    CachedFile file = cache.peek(new FileKey(fileId, dataFile.hasTrustedStatistics()));
    long byteCount = 0;
    if (file != null) {
      for (CachedFile.Segment segment : file.segments()) {
        PackedColumn column = cache.peek(ColumnKey.of(fileId, segment.firstPosition(), field));
        byteCount += column == null ? 0 : column.getRetainedBytes();
      }
    }
    return byteCount;
  }

  public PackedColumn getColumn(ColumnKey key, Supplier<PackedColumn> loader) {
    partialReadCosts.invalidate(key);
    return FastPath.MEMORY_COLUMN.tryUse() ? cache.get(key, loader) : loader.get();
  }

  /**
   * Records a read of {@code rowCount} rows, and returns whether earlier ones justify caching the
   * column.
   */
  public boolean recordPartialRead(ColumnKey key, int rowCount) {
    return addCost(key, rowCount);
  }

  /** Returns the location of a column on disk, or null if the node has no disk cache. */
  public DiskColumns.@Nullable Slot openDiskSlot(DataFile file, ColumnKey key) {
    return diskColumns == null || !FastPath.DISK_COLUMN.isEnabled()
        ? null
        : diskColumns.openSlot(file, key);
  }

  /** Returns whether caching more columns in memory would soon evict others. */
  public boolean isFull() {
    return cache.getRetainedBytes() >= MAX_PREFETCH_FILL * cache.getLimitBytes()
        || !FastPath.MEMORY_COLUMN.isEnabled();
  }

  /** Returns null if the column has no block filter. */
  public @Nullable BlockFilter findBlockFilter(ColumnKey key) {
    return cache.find(new BlockFilterKey(key));
  }

  /** Records a lookup that scanned a column, and returns whether it should get a block filter. */
  public boolean recordLookup(ColumnKey key) {
    BlockFilterKey filterKey = new BlockFilterKey(key);
    return cache.peek(filterKey) == null
        && partialReadCosts.get(filterKey, _ -> new AtomicInteger()).incrementAndGet()
            >= (isFull() ? LOOKUPS_PER_FILTER_BUILD_WHEN_FULL : LOOKUPS_PER_FILTER_BUILD);
  }

  public void addBlockFilter(ColumnKey key, Supplier<BlockFilter> builder) {
    BlockFilterKey filterKey = new BlockFilterKey(key);
    partialReadCosts.invalidate(filterKey);
    BlockFilter _ = cache.get(filterKey, builder);
  }

  /** Returns the index of an indexed field, for {@code keyCount} probes. */
  public KeyIndex getIndex(DataFile file, int fieldId, int keyCount, LongAdder storeBytes) {
    IndexKey key = new IndexKey(file.id());
    RangeReader input = localIndexes.find(key);
    input = input != null ? input : cache.find(key);
    if (input == null) {
      ObjectVersion object = ObjectVersion.ofKeyIndex(file);
      if (findIndexCache(object) != null
          && (keyCount >= FULL_READ_COST || addCost(key, READS_PER_INDEX_PROBE * keyCount))) {
        input = loadIndex(file, storeBytes);
      }
      input = input != null ? input : store.open(object, true, storeBytes);
    }
    return new KeyIndex(input, file, fieldId);
  }

  /** Caches the index object of a file that has one. Returns null if it is only on disk. */
  public @Nullable RangeReader loadIndex(DataFile file, LongAdder storeBytes) {
    IndexKey key = new IndexKey(file.id());
    ObjectVersion object = ObjectVersion.ofKeyIndex(file);
    partialReadCosts.invalidate(key);
    store.copyToDisk(object, storeBytes);
    ByteBoundedCache part = findIndexCache(object);
    return part == null ? null : part.get(key, () -> loadObject(object, storeBytes));
  }

  /** Returns the cache that admits a key index, or null if it is probed on the local disk. */
  private @Nullable ByteBoundedCache findIndexCache(ObjectVersion index) {
    if (!store.keepsLocally(index)) {
      return cache;
    }
    return index.size() <= ParquetFooter.SMALL_FILE_BYTES
            || localIndexes.getRetainedBytes() + index.size() <= localIndexes.getLimitBytes()
        ? localIndexes
        : null;
  }

  /**
   * Returns disjoint bitmaps whose union is {@code deleted}; the caller must not modify them. Scans
   * apply each one, so a new version of a file needs no merged copy.
   */
  public List<RoaringBitmap> getDeletedPositions(DeletionVector deleted, LongAdder storeBytes) {
    if (deleted.cardinality() == 0) {
      return List.of();
    }
    List<RoaringBitmap> parts = new ArrayList<>(deleted.storedVectors().size() + 1);
    parts.add(deleted.inlinePositions());
    int cardinality = deleted.inlinePositions().getCardinality();
    for (DeletionVectorReference vector : deleted.storedVectors()) {
      cardinality += vector.cardinality();
      parts.add(getVector(vector, storeBytes));
    }
    if (cardinality != deleted.cardinality()) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "deleted set with vectors %s has %d positions, but %d were expected",
          deleted.storedVectors(),
          cardinality,
          deleted.cardinality());
    }
    return parts;
  }

  /**
   * Returns the positions of {@code later} that are not in {@code earlier}, a committed deletion
   * vector of the same file. Returns null if that needs a replaced vector that is no longer cached,
   * since the store may have collected it.
   */
  public @Nullable RoaringBitmap findAddedPositions(
      DeletionVector earlier, DeletionVector later, LongAdder storeBytes) {
    RoaringBitmap added = later.inlinePositions().clone();
    for (DeletionVectorReference vector : later.storedVectors()) {
      if (!earlier.storedVectors().contains(vector)) {
        added.or(getVector(vector, storeBytes));
      }
    }
    added.andNot(earlier.inlinePositions());
    for (DeletionVectorReference vector : earlier.storedVectors()) {
      if (!later.storedVectors().contains(vector)) {
        RoaringBitmap replaced = cache.find(new VectorKey(vector.objectName(), vector.offset()));
        if (replaced == null) {
          return null;
        }
        added.andNot(replaced);
      }
    }
    return added.getCardinality() == later.cardinality() - earlier.cardinality() ? added : null;
  }

  /**
   * Caches the remote deletion vectors of {@code files}. A bulk change stores those of many files
   * in one object, so this takes far fewer requests than {@link #getDeletedPositions} of each.
   */
  public void loadVectors(List<FileVersion> files, LongAdder storeBytes) {
    List<VectorRange> ranges =
        VectorRange.groupVectors(
            files.stream()
                .flatMap(version -> version.deleted().storedVectors().stream())
                .filter(
                    vector ->
                        store.isRemote(vector.objectName())
                            && cache.peek(new VectorKey(vector.objectName(), vector.offset()))
                                == null)
                .toList());
    for (int start = 0; start < ranges.size(); start += MAX_OVERLAPPED_RANGE_COUNT) {
      List<Boolean> _ =
          OverlappedReads.readFiles(
              ranges.subList(start, Math.min(ranges.size(), start + MAX_OVERLAPPED_RANGE_COUNT)),
              range -> loadRange(range, storeBytes));
    }
  }

  private boolean loadRange(VectorRange range, LongAdder storeBytes) {
    byte[] content = readRange(range, storeBytes);
    for (DeletionVectorReference vector : range.vectors()) {
      cache.put(
          new VectorKey(vector.objectName(), vector.offset()), range.decodeVector(content, vector));
    }
    return true;
  }

  private byte[] readRange(VectorRange range, LongAdder storeBytes) {
    return store.read(
        new ObjectVersion(range.getObjectName(), 0, range.getOffset() + range.getLength()),
        range.getOffset(),
        range.getLength(),
        storeBytes);
  }

  private RoaringBitmap getVector(DeletionVectorReference vector, LongAdder storeBytes) {
    return cache.get(
        new VectorKey(vector.objectName(), vector.offset()),
        () -> PuffinFiles.decode(readRange(new VectorRange(List.of(vector)), storeBytes), vector));
  }

  private boolean addCost(ByteBoundedCache.Key<?> key, int readCount) {
    int earlierCost =
        partialReadCosts
            .get(key, _ -> new AtomicInteger())
            .getAndAdd(Math.min(readCount, FULL_READ_COST));
    return earlierCost >= ADMISSION_COST_WHEN_FULL
        || (earlierCost >= ADMISSION_COST_WITH_FREE_SPACE && isHalfEmpty());
  }

  public boolean isHalfEmpty() {
    return cache.getRetainedBytes() < cache.getMaxBytes() / 2;
  }

  private RangeReader loadObject(ObjectVersion object, LongAdder storeBytes) {
    return RangeReader.of(object.name(), store.read(object, 0, object.size(), storeBytes));
  }

  /** Drops the entries of single files by file id. It keeps those that span several files. */
  private void evictFiles(LongPredicate isEvicted) {
    cache.evictFiles(isEvicted);
    contents.evictFiles(isEvicted);
    localIndexes.evictFiles(isEvicted);
    slices.evictFiles(isEvicted);
  }
}
