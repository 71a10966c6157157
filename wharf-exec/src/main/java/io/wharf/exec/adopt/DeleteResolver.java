package io.wharf.exec.adopt;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.memory.MemoryReservation;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DecimalWidths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Converts Iceberg's deletes to positions. It reads each delete file once, and reserves memory for
 * its content until {@link #close}. Thread-safe.
 */
final class DeleteResolver implements AutoCloseable {
  /** The heap size of a hash table's entry, and of each value and list beside a string's bytes. */
  private static final int SET_ENTRY_BYTES = 48;

  private static final int VALUE_BYTES = 32;

  private static final int FILE_PATH_FIELD_ID = 2147483546;
  private static final int POSITION_FIELD_ID = 2147483545;

  /** An equality delete file whose keys are in the key index under {@code fileIndex}. */
  private record DeletedKeys(List<Type> types, int fileIndex) {}

  /** The equality delete files that contain one key; {@code next} is null after the last. */
  private record KeyFiles(int fileIndex, @Nullable KeyFiles next) {}

  private final ExternalFiles externalFiles;
  private final TaskContext task;
  private final Queue<MemoryReservation> reservations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger nextFileIndex = new AtomicInteger();

  /** By the key's field ids. All data files share an index, in which NULL equals NULL. */
  private final Map<List<Integer>, Map<List<Value>, KeyFiles>> keyIndexes =
      new ConcurrentHashMap<>();

  private final LoadingCache<SourceFile.PositionDeletes, Map<Value, RoaringBitmap>>
      positionsByPath = Caffeine.newBuilder().build(this::readPositions);
  private final LoadingCache<SourceFile.EqualityDeletes, DeletedKeys> deletedKeys =
      Caffeine.newBuilder().build(this::readKeys);

  DeleteResolver(ExternalFiles externalFiles, TaskContext task) {
    this.externalFiles = externalFiles;
    this.task = task;
  }

  @Override
  public void close() {
    reservations.forEach(MemoryReservation::close);
  }

  private MemoryReservation createReservation() {
    MemoryReservation memory = task.getMemoryPool().createReservation();
    reservations.add(memory);
    return memory;
  }

  private static void reserveBytes(MemoryReservation memory, long byteCount) {
    if (!memory.tryResize(byteCount)) {
      throw new WharfException(
          SqlState.OUT_OF_MEMORY,
          "its equality deletes do not fit in the statement's memory: compact the source table first, or give the workers more memory");
    }
  }

  RoaringBitmap findDeletedPositions(
      SourceFile.IcebergEntry entry,
      RangeReader input,
      ParquetFooter footer,
      List<Integer> fieldIds,
      Map<Integer, Value> constants)
      throws IOException {
    RoaringBitmap positions = new RoaringBitmap();
    Map<List<Integer>, List<DeletedKeys>> keysByFieldIds = new HashMap<>();
    for (SourceFile.Deletes deletes : entry.deletes()) {
      switch (deletes) {
        case SourceFile.VectorDeletes vector -> positions.or(readVector(vector));
        case SourceFile.PositionDeletes file ->
            positions.or(
                positionsByPath
                    .get(file)
                    .getOrDefault(Value.of(entry.path()), new RoaringBitmap()));
        case SourceFile.EqualityDeletes file ->
            keysByFieldIds
                .computeIfAbsent(file.fieldIds(), _ -> new ArrayList<>())
                .add(deletedKeys.get(file));
      }
    }
    keysByFieldIds.forEach(
        (keyFieldIds, files) -> {
          for (int fieldId : keyFieldIds) {
            if (entry.defaultedFieldIds().contains(fieldId)
                && !fieldIds.contains(fieldId)
                && !constants.containsKey(fieldId)) {
              throw WharfException.format(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "it lacks field %d of an equality delete, whose value is an initial-default or the partition value of a dropped column: compact the source table first",
                  fieldId);
            }
          }
          List<KeyColumn> columns = new ArrayList<>();
          for (int fieldId : keyFieldIds) {
            int columnIndex = fieldIds.indexOf(fieldId);
            columns.add(
                new KeyColumn(
                    columnIndex < 0 ? null : footer.getColumns().get(columnIndex),
                    widenDecimal(
                        files.getFirst().types().get(columns.size()),
                        constants.getOrDefault(fieldId, Value.NULL))));
          }
          files.forEach(file -> requireComparable(columns, file.types()));
          BitSet fileIndexes = new BitSet();
          files.forEach(file -> fileIndexes.set(file.fileIndex()));
          Map<List<Value>, KeyFiles> keyIndex = getKeyIndex(keyFieldIds);
          readRows(
              input,
              footer,
              columns,
              (key, position) -> {
                for (KeyFiles file = keyIndex.get(key); file != null; file = file.next()) {
                  if (fileIndexes.get(file.fileIndex())) {
                    positions.add(position);
                    return;
                  }
                }
              });
        });
    positions.remove(footer.getRowCount(), 1L << Integer.SIZE);
    return positions;
  }

  private Map<List<Value>, KeyFiles> getKeyIndex(List<Integer> keyFieldIds) {
    return keyIndexes.computeIfAbsent(keyFieldIds, _ -> new ConcurrentHashMap<>());
  }

  /** Keys have decimals of 128 bits, because a column may have been widened between two files. */
  private static Value widenDecimal(Type type, Value value) {
    return type.kind() == TypeKind.DECIMAL
        ? DecimalWidths.convertValue(value, PhysicalType.INT128)
        : value;
  }

  /** A column of a file, or {@code constant} if {@code column} is null. */
  private record KeyColumn(@Nullable ParquetColumn column, Value constant) {}

  private static void requireComparable(List<KeyColumn> columns, List<Type> types) {
    for (int i = 0; i < columns.size(); i++) {
      ParquetColumn column = columns.get(i).column();
      if (column != null && getKeyType(column.getType()) != getKeyType(types.get(i))) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column \"%s\" is stored as %s, but as %s in an equality delete file",
            column.getName(),
            column.getType(),
            types.get(i));
      }
    }
  }

  private static PhysicalType getKeyType(Type type) {
    return type.kind() == TypeKind.DECIMAL ? PhysicalType.INT128 : type.getPhysicalType();
  }

  private RoaringBitmap readVector(SourceFile.VectorDeletes vector) throws IOException {
    byte[] blob = new byte[vector.length()];
    externalFiles.readRange(vector.file().location(), vector.offset(), blob.length, blob);
    return PuffinFiles.decode(
        blob,
        new DeletionVectorReference(
            vector.file().location(), vector.offset(), vector.length(), vector.cardinality()));
  }

  private Map<Value, RoaringBitmap> readPositions(SourceFile.PositionDeletes deletes) {
    RangeReader input = externalFiles.open(deletes.file());
    ParquetFooter footer = ParquetFooter.read(input);
    Map<Value, RoaringBitmap> positions = new HashMap<>();
    readRows(
        input,
        footer,
        requireColumns(input, footer, List.of(FILE_PATH_FIELD_ID, POSITION_FIELD_ID)),
        (row, _) -> {
          if (row.getLast() instanceof Value.LongValue(long position)
              && position >= 0
              && position <= Integer.MAX_VALUE) {
            positions.computeIfAbsent(row.getFirst(), _ -> new RoaringBitmap()).add((int) position);
          }
        });
    return positions;
  }

  private DeletedKeys readKeys(SourceFile.EqualityDeletes deletes) {
    RangeReader input = externalFiles.open(deletes.file());
    ParquetFooter footer = ParquetFooter.read(input);
    List<KeyColumn> columns = requireColumns(input, footer, deletes.fieldIds());
    Map<List<Value>, KeyFiles> keyIndex = getKeyIndex(deletes.fieldIds());
    KeyFiles file = new KeyFiles(nextFileIndex.getAndIncrement(), null);
    MemoryReservation memory = createReservation();
    reserveBytes(
        memory, footer.getRowCount() * (SET_ENTRY_BYTES + VALUE_BYTES * (columns.size() + 1L)));
    readRows(
        input,
        footer,
        columns,
        (key, _) -> {
          for (Value value : key) {
            if (value instanceof Value.BytesValue(byte[] bytes)) {
              reserveBytes(memory, memory.getBytes() + bytes.length);
            }
          }
          keyIndex.merge(
              key,
              file,
              (others, _) ->
                  others.fileIndex() == file.fileIndex()
                      ? others
                      : new KeyFiles(file.fileIndex(), others));
        });
    return new DeletedKeys(
        columns.stream().map(key -> requireNonNull(key.column()).getType()).toList(),
        file.fileIndex());
  }

  private static List<KeyColumn> requireColumns(
      RangeReader input, ParquetFooter footer, List<Integer> fieldIds) {
    List<KeyColumn> columns = new ArrayList<>();
    for (int fieldId : fieldIds) {
      ParquetColumn column = footer.findColumn(fieldId);
      if (column == null) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "delete file \"%s\" has no top-level column with field id %d",
            input.getName(),
            fieldId);
      }
      columns.add(new KeyColumn(column, Value.NULL));
    }
    return columns;
  }

  /** Passes the values of {@code columns} in each row, with its position. */
  private void readRows(
      RangeReader input,
      ParquetFooter footer,
      List<KeyColumn> columns,
      ObjIntConsumer<List<Value>> consumer) {
    List<ColumnReader> readers = columns.stream().map(_ -> new ColumnReader()).toList();
    @Nullable ColumnVector[] vectors = new ColumnVector[columns.size()];
    for (RowGroup group : footer.getRowGroups()) {
      for (int start = 0; start < group.getRowCount(); start += Batch.MAX_ROWS) {
        task.checkCanceled();
        int rowCount = Math.min(Batch.MAX_ROWS, group.getRowCount() - start);
        for (int i = 0; i < vectors.length; i++) {
          ParquetColumn column = columns.get(i).column();
          if (column != null) {
            if (start == 0) {
              readers.get(i).open(input, group.getChunk(column));
            }
            vectors[i] = readers.get(i).readRange(start, rowCount);
          }
        }
        for (int row = 0; row < rowCount; row++) {
          Value[] values = new Value[vectors.length];
          for (int i = 0; i < values.length; i++) {
            ColumnVector vector = vectors[i];
            ParquetColumn column = columns.get(i).column();
            values[i] =
                column == null
                    ? columns.get(i).constant()
                    : widenDecimal(column.getType(), requireNonNull(vector).getValue(row));
          }
          consumer.accept(List.of(values), Math.toIntExact(group.getFirstRow() + start + row));
        }
      }
    }
  }
}
