package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.type.ColumnStatistics;
import io.wharf.type.Domain;
import io.wharf.type.Ordering;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The join keys of a set of rows: a runtime filter, and a part of a read set. Immutable and
 * thread-safe.
 *
 * <p>It holds the values of a single {@link PhysicalType#LONG} key, and otherwise the 64-bit {@link
 * Hashing} hashes of the keys. Invariant: a key that was added is always found, a key with a NULL
 * never is, and any other only if its hash collides.
 */
public final class KeySet {
  private static final int FORMAT_VERSION = 1;

  /** The parts, their union, and the serialized forms of both. */
  private static final int UNION_BYTES_PER_KEY = 24;

  private static final int MAX_DOMAIN_RANGES = 1024;

  private final List<Type> types;
  private final long[] keys;
  private final List<Domain.Range> bounds;
  private volatile @Nullable LongLookup lookup;

  /**
   * Takes ownership of {@code keys}, which are distinct and ascending.
   *
   * @param bounds the least and greatest value of each key column; empty if there are no keys
   */
  KeySet(List<Type> types, long[] keys, List<Domain.Range> bounds) {
    this.types = List.copyOf(types);
    this.keys = keys;
    this.bounds = List.copyOf(bounds);
  }

  static boolean holdsValues(List<Type> types) {
    return types.size() == 1 && types.getFirst().getPhysicalType() == PhysicalType.LONG;
  }

  /** Returns the union of one or more sets with the same types. */
  public static KeySet union(List<KeySet> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    KeySet left = union(parts.subList(0, parts.size() / 2));
    KeySet right = union(parts.subList(parts.size() / 2, parts.size()));
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    List<Domain.Range> bounds = new ArrayList<>();
    for (int i = 0; i < left.types.size(); i++) {
      bounds.add(spanRanges(left.types.get(i), left.bounds.get(i), right.bounds.get(i)));
    }
    return new KeySet(left.types, mergeKeys(left.keys, right.keys), bounds);
  }

  public List<Type> getTypes() {
    return types;
  }

  public int getSize() {
    return keys.length;
  }

  public boolean isEmpty() {
    return keys.length == 0;
  }

  /**
   * Returns a superset of the values of key column {@code keyIndex}, in a bounded number of ranges.
   */
  public Domain getDomain(int keyIndex) {
    if (!holdsValues(types)) {
      return new Domain(
          types.get(keyIndex), isEmpty() ? List.of() : List.of(bounds.get(keyIndex)), false);
    }
    List<Domain.Range> ranges = new ArrayList<>();
    int stride = Math.ceilDiv(keys.length, MAX_DOMAIN_RANGES);
    for (int i = 0; i < keys.length; i += stride) {
      ranges.add(
          Domain.Range.between(
              Value.of(keys[i]), Value.of(keys[Math.min(keys.length, i + stride) - 1])));
    }
    return new Domain(types.getFirst(), ranges, false);
  }

  /**
   * Returns false only if none of the {@code rowCount} rows that {@code statistics} describes has a
   * value of key column {@code keyIndex}.
   */
  public boolean mayOverlap(int keyIndex, ColumnStatistics statistics, long rowCount) {
    if (!holdsValues(types)) {
      return getDomain(keyIndex).mayOverlap(statistics, rowCount);
    }
    return statistics.nullCount() != rowCount
        && countBetween(
                statistics.minimum() instanceof Value.LongValue(long low) ? low : Long.MIN_VALUE,
                statistics.maximum() instanceof Value.LongValue(long high) ? high : Long.MAX_VALUE)
            > 0;
  }

  /** Returns the {@code Hashing.reduceValue} of each value of a set with one key column. */
  long[] getIndexKeys() {
    return holdsValues(types) ? keys : Arrays.stream(keys).map(Hashing::unmix).toArray();
  }

  /** Returns the index of the first key that is at least {@code low}. */
  private int findFirstAtLeast(long low) {
    int index = Arrays.binarySearch(keys, low);
    return index < 0 ? ~index : index;
  }

  /** Returns the number of keys in [low, high]. */
  private int countBetween(long low, long high) {
    return (high == Long.MAX_VALUE ? keys.length : findFirstAtLeast(high + 1))
        - findFirstAtLeast(low);
  }

  /** Returns the probe structure, which the first caller builds: most sets are only forwarded. */
  private LongLookup getLookup() {
    LongLookup result = lookup;
    return result != null ? result : buildLookup();
  }

  private synchronized LongLookup buildLookup() {
    LongLookup result = lookup;
    if (result == null) {
      result = LongLookup.create(keys);
      lookup = result;
    }
    return result;
  }

  /**
   * Stores in {@code selectedRows} the rows of {@code keyColumns} that are in this set, and returns
   * their count.
   *
   * @param hashes scratch space for one element per row
   */
  public int selectRows(Batch keyColumns, long[] hashes, int[] selectedRows) {
    long[] probes = hashes;
    if (holdsValues(types)) {
      probes = ((LongColumn) keyColumns.getColumn(0)).values();
    } else {
      Hashing.hashRows(types, keyColumns, hashes);
    }
    int count = getLookup().selectContained(probes, keyColumns.rowCount(), selectedRows);
    return removeNullRows(keyColumns, selectedRows, count);
  }

