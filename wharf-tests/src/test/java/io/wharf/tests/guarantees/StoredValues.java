package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ColumnReader;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import io.wharf.type.Value;
import io.wharf.vector.ColumnVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Searches stored bytes for {@code values}, which are long strings and large integers. */
public record StoredValues(Set<Value> values) {
  private static final Pattern INLINE_FILE = Pattern.compile("PAR1.*?PAR1", Pattern.DOTALL);

  /** Also decodes a Parquet file, and those that an entry, a manifest or a checkpoint holds. */
  public boolean occurInObject(String name, byte[] content) throws IOException {
    return occurInBytes(content)
        || (name.endsWith(".parquet")
            ? occurInColumns(name, content)
            : INLINE_FILE
                .matcher(new String(content, ISO_8859_1))
                .results()
                .anyMatch(file -> occurInColumns(name, file.group().getBytes(ISO_8859_1))));
  }

  /** Searches for the encodings of Parquet's PLAIN, key sets, Protocol Buffers and SQL text. */
  boolean occurInBytes(byte[] content) throws IOException {
    List<byte[]> encodings = new ArrayList<>();
    for (Value value : values) {
      if (value instanceof Value.LongValue(long number)) {
        byte[] varint = new byte[CodedOutputStream.computeSInt64SizeNoTag(number)];
        CodedOutputStream.newInstance(varint).writeSInt64NoTag(number);
        encodings.add(varint);
        encodings.add(Long.toString(number).getBytes(UTF_8));
        encodings.add(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
        encodings.add(ByteBuffer.allocate(Long.BYTES).putLong(Long.reverseBytes(number)).array());
      } else {
        encodings.add(((Value.BytesValue) value).bytes());
      }
    }
    String text = new String(content, ISO_8859_1);
    return encodings.stream().anyMatch(encoded -> text.contains(new String(encoded, ISO_8859_1)));
  }

  private boolean occurInColumns(String name, byte[] content) {
    RangeReader input = RangeReader.of(name, content);
    ParquetFooter footer = ParquetFooter.read(input);
    ColumnReader reader = new ColumnReader();
    for (RowGroup group : footer.getRowGroups()) {
      for (ParquetColumn column : footer.getColumns()) {
        reader.open(input, group.getChunk(column));
        ColumnVector vector = reader.readRange(0, group.getRowCount());
        if (IntStream.range(0, group.getRowCount())
            .mapToObj(vector::getValue)
            .anyMatch(values::contains)) {
          return true;
        }
      }
    }
    return false;
  }
}
