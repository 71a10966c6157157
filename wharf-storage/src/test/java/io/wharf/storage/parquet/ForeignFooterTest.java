package io.wharf.storage.parquet;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.BsonType;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.LogicalTypes;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Footers that defective or newer writers produce. A wrong bound would prune matching rows. */
class ForeignFooterTest {
  private static final String WRITER = "parquet-cpp-arrow version 4.0.0";

  /** As signed bytes, 0x0080 precedes 0x0001, which precedes 0x0100: the minimum 1 is lost. */
  @ParameterizedTest
  @ValueSource(strings = {"parquet-cpp version 1.5.1-SNAPSHOT", "Polars", ""})
  void ignoresBoundsOfBinaryDecimalsFromUnlistedWriters(String writer) {
    SchemaElement decimal = describeColumn(Type.FIXED_LEN_BYTE_ARRAY, LogicalTypes.DECIMAL(0, 4));
    decimal.setType_length(2);

    assertHasNoBounds(encodeFile(writer, decimal, "0080", "0100"));
    assertThat(readStatistics(encodeFile(WRITER, decimal, "0080", "0100")).minimum())
        .isEqualTo(Value.of(128));
  }

  @Test
  void ignoresReversedBounds() {
    SchemaElement unsigned =
        describeColumn(Type.INT32, LogicalType.INTEGER(new IntType((byte) 32, false)));

    assertHasNoBounds(encodeFile(WRITER, unsigned, "00000080", "01000000"));
    assertThat(readStatistics(encodeFile(WRITER, unsigned, "01000000", "00000080")).maximum())
        .isEqualTo(Value.of(1L << 31));
  }

  @Test
  void ignoresBoundsOfAColumnWhoseLogicalTypeIsIgnored() {
    SchemaElement timestamp =
        describeColumn(Type.FIXED_LEN_BYTE_ARRAY, LogicalTypes.TIMESTAMP_MICROS).setType_length(12);
    assertHasNoBounds(
        encodeFile(WRITER, timestamp, "01" + "00".repeat(11), "0101" + "00".repeat(10)));

    byte[] json = encodeFile(Type.BYTE_ARRAY, LogicalType.JSON(new JsonType()));
    byte[] bson = encodeFile(Type.BYTE_ARRAY, LogicalType.BSON(new BsonType()));
    assertThat(readStatistics(json).minimum()).isEqualTo(Value.of("a"));
    assertHasNoBounds(replaceUnionMember(json, bson));
  }

  @Test
  void reportsAnUnknownTimeUnitAsUnsupported() {
    byte[] file =
        replaceUnionMember(
            encodeFile(Type.INT64, LogicalTypes.TIMESTAMP_MICROS),
            encodeFile(Type.INT64, LogicalTypes.TIMESTAMP_MILLIS));

    ParquetColumn column = readFooter(file).getColumns().getFirst();
    assertFailsWith(SqlState.FEATURE_NOT_SUPPORTED, column::getType);
  }

  /** Gives the unassigned field id 9 to the union member in which the two files differ. */
  private static byte[] replaceUnionMember(byte[] file, byte[] otherFile) {
    byte[] changed = file.clone();
    int index = Arrays.mismatch(file, otherFile);
    changed[index] = (byte) (0x90 | (file[index] & 0x0F));
    return changed;
  }

  private static void assertHasNoBounds(byte[] file) {
    ColumnStatistics statistics = readStatistics(file);
    assertThat(List.of(statistics.minimum(), statistics.maximum())).containsOnly(Value.NULL);
  }

  private static ColumnStatistics readStatistics(byte[] file) {
    ParquetFooter footer = readFooter(file);
    return footer
        .getRowGroups()
        .getFirst()
        .getChunk(footer.getColumns().getFirst())
        .getStatistics();
  }

  private static ParquetFooter readFooter(byte[] file) {
    return ParquetFooter.read(RangeReader.of("foreign.parquet", file));
  }

  private static SchemaElement describeColumn(Type type, LogicalType logical) {
    return new SchemaElement("c")
        .setType(type)
        .setRepetition_type(FieldRepetitionType.REQUIRED)
        .setLogicalType(logical);
  }

  private static byte[] encodeFile(Type type, LogicalType logical) {
    return encodeFile(WRITER, describeColumn(type, logical), "61", "62");
  }

  /** Returns a file without pages. The bounds are hexadecimal. */
  private static byte[] encodeFile(
      String writer, SchemaElement column, String minimum, String maximum) {
    ColumnMetaData chunk =
        new ColumnMetaData(
                column.getType(),
                List.of(Encoding.PLAIN),
                List.of(column.getName()),
                CompressionCodec.UNCOMPRESSED,
                3,
                1,
                1,
                Integer.BYTES)
            .setStatistics(
                new Statistics()
                    .setMin_value(HexFormat.of().parseHex(minimum))
                    .setMax_value(HexFormat.of().parseHex(maximum)));
    var group =
        new org.apache.parquet.format.RowGroup(
            List.of(new org.apache.parquet.format.ColumnChunk(0).setMeta_data(chunk)), 1, 3);
    ByteOutput output = new ByteOutput();
    output.writeInt(ParquetFooter.MAGIC);
    output.writeThrift(
        new FileMetaData(
                1,
                List.of(new SchemaElement("table").setNum_children(1), column),
                3,
                List.of(group))
            .setCreated_by(writer)
            .setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
        Util::writeFileMetaData);
    output.writeInt(output.getSize() - Integer.BYTES);
    output.writeInt(ParquetFooter.MAGIC);
    return output.toArray();
  }
}
