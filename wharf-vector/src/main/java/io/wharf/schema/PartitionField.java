package io.wharf.schema;

import com.dynatrace.hash4j.hashing.Hasher32;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.type.DateTimes;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Set;

/**
 * One component of a table's partition key.
 *
 * @param bucketCount 0 unless the transform is {@link Transform#BUCKET}
 */
public record PartitionField(int fieldId, Transform transform, int bucketCount) {
  private static final Hasher32 BUCKET_HASHER = Hashing.murmur3_32();
  private static final Set<TypeKind> OTHER_BUCKET_KINDS =
      Set.of(
          TypeKind.DECIMAL,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.UUID,
          TypeKind.BYTEA);

  /**
   * The function of the column that all rows of a data file share. The value of an hour is its
   * first timestamp, and that of a longer period its first date, in UTC.
   */
  public enum Transform {
    IDENTITY,
    HOUR,
    DAY,
    MONTH,
    YEAR,
    BUCKET
  }

  public boolean isBucket() {
    return transform == Transform.BUCKET;
  }

  /** Returns the type of the partition values of a column of {@code type}. */
  public Type getResultType(Type type) {
    return switch (transform) {
      case IDENTITY -> type;
      case HOUR -> Type.TIMESTAMP;
      case DAY, MONTH, YEAR -> Type.DATE;
      case BUCKET -> Type.INTEGER;
    };
  }

  /** Returns the partition value of the non-null {@code value}. */
  public Value applyTransform(Type type, Value value) {
    return switch (transform) {
      case IDENTITY -> value;
      case HOUR -> {
        long timestamp = ((Value.LongValue) value).value();
        yield Value.of(timestamp - Math.floorMod(timestamp, DateTimes.MICROSECONDS_PER_HOUR));
      }
      case DAY -> Value.of(toDate(type, value).toEpochDay());
      case MONTH -> Value.of(toDate(type, value).withDayOfMonth(1).toEpochDay());
      case YEAR -> Value.of(toDate(type, value).withDayOfYear(1).toEpochDay());
      case BUCKET -> Value.of(computeBucket(type, value, bucketCount));
    };
  }

  /** Returns whether Iceberg defines the bucket transform for {@code type}. */
  public static boolean supportsBuckets(Type type) {
    return type.isInteger() || type.isString() || OTHER_BUCKET_KINDS.contains(type.kind());
  }

  /**
   * Applies Iceberg's bucket transform, whose result does not change when {@code type} is widened.
   */
  public static int computeBucket(Type type, Value value, int bucketCount) {
    boolean isDecimal = type.kind() == TypeKind.DECIMAL;
    int hash =
        switch (value) {
          case Value.LongValue(long number) ->
              isDecimal ? hashDecimal(number >> 63, number) : BUCKET_HASHER.hashLongToInt(number);
          case Value.Int128Value(long high, long low) ->
              isDecimal
                  ? hashDecimal(high, low)
                  : BUCKET_HASHER.hashBytesToInt(
                      ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
          case Value.BytesValue(byte[] bytes) -> BUCKET_HASHER.hashBytesToInt(bytes);
          case Value.DoubleValue _, Value.NullValue _ ->
              throw new IllegalArgumentException("value " + value + " has no bucket");
        };
    return (hash & Integer.MAX_VALUE) % bucketCount;
  }

  /** Like {@link #computeBucket}, for a 64-bit value that is no decimal. */
  static int computeLongBucket(long value, int bucketCount) {
    return (BUCKET_HASHER.hashLongToInt(value) & Integer.MAX_VALUE) % bucketCount;
  }

  private static int hashDecimal(long high, long low) {
    return BUCKET_HASHER.hashBytesToInt(Int128.toBigInteger(high, low).toByteArray());
  }

  private static LocalDate toDate(Type type, Value value) {
    long stored = ((Value.LongValue) value).value();
    return LocalDate.ofEpochDay(type.kind() == TypeKind.DATE ? stored : DateTimes.getDate(stored));
  }
}
