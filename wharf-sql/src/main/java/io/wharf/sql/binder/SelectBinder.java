package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Binds one SELECT with the ORDER BY and LIMIT that follow it. */
final class SelectBinder {
  private final Query.Select select;
  private final BindState state;
  private final SelectCalls calls;
  private final PlanNode source;
  private final Scope scope;

  SelectBinder(Query.Select select, Scope outer) {
    this.select = select;
    this.state = outer.state();
    this.calls =
        new SelectCalls(
            state,
            select.windows(),
            select.groupBy() != null || select.distinct() || !select.distinctOn().isEmpty(),
            select.groupBy() != null && select.groupBy().size() > 1);
    FromBinder.Source from =
        CatalogCalls.selectsOwnRoles(select)
            ? state
                .getAccess()
                .bindRoleInquiry(
                    state.getContext().getUserName(),
                    () -> new FromBinder(outer).bindAll(select.from()))
            : new FromBinder(outer).bindAll(select.from());
    this.source = from.plan();
    this.scope = outer.createSelectChild(from.namespace(), calls);
  }

  /** Binds a select list or a RETURNING clause, expanding {@code *}. */
  static List<NamedValue> bindItems(List<SelectItem> items, Scope scope) {
    List<NamedValue> columns = new ArrayList<>();
    for (SelectItem item : items) {
      if (item.expression() instanceof Expr.Star star) {
        for (NamedValue column : expandStar(star, scope)) {
          columns.add(
              new NamedValue(
                  column.name(), scope.state().getAccess().checkColumn(column.requireValue())));
        }
      } else {
        Expression value = CatalogCalls.bindDisplayed(item.expression(), scope);
        columns.add(new NamedValue(ColumnNames.deriveName(item), value));
      }
      checkColumnCount(columns.size());
    }
    return columns;
  }

  static void checkColumnCount(int columnCount) {
    if (columnCount > Parser.MAX_COLUMN_COUNT) {
      throw WharfException.format(
          SqlState.TOO_MANY_COLUMNS,
          "a table or a query can have at most %d columns",
          Parser.MAX_COLUMN_COUNT);
    }
  }

