package io.wharf.sql.plan;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.When;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traverses and builds expressions. A subquery's plan is not a child. */
public final class Expressions {
  private Expressions() {}

  public static List<Expression> getChildren(Expression expression) {
    List<Expression> children = new ArrayList<>();
    Expression _ =
        mapChildren(
            expression,
            child -> {
              children.add(child);
              return child;
            });
    return children;
  }

  /** Returns {@code expression} with {@code mapper} applied to each child, in evaluation order. */
  public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
    PlanningCancellation.pollCancellation();
    return switch (expression) {
      case Variable _, Constant _, Parameter _, Fail _ -> expression;
      case Call call -> new Call(call.function(), mapAll(call.arguments(), mapper), call.type());
      case Cast cast -> new Cast(mapper.apply(cast.operand()), cast.type(), cast.explicit());
      case Comparison comparison ->
          new Comparison(
              comparison.operator(),
              mapper.apply(comparison.left()),
              mapper.apply(comparison.right()));
      case And(List<Expression> operands) -> new And(mapAll(operands, mapper));
      case Or(List<Expression> operands) -> new Or(mapAll(operands, mapper));
      case Not(Expression operand) -> new Not(mapper.apply(operand));
      case IsNull(Expression operand) -> new IsNull(mapper.apply(operand));
      case InList in -> new InList(mapper.apply(in.operand()), mapAll(in.elements(), mapper));
      case Case searched -> {
        List<When> branches = new ArrayList<>();
        for (When branch : searched.branches()) {
          branches.add(new When(mapper.apply(branch.condition()), mapper.apply(branch.result())));
        }
        yield new Case(branches, mapper.apply(searched.otherwise()), searched.type());
      }
      case Coalesce coalesce -> new Coalesce(mapAll(coalesce.operands(), mapper), coalesce.type());
      case Subquery subquery ->
          subquery.test() == null
              ? subquery
              : new Subquery(
                  subquery.kind(), subquery.plan(), mapper.apply(subquery.test()), subquery.type());
    };
  }

  /** Returns whether {@code expression} or any of its descendants satisfies {@code predicate}. */
  public static boolean containsMatch(Expression expression, Predicate<Expression> predicate) {
    if (predicate.test(expression)) {
      return true;
    }
    for (Expression child : getChildren(expression)) {
      if (containsMatch(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  public static Set<Variable> collectVariables(Expression expression) {
    Set<Variable> variables = new LinkedHashSet<>();
    boolean _ =
        containsMatch(
            expression,
            node -> {
              if (node instanceof Variable variable) {
                variables.add(variable);
              }
              return false;
            });
    return variables;
  }

  public static List<Expression> splitConjuncts(Expression predicate) {
    if (predicate instanceof And(List<Expression> operands)) {
      List<Expression> conjuncts = new ArrayList<>();
      operands.forEach(operand -> conjuncts.addAll(splitConjuncts(operand)));
      return conjuncts;
    }
    return predicate.equals(Expression.TRUE) ? List.of() : List.of(predicate);
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Expression.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new And(List.copyOf(conjuncts));
    };
  }

  /** Returns whether the root of {@code expression} is volatile or may read the time. */
  public static boolean dependsOnStatement(Expression expression) {
    return switch (expression) {
      case Expression.Call call when call.function() == ScalarFunction.TRY_CAST ->
          dependsOnStatement(new Expression.Cast(call.arguments().getFirst(), call.type(), true));
      case Expression.Call call ->
          call.function().isVolatile()
              || call.function().readsTransactionTime(call.arguments().size());
      // The string may be 'now' or 'today'.
      case Expression.Cast cast ->
          getScalarType(cast.operand().type()).isString()
              && switch (getScalarType(cast.type()).kind()) {
                case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
                default -> false;
              };
      case Variable _,
          Expression.Constant _,
          Expression.Parameter _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          false;
    };
  }

  private static Type getScalarType(Type type) {
    return type.isArray() ? type.getElementType() : type;
  }

  public static List<Type> getTypes(List<? extends Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }
}
