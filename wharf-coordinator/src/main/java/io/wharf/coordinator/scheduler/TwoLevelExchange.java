package io.wharf.coordinator.scheduler;

import io.wharf.protocol.task.PushTargets;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hash exchange of a short scan on many workers, in which each worker has only the peers of its
 * row and its column of the {@link WorkerGrid}.
 *
 * <p>The scan writes one bucket for each column. An intermediate stage has one task for each row
 * and column, which merges that bucket from the scans of its row, and divides it into one bucket
 * for each row. The consumer then has one task for each of those buckets. All of these tasks have
 * their nodes in advance, so producers push their pages there. Confined to the statement's thread.
 */
final class TwoLevelExchange {

  /** Larger outputs fill the messages of a direct exchange, which sends each row only once. */
  private static final long MAX_ROWS_PER_PRODUCER = 1 << 17;

  private static final long MAX_AGGREGATED_ROWS_PER_PRODUCER = 1 << 22;

  private final Stage scan;
  private final Exchange exchange;
  private final WorkerGrid grid;

  /** By row, the node of each column. */
  private final List<List<NodeAddress>> nodesByRow = new ArrayList<>();

  private TwoLevelExchange(Stage scan, Exchange exchange, NodeSelector nodes) {
    this.scan = scan;
    this.exchange = exchange;
    this.grid = nodes.getGrid();
    for (int row = 0; row < grid.getRowCount(); row++) {
      List<NodeAddress> members = grid.listRow(row);
      List<NodeAddress> substitutes =
          members.reversed().stream().filter(nodes::isAvailable).toList();
      List<NodeAddress> columns = new ArrayList<>(members.subList(0, grid.getColumnCount()));
      for (int column = 0, used = 0; column < columns.size() && !substitutes.isEmpty(); column++) {
        if (!substitutes.contains(columns.get(column))) {
          columns.set(column, substitutes.get(used++ % substitutes.size()));
        }
      }
      nodesByRow.add(columns);
    }
  }

  /** Returns null unless the output of {@code stage}, which has its tasks, suits two levels. */
  static @Nullable TwoLevelExchange tryCreate(Stage stage, NodeSelector nodes) {
    if (!FastPath.TASK_RELAY.admits(stage.tasks.size())
        || stage.partitionedScan == null
        || stage.consumers.size() != 1
        || stage.consumers.iterator().next().producers.size() != 1
        || !(stage.fragment.destination() instanceof Fragment.ToExchanges destination)
        || destination.exchanges().size() != 1
        || !destination.dynamicFilterSources().isEmpty()) {
      return null;
    }
    Exchange exchange = destination.exchanges().getFirst();
    long rowCount = stage.tasks.stream().mapToLong(Task::getInputSize).sum();
    long maxRowCount =
        findPartialAggregate(stage.fragment, exchange) != null
            ? MAX_AGGREGATED_ROWS_PER_PRODUCER
            : MAX_ROWS_PER_PRODUCER;
    if (exchange.kind() != Exchange.Kind.HASH
        || !exchange.columns().containsAll(exchange.keys())
        || rowCount > maxRowCount * stage.tasks.size()) {
      return null;
    }
    TwoLevelExchange twoLevel = new TwoLevelExchange(stage, exchange, nodes);
    // The roster may have shrunk since the files were divided.
    return twoLevel.grid.getColumnCount() > 0 ? twoLevel : null;
  }

  boolean isScan(Stage stage) {
    return stage.equals(scan);
  }

  /** Returns the bucket count of the scan or the intermediate {@code stage}. */
  int getBucketCount(Stage stage) {
    return grid.getColumnCount() * (isScan(stage) ? 1 : grid.getRowCount());
  }

  /** Returns the fragment of the intermediate stage. It reads and writes the same exchange id. */
  Fragment createIntermediateFragment() {
    PlanNode input = new PlanNode.ExchangeInput(exchange.id(), exchange.columns());
    PlanNode.Aggregate partial = findPartialAggregate(scan.fragment, exchange);
    Exchange output =
        new Exchange(
            exchange.id(),
            exchange.kind(),
            Expression.TRUE,
            exchange.columns(),
            exchange.keys(),
            List.of());
    return new Fragment(
        scan.fragment.id(),
        partial == null ? input : partial.toIntermediate(input),
        Fragment.Distribution.EXCHANGE,
        new Fragment.ToExchanges(List.of(output), List.of()));
  }

  /**
   * Divides {@code whole}, which is all output of the scan or the intermediate {@code producer}.
   */
  List<SplitAssignment> divideOutput(Stage producer, SplitAssignment whole) {
    int rowCount = grid.getRowCount();
    if (isScan(producer)) {
      producer.tasks.forEach(task -> task.readerRow = findReaderRow(task));
    }
    List<SplitAssignment> assignments = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int sliceRow = row;
      SplitAssignment.Slice slice =
          new SplitAssignment.Slice(exchange.id(), rowCount, task -> task.readerRow == sliceRow);
      for (int column = 0; column < grid.getColumnCount(); column++) {
        SplitAssignment assignment = whole.withNode(nodesByRow.get(row).get(column));
        int bucket = column * rowCount + row;
        assignments.add(
            isScan(producer)
                ? assignment.withBuckets(column, column + 1).withSlice(slice)
                : assignment.withBuckets(bucket, bucket + 1));
      }
    }
    return assignments;
  }

  /** Returns the nodes that will read the output of a scanning or an intermediate {@code task}. */
  PushTargets getPushTargets(Task task) {
    if (isScan(task.stage)) {
      return new PushTargets(0, nodesByRow.get(findReaderRow(task)));
    }
    // A bucket is a range of hashes, so a column's rows fall into consecutive finer buckets.
    int column = task.getAssignment().firstBucket();
    return new PushTargets(column * grid.getRowCount(), listColumn(column));
  }

  /**
   * Returns the nodes that share the producers of {@code reader}, and so have connections to them.
   * The first also has the pages that {@code reader} produced for itself.
   */
  List<NodeAddress> listOtherReaders(Stage producer, NodeAddress reader) {
    List<NodeAddress> row = nodesByRow.get(grid.findRow(reader));
    if (!row.contains(reader)) {
      return List.of();
    }
    List<NodeAddress> readers =
        new ArrayList<>(isScan(producer) ? row : listColumn(row.indexOf(reader)));
    Collections.rotate(readers, -readers.indexOf(reader));
    return readers.subList(1, readers.size());
  }

  private int findReaderRow(Task task) {
    return task.readerRow >= 0 ? task.readerRow : grid.findRow(task.getAssignment().node());
  }

  private List<NodeAddress> listColumn(int column) {
    return nodesByRow.stream().map(row -> row.get(column)).toList();
  }

  private static PlanNode.@Nullable Aggregate findPartialAggregate(
      Fragment fragment, Exchange exchange) {
    return fragment.root() instanceof PlanNode.Aggregate aggregate
            && aggregate.step() == PlanNode.Step.PARTIAL
            && exchange.columns().equals(aggregate.outputs())
        ? aggregate
        : null;
  }
}
