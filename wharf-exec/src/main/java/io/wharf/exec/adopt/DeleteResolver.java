package io.wharf.exec.adopt;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Converts Iceberg's deletes to positions. It reads each delete file once. Thread-safe. */
final class DeleteResolver {
  private static final int FILE_PATH_FIELD_ID = 2147483546;
  private static final int POSITION_FIELD_ID = 2147483545;

  /** The rows of an equality delete file, in which NULL equals NULL. */
  private record DeletedKeys(List<Type> types, Set<List<Value>> keys) {}

  private final ExternalFiles externalFiles;
  private final LoadingCache<SourceFile.PositionDeletes, Map<Value, RoaringBitmap>>
      positionsByPath = Caffeine.newBuilder().build(this::readPositions);
  private final LoadingCache<SourceFile.EqualityDeletes, DeletedKeys> deletedKeys =
      Caffeine.newBuilder().build(this::readKeys);

  DeleteResolver(ExternalFiles externalFiles) {
    this.externalFiles = externalFiles;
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
                  "it lacks field %d of an equality delete, and an initial-default is not supported",
                  fieldId);
            }
          }
          List<KeyColumn> columns =
              keyFieldIds.stream()
                  .map(
                      fieldId ->
                          new KeyColumn(
                              fieldIds.contains(fieldId)
                                  ? footer.getColumns().get(fieldIds.indexOf(fieldId))
                                  : null,
                              constants.getOrDefault(fieldId, Value.NULL)))
                  .toList();
          files.forEach(file -> requireComparable(columns, file.types()));
          Set<List<Value>> keys =
              files.size() == 1
                  ? files.getFirst().keys()
                  : files.stream()
                      .flatMap(file -> file.keys().stream())
                      .collect(Collectors.toSet());
          readRows(
              input,
              footer,
              columns,
              (key, position) -> {
                if (keys.contains(key)) {
                  positions.add(position);
                }
              });
        });
    positions.remove(footer.getRowCount(), 1L << Integer.SIZE);
    return positions;
  }

  /** A column of a file, or {@code constant} if {@code column} is null. */
  private record KeyColumn(@Nullable ParquetColumn column, Value constant) {}

  private static void requireComparable(List<KeyColumn> columns, List<Type> types) {
    for (int i = 0; i < columns.size(); i++) {
      ParquetColumn column = columns.get(i).column();
      if (column != null && column.getType().getPhysicalType() != types.get(i).getPhysicalType()) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column \"%s\" is stored as %s, but as %s in an equality delete file",
            column.getName(),
            column.getType(),
            types.get(i));
      }
    }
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
    Set<List<Value>> keys = new HashSet<>();
    readRows(input, footer, columns, (key, _) -> keys.add(key));
    return new DeletedKeys(
        columns.stream().map(key -> requireNonNull(key.column()).getType()).toList(), keys);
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
  private static void readRows(
      RangeReader input,
      ParquetFooter footer,
      List<KeyColumn> columns,
      ObjIntConsumer<List<Value>> consumer) {
    List<ColumnReader> readers = columns.stream().map(_ -> new ColumnReader()).toList();
    @Nullable ColumnVector[] vectors = new ColumnVector[columns.size()];
    for (RowGroup group : footer.getRowGroups()) {
      for (int start = 0; start < group.getRowCount(); start += Batch.MAX_ROWS) {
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
            values[i] = vector == null ? columns.get(i).constant() : vector.getValue(row);
          }
          consumer.accept(List.of(values), Math.toIntExact(group.getFirstRow() + start + row));
        }
      }
    }
  }
}