  private static List<NamedValue> expandStar(Expr.Star star, Scope scope) {
    if (!star.qualifiers().isEmpty()) {
      return scope.resolveTable(star.qualifiers()).columns();
    }
    if (scope.namespace().equals(Namespace.EMPTY)) {
      throw new WharfException(
              SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
          .withPosition(star.position());
    }
    return scope.namespace().columns();
  }

  /** Binds the clauses in PostgreSQL's order, which decides the error that is reported first. */
  BoundQuery bind(Query query) {
    List<NamedValue> outputs = separateVolatileOutputs(bindItems(select.items(), scope));
    Expression where = scope.withClause(Clause.WHERE).bindCondition(select.where(), "WHERE");
    Expression having = scope.withClause(Clause.HAVING).bindCondition(select.having(), "HAVING");
    List<Expression> unsharedValues = List.copyOf(NamedValue.getValues(outputs));
    Expression qualify = bindQualify(outputs);
    UnaryOperator<Expression> sharer =
        createSharer(unsharedValues, List.copyOf(NamedValue.getValues(outputs)));
    checkColumnCount(Math.max(query.orderBy().size(), select.distinctOn().size()));
    separateEqualGroupingKeys(outputs);
    calls.reuseVolatileCalls();
    List<SortExpression> ordering =
        SortExpression.bindAll(
            query.orderBy(),
            key -> sharer.apply(OutputReferences.bindSortKey(key, outputs, scope, "ORDER BY")));
    List<List<Expression>> groupingSets = bindGroupingSets(outputs);
    List<Expression> distinctOn =
        Lists.mapAll(
            select.distinctOn(),
            key -> sharer.apply(OutputReferences.bindSortKey(key, outputs, scope, "DISTINCT ON")));
    checkDistinctOrdering(NamedValue.getValues(outputs), distinctOn, ordering);

    PlanNode plan = PlanBuilders.createFilter(source, where, state);
    UnaryOperator<Expression> rewriter = UnaryOperator.identity();
    if (calls.groupsBySeries()) {
      plan = expandSeries(plan, rewriter);
    }
    if (select.groupBy() != null
        || select.having() != null
        || !calls.getAggregates().isEmpty()
        || !calls.getGroupings().isEmpty()) {
      List<Expression> results = new ArrayList<>(List.of(having, qualify));
      results.addAll(NamedValue.getValues(outputs));
      results.addAll(distinctOn);
      ordering.forEach(key -> results.add(key.expression()));
      calls.getWindowCalls().keySet().forEach(call -> results.addAll(call.listInputs()));
      Aggregation aggregation = new Aggregation(plan, groupingSets, results, calls, state);
      rewriter = aggregation::rewrite;
      plan = aggregation.filterGroups(having);
    }
    if (select.qualify() != null) {
      // An output that a window reads must remain a column above that window.
      for (BoundWindowCall call : calls.getWindowCalls().keySet()) {
        for (Expression input : call.listInputs()) {
          plan = state.getSharedOperands().defineUsed(plan, rewriter.apply(input));
        }
      }
    }
    plan = BoundWindowCall.createPlan(plan, calls.getWindowCalls(), rewriter, state);
    if (select.qualify() != null) {
      plan = PlanBuilders.createFilter(plan, rewriter.apply(qualify), state);
    }
    List<Expression> values = Lists.mapAll(NamedValue.getValues(outputs), rewriter);
    BoundQuery result =
        expandAndSort(
            new BoundQuery(plan, NamedValue.zip(NamedValue.getNames(outputs), values)),
            Lists.mapAll(distinctOn, rewriter),
            SortExpression.mapAll(ordering, rewriter),
            rewriter);
    return new BoundQuery(LimitBinder.bind(result.plan(), query, scope), result.columns());
  }

  /** Makes equal volatile outputs differ, so that a key which names one does not read another. */
  private static List<NamedValue> separateVolatileOutputs(List<NamedValue> outputs) {
    Map<Expression, Integer> counts = new HashMap<>();
    return Lists.mapAll(
        outputs,
        output ->
            ExpressionAnalysis.isVolatile(output.value())
                ? new NamedValue(
                    output.name(),
                    PlanBuilders.createVariant(
                        output.value(), counts.merge(output.value(), 1, Integer::sum) - 1))
                : output);
  }

  /** Makes a sort key that repeats an output read the value that QUALIFY has evaluated. */
  private static UnaryOperator<Expression> createSharer(
      List<Expression> unsharedValues, List<Expression> sharedValues) {
    return key -> {
      int index = unsharedValues.indexOf(key);
      return index < 0 ? key : sharedValues.get(index);
    };
  }

  /** Returns {@code output} as a shared operand if two evaluations of it can differ. */
  private NamedValue shareOutput(NamedValue output) {
    Expression value = output.value();
    boolean canDiffer =
        ExpressionAnalysis.isVolatile(value)
            || Expressions.containsMatch(
                value,
                part ->
                    part instanceof Expression.Subquery subquery
                        && !Plans.isRepeatable(subquery.plan()));
    return canDiffer
        ? new NamedValue(output.name(), state.getSharedOperands().defineOperand(value))
        : output;
  }

  /**
   * A name in QUALIFY is that of an input column, or else of an output. Replaces the {@code
   * outputs} that must be evaluated once for both.
   */
  private Expression bindQualify(List<NamedValue> outputs) {
    if (select.qualify() == null) {
      return Expression.TRUE;
    }
    List<NamedValue> sharedOutputs = Lists.mapAll(outputs, this::shareOutput);
    Expression condition =
        requireNonNull(scope.parent())
            .createChild(Namespace.of(sharedOutputs, null), Clause.WHERE)
            .createSelectChild(scope.namespace(), calls)
            .bindCondition(select.qualify(), "QUALIFY");
    if (calls.getWindowCalls().isEmpty()) {
      throw new WharfException(
          SqlState.WINDOWING_ERROR,
          "QUALIFY needs a window function, in itself or in the select list: use WHERE or HAVING");
    }
    Set<Variable> windowInputs = new HashSet<>();
    calls
        .getWindowCalls()
        .keySet()
        .forEach(
            call ->
                call.listInputs()
                    .forEach(
                        input -> state.getSharedOperands().collectColumns(input, windowInputs)));
    calls
        .getAggregates()
        .keySet()
        .forEach(
            call ->
                call.getInputs()
                    .forEach(
                        input -> state.getSharedOperands().collectColumns(input, windowInputs)));
    if (!Collections.disjoint(windowInputs, calls.getWindowCalls().values())) {
      throw Clause.WINDOW.createMisplacedError(SqlState.WINDOWING_ERROR, "window functions");
    }
    state.getSharedOperands().collectColumns(condition, windowInputs);
    if (!Collections.disjoint(windowInputs, calls.getSeries().values())) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in QUALIFY");
    }
    for (int index = 0; index < outputs.size(); index++) {
      if (sharedOutputs.get(index).value() instanceof Variable shared
          && windowInputs.contains(shared)) {
        outputs.set(index, sharedOutputs.get(index));
      }
    }
    return condition;
  }

