package io.wharf.exec.write;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.ScanService;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.table.PositionMap;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compacts data files and folds deletion vectors. A rewrite yields its CPU slot after every batch.
 *
 * <p>Invariant: the outputs of a rewrite hold exactly the live rows of its inputs, with their row
 * ids and sequences, at the positions that the stored {@link PositionMap} gives.
 */
public final class FileRewriter {
  private final ScanService scanService;
  private final @Nullable Bucketing placement;
  final TableDefinition table;
  final WriteContext context;
  final List<Field> fields;

  /** {@code placement} is null unless an output's bucket is its shard. */
  public FileRewriter(
      ScanService scanService,
      TableDefinition table,
      @Nullable Bucketing placement,
      WriteContext context) {
    this.placement = placement;
    this.scanService = scanService;
    this.table = table;
    this.context = context;
    this.fields =
        Stream.concat(
                table.fields().stream(),
                Stream.of(Field.ROW_ID.withUniqueName(table.fields()), Field.LAST_UPDATED_SEQUENCE))
            .toList();
  }

  /**
   * Rewrites the live rows of {@code inputs}, which are committed files of one partition.
   *
   * @param sorting whether to order rows by the table's {@code sorted_by}, instead of keeping their
   *     order. Sorting holds all rows in memory, and fails with 53200 if they do not fit. Otherwise
   *     the output streams through a spill file.
   */
  public CompletableFuture<RewriteResult> rewrite(List<FileVersion> inputs, boolean sorting) {
    return CompletableFuture.supplyAsync(
        () -> rewriteFiles(inputs, sorting && !table.sortFieldIds().isEmpty()), context.executor());
  }

