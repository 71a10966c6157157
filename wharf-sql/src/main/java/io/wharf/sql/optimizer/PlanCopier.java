package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.DynamicFilter;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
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
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Copies a plan with new variables and scan ids, so that each stays unique in the statement.
 * Variables of enclosing queries keep their identity.
 */
public final class PlanCopier {
  private final IntSupplier scanIdAllocator;
  private final Map<Variable, Variable> copies = new HashMap<>();
  private final PlanNode copy;

  PlanCopier(PlanNode original, OptimizerContext context) {
    this(original, Map.of(), context);
  }

  /**
   * The copy reads the values of {@code replacements} in place of its keys, which are free
   * variables.
   */
  PlanCopier(PlanNode original, Map<Variable, Variable> replacements, OptimizerContext context) {
    this(original, replacements, context::duplicate, context::allocateScanId);
  }

  private PlanCopier(
      PlanNode original,
      Map<Variable, Variable> replacements,
      UnaryOperator<Variable> duplicator,
      IntSupplier scanIdAllocator) {
    this.scanIdAllocator = scanIdAllocator;
    copies.putAll(replacements);
    for (Variable variable : PlanVariables.collectDefined(original)) {
      copies.put(variable, duplicator.apply(variable));
    }
    this.copy = copyNode(original);
  }

  /** Returns equal results for plans that differ only in their own variables and scan ids. */
  public static PlanNode canonicalizePlan(PlanNode plan) {
    VariableAllocator variables = new VariableAllocator(Integer.MIN_VALUE);
    return new PlanCopier(
            plan, Map.of(), variable -> variables.allocate("", variable.type()), () -> 0)
        .getCopy();
  }

  PlanNode getCopy() {
    return copy;
  }

  /** Returns {@code expression} in terms of the variables of the copy. */
  Expression translate(Expression expression) {
    return switch (expression) {
      case Variable variable -> rename(variable);
      case Subquery(var kind, var plan, var test, var type) ->
          new Subquery(kind, copyNode(plan), test == null ? null : translate(test), type);
      case Expression.Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _ ->
          Expressions.mapChildren(expression, this::translate);
    };
  }

  private PlanNode copyNode(PlanNode original) {
    if (original instanceof CteReference(int cteId, PlanNode placeholder, var outputs)) {
      return new CteReference(cteId, placeholder, renameAll(outputs));
    }
    PlanNode node =
        PlanNodes.mapExpressions(PlanNodes.mapChildren(original, this::copyNode), this::translate);
    return switch (node) {
      case Scan scan ->
          new Scan(
              scanIdAllocator.getAsInt(),
              scan.tableId(),
              scan.tableName(),
              scan.version(),
              mapAll(
                  scan.columns(),
                  column -> new ScanColumn(rename(column.variable()), column.field())),
              scan.filter(),
              mapAll(
                  scan.dynamicFilters(),
                  filter ->
                      new DynamicFilter(
                          filter.filterId(), renameAll(filter.keys()), filter.allowsSampling())),
              scan.replicated(),
              renameAll(scan.outputs()),
              /* buckets= */ null);
      case ExternalInput input ->
          new ExternalInput(
              input.sourceName(),
              input.columnIndexes(),
              input.distributed(),
              input.estimatedRowCount(),
              renameAll(input.outputs()));
      case Values(var rows, var outputs) -> new Values(rows, renameAll(outputs));
      case Series(
              var input,
              var start,
              var stop,
              var step,
              var value,
              var partitioned,
              var ordered) ->
          new Series(
              input,
              rename(start),
              rename(stop),
              rename(step),
              rename(value),
              partitioned,
              ordered);
      case Project(var input, var assignments) ->
          new Project(
              input,
              mapAll(assignments, old -> new Assignment(rename(old.variable()), old.expression())));
      case Aggregate(var input, var keys, var calls, var step) ->
          new Aggregate(input, renameAll(keys), mapAll(calls, this::copyCall), step);
      case Expand(var input, var projections, var outputs) ->
          new Expand(input, projections, renameAll(outputs));
      case Join join ->
          new Join(
              join.kind(),
              join.left(),
              join.right(),
              mapAll(
                  join.keys(),
                  key -> new JoinKey(rename(key.left()), rename(key.right()), key.nullsEqual())),
              join.condition(),
              renameOptional(join.mark()),
              renameAll(join.outputs()),
              renameAll(join.unmatchedOnlyOutputs()));
      case Sort(var input, var keys) -> new Sort(input, copySortKeys(keys));
      case Window(
              var input,
              var partitionKeys,
              var ordering,
              var tieBreakers,
              var calls,
              var rankLimit) ->
          new Window(
              input,
              renameAll(partitionKeys),
              copySortKeys(ordering),
              copySortKeys(tieBreakers),
              mapAll(calls, this::copyWindowCall),
              rankLimit);
      case UnionAll(var inputs, var outputs) -> new UnionAll(inputs, renameAll(outputs));
      case PlanNode.Recursion(var seed, var step, var rowsId, var distinct, var outputs) ->
          new PlanNode.Recursion(seed, step, rename(rowsId), distinct, renameAll(outputs));
      case PlanNode.WorkingTable(var rowsId, var outputs) ->
          new PlanNode.WorkingTable(rename(rowsId), renameAll(outputs));
      case TopKeys _ -> throw new IllegalArgumentException("not a node of a logical plan: " + node);
      case Filter _, Barrier _, Limit _, CteReference _, ExchangeInput _ -> node;
    };
  }

  private AggregateCall copyCall(AggregateCall call) {
    return new AggregateCall(
        rename(call.output()),
        call.function(),
        renameAll(call.arguments()),
        call.argumentTypes(),
        call.distinct(),
        renameOptional(call.filter()),
        copySortKeys(call.ordering()));
  }

  private WindowCall copyWindowCall(WindowCall call) {
    WindowCall.Frame frame =
        new WindowCall.Frame(
            call.frame().unit(),
            copyBound(call.frame().start()),
            copyBound(call.frame().end()),
            call.frame().exclusion());
    return switch (call) {
      case WindowCall.Builtin builtin ->
          new WindowCall.Builtin(
              rename(builtin.output()), builtin.function(), renameAll(builtin.arguments()), frame);
      case WindowCall.Aggregated aggregated ->
          new WindowCall.Aggregated(copyCall(aggregated.call()), frame);
    };
  }

  private WindowCall.Bound copyBound(WindowCall.Bound bound) {
    return new WindowCall.Bound(bound.kind(), renameOptional(bound.offset()));
  }

  private List<SortKey> copySortKeys(List<SortKey> keys) {
    return mapAll(
        keys, key -> new SortKey(rename(key.variable()), key.descending(), key.nullsFirst()));
  }

  private List<Variable> renameAll(List<Variable> variables) {
    return mapAll(variables, this::rename);
  }

  private @Nullable Variable renameOptional(@Nullable Variable variable) {
    return variable == null ? null : rename(variable);
  }

  private Variable rename(Variable variable) {
    return copies.getOrDefault(variable, variable);
  }
}
