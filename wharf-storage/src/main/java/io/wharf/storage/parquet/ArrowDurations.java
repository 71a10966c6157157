package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.RangeReader;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/** Arrow stores a duration as a plain INT64, and its unit in the file's {@code ARROW:schema}. */
public final class ArrowDurations {
  private static final String SCHEMA_KEY = "ARROW:schema";
  private static final int CONTINUATION_MARKER = -1;

  private ArrowDurations() {}

  /** Returns the unit of {@code column}, or null if it is not an Arrow duration. */
  public static @Nullable TimeUnit findUnit(RangeReader input, ParquetColumn column) {
    return ParquetFooter.readMetadata(
            input,
            (metadata, _) ->
                Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())
                    .stream()
                    .filter(entry -> SCHEMA_KEY.equals(entry.getKey()))
                    .findFirst()
                    .map(KeyValue::getValue)
                    .map(schema -> decodeUnit(schema, column.getName())))
        .orElse(null);
  }

  private static @Nullable TimeUnit decodeUnit(String encodedSchema, String columnName) {
    try {
      ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema));
      // The message's length follows the marker, which writers before Arrow 0.15 omit.
      message.position(
          message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
      if (Message.getRootAsMessage(message).header(new Schema()) instanceof Schema schema) {
        for (int index = 0; index < schema.fieldsLength(); index++) {
          Field field = schema.fields(index);
          if (columnName.equals(field.name())
              && field.typeType() == Type.Duration
              && field.type(new Duration()) instanceof Duration duration) {
            return TimeUnit.valueOf(org.apache.arrow.flatbuf.TimeUnit.name(duration.unit()) + "S");
          }
        }
      }
      return null;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new MalformedDataException("its %s is invalid: %s", SCHEMA_KEY, e);
    }
  }

  /** Converts durations to intervals. Nanoseconds are truncated to microseconds. */
  public static Int128Column convertToIntervals(LongColumn durations, int rowCount, TimeUnit unit) {
    long[] microseconds = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      microseconds[row] = durations.isNull(row) ? 0 : unit.toMicros(durations.values()[row]);
      // The conversion saturates.
      if (microseconds[row] == Long.MAX_VALUE || microseconds[row] == Long.MIN_VALUE) {
        throw WharfException.format(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "a duration of %d %s is out of range for type interval",
            durations.values()[row],
            unit);
      }
    }
    return new Int128Column(new long[rowCount], microseconds, durations.nulls());
  }
}
