package io.wharf.table.testing;

import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.table.Environment;
import io.wharf.table.PositionMap;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.PredicateEvaluator;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Stands in for scans and writers. Its data files are real objects that hold pairs of longs. */
public final class FakeEngine implements PredicateEvaluator {
  /** A live row and its location. */
  public record LocatedRow(long fileId, int position, Row row) {}

  /** What one statement read and changed. */
  public record Effects(List<ScanRead> reads, List<Change> changes) {}

  private final Environment environment;
  private final int maxInlineDeletes;

  public FakeEngine(Environment environment, int maxInlineDeletes) {
    this.environment = environment;
    this.maxInlineDeletes = maxInlineDeletes;
  }

  public static TableDefinition defineTable(long tableId, String name, int schemaVersion) {
    return new TableDefinition(
        tableId,
        "public",
        name,
        schemaVersion,
        List.of(
            new Field(
                Row.ID_FIELD, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of()),
            new Field(
                Row.VALUE_FIELD, "v", Type.BIGINT, true, "0", Value.NULL, List.of(), List.of())),
        Row.VALUE_FIELD,
        PartitionSpecs.UNPARTITIONED,
        List.of(),
        List.of(Row.ID_FIELD),
        Map.of("target_file_rows", "1000"));
  }

  @Override
  public boolean matchesAnyRow(ScanRead read, List<FileVersion> files) {
    Filter filter = Filter.decode(read.predicate());
    return readFiles(files).stream().anyMatch(located -> filter.matches(located.row()));
  }

  /** Returns all rows of a table, sorted. */
  public List<Row> readTable(Snapshot snapshot, long tableId) {
    return readFiles(snapshot.findTable(tableId).getFiles()).stream()
        .map(LocatedRow::row)
        .sorted(Row.ORDER)
        .toList();
  }

  public List<LocatedRow> scan(Snapshot snapshot, long tableId, Filter filter) {
    return readFiles(snapshot.findTable(tableId).prune(filter.toDomains())).stream()
        .filter(located -> filter.matches(located.row()))
        .toList();
  }

  public Effects insert(Snapshot snapshot, long tableId, List<Row> rows) {
    return new Effects(List.of(), List.of(writeRows(snapshot, tableId, rows, List.of())));
  }

  /**
   * Replaces each of {@code matches} by the result of {@code update}: null deletes the row, and an
   * equal row leaves it unchanged.
   */
  public Effects modify(
      Snapshot snapshot,
      long tableId,
      Filter filter,
      List<LocatedRow> matches,
      UnaryOperator<Row> update,
      boolean covered) {
    List<LocatedRow> marked = new ArrayList<>();
    List<LocatedRow> unchanged = new ArrayList<>();
    List<Row> added = new ArrayList<>();
    for (LocatedRow located : matches) {
      Row updated = update.apply(located.row());
      if (located.row().equals(updated)) {
        unchanged.add(located);
      } else {
        marked.add(located);
        if (updated != null) {
          added.add(updated);
        }
      }
    }
    return new Effects(
        List.of(
            filter.toRead(
                tableId,
                covered,
                covered ? writePositions(snapshot, tableId, unchanged) : Map.of())),
        List.of(writeRows(snapshot, tableId, added, marked)));
  }

