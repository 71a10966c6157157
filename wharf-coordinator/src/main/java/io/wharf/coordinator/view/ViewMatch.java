package io.wharf.coordinator.view;

import io.wharf.protocol.view.ViewShape;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the groups of a view give those of a query: a filter on its keys, coarser keys, a subset of
 * its calls, and the query's further joins.
 *
 * @param unprovenConjuncts those of the view that the query lacks. The match holds only for the
 *     partitions whose values prove them.
 * @param conjuncts the query's remaining ones, on the view's keys and the further tables
 * @param states for each of the query's calls, a state of the view or an expression on its keys
 */
record ViewMatch(
    View view,
    List<Expression> unprovenConjuncts,
    List<Expression> conjuncts,
    List<ViewShape.Join> joins,
    List<Expression> keys,
    List<Expression> states) {

  /** Rewrites expressions on columns to expressions on the keys of a view. */
  private static final class KeyRewriter {
    private final View view;
    boolean hasFailed;

    KeyRewriter(View view) {
      this.view = view;
    }

    /** A key such as 0 also stands for -0, so nothing but a group may be derived from it. */
    Expression rewrite(Expression expression, boolean isGroupKey) {
      int index = view.shape.keys().indexOf(expression);
      if (index >= 0 && (isGroupKey || !expression.type().hasUnequalEquivalents())) {
        return view.states.keys().get(index);
      }
      if (expression instanceof Variable column) {
        hasFailed |= ViewShape.getTableIndex(column) <= view.shape.joins().size();
        return column;
      }
      return Expressions.mapChildren(expression, child -> rewrite(child, false));
    }
  }

  /**
   * Returns the match for the rows of {@code query} on which only {@code queryConjuncts} remain to
   * be checked, or else passes the reason to {@code mismatchListener} and returns null.
   */
  static @Nullable ViewMatch tryCreate(
      View view,
      ViewShape query,
      List<Expression> queryConjuncts,
      Consumer<String> mismatchListener) {
    ViewShape shape = view.shape;
    int joinCount = shape.joins().size();
    if (joinCount > query.joins().size()
        || !IntStream.range(0, joinCount)
            .allMatch(
                index -> shape.joins().get(index).matchesSameRows(query.joins().get(index)))) {
      return refuse("it has other joins", mismatchListener);
    }
    if (shape.conventions() != null && !shape.conventions().equals(query.conventions())) {
      return refuse("it has another time zone or date order", mismatchListener);
    }
    List<Expression> states = new ArrayList<>();
    for (ViewShape.Call call : query.calls()) {
      int index =
          call.countsRows()
              ? shape.calls().size()
              : shape.calls().indexOf(ShapeExtractor.toStoredCall(call));
      Expression state =
          index < 0 ? tryDeriveState(view, call) : view.states.calls().get(index).output();
      if (state == null) {
        return refuse("it lacks an aggregate", mismatchListener);
      }
      states.add(state);
    }
    KeyRewriter rewriter = new KeyRewriter(view);
    List<Expression> keys = Lists.mapAll(query.keys(), key -> rewriter.rewrite(key, true));
    List<ViewShape.Join> joins =
        Lists.mapAll(
            query.joins().subList(joinCount, query.joins().size()),
            join ->
                new ViewShape.Join(
                    join.kind(),
                    join.table(),
                    Lists.mapAll(
                        join.keys(),
                        key ->
                            new ViewShape.JoinKey(
                                rewriter.rewrite(key.left(), false),
                                key.right(),
                                key.nullsEqual())),
                    rewriter.rewrite(join.condition(), false)));
    if (rewriter.hasFailed) {
      return refuse("it does not group by a key of the query or of its joins", mismatchListener);
    }
    List<Expression> conjuncts =
        queryConjuncts.stream()
            .filter(conjunct -> !shape.conjuncts().contains(conjunct))
            .map(conjunct -> rewriter.rewrite(conjunct, false))
            .toList();
    if (rewriter.hasFailed) {
      return refuse("it does not group by a column that the query filters", mismatchListener);
    }
    List<Expression> unproven =
        shape.conjuncts().stream()
            .filter(conjunct -> !query.conjuncts().contains(conjunct))
            .toList();
    return unproven.stream().allMatch(conjunct -> ViewShape.readsOnly(conjunct, 0))
        ? new ViewMatch(view, unproven, conjuncts, joins, keys, states)
        : refuse("it has a filter that the query lacks", mismatchListener);
  }

  /** Returns null unless {@code call} is the minimum of an expression on the view's keys. */
  private static @Nullable Expression tryDeriveState(View view, ViewShape.Call call) {
    if (!ShapeExtractor.isInexactMinimum(call)
        || ShapeExtractor.collectColumns(call.arguments()).stream()
            .anyMatch(column -> ViewShape.getTableIndex(column) > view.shape.joins().size())) {
      return null;
    }
    KeyRewriter rewriter = new KeyRewriter(view);
    Expression value = rewriter.rewrite(call.arguments().getFirst(), false);
    return rewriter.hasFailed ? null : value;
  }

  /** Returns whether a state is computed from the view's keys. Such a state has no inverse. */
  boolean hasDerivedState() {
    return !Lists.<AggregateCall, Expression>mapAll(view.states.calls(), AggregateCall::output)
        .containsAll(states);
  }

  /** Returns the conjuncts that can be checked before the further joins. */
  List<Expression> listKeyConjuncts() {
    return conjuncts.stream()
        .filter(conjunct -> ExpressionAnalysis.usesOnly(conjunct, view.states.keys()))
        .toList();
  }

  /** Returns a filter that accepts at least the groups that satisfy the conjuncts. */
  KeyFilter createKeyFilter() {
    for (Expression conjunct : conjuncts) {
      if (conjunct
              instanceof
              Expression.Comparison(var operator, Variable key, Expression.Constant constant)
          && operator == ComparisonOperator.EQUAL
          && view.states.keys().contains(key)
          && (constant.value() instanceof Value.LongValue || key.type().isString())) {
        return new KeyFilter(view.states.keys().indexOf(key), constant.value());
      }
    }
    return KeyFilter.ALL;
  }

  private static @Nullable ViewMatch refuse(String reason, Consumer<String> mismatchListener) {
    mismatchListener.accept(reason);
    return null;
  }
}
