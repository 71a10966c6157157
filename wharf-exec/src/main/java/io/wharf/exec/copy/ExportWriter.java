package io.wharf.exec.copy;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.write.PartitionSplitter;
import io.wharf.memory.MemoryReservation;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.ExportDirectory;
import io.wharf.storage.ExportDirectory.StagedFile;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.HiveLayout;
import io.wharf.text.TextCodec;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one attempt's rows of COPY TO a directory. A thread borrows an idle file of a partition,
 * or opens another, so a partition has only as many files as threads wrote to it at once. Files are
 * built in memory, and staged when they are large or memory is short. Thread-safe.
 */
public final class ExportWriter implements AutoCloseable {
  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final long MAX_IDLE_BYTES = 256L << 20;
  private static final int FILE_OVERHEAD_BYTES = 16 << 10;

  /** The objects of a Parquet column's encoder, without the buffers that its writer reserves. */
  private static final int COLUMN_OVERHEAD_BYTES = 2 << 10;

  private static final int MAX_FILE_COUNT = 100_000;
  private static final int MAX_PARALLEL_WRITE_COUNT = 8;

  private final Fragment.ToExport export;
  private final List<Variable> inputs;
  private final TaskContext context;
  private final CopyOptions options;
  private final ExportDirectory directory;
  private final List<ResultColumn> columns = new ArrayList<>();
  private final int[] columnIndexes;
  private final long fileOverheadBytes;
  private final Queue<StagedFile> stagedFiles = new ConcurrentLinkedQueue<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final Set<OpenFile> openFiles = ConcurrentHashMap.newKeySet();

  @GuardedBy("this")
  private final Map<List<Value>, Deque<OpenFile>> idleFiles = new HashMap<>();

  @GuardedBy("this")
  private long idleBytes;

  /** Parquet files omit the partition's columns, which readers take from the directory names. */
  public ExportWriter(
      Fragment.ToExport export,
      List<Variable> inputs,
      ExternalFiles externalFiles,
      TaskContext context) {
    this.export = export;
    this.inputs = inputs;
    this.context = context;
    options = CopyOptions.parse(export.options());
    directory =
        new ExportDirectory(
            externalFiles, export.location(), export.grantedPrefix(), export.exportId());
    columnIndexes = IntStream.range(0, inputs.size()).filter(this::isStored).toArray();
    long leafCount = 0;
    for (int index = 0; index < inputs.size(); index++) {
      columns.add(new ResultColumn(export.columnNames().get(index), inputs.get(index).type()));
      leafCount += 1 + inputs.get(index).type().countDescendants();
    }
    fileOverheadBytes =
        FILE_OVERHEAD_BYTES
            + (options.format() == CopyOptions.Format.PARQUET
                ? COLUMN_OVERHEAD_BYTES * leafCount
                : 0);
  }

  private boolean isStored(int columnIndex) {
    return options.format() != CopyOptions.Format.PARQUET
        || !export.partitionKeys().contains(inputs.get(columnIndex));
  }

  public BatchSink createSink() {
    PartitionSplitter splitter = new PartitionSplitter(export.partitionKeys(), inputs);
    return new BatchSink() {
      @Override
      public boolean accept(Batch batch) {
        Batch exported = batch.selectColumns(columnIndexes);
        if (batch.rowCount() > 0) {
          splitter.split(
              batch,
              (partition, rows, offset, count) ->
                  writeRows(
                      partition,
                      count == batch.rowCount()
                          ? exported
                          : Batches.gather(exported, rows, offset, count)));
        }
        return true;
      }

      @Override
      public void finish() {}
    };
  }

  /**
   * Stages the remaining files, and returns all. The first task of an empty export stages one, for
   * its columns.
   */
  public List<StagedFile> finish() {
    if (fileCount.get() == 0 && export.partitionKeys().isEmpty() && context.getTaskIndex() == 0) {
      openFiles.add(new OpenFile(List.of()));
    }
    List<StagedFile> files = new ArrayList<>(stagedFiles);
    files.addAll(stageConcurrently(List.copyOf(openFiles), OpenFile::stage));
    return files;
  }

