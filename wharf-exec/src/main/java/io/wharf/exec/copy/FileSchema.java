package io.wharf.exec.copy;

import io.wharf.exec.scan.ImportedTypes;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that {@code read_parquet} or {@code read_csv} infers from its first file.
 *
 * @param options those of COPY with which all files are read
 * @param rowsPerByte estimates the row count from the files' sizes
 * @param notice null unless the client is to be told of skipped lines
 */
public record FileSchema(
    List<ResultColumn> columns,
    Map<String, String> options,
    double rowsPerByte,
    @Nullable String notice,
    Set<String> int96ColumnNames) {
  /**
   * The directory names of all {@code files} supply further Parquet columns.
   *
   * @param memoryReserver is called with the bytes that the inference needs until its next call or
   *     return
   */
  public static FileSchema infer(
      List<RangeReader> files, Map<String, String> options, LongConsumer memoryReserver) {
    if (CopyOptions.parse(options).format() != CopyOptions.Format.PARQUET) {
      return CsvSample.inferSchema(files, options, memoryReserver);
    }
    RangeReader file = files.getFirst();
    ParquetFooter footer = ParquetFooter.read(file);
    List<ResultColumn> columns = new ArrayList<>();
    Set<String> int96Names = new HashSet<>();
    for (ParquetColumn column : footer.getColumns()) {
      String name = column.getName().toLowerCase(Locale.ROOT);
      columns.add(new ResultColumn(name, ImportedTypes.inferType(footer, column)));
      if (!column.hasNullType() && ImportedTypes.hasInt96(column)) {
        int96Names.add(name);
      }
    }
    List<Map<String, String>> directories =
        files.stream().map(reader -> HiveLayout.parseAssignments(reader.getName())).toList();
    for (String name : directories.getFirst().keySet()) {
      if (footer.findColumn(name) == null) {
        List<String> values =
            directories.stream()
                .flatMap(directory -> directory.entrySet().stream())
                .filter(assignment -> assignment.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .distinct()
                .flatMap(value -> Stream.ofNullable(HiveLayout.decodeValue(value)))
                .toList();
        columns.add(
            new ResultColumn(
                name.toLowerCase(Locale.ROOT), InferredTypes.inferType(values::stream)));
      }
    }
    return new FileSchema(
        columns, options, (double) footer.getRowCount() / file.getSize(), null, int96Names);
  }
}
