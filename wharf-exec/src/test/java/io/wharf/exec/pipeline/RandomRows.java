package io.wharf.exec.pipeline;

import io.wharf.exec.sort.SortColumn;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Hashing;
import io.wharf.vector.LongColumn;
import io.wharf.vector.Ordering;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random rows with edge values, their encodings as batches, and a reference ordering. */
public final class RandomRows {
  public static final Type WIDE_DECIMAL = Type.decimal(30, 2);
  public static final List<Type> KEY_TYPES =
      List.of(Type.INTEGER, Type.BIGINT, Type.TEXT, Type.DOUBLE, WIDE_DECIMAL, Type.UUID);

  private static final double[] EDGE_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.longBitsToDouble(-1), Double.NEGATIVE_INFINITY, 1.5
  };
  private static final long[] EDGE_LONGS = {0, Long.MIN_VALUE, Long.MAX_VALUE, -1};
  private static final String[] PREFIXES = {"", "a\0", "seven77", "a long common prefix é"};

  private RandomRows() {}

  /** Returns rows with about {@code cardinality} values in each column, and NULLs in some. */
  public static List<List<Value>> generate(
      List<Type> types, int rowCount, int cardinality, Random random) {
    int[] nullPercents = random.ints(types.size(), 0, 2).map(flag -> 10 * flag).toArray();
    List<List<Value>> rows = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      List<Value> row = new ArrayList<>();
      for (Type type : types) {
        row.add(
            random.nextInt(100) < nullPercents[row.size()]
                ? Value.NULL
                : createValue(type, random.nextInt(cardinality)));
      }
      rows.add(row);
    }
    return rows;
  }

  public static List<Type> pickKeyTypes(int count, Random random) {
    return random.ints(count, 0, KEY_TYPES.size()).mapToObj(KEY_TYPES::get).toList();
  }

  /** Maps values that SQL holds equal to one representative. */
  public static List<Value> normalize(List<Value> row) {
    return row.stream()
        .map(
            value ->
                value instanceof Value.DoubleValue(double number)
                    ? new Value.DoubleValue(number + 0.0)
                    : value)
        .toList();
  }

  public static Comparator<List<Value>> createComparator(List<SortColumn> keys) {
    return (left, right) -> {
      for (SortColumn key : keys) {
        Value first = left.get(key.index());
        Value second = right.get(key.index());
        int order =
            first.isNull() || second.isNull()
                ? Boolean.compare(first.isNull(), second.isNull()) * (key.nullsFirst() ? -1 : 1)
                : Ordering.compare(key.type(), first, second) * (key.descending() ? -1 : 1);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  /** Boxes the rows, and checks the bounds that their columns declare. */
  public static List<List<Value>> toRows(Batch batch) {
    List<List<Value>> rows = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      List<Value> values = new ArrayList<>();
      for (ColumnVector column : batch.columns()) {
        if (column instanceof LongColumn longs
            && !column.isNull(row)
            && (longs.values()[row] < longs.minimum() || longs.values()[row] > longs.maximum())) {
          throw new AssertionError(longs.values()[row] + " is outside its column's bounds");
        }
        values.add(column.getValue(row));
      }
      rows.add(values);
    }
    return rows;
  }

  static List<Batch> toBatches(List<Type> types, List<List<Value>> rows, Random random) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); ) {
      // The batches of one "file" share their dictionaries and bounds.
      int fileRowCount =
          Math.min(rows.size() - start, 1 + random.nextInt(random.nextBoolean() ? 20 : 5000));
      BatchBuilder builder = new BatchBuilder(types);
      rows.subList(start, start + fileRowCount).forEach(builder::appendValues);
      ColumnVector[] columns = builder.getView().columns();
      Arrays.setAll(columns, i -> encode(columns[i], fileRowCount, random));
      for (int offset = 0; offset < fileRowCount; ) {
        int end = Math.min(fileRowCount, offset + Batch.MAX_ROWS - random.nextInt(2) * 1500);
        batches.add(Batches.slice(new Batch(fileRowCount, columns), offset, end));
        offset = end;
      }
      start += fileRowCount;
    }
    return batches;
  }

  private static Value createValue(Type type, int index) {
    return switch (type.kind()) {
      case BOOLEAN -> Value.of(index % 3 != 0);
      case INTEGER -> Value.of(index - 3);
      case BIGINT -> Value.of(index < EDGE_LONGS.length ? EDGE_LONGS[index] : Hashing.mix(index));
      case DOUBLE ->
          new Value.DoubleValue(
              index < EDGE_DOUBLES.length ? EDGE_DOUBLES[index] : 40 - index / 4.0);
      case TEXT -> Value.of(PREFIXES[index % 4] + (index < 4 ? "" : Integer.toString(index / 4)));
      default -> new Value.Int128Value(index % 3 - 1, Hashing.mix(index / 3));
    };
  }

  private static ColumnVector encode(ColumnVector column, int rowCount, Random random) {
    if (column instanceof LongColumn longs) {
      for (int row = 0; row < rowCount; row++) {
        if (longs.isNull(row)) {
          longs.values()[row] = random.nextLong();
        }
      }
      return random.nextBoolean() ? Batches.computeBounds(longs, rowCount) : longs;
    }
    if (!(column instanceof BytesColumn) || random.nextInt(4) == 0) {
      return column;
    }
    Map<Value, Integer> codesByValue = new HashMap<>();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    int[] offsets = new int[rowCount + 1];
    int[] codes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Value value = column.isNull(row) ? Value.of("a\0") : column.getValue(row);
      if (codesByValue.putIfAbsent(value, codesByValue.size()) == null) {
        data.writeBytes(((Value.BytesValue) value).bytes());
        offsets[codesByValue.size()] = data.size();
      }
      codes[row] = codesByValue.get(value);
    }
    return new DictionaryColumn(
        new Dictionary(data.toByteArray(), offsets, codesByValue.size()), codes, column.nulls());
  }
}
