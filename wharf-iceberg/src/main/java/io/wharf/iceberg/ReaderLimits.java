package io.wharf.iceberg;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.table.format.PackedStatistics;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the files from which Iceberg's readers would return other rows than SQL. */
final class ReaderLimits {

  /**
   * PyIceberg compares a default of these types in another representation than a filter's literal.
   */
  private static final Set<TypeKind> MISCOMPARED_DEFAULT_KINDS =
      EnumSet.of(
          TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.UUID);

  private ReaderLimits() {}

  /** Fails with 55000 unless {@code file} may be published. */
  static void requirePublishable(PublishedSchema schema, DataFile file, ObjectStore store) {
    String defect = findDefect(schema, file, store);
    if (defect != null) {
      throw new WharfException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, formatRefusal(schema, file, defect));
    }
  }

  /** Fails with 55000 if two files have one path, by which readers assign deletion vectors. */
  static void requireDistinctPaths(PublishedSchema schema, List<FileVersion> files) {
    Set<String> paths = new HashSet<>();
    for (FileVersion version : files) {
      DataFile file = version.file();
      if (file.adoption() != null && !paths.add(file.objectName())) {
        throw new WharfException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            formatRefusal(schema, file, "was imported twice: run OPTIMIZE"));
      }
    }
  }

  static boolean isEndOfDay(Field field, Value value) {
    return field.type().kind() == TypeKind.TIME
        && value.equals(Value.of(Intervals.MICROSECONDS_PER_DAY));
  }

  private static @Nullable String findDefect(
      PublishedSchema schema, DataFile file, ObjectStore store) {
    for (Field field : schema.listConstantFields(file)) {
      if (field.type().kind() == TypeKind.INTERVAL) {
        return "lacks interval column \"%s\": %s"
            .formatted(field.name(), formatRemedy(file, field));
      }
    }
    for (Field field : schema.table.fields()) {
      if (hasEndOfDay(file, field, store)) {
        return "has the time 24:00 in column \"%s\", which Iceberg lacks: UPDATE those rows, and run OPTIMIZE"
            .formatted(field.name());
      }
    }
    return file.adoption() == null
        ? null
        : switch (file.adoption().icebergVerification()) {
          case PASSED -> null;
          case PENDING ->
              "has column types that are not yet checked: wait for the check, or run OPTIMIZE";
          case FAILED ->
              "has a column type that Iceberg lacks, times that may be 24:00, incomplete field ids, or another table's row ids: run OPTIMIZE";
        };
  }

  /**
   * Only the footer has the bounds of nested values. That of an adopted file is covered by its
   * {@link Adoption#icebergVerification}.
   */
  private static boolean hasEndOfDay(DataFile file, Field field, ObjectStore store) {
    if (field.type().kind() == TypeKind.TIME) {
      ColumnStatistics statistics = PackedStatistics.find(file, field);
      return isEndOfDay(field, statistics == null ? file.getConstant(field) : statistics.maximum());
    }
    if (file.adoption() != null || !containsTime(field.type())) {
      return false;
    }
    ParquetFooter footer = file.readFooter(file.openContent(store));
    ParquetColumn column = footer.findColumn(field.id());
    return column != null && footer.mayHaveEndOfDay(column);
  }

  private static boolean containsTime(Type type) {
    return type.kind() == TypeKind.TIME
        || type.getChildren().stream().anyMatch(child -> containsTime(child.type()));
  }

  /**
   * Returns why PyIceberg must not read {@code files}, or null. Its filter evaluates a column that
   * a file lacks by the field's default, unless the scan also selects that column.
   */
  static @Nullable String findPyIcebergRefusal(PublishedSchema schema, List<FileVersion> files) {
    for (FileVersion version : files) {
      DataFile file = version.file();
      Adoption adoption = file.adoption();
      for (Field field : schema.listConstantFields(file)) {
        if ((adoption != null && adoption.constants().containsKey(field.id()))
            || MISCOMPARED_DEFAULT_KINDS.contains(field.type().kind())
            || exceedsSinglePrecision(file.getConstant(field))) {
          return formatRefusal(
              schema,
              file,
              "lacks column \"%s\", so PyIceberg's filters would miss its rows: %s"
                  .formatted(field.name(), formatRemedy(file, field)));
        }
      }
    }
    return null;
  }

  /**
   * Returns why PyIceberg may read a NULL list or map of rows in {@code files} as empty, or null.
   * Only the top-level columns of Wharf's own files have null counts.
   */
  static @Nullable String findNullCollectionRefusal(
      PublishedSchema schema, List<FileVersion> files) {
    for (Field field : schema.table.fields()) {
      boolean isNested = hasNestedCollectionOfRows(field.type());
      if (!isNested && !(field.nullable() && isCollectionOfRows(field.type()))) {
        continue;
      }
      for (FileVersion version : files) {
        DataFile file = version.file();
        ColumnStatistics statistics = PackedStatistics.find(file, field);
        boolean hasColumn =
            file.adoption() == null
                ? statistics != null
                : file.adoption().fieldIds().contains(field.id());
        if (hasColumn && (isNested || statistics == null || statistics.nullCount() != 0)) {
          return formatRefusal(
              schema,
              file,
              "may have a NULL list or map of rows in column \"%s\", which PyIceberg reads as empty: %sset the catalog property header.Wharf-Null-Collections to \"empty\" to accept that"
                  .formatted(
                      field.name(),
                      isNested
                          ? ""
                          : "rewrite all rows with UPDATE ... SET \"%1$s\" = coalesce(\"%1$s\", '%2$s'), or "
                              .formatted(field.name(), field.type().isList() ? "[]" : "{}")));
        }
      }
    }
    return null;
  }

  private static boolean isCollectionOfRows(Type type) {
    return (type.isList() || type.variant() == Type.Variant.MAP)
        && type.getChildren().getLast().type().variant() == Type.Variant.ROW;
  }

  private static boolean hasNestedCollectionOfRows(Type type) {
    return type.getChildren().stream()
        .anyMatch(
            child -> isCollectionOfRows(child.type()) || hasNestedCollectionOfRows(child.type()));
  }

  /** PyIceberg's Avro decoder narrows a double to a float, so also a published default. */
  private static boolean exceedsSinglePrecision(Value constant) {
    return constant instanceof Value.DoubleValue(double value)
        && Double.compare((float) value, value) != 0;
  }

  static String formatRemedy(DataFile file, Field field) {
    return file.adoption() != null
        ? "run OPTIMIZE"
        : "rewrite the rows with UPDATE ... SET \"%1$s\" = \"%1$s\"".formatted(field.name());
  }

  static String formatRefusal(PublishedSchema schema, DataFile file, String defect) {
    return "cannot publish table \"%s\", because file \"%s\" %s"
        .formatted(schema.table.name(), file.objectName(), defect);
  }
}
