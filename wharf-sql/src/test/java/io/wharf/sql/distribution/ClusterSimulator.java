package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.DynamicFilterSource;
import io.wharf.sql.plan.Fragment.ToClient;
import io.wharf.sql.plan.Fragment.ToDataFiles;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.Fragment.ToPositionDeletes;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Runs the fragments of a plan with several interpreted tasks each, on tables of integers. */
final class ClusterSimulator {
  private static final int TASK_COUNT = 3;

  private final Map<String, List<List<Value>>> tables;
  private final Map<Integer, List<List<List<Value>>>> exchangeRowsByTask = new HashMap<>();
  private final Map<Integer, Set<List<Value>>> keySets = new HashMap<>();
  private final ExpressionInterpreter expressions = new ExpressionInterpreter((_, _) -> List.of());
  private final List<List<Value>> effects = new ArrayList<>();
  private final Set<Value> markedPositions = new HashSet<>();

  /** A row of {@code tables} is its position, then the values of the fields with ids from 1. */
  ClusterSimulator(Map<String, List<List<Value>>> tables) {
    this.tables = tables;
  }

  /** Returns the rows and the changes of the unoptimized statement, in the form of {@link #run}. */
  List<List<Value>> runReference(LogicalStatement statement) {
    List<Map<Variable, Value>> rows =
        new PlanInterpreter(
                leaf -> mapAll(getRows((Scan) leaf), row -> readColumns((Scan) leaf, row)))
            .run(statement.root(), Map.of());
    if (!(statement instanceof Modification modification)) {
      return mapAll(rows, row -> expressions.evaluateAll(statement.root().outputs(), row));
    }
    for (Map<Variable, Value> row : rows) {
      Value operation = expressions.evaluate(modification.operation(), row);
      if (modification.positionDeletes() != null
          && !operation.equals(toValue(RowOperation.INSERT))) {
        addEffect(
            "marker",
            List.of(modification.operation(), modification.positionDeletes().position()),
            row);
      }
      if (modification.newRows() != null
          && List.of(toValue(RowOperation.INSERT), toValue(RowOperation.UPDATE))
              .contains(operation)) {
        addEffect("row", modification.newRows().values(), row);
      }
      if (!modification.returning().isEmpty() && !operation.equals(toValue(RowOperation.NONE))) {
        effects.add(expressions.evaluateAll(modification.returning(), row));
      }
    }
    return effects;
  }

  /** Returns the rows for the client, and one labelled row for each marker and each written row. */
  List<List<Value>> run(DistributedPlan plan) {
    for (Fragment fragment : plan.fragments()) {
      for (int task = 0;
          task < (fragment.distribution() == Distribution.SINGLE ? 1 : TASK_COUNT);
          task++) {
        int taskIndex = task;
        List<Map<Variable, Value>> rows =
            new PlanInterpreter(leaf -> readLeaf(leaf, taskIndex)).run(fragment.root(), Map.of());
        rows.forEach(row -> write(fragment, row));
      }
    }
    return effects;
  }

  /** Call this after {@link #run}, which computes the key sets. */
  boolean isInReadSet(Scan scan, List<Value> row) {
    Map<Variable, Value> columns =
        PlanInterpreter.extend(
            Map.of(), mapAll(scan.columns(), ScanColumn::variable), readColumns(scan, row));
    return scan.dynamicFilters().stream()
            .allMatch(
                filter ->
                    keySets
                        .getOrDefault(filter.filterId(), Set.of())
                        .contains(expressions.evaluateAll(filter.keys(), columns)))
        && expressions.isTrue(scan.filter(), columns);
  }

  boolean isMarked(List<Value> row) {
    return markedPositions.contains(row.getFirst());
  }

  List<List<Value>> getRows(Scan scan) {
    return requireNonNull(
        tables.get(scan.tableName().substring(scan.tableName().indexOf('.') + 1)));
  }

  private List<List<Value>> readLeaf(PlanNode leaf, int task) {
    if (leaf instanceof Scan scan) {
      // Two scans of one table need not return its rows in the same order.
      return (scan.scanId() % 2 == 0 ? getRows(scan) : getRows(scan).reversed())
          .stream()
              .filter(
                  row ->
                      (scan.replicated()
                              || ExpressionInterpreter.toLong(row.getFirst()) % TASK_COUNT == task)
                          && isInReadSet(scan, row))
              .map(row -> readColumns(scan, row))
              .toList();
    }
    return getPartitions(((ExchangeInput) leaf).exchangeId()).get(task);
  }

  private void write(Fragment fragment, Map<Variable, Value> row) {
    switch (fragment.destination()) {
      case ToClient _, Fragment.ToExport _ ->
          effects.add(expressions.evaluateAll(fragment.root().outputs(), row));
      case ToDataFiles files -> addEffect("row", files.columns().values(), row);
      case ToPositionDeletes positionDeletes -> markRow(positionDeletes, row);
      case Fragment.ToUpdates(var positionDeletes, var files) -> {
        markRow(positionDeletes, row);
        addEffect("row", files.columns().values(), row);
      }
      case ToExchanges(var exchanges, var dynamicFilterSources) -> {
        exchanges.stream()
            .filter(exchange -> expressions.isTrue(exchange.filter(), row))
            .forEach(exchange -> writeExchange(exchange, row));
        for (DynamicFilterSource source : dynamicFilterSources) {
          List<Value> key = expressions.evaluateAll(source.keys(), row);
          if (!key.contains(Value.NULL)) {
            keySets.computeIfAbsent(source.filterId(), _ -> new HashSet<>()).add(key);
          }
        }
      }
    }
  }

  private void markRow(ToPositionDeletes positionDeletes, Map<Variable, Value> row) {
    addEffect("marker", List.of(positionDeletes.operation(), positionDeletes.position()), row);
    markedPositions.add(expressions.evaluate(positionDeletes.position(), row));
  }

  private void writeExchange(Exchange exchange, Map<Variable, Value> row) {
    List<List<List<Value>>> partitions = getPartitions(exchange.id());
    List<List<List<Value>>> targets =
        switch (exchange.kind()) {
          case BROADCAST -> partitions;
          case HASH, RANGE, BUCKET ->
              List.of(
                  partitions.get(
                      new SplittableRandom(
                              expressions.evaluateAll(exchange.keys(), row).toString().hashCode())
                          .nextInt(TASK_COUNT)));
          case ARBITRARY ->
              List.of(Collections.min(partitions, Comparator.comparingInt(List::size)));
        };
    targets.forEach(partition -> partition.add(expressions.evaluateAll(exchange.columns(), row)));
  }

  private List<List<List<Value>>> getPartitions(int exchangeId) {
    return exchangeRowsByTask.computeIfAbsent(
        exchangeId,
        _ -> Stream.<List<List<Value>>>generate(ArrayList::new).limit(TASK_COUNT).toList());
  }

  private void addEffect(String label, List<Variable> columns, Map<Variable, Value> row) {
    effects.add(concatenate(List.of(Value.of(label)), expressions.evaluateAll(columns, row)));
  }

  /** Every system field reads as the row's position. */
  private static List<Value> readColumns(Scan scan, List<Value> row) {
    return mapAll(
        scan.columns(),
        column -> row.get(column.field().id() < row.size() ? column.field().id() : 0));
  }

  private static Value toValue(RowOperation operation) {
    return Value.of(operation.getCode());
  }
}
