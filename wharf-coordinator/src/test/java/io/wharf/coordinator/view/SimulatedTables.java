package io.wharf.coordinator.view;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewShape;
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
import io.wharf.vector.Batch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The tables of the simulation. A row is one number, from which its kind and amount follow. A kind
 * from {@link #KIND_COUNT} on is a customer, whose rows one write adds, and which can be erased.
 */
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

  static final int LARGE_ROW_COUNT = 17_000;

  private static final int AMOUNT_BITS = 20;

  /** The customers whose ERASE was acknowledged. */
  final Set<Long> erasedCustomers = new HashSet<>();

  /** Those of them whose files a purge has deleted. */
  final Set<Long> collectedCustomers = new HashSet<>();

  /** Those of them whose purge is complete. */
  final Set<Long> purgedCustomers = new HashSet<>();

  /** A purge replaces all chains, so only runs without purges load long ones. */
  final boolean allowsPurges;

  private final EventLoop loop;
  private final Map<Long, long[]> rowsByFileId = new HashMap<>();
  private final Map<Long, List<Long>> customersByFileId = new HashMap<>();
  private long nextCustomer = KIND_COUNT;

  SimulatedTables(EventLoop loop) {
    this.loop = loop;
    allowsPurges = loop.drawBoolean(0.5);
  }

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

  long getValue(DataFile file, int position, Field field) {
    if (field.id() == Field.FILE_ID.id() || field.id() == Field.POSITION.id()) {
      return field.id() == Field.FILE_ID.id() ? file.id() : position;
    }
    if (field.id() == DAY.id()) {
      return ((Value.LongValue) file.partitionValues().getFirst()).value();
    }
    long row = rowsByFileId.get(file.id())[position];
    return field.id() == KIND.id() ? row >> AMOUNT_BITS : row & ((1 << AMOUNT_BITS) - 1);
  }

  boolean hasAnyCustomer(DataFile file, Set<Long> customers) {
    return customersByFileId.get(file.id()).stream().anyMatch(customers::contains);
  }

  /** Returns the customers of live and of deleted rows. */
  List<Long> listStoredCustomers(TableState events) {
    return events.getFiles().stream()
        .flatMap(version -> customersByFileId.get(version.file().id()).stream())
        .toList();
  }

  void checkPurgedValues(String location, ViewShape shape, GroupStates states) {
    int keyIndex = shape.keys().indexOf(ViewShape.createColumn(0, KIND));
    for (Batch batch : keyIndex < 0 ? List.<Batch>of() : states.batches()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        long kind = ((Value.LongValue) batch.getColumn(keyIndex).getValue(row)).value();
        loop.checkInvariant(
            !purgedCustomers.contains(kind),
            "erased value %d remains in %s after its purge",
            kind,
            location);
      }
    }
  }

  static RoaringBitmap listLivePositions(FileVersion version) {
    return RoaringBitmap.flip(version.deleted().inlinePositions(), 0L, version.file().rowCount());
  }

  /** The last day has no row at first. */
  Change.WriteRows loadEvents() {
    List<DataFile> files =
        IntStream.range(0, DAY_COUNT - 1)
            .mapToObj(day -> drawFile(3600, List.of(Value.of(day))))
            .toList();
    return new Change.WriteRows(EVENTS.id(), 1, files, Map.of());
  }

  Change.WriteRows insertKinds() {
    return new Change.WriteRows(KINDS.id(), 1, List.of(drawFile(2, List.of())), Map.of());
  }

  /** Draws a small or large insert, delete or update of {@code events}. */
  Change.WriteRows drawWrite(TableState events) {
    boolean isLarge = loop.drawBoolean(0.15);
    if (isLarge) {
      loop.countEvent("LargeWrite");
    }
    boolean inserts = loop.drawBoolean(0.6);
    Map<Long, DeletionVector> deletes = new HashMap<>();
    for (FileVersion version : events.getFiles()) {
      RoaringBitmap live = listLivePositions(version);
      if (isLarge && version.file().rowCount() > LARGE_ROW_COUNT / 2) {
        deletes.put(version.file().id(), DeletionVector.of(live));
      } else if (!live.isEmpty() && loop.drawBoolean(2.0 / (1 + events.getFileCount()))) {
        int position = live.select(loop.getRandom().nextInt(live.getCardinality()));
        deletes.put(version.file().id(), DeletionVector.of(RoaringBitmap.bitmapOf(position)));
      }
    }
    DataFile file =
        drawFile(
            isLarge ? LARGE_ROW_COUNT : loop.getRandom().nextInt(1, 10),
            List.of(Value.of(loop.getRandom().nextInt(DAY_COUNT))));
    return new Change.WriteRows(
        EVENTS.id(), 1, inserts || deletes.isEmpty() ? List.of(file) : List.of(), deletes);
  }

  Change.WriteRows deleteCustomer(TableState events, long customer) {
    Map<Long, DeletionVector> deletes = new HashMap<>();
    for (FileVersion version : events.getFiles()) {
      int[] positions =
          listLivePositions(version).stream()
              .filter(position -> getValue(version.file(), position, KIND) == customer)
              .toArray();
      if (positions.length > 0) {
        deletes.put(version.file().id(), DeletionVector.of(RoaringBitmap.bitmapOf(positions)));
      }
    }
    return new Change.WriteRows(EVENTS.id(), 1, List.of(), deletes);
  }

  /** Returns a file with the live rows of {@code inputs}, which are in one partition. */
  DataFile copyLiveRows(List<FileVersion> inputs) {
    return createFile(
        inputs.stream()
            .flatMapToLong(
                input ->
                    listLivePositions(input).stream()
                        .mapToLong(position -> rowsByFileId.get(input.file().id())[position]))
            .toArray(),
        inputs.getFirst().file().partitionValues());
  }

  private DataFile drawFile(int rowCount, List<Value> partitionValues) {
    long[] rows = new long[rowCount];
    Arrays.setAll(rows, _ -> loop.getRandom().nextLong((long) KIND_COUNT << AMOUNT_BITS));
    if (!partitionValues.isEmpty() && loop.drawBoolean(0.5)) {
      rows[0] = nextCustomer++ << AMOUNT_BITS;
    }
    return createFile(rows, partitionValues);
  }

  private DataFile createFile(long[] rows, List<Value> partitionValues) {
    long id = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    int rowCount = rows.length;
    rowsByFileId.put(id, rows);
    customersByFileId.put(
        id,
        Arrays.stream(rows)
            .map(row -> row >> AMOUNT_BITS)
            .filter(kind -> kind >= KIND_COUNT)
            .boxed()
            .toList());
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
