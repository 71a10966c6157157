package io.wharf.exec.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryPool;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class KeySetTest {
  private static final Variable NUMBER = new Variable(1, "number", Type.BIGINT);
  private static final Variable TEXT = new Variable(2, "text", Type.TEXT);

  private final SplittableRandom random = new SplittableRandom(1);

  /** Builds a set from two sinks, each with a half of {@code rows}. */
  static KeySet buildKeySet(List<Variable> keys, List<Variable> inputs, List<List<Value>> rows) {
    MemoryPool pool = new MemoryPool("keys", 1L << 30);
    KeySet result;
    try (KeySetBuilder builder = new KeySetBuilder(keys, inputs, pool)) {
      for (List<List<Value>> half :
          List.of(rows.subList(0, rows.size() / 2), rows.subList(rows.size() / 2, rows.size()))) {
        BatchSink sink = builder.createSink();
        TestWarehouse.feedRows(Expressions.getTypes(inputs), half, sink);
        sink.finish();
      }
      result = KeySet.deserialize(builder.build().serializeForMessage());
    }
    assertThat(pool.getReservedBytes()).isZero();
    return result;
  }

  private static KeySet buildNumbers(long... numbers) {
    return buildKeySet(
        List.of(NUMBER),
        List.of(NUMBER),
        Arrays.stream(numbers).mapToObj(number -> List.of(Value.of(number))).toList());
  }

  @Test
  void manyFinishedSinksPassTheirKeysOnInsteadOfFillingThePool() {
    MemoryPool pool = new MemoryPool("keys", 1 << 20);
    List<KeySet> runs = new ArrayList<>();
    try (KeySetBuilder builder =
        new KeySetBuilder(List.of(NUMBER), List.of(NUMBER), pool, runs::add)) {
      for (long start = 0; start < 200_000; start += 1000) {
        BatchSink sink = builder.createSink();
        TestWarehouse.feedRows(
            List.of(Type.BIGINT),
            LongStream.range(start, start + 1000).mapToObj(key -> List.of(Value.of(key))).toList(),
            sink);
        sink.finish();
      }
      runs.add(builder.build());
    }

    assertThat(KeySet.union(runs).getSize()).isEqualTo(200_000);
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void findsExactlyItsKeysAtEveryDensity() {
    for (int keyCount : new int[] {0, 1, 2, 100, 300_000}) {
      for (int shift : new int[] {0, 1, 30, 44, 54, 62}) {
        long[] keys = random.longs(keyCount).map(key -> key >> shift).toArray();
        Set<Long> expected = Arrays.stream(keys).boxed().collect(Collectors.toSet());
        KeySet set = buildNumbers(keys);
        long[] probes = new long[Batch.MAX_ROWS];
        Arrays.setAll(
            probes,
            i ->
                keyCount == 0 || i % 4 == 0
                    ? random.nextLong() >> random.nextInt(64)
                    : keys[random.nextInt(keyCount)] + i % 4 - 2);
        int[] rows = new int[probes.length];

        int count =
            set.selectRows(
                new Batch(probes.length, LongColumn.ofUnbounded(probes, null)),
                new long[probes.length],
                rows);

        assertThat(set.getSize()).isEqualTo(expected.size());
        assertThat(Arrays.copyOf(rows, count))
            .isEqualTo(
                IntStream.range(0, probes.length)
                    .filter(row -> expected.contains(probes[row]))
                    .toArray());
      }
    }
  }

  @Test
  void serializesEqualSetsIdentically() {
    KeySet union =
        KeySet.union(
            List.of(
                buildNumbers(9, Long.MIN_VALUE),
                buildNumbers(),
                buildNumbers(Long.MAX_VALUE, 9, 4)));

    assertThat(union.serialize())
        .isEqualTo(buildNumbers(4, 4, Long.MAX_VALUE, Long.MIN_VALUE, 9).serialize());
  }

  @Test
  void treatsBitmapsLikeArraysOfTheSameKeys() {
    for (long bound : new long[] {20_000, 3_000_000, 1L << 31}) {
      long[] keys = random.longs(50_000, 0, bound).toArray();
      KeySet bitmap = KeySet.union(List.of(buildNumbers(keys), buildNumbers(0, bound - 1)));
      KeySet array = KeySet.deserialize(bitmap.serialize());
      assertThat(KeySet.isStorable(bitmap.serializeForMessage())).isFalse();
      assertThat(KeySet.isStorable(bitmap.serialize())).isTrue();
      assertThat(array.getKeys().toArray())
          .isEqualTo(
              LongStream.concat(Arrays.stream(keys), LongStream.of(0, bound - 1))
                  .sorted()
                  .distinct()
                  .toArray());
      assertThat(bitmap.getDomain(0)).isEqualTo(array.getDomain(0));
      assertThat(KeySet.union(List.of(bitmap, buildNumbers(-1))).getSize())
          .isEqualTo(array.getSize() + 1);
      long[] probes =
          IntStream.range(0, 2000)
              .mapToLong(i -> keys[i] + (random.nextLong(-1, 2) << (i % 2 * 32)))
              .toArray();
      for (long probe : probes) {
        assertThat(bitmap.getKeys().mayContainBetween(probe, probe + 9))
            .isEqualTo(array.getKeys().mayContainBetween(probe, probe + 9));
      }
      int[] rows = new int[probes.length];
      assertThat(
              Arrays.copyOf(
                  rows, bitmap.getKeys().selectContained(probes, probes.length, rows, true)))
          .isEqualTo(
              IntStream.range(0, probes.length)
                  .filter(i -> array.getKeys().mayContainBetween(probes[i], probes[i]))
                  .toArray());
    }
  }

  @Test
  void refusesNewerFormat() {
    byte[] serialized = buildNumbers(1).serialize();
    serialized[0] = 3;

    assertThatThrownBy(() -> KeySet.deserialize(serialized))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void overlapsOnlyBoundsThatContainAKey() {
    KeySet set = buildNumbers(10, 20);

    assertThat(
            set.mayOverlap(0, new ColumnStatistics(1, Value.of(11), Value.of(19), 0, 0, null), 5))
        .isFalse();
    assertThat(
            set.mayOverlap(0, new ColumnStatistics(1, Value.of(11), Value.of(20), 0, 0, null), 5))
        .isTrue();
    assertThat(set.mayOverlap(0, new ColumnStatistics(1, Value.NULL, Value.NULL, 4, 0, null), 5))
        .isTrue();
    assertThat(set.mayOverlap(0, new ColumnStatistics(1, Value.NULL, Value.NULL, 5, 0, null), 5))
        .isFalse();
  }

  @Test
  void coversEveryKeyWithItsDomain() {
    long[] keys = random.longs(5000).toArray();

    Domain domain = buildNumbers(keys).getDomain(0);

    assertThat(Arrays.stream(keys).mapToObj(Value::of)).allMatch(key -> domain.overlaps(key, key));
  }

  @Test
  void omitsKeysWithNullFromBounds() {
    List<Variable> keys = List.of(NUMBER, TEXT);

    KeySet set =
        buildKeySet(
            keys,
            keys,
            List.of(
                List.of(Value.of(1), Value.of("m")),
                List.of(Value.NULL, Value.of("z")),
                List.of(Value.of(3), Value.of("c"))));

    assertThat(set.getSize()).isEqualTo(2);
    assertThat(set.getDomain(1).ranges())
        .containsExactly(Domain.Range.between(Value.of("c"), Value.of("m")));
  }

  @Test
  void refusesUnionBeyondMemoryLimit() {
    List<byte[]> parts =
        LongStream.of(0, 100)
            .mapToObj(
                first ->
                    new KeySet(
                            List.of(Type.BIGINT),
                            LongStream.range(first, first + 100).toArray(),
                            List.of(Domain.Range.between(Value.of(first), Value.of(first + 99))))
                        .serialize())
            .toList();

    assertThat(KeySet.unionSerialized(parts, 10_000).getSize()).isEqualTo(200);
    assertThatThrownBy(() -> KeySet.unionSerialized(parts, 1_000))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }
}