  /**
   * After a failure, starts no other file, but awaits those that have started. An interrupt would
   * leave their uploads and marker objects in a finished export.
   */
  static <T, R> List<R> stageConcurrently(List<T> files, Function<T, R> stager) {
    AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
    List<R> results =
        files.stream()
            .filter(_ -> firstFailure.get() == null)
            .gather(
                Gatherers.mapConcurrent(
                    MAX_PARALLEL_WRITE_COUNT,
                    file -> {
                      try {
                        return Optional.of(stager.apply(file));
                      } catch (RuntimeException e) {
                        firstFailure.compareAndSet(null, e);
                        return Optional.<R>empty();
                      }
                    }))
            .flatMap(Optional::stream)
            .toList();
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
    return results;
  }

  @Override
  public void close() {
    openFiles.forEach(OpenFile::releaseMemory);
  }

  private void writeRows(List<Value> partition, Batch rows) {
    // One batch can open a file for each of its rows.
    context.checkCanceled();
    OpenFile file = borrowFile(partition);
    boolean _ = file.writer.accept(rows);
    // A buffer doubles as it grows, and is copied once more when it is staged.
    boolean hasMemory = file.bufferMemory.tryResize(3L * file.content.size() + fileOverheadBytes);
    OpenFile full = !hasMemory || file.content.size() >= MAX_FILE_BYTES ? file : returnFile(file);
    if (full != null) {
      stagedFiles.add(MorselScheduler.callBlocking(full::stage));
    }
  }

  private synchronized OpenFile borrowFile(List<Value> partition) {
    OpenFile file = idleFiles.computeIfAbsent(partition, _ -> new ArrayDeque<>()).pollLast();
    if (file != null) {
      idleBytes -= file.getReservedBytes();
      return file;
    }
    if (fileCount.incrementAndGet() > MAX_FILE_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one task would export more than %d files: use PARTITION_BY columns with fewer values",
          MAX_FILE_COUNT);
    }
    file = new OpenFile(partition);
    openFiles.add(file);
    return file;
  }

  /** Returns the largest idle file if the idle ones exceed their limit, and else null. */
  private synchronized @Nullable OpenFile returnFile(OpenFile file) {
    requireNonNull(idleFiles.get(file.partition)).addLast(file);
    idleBytes += file.getReservedBytes();
    if (idleBytes <= MAX_IDLE_BYTES) {
      return null;
    }
    OpenFile largest =
        idleFiles.values().stream()
            .flatMap(Deque::stream)
            .max(Comparator.comparingLong(OpenFile::getReservedBytes))
            .orElseThrow();
    requireNonNull(idleFiles.get(largest.partition)).remove(largest);
    idleBytes -= largest.getReservedBytes();
    return largest;
  }

  /** A file that is being built. One thread uses it at a time. */
  private final class OpenFile {
    final List<Value> partition;
    final ByteArrayOutputStream content = new ByteArrayOutputStream();
    final MemoryReservation bufferMemory = context.getMemoryPool().createReservation();
    final MemoryReservation writerMemory = context.getMemoryPool().createReservation();
    final BatchSink writer;

    OpenFile(List<Value> partition) {
      this.partition = partition;
      writer =
          CopyWriter.open(
              content,
              columns,
              ExportWriter.this::isStored,
              options,
              context.getEvaluationContext().timeZone(),
              export.warehouseId(),
              writerMemory);
    }

    long getReservedBytes() {
      return bufferMemory.getBytes() + writerMemory.getBytes();
    }

    StagedFile stage() {
      context.checkCanceled();
      writer.finish();
      String suffix =
          switch (options.format()) {
            case PARQUET -> ".parquet";
            case CSV -> ".csv";
            case TEXT -> ".txt";
          };
      try {
        StagedFile staged =
            new StagedFile(
                directory.stageFile(content.toByteArray(), suffix), formatSubdirectory());
        releaseMemory();
        openFiles.remove(this);
        return staged;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void releaseMemory() {
      bufferMemory.close();
      writerMemory.close();
    }

    private String formatSubdirectory() {
      TextCodec codec = new TextCodec(context.getEvaluationContext().timeZone());
      StringBuilder path = new StringBuilder();
      for (int index = 0; index < partition.size(); index++) {
        Variable key = export.partitionKeys().get(index);
        Value value = partition.get(index);
        path.append(
                HiveLayout.formatAssignment(
                    export.columnNames().get(inputs.indexOf(key)),
                    value.isNull() ? null : codec.format(key.type(), value)))
            .append('/');
      }
      return path.toString();
    }
  }
}
