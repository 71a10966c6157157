package io.wharf.storage.parquet;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static io.wharf.storage.parquet.ParquetAssertions.load;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.schema.Field;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetRoundTripTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 31, 32, 33, 65, 257, 258, 1000, 8192, 8193, 20_000})
  void readsBackEveryTypeWithCoveringStatistics(int rowCount) {
    for (int seed = 0; seed < (rowCount <= 1000 ? 12 : 2); seed++) {
      SplittableRandom random = new SplittableRandom(100L * rowCount + seed);
      RandomTable table = RandomTable.create(random, RandomTable.TYPES, rowCount);
      ParquetWriter.WrittenFile file = table.write(random);

      ParquetAssertions.assertTable(load(file), table);
      assertThat(file.byteSize()).isEqualTo(load(file).getSize());
      ParquetFooter footer = ParquetFooter.read(load(file));
      for (int i = 0; i < table.fields().size(); i++) {
        Field field = table.fields().get(i);
        assertThat(file.statistics().get(i).withDistinctSketch(null))
            .isEqualTo(
                footer
                    .getRowGroups()
                    .getFirst()
                    .getChunk(footer.findColumn(field.id()))
                    .getStatistics());
      }
    }
  }

  @Test
  void readsBackChunksWhoseDictionaryOverflows() {
    for (int seed = 0; seed < 6; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomTable table =
          RandomTable.create(
              random, List.of(Type.TEXT, Type.BYTEA, Type.BIGINT, Type.DOUBLE), 45_000);
      ParquetAssertions.assertTable(load(table.write(random)), table);
    }
  }

  @Test
  void sketchesTheStringsOfAllAppendedWriters() {
    List<ParquetWriter> writers = new ArrayList<>();
    for (String value : List.of("first", "second", "first", "third")) {
      ParquetWriter writer =
          new ParquetWriter(
              List.of(
                  new Field(1, "word", Type.TEXT, false, null, Value.NULL, List.of(), List.of())));
      writer.append(
          new Batch(
              50, new DictionaryColumn(Dictionary.of(value.getBytes(UTF_8)), new int[50], null)));
      writers.add(writer);
    }
    writers.subList(1, writers.size()).forEach(writers.getFirst()::appendRowGroups);

    assertThat(
            writers
                .getFirst()
                .finish()
                .statistics()
                .getFirst()
                .distinctSketch()
                .estimateDistinctCount())
        .isBetween(2.5, 3.5);
  }

  @Test
  void splitsRowGroupsAndKeepsOneDictionaryForEachChunk() {
    int rowCount = ParquetWriter.ROW_GROUP_ROWS + 5000;
    ParquetWriter writer =
        new ParquetWriter(
            List.of(
                new Field(1, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of()),
                new Field(2, "status", Type.TEXT, false, null, Value.NULL, List.of(), List.of())));
    Dictionary statuses = new Dictionary("newsent".getBytes(UTF_8), new int[] {0, 3, 7}, 2);
    writer.append(
        new Batch(
            rowCount,
            LongColumn.ofUnbounded(LongStream.range(0, rowCount).toArray(), null),
            new DictionaryColumn(
                statuses, IntStream.range(0, rowCount).map(row -> row % 3 % 2).toArray(), null)));
    ParquetWriter.WrittenFile file = writer.finish();
    RangeReader input = load(file);
    ParquetFooter footer = ParquetFooter.read(input);

    assertThat(file.statistics().getFirst())
        .isEqualTo(new ColumnStatistics(1, Value.of(0), Value.of(rowCount - 1), 0, 0, null));
    assertThat(footer.getRowGroups())
        .extracting(RowGroup::getFirstRow)
        .containsExactly(0L, 1L << 20);
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : footer.getRowGroups()) {
      reader.open(input, group.getChunk(footer.findColumn(1)));
      LongColumn ids = (LongColumn) reader.readRange(4999, 1);
      assertThat(ids.values()[0]).isEqualTo(group.getFirstRow() + 4999);
      assertThat(ids.minimum()).isEqualTo(group.getFirstRow());
      reader.open(input, group.getChunk(footer.findColumn(2)));
      Dictionary first = ((DictionaryColumn) reader.readRange(0, 1)).dictionary();
      int[] rows = {(int) (1 + 3 - group.getFirstRow() % 3), group.getRowCount() - 1};
      DictionaryColumn selected = (DictionaryColumn) reader.readSelected(rows, 0, 2);
      assertThat(selected.dictionary()).isSameAs(first);
      assertThat(selected.getValue(0)).isEqualTo(Value.of("sent"));
    }
  }

  @Test
  void endsPagesEarlyForLargeValues() {
    byte[] value = new byte[5000];
    ParquetWriter writer =
        new ParquetWriter(
            List.of(
                new Field(1, "photo", Type.BYTEA, false, null, Value.NULL, List.of(), List.of())));
    for (int row = 0; row < 2000; row++) {
      ByteArrays.putInt(value, 0, row);
      writer.append(new Batch(1, Dictionary.of(value).toColumn()));
    }
    RangeReader input = load(writer.finish());
    ParquetFooter footer = ParquetFooter.read(input);

    assertThat(
            footer
                .getRowGroups()
                .getFirst()
                .getChunk(footer.findColumn(1))
                .getPageIndex(input)
                .getPageCount())
        .isEqualTo(3);
    assertThat(ParquetAssertions.readColumn(input, footer, footer.findColumn(1)).getLast())
        .isEqualTo(new Value.BytesValue(value));
  }

  @Test
  void sparseReadsSkipPagesWithoutSelectedRows() {
    long[] values = new SplittableRandom(1).longs(10L * ParquetWriter.PAGE_ROWS).toArray();
    ParquetWriter writer =
        new ParquetWriter(
            List.of(
                new Field(1, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of())));
    writer.append(new Batch(values.length, LongColumn.ofUnbounded(values, null)));
    byte[] content = Ranges.concatenate(writer.finish().parts());
    Arrays.fill(content, content.length / 4, content.length * 3 / 4, (byte) 0);
    RangeReader input = RangeReader.of("test.parquet", content);
    ParquetFooter footer = ParquetFooter.read(input);
    ColumnReader reader = new ColumnReader();
    reader.open(input, footer.getRowGroups().getFirst().getChunk(footer.findColumn(1)));

    assertThat(ParquetAssertions.toValues(reader.readSelected(new int[] {5, 80_000}, 0, 2), 2))
        .containsExactly(Value.of(values[5]), Value.of(values[80_000]));
    assertFailsWith(SqlState.DATA_CORRUPTED, () -> reader.readSelected(new int[] {40_000}, 0, 1));
  }

  @Test
  void truncatedBoundsOfTextAreValidText() {
    for (Value value :
        RandomTable.create(new SplittableRandom(2), Collections.nCopies(30, Type.TEXT), 50)
            .columns()
            .stream()
            .flatMap(List::stream)
            .toList()) {
      if (value instanceof Value.BytesValue(byte[] bytes)) {
        Value minimum = Bounds.truncateMinimum(Type.TEXT, bytes, 0, bytes.length);
        Value maximum = Bounds.truncateMaximum(Type.TEXT, bytes, 0, bytes.length);
        assertThat(Value.of(minimum.toString())).isEqualTo(minimum);
        assertThat(Value.of(maximum.toString())).isEqualTo(maximum);
        assertThat(Ordering.compare(Type.TEXT, value, maximum)).isNotPositive();
      }
    }
  }

  @Test
  void truncatedBoundsOfJsonAreValidText() {
    byte[] json = ("\"" + "ÿ".repeat(40) + "\"").getBytes(UTF_8);
    Value minimum = Bounds.truncateMinimum(Type.JSONB, json, 0, json.length);
    Value maximum = Bounds.truncateMaximum(Type.JSONB, json, 0, json.length);

    assertThat(Value.of(minimum.toString())).isEqualTo(minimum);
    assertThat(Value.of(maximum.toString())).isEqualTo(maximum);
  }

  @Test
  void countsWidePagesForEachRowGroup() {
    ParquetWriter writer = new ParquetWriter(List.of(Field.create(1, "body", Type.TEXT, true)));
    ColumnBuilder wide = new ColumnBuilder(Type.TEXT);
    wide.appendValue(Value.of("x".repeat(4 << 20)));
    ColumnBuilder narrow = new ColumnBuilder(Type.TEXT);
    Collections.nCopies(3 * ParquetWriter.PAGE_ROWS, Value.of("y")).forEach(narrow::appendValue);

    for (int page = 0; page < 16; page++) {
      writer.append(new Batch(1, wide.getView()));
    }
    writer.append(new Batch(narrow.getRowCount(), narrow.getView()));

    assertThat(ParquetFooter.read(load(writer.finish())).getRowGroups())
        .extracting(RowGroup::getRowCount)
        .containsExactly(8, 8, 3 * ParquetWriter.PAGE_ROWS);
  }

  @Test
  void writesAFileWithoutRows() {
    ParquetFooter footer =
        ParquetFooter.read(
            load(
                new ParquetWriter(
                        List.of(
                            new Field(
                                1,
                                "id",
                                Type.BIGINT,
                                false,
                                null,
                                Value.NULL,
                                List.of(),
                                List.of())))
                    .finish()));

    assertThat(footer.getRowGroups()).isEmpty();
    assertThat(footer.findColumn("ID")).isSameAs(footer.findColumn(1)).isNotNull();
    assertThat(footer.findColumn(2)).isNull();
  }

  @Test
  void refusesNullInARequiredField() {
    ParquetWriter writer =
        new ParquetWriter(
            List.of(
                new Field(1, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of())));

    assertFailsWith(
        SqlState.NOT_NULL_VIOLATION,
        () ->
            writer.append(new Batch(1, LongColumn.ofUnbounded(new long[1], new boolean[] {true}))));
  }
}
