package io.wharf.storage.parquet;

import io.wharf.type.Type;
import io.wharf.type.Value;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;

/** The rows of a Parquet file as parquet-java reads them, with its checksum verification on. */
record ParquetJavaOracle(MessageType schema, List<Group> rows) {
  static ParquetJavaOracle read(Path path) throws IOException {
    try (ParquetFileReader file =
        ParquetFileReader.open(
            new LocalInputFile(path),
            ParquetReadOptions.builder().usePageChecksumVerification().build())) {
      MessageType schema = file.getFileMetaData().getSchema();
      List<Group> rows = new ArrayList<>();
      for (PageReadStore group = file.readNextRowGroup();
          group != null;
          group = file.readNextRowGroup()) {
        RecordReader<Group> reader =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(group, new GroupRecordConverter(schema));
        for (long row = 0; row < group.getRowCount(); row++) {
          rows.add(reader.read());
        }
      }
      return new ParquetJavaOracle(schema, rows);
    }
  }

  void write(Path path, UnaryOperator<ExampleParquetWriter.Builder> options) throws IOException {
    try (var writer =
        options
            .apply(ExampleParquetWriter.builder(new LocalOutputFile(path)).withType(schema))
            .build()) {
      for (Group row : rows) {
        writer.write(row);
      }
    }
  }

  List<Value> getColumn(String name, Type type) {
    int index = schema.getFieldIndex(name);
    return rows.stream()
        .map(
            row ->
                row.getFieldRepetitionCount(index) == 0 ? Value.NULL : getValue(row, index, type))
        .toList();
  }

  private Value getValue(Group row, int index, Type type) {
    return switch (schema.getType(index).asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> Value.of(row.getBoolean(index, 0));
      case INT32 -> Value.of(row.getInteger(index, 0));
      case INT64 -> Value.of(row.getLong(index, 0));
      case FLOAT -> new Value.DoubleValue(row.getFloat(index, 0));
      case DOUBLE -> new Value.DoubleValue(row.getDouble(index, 0));
      case INT96 -> throw new IllegalArgumentException("parquet-java does not interpret INT96");
      case BINARY, FIXED_LEN_BYTE_ARRAY -> {
        byte[] bytes = row.getBinary(index, 0).getBytes();
        yield switch (type.kind()) {
          case TEXT, BYTEA -> new Value.BytesValue(bytes);
          case REAL ->
              new Value.DoubleValue(
                  Float.float16ToFloat(
                      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getShort()));
          default -> RandomTable.toDecimal(type, new BigInteger(bytes));
        };
      }
    };
  }
}
