package io.wharf.coordinator.view;

import io.wharf.exec.cache.PlanKeys;
import io.wharf.protocol.view.ViewShape;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a partial aggregation to its {@link ViewShape}, by inlining its projections. */
final class ShapeExtractor {
  private static final int MAX_JOIN_COUNT = 16;

  /** Inlining can double an expression's size at each projection. */
  private static final int MAX_EXPRESSION_NODE_COUNT = 4096;

  private static final Set<PlanNode.JoinKind> JOIN_KINDS =
      Set.of(
          PlanNode.JoinKind.INNER,
          PlanNode.JoinKind.LEFT,
          PlanNode.JoinKind.SEMI,
          PlanNode.JoinKind.ANTI);

  private static final Set<ScalarFunction> KEY_ROUNDINGS =
      Set.of(
          ScalarFunction.ROUND,
          ScalarFunction.ROUND_UNLESS_UNDERFLOW,
          ScalarFunction.ROUND_SIGNIFICANT,
          ScalarFunction.ROUND_DIFFERENCE);

  private final Map<Variable, Expression> definitions = new HashMap<>();
  private final Map<Variable, Integer> nodeCounts = new HashMap<>();
  private final List<ViewShape.Table> tables = new ArrayList<>();
  private final List<ViewShape.Join> joins = new ArrayList<>();
  private final List<Expression> conjuncts = new ArrayList<>();
  private long totalNodeCount;

  private ShapeExtractor() {}

  /** Returns null unless {@code fragment} is an aggregation that a view could replace. */
  static @Nullable ViewShape findShape(
      Fragment fragment, EvaluationContext.Conventions conventions) {
    return fragment.distribution() == Fragment.Distribution.SOURCE
            && fragment.root() instanceof PlanNode.Aggregate aggregate
            && aggregate.step() == PlanNode.Step.PARTIAL
            && aggregate.calls().stream().allMatch(call -> call.ordering().isEmpty())
            && fragment.destination() instanceof Fragment.ToExchanges destination
            && destination.exchanges().size() == 1
            && destination.dynamicFilterSources().isEmpty()
            && PlanKeys.isReproducible(aggregate)
        ? new ShapeExtractor().extract(aggregate, conventions)
        : null;
  }

  /**
   * Returns the shape of a view that stores the groups of {@code query}. It also groups by the
   * partition columns, which adds no group to a partition.
   */
  static ViewShape toView(
      ViewShape query, List<Expression> conjuncts, List<Variable> extraKeys, TrackedTable table) {
    List<Field> partitionFields = table.partitioning.listIdentityFields();
    List<Expression> keys =
        Stream.of(
                Lists.mapAll(query.keys(), key -> toStoredKey(key, query.calls())),
                extraKeys,
                Lists.mapAll(partitionFields, field -> ViewShape.createColumn(0, field)))
            .<Expression>flatMap(List::stream)
            .distinct()
            .toList();
    List<ViewShape.Call> calls =
        query.calls().stream()
            .filter(call -> !call.countsRows())
            .filter(call -> !(isInexactMinimum(call) && keys.containsAll(call.arguments())))
            .map(ShapeExtractor::toStoredCall)
            .distinct()
            .toList();
    List<Field> fields = new ArrayList<>(query.table().fields());
    partitionFields.stream()
        .filter(field -> ScanExtender.findField(query.table().fields(), field.id()) == null)
        .forEach(fields::add);
    ViewShape shape =
        new ViewShape(
            new ViewShape.Table(query.table().id(), fields),
            query.joins(),
            conjuncts,
            keys,
            calls,
            query.conventions());
    Set<Variable> columns = collectColumns(shape.listExpressions());
    return new ViewShape(
        new ViewShape.Table(
            query.table().id(),
            fields.stream()
                .filter(field -> columns.contains(ViewShape.createColumn(0, field)))
                .sorted(Comparator.comparingInt(Field::id))
                .toList()),
        query.joins(),
        conjuncts,
        keys,
        calls,
        dependsOnConventions(shape) ? query.conventions() : null);
  }

