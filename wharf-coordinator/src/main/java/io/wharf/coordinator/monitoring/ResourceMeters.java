package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.wharf.coordinator.monitoring.MeterRows.Definition;
import io.wharf.protocol.admin.NodeReport;
import io.wharf.protocol.admin.NodeReport.StoreCalls;
import io.wharf.protocol.admin.NodeReport.StoreOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The metrics of each node and each table. docs/monitoring.md lists them. */
final class ResourceMeters {
  private ResourceMeters() {}

  static MeterRows<NodeStatus> createNodeMeters(MeterRegistry registry) {
    List<Definition<NodeStatus>> meters = new ArrayList<>();
    meters.add(
        new Definition<>(
            "wharf.node.up",
            "1 if this coordinator reaches the node",
            false,
            Tags.empty(),
            _ -> true,
            node -> node.reachable() ? 1 : 0));
    meters.add(
        new Definition<>(
            "wharf.node.slow",
            "1 if this coordinator avoids the worker, because it answers late",
            false,
            Tags.empty(),
            _ -> true,
            node -> node.slow() ? 1 : 0));
    Collections.addAll(
        meters,
        defineNodeGauge(
            "start.time.seconds", "Start of the process", node -> node.startMillis() / 1e3),
        defineNodeGauge("threads", "Compute threads", NodeReport::threadCount),
        defineNodeGauge("heap.used.bytes", "Heap in use", node -> node.heap().usedBytes()),
        defineNodeGauge(
            "heap.after.gc.bytes",
            "Heap after collection",
            node -> node.heap().afterCollectionBytes()),
        defineNodeGauge("heap.max.bytes", "Heap limit", node -> node.heap().maxBytes()),
        defineNodeGauge("cache.bytes", "Heap in caches", node -> node.usage().cacheBytes()),
        defineNodeGauge("cache.limit.bytes", "Cache limit", NodeReport::cacheLimitBytes),
        defineNodeGauge(
            "query.memory.bytes",
            "Heap that statements reserve",
            node -> node.usage().queryMemoryBytes()),
        defineNodeGauge(
            "query.memory.limit.bytes",
            "Limit of statements' heap",
            NodeReport::queryMemoryLimitBytes),
        defineNodeGauge("tasks", "Tasks that run or hold output", node -> node.usage().taskCount()),
        defineNodeMeter(
            "cpu.seconds", "CPU time", true, Tags.empty(), node -> node.cpu().totalNanos() / 1e9),
        defineNodeMeter(
            "spilled.bytes",
            "Written to spill files",
            true,
            Tags.empty(),
            NodeReport::spilledBytes));
    for (StoreOperation operation : StoreOperation.values()) {
      Collections.addAll(
          meters,
          defineStoreCounter("calls", "Store calls", operation, StoreCalls::callCount),
          defineStoreCounter("errors", "Failed store calls", operation, StoreCalls::errorCount),
          defineStoreCounter(
              "seconds", "Time in store calls", operation, calls -> calls.totalNanos() / 1e9));
    }
    for (StoreOperation operation : List.of(StoreOperation.READ, StoreOperation.WRITE)) {
      meters.add(
          defineStoreCounter("bytes", "Bytes transferred", operation, StoreCalls::byteCount));
    }
    return new MeterRows<>(
        registry, node -> Tags.of("node", node.address().toString(), "role", node.role()), meters);
  }

  static MeterRows<TableStatus> createTableMeters(MeterRegistry registry) {
    return new MeterRows<>(
        registry,
        table -> Tags.of("schema", table.schemaName(), "table", table.tableName()),
        List.of(
            defineTableMeter("files", "Live data files", false, TableStatus::fileCount),
            defineTableMeter("rows", "Live rows", false, TableStatus::liveRowCount),
            defineTableMeter(
                "deleted.rows", "Deleted rows in live files", false, TableStatus::deletedRowCount),
            defineTableMeter("bytes", "Size of the live data files", false, TableStatus::byteSize),
            defineTableMeter(
                "due.files", "Files that are due for compaction", false, TableStatus::dueFileCount),
            defineTableMeter(
                "compactions", "Committed rewrites", true, TableStatus::compactionCount)));
  }

  private static Definition<NodeStatus> defineNodeGauge(
      String name, String description, ToDoubleFunction<NodeReport> value) {
    return defineNodeMeter(name, description, false, Tags.empty(), value);
  }

  private static Definition<NodeStatus> defineStoreCounter(
      String name,
      String description,
      StoreOperation operation,
      ToDoubleFunction<StoreCalls> value) {
    return defineNodeMeter(
        "store." + name,
        description,
        true,
        Tags.of("operation", operation.name().toLowerCase(Locale.ROOT)),
        node -> value.applyAsDouble(requireNonNull(node.storeCalls().get(operation))));
  }

  private static Definition<NodeStatus> defineNodeMeter(
      String name,
      String description,
      boolean isCounter,
      Tags tags,
      ToDoubleFunction<NodeReport> value) {
    return new Definition<>(
        "wharf.node." + name,
        description,
        isCounter,
        tags,
        node -> node.report() != null,
        node -> value.applyAsDouble(requireNonNull(node.report())));
  }

  private static Definition<TableStatus> defineTableMeter(
      String name, String description, boolean isCounter, ToDoubleFunction<TableStatus> value) {
    return new Definition<>(
        "wharf.table." + name, description, isCounter, Tags.empty(), _ -> true, value);
  }
}
