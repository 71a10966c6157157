package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One task's buckets of a table, divided into ranges of their LONG key. A range takes a slice of
 * each sorted file of its bucket, so its consumer's hash table fits the CPU cache. Thread-safe once
 * open.
 *
 * <p>Invariant: each row with a key is in exactly one range, and rows with equal keys are in the
 * same one. The rows of unsorted files and of the residual scan are in them too.
 */
public final class KeyRangeScan {
  private static final int ROWS_PER_RANGE = 1 << 13;

  /** A slice costs as much as scanning about this many rows. */
  private static final int MIN_ROWS_PER_SLICE = 1 << 10;

  private static final int MAX_RANGES_PER_SPAN = 64;
  private static final int MIN_SPANS_PER_DRIVER = 4;
  private static final int SAMPLES_PER_RANGE = 8;

  /** At most one in this many rows may be unsorted, because one thread sorts them. */
  private static final int UNSORTED_ROW_RATIO = 8;

  private static final int MIN_UNSORTED_ROW_LIMIT = 1 << 15;
  private static final int MAX_UNSORTED_ROW_COUNT = 1 << 21;

  /** A file whose keys ascend. */
  private record Run(FileVersion version, KeySamples samples) {}

  /** The runs of a bucket, and the greatest key of each of its ranges. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Bucket(int number, List<Run> runs, long[] highKeys) {}

  /** Consecutive ranges of one bucket. */
  public static final class Span {
    private final Bucket bucket;
    private final int start;
    private final int end;

    private Span(Bucket bucket, int start, int end) {
      this.bucket = bucket;
      this.start = start;
      this.end = end;
    }

    public int getRangeCount() {
      return end - start;
    }

    /** Returns at most {@code count} of its ranges, from the one at {@code offset} on. */
    public Span selectRanges(int offset, int count) {
      return new Span(bucket, start + offset, Math.min(end, start + offset + count));
    }

    /** Returns about the rows that a read of it scans. */
    public long estimateRowCount() {
      long rowCount = 0;
      for (Run run : bucket.runs) {
        rowCount +=
            Math.max(0, run.samples.findEnd(getHighKey()) - run.samples.findStart(getLowKey()));
      }
      return rowCount;
    }

    private long getLowKey() {
      return start == 0 ? Long.MIN_VALUE : bucket.highKeys[start - 1] + 1;
    }

    private long getHighKey() {
      return bucket.highKeys[end - 1];
    }
  }

  private final TaskRuntime runtime;
  private final TableScan scan;
  private final Bucketing bucketing;
  private final Field keyField;
  private final int keyIndex;
  private final Map<Integer, List<Run>> runsByBucket = new TreeMap<>();
  private final List<FileVersion> nullKeyFiles = new ArrayList<>();
  private final List<Span> spans = new ArrayList<>();
  private long sortedRowCount;

  /** Null until the files are sampled. */
  private @Nullable UnsortedRows unsortedRows;

  /** {@code scan} is the task's share of {@code node}, which has buckets. */
  public KeyRangeScan(TaskRuntime runtime, PlanNode.Scan node, TableScan scan) {
    PlanNode.ScanBuckets buckets = requireNonNull(node.buckets());
    this.runtime = runtime;
    this.scan = scan;
    this.bucketing = buckets.bucketing();
    this.keyIndex = node.outputs().indexOf(buckets.key());
    this.keyField = scan.filter.getFields().get(scan.outputIndexes[keyIndex]);
  }

  /**
   * Finds the sorted files, and reads all other rows and those of {@code residual} into {@code
   * budget}. The result is false if those are too many, and then this object is useless.
   */
  public CompletableFuture<Boolean> tryOpen(Producer residual, MemoryBudget budget) {
    List<FileVersion> files = scan.getFiles();
    @Nullable KeySamples[] samples = new KeySamples[files.size()];
    return runtime
        .runForEach(
            files.size(),
            index -> {
              DataFile file = files.get(index).file();
              if (mayBeRun(file)) {
                samples[index] = KeySamples.load(scan, file, keyField);
              }
            })
        .thenCompose(_ -> collectUnsortedRows(classifyFiles(samples), residual, budget));
  }

