package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.InexactExpressionRewriter.convertToFloat;
import static io.wharf.sql.optimizer.InexactExpressionRewriter.hasFloat;
import static io.wharf.sql.optimizer.InexactExpressionRewriter.isInexactNumber;
import static io.wharf.sql.optimizer.InexactExpressionRewriter.isSingleOperation;
import static io.wharf.sql.optimizer.InexactExpressionRewriter.unifyTypes;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Recursion;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a bound plan compute its inexact numerics in decimal floating point. The binder gives them
 * the fixed-point types that clients and tables see.
 *
 * <p>Invariant: an inexact value has 34 significant digits from the operation that produces it to
 * the one that returns, stores or explicitly rounds it. A single operation on exact operands whose
 * result is only returned keeps its fixed-point form, which also rounds once.
 */
final class InexactPlanRewriter {
  private final OptimizerContext context;
  private final VariableUses uses;
  private final InexactExpressionRewriter expressions =
      new InexactExpressionRewriter(this::rewriteNode);
  private final Map<Integer, PlanNode> plansByCteId = new HashMap<>();

  private InexactPlanRewriter(OptimizerContext context, VariableUses uses) {
    this.context = context;
    this.uses = uses;
  }

  /** Returns a plan that has {@code outputs}, which are outputs of {@code root}. */
  static PlanNode rewrite(PlanNode root, List<Variable> outputs, OptimizerContext context) {
    List<PlanNode> nodes = new ArrayList<>();
    collectNodes(root, new HashSet<>(), nodes);
    if (nodes.stream().noneMatch(InexactPlanRewriter::computesInexactValue)) {
      return root;
    }
    InexactPlanRewriter rewriter = new InexactPlanRewriter(context, new VariableUses(nodes));
    PlanNode plan = rewriter.rewriteNode(root);
    List<Expression> results = mapAll(outputs, rewriter.expressions::rewriteToBoundType);
    return results.equals(outputs) ? plan : new Project(plan, Plans.assignAll(outputs, results));
  }

  private static void collectNodes(PlanNode node, Set<Integer> cteIds, List<PlanNode> nodes) {
    nodes.add(node);
    if (!(node instanceof CteReference reference) || cteIds.add(reference.cteId())) {
      PlanVariables.getSubplans(node).forEach(subplan -> collectNodes(subplan, cteIds, nodes));
    }
  }

  private static boolean computesInexactValue(PlanNode node) {
    List<? extends Expression> values =
        node instanceof Aggregate || node instanceof Window
            ? node.outputs()
            : PlanNodes.getRepresentativeExpressions(node);
    return values.stream()
        .anyMatch(value -> Expressions.containsMatch(value, part -> part.type().isInexact()));
  }

  /** Visits the definition of each variable before its uses. */
  private PlanNode rewriteNode(PlanNode node) {
    return switch (node) {
      case Project(var input, var assignments) ->
          new Project(rewriteNode(input), mapAll(assignments, this::rewriteAssignment));
      case PlanNode.Values(var rows, var outputs) ->
          new PlanNode.Values(rewriteRows(rows, outputs), replaceAll(outputs));
      case PlanNode.Expand(var input, var rows, var outputs) ->
          new PlanNode.Expand(rewriteNode(input), rewriteRows(rows, outputs), replaceAll(outputs));
      case UnionAll union -> rewriteUnion(union);
      case Aggregate aggregate -> rewriteAggregate(aggregate);
      case Window window -> rewriteWindow(window);
      case Series series -> rewriteSeries(series);
      case Recursion recursion -> rewriteRecursion(recursion);
      case PlanNode.WorkingTable(var rowsId, var outputs) ->
          new PlanNode.WorkingTable(rowsId, defineInexactAsFloats(outputs, TermSign.UNKNOWN));
      case CteReference reference -> rewriteReference(reference);
      case PlanNode.Sort sort -> rewriteSort(sort);
      case PlanNode.Join join ->
          join.withInputs(rewriteNode(join.left()), rewriteNode(join.right()))
              .withCondition(expressions.rewrite(join.condition()))
              .withOutputs(replaceAll(join.outputs()));
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Limit _ ->
          PlanNodes.mapExpressions(
              PlanNodes.mapChildren(node, this::rewriteNode), expressions::rewrite);
      case PlanNode.TopKeys _, PlanNode.ExchangeInput _ ->
          throw new IllegalArgumentException("not a node of a bound plan: " + node);
    };
  }

