package io.wharf.bench.oracle;

import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.oracle.OrderedWrite.ChangedRow;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Action;
import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Shipment;
import io.wharf.bench.workload.Write;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of the shipments table in one history.
 *
 * <p>A row is either changed, meaning that some write other than the MERGE selects it, or stable.
 * Stable rows have two versions, before and after the MERGE, are recomputed from the dataset, and
 * have memoized daily aggregates. Changed rows are replayed for each read.
 */
final class TableModel {
  final Dataset dataset;
  final List<OrderedWrite> writes = new ArrayList<>();

  /** Null if the history has no MERGE. */
  final @Nullable OrderedWrite merge;

  private final Write.Merge mergeStatement;
  private final Long2ObjectOpenHashMap<List<OrderedWrite>> writesByCustomer =
      new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<OrderedWrite>> writesById =
      new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<OrderedWrite>> writesByDayAndHub =
      new Long2ObjectOpenHashMap<>();
  private final LongOpenHashSet queriedCustomers = new LongOpenHashSet();
  private final Map<PartialKey, Aggregate> stablePartials = new ConcurrentHashMap<>();
  private final List<Day> days;

  private static final class Day {
    final Long2ObjectOpenHashMap<ChangedRow> changedRowsById = new Long2ObjectOpenHashMap<>();
    final List<ChangedRow> changedRows = new ArrayList<>();
    final Long2ObjectOpenHashMap<LongArrayList> idsByQueriedCustomer =
        new Long2ObjectOpenHashMap<>();
    final LongArrayList stableInsertedIds = new LongArrayList();
    long stableMergedRowCount;
  }

  private record PartialKey(Kind kind, int day, long argument, boolean isMerged) {}

  TableModel(Dataset dataset, List<WriteEvent> events, List<ReadEvent> reads) {
    this.dataset = dataset;
    OrderedWrite foundMerge = null;
    Write.Merge foundStatement = new Write.Merge(Corrections.RECENT);
    LongArrayList ingestedIds = new LongArrayList();
    for (WriteEvent event : events) {
      OrderedWrite write = new OrderedWrite(event, writes.size());
      writes.add(write);
      switch (event.write()) {
        case Write.DeleteCustomer(long customer, _) ->
            addToIndex(writesByCustomer, customer, write);
        case Write.UpdateStatus(long id, _) -> addToIndex(writesById, id, write);
        case Write.UpdateCharges(int day, int hub) ->
            addToIndex(writesByDayAndHub, pack(day, hub), write);
        case Write.Ingest(_, long batch) -> {
          for (long id = dataset.getFirstIngestedId(batch);
              id < dataset.getFirstIngestedId(batch + 1);
              id++) {
            addToIndex(writesById, id, write);
            ingestedIds.add(id);
          }
        }
        case Write.Merge statement -> {
          if (foundMerge != null) {
            throw new IllegalArgumentException("a history may contain only one MERGE");
          }
          foundMerge = write;
          foundStatement = statement;
        }
      }
    }
    merge = foundMerge;
    mergeStatement = foundStatement;
    reads.stream()
        .map(ReadEvent::query)
        .filter(query -> query.kind() == Kind.D4)
        .forEach(query -> queriedCustomers.add(query.argument()));
    days =
        IntStream.range(0, Dataset.DAY_COUNT)
            .parallel()
            .mapToObj(day -> indexDay(day, ingestedIds))
            .toList();
    for (Day day : days) {
      for (ChangedRow row : day.changedRows) {
        for (OrderedWrite write : row.writes()) {
          write.rows.add(row);
        }
      }
    }
  }

  /** Returns the row count that {@code write} reports in the current serial order. */
  long getRowCount(OrderedWrite write) {
    long rowCount =
        write.equals(merge) ? days.stream().mapToLong(day -> day.stableMergedRowCount).sum() : 0;
    Shipment cursor = new Shipment(dataset);
    for (ChangedRow row : write.rows) {
      row.replay(cursor, other -> OrderedWrite.SERIAL_ORDER.compare(other, write) < 0);
      rowCount += write.event.write().apply(cursor) ? 1 : 0;
    }
    return rowCount;
  }

