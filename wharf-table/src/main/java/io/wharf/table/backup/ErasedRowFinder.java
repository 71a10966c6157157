package io.wharf.table.backup;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.schema.KeyedHash;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of erased keys in data files. Only tombstones exist, so it hashes every key. */
final class ErasedRowFinder {
  private static final int ROWS_PER_READ = 8192;
  private static final int MAX_CACHED_KEY_COUNT = 1 << 16;

  private final Field keyField;
  private final List<RestoredSet> sets;

  /** By row id, the last key of each row that a statement has given an erased key. */
  private final Map<Long, Value> lastKeysByRowId = new HashMap<>();

  ErasedRowFinder(TableDefinition table, List<RestoredSet> sets) {
    this(requireNonNull(TableKeys.findEraseKey(table)), sets);
  }

  ErasedRowFinder(Field keyField, List<RestoredSet> sets) {
    this.keyField = keyField;
    this.sets = sets;
  }

  static Set<Value> readHashes(ObjectStore store, DataFile tombstoneFile) {
    Set<Value> hashes = new HashSet<>();
    readColumn(store, tombstoneFile, TableKeys.KEY_HASH, (hash, _) -> hashes.add(hash));
    return hashes;
  }

  /** Reads a file of tombstones that no log entry describes. */
  static Set<Value> readHashes(ObjectStore store, ObjectStore.ObjectInfo object) {
    RangeReader input = RangeReader.of(store, object.name(), object.size());
    ParquetFooter footer = ParquetFooter.read(input);
    Set<Value> hashes = new HashSet<>();
    readColumn(
        input,
        footer,
        requireNonNull(Adoption.findColumn(null, footer, TableKeys.KEY_HASH.id())),
        (hash, _) -> hashes.add(hash));
    return hashes;
  }

  /** Records the keys that {@code file} gives existing rows. Call it in commit order. */
  void addReassignments(ObjectStore store, DataFile file) {
    long[] rowIds = readRowIds(store, file, FileVersion.UNASSIGNED);
    Predicate<Value> isErased = createKeyPredicate();
    readColumn(
        store,
        file,
        keyField,
        (key, position) -> {
          long rowId = rowIds[position];
          if (rowId != FileVersion.UNASSIGNED
              && (lastKeysByRowId.containsKey(rowId) || isErased.test(key))) {
            lastKeysByRowId.put(rowId, key);
          }
        });
  }

  /** A row keeps its versions with its last key only while it is live in {@code present}. */
  void clearKeysOfDeletedRows(ObjectStore store, TableState present) {
    Predicate<Value> isErased = createKeyPredicate();
    Set<Long> missingRowIds = ConcurrentHashMap.newKeySet();
    lastKeysByRowId.forEach(
        (rowId, key) -> {
          if (!key.isNull() && !isErased.test(key)) {
            missingRowIds.add(rowId);
          }
        });
    StoreContent.createEnvironment(store)
        .runInParallel(
            present.getFiles(),
            version -> {
              if (missingRowIds.isEmpty()) {
                return;
              }
              long[] rowIds = readRowIds(store, version.file(), version.firstRowId());
              RoaringBitmap deleted = PuffinFiles.read(store, version.deleted());
              for (int position = 0; position < rowIds.length; position++) {
                if (!deleted.contains(position)) {
                  missingRowIds.remove(rowIds[position]);
                }
              }
            });
    missingRowIds.forEach(rowId -> lastKeysByRowId.put(rowId, Value.NULL));
  }

  /** Returns, by file id, the live rows that time travel to {@code table} would omit. */
  Map<Long, DeletionVector> findRows(ObjectStore store, TableState table) {
    Map<Long, DeletionVector> positionDeletes = new ConcurrentHashMap<>();
    StoreContent.createEnvironment(store)
        .runInParallel(
            table.getFiles(),
            version -> {
              RoaringBitmap positions = findPositions(store, version);
              positions.andNot(PuffinFiles.read(store, version.deleted()));
              if (!positions.isEmpty()) {
                positionDeletes.put(version.file().id(), DeletionVector.of(positions));
              }
            });
    return positionDeletes;
  }

