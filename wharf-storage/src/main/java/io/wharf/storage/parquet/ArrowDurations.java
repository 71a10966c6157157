package io.wharf.storage.parquet;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/** Arrow stores a duration as a plain INT64, and its unit in the file's {@code ARROW:schema}. */
public final class ArrowDurations {
  private static final String SCHEMA_KEY = "ARROW:schema";
  private static final int CONTINUATION_MARKER = -1;

  private ArrowDurations() {}

  /** Returns null if the file has no Arrow schema. */
  static @Nullable String findSchema(FileMetaData metadata) {
    return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())
        .stream()
        .filter(entry -> SCHEMA_KEY.equals(entry.getKey()))
        .findFirst()
        .map(KeyValue::getValue)
        .orElse(null);
  }

  /** Returns the unit of the first duration at any depth of each column, by column name. */
  static Map<String, TimeUnit> decodeUnits(String encodedSchema) {
    Map<String, TimeUnit> units = new HashMap<>();
    try {
      ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encodedSchema));
      // The message's length follows the marker, which writers before Arrow 0.15 omit.
      message.position(
          message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
      if (Message.getRootAsMessage(message).header(new Schema()) instanceof Schema schema) {
        // The offsets of an invalid schema may form a cycle, but a valid field takes several bytes.
        int remainingCount = message.capacity();
        for (int index = 0; index < schema.fieldsLength(); index++) {
          String name = String.valueOf(schema.fields(index).name());
          Deque<Field> fields = new ArrayDeque<>(List.of(schema.fields(index)));
          while (!fields.isEmpty()) {
            Field field = fields.removeFirst();
            if (field.typeType() == Type.Duration
                && field.type(new Duration()) instanceof Duration duration) {
              units.putIfAbsent(
                  name,
                  TimeUnit.valueOf(org.apache.arrow.flatbuf.TimeUnit.name(duration.unit()) + "S"));
            }
            for (int child = 0; child < field.childrenLength(); child++) {
              if (--remainingCount < 0) {
                throw new IllegalArgumentException("more fields than bytes");
              }
              fields.addLast(field.children(child));
            }
          }
        }
      }
      return units;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new MalformedDataException("its %s is invalid: %s", SCHEMA_KEY, e);
    }
  }

  /** Converts durations to intervals. Nanoseconds are truncated, or refused if {@code isExact}. */
  public static Int128Column convertToIntervals(
      LongColumn durations, int rowCount, TimeUnit unit, boolean isExact) {
    long[] microseconds = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      microseconds[row] = durations.isNull(row) ? 0 : unit.toMicros(durations.values()[row]);
      if (isExact
          && unit == TimeUnit.NANOSECONDS
          && !durations.isNull(row)
          && TimeUnit.MICROSECONDS.toNanos(microseconds[row]) != durations.values()[row]) {
        throw ValueConverter.createPrecisionError(/* isNested= */ false);
      }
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
