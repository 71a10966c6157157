package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.FileCodec;
import io.wharf.table.format.PackedStatistics;
import io.wharf.table.format.Stored;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some files of a table as a checkpoint records them, with the sum of their statistics. */
public final class RestoredFiles {
  final List<FileVersion> versions;
  final long[] firstDeleteMillis;
  final List<ColumnStatistics> statistics;
  final List<Long> untrustedFileIds;

  private RestoredFiles(
      List<FileVersion> versions,
      long[] firstDeleteMillis,
      List<ColumnStatistics> statistics,
      List<Long> untrustedFileIds) {
    this.untrustedFileIds = untrustedFileIds;
    this.versions = versions;
    this.firstDeleteMillis = firstDeleteMillis;
    this.statistics = statistics;
  }

  /** Decodes the files that a checkpoint holds itself. */
  static RestoredFiles decodeWhole(TableDefinition table, List<Stored.Checkpoint.File> files) {
    return decode(table, files, files, null);
  }

  /** {@code positions} is null if no file has a deleted row. */
  public static RestoredFiles decodeParts(
      TableDefinition table,
      Stored.CheckpointPart descriptors,
      Stored.@Nullable CheckpointPart positions) {
    // A later definition may lack a column, or have a type from which bounds do not convert.
    boolean hasSum =
        descriptors.hasStatistics() && descriptors.getSchemaVersion() <= table.schemaVersion();
    return decode(
        table,
        descriptors.getFilesList(),
        (positions == null ? descriptors : positions).getFilesList(),
        hasSum ? FileCodec.decodeStatistics(descriptors.getStatistics()) : null);
  }

  static Stored.Checkpoint.File.Builder encodeDescriptor(
      FileVersion version, Stored.Checkpoint.File.Builder target) {
    return target
        .setFile(FileCodec.encodeFile(version.file()))
        .setFirstRowId(version.firstRowId())
        .setDataSequence(version.dataSequence());
  }

  static Stored.Checkpoint.File.Builder encodePositions(
      TableState table, FileVersion version, Stored.Checkpoint.File.Builder target) {
    long fileId = version.file().id();
    return target
        .setDeleted(FileCodec.encodePositions(fileId, version.deleted()))
        .setFirstDeleteMillis(table.files.getFirstDeleteMillis(fileId));
  }

  /** {@code statistics} is null if the sum must be computed. */
  private static RestoredFiles decode(
      TableDefinition table,
      List<Stored.Checkpoint.File> descriptors,
      List<Stored.Checkpoint.File> positions,
      @Nullable List<ColumnStatistics> statistics) {
    List<FileVersion> versions =
        streamIndexes(descriptors)
            .mapToObj(index -> decodeVersion(descriptors.get(index), positions.get(index)))
            .toList();
    return new RestoredFiles(
        versions,
        positions.stream().mapToLong(Stored.Checkpoint.File::getFirstDeleteMillis).toArray(),
        statistics == null ? TableEditor.sumStatistics(table, versions) : statistics,
        streamIndexes(versions)
            .mapToObj(index -> versions.get(index).file())
            .filter(file -> !PackedStatistics.isTrusted(file, table))
            .map(DataFile::id)
            .toList());
  }

  private static IntStream streamIndexes(List<?> files) {
    IntStream indexes = IntStream.range(0, files.size());
    return files.size() >= TableEditor.MIN_PARALLEL_FILE_COUNT ? indexes.parallel() : indexes;
  }

  private static FileVersion decodeVersion(
      Stored.Checkpoint.File descriptor, Stored.Checkpoint.File positions) {
    return new FileVersion(
        FileCodec.decodeFile(descriptor.getFile()),
        descriptor.getFirstRowId(),
        descriptor.getDataSequence(),
        positions.hasDeleted()
            ? DeletionVectorOperations.compact(FileCodec.decodePositions(positions.getDeleted()))
            : DeletionVector.EMPTY,
        true);
  }
}