  /** Applies the set-returning function, DISTINCT and ORDER BY, in PostgreSQL's order. */
  private BoundQuery expandAndSort(
      BoundQuery input,
      List<Expression> distinctOn,
      List<SortExpression> ordering,
      UnaryOperator<Expression> rewriter) {
    BoundQuery expanded = input;
    if (!calls.getSeries().isEmpty() && !calls.groupsBySeries()) {
      List<Expression> keys =
          Lists.concatenate(
              select.distinct() ? NamedValue.getValues(input.columns()) : distinctOn,
              Lists.mapAll(ordering, SortExpression::expression));
      Set<Variable> keyInputs = new HashSet<>();
      keys.forEach(key -> state.getSharedOperands().collectColumns(key, keyInputs));
      if (!ordering.isEmpty() && Collections.disjoint(keyInputs, calls.getSeries().values())) {
        return expandAfterKeys(input, distinctOn, ordering, rewriter);
      }
      expanded = new BoundQuery(expandSeries(input.plan(), rewriter), input.columns());
    }
    return select.distinct() || !distinctOn.isEmpty() || !ordering.isEmpty()
        ? deduplicateAndSort(expanded, distinctOn, ordering)
        : expanded;
  }

  /**
   * Evaluates the keys and DISTINCT ON before the expansion. The Sort remains the root, where
   * LIMIT, ARRAY and decorrelation look for it. Its further keys keep the elements of each input
   * row adjacent and in order.
   */
  private BoundQuery expandAfterKeys(
      BoundQuery input,
      List<Expression> distinctOn,
      List<SortExpression> ordering,
      UnaryOperator<Expression> rewriter) {
    Projection projection = Projection.extend(input.plan(), state);
    List<Variable> distinctKeys = projection.defineAll(distinctOn).stream().distinct().toList();
    List<SortKey> sortKeys = projection.defineOrdering(ordering);
    List<SortExpression> totalOrdering =
        new ArrayList<>(SortExpression.mapAll(ordering, projection::define));
    // An output that is a key must not be evaluated again, because it may be volatile.
    List<Expression> keys =
        Lists.concatenate(distinctOn, Lists.mapAll(ordering, SortExpression::expression));
    List<NamedValue> columns =
        Lists.mapAll(
            input.columns(),
            column ->
                keys.contains(column.value())
                    ? new NamedValue(column.name(), projection.define(column.value()))
                    : column);
    PlanNode plan = applyDistinctOn(projection.build(), distinctKeys, sortKeys);
    List<Variable> sortColumns = sortKeys.stream().map(SortKey::variable).distinct().toList();
    if (distinctKeys.isEmpty() || !sortColumns.containsAll(distinctKeys)) {
      Variable peerNumber = state.allocateVariable("row_number", Type.BIGINT);
      plan = PlanBuilders.numberRows(plan, sortColumns, List.of(), peerNumber);
      totalOrdering.add(new SortExpression(peerNumber, false, false));
    }
    PlanNode.Series series = expandSeries(plan, rewriter);
    totalOrdering.addAll(getSeriesEntry().getKey().createOrdering(series));
    return deduplicateAndSort(new BoundQuery(series, columns), List.of(), totalOrdering);
  }

  private Map.Entry<SeriesCall, Variable> getSeriesEntry() {
    return calls.getSeries().entrySet().iterator().next();
  }

  private PlanNode.Series expandSeries(PlanNode input, UnaryOperator<Expression> rewriter) {
    SeriesCall call = getSeriesEntry().getKey().mapArguments(rewriter);
    // The length and the elements of an array must come from one evaluation of it.
    PlanNode plan = state.getSharedOperands().defineUsed(input, call.stop());
    return call.createPlan(plan, getSeriesEntry().getValue(), state);
  }

