package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.scan.ScanFilter;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a DELETE or UPDATE whose scan also returns the old rows to the coordinator, with the
 * columns that views read. No further task then has to fetch them.
 */
public final class RowCapture {
  private static final Expression ROW_LIMIT =
      new Expression.Constant(Type.BIGINT, Value.of(ChangeScanner.MAX_TABLE_ROW_COUNT));
  private static final Expression NO_OFFSET = new Expression.Constant(Type.BIGINT, Value.NULL);

  private final List<Fragment> fragments;
  private final List<Field> fields;

  private RowCapture(List<Fragment> fragments, List<Field> fields) {
    this.fragments = fragments;
    this.fields = fields;
  }

  /**
   * Returns null unless the first fragment only scans {@code table}, and no fragment returns rows.
   * It also does if the scan may read a partition that no view covers, whose columns need no
   * reading.
   */
  static @Nullable RowCapture tryCreate(List<Fragment> original, TrackedTable table) {
    Fragment producer = original.getFirst();
    PlanNode leaf = producer.root();
    while (leaf instanceof PlanNode.Project || leaf instanceof PlanNode.Filter) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    if (!(leaf instanceof PlanNode.Scan scan
        && scan.tableId() == table.definition.id()
        && scan.columns().stream().anyMatch(column -> column.field().equals(Field.POSITION))
        && producer.destination() instanceof Fragment.ToExchanges destination
        && original.stream()
            .skip(1)
            .allMatch(
                fragment ->
                    fragment.writesTable() && fragment.root() instanceof PlanNode.ExchangeInput)
        && readsOnlyCoveredPartitions(scan, table))) {
      return null;
    }
    List<Field> fields = DeltaService.listFields(table.views);
    ScanExtender extender = new ScanExtender(scan);
    List<Variable> columns =
        Lists.mapAll(
            CapturedRows.listColumns(fields), field -> extender.addTag(extender.addColumn(field)));
    int exchangeId = 1 + destination.exchanges().stream().mapToInt(Exchange::id).max().orElse(0);
    Exchange exchange =
        new Exchange(
            exchangeId, Exchange.Kind.BROADCAST, Expression.TRUE, columns, List.of(), List.of());
    List<Fragment> fragments = new ArrayList<>(original);
    fragments.set(
        0,
        new Fragment(
            producer.id(),
            extender.extendPlan(producer.root()),
            producer.distribution(),
            new Fragment.ToExchanges(
                Lists.concatenate(destination.exchanges(), List.of(exchange)),
                destination.dynamicFilterSources())));
    fragments.add(
        new Fragment(
            1 + original.stream().mapToInt(Fragment::id).max().orElseThrow(),
            new PlanNode.Limit(
                new PlanNode.ExchangeInput(exchangeId, columns), ROW_LIMIT, NO_OFFSET),
            Fragment.Distribution.SINGLE,
            new Fragment.ToClient()));
    return new RowCapture(fragments, fields);
  }

  private static boolean readsOnlyCoveredPartitions(PlanNode.Scan scan, TrackedTable table) {
    ScanFilter filter = new ScanFilter(scan, Map.of());
    Map<List<Value>, Partition> partitions = table.findPartitions();
    return partitions != null
        && partitions.values().stream()
            .allMatch(
                partition ->
                    table.views.stream()
                            .anyMatch(view -> view.segments.containsKey(partition.values))
                        || !filter.mayMatch(partition, 1));
  }

  public List<Fragment> getFragments() {
    return fragments;
  }

  /** Returns the first rows that a finished run of {@link #getFragments} selected. */
  public CapturedRows readRows(Execution execution) {
    CapturedRows rows = new CapturedRows(fields);
    try {
      PlanRunner.readResults(execution, rows::appendRows);
    } catch (WharfException e) {
      // The rows that are missing are scanned.
      if (!mayCauseFailure(e)) {
        throw e;
      }
    }
    return rows;
  }

  /** Returns whether the memory or disk that the captured rows take may explain {@code failure}. */
  public static boolean mayCauseFailure(WharfException failure) {
    return failure.getSqlState() == SqlState.CONFIGURATION_LIMIT_EXCEEDED
        || failure.getSqlState() == SqlState.OUT_OF_MEMORY
        || failure.getSqlState() == SqlState.DISK_FULL;
  }
}