  private Assignment rewriteAssignment(Assignment assignment) {
    Variable variable = assignment.variable();
    Expression value = expressions.rewrite(assignment.expression());
    if (!isInexactNumber(variable.type())
        || (isSingleOperation(value) && !uses.isOperand(variable))) {
      return new Assignment(variable, expressions.roundToType(value, variable.type()));
    }

    return new Assignment(defineVariable(variable, List.of(value)), value);
  }

  /** Gives each column of {@code rows} one type, and defines {@code outputs} with those types. */
  private List<List<Expression>> rewriteRows(
      List<? extends List<? extends Expression>> rows, List<Variable> outputs) {
    List<List<Expression>> columns = new ArrayList<>();
    for (Variable output : outputs) {
      List<Expression> bound = mapAll(rows, row -> row.get(columns.size()));
      columns.add(unifyTypes(mapAll(bound, expressions::rewrite)));

      Variable _ = defineVariable(output, columns.getLast());
    }
    return mapIndexes(rows, row -> mapAll(columns, column -> column.get(row)));
  }

  private PlanNode rewriteUnion(UnionAll union) {

    List<PlanNode> inputs = mapAll(union.inputs(), this::rewriteNode);
    List<List<Expression>> rows =
        rewriteRows(mapAll(union.inputs(), PlanNode::outputs), union.outputs());
    return new UnionAll(
        mapIndexes(inputs, index -> projectValues(inputs.get(index), rows.get(index))),
        replaceAll(union.outputs()));
  }

  /** A column may be computed from any column of the previous iteration, so all have one sign. */
  private PlanNode rewriteRecursion(Recursion recursion) {
    PlanNode seed = rewriteRecursionTerm(recursion.seed());
    PlanNode step = rewriteRecursionTerm(recursion.step());
    TermSign sign = expressions.findCommonSign(Lists.concatenate(seed.outputs(), step.outputs()));
    return new Recursion(
        seed,
        step,
        recursion.rowsId(),
        recursion.distinct(),
        defineInexactAsFloats(recursion.outputs(), sign));
  }

  private PlanNode rewriteRecursionTerm(PlanNode term) {
    return projectValues(
        rewriteNode(term),
        mapAll(
            term.outputs(),
            column ->
                isInexactNumber(column.type())
                    ? convertToFloat(expressions.getReplacement(column))
                    : column));
  }

  private PlanNode rewriteReference(CteReference reference) {
    PlanNode plan = plansByCteId.get(reference.cteId());
    if (plan == null) {
      plan = rewriteNode(reference.plan());
      plansByCteId.put(reference.cteId(), plan);
    }
    return new CteReference(
        reference.cteId(),
        plan,
        mapAll(
            Plans.assignAll(reference.outputs(), plan.outputs()),
            column -> defineVariable(column.variable(), List.of(column.expression()))));
  }

  private PlanNode rewriteSort(PlanNode.Sort sort) {
    RoundedKeys input = rewriteKeyedInput(sort.input());
    List<SortKey> keys = input.roundOrdering(mapKeys(sort.keys(), expressions::getReplacement));
    return Plans.selectColumns(
        new PlanNode.Sort(input.getPlan(), keys), replaceAll(sort.outputs()));
  }

  private RoundedKeys rewriteKeyedInput(PlanNode input) {
    return new RoundedKeys(rewriteNode(input), expressions, context);
  }

