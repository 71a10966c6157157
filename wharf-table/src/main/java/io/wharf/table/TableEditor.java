package io.wharf.table;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.DistinctSketch;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.table.format.FileCodec;
import io.wharf.table.format.PackedStatistics;
import io.wharf.table.model.Change;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Builds the next state of one table. */
final class TableEditor {
  static final int MIN_PARALLEL_FILE_COUNT = 4096;

  private final TableDefinition definition;
  private final FileIndex base;
  private final FileIndex.Editor files;
  private final long sequence;
  private final long timestampMillis;
  private Map<Integer, ColumnStatistics> columnStatistics;
  private long nextRowId;

  /** By field id, with null for a dropped column. Empty until the first file is added. */
  private @Nullable Type[] types = new Type[0];

  /** A {@code sequence} of {@link FileVersion#UNASSIGNED} makes the edits uncommitted. */
  TableEditor(TableState table, long sequence, long timestampMillis) {
    this.definition = table.definition;
    this.base = table.files;
    this.files = new FileIndex.Editor(base);
    this.sequence = sequence;
    this.timestampMillis = timestampMillis;
    this.columnStatistics = base.getFileCount() == 0 ? Map.of() : table.columnStatistics;
    this.nextRowId = table.nextRowId;
  }

  /** Applies {@code write}, and puts the files that it marks into {@code markedFiles}. */
  TableState writeRows(Change.WriteRows write, Map<Long, DataFile> markedFiles) {
    if (write.schemaVersion() != definition.schemaVersion()) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: table \"%s\" has schema version %d, not %d",
          definition.name(),
          definition.schemaVersion(),
          write.schemaVersion());
    }
    write.addedFiles().forEach(file -> addFile(file, true));
    write
        .positionDeletes()
        .forEach(
            (fileId, positionDeletes) -> markedFiles.put(fileId, mark(fileId, positionDeletes)));
    return build();
  }

  /** An input may be absent: deletes emptied it, and validation carried them to the outputs. */
  TableState rewrite(Change.Rewrite rewrite) {
    rewrite.inputFileIds().forEach(files::remove);
    rewrite.outputs().forEach(file -> addFile(file, false));
    rewrite.carriedDeletes().forEach(this::mark);
    TableState next = build();
    if (next.getLiveRowCount() != base.getLiveRowCount()) {
      throw new IllegalArgumentException(
          "rewrite would change the row count of table %s from %d to %d"
              .formatted(definition.name(), base.getLiveRowCount(), next.getLiveRowCount()));
    }
    return next;
  }

  TableState fold(Change.Fold fold) {
    files.update(
        fold.fileId(),
        timestampMillis,
        file -> withDeleted(file, DeletionVectorOperations.fold(file.deleted(), fold)));
    return build();
  }

  TableState recordVerification(Change.RecordVerification verification) {
    for (DataFile file : verification.files()) {
      if (files.replaceDescriptor(FileCodec.compactFile(file))) {
        boolean _ = mergeStatistics(file.statistics(), true);
        files.setTrusted(file.id(), PackedStatistics.isTrusted(file, definition));
      }
    }
    return build();
  }

  void restoreFile(FileVersion version, long firstDeleteMillis) {
    index(version, firstDeleteMillis, true);
  }

  /**
   * Returns the sum of the statistics of {@code versions} for each column of {@code definition}.
   */
  static List<ColumnStatistics> sumStatistics(
      TableDefinition definition, List<FileVersion> versions) {
    TableState empty = new TableState(definition, FileIndex.EMPTY, 0, Map.of());
    TableEditor sum =
        StreamSupport.stream(versions.spliterator(), versions.size() >= MIN_PARALLEL_FILE_COUNT)
            .collect(
                () -> new TableEditor(empty, 0, 0),
                (editor, version) -> editor.mergeStatistics(version.file().statistics(), true),
                (left, right) -> left.mergeStatistics(right.columnStatistics.values(), true));
    return List.copyOf(sum.columnStatistics.values());
  }

  /** Restores the files of a checkpoint, which have no sketches. */
  void restoreFiles(List<RestoredFiles> groups) {
    groups.forEach(group -> mergeStatistics(group.statistics, true));
    List<FileVersion> versions = groups.stream().flatMap(group -> group.versions.stream()).toList();
    long[] firstDeleteMillis =
        groups.stream().flatMapToLong(group -> Arrays.stream(group.firstDeleteMillis)).toArray();
    files.restoreFiles(versions, index -> firstDeleteMillis[index]);
    groups.forEach(
        group -> group.untrustedFileIds.forEach(fileId -> files.setTrusted(fileId, false)));
  }

  /** Follows the calls that restore the files, which have no sketches. */
  void restoreDistinctSketch(int fieldId, @Nullable DistinctSketch sketch) {
    if (columnStatistics.containsKey(fieldId)) {
      columnStatistics.computeIfPresent(fieldId, (_, column) -> column.withDistinctSketch(sketch));
    }
  }

  /** Follows the calls that restore the files. */
  void restoreSpanningIndex(SpanningIndex index) {
    if (!files.addSpanningIndex(index)) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "spanning index %d of table \"%s\" covers a file of another index",
          index.id(),
          definition.name());
    }
  }

  TableState build() {
    return new TableState(definition, files.build(), nextRowId, columnStatistics);
  }

  private boolean isCommitted() {
    return sequence != FileVersion.UNASSIGNED;
  }

  private void addFile(DataFile file, boolean hasNewRows) {
    if (file.rowCount() > 0) {
      long firstRowId = isCommitted() ? nextRowId : FileVersion.UNASSIGNED;
      nextRowId = Math.addExact(nextRowId, file.rowCount());
      index(
          new FileVersion(file, firstRowId, sequence, DeletionVector.EMPTY, isCommitted()),
          0,
          hasNewRows);
    }
  }

  /** Adds {@code statistics} to the table's, and returns whether they have sketches. */
  private boolean mergeStatistics(Collection<ColumnStatistics> statistics, boolean hasNewRows) {
    if (types.length == 0) {
      types = new Type[definition.lastFieldId() + 1];
      definition.fields().forEach(field -> types[field.id()] = field.type());
      columnStatistics = new HashMap<>(columnStatistics);
    }
    boolean hasSketches = false;
    for (ColumnStatistics column : statistics) {
      hasSketches |= column.distinctSketch() != null;
      Type type = column.fieldId() < types.length ? types[column.fieldId()] : null;
      if (type != null && (hasNewRows || !columnStatistics.containsKey(column.fieldId()))) {
        columnStatistics.merge(
            column.fieldId(),
            column.convertTo(type.getPhysicalType()),
            (left, right) -> widen(type, left, right));
      }
    }
    return hasSketches;
  }

  private void index(FileVersion version, long firstDeleteMillis, boolean hasNewRows) {
    DataFile file = version.file();
    boolean hasSketches = mergeStatistics(file.statistics(), hasNewRows);
    // Only the table's union of the sketches is kept, so that a file costs no more heap.
    files.add(
        new FileVersion(
            FileCodec.compactFile(hasSketches ? file.withoutDistinctSketches() : file),
            version.firstRowId(),
            version.dataSequence(),
            version.deleted(),
            version.committed()),
        firstDeleteMillis);
    files.setTrusted(file.id(), PackedStatistics.isTrusted(file, definition));
  }

  private DataFile mark(long fileId, DeletionVector positionDeletes) {
    FileVersion previous =
        files.update(
            fileId,
            timestampMillis,
            file -> withDeleted(file, file.deleted().addPositionDeletes(positionDeletes)));
    if (previous == null || positionDeletes.cardinality() > previous.getLiveRowCount()) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: file %d of table \"%s\" lacks the %d rows to delete",
          fileId,
          definition.name(),
          positionDeletes.cardinality());
    }
    return previous.file();
  }

  private FileVersion withDeleted(FileVersion file, DeletionVector deleted) {
    return new FileVersion(
        file.file(), file.firstRowId(), file.dataSequence(), deleted, isCommitted());
  }

  private static ColumnStatistics widen(Type type, ColumnStatistics left, ColumnStatistics right) {
    return new ColumnStatistics(
        left.fieldId(),
        pickBound(type, left.minimum(), right.minimum(), -1),
        pickBound(type, left.maximum(), right.maximum(), 1),
        addCounts(left.nullCount(), right.nullCount()),
        addCounts(left.nanCount(), right.nanCount()),
        DistinctSketch.unite(left.distinctSketch(), right.distinctSketch()));
  }

  private static Value pickBound(Type type, Value left, Value right, int direction) {
    return left.isNull()
            || (!right.isNull()
                && Integer.signum(Ordering.compare(type, left, right)) == -direction)
        ? right
        : left;
  }

  private static long addCounts(long left, long right) {
    return left < 0 || right < 0 ? ColumnStatistics.UNKNOWN_COUNT : left + right;
  }
}