  /**
   * Passes the non-null values that live rows of {@code table} have in {@code column} to visitors.
   *
   * @param omittedRows finds the rows to skip, if any
   * @param visitorFactory creates the visitor of one thread
   */
  static void visitValues(
      ObjectStore store,
      TableState table,
      Field column,
      @Nullable ErasedRowFinder omittedRows,
      Supplier<Consumer<Value>> visitorFactory) {
    StoreContent.createEnvironment(store)
        .runInParallel(
            table.getFiles(),
            version -> {
              RoaringBitmap skipped =
                  omittedRows == null
                      ? new RoaringBitmap()
                      : omittedRows.findPositions(store, version);
              skipped.or(PuffinFiles.read(store, version.deleted()));
              Consumer<Value> visitor = visitorFactory.get();
              readColumn(
                  store,
                  version.file(),
                  column,
                  (value, position) -> {
                    if (!value.isNull() && !skipped.contains(position)) {
                      visitor.accept(value);
                    }
                  });
            });
  }

  private RoaringBitmap findPositions(ObjectStore store, FileVersion version) {
    long[] rowIds =
        lastKeysByRowId.isEmpty() ? null : readRowIds(store, version.file(), version.firstRowId());
    Predicate<Value> isErased = createKeyPredicate();
    RoaringBitmap positions = new RoaringBitmap();
    readColumn(
        store,
        version.file(),
        keyField,
        (key, position) -> {
          Value lastKey = rowIds == null ? null : lastKeysByRowId.get(rowIds[position]);
          if (isErased.test(key) || (lastKey != null && (key.isNull() || !key.equals(lastKey)))) {
            positions.add(position);
          }
        });
    return positions;
  }

  /** The result is not thread-safe. */
  Predicate<Value> createKeyPredicate() {
    Predicate<Value> isErased =
        sets.stream()
            .<Predicate<Value>>map(
                set -> {
                  KeyedHash hasher = new KeyedHash(set.getSecret());
                  return key -> set.getHashes().contains(hasher.hashKey(key));
                })
            .reduce(_ -> false, Predicate::or);
    Map<Value, Boolean> isErasedByKey = new HashMap<>();
    return key -> {
      if (isErasedByKey.size() == MAX_CACHED_KEY_COUNT) {
        isErasedByKey.clear();
      }
      return !key.isNull() && isErasedByKey.computeIfAbsent(key, isErased::test);
    };
  }

  /** A row that stores no id gets {@link FileVersion#UNASSIGNED} if that is {@code firstRowId}. */
  private static long[] readRowIds(ObjectStore store, DataFile file, long firstRowId) {
    long[] rowIds = new long[file.rowCount()];
    Arrays.setAll(
        rowIds,
        position -> firstRowId == FileVersion.UNASSIGNED ? firstRowId : firstRowId + position);
    if (file.adoption() != null) {
      // Its stored row ids are ignored, and its original may be unreadable.
      return rowIds;
    }
    readColumn(
        store,
        file,
        Field.ROW_ID,
        (value, position) -> {
          if (value instanceof Value.LongValue(long rowId)) {
            rowIds[position] = rowId;
          }
        });
    return rowIds;
  }

  /** Passes each row's value and position to {@code visitor}. */
  private static void readColumn(
      ObjectStore store, DataFile file, Field field, ObjIntConsumer<Value> visitor) {
    RangeReader input = file.openContent(store);
    ParquetFooter footer = file.readFooter(input);
    ParquetColumn column = Adoption.findColumn(file.adoption(), footer, field.id());
    if (column == null) {
      Value constant = file.getConstant(field);
      IntStream.range(0, file.rowCount()).forEach(position -> visitor.accept(constant, position));
      return;
    }
    readColumn(input, footer, column, visitor);
  }

  private static void readColumn(
      RangeReader input,
      ParquetFooter footer,
      ParquetColumn column,
      ObjIntConsumer<Value> visitor) {
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : footer.getRowGroups()) {
      reader.open(input, group.getChunk(column));
      for (int start = 0; start < group.getRowCount(); start += ROWS_PER_READ) {
        int rowCount = Math.min(ROWS_PER_READ, group.getRowCount() - start);
        ColumnVector values = reader.readRange(start, rowCount);
        for (int row = 0; row < rowCount; row++) {
          visitor.accept(values.getValue(row), (int) group.getFirstRow() + start + row);
        }
      }
    }
  }
}