  /**
   * Groups by rounded keys, and returns one of each group's unrounded values for later arithmetic.
   */
  private PlanNode rewriteAggregate(Aggregate aggregate) {
    // A repeated subquery is visited again, and its keys then still stand for the earlier results.
    aggregate.keys().forEach(expressions::forgetReplacement);
    RoundedKeys input = rewriteKeyedInput(aggregate.input());
    List<Variable> keys = mapAll(replaceAll(aggregate.keys()), input::roundKey);
    List<AggregateCall> calls =
        new ArrayList<>(
            mapAll(aggregate.calls(), call -> input.rewriteCall(rewriteAggregateCall(call), keys)));
    for (Variable key : aggregate.keys()) {
      Variable column = expressions.getReplacement(key);
      if (column.type().isDecimalFloat()) {
        calls.add(input.createMinimum(column));
        expressions.replaceVariable(key, calls.getLast().output(), expressions.findSign(column));
        expressions.recordSources(calls.getLast().output(), List.of(column));
      }
    }
    return Plans.selectColumns(
        new Aggregate(input.getPlan(), keys, calls, aggregate.step()),
        replaceAll(aggregate.outputs()));
  }

  private AggregateCall rewriteAggregateCall(AggregateCall call) {
    List<Variable> arguments = replaceAll(call.arguments());
    Variable output = call.output();
    if (isInexactNumber(output.type())) {
      if (arguments.getFirst().type().isDecimalFloat()) {
        TermSign sign = expressions.findSign(arguments.getFirst());
        output = defineFloat(output, sign.applyAggregate(call.function()));
        if (call.function() != AggregateFunction.SUM && !call.function().dividesByCount()) {
          expressions.recordSources(output, arguments.subList(0, 1));
        }
      } else if (call.function().dividesByCount() && uses.isOperand(output)) {
        output = defineFloat(output, TermSign.UNKNOWN);
      }
    }
    return new AggregateCall(
        output,
        call.function(),
        arguments,
        hasFloat(arguments) ? Expressions.getTypes(arguments) : call.argumentTypes(),
        call.distinct(),
        call.filter(),
        mapKeys(call.ordering(), expressions::getReplacement));
  }

  private PlanNode rewriteWindow(Window window) {
    RoundedKeys input = rewriteKeyedInput(window.input());
    List<Variable> keys = mapAll(replaceAll(window.partitionKeys()), input::roundKey);
    Map<Variable, Variable> rangeColumns = roundRangeColumns(window, input);
    UnaryOperator<Variable> keyMapper =
        column ->
            rangeColumns.containsKey(column)
                ? rangeColumns.get(column)
                : input.roundKey(expressions.getReplacement(column));
    List<SortKey> ordering = mapKeys(window.ordering(), keyMapper);
    List<WindowCall> calls =
        mapAll(window.calls(), call -> rewriteWindowCall(call, keyMapper, keys, input));
    PlanNode result =
        new Window(
            input.getPlan(),
            keys,
            ordering,
            mapKeys(window.tieBreakers(), expressions::getReplacement),
            calls,
            window.rankLimit());
    return Plans.selectColumns(result, replaceAll(window.outputs()));
  }

  /** Gives the boundaries of RANGE frames and the only sort key one type and one rounding. */
  private Map<Variable, Variable> roundRangeColumns(Window window, RoundedKeys input) {
    List<Variable> columns = new ArrayList<>();
    window.calls().stream()
        .map(WindowCall::frame)
        .filter(frame -> frame.unit() == WindowCall.Unit.RANGE)
        .flatMap(frame -> Stream.of(frame.start().offset(), frame.end().offset()))
        .filter(Objects::nonNull)
        .forEach(columns::add);
    if (!columns.isEmpty()) {
      columns.add(window.ordering().getFirst().variable());
    }
    List<Expression> values = mapAll(columns, expressions::rewrite);
    return hasFloat(values)
        ? defineColumns(
            columns,
            expressions.roundCompared(values, expressions.findSign(values.getLast())),
            input)
        : Map.of();
  }

