package io.wharf.coordinator.view;

import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * {@code SELECT function(amount) FROM events [JOIN kinds USING (kind)] WHERE day >= firstDay AND
 * kind = selectedKind}, or the view of those queries, which groups by {@code kind}.
 */
record SimulatedAggregation(
    AggregateFunction function, boolean joins, int firstDay, int selectedKind) {
  private static final int ALL_KINDS = -1;
  private static final Variable DAY = new Variable(0, "day", Type.BIGINT);
  private static final Variable KIND = new Variable(1, "kind", Type.BIGINT);
  private static final Variable AMOUNT = new Variable(2, "amount", Type.BIGINT);
  private static final Variable JOINED_KIND = new Variable(3, "kind", Type.BIGINT);

  static final List<String> VIEW_NAMES = List.of("sums", "maximums", "joined_sums");

  static SimulatedAggregation parseView(String name) {
    return new SimulatedAggregation(
        name.equals("maximums") ? AggregateFunction.MAX : AggregateFunction.SUM,
        name.equals("joined_sums"),
        0,
        ALL_KINDS);
  }

  static SimulatedAggregation drawQuery(EventLoop loop) {
    int shape = loop.getRandom().nextInt(4);
    return new SimulatedAggregation(
        shape == 0 ? AggregateFunction.MAX : AggregateFunction.SUM,
        shape == 1,
        loop.getRandom().nextInt(SimulatedTables.DAY_COUNT),
        loop.getRandom().nextInt(SimulatedTables.KIND_COUNT * (loop.drawBoolean(0.2) ? 5 : 1)));
  }

  /** Returns the fragment that outputs the partial state, which is the result in a wider type. */
  Fragment planFragment() {
    boolean isView = selectedKind == ALL_KINDS;
    List<Variable> keys = isView ? List.of(KIND) : List.of();
    PlanNode input =
        createScan(
                SimulatedTables.EVENTS,
                new PlanNode.ScanColumn(DAY, SimulatedTables.DAY),
                new PlanNode.ScanColumn(KIND, SimulatedTables.KIND),
                new PlanNode.ScanColumn(AMOUNT, SimulatedTables.AMOUNT))
            .withOutputs(joins || isView ? List.of(KIND, AMOUNT) : List.of(AMOUNT))
            .withFilter(
                isView
                    ? Expression.TRUE
                    : new Expression.And(
                        List.of(
                            compareWith(DAY, ComparisonOperator.GREATER_OR_EQUAL, firstDay),
                            compareWith(KIND, ComparisonOperator.EQUAL, selectedKind))));
    if (joins) {
      input =
          new PlanNode.Join(
              PlanNode.JoinKind.INNER,
              input,
              createScan(
                  SimulatedTables.KINDS,
                  new PlanNode.ScanColumn(JOINED_KIND, SimulatedTables.KIND)),
              List.of(new PlanNode.JoinKey(KIND, JOINED_KIND, false)),
              Expression.TRUE,
              null,
              Lists.concatenate(keys, List.of(AMOUNT)),
              List.of());
    }
    Variable state = new Variable(4, "state", function.getStateType(List.of(Type.BIGINT), false));
    AggregateCall call =
        new AggregateCall(
            state, function, List.of(AMOUNT), List.of(Type.BIGINT), false, null, List.of());
    Exchange exchange =
        new Exchange(
            0,
            Exchange.Kind.BROADCAST,
            Expression.TRUE,
            Lists.concatenate(keys, List.of(state)),
            List.of(),
            List.of());
    return new Fragment(
        0,
        new PlanNode.Aggregate(input, keys, List.of(call), PlanNode.Step.PARTIAL),
        Fragment.Distribution.SOURCE,
        new Fragment.ToExchanges(List.of(exchange), List.of()));
  }

  long mergeStates(List<Long> states) {
    return states.stream().reduce(0L, function == AggregateFunction.SUM ? Long::sum : Long::max);
  }

  /** Computes the result without any operator. It is 0 if no row is selected. */
  long computeExpected(SimulatedTables tables, Snapshot snapshot) {
    long matchCount =
        joins
            ? listAmounts(
                    tables, snapshot.findTable(SimulatedTables.KINDS.id()).getFiles().stream())
                .count()
            : 1;
    LongStream amounts =
        listAmounts(
            tables,
            snapshot.findTable(SimulatedTables.EVENTS.id()).getFiles().stream()
                .filter(
                    version ->
                        tables.getValue(version.file(), 0, SimulatedTables.DAY) >= firstDay));
    return function == AggregateFunction.SUM
        ? amounts.sum() * matchCount
        : amounts.max().orElse(0) * Long.signum(matchCount);
  }

  private LongStream listAmounts(SimulatedTables tables, Stream<FileVersion> files) {
    return files.flatMapToLong(
        version ->
            Arrays.stream(SimulatedTables.listLivePositions(version).toArray())
                .filter(
                    position ->
                        tables.getValue(version.file(), position, SimulatedTables.KIND)
                            == selectedKind)
                .mapToLong(
                    position -> tables.getValue(version.file(), position, SimulatedTables.AMOUNT)));
  }

  private static Expression compareWith(Variable column, ComparisonOperator operator, long value) {
    return new Expression.Comparison(
        operator, column, new Expression.Constant(Type.BIGINT, Value.of(value)));
  }

  private static PlanNode.Scan createScan(TableDefinition table, PlanNode.ScanColumn... columns) {
    return new PlanNode.Scan(
        (int) table.id(),
        table.id(),
        table.name(),
        PlanNode.Scan.CURRENT_VERSION,
        List.of(columns),
        Expression.TRUE,
        List.of(),
        table.equals(SimulatedTables.KINDS),
        Lists.mapAll(List.of(columns), PlanNode.ScanColumn::variable),
        /* buckets= */ null);
  }
}
