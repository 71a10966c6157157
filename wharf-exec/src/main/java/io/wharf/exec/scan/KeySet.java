package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.memory.HeapGuard;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The join keys of a set of rows: a runtime filter, and a part of a read set. Immutable and
 * thread-safe.
 *
 * <p>It holds the values of a single {@link PhysicalType#LONG} key, and otherwise the 64-bit {@link
 * Hashing} hashes of the keys. Invariant: a key that was added is always found, a key with a NULL
 * never is, and any other only if its hash collides.
 *
 * <p>A large set keeps its keys in the store, and only their directory travels between nodes: see
 * {@link KeySetStore}.
 */
public final class KeySet {
  /** Takes the place of a version in messages between nodes, and is never stored. */
  private static final int BITMAP_FORMAT_TAG = 0;

  private static final int RESIDENT_FORMAT_VERSION = 1;
  private static final int STORED_FORMAT_VERSION = 2;

  /** The parts, their union, and the serialized forms of both. */
  private static final int UNION_BYTES_PER_KEY = 24;

  private static final int MAX_DOMAIN_RANGES = 1024;
  private static final int RANGES_PER_QUANTILE = 8;

  private final List<Type> types;
  private final SortedKeys keys;
  private final List<Domain.Range> bounds;

  /**
   * Takes ownership of {@code keys}, which are distinct and ascending.
   *
   * @param bounds the least and greatest value of each key column; empty if there are no keys
   */
  KeySet(List<Type> types, long[] keys, List<Domain.Range> bounds) {
    this(types, new ResidentKeys(keys), bounds);
  }

  KeySet(List<Type> types, SortedKeys keys, List<Domain.Range> bounds) {
    this.types = List.copyOf(types);
    this.keys = keys;
    this.bounds = List.copyOf(bounds);
  }

  static boolean holdsValues(List<Type> types) {
    return types.size() == 1 && types.getFirst().getPhysicalType() == PhysicalType.LONG;
  }

  /** Returns the union of one or more sets in memory that have the same types. */
  public static KeySet union(List<KeySet> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    KeySet left = union(parts.subList(0, parts.size() / 2));
    KeySet right = union(parts.subList(parts.size() / 2, parts.size()));
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    MorselScheduler.yieldIfPreempted();
    SortedKeys united = BitmapKeys.tryUnite(left.keys, right.keys);
    return new KeySet(
        left.types,
        united != null
            ? united
            : new ResidentKeys(ResidentKeys.mergeKeys(left.keys.toArray(), right.keys.toArray())),
        spanBounds(List.of(left, right)));
  }

  /** Returns the bounds of the union of nonempty {@code sets}. */
  static List<Domain.Range> spanBounds(List<KeySet> sets) {
    List<Domain.Range> bounds = new ArrayList<>(sets.getFirst().bounds);
    for (KeySet set : sets) {
      for (int i = 0; i < bounds.size(); i++) {
        bounds.set(i, spanRanges(set.types.get(i), bounds.get(i), set.bounds.get(i)));
      }
    }
    return bounds;
  }

  public List<Type> getTypes() {
    return types;
  }

  public long getSize() {
    return keys.getCount();
  }

  public boolean isEmpty() {
    return keys.getCount() == 0;
  }

  /** Returns whether the keys are in the store, and this set has only their directory. */
  public boolean isStored() {
    return keys instanceof ChunkDirectory;
  }

  /** Returns the objects that hold the keys: none unless the set {@link #isStored}. */
  public List<String> listObjectNames() {
    return isStored() ? getDirectory().listObjectNames() : List.of();
  }

  SortedKeys getKeys() {
    return keys;
  }

  ChunkDirectory getDirectory() {
    return (ChunkDirectory) keys;
  }

  /** Returns a set of {@code subset}, which has some or all of this set's keys. */
  KeySet withKeys(SortedKeys subset) {
    return new KeySet(types, subset, subset.getCount() == 0 ? List.of() : bounds);
  }

  /**
   * Returns a superset of the values of key column {@code keyIndex}, in a bounded number of ranges.
   */
  public Domain getDomain(int keyIndex) {
    if (!holdsValues(types)) {
      return new Domain(
          types.get(keyIndex), isEmpty() ? List.of() : List.of(bounds.get(keyIndex)), false);
    }
    return new Domain(types.getFirst(), keys.listRanges(MAX_DOMAIN_RANGES), false);
  }

  /**
   * Returns the ascending values that divide the keys into {@code partCount} parts of similar size.
   * Within a stored chunk, it assumes evenly spaced keys. Returns none if the set holds hashes, or
   * has too few keys.
   */
  public List<Long> listQuantiles(int partCount) {
    if (!holdsValues(types) || getSize() < partCount) {
      return List.of();
    }
    List<Domain.Range> ranges = keys.listRanges(partCount * RANGES_PER_QUANTILE);
    return IntStream.range(1, partCount)
        .mapToObj(
            part -> {
              long position = (long) part * ranges.size();
              Domain.Range range = ranges.get((int) (position / partCount));
              long low = ((Value.LongValue) range.low()).value();
              long high = ((Value.LongValue) range.high()).value();
              return low + Long.divideUnsigned(high - low, partCount) * (position % partCount);
            })
        .toList();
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
        && keys.mayContainBetween(
            statistics.minimum() instanceof Value.LongValue(long low) ? low : Long.MIN_VALUE,
            statistics.maximum() instanceof Value.LongValue(long high) ? high : Long.MAX_VALUE);
  }