  /**
   * Removes from {@code rows[0, count)} those with a NULL in {@code batch}, and returns the new
   * count.
   */
  static int removeNullRows(Batch batch, int[] rows, int count) {
    int remainingCount = count;
    for (ColumnVector column : batch.columns()) {
      boolean[] nulls = column.nulls();
      if (nulls != null) {
        int keptCount = 0;
        for (int i = 0; i < remainingCount; i++) {
          int row = rows[i];
          rows[keptCount] = row;
          keptCount += nulls[row] ? 0 : 1;
        }
        remainingCount = keptCount;
      }
    }
    return remainingCount;
  }

  /**
   * Returns bytes that depend only on the set's content: Protocol Buffers varints, with keys as
   * deltas.
   */
  public byte[] serialize() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(64 + keys.length);
    CodedOutputStream output =
        CodedOutputStream.newInstance(bytes, Math.min(4096, 64 + keys.length));
    try {
      output.writeUInt32NoTag(FORMAT_VERSION);
      output.writeUInt32NoTag(types.size());
      output.writeUInt32NoTag(keys.length);
      for (int i = 0; i < types.size(); i++) {
        output.writeStringNoTag(types.get(i).kind().name());
        output.writeUInt32NoTag(types.get(i).precision());
        output.writeUInt32NoTag(types.get(i).scale());
        if (!isEmpty()) {
          writeValue(output, bounds.get(i).low());
          writeValue(output, bounds.get(i).high());
        }
      }
      long previous = 0;
      for (long key : keys) {
        output.writeUInt64NoTag(key - previous);
        previous = key;
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /**
   * Returns the union of serialized sets, or throws 53200 if computing it may take more than {@code
   * limitBytes}.
   */
  public static KeySet unionSerialized(List<byte[]> parts, long limitBytes) {
    long keyCount = parts.stream().mapToLong(KeySet::readKeyCount).sum();
    if (keyCount * UNION_BYTES_PER_KEY > limitBytes) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the statement's %d join or unique keys need %d bytes on the coordinator, and the limit is %d",
          keyCount,
          keyCount * UNION_BYTES_PER_KEY,
          limitBytes);
    }
    return union(parts.parallelStream().map(KeySet::deserialize).toList());
  }

  private static int readKeyCount(byte[] serialized) {
    CodedInputStream input = CodedInputStream.newInstance(serialized);
    try {
      input.readUInt32(); // The format version.
      input.readUInt32(); // The column count.
      return input.readUInt32();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static KeySet deserialize(byte[] serialized) {
    CodedInputStream input = CodedInputStream.newInstance(serialized);
    try {
      int version = input.readUInt32();
      if (version != FORMAT_VERSION) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "key set has format version %d, but this node reads only version %d",
            version,
            FORMAT_VERSION);
      }
      int columnCount = input.readUInt32();
      long[] keys = new long[input.readUInt32()];
      List<Type> types = new ArrayList<>();
      List<Domain.Range> bounds = new ArrayList<>();
      for (int i = 0; i < columnCount; i++) {
        Type type =
            new Type(TypeKind.valueOf(input.readString()), input.readUInt32(), input.readUInt32());
        types.add(type);
        if (keys.length > 0) {
          bounds.add(Domain.Range.between(readValue(input, type), readValue(input, type)));
        }
      }
      long previous = 0;
      for (int i = 0; i < keys.length; i++) {
        previous += input.readUInt64();
        keys[i] = previous;
      }
      return new KeySet(types, keys, bounds);
    } catch (IOException e) {
      throw new WharfException(
          SqlState.DATA_CORRUPTED,
          "key set of %d bytes is malformed".formatted(serialized.length),
          e);
    }
  }

  private static void writeValue(CodedOutputStream output, Value value) throws IOException {
    switch (value) {
      case Value.LongValue(long number) -> output.writeSInt64NoTag(number);
      case Value.DoubleValue(double number) ->
          output.writeFixed64NoTag(Double.doubleToLongBits(number + 0.0));
      case Value.Int128Value(long high, long low) -> {
        output.writeSInt64NoTag(high);
        output.writeSInt64NoTag(low);
      }
      case Value.BytesValue(byte[] bytes) -> output.writeByteArrayNoTag(bytes);
      case Value.NullValue() -> throw new IllegalStateException("a key set's bound is NULL");
    }
  }

  private static Value readValue(CodedInputStream input, Type type) throws IOException {
    return switch (type.getPhysicalType()) {
      case LONG -> Value.of(input.readSInt64());
      case DOUBLE -> new Value.DoubleValue(input.readDouble());
      case INT128 -> new Value.Int128Value(input.readSInt64(), input.readSInt64());
      case BYTES -> new Value.BytesValue(input.readByteArray());
    };
  }

  static Domain.Range spanRanges(Type type, Domain.Range left, Domain.Range right) {
    return Domain.Range.between(
        Ordering.compare(type, left.low(), right.low()) <= 0 ? left.low() : right.low(),
        Ordering.compare(type, left.high(), right.high()) >= 0 ? left.high() : right.high());
  }

  private static long[] mergeKeys(long[] left, long[] right) {
    long[] merged = new long[left.length + right.length];
    int leftIndex = 0;
    int rightIndex = 0;
    int count = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      long leftKey = left[leftIndex];
      long rightKey = right[rightIndex];
      merged[count++] = Math.min(leftKey, rightKey);
      leftIndex += leftKey <= rightKey ? 1 : 0;
      rightIndex += rightKey <= leftKey ? 1 : 0;
    }
    System.arraycopy(left, leftIndex, merged, count, left.length - leftIndex);
    count += left.length - leftIndex;
    System.arraycopy(right, rightIndex, merged, count, right.length - rightIndex);
    count += right.length - rightIndex;
    return count == merged.length ? merged : Arrays.copyOf(merged, count);
  }
}