  List<ChangedRow> findChangedRows(Query query) {
    List<ChangedRow> rows = new ArrayList<>();
    for (int index = Math.max(0, query.getFirstDay()); index <= query.getLastDay(); index++) {
      Day day = days.get(index);
      if (query.kind() == Kind.D4 || query.kind() == Kind.D5) {
        forEachLookupId(
            query, day, id -> Stream.ofNullable(day.changedRowsById.get(id)).forEach(rows::add));
        continue;
      }
      for (ChangedRow row : day.changedRows) {
        if (query.matches(dataset, row.id())) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  Aggregate aggregateStableRows(Query query, boolean isMerged) {
    Aggregate total = new Aggregate(dataset, query.kind());
    for (int index = Math.max(0, query.getFirstDay()); index <= query.getLastDay(); index++) {
      Day day = days.get(index);
      switch (query.kind()) {
        case D4, D5 -> forEachLookupId(query, day, createStableRowAdder(total, day, isMerged));
        // Weights rarely repeat, so these are not worth memoizing.
        case D7, A1 -> scanDay(query, index, isMerged, total);
        case D1, D2, D3, D6, A2, CHECKSUM, ROW_COUNT ->
            total.merge(
                stablePartials.computeIfAbsent(
                    new PartialKey(query.kind(), index, query.argument(), isMerged),
                    key -> {
                      Aggregate partial = new Aggregate(dataset, key.kind());
                      scanDay(query, key.day(), isMerged, partial);
                      return partial;
                    }));
      }
    }
    return total;
  }

  private void scanDay(Query query, int index, boolean isMerged, Aggregate aggregate) {
    Day day = days.get(index);
    LongConsumer adder = createStableRowAdder(aggregate, day, isMerged);
    long endId = dataset.getFirstId(index + 1);
    for (long id = dataset.getFirstId(index); id < endId; id++) {
      if (query.matches(dataset, id)) {
        adder.accept(id);
      }
    }
    day.stableInsertedIds.longStream().filter(id -> query.matches(dataset, id)).forEach(adder);
  }

  private LongConsumer createStableRowAdder(Aggregate aggregate, Day day, boolean isMerged) {
    Shipment cursor = new Shipment(dataset);
    return id -> {
      if (!day.changedRowsById.containsKey(id)) {
        cursor.reset(id);
        if (isMerged) {
          mergeStatement.apply(cursor);
        }
        aggregate.add(cursor);
      }
    };
  }

  private static void forEachLookupId(Query query, Day day, LongConsumer consumer) {
    if (query.kind() == Kind.D5) {
      consumer.accept(query.argument());
    } else if (day.idsByQueriedCustomer.containsKey(query.argument())) {
      day.idsByQueriedCustomer.get(query.argument()).forEach(consumer);
    }
  }

  private Day indexDay(int index, LongArrayList ingestedIds) {
    Day day = new Day();
    List<OrderedWrite> selecting = new ArrayList<>();
    LongConsumer indexer =
        id -> {
          long customer = dataset.getCustomer(id);
          if (queriedCustomers.contains(customer)) {
            day.idsByQueriedCustomer.computeIfAbsent(customer, _ -> new LongArrayList(1)).add(id);
          }
          selecting.clear();
          selecting.addAll(writesByCustomer.getOrDefault(customer, List.of()));
          selecting.addAll(writesById.getOrDefault(id, List.of()));
          selecting.addAll(
              writesByDayAndHub.getOrDefault(pack(index, dataset.getOriginHub(id)), List.of()));
          Action action = dataset.getAction(id, mergeStatement.corrections());
          if (selecting.isEmpty()) {
            day.stableMergedRowCount += action == Action.NONE ? 0 : 1;
            if (action == Action.INSERT) {
              day.stableInsertedIds.add(id);
            }
            return;
          }
          if (merge != null && action != Action.NONE) {
            selecting.add(merge);
          }
          selecting.sort(OrderedWrite.SERIAL_ORDER);
          ChangedRow row = new ChangedRow(id, selecting.toArray(OrderedWrite[]::new));
          day.changedRows.add(row);
          day.changedRowsById.put(id, row);
        };
    dataset.forEachId(index, mergeStatement.corrections(), indexer);
    if (index == Dataset.LAST_DAY) {
      ingestedIds.forEach(indexer);
    }
    return day;
  }

  private static long pack(long day, int hub) {
    return day << 32 | hub;
  }

  private static void addToIndex(
      Long2ObjectOpenHashMap<List<OrderedWrite>> index, long key, OrderedWrite write) {
    index.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(write);
  }
}