  /** A bundle has a negative id. An index probe would be repeated for each slice. */
  private boolean mayBeRun(DataFile file) {
    return file.id() > 0
        && FastPath.KEY_RANGE_AGGREGATION.admits(file.rowCount())
        && !hasNullKeys(file)
        && scan.filter.findIndexProbe(file) == null;
  }

  private boolean hasNullKeys(DataFile file) {
    return file.id() > 0
        && file.partitionValues()
            .get(requireNonNull(bucketing.valueIndexes().get(file.partitionSpecId())))
            .isNull();
  }

  /** Records the runs and the files of NULL keys, and returns the other files. */
  private List<FileVersion> classifyFiles(@Nullable KeySamples[] samples) {
    List<FileVersion> unsortedFiles = new ArrayList<>();
    for (int index = 0; index < samples.length; index++) {
      FileVersion version = scan.getFiles().get(index);
      KeySamples fileSamples = samples[index];
      if (fileSamples != null && fileSamples.isSorted()) {
        runsByBucket
            .computeIfAbsent(version.file().findBucket(bucketing), _ -> new ArrayList<>())
            .add(new Run(version, fileSamples));
        sortedRowCount += version.file().rowCount();
      } else {
        (hasNullKeys(version.file()) ? nullKeyFiles : unsortedFiles).add(version);
      }
    }
    return unsortedFiles;
  }

  private CompletableFuture<Boolean> collectUnsortedRows(
      List<FileVersion> files, Producer residual, MemoryBudget budget) {
    long maxRowCount =
        Math.clamp(
            sortedRowCount / UNSORTED_ROW_RATIO, MIN_UNSORTED_ROW_LIMIT, MAX_UNSORTED_ROW_COUNT);
    if (sortedRowCount == 0
        || files.stream().mapToLong(FileVersion::getLiveRowCount).sum() > maxRowCount) {
      return CompletableFuture.completedFuture(false);
    }
    UnsortedRows rows =
        new UnsortedRows(
            scan.getOutputTypes(),
            keyIndex,
            bucketing.bucketCount(),
            maxRowCount,
            budget.createLease());
    unsortedRows = rows;
    Producer fileRows = sinks -> runtime.run(scan.selectMorsels(scan.planMorsels(files)), sinks);
    return Producer.concatenate(List.of(residual, fileRows))
        .produce(() -> rows)
        .thenApply(
            _ -> {
              if (rows.hasOverflowed()) {
                return false;
              }
              rows.sortRows();
              for (int bucket : rows.listBuckets()) {
                runsByBucket.putIfAbsent(bucket, List.of());
              }
              runsByBucket.forEach(this::addSpans);
              return true;
            });
  }

  private void addSpans(int bucketNumber, List<Run> runs) {
    long rowsPerRange =
        Math.max(
            2,
            FastPath.KEY_RANGE_AGGREGATION.scaleLimit(
                Math.max(ROWS_PER_RANGE, (long) MIN_ROWS_PER_SLICE * runs.size())));
    Bucket bucket = new Bucket(bucketNumber, runs, chooseHighKeys(runs, rowsPerRange));
    int rangesPerSpan =
        Math.clamp(
            sortedRowCount / rowsPerRange / MIN_SPANS_PER_DRIVER / runtime.getMaxDriverCount(),
            1,
            MAX_RANGES_PER_SPAN);
    for (int start = 0; start < bucket.highKeys.length; start += rangesPerSpan) {
      spans.add(new Span(bucket, start, Math.min(bucket.highKeys.length, start + rangesPerSpan)));
    }
  }