  static Set<Variable> collectColumns(List<? extends Expression> expressions) {
    Set<Variable> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(Expressions.collectVariables(expression)));
    return columns;
  }

  /** Returns whether {@code call} has the form of the call that selects an unrounded key. */
  static boolean isInexactMinimum(ViewShape.Call call) {
    return call.function() == AggregateFunction.MIN
        && call.filter() == null
        && call.argumentTypes().getFirst().isDecimalFloat();
  }

  /**
   * A query groups by a rounded inexact key, and returns the minimum of the unrounded ones. A view
   * groups by the unrounded key instead, because rows cannot be subtracted from a minimum.
   */
  private static Expression toStoredKey(Expression key, List<ViewShape.Call> calls) {
    return key instanceof Expression.Call(var function, var arguments, var type)
            && KEY_ROUNDINGS.contains(function)
            && type.isDecimalFloat()
            && arguments.getLast() instanceof Expression.Constant
            && calls.stream()
                .anyMatch(
                    call ->
                        isInexactMinimum(call) && call.arguments().contains(arguments.getFirst()))
        ? arguments.getFirst()
        : key;
  }

  /** A view keeps an exact sum as an average, whose state also tells when no value is left. */
  static ViewShape.Call toStoredCall(ViewShape.Call call) {
    return call.function() == AggregateFunction.SUM
            && !call.distinct()
            && (call.argumentTypes().getFirst().isInteger()
                || call.argumentTypes().getFirst().kind() == TypeKind.DECIMAL)
        ? new ViewShape.Call(
            AggregateFunction.AVG, call.arguments(), call.argumentTypes(), false, call.filter())
        : call;
  }

  private @Nullable ViewShape extract(
      PlanNode.Aggregate aggregate, EvaluationContext.Conventions conventions) {
    if (!addInput(aggregate.input(), conjuncts, false)) {
      return null;
    }
    List<Expression> keys = Lists.mapAll(aggregate.keys(), this::inline);
    List<ViewShape.Call> calls =
        Lists.mapAll(
            aggregate.calls(),
            call ->
                new ViewShape.Call(
                    call.function(),
                    Lists.mapAll(call.arguments(), this::inline),
                    call.argumentTypes(),
                    call.distinct() && !call.function().ignoresDuplicates(),
                    call.filter() == null ? null : inline(call.filter())));
    return totalNodeCount > MAX_EXPRESSION_NODE_COUNT
        ? null
        : new ViewShape(tables.getFirst(), joins, conjuncts, keys, calls, conventions);
  }

  /** Adds the definitions of the outputs of {@code node}, and its filters to {@code predicates}. */
  private boolean addInput(PlanNode node, List<Expression> predicates, boolean isBuildSide) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.replicated() == isBuildSide && addScan(scan, predicates);
    }
    if (node instanceof PlanNode.Filter filter) {
      return addInput(filter.input(), predicates, isBuildSide)
          && addPredicate(filter.predicate(), predicates);
    }
    if (node instanceof PlanNode.Project project) {
      if (!addInput(project.input(), predicates, isBuildSide)) {
        return false;
      }
      for (Assignment assignment : project.assignments()) {
        int nodeCount = countNodes(assignment.expression());
        if (nodeCount > MAX_EXPRESSION_NODE_COUNT) {
          return false;
        }
        nodeCounts.put(assignment.variable(), nodeCount);
        definitions.put(
            assignment.variable(),
            ExpressionAnalysis.substitute(assignment.expression(), definitions));
      }
      return true;
    }
    return !isBuildSide
        && node instanceof PlanNode.Join join
        && JOIN_KINDS.contains(join.kind())
        && addJoin(join);
  }

  private boolean addScan(PlanNode.Scan scan, List<Expression> predicates) {
    if (!(scan.version() instanceof ScanVersion.Current)
        || scan.buckets() != null
        || tables.size() > MAX_JOIN_COUNT
        || scan.columns().stream().anyMatch(column -> column.field().isSystemField())) {
      return false;
    }
    for (PlanNode.ScanColumn column : scan.columns()) {
      if (!column.variable().type().equals(column.field().type())) {
        return false;
      }
      definitions.put(column.variable(), ViewShape.createColumn(tables.size(), column.field()));
    }
    tables.add(
        new ViewShape.Table(
            scan.tableId(),
            scan.columns().stream()
                .map(PlanNode.ScanColumn::field)
                .distinct()
                .sorted(Comparator.comparingInt(Field::id))
                .toList()));
    return addPredicate(scan.filter(), predicates);
  }

  private boolean addJoin(PlanNode.Join join) {
    boolean isInner = join.kind() == PlanNode.JoinKind.INNER;
    List<Expression> conditions = isInner ? conjuncts : new ArrayList<>();
    if (!addInput(join.left(), conjuncts, false)
        || !addInput(join.right(), conditions, true)
        || !addPredicate(join.condition(), conditions)) {
      return false;
    }
    // A computed column of an unmatched row is NULL, whatever its expression gives for NULL.
    if (!isInner
        && join.right().outputs().stream()
            .anyMatch(
                output ->
                    join.outputs().contains(output)
                        && !(definitions.get(output) instanceof Variable))) {
      return false;
    }
    joins.add(
        new ViewShape.Join(
            join.kind(),
            tables.getLast(),
            Lists.mapAll(
                join.keys(),
                key ->
                    new ViewShape.JoinKey(
                        inline(key.left()), inline(key.right()), key.nullsEqual())),
            isInner ? Expression.TRUE : Expressions.combineConjuncts(conditions)));
    return join.unmatchedOnlyOutputs().isEmpty();
  }

  private boolean addPredicate(Expression predicate, List<Expression> predicates) {
    if (countNodes(predicate) > MAX_EXPRESSION_NODE_COUNT) {
      return false;
    }
    for (Expression conjunct : Expressions.splitConjuncts(inline(predicate))) {
      if (!conjunct.equals(Expression.TRUE) && !predicates.contains(conjunct)) {
        predicates.add(conjunct);
      }
    }
    return true;
  }

  private Expression inline(Expression expression) {
    totalNodeCount += countNodes(expression);
    return ExpressionAnalysis.substitute(expression, definitions);
  }

  /**
   * Returns the size of {@code expression} after inlining, or any greater size beyond the limit.
   */
  private int countNodes(Expression expression) {
    if (expression instanceof Variable variable) {
      return nodeCounts.getOrDefault(variable, 1);
    }
    int count = 1;
    for (Expression child : Expressions.getChildren(expression)) {
      count = Math.min(count + countNodes(child), MAX_EXPRESSION_NODE_COUNT + 1);
    }
    return count;
  }

  private static boolean dependsOnConventions(ViewShape shape) {
    return shape.listExpressions().stream()
        .anyMatch(
            expression ->
                Expressions.containsMatch(expression, ShapeExtractor::mayReadConventions));
  }

  /** Only a conversion or function with an instant, or between text and time, can read them. */
  private static boolean mayReadConventions(Expression expression) {
    if (!(expression instanceof Expression.Call || expression instanceof Expression.Cast)) {
      return false;
    }
    Type result = expression.type();
    return mayHoldInstant(result)
        || Expressions.getChildren(expression).stream()
            .anyMatch(
                operand ->
                    mayHoldInstant(operand.type())
                        || (result.isString() && Coercions.isDateTime(operand.type()))
                        || (Coercions.isDateTime(result)
                            && operand.type().isString()
                            && !(operand instanceof Expression.Constant)));
  }

  private static boolean mayHoldInstant(Type type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || type.isArray()
        || type.isJson()
        || !type.getChildren().isEmpty();
  }
}