  /** Returns the {@code Hashing.reduceValue} of each value of a set with one key column. */
  long[] getIndexKeys() {
    long[] values = keys.toArray();
    return holdsValues(types) ? values : Arrays.stream(values).map(Hashing::unmix).toArray();
  }

  /**
   * Stores in {@code selectedRows} the rows of {@code keyColumns} that are in this set, and returns
   * their count.
   *
   * @param hashes scratch space for one element per row
   */
  public int selectRows(Batch keyColumns, long[] hashes, int[] selectedRows) {
    return selectRows(keyColumns, hashes, selectedRows, true);
  }

  /** Unless {@code exact}, a set that exceeds its memory limit also selects a few other rows. */
  int selectRows(Batch keyColumns, long[] hashes, int[] selectedRows, boolean exact) {
    long[] probes = hashes;
    if (holdsValues(types)) {
      probes = ((LongColumn) keyColumns.getColumn(0)).values();
    } else {
      Hashing.hashRowsStably(types, keyColumns, hashes);
    }
    int count = keys.selectContained(probes, keyColumns.rowCount(), selectedRows, exact);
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
   * Returns Protocol Buffers varints: the keys as deltas, which depend only on the set's content,
   * or their directory.
   */
  public byte[] serialize() {
    return serialize(null);
  }

  private byte[] serialize(@Nullable BitmapKeys bitmap) {
    int sizeEstimate = 64 + (isStored() ? 0 : (int) getSize());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(sizeEstimate);
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, Math.min(4096, sizeEstimate));
    try {
      output.writeUInt32NoTag(
          bitmap != null
              ? BITMAP_FORMAT_TAG
              : isStored() ? STORED_FORMAT_VERSION : RESIDENT_FORMAT_VERSION);
      output.writeUInt32NoTag(types.size());
      output.writeUInt64NoTag(getSize());
      for (int i = 0; i < types.size(); i++) {
        output.writeStringNoTag(types.get(i).kind().name());
        output.writeUInt32NoTag(types.get(i).precision());
        output.writeUInt32NoTag(types.get(i).scale());
        if (!isEmpty()) {
          writeValue(output, bounds.get(i).low());
          writeValue(output, bounds.get(i).high());
        }
      }
      if (bitmap != null) {
        bitmap.write(output);
      } else if (isStored()) {
        getDirectory().write(output);
      } else {
        long[] values = keys.toArray();
        ResidentKeys.writeDeltas(output, values, 0, values.length);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /**
   * Returns a form for {@link #deserialize} that may be faster than {@link #serialize()}, but must
   * not be stored.
   */
  public byte[] serializeForMessage() {
    return serialize(keys instanceof BitmapKeys bitmap ? bitmap : null);
  }

  /** Returns the number of keys in the bytes of a serialized set, without decoding them. */
  public static long countInlineKeys(byte[] serialized) {
    CodedInputStream input = CodedInputStream.newInstance(serialized);
    try {
      int version = input.readUInt32();
      int _ = input.readUInt32();
      return version == STORED_FORMAT_VERSION ? 0 : input.readUInt64();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether {@code serialized} is a result of {@link #serialize()}. */
  public static boolean isStorable(byte[] serialized) {
    return serialized[0] != BITMAP_FORMAT_TAG;
  }

  /**
   * Returns the union of serialized sets that are not stored, or throws 53200 if computing it may
   * take more than {@code limitBytes}.
   */
  public static KeySet unionSerialized(List<byte[]> parts, long limitBytes) {
    long keyCount = parts.stream().mapToLong(KeySet::readKeyCount).sum();
    if (keyCount * UNION_BYTES_PER_KEY > limitBytes) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the statement's %d join keys need %d bytes on the coordinator, and the limit is %d",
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
      if (version != BITMAP_FORMAT_TAG
          && version != RESIDENT_FORMAT_VERSION
          && version != STORED_FORMAT_VERSION) {
        throw WharfException.format(
            SqlState.FEATURE_NOT_SUPPORTED,
            "key set has format version %d, but this node reads only versions up to %d",
            version,
            STORED_FORMAT_VERSION);
      }
      int columnCount = input.readUInt32();
      long keyCount = input.readUInt64();
      List<Type> types = new ArrayList<>();
      List<Domain.Range> bounds = new ArrayList<>();
      for (int i = 0; i < columnCount; i++) {
        Type type =
            new Type(
                TypeKind.valueOf(input.readString()),
                input.readUInt32(),
                input.readUInt32(),
                Type.Variant.DECLARED,
                List.of());
        types.add(type);
        if (keyCount > 0) {
          bounds.add(Domain.Range.between(readValue(input, type), readValue(input, type)));
        }
      }
      if (version == BITMAP_FORMAT_TAG) {
        return new KeySet(types, BitmapKeys.read(input), bounds);
      }
      if (version == STORED_FORMAT_VERSION) {
        return new KeySet(types, ChunkDirectory.read(input), bounds);
      }
      HeapGuard.requireSpace(Long.BYTES * keyCount);
      long[] keys = new long[Math.toIntExact(keyCount)];
      ResidentKeys.readDeltas(input, keys, 0, keys.length);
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
}
