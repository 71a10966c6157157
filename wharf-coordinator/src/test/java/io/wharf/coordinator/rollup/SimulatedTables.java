package io.wharf.coordinator.rollup;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The tables of the simulation. A row's values are a function of its file and position. */
final class SimulatedTables {
  static final int DAY_COUNT = 4;
  static final int KIND_COUNT = 3;

  static final Field DAY =
      new Field(1, "day", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());
  static final Field KIND =
      new Field(2, "kind", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());
  static final Field AMOUNT =
      new Field(3, "amount", Type.BIGINT, false, null, Value.NULL, List.of(), List.of());

  static final TableDefinition EVENTS =
      createTable(
          1, "events", List.of(new PartitionField(DAY.id(), PartitionField.Transform.IDENTITY, 0)));
  static final TableDefinition KINDS = createTable(2, "kinds", List.of());

  private static final int LARGE_ROW_COUNT = 17_000;

  private SimulatedTables() {}

  private static TableDefinition createTable(
      long id, String name, List<PartitionField> partitioning) {
    return new TableDefinition(
        id,
        "public",
        name,
        1,
        List.of(DAY, KIND, AMOUNT),
        AMOUNT.id(),
        PartitionSpecs.of(partitioning),
        List.of(),
        List.of(),
        Map.of());
  }

  static long getValue(DataFile file, int position, Field field) {
    if (field.id() == Field.FILE_ID.id() || field.id() == Field.POSITION.id()) {
      return field.id() == Field.FILE_ID.id() ? file.id() : position;
    }
    if (field.id() == DAY.id()) {
      return ((Value.LongValue) file.partitionValues().getFirst()).value();
    }
    return Math.floorMod(
        Hashing.mix(file.id() + position), field.id() == KIND.id() ? KIND_COUNT : 1_000_003);
  }

  static RoaringBitmap listLivePositions(FileVersion version) {
    return RoaringBitmap.flip(version.deleted().inlinePositions(), 0L, version.file().rowCount());
  }

  /** The last day has no row at first. */
  static Change.WriteRows loadEvents(EventLoop loop) {
    List<DataFile> files =
        IntStream.range(0, DAY_COUNT - 1)
            .mapToObj(day -> createFile(loop, 3600, List.of(Value.of(day))))
            .toList();
    return new Change.WriteRows(EVENTS.id(), 1, files, Map.of());
  }

  static Change.WriteRows insertKinds(EventLoop loop) {
    return new Change.WriteRows(KINDS.id(), 1, List.of(createFile(loop, 2, List.of())), Map.of());
  }

  /** Draws a small or large insert, delete or update of {@code events}. */
  static Change.WriteRows drawWrite(EventLoop loop, TableState events) {
    boolean isLarge = loop.drawBoolean(0.15);
    boolean inserts = loop.drawBoolean(0.6);
    Map<Long, DeletionVector> deletes = new HashMap<>();
    for (FileVersion version : events.getFiles()) {
      RoaringBitmap live = listLivePositions(version);
      if (isLarge && version.file().rowCount() == LARGE_ROW_COUNT) {
        deletes.put(version.file().id(), DeletionVector.of(live));
      } else if (!live.isEmpty() && loop.drawBoolean(2.0 / (1 + events.getFileCount()))) {
        int position = live.select(loop.getRandom().nextInt(live.getCardinality()));
        deletes.put(version.file().id(), DeletionVector.of(RoaringBitmap.bitmapOf(position)));
      }
    }
    DataFile file =
        createFile(
            loop,
            isLarge ? LARGE_ROW_COUNT : loop.getRandom().nextInt(1, 10),
            List.of(Value.of(loop.getRandom().nextInt(DAY_COUNT))));
    return new Change.WriteRows(
        EVENTS.id(), 1, inserts || deletes.isEmpty() ? List.of(file) : List.of(), deletes);
  }

  private static DataFile createFile(EventLoop loop, int rowCount, List<Value> partitionValues) {
    long id = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    return new DataFile(
        id,
        id + ".parquet",
        rowCount,
        rowCount,
        0,
        partitionValues,
        List.of(),
        List.of(),
        null,
        null,
        /* sortFieldIds= */ null);
  }
}
