package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Value;
import io.wharf.type.Value.LongValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Evaluates a plan by the definitions of its nodes, with nested loops. Subqueries and LATERAL
 * inputs run once for each outer row, so on a bound plan it is the reference for the optimizer.
 */
final class PlanInterpreter {
  final ExpressionInterpreter expressions = new ExpressionInterpreter(this::run);
  private final Function<PlanNode, List<List<Value>>> leafReader;

  /**
   * {@code leafReader} gives the {@code columns} of a scan before its filter, or the outputs of an
   * exchange.
   */
  PlanInterpreter(Function<PlanNode, List<List<Value>>> leafReader) {
    this.leafReader = leafReader;
  }

  /** Each result row holds the outputs of {@code node} and the variables of {@code outer}. */
  List<Map<Variable, Value>> run(PlanNode node, Map<Variable, Value> outer) {
    return mapAll(
        computeRows(node, outer),
        row -> extend(outer, node.outputs(), expressions.evaluateAll(node.outputs(), row)));
  }

  List<List<Value>> collectValues(PlanNode node, Map<Variable, Value> outer) {
    return mapAll(run(node, outer), row -> expressions.evaluateAll(node.outputs(), row));
  }

  private List<Map<Variable, Value>> computeRows(PlanNode node, Map<Variable, Value> outer) {
    return switch (node) {
      case Scan scan ->
          filter(
              bindAll(outer, mapAll(scan.columns(), ScanColumn::variable), leafReader.apply(scan)),
              scan.filter());
      case ExchangeInput _, ExternalInput _ ->
          bindAll(outer, node.outputs(), leafReader.apply(node));
      case Values(var rows, var outputs) ->
          bindAll(outer, outputs, mapAll(rows, row -> expressions.evaluateAll(row, outer)));
      case Filter(var input, var predicate) -> filter(run(input, outer), predicate);
      case Project project ->
          computeRows(
              new Expand(
                  project.input(), List.of(PlanNodes.getExpressions(project)), project.outputs()),
              outer);
      case Expand(var input, var projections, var outputs) ->
          flatMap(
              run(input, outer),
              row ->
                  bindAll(
                      outer,
                      outputs,
                      mapAll(projections, projection -> expressions.evaluateAll(projection, row))));
      case Series series -> flatMap(run(series.input(), outer), row -> generateSeries(series, row));
      case Aggregate aggregate -> aggregate(aggregate, outer);
      case Join join -> join(join, outer);
      case Sort(var input, var keys) ->
          run(input, outer).stream().sorted(createComparator(keys)).toList();
      case Limit(var input, var count, var offset) ->
          run(input, outer).stream()
              .skip(evaluateBound(offset, 0, outer))
              .limit(evaluateBound(count, Long.MAX_VALUE, outer))
              .toList();
      case Window window ->
          flatMap(
              group(run(window.input(), outer), window.partitionKeys()).values(),
              partition -> computeWindow(window, partition));
      case UnionAll(var inputs, var outputs) ->
          flatMap(inputs, input -> bindAll(outer, outputs, collectValues(input, outer)));
      case PlanNode.Recursion _, PlanNode.WorkingTable _ ->
          throw new UnsupportedOperationException("recursion: " + node);
      case TopKeys _ ->
          throw new UnsupportedOperationException("only plans for many workers have " + node);
      case Barrier barrier -> run(barrier.input(), outer);
      case CteReference reference ->
          bindAll(outer, reference.outputs(), collectValues(reference.plan(), outer));
    };
  }

  private List<Map<Variable, Value>> generateSeries(Series series, Map<Variable, Value> row) {
    List<Value> bounds =
        expressions.evaluateAll(List.of(series.start(), series.stop(), series.step()), row);
    if (bounds.contains(Value.NULL)) {
      return List.of();
    }
    List<Long> numbers = mapAll(bounds, ExpressionInterpreter::toLong);
    return LongStream.iterate(
            numbers.get(0), number -> number <= numbers.get(1), number -> number + numbers.get(2))
        .mapToObj(number -> extend(row, List.of(series.value()), List.of(Value.of(number))))
        .toList();
  }

  private List<Map<Variable, Value>> aggregate(Aggregate aggregate, Map<Variable, Value> outer) {
    Map<List<Value>, List<Map<Variable, Value>>> groups =
        group(run(aggregate.input(), outer), aggregate.keys());
    if (aggregate.keys().isEmpty()) {
      groups.putIfAbsent(List.of(), List.of());
    }
    return mapAll(
        List.copyOf(groups.entrySet()),
        group ->
            extend(
                outer,
                aggregate.outputs(),
                concatenate(
                    group.getKey(),
                    mapAll(
                        aggregate.calls(),
                        call -> computeCall(call, aggregate.step(), group.getValue())))));
  }

  /**
   * The state of count(DISTINCT) is a bit mask, which suffices for the small values of the tests.
   */
  private Value computeCall(AggregateCall call, Step step, List<Map<Variable, Value>> rows) {
    Expression argument =
        call.arguments().isEmpty() ? Expression.TRUE : call.arguments().getFirst();
    long[] values =
        filter(rows, call.filter() == null ? Expression.TRUE : call.filter()).stream()
            .map(row -> expressions.evaluate(argument, row))
            .filter(value -> !value.isNull())
            .mapToLong(ExpressionInterpreter::toLong)
            .toArray();
    LongStream stream = call.distinct() ? LongStream.of(values).distinct() : LongStream.of(values);
    if (call.function() == AggregateFunction.COUNT && call.distinct()) {
      long mask =
          stream
              .map(value -> step == Step.FINAL ? value : 1L << value)
              .reduce(0, (left, right) -> left | right);
      return Value.of(step == Step.PARTIAL ? mask : Long.bitCount(mask));
    }
    OptionalLong result =
        switch (call.function()) {
          case COUNT -> OptionalLong.of(step == Step.FINAL ? stream.sum() : values.length);
          case SUM -> stream.reduce(Long::sum);
          case MIN, ANY_VALUE, BOOL_AND -> stream.min();
          case MAX, BOOL_OR -> stream.max();
          default -> throw new IllegalArgumentException("unsupported " + call);
        };
    return result.isEmpty()
        ? Value.NULL
        : ExpressionInterpreter.toValue(result.getAsLong(), call.output().type());
  }

