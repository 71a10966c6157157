package io.wharf.table.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.DistinctSketch;
import io.wharf.storage.file.DataFile;
import io.wharf.type.PhysicalType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Spliterator;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file's column statistics in their stored form, decoded on access. It takes about a fifth of the
 * memory of the records, and most queries never read it.
 */
public final class PackedStatistics extends AbstractList<ColumnStatistics> {
  /** For a smaller file, decoded statistics would be a notable share of its cached columns. */
  private static final int MIN_RETAINING_ROW_COUNT = 2048;

  private final byte[] bytes;

  /** The columns that scans have asked for. A race only decodes one again. */
  private volatile List<ColumnStatistics> retainedColumns = List.of();

  /** Takes ownership of {@code bytes}. */
  PackedStatistics(byte[] bytes) {
    this.bytes = bytes;
  }

  public static PackedStatistics pack(List<ColumnStatistics> statistics) {
    if (statistics instanceof PackedStatistics packed) {
      return packed;
    }
    ByteString.Output buffer = ByteString.newOutput(512);
    CodedOutputStream output = CodedOutputStream.newInstance(buffer, 512);
    try {
      for (ColumnStatistics column : statistics) {
        output.writeInt32NoTag(column.fieldId());
        output.writeMessageNoTag(
            Stored.ColumnStatistics.newBuilder()
                .setMinimum(ValueCodec.encodeValue(column.minimum()))
                .setMaximum(ValueCodec.encodeValue(column.maximum()))
                .setNullCount(column.nullCount())
                .setNanCount(column.nanCount())
                .setDistinctSketch(
                    column.distinctSketch() == null
                        ? ByteString.EMPTY
                        : ByteString.copyFrom(column.distinctSketch().state()))
                .build());
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new PackedStatistics(buffer.toByteString().toByteArray());
  }

  /** Returns null if {@code file} has no statistics for {@code field}. Decodes no other column. */
  public static @Nullable ColumnStatistics find(DataFile file, Field field) {
    return find(file, field.id(), field.type().getPhysicalType());
  }

  public static @Nullable ColumnStatistics find(DataFile file, int fieldId, PhysicalType type) {
    ColumnStatistics stored = findStored(file.statistics(), fieldId);
    return stored == null ? null : stored.convertTo(type);
  }

  /** Like {@link DataFile#isTrusted}, but decodes only the partition columns. */
  public static boolean isTrusted(DataFile file, TableDefinition table) {
    return file.statistics() instanceof PackedStatistics packed
        ? file.isTrusted(table, packed::decode)
        : file.isTrusted(table);
  }

  private static @Nullable ColumnStatistics findStored(
      List<ColumnStatistics> statistics, int fieldId) {
    for (ColumnStatistics column :
        statistics instanceof PackedStatistics packed
            ? packed.decode(id -> id == fieldId, 1)
            : statistics) {
      if (column.fieldId() == fieldId) {
        return column;
      }
    }
    return null;
  }

  /** Like {@link #find}, for callers that ask in every query and need no sketch. */
  public static @Nullable ColumnStatistics findAndRetain(DataFile file, Field field) {
    if (file.rowCount() < MIN_RETAINING_ROW_COUNT
        || !(file.statistics() instanceof PackedStatistics packed)) {
      return find(file, field);
    }
    List<ColumnStatistics> retained = packed.retainedColumns;
    ColumnStatistics column = findStored(retained, field.id());
    if (column == null) {
      column = findStored(packed, field.id());
      if (column == null) {
        return null;
      }
      column = column.withDistinctSketch(null);
      packed.retainedColumns = Stream.concat(retained.stream(), Stream.of(column)).toList();
    }
    return column.convertTo(field.type().getPhysicalType());
  }

  ByteString getBytes() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public int getByteCount() {
    return bytes.length;
  }

  @Override
  public Iterator<ColumnStatistics> iterator() {
    return decode(_ -> true).iterator();
  }

  @Override
  public ListIterator<ColumnStatistics> listIterator(int index) {
    return decode(_ -> true).listIterator(index);
  }

  @Override
  public Spliterator<ColumnStatistics> spliterator() {
    return decode(_ -> true).spliterator();
  }

  @Override
  public ColumnStatistics get(int index) {
    return decode(_ -> true).get(index);
  }

  @Override
  public int size() {
    int[] columnCount = {0};
    decode(_ -> ++columnCount[0] < 0);
    return columnCount[0];
  }

  private List<ColumnStatistics> decode(IntPredicate selectsFieldId) {
    return decode(selectsFieldId, Integer.MAX_VALUE);
  }

  private List<ColumnStatistics> decode(IntPredicate selectsFieldId, int maxColumnCount) {
    List<ColumnStatistics> columns = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      while (columns.size() < maxColumnCount && !input.isAtEnd()) {
        int fieldId = input.readInt32();
        int length = input.readRawVarint32();
        if (!selectsFieldId.test(fieldId)) {
          input.skipRawBytes(length);
          continue;
        }
        int outerLimit = input.pushLimit(length);
        Stored.ColumnStatistics column = Stored.ColumnStatistics.parseFrom(input);
        input.popLimit(outerLimit);
        columns.add(
            new ColumnStatistics(
                fieldId,
                ValueCodec.decodeValue(column.getMinimum()),
                ValueCodec.decodeValue(column.getMaximum()),
                column.getNullCount(),
                column.getNanCount(),
                DistinctSketch.tryDecode(column.getDistinctSketch().toByteArray())));
      }
    } catch (IOException e) {
      throw new WharfException(SqlState.DATA_CORRUPTED, "stored file statistics are invalid", e);
    }
    return columns;
  }
}
