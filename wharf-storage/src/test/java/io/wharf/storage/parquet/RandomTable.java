package io.wharf.storage.parquet;

import io.wharf.schema.Field;
import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.FlatBytesColumn;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** Seeded values of every type, in the distributions that select each encoding. */
public record RandomTable(List<Field> fields, List<List<Value>> columns, int rowCount) {
  public static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.REAL,
          Type.DOUBLE,
          Type.decimal(9, 3),
          Type.decimal(18, 2),
          Type.decimal(19, 0),
          Type.decimal(38, 10),
          Type.TEXT,
          Type.BYTEA,
          Type.DATE,
          Type.TIME,
          Type.TIMESTAMP,
          Type.TIMESTAMPTZ,
          Type.UUID,
          Type.INTERVAL);
  private static final double[] SPECIAL_DOUBLES = {
    Double.NaN, 0.0, -0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
  };
  private static final int[] CODE_POINTS = {
    'a', 'b', 'z', ' ', 0x7F, 0xE9, 0x7FF, 0x20AC, 0xD7FF, 0xFFFF, 0x1F69A, 0x10FFFF
  };

  private enum Distribution {
    DISTINCT,
    CONSTANT,
    FEW_VALUES,
    RUNS,
    FEW_THEN_DISTINCT
  }

  public static RandomTable create(SplittableRandom random, List<Type> types, int rowCount) {
    List<Field> fields = new ArrayList<>();
    List<List<Value>> columns = new ArrayList<>();
    for (Type type : types) {
      boolean nullable = random.nextInt(3) > 0;
      fields.add(
          new Field(
              100 - fields.size(),
              "c" + fields.size(),
              type,
              nullable,
              null,
              Value.NULL,
              List.of(),
              List.of()));
      columns.add(createColumn(random, type, nullable, rowCount));
    }
    return new RandomTable(fields, columns, rowCount);
  }

  private static List<Value> createColumn(
      SplittableRandom random, Type type, boolean nullable, int rowCount) {
    Distribution distribution = Distribution.values()[random.nextInt(Distribution.values().length)];
    int bitCount = random.nextInt(4) == 0 ? 64 : random.nextInt(1, 65);
    Value[] pool = new Value[1 + random.nextInt(1 << random.nextInt(11))];
    Arrays.setAll(pool, _ -> createValue(random, type, bitCount));
    double nullFraction = nullable ? new double[] {0, 0.001, 0.3, 1}[random.nextInt(4)] : 0;
    int nullStart = random.nextBoolean() ? 0 : random.nextInt(rowCount);
    int nullEnd = random.nextBoolean() ? rowCount : random.nextInt(rowCount);
    List<Value> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      Value repeated = pool[random.nextInt(pool.length)];
      Value value =
          switch (distribution) {
            case DISTINCT -> createValue(random, type, bitCount);
            case CONSTANT -> pool[0];
            case FEW_VALUES -> repeated;
            case RUNS -> row % 300 < 37 ? repeated : pool[row / 300 % pool.length];
            case FEW_THEN_DISTINCT -> row < 8192 ? repeated : createValue(random, type, bitCount);
          };
      boolean isNull = row >= nullStart && row < nullEnd && random.nextDouble() < nullFraction;
      values.add(isNull ? Value.NULL : value);
    }
    return values;
  }

  private static Value createValue(SplittableRandom random, Type type, int bitCount) {
    long bits = random.nextLong() >> (64 - bitCount);
    double number =
        random.nextInt(50) == 0
            ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
            : bits / 7.0;
    return switch (type.kind()) {
      case BOOLEAN -> Value.of(bits & 1);
      case SMALLINT -> Value.of((short) bits);
      case INTEGER -> Value.of((bits << 32) >> 32);
      case BIGINT -> Value.of(bits);
      case DATE -> Value.of(bits % 500_000);
      case TIME -> Value.of(Math.floorMod(bits, Intervals.MICROSECONDS_PER_DAY));
      case TIMESTAMP, TIMESTAMPTZ -> Value.of(bits % (1L << 55));
      case REAL -> new Value.DoubleValue((float) number);
      case DOUBLE -> new Value.DoubleValue(number);
      case DECIMAL ->
          toDecimal(
              type,
              BigInteger.valueOf(bits)
                  .multiply(BigInteger.valueOf(random.nextLong()))
                  .remainder(BigInteger.TEN.pow(type.precision())));
      case UUID, INTERVAL -> new Value.Int128Value(bits, random.nextLong());
      case BYTEA -> {
        byte[] bytes = new byte[random.nextInt(bitCount + 1)];
        random.nextBytes(bytes);
        Arrays.fill(bytes, 0, random.nextInt(bytes.length + 1), (byte) (bitCount % 2 - 1));
        yield new Value.BytesValue(bytes);
      }
      default -> {
        StringBuilder text = new StringBuilder();
        for (int length = random.nextInt(bitCount / 2 + 2); length > 0; length--) {
          text.appendCodePoint(CODE_POINTS[random.nextInt(CODE_POINTS.length)]);
        }
        yield Value.of(text.toString());
      }
    };
  }

  static Value toDecimal(Type type, BigInteger unscaled) {
    return type.getPhysicalType() == PhysicalType.LONG
        ? Value.of(unscaled.longValueExact())
        : new Value.Int128Value(unscaled.shiftRight(64).longValue(), unscaled.longValue());
  }

  /** Splits the rows into batches of any size, some of them with dictionaries. */
  public List<Batch> toBatches(SplittableRandom random) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rowCount; ) {
      int count = Math.min(rowCount - start, 1 + random.nextInt(1 << random.nextInt(15)));
      ColumnVector[] vectors = new ColumnVector[fields.size()];
      for (int i = 0; i < vectors.length; i++) {
        ColumnBuilder builder = new ColumnBuilder(fields.get(i).type());
        columns.get(i).subList(start, start + count).forEach(builder::appendValue);
        vectors[i] =
            builder.getView() instanceof FlatBytesColumn strings && random.nextBoolean()
                ? toDictionary(strings, count)
                : builder.getView();
      }
      batches.add(new Batch(count, vectors));
      start += count;
    }
    return batches;
  }

  private static DictionaryColumn toDictionary(FlatBytesColumn strings, int rowCount) {
    Map<Value, Integer> codesByValue = new HashMap<>();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    int[] offsets = new int[rowCount + 1];
    int[] codes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (codesByValue.putIfAbsent(strings.getValue(row), codesByValue.size()) == null) {
        data.write(
            strings.data(), strings.getStart(row), strings.getEnd(row) - strings.getStart(row));
        offsets[codesByValue.size()] = data.size();
      }
      codes[row] = codesByValue.get(strings.getValue(row));
    }
    return new DictionaryColumn(
        new Dictionary(data.toByteArray(), offsets, codesByValue.size()), codes, strings.nulls());
  }

  ParquetWriter.WrittenFile write(SplittableRandom random) {
    ParquetWriter writer = new ParquetWriter(fields);
    toBatches(random).forEach(writer::append);
    return writer.finish();
  }
}
