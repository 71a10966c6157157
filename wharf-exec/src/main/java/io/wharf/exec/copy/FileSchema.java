package io.wharf.exec.copy;

import io.wharf.sql.binder.ResultColumn;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The columns that {@code read_parquet} or {@code read_csv} infers from its first file.
 *
 * @param options those of COPY with which all files are read
 * @param rowsPerByte estimates the row count from the files' sizes
 */
public record FileSchema(
    List<ResultColumn> columns, Map<String, String> options, double rowsPerByte) {
  /**
   * {@code locations} are those of all files, whose directory names supply further Parquet columns.
   */
  public static FileSchema infer(
      RangeReader file, List<String> locations, Map<String, String> options) {
    if (CopyOptions.parse(options).format() != CopyOptions.Format.PARQUET) {
      return CsvSample.inferSchema(file, options);
    }
    ParquetFooter footer = ParquetFooter.read(file);
    List<ResultColumn> columns = new ArrayList<>();
    for (ParquetColumn column : footer.getColumns()) {
      columns.add(
          new ResultColumn(
              column.getName().toLowerCase(Locale.ROOT),
              column.hasNullType() ? Type.TEXT : column.getType()));
    }
    List<Map<String, String>> directories =
        locations.stream().map(HiveLayout::parseAssignments).toList();
    for (String name : directories.getFirst().keySet()) {
      if (footer.findColumn(name) == null) {
        List<String> values =
            directories.stream()
                .flatMap(directory -> Stream.ofNullable(directory.get(name)))
                .distinct()
                .flatMap(value -> Stream.ofNullable(HiveLayout.decodeValue(value)))
                .toList();
        columns.add(
            new ResultColumn(name.toLowerCase(Locale.ROOT), InferredTypes.inferType(values)));
      }
    }
    return new FileSchema(columns, options, (double) footer.getRowCount() / file.getSize());
  }
}
