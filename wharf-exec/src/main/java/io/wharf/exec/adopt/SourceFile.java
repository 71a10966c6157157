package io.wharf.exec.adopt;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file to adopt.
 *
 * @param constants by field id, the values of columns that the file may lack
 * @param partitionFieldIds the fields whose constant takes precedence over a column of the file
 * @param directoryNames the column names that its directories assign values to
 * @param entry null unless the file belongs to an Iceberg table
 */
public record SourceFile(
    ExternalFile file,
    Map<Integer, Value> constants,
    Set<Integer> partitionFieldIds,
    Set<String> directoryNames,
    @Nullable IcebergEntry entry) {
  /** Returns this file without the symbolic links in its path, which may move. */
  public SourceFile withRealPath() {
    return new SourceFile(
        new ExternalFile(
            ExternalFiles.resolveLinks(file.location()), file.size(), file.versionTag()),
        constants,
        partitionFieldIds,
        directoryNames,
        entry);
  }

  /** Returns the delete files that apply to this file. */
  public List<Deletes> listDeletes() {
    return entry == null ? List.of() : entry.deletes();
  }

  /** Returns this file with other {@code deletes}, which only an Iceberg table's file can have. */
  public SourceFile withDeletes(List<Deletes> deletes) {
    return entry == null
        ? this
        : new SourceFile(
            file,
            constants,
            partitionFieldIds,
            directoryNames,
            new IcebergEntry(
                entry.path(),
                entry.partitionSpecId(),
                entry.partitionValues(),
                entry.defaultedFieldIds(),
                entry.remappedFieldIds(),
                deletes));
  }

  /**
   * What an Iceberg table records about the file.
   *
   * @param path the location as the table's position deletes spell it
   * @param partitionValues one for each field of the Wharf table's spec {@code partitionSpecId}
   * @param defaultedFieldIds the fields that need not be NULL if the file lacks them: those with an
   *     {@code initial-default}, and dropped columns that partition the file
   * @param remappedFieldIds the columns with a nested field that the name mapping does not give its
   *     present name
   * @param deletes those that apply to the file
   */
  public record IcebergEntry(
      String path,
      int partitionSpecId,
      List<Value> partitionValues,
      List<Integer> defaultedFieldIds,
      List<Integer> remappedFieldIds,
      List<Deletes> deletes) {}

  /** An Iceberg delete file. */
  public sealed interface Deletes {}

  /** A deletion vector. */
  public record VectorDeletes(ExternalFile file, long offset, int length, int cardinality)
      implements Deletes {}

  /** A Parquet file of paths and positions. */
  public record PositionDeletes(ExternalFile file) implements Deletes {}

  /** A Parquet file of values of {@code fieldIds}. */
  public record EqualityDeletes(ExternalFile file, List<Integer> fieldIds) implements Deletes {}
}