  public Change.Rewrite rewrite(
      Snapshot snapshot,
      long tableId,
      List<FileVersion> inputs,
      boolean sorts,
      int outputRowCount) {
    List<Row> rows = readFiles(inputs).stream().map(LocatedRow::row).toList();
    Comparator<Integer> order =
        sorts ? Comparator.comparing(rows::get, Row.ORDER.reversed()) : Comparator.naturalOrder();
    int[] sourceRanks =
        IntStream.range(0, rows.size()).boxed().sorted(order).mapToInt(i -> i).toArray();
    List<DataFile> outputs = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += outputRowCount) {
      outputs.add(
          writeFile(
              snapshot,
              tableId,
              Arrays.stream(sourceRanks, start, Math.min(rows.size(), start + outputRowCount))
                  .mapToObj(rows::get)
                  .toList()));
    }
    List<PositionMap.Input> mapInputs =
        inputs.stream()
            .map(
                input ->
                    new PositionMap.Input(
                        input.file().id(), input.file().rowCount(), readDeleted(input)))
            .toList();
    List<PositionMap.Output> mapOutputs =
        outputs.stream().map(file -> new PositionMap.Output(file.id(), file.rowCount())).toList();
    PositionMap map =
        sorts
            ? PositionMap.ofPermutation(mapInputs, mapOutputs, sourceRanks)
            : PositionMap.ofOrder(mapInputs, mapOutputs);
    return new Change.Rewrite(
        tableId,
        inputs.stream().map(input -> input.file().id()).toList(),
        outputs,
        putObject(snapshot, tableId, ObjectNames.Kind.MAP, map.serialize()),
        Map.of());
  }

  public Change.Fold fold(Snapshot snapshot, long tableId, FileVersion file) {
    return new Change.Fold(
        tableId,
        file.file().id(),
        file.deleted(),
        writeVector(snapshot, tableId, readDeleted(file)));
  }

  public DataFile writeFile(Snapshot snapshot, long tableId, List<Row> rows) {
    ByteBuffer content = ByteBuffer.allocate(rows.size() * 2 * Long.BYTES);
    rows.forEach(row -> content.putLong(row.id()).putLong(row.value()));
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (int fieldId : List.of(Row.ID_FIELD, Row.VALUE_FIELD)) {
      var summary = rows.stream().mapToLong(row -> row.getField(fieldId)).summaryStatistics();
      statistics.add(
          new ColumnStatistics(
              fieldId, Value.of(summary.getMin()), Value.of(summary.getMax()), 0, 0, null));
    }
    return new DataFile(
        environment.random().nextLong(1, Long.MAX_VALUE),
        putObject(snapshot, tableId, ObjectNames.Kind.PARQUET, content.array()),
        rows.size(),
        content.capacity(),
        0,
        List.of(),
        statistics,
        List.of(),
        null,
        null,
        /* sortFieldIds= */ null);
  }

  private Change writeRows(
      Snapshot snapshot, long tableId, List<Row> added, List<LocatedRow> marked) {
    return new Change.WriteRows(
        tableId,
        snapshot.findTable(tableId).getDefinition().schemaVersion(),
        added.isEmpty() ? List.of() : List.of(writeFile(snapshot, tableId, added)),
        writePositions(snapshot, tableId, marked));
  }

  private Map<Long, DeletionVector> writePositions(
      Snapshot snapshot, long tableId, List<LocatedRow> rows) {
    Map<Long, RoaringBitmap> bitmaps = new TreeMap<>();
    rows.forEach(
        row -> bitmaps.computeIfAbsent(row.fileId(), _ -> new RoaringBitmap()).add(row.position()));
    Map<Long, DeletionVector> sets = new HashMap<>();
    bitmaps.forEach(
        (fileId, bitmap) ->
            sets.put(
                fileId,
                bitmap.getCardinality() <= maxInlineDeletes
                    ? DeletionVector.of(bitmap)
                    : DeletionVector.of(writeVector(snapshot, tableId, bitmap))));
    return sets;
  }

  private DeletionVectorReference writeVector(
      Snapshot snapshot, long tableId, RoaringBitmap positions) {
    try {
      return PuffinFiles.write(
              environment.store(),
              createName(snapshot, tableId, ObjectNames.Kind.PUFFIN),
              List.of(new PuffinFiles.Entry("data", positions)))
          .getFirst();
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private List<LocatedRow> readFiles(List<FileVersion> files) {
    List<LocatedRow> rows = new ArrayList<>();
    for (FileVersion version : files) {
      DataFile file = version.file();
      RoaringBitmap deleted = readDeleted(version);
      if (deleted.getCardinality() != version.deleted().cardinality()) {
        throw new AssertionError("the deleted set of file " + file.id() + " has overlapping parts");
      }
      ByteBuffer content = ByteBuffer.wrap(getObject(file.objectName()));
      for (int position = 0; position < file.rowCount(); position++) {
        Row row = new Row(content.getLong(), content.getLong());
        if (!deleted.contains(position)) {
          rows.add(new LocatedRow(file.id(), position, row));
        }
      }
    }
    return rows;
  }

  private RoaringBitmap readDeleted(FileVersion file) {
    try {
      return PuffinFiles.read(environment.store(), file.deleted());
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private byte[] getObject(String name) {
    try {
      byte[] content = environment.store().get(name);
      if (content == null) {
        throw new NoSuchFileException(name);
      }
      return content;
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }

  private String putObject(Snapshot snapshot, long tableId, ObjectNames.Kind kind, byte[] content) {
    String name = createName(snapshot, tableId, kind);
    try {
      environment.store().put(name, List.of(ByteBuffer.wrap(content)));
    } catch (IOException e) {
      throw WharfException.from(e);
    }
    return name;
  }

  private String createName(Snapshot snapshot, long tableId, ObjectNames.Kind kind) {
    return ObjectNames.create(tableId, snapshot.getSequence(), kind, environment.random());
  }
}
