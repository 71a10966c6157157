package io.wharf.sql.optimizer;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes sorts, aggregations and windows compare arrays and jsonb by their {@link ComparisonKeys}.
 * An instance rewrites one node.
 */
final class ComparisonKeyRewriter {
  private final OptimizerContext context;
  private final Map<Expression, Variable> variablesByKey = new LinkedHashMap<>();

  private ComparisonKeyRewriter(OptimizerContext context) {
    this.context = context;
  }

  /**
   * Refuses the statement's own groupings by json. Later passes may group and sort json by its
   * text.
   */
  static void checkGroupings(PlanNode root) {
    PlanVariables.visitAll(
        root,
        node -> {
          if (node instanceof PlanNode.Aggregate aggregate) {
            aggregate.keys().forEach(ComparisonKeys::requireComparable);
            aggregate.calls().stream()
                .filter(AggregateCall::distinct)
                .forEach(call -> call.arguments().forEach(ComparisonKeys::requireComparable));
          } else if (node instanceof PlanNode.Window window) {
            window.partitionKeys().forEach(ComparisonKeys::requireComparable);
          }
        });
  }

  static PlanNode rewrite(PlanNode node, OptimizerContext context) {
    ComparisonKeyRewriter rewriter = new ComparisonKeyRewriter(context);
    PlanNode rewritten = rewriter.rewriteNode(node);
    return rewriter.variablesByKey.isEmpty()
        ? rewritten
        : Plans.selectColumns(rewritten, node.outputs());
  }

  private PlanNode rewriteNode(PlanNode original) {
    // A Limit stays directly above its Sort.
    if (original instanceof PlanNode.Limit) {
      return PlanNodes.mapChildren(original, this::rewriteNode);
    }
    PlanNode node = PlanNodes.mapChildren(original, child -> rewrite(child, context));
    PlanNode keyed = replaceKeys(node);
    return variablesByKey.isEmpty()
        ? node
        : PlanNodes.mapChildren(
            keyed,
            input ->
                Plans.appendColumns(
                    input,
                    Plans.assignAll(
                        List.copyOf(variablesByKey.values()),
                        List.copyOf(variablesByKey.keySet()))));
  }

  private PlanNode replaceKeys(PlanNode node) {
    if (node instanceof PlanNode.Sort sort) {
      return new PlanNode.Sort(sort.input(), replaceSortKeys(sort.keys()));
    }
    if (node instanceof PlanNode.Window window) {
      return new PlanNode.Window(
          window.input(),
          replaceEqualityKeys(window.partitionKeys()),
          replaceSortKeys(window.ordering()),
          replaceSortKeys(window.tieBreakers()),
          Lists.mapAll(window.calls(), this::rewriteWindowCall),
          window.rankLimit());
    }
    return node instanceof PlanNode.Aggregate aggregate ? rewriteAggregate(aggregate) : node;
  }

  private PlanNode rewriteAggregate(PlanNode.Aggregate aggregate) {
    List<Variable> keys = replaceEqualityKeys(aggregate.keys());
    List<AggregateCall> calls = new ArrayList<>(Lists.mapAll(aggregate.calls(), this::rewriteCall));
    for (int index = 0; index < keys.size(); index++) {
      Variable value = aggregate.keys().get(index);
      if (!value.equals(keys.get(index))) {
        calls.add(
            new AggregateCall(
                value,
                AggregateFunction.ANY_VALUE,
                List.of(value),
                List.of(value.type()),
                false,
                null,
                List.of()));
      }
    }
    return new PlanNode.Aggregate(aggregate.input(), keys, calls, aggregate.step());
  }

  private WindowCall rewriteWindowCall(WindowCall call) {
    if (!(call instanceof WindowCall.Aggregated(AggregateCall aggregate, WindowCall.Frame frame))) {
      return call;
    }
    if (isExtreme(aggregate)) {
      Expression _ =
          ComparisonKeys.requireOrdered(
              aggregate.arguments().getFirst(), aggregate.function().getSqlName() + " with OVER");
    }
    return new WindowCall.Aggregated(rewriteCall(aggregate), frame);
  }

  private AggregateCall rewriteCall(AggregateCall call) {
    if (isExtreme(call) && call.output().type().isArray()) {
      SortKey key =
          new SortKey(call.arguments().getFirst(), call.function() == AggregateFunction.MAX, false);
      return new AggregateCall(
          call.output(),
          AggregateFunction.FIRST_ELEMENT,
          call.arguments(),
          call.argumentTypes(),
          false,
          call.filter(),
          replaceSortKeys(List.of(key)));
    }
    if (isExtreme(call) && call.output().type().equals(Type.MIXED_CHARACTER)) {
      Variable value = call.arguments().getFirst();
      List<Variable> arguments = List.of(value, defineKey(value, true));
      return new AggregateCall(
          call.output(),
          call.function() == AggregateFunction.MIN
              ? AggregateFunction.MIN_BY
              : AggregateFunction.MAX_BY,
          arguments,
          Expressions.getTypes(arguments),
          false,
          call.filter(),
          List.of());
    }
    boolean countsDistinct =
        (call.function() == AggregateFunction.COUNT && call.distinct())
            || call.function() == AggregateFunction.APPROX_COUNT_DISTINCT;
    List<Variable> arguments =
        countsDistinct ? replaceEqualityKeys(call.arguments()) : call.arguments();
    return new AggregateCall(
        call.output(),
        call.function(),
        arguments,
        Expressions.getTypes(arguments),
        call.distinct(),
        call.filter(),
        replaceSortKeys(call.ordering()));
  }

  private static boolean isExtreme(AggregateCall call) {
    return call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX;
  }

  private List<Variable> replaceEqualityKeys(List<Variable> values) {
    return Lists.mapAll(values, value -> defineKey(value, false));
  }

  private List<SortKey> replaceSortKeys(List<SortKey> keys) {
    return Lists.mapAll(
        keys,
        key -> new SortKey(defineKey(key.variable(), true), key.descending(), key.nullsFirst()));
  }

  private Variable defineKey(Variable value, boolean needsOrder) {
    Expression key =
        ComparisonKeys.isComparable(value.type())
            ? ComparisonKeys.createKey(value, needsOrder)
            : value;
    return key.equals(value)
        ? value
        : variablesByKey.computeIfAbsent(key, _ -> context.allocate("sort_key", key.type()));
  }
}
