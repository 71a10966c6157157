package io.wharf.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Ordering;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Reads files in each way that scans do, and compares them with expected values. */
final class ParquetAssertions {
  private ParquetAssertions() {}

  static RangeReader load(ParquetWriter.WrittenFile file) {
    return RangeReader.of("test.parquet", Ranges.concatenate(file.parts()));
  }

  static RangeReader load(Path path) throws IOException {
    return RangeReader.of(path.getFileName().toString(), Files.readAllBytes(path));
  }

  static List<Value> toValues(ColumnVector column, int rowCount) {
    return IntStream.range(0, rowCount).mapToObj(column::getValue).toList();
  }

  static List<Value> readColumn(RangeReader input, ParquetFooter footer, ParquetColumn column) {
    List<Value> values = new ArrayList<>();
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : footer.getRowGroups()) {
      reader.open(input, group.getChunk(column));
      for (int start = 0; start < group.getRowCount(); start += Batch.MAX_ROWS) {
        int count = Math.min(Batch.MAX_ROWS, group.getRowCount() - start);
        values.addAll(toValues(reader.readRange(start, count), count));
      }
    }
    return values;
  }

  static void assertSameValues(String description, List<Value> actual, List<Value> expected) {
    assertThat(actual.size()).as("row count of %s", description).isEqualTo(expected.size());
    int row = Arrays.mismatch(actual.toArray(), expected.toArray());
    if (row >= 0) {
      assertThat(actual.get(row)).as("row %d of %s", row, description).isEqualTo(expected.get(row));
    }
  }

  /** Checks sequential, random and sparse reads, and that all statistics cover their rows. */
  static void assertColumn(
      RangeReader input,
      ParquetFooter footer,
      ParquetColumn column,
      List<Value> expected,
      ColumnReader reader) {
    String description =
        "%s %s in %s".formatted(column.getName(), column.getType(), input.getName());
    assertSameValues(description, readColumn(input, footer, column), expected);
    SplittableRandom random = new SplittableRandom(expected.size());
    for (RowGroup group : footer.getRowGroups()) {
      int rowCount = group.getRowCount();
      List<Value> groupValues =
          expected.subList((int) group.getFirstRow(), (int) group.getFirstRow() + rowCount);
      ColumnChunk chunk = group.getChunk(column);
      new ChunkVerifier(input, () -> {}).verifyChunk(chunk, ChunkVerifier.BatchCheck.NONE);
      for (int row : new int[] {0, random.nextInt(rowCount), rowCount - 1}) {
        reader.open(input, chunk);
        assertSameValues(
            "a lookup in " + description,
            toValues(reader.readRange(row, 1), 1),
            groupValues.subList(row, row + 1));
      }
      reader.open(input, chunk);
      for (int attempt = 0; attempt < 3; attempt++) {
        int[] rows =
            random
                .ints(1 + random.nextInt(1 << random.nextInt(12)), 0, rowCount)
                .sorted()
                .toArray();
        int offset = random.nextInt(rows.length);
        assertSameValues(
            "a selection of " + description,
            toValues(reader.readSelected(rows, offset, rows.length - offset), rows.length - offset),
            Arrays.stream(rows, offset, rows.length).mapToObj(groupValues::get).toList());
        int start = random.nextInt(rowCount);
        int count = 1 + random.nextInt(rowCount - start);
        assertSameValues(
            "a range of " + description,
            toValues(reader.readRange(start, count), count),
            groupValues.subList(start, start + count));
      }
      assertCovers(description, column.getType(), chunk.getStatistics(), groupValues);
      PageIndex pages = chunk.getPageIndex(input);
      for (int page = 0; page < pages.getPageCount(); page++) {
        int start = pages.getFirstRow(page);
        assertCovers(
            description,
            column.getType(),
            pages.getStatistics(page),
            groupValues.subList(start, start + pages.getRowCount(page)));
      }
    }
  }

  static void assertCovers(
      String description, Type type, ColumnStatistics statistics, List<Value> values) {
    long nullCount = values.stream().filter(Value::isNull).count();
    long nanCount = values.stream().filter(ParquetAssertions::isNan).count();
    assertThat(statistics.nullCount())
        .as(description)
        .isIn(nullCount, ColumnStatistics.UNKNOWN_COUNT);
    assertThat(statistics.nanCount())
        .as(description)
        .isIn(nanCount, ColumnStatistics.UNKNOWN_COUNT);
    assertThat(
            values.stream()
                .filter(value -> !value.isNull() && !isNan(value))
                .filter(
                    value ->
                        exceeds(type, statistics.minimum(), value)
                            || exceeds(type, value, statistics.maximum()))
                .findFirst())
        .as("a value of %s outside %s", description, statistics)
        .isEmpty();
  }

  private static boolean exceeds(Type type, Value left, Value right) {
    return !left.isNull() && !right.isNull() && Ordering.compare(type, left, right) > 0;
  }

  static boolean isNan(Value value) {
    return value instanceof Value.DoubleValue(double number) && Double.isNaN(number);
  }

  static void assertTable(RangeReader input, RandomTable expected) {
    ParquetFooter footer = ParquetFooter.read(input);
    assertThat(footer.getRowCount()).isEqualTo(expected.rowCount());
    ColumnReader reader = new ColumnReader();
    for (int i = 0; i < expected.fields().size(); i++) {
      Field field = expected.fields().get(i);
      ParquetColumn column = footer.findColumn(field.name());
      assertThat(column.getType()).isEqualTo(field.type());
      assertColumn(input, footer, column, expected.columns().get(i), reader);
    }
  }
}
