package io.wharf.storage.index;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.RandomTable;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class KeyIndexTest {
  private static final List<Field> CUSTOMER =
      List.of(
          new Field(2, "customer_id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of()));

  private static DataFile describe(List<Field> fields, int rowCount) {
    return new DataFile(
        1,
        "data/1/1-ab.parquet",
        rowCount,
        0,
        0,
        List.of(),
        List.of(),
        fields.stream().map(Field::id).toList(),
        null,
        null,
        /* sortFieldIds= */ null);
  }

  private static byte[] build(long[] keys) {
    KeyIndexWriter writer = new KeyIndexWriter(CUSTOMER);
    writer.append(new Batch(keys.length, LongColumn.ofUnbounded(keys, null)));
    return Ranges.concatenate(writer.finish());
  }

  private static KeyIndex open(byte[] content, int rowCount) {
    return new KeyIndex(RangeReader.of("test.index", content), describe(CUSTOMER, rowCount), 2);
  }

  private static RoaringBitmap probe(KeyIndex index, long key) {
    RoaringBitmap positions = new RoaringBitmap();
    index.addCandidates(key, positions);
    return positions;
  }

  @Test
  void findsEveryRowOfEveryType() {
    SplittableRandom random = new SplittableRandom(1);
    RandomTable table = RandomTable.create(random, RandomTable.TYPES, 5000);
    KeyIndexWriter writer = new KeyIndexWriter(table.fields());
    table.toBatches(random).forEach(writer::append);
    RangeReader input = RangeReader.of("test.index", Ranges.concatenate(writer.finish()));
    DataFile file = describe(table.fields(), table.rowCount());

    assertThat(input.getSize()).isEqualTo(KeyIndex.computeByteSize(file));
    for (int i = 0; i < table.fields().size(); i++) {
      Field field = table.fields().get(i);
      KeyIndex index = new KeyIndex(input, file, field.id());
      Map<Value, RoaringBitmap> candidatesByValue = new HashMap<>();
      for (int row = 0; row < table.rowCount(); row++) {
        Value value = table.columns().get(i).get(row);
        if (!value.isNull()) {
          RoaringBitmap candidates =
              candidatesByValue.computeIfAbsent(
                  value, _ -> probe(index, KeyIndex.toKey(field.type(), value)));
          assertThat(candidates.contains(row)).as("row %d of %s", row, field).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 550_000, 2_200_000})
  void staysCompactAndSelectiveWithASkewedKey(int rowCount) {
    long[] keys = LongStream.range(0, rowCount).map(row -> row % 50 == 0 ? -1 : row).toArray();
    byte[] content = build(keys);
    KeyIndex index = open(content, rowCount);

    assertThat(content.length / (double) rowCount).isLessThan(rowCount < 1 << 21 ? 4.6 : 5.6);
    assertThat(
            probe(index, -1)
                .contains(
                    RoaringBitmap.bitmapOf(
                        IntStream.range(0, rowCount).filter(row -> keys[row] == -1).toArray())))
        .isTrue();
    assertThat(probe(index, rowCount - 1).contains(rowCount - 1)).isTrue();
    assertThat(
            LongStream.range(rowCount, rowCount + 10_000L)
                .filter(key -> !probe(index, key).isEmpty())
                .count())
        .isLessThan(200);
  }

  @Test
  void aDamagedIndexFailsInsteadOfMissingRows() {
    byte[] content = build(LongStream.range(0, 4096).map(row -> row % 200).toArray());
    KeyIndex index = open(content, 4096);
    int[] expected = probe(index, 7).toArray();

    int errorCount = 0;
    for (int offset = 0; offset < content.length; offset++) {
      content[offset] ^= 4;
      try {
        assertThat(probe(index, 7).toArray()).isEqualTo(expected);
      } catch (WharfException e) {
        assertThat(e.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED);
        errorCount++;
      }
      content[offset] ^= 4;
    }
    assertThat(errorCount).isGreaterThan(4 * expected.length);
    assertFailsWith(SqlState.DATA_CORRUPTED, () -> probe(open(new byte[content.length], 4096), 7));
    assertFailsWith(SqlState.DATA_CORRUPTED, () -> probe(open(Arrays.copyOf(content, 9), 4096), 7));
  }

  @Test
  void refusesANewerFormatVersion() {
    byte[] content = Arrays.copyOf(build(new long[4096]), 100);
    content[4] = 2;

    assertFailsWith(SqlState.FEATURE_NOT_SUPPORTED, () -> probe(open(content, 4096), 0));
  }

  @Test
  void smallFilesGetNoIndex() {
    assertThat(build(new long[KeyIndexWriter.MIN_ROW_COUNT - 1])).isEmpty();
  }

  /** Stored indexes would silently miss rows if any of these hashes changed. */
  @Test
  void theHashesOfFormatVersion1NeverChange() {
    assertThat(
            List.of(
                Hashing.mix(42),
                KeyIndex.toKey(Type.TEXT, Value.of("tracking-0001")),
                KeyIndex.toKey(Type.DOUBLE, new Value.DoubleValue(-0.0)),
                KeyIndex.toKey(Type.UUID, new Value.Int128Value(1, 2)),
                KeyIndex.toKey(Type.INTERVAL, new Value.Int128Value(Intervals.packHigh(1, 2), 3))))
        .containsExactly(
            7199933130570745587L,
            6767919182336617443L,
            0L,
            4717996019076358354L,
            4800297459639118882L);
  }
}
