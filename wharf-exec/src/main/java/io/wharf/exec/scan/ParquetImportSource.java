package io.wharf.exec.scan;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.memory.HeapShare;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ColumnChunk;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The rows of foreign Parquet files, for COPY FROM. Columns are matched by name and converted with
 * assignment casts; a file's other columns are ignored. A file is one morsel unless it is large, so
 * its rows reach the writer together and in order.
 */
public final class ParquetImportSource implements BatchSource {
  private static final long MAX_MORSEL_BYTES = 128L << 20;

  /** A few files are divided further, so that a node's threads all have input. */
  private static final int MIN_MORSEL_COUNT = 16;

  private static final long MIN_MORSEL_BYTES = 8L << 20;

  /** A remote row group's chunks are fetched at once, as far as they fit into this many bytes. */
  private static final long MAX_PREFETCHED_BYTES = HeapShare.PREFETCHED_CHUNKS.getBytes();

  private static final int MAX_PREFETCH_COUNT = 64;

  /** One of {@code partCount} equal shares of a file's row groups. */
  private record Morsel(RangeReader file, int partIndex, int partCount) {}

  private final List<Morsel> morsels = new ArrayList<>();
  private final UnaryOperator<String> matchedPartFinder;
  private final List<Field> fields;
  private final Map<String, Integer> fieldCountsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final boolean isInferred;
  private final TaskContext context;
  private final DecoderMemory decoderMemory;

  /**
   * Creates a source whose batches have one column for each of {@code fields}, of its type.
   *
   * @param matchedPartFinder returns the part of a location that the wildcards of the pattern
   *     matched
   * @param isInferred whether a column that would need a cast is an error
   */
  public ParquetImportSource(
      List<RangeReader> files,
      UnaryOperator<String> matchedPartFinder,
      List<Field> fields,
      boolean isInferred,
      TaskContext context) {
    this.isInferred = isInferred;
    this.matchedPartFinder = matchedPartFinder;
    this.fields = fields;
    fields.forEach(field -> fieldCountsByName.merge(field.name(), 1, Integer::sum));
    this.context = context;
    this.decoderMemory = new DecoderMemory(context);
    long morselBytes =
        files.size() >= MIN_MORSEL_COUNT / 2
            ? MAX_MORSEL_BYTES
            : Math.clamp(
                files.stream().mapToLong(RangeReader::getSize).sum() / MIN_MORSEL_COUNT,
                MIN_MORSEL_BYTES,
                MAX_MORSEL_BYTES);
    for (RangeReader file : files) {
      int partCount = Math.toIntExact(file.getSize() / morselBytes + 1);
      for (int partIndex = 0; partIndex < partCount; partIndex++) {
        morsels.add(new Morsel(file, partIndex, partCount));
      }
    }
  }

  @Override
  public int getMorselCount() {
    return morsels.size();
  }

  @Override
  public Reader openReader() {
    return (morselIndex, sink) -> readMorsel(morsels.get(morselIndex), sink);
  }

  private boolean readMorsel(Morsel morsel, BatchSink sink) {
    ParquetFooter footer =
        isInferred ? ParquetFooter.readExact(morsel.file()) : ParquetFooter.read(morsel.file());
    if (isInferred) {
      fields.forEach(field -> requireReadable(morsel.file(), footer, field));
    }
    String matchedPart = matchedPartFinder.apply(morsel.file().getName());
    List<ColumnImport.Source> sources =
        fields.stream()
            .map(
                field ->
                    new ColumnImport(
                            field,
                            fieldCountsByName.getOrDefault(field.name(), 0) > 1,
                            context.getEvaluationContext())
                        .resolveSource(morsel.file(), matchedPart, footer))
            .toList();
    List<RowGroup> groups = footer.getRowGroups();
    int start = (int) ((long) groups.size() * morsel.partIndex() / morsel.partCount());
    int end = (int) ((long) groups.size() * (morsel.partIndex() + 1) / morsel.partCount());
    List<RowGroup> selected = groups.subList(start, end);
    // The buffers last as long as the morsel, and have the size that its largest row group needs.
    List<ColumnChunk> largest =
        selected.stream()
            .map(group -> sources.stream().flatMap(source -> source.streamChunk(group)).toList())
            .max(
                Comparator.comparingLong(
                    chunks -> chunks.stream().mapToLong(ColumnChunk::getCompressedBytes).sum()))
            .orElse(List.of());
    long prefetchedBytes =
        Math.min(
            MAX_PREFETCHED_BYTES,
            largest.stream()
                .filter(chunk -> chunk.needsNetwork(morsel.file()))
                .mapToLong(ColumnChunk::getCompressedBytes)
                .sum());
    try (DecoderMemory.Lease lease = decoderMemory.reserveChunks(largest, prefetchedBytes)) {
      return readGroups(morsel.file(), selected, sources, lease, sink);
    }
  }

  /**
   * Each column would otherwise wait for several small requests, after those of the previous one.
   */
  private static void openGroup(
      RangeReader file, RowGroup group, List<ColumnImport.Source> sources) {
    List<ChunkPrefetch> prefetches = new ArrayList<>();
    long freeBytes = MAX_PREFETCHED_BYTES;
    for (ColumnImport.Source source : sources) {
      ColumnChunk chunk = source.streamChunk(group).findFirst().orElse(null);
      if (chunk != null
          && group.getRowCount() > 0
          && chunk.needsNetwork(file)
          && chunk.getCompressedBytes() <= freeBytes
          && prefetches.size() < MAX_PREFETCH_COUNT) {
        freeBytes -= chunk.getCompressedBytes();
        prefetches.add(
            new ChunkPrefetch(file, chunk, 0, group.getRowCount(), /* fetchesChunk= */ false));
        source.open(prefetches.getLast(), group);
      } else {
        source.open(file, group);
      }
    }
    prefetches.forEach(ChunkPrefetch::awaitLocations);
  }

  private static void requireReadable(RangeReader file, ParquetFooter footer, Field field) {
    ParquetColumn column = footer.findColumn(field.name());
    if (column == null || column.hasNullType()) {
      return;
    }
    Type type = ImportedTypes.inferType(footer, column);
    if (!type.equals(field.type())
        && !(type.equals(column.getType()) && column.isReadableAs(field.type()))) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" has the type %s in file \"%s\", but %s in the first file: list the columns with their types, as in AS s (id bigint, ...)",
          field.name(),
          type,
          file.getName(),
          field.type());
    }
  }

  private boolean readGroups(
      RangeReader file,
      List<RowGroup> groups,
      List<ColumnImport.Source> sources,
      DecoderMemory.Lease lease,
      BatchSink sink) {
    for (RowGroup group : groups) {
      openGroup(file, group, sources);
      int maxRowCount = group.computeSliceRowCount(Batch.MAX_STRING_BYTES, Batch.MAX_ROWS);
      for (int row = 0; row < group.getRowCount(); row += maxRowCount) {
        context.checkCanceled();
        MorselScheduler.yieldIfPreempted();
        int rowCount = Math.min(maxRowCount, group.getRowCount() - row);
        ColumnVector[] vectors = new ColumnVector[sources.size()];
        for (int i = 0; i < vectors.length; i++) {
          lease.startRead();
          vectors[i] = sources.get(i).read(row, rowCount);
        }
        if (!sink.accept(new Batch(rowCount, vectors))) {
          return false;
        }
      }
    }
    return true;
  }
}
