package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.Plans.selectColumns;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the columns, and the computations, that nothing uses. */
final class ColumnPruner {
  private final Map<Integer, Set<Variable>> usedColumnsBySharedPlan = new HashMap<>();

  /** Returns a plan whose outputs are exactly {@code columns}. */
  PlanNode prune(PlanNode node, List<Variable> columns) {
    return selectColumns(pruneNode(node, new HashSet<>(columns)), columns);
  }

  /**
   * Returns the outputs of the shared {@code plan} at {@code index} that the plans pruned so far
   * read.
   */
  List<Variable> getUsedColumns(int index, PlanNode plan) {
    return retain(plan.outputs(), usedColumnsBySharedPlan.getOrDefault(index, Set.of()));
  }

  /** Returns a plan that outputs nothing but its columns among {@code required}. */
  private PlanNode pruneInput(PlanNode node, Set<Variable> required) {
    PlanNode pruned = pruneNode(node, required);
    return selectColumns(pruned, retain(pruned.outputs(), required));
  }

  private PlanNode pruneNode(PlanNode node, Set<Variable> required) {
    return switch (node) {
      case Scan scan -> {
        Set<Variable> filterColumns = PlanVariables.collectUsed(scan);
        List<ScanColumn> columns =
            scan.columns().stream()
                .filter(
                    column ->
                        required.contains(column.variable())
                            || filterColumns.contains(column.variable()))
                .toList();
        yield scan.withColumns(columns, retain(scan.outputs(), required));
      }

      case TopKeys _ -> throw new IllegalArgumentException("not a node of a logical plan: " + node);
      case ExternalInput input when input.isFileFunction() -> {
        List<Variable> outputs = retain(input.outputs(), required);
        yield new ExternalInput(
            input.sourceName(),
            outputs.stream()
                .map(output -> input.columnIndexes().get(input.outputs().indexOf(output)))
                .toList(),
            true,
            input.estimatedRowCount(),
            outputs);
      }
      // COPY validates the columns that it reads, so a discarded one must still be read.
      case ExternalInput _, ExchangeInput _, PlanNode.WorkingTable _ -> node;
      case PlanNode.Recursion _ ->
          PlanNodes.mapChildren(node, child -> prune(child, child.outputs()));
      case Values(var rows, var outputs) ->
          new Values(pruneRows(rows, outputs, required), retain(outputs, required));
      case Project(var input, var assignments) ->
          pruneChildren(
              new Project(
                  input,
                  assignments.stream()
                      .filter(assignment -> required.contains(assignment.variable()))
                      .toList()),
              Set.of());
      case Aggregate(var input, var keys, var calls, var step) -> {
        List<AggregateCall> usedCalls =
            calls.stream().filter(call -> required.contains(call.output())).toList();
        yield keys.isEmpty() && usedCalls.isEmpty()
            ? Plans.ONE_ROW
            : pruneChildren(new Aggregate(input, keys, usedCalls, step), Set.of());
      }
      case Expand(var input, var projections, var outputs) ->
          pruneChildren(
              new Expand(
                  input, pruneRows(projections, outputs, required), retain(outputs, required)),
              Set.of());
      case Join join when join.mark() != null && !required.contains(join.mark()) ->
          pruneNode(join.left(), required);
      case Join join -> pruneChildren(join.withOutputs(retain(join.outputs(), required)), required);
      case Window(
              var input,
              var partitionKeys,
              var ordering,
              var tieBreakers,
              var calls,
              var rankLimit) -> {
        List<WindowCall> usedCalls =
            calls.stream().filter(call -> required.contains(call.output())).toList();
        yield usedCalls.isEmpty()
            ? pruneNode(input, required)
            : pruneChildren(
                new Window(input, partitionKeys, ordering, tieBreakers, usedCalls, rankLimit),
                required);
      }
      case UnionAll(var inputs, var outputs) -> {
        List<Integer> indexes = findIndexes(outputs, required);
        yield new UnionAll(
            mapAll(inputs, input -> prune(input, mapAll(indexes, input.outputs()::get))),
            mapAll(indexes, outputs::get));
      }
      case CteReference(int index, PlanNode sharedColumns, var outputs) -> {
        List<Integer> indexes = findIndexes(outputs, required);
        List<Variable> columns = mapAll(indexes, sharedColumns.outputs()::get);
        usedColumnsBySharedPlan.computeIfAbsent(index, _ -> new HashSet<>()).addAll(columns);
        yield new CteReference(
            index, new ExchangeInput(index, columns), mapAll(indexes, outputs::get));
      }
      // No projection may come between a Limit and its Sort.
      case Limit _ -> PlanNodes.mapChildren(node, child -> pruneNode(child, required));
      case Series _, Filter _, Barrier _, Sort _ -> pruneChildren(node, required);
    };
  }

  private PlanNode pruneChildren(PlanNode node, Set<Variable> passedThrough) {
    Set<Variable> required = PlanVariables.collectUsed(node);
    required.addAll(passedThrough);
    return PlanNodes.mapChildren(node, child -> pruneInput(child, required));
  }

  private static List<List<Expression>> pruneRows(
      List<List<Expression>> rows, List<Variable> outputs, Set<Variable> required) {
    List<Integer> indexes = findIndexes(outputs, required);
    return indexes.size() == outputs.size() ? rows : mapAll(rows, row -> mapAll(indexes, row::get));
  }

  private static List<Variable> retain(List<Variable> columns, Set<Variable> required) {
    return mapAll(findIndexes(columns, required), columns::get);
  }

  /** Returns the index of the first occurrence of each required column. */
  private static List<Integer> findIndexes(List<Variable> columns, Set<Variable> required) {
    Set<Variable> seen = new HashSet<>();
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      if (required.contains(columns.get(index)) && seen.add(columns.get(index))) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}