  /**
   * Writes one Puffin object with the whole deletion vector of each file, and returns them by file
   * id.
   */
  public Map<Long, DeletionVectorReference> compactDeletionVectors(List<FileVersion> files) {
    List<DeletionVectorReference> references =
        context.putVectors(
            table,
            files.stream()
                .map(
                    version ->
                        new PuffinFiles.Entry(
                            version.file().objectName(),
                            scanService.readDeletedPositions(version.deleted())))
                .toList());
    Map<Long, DeletionVectorReference> referencesByFileId = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      referencesByFileId.put(files.get(i).file().id(), references.get(i));
    }
    return referencesByFileId;
  }

  private RewriteResult rewriteFiles(List<FileVersion> inputs, boolean sorting) {
    MemoryPool pool = context.task().getMemoryPool();
    try (DataFileEncoder encoder =
            new DataFileEncoder(
                table,
                fields,
                getPartitionKey(inputs),
                sorting ? table.sortFieldIds() : getKeptOrder(inputs),
                computeRowsPerFile(inputs),
                _ -> false,
                context);
        MemoryReservation reservation = pool.createReservation();
        MemoryReservation indexReservation = pool.createReservation()) {
      int[] sourceRanks = null;
      if (sorting) {
        sourceRanks = copySorted(inputs, encoder, reservation);
      } else {
        readRows(
            inputs,
            batch -> {
              encoder.append(batch);
              encoder.limitMemory(reservation, indexReservation);
            });
      }
      return storeResult(inputs, encoder.finish(), sourceRanks);
    }
  }

  /** Returns an encoder of rows that are in the table's order. */
  DataFileEncoder createEncoder(DataFile.PartitionKey partition, int rowsPerFile) {
    return new DataFileEncoder(
        table, fields, partition, table.sortFieldIds(), rowsPerFile, _ -> false, context);
  }

  /** Gives {@code written} their final ids, and stores the position map. */
  RewriteResult storeResult(
      List<FileVersion> inputs, List<DataFile> written, int @Nullable [] sourceRanks) {
    List<DataFile> outputs = written.stream().map(this::placeFile).toList();
    return new RewriteResult(outputs, storePositionMap(inputs, outputs, sourceRanks));
  }

  private DataFile placeFile(DataFile file) {
    int bucket = placement == null ? Bucketing.NO_BUCKET : file.findBucket(placement);
    return bucket == Bucketing.NO_BUCKET
        ? file
        : file.withId(DataFile.replaceShard(file.id(), bucket));
  }

  /** Returns the input rank of each output row, or null if the order did not change. */
  private int @Nullable [] copySorted(
      List<FileVersion> inputs, DataFileEncoder encoder, MemoryReservation reservation) {
    RowBuffer.Layout layout = new RowBuffer.Layout(table, fields);
    RowBuffer.Producer producer = new RowBuffer.Producer(layout, 0);
    RowBuffer buffer = new RowBuffer(layout);
    readRows(
        inputs,
        batch -> {
          buffer.appendChunk(producer.encode(batch), producer);
          reservation.resize(RowBuffer.WRITE_MEMORY_FACTOR * buffer.getRetainedBytes());
          MorselScheduler.yieldIfPreempted();
        });
    return buffer.writeSorted(encoder, 1);
  }

  private void readRows(List<FileVersion> inputs, Consumer<Batch> consumer) {
    for (FileVersion input : inputs) {
      boolean _ =
          readRows(
              input,
              batch -> {
                consumer.accept(batch);
                return true;
              });
    }
  }

  /** Passes the live rows to {@code sink} in order, and returns false if it needs no more input. */
  boolean readRows(FileVersion input, BatchSink sink) {
    AtomicInteger rowCount = new AtomicInteger();
    AtomicBoolean needsInput = new AtomicBoolean(true);
    ColumnGroupReader.readFile(
        scanService,
        input,
        fields,
        context.task(),
        batch -> {
          rowCount.addAndGet(batch.rowCount());
          needsInput.set(sink.accept(batch));
          return needsInput.get();
        });
    if (needsInput.get() && rowCount.get() != input.getLiveRowCount()) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "data file \"%s\" has %d live rows, but its table lists %d",
          input.file().objectName(),
          rowCount.get(),
          input.getLiveRowCount());
    }
    return needsInput.get();
  }

  /** Building the map verifies that the outputs have as many rows as the inputs. */
  private String storePositionMap(
      List<FileVersion> inputs, List<DataFile> outputs, int @Nullable [] sourceRanks) {
    List<PositionMap.Input> mapInputs =
        inputs.stream()
            .map(
                input ->
                    new PositionMap.Input(
                        input.file().id(),
                        input.file().rowCount(),
                        scanService.readDeletedPositions(input.deleted())))
            .toList();
    List<PositionMap.Output> mapOutputs =
        outputs.stream()
            .map(output -> new PositionMap.Output(output.id(), output.rowCount()))
            .toList();
    PositionMap map =
        sourceRanks == null
            ? PositionMap.ofOrder(mapInputs, mapOutputs)
            : PositionMap.ofPermutation(mapInputs, mapOutputs, sourceRanks);
    String name = context.createName(table, ObjectNames.Kind.MAP);
    context.put(name, List.of(ByteBuffer.wrap(map.serialize())));
    return name;
  }

  private static @Nullable List<Integer> getKeptOrder(List<FileVersion> inputs) {
    return inputs.size() == 1 ? inputs.getFirst().file().sortFieldIds() : List.of();
  }

  private static DataFile.PartitionKey getPartitionKey(List<FileVersion> inputs) {
    DataFile.PartitionKey key = inputs.getFirst().file().getPartitionKey();
    for (FileVersion input : inputs) {
      if (input.firstRowId() == FileVersion.UNASSIGNED
          || !input.file().getPartitionKey().equals(key)) {
        throw new IllegalArgumentException(
            "input %s is not a committed file of partition %s"
                .formatted(input.file().objectName(), key));
      }
    }
    return key;
  }

  /** Divides the rows evenly, so that no output is small enough to be compacted again. */
  private int computeRowsPerFile(List<FileVersion> inputs) {
    long rowCount = Math.max(1, inputs.stream().mapToLong(FileVersion::getLiveRowCount).sum());
    return (int)
        Math.ceilDiv(
            rowCount,
            Math.ceilDiv(rowCount, (long) table.getProperty(TableProperty.TARGET_FILE_ROWS)));
  }
}