  /** Returns distinct ascending keys that end with the greatest long. */
  private static long[] chooseHighKeys(List<Run> runs, long rowsPerRange) {
    long rowsPerSample = Math.max(1, rowsPerRange / SAMPLES_PER_RANGE);
    LongStream.Builder sampled = LongStream.builder();
    long position = 0;
    for (Run run : runs) {
      for (; position < run.samples.rowCount(); position += rowsPerSample) {
        sampled.add(run.samples.keys()[(int) (position / run.samples.stride())]);
      }
      position -= run.samples.rowCount();
    }
    long[] keys = sampled.build().sorted().toArray();
    int step = (int) (rowsPerRange / rowsPerSample);
    long[] highKeys = new long[keys.length / step + 1];
    int count = 0;
    for (int index = step; index < keys.length; index += step) {
      if (keys[index] < Long.MAX_VALUE && (count == 0 || keys[index] > highKeys[count - 1])) {
        highKeys[count++] = keys[index];
      }
    }
    highKeys[count] = Long.MAX_VALUE;
    return Arrays.copyOf(highKeys, count + 1);
  }

  /** Returns all ranges, in units of work for one thread. */
  public List<Span> getSpans() {
    return spans;
  }

  public long getSortedRowCount() {
    return sortedRowCount;
  }

  public Reader openReader() {
    return new Reader();
  }

  /**
   * Returns the rows of {@code selected} and those with a NULL key, in morsels that divide the rows
   * of one key.
   */
  public BatchSource selectWithNullKeys(Collection<Span> selected) {
    UnsortedRows unsorted = requireNonNull(unsortedRows);
    List<BiPredicate<Reader, BatchSink>> morsels = new ArrayList<>();
    if (unsorted.hasNullKeys()) {
      morsels.add((_, sink) -> unsorted.emitNullKeys(sink));
    }
    for (TableScan.Morsel morsel : scan.planMorsels(nullKeyFiles)) {
      morsels.add((reader, sink) -> reader.files.read(morsel, sink));
    }
    for (Span span : selected) {
      morsels.add((reader, sink) -> reader.readUnsorted(span, sink));
      for (Run run : span.bucket.runs) {
        long end = run.samples.findEnd(span.getHighKey());
        for (long start = run.samples.findStart(span.getLowKey());
            start < end;
            start += CachedFile.MAX_SEGMENT_ROWS) {
          RowRange range =
              new RowRange((int) start, (int) Math.min(end, start + CachedFile.MAX_SEGMENT_ROWS));
          morsels.add((reader, sink) -> reader.readSlice(span, run, range, sink));
        }
      }
    }
    return new MorselSource(
        morsels.size(),
        () -> {
          Reader reader = new Reader();
          return (index, sink) -> morsels.get(index).test(reader, sink);
        });
  }

  /** Reads spans on one thread. Its methods return false if the sink needs no more input. */
  public final class Reader {
    private final MorselReader files = scan.openReader();

    private Reader() {}

    public boolean readSpan(Span span, BatchSink sink) {
      for (Run run : span.bucket.runs) {
        int start = run.samples.findStart(span.getLowKey());
        int end = run.samples.findEnd(span.getHighKey());
        if (start < end && !readSlice(span, run, new RowRange(start, end), sink)) {
          return false;
        }
      }
      return readUnsorted(span, sink);
    }

    private boolean readUnsorted(Span span, BatchSink sink) {
      return requireNonNull(unsortedRows)
          .emitRange(span.bucket.number, span.getLowKey(), span.getHighKey(), sink);
    }

    /** The samples bound a slice only roughly, and the scan cuts it only if its keys are cached. */
    private boolean readSlice(Span span, Run run, RowRange range, BatchSink sink) {
      long low = span.getLowKey();
      long high = span.getHighKey();
      return files.readSlice(
          run.version,
          new MorselReader.Slice(range, scan.outputIndexes[keyIndex], low, high),
          batch -> {
            long[] keys = ((LongColumn) batch.getColumn(keyIndex)).values();
            int count = batch.rowCount();
            int end =
                keys[count - 1] <= high ? count : KeySamples.findFirstAbove(keys, 0, count, high);
            int start = keys[0] >= low ? 0 : KeySamples.findFirstAbove(keys, 0, end, low - 1);
            return start == end || sink.accept(BatchSplitter.sliceBatch(batch, start, end));
          });
    }
  }
}
