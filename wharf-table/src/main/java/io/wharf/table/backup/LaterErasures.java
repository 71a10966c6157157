package io.wharf.table.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.KeyedHash;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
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
import io.wharf.table.ErasureRetention;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.TableState;
import io.wharf.table.log.Corruption;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.StatementSummary;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Repeats on a restored snapshot the ERASE statements that followed its backup. Only their
 * tombstones exist, so it hashes the erase key of every row to find the rows to delete.
 */
final class LaterErasures {
  private static final int ROWS_PER_READ = 8192;
  private static final int MAX_CACHED_KEY_COUNT = 1 << 16;

  private final ObjectStore source;
  private final ObjectStore target;
  private final ReachableObjects addedObjects = new ReachableObjects();
  private final List<Change> changes = new ArrayList<>();

  private LaterErasures(ObjectStore source, ObjectStore target) {
    this.source = source;
    this.target = target;
  }

  /**
   * Returns {@code saved}, whose objects are in {@code target}, with the erasures of {@code
   * source}. Copies their tombstones, and adds them to {@code storedNames}.
   */
  static Snapshot apply(
      Snapshot saved, ObjectStore source, ObjectStore target, Set<String> storedNames)
      throws IOException {
    Snapshot newer = readNewerSnapshot(source, saved);
    LaterErasures erasures = new LaterErasures(source, target);
    for (TableState table : saved.getTables()) {
      erasures.addChanges(table, saved, newer);
    }
    if (erasures.changes.isEmpty()) {
      return saved;
    }
    List<Corruption> corruptions =
        new ObjectPass(source).copyObjects(erasures.addedObjects, Map.of(), target, storedNames);
    if (!corruptions.isEmpty()) {
      throw ObjectPass.createCorruptionError("restore", corruptions);
    }
    // The tombstones' names hold the source's sequences, which the new log must not be behind.
    Snapshot base =
        PortableSnapshots.rebase(
            saved, saved.getWarehouseId(), Math.max(saved.getSequence(), newer.getSequence()));
    // Every later ERASE follows the backup, so a deadline that counts from it misses none of
    // theirs.
    SnapshotEditor editor = SnapshotEditor.beginEntry(base, saved.getTimestampMillis(), "");
    editor.applyStatement(
        0, new StatementSummary(UUID.randomUUID(), "ERASE", 0, null), erasures.changes);
    return editor.build();
  }

