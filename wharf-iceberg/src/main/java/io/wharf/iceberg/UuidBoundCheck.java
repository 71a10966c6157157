package io.wharf.iceberg;

import io.wharf.schema.Field;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of one table whose footers have bounds of UUIDs, by which Iceberg's Java reader
 * skips matching rows. Other writers and earlier releases wrote those. Not thread-safe.
 */
final class UuidBoundCheck {
  private static final int CONCURRENT_FILE_COUNT = 32;

  /** The live files that have passed. A file never gains a column, so it is read only once. */
  private final Set<Long> passedFileIds = new HashSet<>();

  /** Returns why Iceberg's Java reader must not read {@code files}, or null. */
  @Nullable String findRefusal(PublishedSchema schema, List<FileVersion> files, ObjectStore store) {
    List<Field> fields =
        schema.table.fields().stream().filter(field -> containsUuid(field.type())).toList();
    if (fields.isEmpty()) {
      return null;
    }
    List<DataFile> unchecked =
        files.stream()
            .map(FileVersion::file)
            .filter(file -> !passedFileIds.contains(file.id()))
            .toList();
    Optional<String> refusal =
        unchecked.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_FILE_COUNT, file -> checkFile(schema, fields, file, store)))
            .flatMap(Optional::stream)
            .findFirst();
    if (refusal.isEmpty()) {
      passedFileIds.clear();
      passedFileIds.addAll(
          files.stream().map(version -> version.file().id()).collect(Collectors.toSet()));
    }
    return refusal.orElse(null);
  }

  private static Optional<String> checkFile(
      PublishedSchema schema, List<Field> fields, DataFile file, ObjectStore store) {
    ParquetFooter footer = file.readFooter(file.openContent(store));
    for (Field field : fields) {
      ParquetColumn column = Adoption.findColumn(file.adoption(), footer, field.id());
      if (column != null && footer.hasVisibleUuidBounds(column)) {
        return Optional.of(
            ReaderLimits.formatRefusal(
                schema,
                file,
                "has uuid bounds for column \"%s\", so the filters of Iceberg's Java reader would miss its rows: %s"
                    .formatted(field.name(), ReaderLimits.formatRemedy(file, field))));
      }
    }
    return Optional.empty();
  }

  private static boolean containsUuid(Type type) {
    return type.kind() == TypeKind.UUID
        || type.getChildren().stream().anyMatch(child -> containsUuid(child.type()));
  }
}
