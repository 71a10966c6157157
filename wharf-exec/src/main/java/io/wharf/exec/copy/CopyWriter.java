package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.storage.parquet.ParquetWriter;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Writes the output of COPY TO. */
public final class CopyWriter {
  private static final long MAX_ROW_GROUP_BYTES = 32L << 20;

  private CopyWriter() {}

  /**
   * Returns a sink that writes to {@code output}: text and CSV with one write for each row. The
   * caller finishes the sink, then closes {@code output}.
   *
   * @param memory covers the buffered row group of a Parquet file
   */
  public static BatchSink open(
      OutputStream output,
      List<ResultColumn> columns,
      CopyOptions options,
      ZoneId timeZone,
      UUID warehouseId,
      MemoryReservation memory) {
    return open(output, columns, _ -> true, options, timeZone, warehouseId, memory);
  }

  /**
   * Like the other {@code open}, for batches of the columns whose indexes satisfy {@code isStored}.
   * The others still take field ids, so that a table with all {@code columns} can adopt the file.
   */
  static BatchSink open(
      OutputStream output,
      List<ResultColumn> columns,
      IntPredicate isStored,
      CopyOptions options,
      ZoneId timeZone,
      UUID warehouseId,
      MemoryReservation memory) {
    if (options.header() == CopyOptions.Header.MATCH
        || options.rejectLimit() > 0
        || !options.forceNull().isEmpty()
        || !options.forceNotNull().isEmpty()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "HEADER match, ON_ERROR, FORCE_NULL and FORCE_NOT_NULL cannot be used with COPY TO");
    }
    return options.format() == CopyOptions.Format.PARQUET
        ? openParquet(output, columns, isStored, warehouseId, memory)
        : new RecordWriter(
            output,
            IntStream.range(0, columns.size()).filter(isStored).mapToObj(columns::get).toList(),
            options,
            timeZone);
  }

  private static BatchSink openParquet(
      OutputStream output,
      List<ResultColumn> columns,
      IntPredicate isStored,
      UUID warehouseId,
      MemoryReservation memory) {
    Set<String> names = new HashSet<>();
    List<Field> fields = new ArrayList<>();
    int lastFieldId = 0;
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      if (!names.add(column.name())) {
        throw WharfException.format(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" occurs twice, but Parquet needs distinct names",
            column.name());
      }
      Type type = column.type().isArray() ? Decimals.toColumnType(column.type()) : column.type();
      if (isStored.test(index)) {
        fields.add(Field.create(lastFieldId + 1, column.name(), type, true));
      }
      lastFieldId += 1 + type.countDescendants();
    }
    ParquetWriter writer = ParquetWriter.createForExport(fields, warehouseId);
    WritableByteChannel channel = Channels.newChannel(output);
    Consumer<ByteBuffer> partWriter =
        part -> {
          try {
            channel.write(part);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return new BatchSink() {
      @Override
      public boolean accept(Batch batch) {
        writer.append(batch);
        writer.limitMemory(memory, MAX_ROW_GROUP_BYTES, partWriter);
        return true;
      }

      @Override
      public void finish() {
        writer.finish().parts().forEach(partWriter);
      }
    };
  }
}