  /** Supports row_number, and aggregates over the whole partition. */
  private List<Map<Variable, Value>> computeWindow(
      Window window, List<Map<Variable, Value>> partition) {
    List<Map<Variable, Value>> rows = new ArrayList<>();
    for (Map<Variable, Value> row :
        partition.stream().sorted(createComparator(window.getRowOrder())).toList()) {
      if (window.rankLimit() > 0
          && rows.size() >= window.rankLimit()
          && createComparator(window.ordering()).compare(rows.get(window.rankLimit() - 1), row)
              < 0) {
        break;
      }
      List<Value> results =
          mapAll(
              window.calls(),
              call ->
                  call instanceof WindowCall.Aggregated aggregated
                      ? computeCall(aggregated.call(), Step.SINGLE, partition)
                      : Value.of(rows.size() + 1L));
      rows.add(extend(row, mapAll(window.calls(), WindowCall::output), results));
    }
    return rows;
  }

  private List<Map<Variable, Value>> join(Join join, Map<Variable, Value> outer) {
    List<Expression> equalities =
        mapAll(
            join.keys(),
            key ->
                new Comparison(
                    key.nullsEqual() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
                    key.left(),
                    key.right()));
    Expression condition = new And(concatenate(equalities, List.of(join.condition())));
    List<Map<Variable, Value>> rows = new ArrayList<>();
    for (Map<Variable, Value> left : run(join.left(), outer)) {
      List<Map<Variable, Value>> matches = filter(run(join.right(), left), condition);
      if (join.kind() == JoinKind.SINGLE && matches.size() > 1) {
        throw new WharfException(
            SqlState.CARDINALITY_VIOLATION, "a SINGLE join matched " + matches.size() + " rows");
      }
      rows.addAll(
          switch (join.kind()) {
            case INNER, RIGHT -> matches;
            case LEFT, FULL, SINGLE ->
                matches.isEmpty() ? List.of(extendWithNulls(left, join.right())) : matches;
            case SEMI, ANTI ->
                matches.isEmpty() == (join.kind() == JoinKind.ANTI) ? List.of(left) : List.of();
            case MARK ->
                List.of(
                    extend(
                        left,
                        List.of(requireNonNull(join.mark())),
                        List.of(Value.of(!matches.isEmpty()))));
            case RIGHT_SEMI, RIGHT_ANTI -> List.of();
          });
    }
    if (EnumSet.of(JoinKind.RIGHT, JoinKind.FULL, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI)
        .contains(join.kind())) {
      for (Map<Variable, Value> right : run(join.right(), outer)) {
        if (filter(run(join.left(), right), condition).isEmpty()
            != (join.kind() == JoinKind.RIGHT_SEMI)) {
          rows.add(extendWithNulls(right, join.left()));
        }
      }
    }
    return rows;
  }

  private long evaluateBound(Expression bound, long defaultValue, Map<Variable, Value> outer) {
    return expressions.evaluate(bound, outer) instanceof LongValue(long value)
        ? value
        : defaultValue;
  }

  private Comparator<Map<Variable, Value>> createComparator(List<SortKey> keys) {
    Comparator<Map<Variable, Value>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      comparator =
          comparator.thenComparingLong(
              row -> {
                Value value = expressions.evaluate(key.variable(), row);
                if (value.isNull()) {
                  return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
                }
                return key.descending()
                    ? -ExpressionInterpreter.toLong(value)
                    : ExpressionInterpreter.toLong(value);
              });
    }
    return comparator;
  }

  private Map<List<Value>, List<Map<Variable, Value>>> group(
      List<Map<Variable, Value>> rows, List<Variable> keys) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> expressions.evaluateAll(keys, row),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  private List<Map<Variable, Value>> filter(List<Map<Variable, Value>> rows, Expression predicate) {
    return rows.stream().filter(row -> expressions.isTrue(predicate, row)).toList();
  }

  private static <T> List<Map<Variable, Value>> flatMap(
      Collection<T> elements, Function<T, List<Map<Variable, Value>>> mapper) {
    return elements.stream().flatMap(element -> mapper.apply(element).stream()).toList();
  }

  private static List<Map<Variable, Value>> bindAll(
      Map<Variable, Value> outer, List<Variable> columns, List<List<Value>> rows) {
    return mapAll(rows, values -> extend(outer, columns, values));
  }

  private static Map<Variable, Value> extendWithNulls(Map<Variable, Value> row, PlanNode node) {
    return extend(row, node.outputs(), Collections.nCopies(node.outputs().size(), Value.NULL));
  }

  static Map<Variable, Value> extend(
      Map<Variable, Value> row, List<Variable> columns, List<Value> values) {
    Map<Variable, Value> extended = new HashMap<>(row);
    for (int index = 0; index < columns.size(); index++) {
      extended.put(columns.get(index), values.get(index));
    }
    return extended;
  }
}
