package io.wharf.coordinator.system;

import io.wharf.coordinator.monitoring.NodeMonitor;
import io.wharf.coordinator.monitoring.NodeStatus;
import io.wharf.coordinator.monitoring.TableMonitor;
import io.wharf.coordinator.monitoring.TableStatus;
import io.wharf.coordinator.system.SystemTable.Column;
import io.wharf.protocol.admin.NodeReport;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The system tables with the statistics of each node and each table. */
final class ResourceTables {
  private ResourceTables() {}

  static SystemTable<NodeStatus> createNodes(NodeMonitor monitor) {
    return new SystemTable<>(
        "system.nodes",
        _ -> monitor.listNodes(),
        List.of(
            Column.ofText("address", NodeStatus::address),
            Column.ofText("role", NodeStatus::role),
            Column.ofBoolean("reachable", NodeStatus::reachable),
            Column.ofBoolean("draining", node -> node.report() != null && node.report().draining()),
            Column.ofTimestamp("started_at", readReport(NodeReport::startMillis)),
            createColumn("thread_count", NodeReport::threadCount),
            Column.ofDouble("busy_cores", readReport(report -> report.cpu().busyCores())),
            createColumn("task_count", report -> report.usage().taskCount()),
            createColumn("heap_used_bytes", report -> report.heap().usedBytes()),
            createColumn("heap_after_gc_bytes", report -> report.heap().afterCollectionBytes()),
            createColumn("heap_max_bytes", report -> report.heap().maxBytes()),
            createColumn("cache_bytes", report -> report.usage().cacheBytes()),
            createColumn("cache_limit_bytes", NodeReport::cacheLimitBytes),
            createColumn("query_memory_bytes", report -> report.usage().queryMemoryBytes()),
            createColumn("query_memory_limit_bytes", NodeReport::queryMemoryLimitBytes),
            createColumn("spilled_bytes", NodeReport::spilledBytes),
            createColumn("system_task_count", report -> report.usage().systemTaskCount()),
            Column.ofText("zone", NodeStatus::zone),
            Column.ofBoolean("slow", NodeStatus::slow)));
  }

  static SystemTable<TableStatus> createTables(TableMonitor monitor) {
    return new SystemTable<>(
        "system.tables",
        session ->
            monitor.listTables(session.getSnapshot()).stream()
                .filter(
                    table ->
                        session.getAccessPolicy().canMonitor(table.schemaName(), table.tableName()))
                .toList(),
        List.of(
            Column.ofText("schema_name", TableStatus::schemaName),
            Column.ofText("table_name", TableStatus::tableName),
            Column.ofBigint("file_count", TableStatus::fileCount),
            Column.ofBigint("byte_size", TableStatus::byteSize),
            Column.ofBigint("live_row_count", TableStatus::liveRowCount),
            Column.ofBigint("deleted_row_count", TableStatus::deletedRowCount),
            Column.ofBigint("dirty_file_count", TableStatus::dirtyFileCount),
            Column.ofBigint("due_file_count", TableStatus::dueFileCount),
            Column.ofBigint("compaction_count", TableStatus::compactionCount),
            Column.ofTimestamp("last_compacted_at", TableStatus::lastCompactionMillis)));
  }

  private static Column<NodeStatus> createColumn(String name, Function<NodeReport, Number> getter) {
    return Column.ofNullableBigint(name, readReport(getter));
  }

  private static Function<NodeStatus, @Nullable Number> readReport(
      Function<NodeReport, Number> getter) {
    return node -> node.report() == null ? null : getter.apply(node.report());
  }
}
