package io.wharf.bench.oracle;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Shipment;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The partial result of a query over a set of rows. Results over disjoint sets can be merged. */
final class Aggregate {
  /** Packs two group keys into one; the second is below this. */
  private static final int RADIX = 64;

  private final Dataset dataset;
  private final Kind kind;

  /** The row count of each group, followed by its sums. */
  private final Long2ObjectOpenHashMap<long[]> groups = new Long2ObjectOpenHashMap<>(4);

  private final List<List<?>> selectedRows = new ArrayList<>();
  private final BitSet[] customersByServiceLevel;
  private final int[] maxWeightsByServiceLevel;

  Aggregate(Dataset dataset, Kind kind) {
    this.dataset = dataset;
    this.kind = kind;
    customersByServiceLevel = new BitSet[kind == Kind.D7 ? Dataset.SERVICE_LEVELS.size() : 0];
    Arrays.setAll(customersByServiceLevel, _ -> new BitSet());
    maxWeightsByServiceLevel = new int[customersByServiceLevel.length];
  }

  /** Adds a row that {@link Query#matches}, unless it does not exist. */
  void add(Shipment row) {
    if (!row.exists) {
      return;
    }
    long id = row.id;
    switch (kind) {
      case D1 -> addToGroup(row.status, row.chargeCents, 0);
      case D2 ->
          addToGroup(
              pack(dataset.getDay(id), dataset.getCarrier(id)),
              row.chargeCents,
              dataset.getWeightGrams(id));
      case D3 -> {
        if (row.status == Dataset.DELIVERED) {
          addToGroup(Dataset.getRegion(dataset.getDestinationHub(id)), row.isOnTime() ? 1 : 0, 0);
        }
      }
      case D4 -> addToGroup(id, row.chargeCents, row.status);
      case D5 -> selectedRows.add(row.getValues());
      case D6 -> addToGroup(dataset.getCustomer(id), row.chargeCents, 0);
      case D7 -> {
        int level = dataset.getServiceLevel(id);
        customersByServiceLevel[level].set(Math.toIntExact(dataset.getCustomer(id)));
        maxWeightsByServiceLevel[level] =
            Math.max(maxWeightsByServiceLevel[level], dataset.getWeightGrams(id));
      }
      case A1 ->
          addToGroup(
              pack(Dataset.getDate(dataset.getDay(id)).getMonthValue(), dataset.getCarrier(id)),
              row.chargeCents,
              0);
      case A2 ->
          addToGroup(
              pack(dataset.getSegment(dataset.getCustomer(id)), dataset.getCountry(id)),
              row.chargeCents,
              0);
      case CHECKSUM -> {
        long[] terms = row.getChecksumTerms();
        long[] sums = getGroup(dataset.getDay(id), 1 + terms.length);
        sums[0]++;
        for (int index = 0; index < terms.length; index++) {
          sums[1 + index] += terms[index] * (id % Query.CHECKSUM_MODULUS + 1);
        }
      }
      case ROW_COUNT -> addToGroup(0, 0, 0);
    }
  }

  void merge(Aggregate other) {
    for (var group : other.groups.long2ObjectEntrySet()) {
      long[] sums = getGroup(group.getLongKey(), group.getValue().length);
      for (int index = 0; index < sums.length; index++) {
        sums[index] += group.getValue()[index];
      }
    }
    selectedRows.addAll(other.selectedRows);
    for (int level = 0; level < customersByServiceLevel.length; level++) {
      customersByServiceLevel[level].or(other.customersByServiceLevel[level]);
      maxWeightsByServiceLevel[level] =
          Math.max(maxWeightsByServiceLevel[level], other.maxWeightsByServiceLevel[level]);
    }
  }

  List<List<?>> getRows() {
    Comparator<Long> byKey = Comparator.naturalOrder();
    return switch (kind) {
      case D4 ->
          formatGroups(
              Comparator.<Long>comparingInt(id -> -dataset.getDay(id)).thenComparing(byKey), 100);
      case D5 -> selectedRows;
      case D6 ->
          formatGroups(
              Comparator.<Long>comparingLong(customer -> -groups.get(customer.longValue())[1])
                  .thenComparing(byKey),
              20);
      case D7 ->
          IntStream.range(0, customersByServiceLevel.length)
              .filter(level -> !customersByServiceLevel[level].isEmpty())
              .<List<?>>mapToObj(
                  level ->
                      List.of(
                          Dataset.SERVICE_LEVELS.get(level),
                          customersByServiceLevel[level].cardinality(),
                          BigDecimal.valueOf(maxWeightsByServiceLevel[level], 3)))
              .toList();
      case ROW_COUNT -> List.of(List.of(groups.isEmpty() ? 0 : groups.get(0)[0]));
      case D1, D2, D3, A1, A2, CHECKSUM -> formatGroups(byKey, groups.size());
    };
  }

  private List<List<?>> formatGroups(Comparator<Long> order, int limit) {
    return groups
        .keySet()
        .longStream()
        .boxed()
        .sorted(order)
        .limit(limit)
        .<List<?>>map(this::formatGroup)
        .toList();
  }

  private List<?> formatGroup(long key) {
    long[] sums = groups.get(key);
    long rowCount = sums[0];
    BigDecimal charge = BigDecimal.valueOf(sums[1], 2);
    int firstKey = (int) (key / RADIX);
    long secondKey = key % RADIX;
    return switch (kind) {
      case D1 -> List.of(Dataset.STATUSES.get((int) key), rowCount, charge);
      case D2 ->
          List.of(
              Dataset.getDate(firstKey),
              Dataset.formatCarrier(secondKey),
              rowCount,
              charge,
              (double) sums[2] / (double) (1000 * rowCount));
      case D3 -> List.of("REGION_" + key, rowCount, sums[1]);
      case D4 ->
          List.of(
              key,
              Dataset.getDate(dataset.getDay(key)),
              Dataset.STATUSES.get((int) sums[2]),
              charge);
      case D6 -> List.of(key, charge);
      case A1 ->
          List.of(
              YearMonth.from(Dataset.getDate(0)).withMonth(firstKey),
              Dataset.formatCarrier(secondKey),
              rowCount,
              charge);
      case A2 -> List.of("SEGMENT_" + firstKey, Dataset.formatCountry(secondKey), rowCount, charge);
      case CHECKSUM -> {
        List<Object> cells = new ArrayList<>(List.of(Dataset.getDate((int) key)));
        Arrays.stream(sums).forEach(cells::add);
        yield cells;
      }
      case D5, D7, ROW_COUNT -> throw new AssertionError(kind + " has no groups");
    };
  }

  private static long pack(long firstKey, int secondKey) {
    return firstKey * RADIX + secondKey;
  }

  private void addToGroup(long key, long firstTerm, long secondTerm) {
    long[] sums = getGroup(key, 3);
    sums[0]++;
    sums[1] += firstTerm;
    sums[2] += secondTerm;
  }

  private long[] getGroup(long key, int width) {
    long[] sums = groups.get(key);
    if (sums == null) {
      sums = new long[width];
      groups.put(key, sums);
    }
    return sums;
  }
}
