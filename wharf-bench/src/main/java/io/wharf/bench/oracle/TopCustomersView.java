package io.wharf.bench.oracle;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Shipment;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The view of one D6. It holds only candidates: the customers whose stable revenue, plus the most
 * that their changed rows can add, reaches the 20th largest stable revenue.
 */
final class TopCustomersView implements View {
  private static final int LIMIT = 20;
  private static final int ENTRIES_PER_PARTITION = 1 << 20;
  private static final int MAX_PARTITION_COUNT = 32;
  private static final long CHARGE_MASK = (1L << Integer.SIZE) - 1;

  /** No write raises a row's charge by more. */
  private static final long MAX_INCREMENT_CENTS = 100;

  private final Query query;
  private final Dataset dataset;
  private final Long2LongOpenHashMap revenuesByCustomer;
  private final LongList changedIds;

  private TopCustomersView(
      Query query, Dataset dataset, Long2LongOpenHashMap revenues, LongList changedIds) {
    this.query = query;
    this.changedIds = changedIds;
    this.dataset = dataset;
    revenuesByCustomer = revenues;
  }

  static long encodeEntry(Shipment row) {
    return row.customer << Integer.SIZE | row.chargeCents;
  }

  /** Summarizes the {@linkplain #encodeEntry entries} of the stable rows that match the query. */
  static Supplier<View> summarize(
      TableModel model, Query query, List<LongArrayList> entries, List<LongArrayList> changedIds) {
    Long2LongOpenHashMap maxIncrements = new Long2LongOpenHashMap();
    RowReplayer replayer = new RowReplayer(model);
    for (LongArrayList ids : changedIds) {
      ids.forEach(
          (long id) -> {
            Shipment row = replayer.moveTo(id);
            maxIncrements.addTo(
                row.customer, row.chargeCents + MAX_INCREMENT_CENTS * replayer.writes.size());
          });
    }
    long entryCount = entries.stream().mapToLong(List::size).sum();
    int partitionCount =
        Integer.highestOneBit(
            Math.clamp(entryCount / ENTRIES_PER_PARTITION, 1, MAX_PARTITION_COUNT));
    Long2LongOpenHashMap union = new Long2LongOpenHashMap();
    IntStream.range(0, partitionCount)
        .parallel()
        .mapToObj(partition -> sumPartition(entries, maxIncrements, partitionCount - 1, partition))
        .toList()
        .forEach(union::putAll);
    Long2LongOpenHashMap candidates = selectCandidates(union, maxIncrements);
    LongArrayList candidateIds = new LongArrayList();
    for (LongArrayList ids : changedIds) {
      ids.longStream()
          .filter(id -> candidates.containsKey(model.dataset.getCustomer(id)))
          .forEach(candidateIds::add);
    }
    candidateIds.trim();
    return () -> new TopCustomersView(query, model.dataset, candidates.clone(), candidateIds);
  }

  /** The 20th revenue of a partition is at most that of all, so this drops no candidate. */
  private static Long2LongOpenHashMap sumPartition(
      List<LongArrayList> entries, Long2LongOpenHashMap maxIncrements, int mask, int partition) {
    Long2LongOpenHashMap revenues = new Long2LongOpenHashMap();
    for (LongArrayList list : entries) {
      for (int index = 0; index < list.size(); index++) {
        long entry = list.getLong(index);
        if ((entry >>> Integer.SIZE & mask) == partition) {
          revenues.addTo(entry >>> Integer.SIZE, entry & CHARGE_MASK);
        }
      }
    }
    // Sizing the table first avoids the long probe sequences of inserting in hash order.
    revenues.ensureCapacity(revenues.size() + maxIncrements.size() / (mask + 1));
    maxIncrements
        .keySet()
        .longStream()
        .filter(customer -> (customer & mask) == partition)
        .forEach(customer -> revenues.addTo(customer, 0));
    return selectCandidates(revenues, maxIncrements);
  }

  private static Long2LongOpenHashMap selectCandidates(
      Long2LongOpenHashMap revenues, Long2LongOpenHashMap maxIncrements) {
    long threshold = findMinTopRevenue(revenues);
    long[] customers =
        revenues.long2LongEntrySet().stream()
            .filter(
                entry -> entry.getLongValue() + maxIncrements.get(entry.getLongKey()) >= threshold)
            .mapToLong(entry -> entry.getLongKey())
            .toArray();
    Long2LongOpenHashMap candidates = new Long2LongOpenHashMap(customers.length);
    for (long customer : customers) {
      candidates.put(customer, revenues.get(customer));
    }
    return candidates;
  }

  /** Every charge is positive, so a customer without rows is below the result. */
  private static long findMinTopRevenue(Long2LongOpenHashMap revenues) {
    LongHeapPriorityQueue largest = new LongHeapPriorityQueue(new long[LIMIT]);
    revenues
        .values()
        .forEach(
            (long revenue) -> {
              if (revenue > largest.firstLong()) {
                largest.dequeueLong();
                largest.enqueue(revenue);
              }
            });
    return Math.max(1, largest.firstLong());
  }

  @Override
  public List<LongList> getChangedIds(int firstDay, int lastDay) {
    return List.of(changedIds);
  }

  @Override
  public boolean contains(Shipment row) {
    return query.matches(row.dataset, row.id) && revenuesByCustomer.containsKey(row.customer);
  }

  @Override
  public void add(Shipment row, int sign) {
    revenuesByCustomer.addTo(row.customer, sign * row.chargeCents);
  }

  @Override
  public List<List<?>> getRows(Query sameQuery) {
    long threshold = findMinTopRevenue(revenuesByCustomer);
    List<long[]> top = new ArrayList<>();
    revenuesByCustomer
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              if (entry.getLongValue() >= threshold) {
                top.add(new long[] {entry.getLongKey(), entry.getLongValue()});
              }
            });
    return top.stream()
        .sorted(
            Comparator.<long[]>comparingLong(pair -> -pair[1]).thenComparingLong(pair -> pair[0]))
        .limit(LIMIT)
        .<List<?>>map(
            pair -> List.of(dataset.getCustomerId(pair[0]), BigDecimal.valueOf(pair[1], 2)))
        .toList();
  }
}