  private static Snapshot readNewerSnapshot(ObjectStore source, Snapshot saved) throws IOException {
    StoreContent content = StoreContent.identify(source);
    Snapshot newer =
        switch (content) {
          case WAREHOUSE -> StoreContent.openCompleteLog(source).getLatest();
          case BACKUP -> StoreContent.readBackupSnapshot(source);
          case NOTHING, UNFINISHED_RESTORE ->
              throw content.createError("--erasures-from", "a warehouse or a backup");
        };
    // A warehouse that was itself restored has another id, but the same table ids.
    if (!newer.getWarehouseId().equals(saved.getWarehouseId())
        && saved.getTables().stream()
            .allMatch(table -> newer.findTable(table.getDefinition().id()) == null)) {
      throw new WharfException(
          SqlState.CONFIG_FILE_ERROR, "--erasures-from holds none of the backup's tables");
    }
    if (newer.getTimestampMillis() < saved.getTimestampMillis()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--erasures-from ends at %s, before the backup's %s",
          Instant.ofEpochMilli(newer.getTimestampMillis()),
          Instant.ofEpochMilli(saved.getTimestampMillis()));
    }
    return newer;
  }

  private void addChanges(TableState table, Snapshot saved, Snapshot newer) throws IOException {
    TableDefinition definition = table.getDefinition();
    if (newer.findTable(definition.id()) == null) {
      requireNoErasuresAfterDrop(definition, newer);
    }
    if (countErasedKeys(newer, definition) == 0) {
      return;
    }
    long tombstoneTableId = TableKind.KEY_TOMBSTONES.getTableId(definition.id());
    TableState savedTombstones = saved.findTable(tombstoneTableId);
    TableState newerTombstones = newer.findTable(tombstoneTableId);
    if (savedTombstones == null || newerTombstones == null) {
      if (countErasedKeys(newer, definition) > countErasedKeys(saved, definition)) {
        throw createUnrepeatableError(
            definition,
            savedTombstones == null ? "got its erase key" : "was dropped, with its tombstones");
      }
      return;
    }
    Set<Value> savedHashes = new HashSet<>();
    for (FileVersion version : savedTombstones.getFiles()) {
      readColumn(target, version.file(), TableKeys.KEY_HASH, (hash, _) -> savedHashes.add(hash));
    }
    Set<Value> addedHashes = new HashSet<>();
    List<DataFile> addedFiles = new ArrayList<>();
    for (FileVersion version : newerTombstones.getFiles()) {
      Set<Value> hashes = new HashSet<>();
      readColumn(source, version.file(), TableKeys.KEY_HASH, (hash, _) -> hashes.add(hash));
      hashes.removeIf(savedHashes::contains);
      if (addedHashes.addAll(hashes)) {
        addedFiles.add(version.file());
        addedObjects.acceptFile(version.file());
      }
    }
    if (!addedFiles.isEmpty()) {
      changes.add(
          new Change.WriteRows(
              definition.id(),
              definition.schemaVersion(),
              List.of(),
              findRows(table, addedHashes)));
      changes.add(
          new Change.WriteRows(
              tombstoneTableId,
              savedTombstones.getDefinition().schemaVersion(),
              addedFiles,
              Map.of()));
      changes.add(new Change.Erase(definition.id(), addedHashes.size()));
    }
  }

  /** A rebuilt table has a new id, so its erasures are not those of the backup's table. */
  private static void requireNoErasuresAfterDrop(TableDefinition dropped, Snapshot newer) {
    TableState successor = newer.findTable(dropped.schemaName(), dropped.name());
    if (successor != null && countErasedKeys(newer, successor.getDefinition()) > 0) {
      throw createUnrepeatableError(dropped, "was replaced by a table that has erasures");
    }
    if (newer.getErasures(dropped.id()).isEmpty() && ErasureRetention.mayOmitDroppedTables(newer)) {
      throw createUnrepeatableError(dropped, "was dropped, and its erasures are no longer known");
    }
  }

  private static WharfException createUnrepeatableError(TableDefinition table, String cause) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cannot repeat the erasures of table \"%s\": since the backup it %s",
        table.name(),
        cause);
  }

  private static long countErasedKeys(Snapshot snapshot, TableDefinition table) {
    return snapshot.getErasures(table.id()).stream().mapToLong(ErasureBatch::keyCount).sum();
  }

  /** Returns, by file id, the live rows whose erase key has one of {@code hashes}. */
  private Map<Long, DeletionVector> findRows(TableState table, Set<Value> hashes) {
    Map<Long, DeletionVector> positionDeletes = new ConcurrentHashMap<>();
    StoreContent.createEnvironment(target)
        .runInParallel(
            table.getFiles(),
            version -> {
              RoaringBitmap positions =
                  findPositions(table.getDefinition(), version.file(), hashes);
              positions.andNot(PuffinFiles.read(target, version.deleted()));
              if (!positions.isEmpty()) {
                positionDeletes.put(version.file().id(), DeletionVector.of(positions));
              }
            });
    return positionDeletes;
  }

  private RoaringBitmap findPositions(TableDefinition table, DataFile file, Set<Value> hashes) {
    KeyedHash hasher =
        new KeyedHash(requireNonNull(table.properties().get(TableKeys.ERASE_SECRET)));
    Map<Value, Boolean> isErasedByKey = new HashMap<>();
    RoaringBitmap positions = new RoaringBitmap();
    readColumn(
        target,
        file,
        requireNonNull(TableKeys.findEraseKey(table)),
        (key, position) -> {
          if (isErasedByKey.size() == MAX_CACHED_KEY_COUNT) {
            isErasedByKey.clear();
          }
          if (!key.isNull()
              && isErasedByKey.computeIfAbsent(key, _ -> hashes.contains(hashKey(hasher, key)))) {
            positions.add(position);
          }
        });
    return positions;
  }

  private static Value hashKey(KeyedHash hasher, Value key) {
    byte[] text =
        switch (key) {
          case Value.LongValue(long number) -> Long.toString(number).getBytes(UTF_8);
          case Value.Int128Value(long high, long low) ->
              new UUID(high, low).toString().getBytes(UTF_8);
          case Value.BytesValue(byte[] bytes) -> bytes;
          default -> throw new IllegalArgumentException("an erase key is " + key.getClass());
        };
    return hasher.hashBytes(text, 0, text.length);
  }

  /** Passes each row's value and position to {@code visitor}. */
  private static void readColumn(
      ObjectStore store, DataFile file, Field field, ObjIntConsumer<Value> visitor) {
    RangeReader input = RangeReader.of(store, file.objectName(), file.byteSize());
    ParquetFooter footer = file.readFooter(input);
    ParquetColumn column = Adoption.findColumn(file.adoption(), footer, field.id());
    if (column == null) {
      Value constant = file.getConstant(field);
      IntStream.range(0, file.rowCount()).forEach(position -> visitor.accept(constant, position));
      return;
    }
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
