package io.wharf.exec.write;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.ScanService;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.storage.index.SpanningIndexReader;
import io.wharf.storage.index.SpanningIndexWriter;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Writes one part of a {@link SpanningIndex}, from data files or from other indexes. Each instance
 * is used once.
 */
public final class SpanningIndexBuilder {
  /** A merge sorts about this many entries at a time. */
  private static final int SLICE_ENTRY_COUNT = 1 << 20;

  private final TableDefinition table;
  private final SpanningIndex index;
  private final WriteContext context;
  private long[] entries = {};
  private int entryCount;

  /** Creates a builder for {@code index}, which has no parts yet. */
  public SpanningIndexBuilder(TableDefinition table, SpanningIndex index, WriteContext context) {
    this.table = table;
    this.index = index;
    this.context = context;
  }

  /** Writes the only part of an index of the live rows of {@code files}. */
  public CompletableFuture<SpanningIndex.Part> indexFiles(
      ScanService scanService, List<FileVersion> files) {
    List<Field> fields = index.fieldIds().stream().map(table::getField).toList();
    long rowCount = files.stream().mapToLong(FileVersion::getLiveRowCount).sum();
    return writePart(
        0,
        (writer, reservation) -> {
          reservation.resize(Long.BYTES * rowCount * fields.size());
          entries = new long[Math.toIntExact(rowCount * fields.size())];
          for (FileVersion file : files) {
            int ordinal = findOrdinal(file.file().id());
            scanService.readFile(
                file,
                fields,
                context.task(),
                batch -> {
                  addKeys(fields, batch, ordinal);
                  return true;
                });
          }
          flushEntries(writer, reservation);
        });
  }

  /** Writes a part with the entries that {@code inputs} have for the files of the index. */
  public CompletableFuture<SpanningIndex.Part> mergePart(
      List<SpanningIndex> inputs, int partIndex) {
    long firstHash = index.getFirstHash(partIndex);
    long endHash = index.getFirstHash(partIndex + 1);
    long partEntryCount =
        inputs.stream().mapToLong(SpanningIndex::getEntryCount).sum() >> index.partBits();
    long sliceHashCount =
        (endHash - firstHash)
            >> SpanningIndex.countBits(Math.ceilDiv(partEntryCount, SLICE_ENTRY_COUNT));
    return writePart(
        partIndex,
        (writer, reservation) -> {
          List<int[]> ordinals =
              inputs.stream()
                  .map(
                      input -> Arrays.stream(input.fileIds()).mapToInt(this::findOrdinal).toArray())
                  .toList();
          for (long hash = firstHash; hash < endHash; hash += sliceHashCount) {
            for (int i = 0; i < inputs.size(); i++) {
              copyEntries(inputs.get(i), ordinals.get(i), hash, hash + sliceHashCount);
            }
            flushEntries(writer, reservation);
          }
        });
  }

  private CompletableFuture<SpanningIndex.Part> writePart(
      int partIndex, BiConsumer<SpanningIndexWriter, MemoryReservation> producer) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (MemoryReservation reservation = context.task().getMemoryPool().createReservation()) {
            SpanningIndexWriter writer = new SpanningIndexWriter(index, partIndex);
            producer.accept(writer, reservation);
            List<ByteBuffer> buffers = writer.finish();
            long byteSize = buffers.stream().mapToLong(ByteBuffer::remaining).sum();
            String name = context.createName(table, ObjectNames.Kind.SPAN);
            context.put(name, buffers);
            return new SpanningIndex.Part(name, byteSize, writer.getEntryCount());
          }
        },
        context.executor());
  }

  /** Returns a negative number if the index does not cover the file. */
  private int findOrdinal(long fileId) {
    return Arrays.binarySearch(index.fileIds(), fileId);
  }

  private void addKeys(List<Field> fields, Batch batch, int ordinal) {
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      ColumnVector column = batch.getColumn(i);
      for (int row = 0; row < batch.rowCount(); row++) {
        if (!column.isNull(row)) {
          addEntry(
              SpanningIndex.hashKey(field.id(), Hashing.reduceValue(field.type(), column, row)),
              ordinal);
        }
      }
    }
    MorselScheduler.yieldIfPreempted();
  }

  private void copyEntries(SpanningIndex input, int[] ordinals, long firstHash, long endHash) {
    int _ =
        context.callStore(
            () -> {
              new SpanningIndexReader(context.store(), input)
                  .readEntries(
                      firstHash,
                      endHash,
                      (hash, ordinal) -> {
                        if (ordinals[ordinal] >= 0) {
                          addEntry(hash, ordinals[ordinal]);
                        }
                      });
              return entryCount;
            });
  }

  private void addEntry(long hash, int ordinal) {
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(Batch.MAX_ROWS, entryCount + entryCount / 2));
    }
    entries[entryCount++] = index.createEntry(hash, ordinal);
  }

  /** Sorting cannot yield, so it gives up its CPU slot like a blocking call. */
  private void flushEntries(SpanningIndexWriter writer, MemoryReservation reservation) {
    long writerBytes =
        MorselScheduler.callBlocking(
            () -> {
              Arrays.sort(entries, 0, entryCount);
              writer.append(entries, entryCount);
              return writer.getRetainedBytes();
            });
    entryCount = 0;
    reservation.resize((long) Long.BYTES * entries.length + writerBytes);
  }
}