  /**
   * Equal outputs are different keys if grouping sets refer to each, so that one can be NULL where
   * the other is not. A key that is an expression is the first equal output.
   */
  private void separateEqualGroupingKeys(List<NamedValue> outputs) {
    List<List<Expr>> sets = select.groupBy();
    if (sets == null || sets.size() == 1) {
      return;
    }
    List<Expression> values = NamedValue.getValues(outputs);
    if (new HashSet<>(values).size() == values.size()) {
      return;
    }
    Set<Integer> keyIndexes = new TreeSet<>();
    for (Expr key : sets.stream().flatMap(List::stream).distinct().toList()) {
      int index = OutputReferences.findGroupingOutputIndex(key, outputs, scope);
      keyIndexes.add(
          index >= 0 ? index : values.indexOf(scope.withClause(Clause.GROUP_BY).bind(key)));
    }
    keyIndexes.remove(-1);
    List<Expression> keys = new ArrayList<>();
    for (int index : keyIndexes) {
      Expression key = state.resolveUnknown(values.get(index));
      outputs.set(
          index,
          new NamedValue(
              outputs.get(index).name(),
              PlanBuilders.createVariant(key, Collections.frequency(keys, key))));
      keys.add(key);
    }
  }

  /** Without GROUP BY there is one empty set. An unknown output that is a key becomes text. */
  private List<List<Expression>> bindGroupingSets(List<NamedValue> outputs) {
    if (select.groupBy() == null) {
      return List.of(List.of());
    }
    Scope keyScope = scope.withClause(Clause.GROUP_BY);
    IdentityHashMap<Expr, Expression> boundKeys = new IdentityHashMap<>();
    Function<Expr, Expression> keyBinder =
        key -> {
          int index = OutputReferences.findGroupingOutputIndex(key, outputs, scope);
          if (index < 0) {
            Expression bound = state.resolveUnknown(keyScope.bind(key));
            calls.checkGroupingKey(bound);
            return bound;
          }
          Expression value = state.resolveUnknown(outputs.get(index).value());
          calls.checkGroupingKey(value);
          outputs.set(index, new NamedValue(outputs.get(index).name(), value));
          return value;
        };
    return Lists.mapAll(
        select.groupBy(),
        set -> Lists.mapAll(set, key -> boundKeys.computeIfAbsent(key, keyBinder)));
  }

  private void checkDistinctOrdering(
      List<Expression> outputs, List<Expression> distinctOn, List<SortExpression> ordering) {
    List<Expression> sortKeys = Lists.mapAll(ordering, SortExpression::expression);
    if (select.distinct() && !outputs.containsAll(sortKeys)) {
      throw new WharfException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    List<Expression> unmatched = new ArrayList<>(distinctOn);
    for (Expression key : sortKeys) {
      if (!unmatched.isEmpty() && !distinctOn.contains(key)) {
        throw new WharfException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
      unmatched.removeIf(key::equals);
    }
  }

  private BoundQuery deduplicateAndSort(
      BoundQuery input, List<Expression> distinctOn, List<SortExpression> ordering) {
    Projection projection = new Projection(input.plan(), state);
    List<NamedValue> columns = new ArrayList<>();
    for (NamedValue column : input.columns()) {
      boolean keepsUnknown = column.value().type().kind() == TypeKind.UNKNOWN && !select.distinct();
      columns.add(
          keepsUnknown
              ? column
              : new NamedValue(column.name(), projection.append(column.name(), column.value())));
    }
    List<Variable> distinctKeys = projection.defineAll(distinctOn).stream().distinct().toList();
    List<SortKey> sortKeys = projection.defineOrdering(ordering);
    PlanNode plan =
        select.distinct()
            ? PlanBuilders.removeDuplicates(projection.build())
            : applyDistinctOn(projection.build(), distinctKeys, sortKeys);
    return new BoundQuery(sortKeys.isEmpty() ? plan : new PlanNode.Sort(plan, sortKeys), columns);
  }

  private PlanNode applyDistinctOn(
      PlanNode input, List<Variable> distinctKeys, List<SortKey> sortKeys) {
    List<SortKey> tieBreakers =
        sortKeys.stream().filter(key -> !distinctKeys.contains(key.variable())).toList();
    return distinctKeys.isEmpty()
        ? input
        : PlanBuilders.keepFirstRows(input, distinctKeys, tieBreakers, state);
  }
}