  private WindowCall rewriteWindowCall(
      WindowCall call,
      UnaryOperator<Variable> rangeMapper,
      List<Variable> partitionKeys,
      RoundedKeys input) {
    UnaryOperator<WindowCall.Bound> boundMapper =
        bound ->
            bound.offset() == null
                ? bound
                : new WindowCall.Bound(bound.kind(), rangeMapper.apply(bound.offset()));
    WindowCall.Frame frame =
        new WindowCall.Frame(
            call.frame().unit(),
            boundMapper.apply(call.frame().start()),
            boundMapper.apply(call.frame().end()),
            call.frame().exclusion());
    return switch (call) {
      case WindowCall.Aggregated(var aggregate, _) ->
          new WindowCall.Aggregated(
              input.rewriteCall(rewriteAggregateCall(aggregate), partitionKeys), frame);
      case WindowCall.Builtin(var output, var function, var arguments, _) -> {
        // These are the value and the default of a navigation function.
        List<Variable> values =
            arguments.stream().filter(argument -> isInexactNumber(argument.type())).toList();
        List<Expression> unified = unifyTypes(mapAll(values, expressions::rewrite));
        Map<Variable, Variable> columns = defineColumns(values, unified, input);
        yield new WindowCall.Builtin(
            defineVariable(output, unified),
            function,
            mapAll(arguments, argument -> columns.getOrDefault(argument, argument)),
            frame);
      }
    };
  }

  /**
   * Maps each of the bound {@code columns} to a column of {@code input} with its rewritten value.
   */
  private static Map<Variable, Variable> defineColumns(
      List<Variable> columns, List<Expression> values, RoundedKeys input) {
    Map<Variable, Variable> defined = new HashMap<>();
    Plans.assignAll(columns, values)
        .forEach(column -> defined.put(column.variable(), input.defineColumn(column.expression())));
    return defined;
  }

  private PlanNode rewriteSeries(Series series) {
    PlanNode input = rewriteNode(series.input());
    List<Assignment> conversions = new ArrayList<>();
    List<Variable> arguments =
        mapAll(
            List.of(series.start(), series.stop(), series.step()),
            argument -> context.toVariable(expressions.rewriteToBoundType(argument), conversions));
    PlanNode result =
        new Series(
            Plans.appendColumns(input, conversions),
            arguments.get(0),
            arguments.get(1),
            arguments.get(2),
            series.value(),
            series.partitioned(),
            series.ordered());
    return Plans.selectColumns(result, replaceAll(series.outputs()));
  }

  /** Returns a plan whose columns are the rewritten {@code values}. */
  private PlanNode projectValues(PlanNode input, List<Expression> values) {
    List<Assignment> conversions = new ArrayList<>();
    List<Variable> columns = mapAll(values, value -> context.toVariable(value, conversions));
    return Plans.selectColumns(Plans.appendColumns(input, conversions), columns);
  }

  /** Returns the variable that holds {@code values}, the rewritten sources of {@code variable}. */
  private Variable defineVariable(Variable variable, List<? extends Expression> values) {
    Variable column =
        hasFloat(values) ? defineFloat(variable, expressions.findCommonSign(values)) : variable;
    expressions.recordSources(column, values);
    return column;
  }

  private List<Variable> defineInexactAsFloats(List<Variable> columns, TermSign sign) {
    return mapAll(
        columns, column -> isInexactNumber(column.type()) ? defineFloat(column, sign) : column);
  }

  private Variable defineFloat(Variable variable, TermSign sign) {
    Variable replacement = expressions.getReplacement(variable);
    if (replacement.equals(variable)) {
      replacement = context.allocate(variable.name(), Type.DECFLOAT);
      expressions.replaceVariable(variable, replacement, sign);
    }
    return replacement;
  }

  private List<Variable> replaceAll(List<Variable> variables) {
    return mapAll(variables, expressions::getReplacement);
  }

  private static List<SortKey> mapKeys(List<SortKey> keys, UnaryOperator<Variable> mapper) {
    return mapAll(
        keys, key -> new SortKey(mapper.apply(key.variable()), key.descending(), key.nullsFirst()));
  }

  private static <T> List<T> mapIndexes(List<?> elements, IntFunction<T> mapper) {
    return IntStream.range(0, elements.size()).mapToObj(mapper).toList();
  }
}
