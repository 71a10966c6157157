package io.wharf.exec.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The caches in front of the hash table assign the ids that a map of the keys would. */
class GroupTableTest {
  private static final int ROW_COUNT = 512;
  private static final int BATCH_COUNT = 400;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40, 3000})
  void groupsByWideValuesOfAMovingWindow(int windowSize) {
    Dictionary dictionary = createDictionary(3, 0);
    assertGroupsLikeMap(
        List.of(Type.BIGINT, Type.UUID, Type.TEXT),
        batchIndex -> {
          long step = batchIndex / 50 % 2 == 0 ? 1 : 3_600_000_000L;
          long[] buckets =
              random
                  .longs(ROW_COUNT, 0, windowSize)
                  .map(offset -> (batchIndex / 3 + offset) * step)
                  .toArray();
          long[] highs = random.longs(ROW_COUNT, 0, batchIndex % 2 + 1).toArray();
          return new Batch(
              ROW_COUNT,
              LongColumn.ofUnbounded(buckets, drawNulls()),
              new Int128Column(highs, new long[ROW_COUNT], drawNulls()),
              new DictionaryColumn(
                  dictionary, random.ints(ROW_COUNT, 0, 3).toArray(), drawNulls()));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void groupsByDictionariesWhetherOrNotOneDeterminesTheOther(int brandsPerProduct) {
    List<Dictionary> products = List.of(createDictionary(5000, 0), createDictionary(5000, 7));
    List<Dictionary> brands =
        List.of(createDictionary(900, 0), createDictionary(900, 1), createDictionary(6000, 2));
    assertGroupsLikeMap(
        List.of(Type.TEXT, Type.TEXT),
        batchIndex -> {
          int[] productCodes = random.ints(ROW_COUNT, 0, 2000).toArray();
          int[] brandCodes =
              Arrays.stream(productCodes)
                  .map(code -> (code + random.nextInt(brandsPerProduct)) % 900)
                  .toArray();
          return new Batch(
              ROW_COUNT,
              new DictionaryColumn(brands.get(batchIndex / 70 % 3), brandCodes, drawNulls()),
              new DictionaryColumn(products.get(batchIndex / 30 % 2), productCodes, drawNulls()));
        });
  }

  @Test
  void groupsByDateBetweenDictionariesWhoseBatchesDifferInNulls() {
    Dictionary cities = createDictionary(1000, 0);
    Dictionary customers = createDictionary(3000, 0);
    assertGroupsLikeMap(
        List.of(Type.TEXT, Type.DATE, Type.TEXT),
        _ ->
            new Batch(
                ROW_COUNT,
                new DictionaryColumn(cities, random.ints(ROW_COUNT, 0, 6).toArray(), null),
                LongColumn.ofUnbounded(random.longs(ROW_COUNT, 20_000, 20_002).toArray(), null),
                new DictionaryColumn(
                    customers, random.ints(ROW_COUNT, 0, 50).toArray(), drawNulls())));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 2000})
  void groupsByDenseCodesWhileRangesMoveAndDictionariesChange(int dictionarySize) {
    Dictionary first = createDictionary(dictionarySize, 0);
    Dictionary repeating = new Dictionary(new byte[] {'a', 'b', 'a'}, new int[] {0, 1, 2, 3}, 3);
    List<Dictionary> dictionaries =
        List.of(first, first, repeating, createDictionary(dictionarySize, 3), first, repeating);
    long useCount = FastPath.UNHASHED_GROUPING.getUseCount();
    assertGroupsLikeMap(
        List.of(Type.BIGINT, Type.TEXT),
        batchIndex -> {
          Dictionary dictionary = dictionaries.get(batchIndex / 70);
          long minimum = batchIndex / 40 % 3 * 30L - 50;
          long[] values =
              random.longs(ROW_COUNT, minimum, minimum + 8000 / dictionarySize).toArray();
          values[0] += batchIndex == 330 ? 1L << 40 : 0;
          int[] codes = random.ints(ROW_COUNT, 0, dictionary.getSize()).toArray();
          return new Batch(
              ROW_COUNT,
              LongColumn.ofUnbounded(values, drawNulls()),
              new DictionaryColumn(dictionary, codes, drawNulls()));
        });
    assertThat(FastPath.UNHASHED_GROUPING.getUseCount()).isGreaterThan(useCount);
  }

  @Test
  void groupsEqualEntriesOfOneDictionaryTogether() {
    Dictionary repeating = new Dictionary(new byte[] {'a', 'b', 'a'}, new int[] {0, 1, 2, 3}, 3);
    assertGroupsLikeMap(
        List.of(Type.BIGINT, Type.TEXT),
        _ ->
            new Batch(
                ROW_COUNT,
                LongColumn.ofUnbounded(random.longs(ROW_COUNT, 0, 1000).toArray(), null),
                new DictionaryColumn(repeating, random.ints(ROW_COUNT, 0, 3).toArray(), null)));
  }

  private static void assertGroupsLikeMap(List<Type> types, IntFunction<Batch> batches) {
    assertGroupsLikeMap(new GroupTable(types), batches);
    assertGroupsLikeMap(GroupTable.createKeepingDictionaries(types), batches);
  }

  private static void assertGroupsLikeMap(GroupTable table, IntFunction<Batch> batches) {
    Set<List<Value>> expectedKeys = new HashSet<>();
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      if (batchIndex == BATCH_COUNT / 4) {
        table.clear();
        expectedKeys.clear();
      }
      Batch batch = batches.apply(batchIndex);
      int[] ids = table.assignGroups(batch).getIds();
      Batch groups = table.getKeys();
      List<List<Value>> rows =
          IntStream.range(0, ROW_COUNT).mapToObj(row -> readRow(batch, row)).toList();
      expectedKeys.addAll(rows);

      assertThat(Arrays.stream(ids, 0, ROW_COUNT).mapToObj(id -> readRow(groups, id)).toList())
          .isEqualTo(rows);
      assertThat(table.getGroupCount()).isEqualTo(expectedKeys.size());
    }
  }

  private static List<Value> readRow(Batch batch, int row) {
    return Arrays.stream(batch.columns()).map(column -> column.getValue(row)).toList();
  }

  private boolean @Nullable [] drawNulls() {
    if (random.nextInt(8) > 0) {
      return null;
    }
    boolean[] nulls = new boolean[ROW_COUNT];
    random.ints(20, 0, ROW_COUNT).forEach(row -> nulls[row] = true);
    return nulls;
  }

  private static Dictionary createDictionary(int size, int firstNumber) {
    String entries =
        IntStream.range(firstNumber, firstNumber + size)
            .mapToObj("%05d"::formatted)
            .collect(Collectors.joining());
    return new Dictionary(
        entries.getBytes(UTF_8),
        IntStream.rangeClosed(0, size).map(code -> 5 * code).toArray(),
        size);
  }
}
