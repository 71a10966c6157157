package io.wharf.storage.parquet;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.RangeReader;
import io.wharf.storage.Ranges;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetCorruptionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void aFlippedBitInASmallFileNeverChangesRows(int rowCount) {
    SplittableRandom random = new SplittableRandom(rowCount);
    RandomTable table =
        RandomTable.create(
            random,
            List.of(Type.BOOLEAN, Type.INTEGER, Type.INTEGER, Type.TEXT, Type.TEXT),
            rowCount);
    assertDetectsFlippedBits(table.write(random), table.columns());
  }

  @Test
  void aFlippedBitInAFileWithPageIndexesNeverChangesRows() {
    List<Value> values =
        IntStream.range(0, 8300)
            .mapToObj(row -> row % 4000 == 0 ? Value.NULL : Value.of("s" + row % 3))
            .toList();
    RandomTable table =
        new RandomTable(
            List.of(
                new Field(1, "status", Type.TEXT, true, null, Value.NULL, List.of(), List.of())),
            List.of(values),
            values.size());
    assertDetectsFlippedBits(table.write(new SplittableRandom(0)), table.columns());
  }

  private static void assertDetectsFlippedBits(
      ParquetWriter.WrittenFile file, List<List<Value>> expected) {
    byte[] content = Ranges.concatenate(file.parts());
    RangeReader input = RangeReader.of("test.parquet", content);
    int errorCount = 0;
    for (int bit = 0; bit < content.length * 8; bit++) {
      content[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        ParquetFooter footer = ParquetFooter.read(input);
        for (int i = 0; i < expected.size(); i++) {
          ParquetColumn column = footer.getColumns().get(i);
          footer.getRowGroups().getFirst().getChunk(column).getPageIndex(input);
          ParquetAssertions.assertSameValues(
              "bit " + bit, ParquetAssertions.readColumn(input, footer, column), expected.get(i));
        }
      } catch (WharfException e) {
        assertThat(e.getSqlState()).as("bit %d: %s", bit, e).isEqualTo(SqlState.DATA_CORRUPTED);
        errorCount++;
      }
      content[bit / 8] ^= (byte) (1 << (bit % 8));
    }
    assertThat(errorCount).isGreaterThan(content.length * 7);
  }

  @Test
  void refusesTruncatedFiles() {
    SplittableRandom random = new SplittableRandom(0);
    byte[] content =
        Ranges.concatenate(RandomTable.create(random, List.of(Type.TEXT), 3).write(random).parts());
    for (int length = 0; length < content.length; length++) {
      RangeReader input = RangeReader.of("short.parquet", Arrays.copyOf(content, length));
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> ParquetFooter.read(input))
          .hasMessageContaining("short.parquet");
    }
  }

  @Test
  void refusesANewerFormatVersion() {
    SplittableRandom random = new SplittableRandom(0);
    byte[] content =
        Ranges.concatenate(RandomTable.create(random, List.of(Type.TEXT), 3).write(random).parts());
    int footerEnd = content.length - 8;
    int versionStart = footerEnd - ByteArrays.getInt(content, footerEnd) - 12;
    ByteArrays.putInt(content, versionStart, 3);
    ByteArrays.putInt(
        content,
        versionStart - 4,
        Checksums.compute(content, versionStart, footerEnd - versionStart));

    assertFailsWith(
            SqlState.FEATURE_NOT_SUPPORTED,
            () -> ParquetFooter.read(RangeReader.of("new.parquet", content)))
        .hasMessageContaining("version 3");
  }
}
