package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;

/** Binds infix operators and predicates. An operand is a row of fields; a scalar has one field. */
final class ComparisonBinder {
  private static final int MAX_ORDERED_FIELD_COUNT = 100;

  private final Scope scope;
  private final SharedOperands sharedOperands;

  ComparisonBinder(Scope scope) {
    this.scope = scope;
    this.sharedOperands = scope.state().getSharedOperands();
  }

  Expression bindBinary(Expr.Binary binary) {
    if (binary.symbol().equals("||")) {
      return FunctionCatalog.resolveOperator(
          "||",
          List.of(
              CatalogCalls.bindDisplayed(binary.left(), scope),
              CatalogCalls.bindDisplayed(binary.right(), scope)));
    }
    List<Expression> left = bindFields(binary.left());
    List<Expression> right =
        binary.left() instanceof Expr.Row && binary.right() instanceof Expr.ScalarSubquery subquery
            ? sharedOperands.shareRow(bindRowSubquery(subquery.query(), left.size()))
            : bindFields(binary.right());
    return applyOperator(binary.symbol(), left, right);
  }

  Expression bindNullTest(Expr.NullTest test) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression field : bindFields(test.operand())) {
      // An undecided parameter takes its type from a later use.
      Expression isNull =
          new Expression.IsNull(
              field instanceof Expression.Parameter ? field : Coercions.resolveUnknown(field));
      conjuncts.add(test.negated() ? new Not(isNull) : isNull);
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  Expression bindNotDistinct(Expr.NotDistinct test) {
    return Expressions.combineConjuncts(
        compareFields(
            ComparisonOperator.NOT_DISTINCT, bindFields(test.left()), bindFields(test.right())));
  }

  Expression bindBetween(Expr.Between between) {
    List<Expression> operand = shareFields(bindFields(between.operand()), 4);
    List<Expression> low = bindFields(between.low());
    List<Expression> high = bindFields(between.high());
    if (!between.symmetric()) {
      return testRange(operand, low, high);
    }
    low = shareFields(low, 2);
    high = shareFields(high, 2);
    return new Expression.Or(List.of(testRange(operand, low, high), testRange(operand, high, low)));
  }

  Expression bindInList(Expr.InList in) {
    if (!(in.operand() instanceof Expr.Row)) {
      Expression operand = scope.bind(in.operand());
      return testListMembership(operand, scope.bindAll(in.elements()));
    }
    List<Expression> operand = shareFields(bindFields(in.operand()), in.elements().size());
    return combineDisjuncts(
        Lists.mapAll(in.elements(), element -> applyOperator("=", operand, bindFields(element))));
  }

  /** ALL is the negation of ANY with the negated test, also in three-valued logic. */
  Expression bindQuantified(Expr.QuantifiedSubquery quantified) {
    List<Expression> operand = shareFields(bindFields(quantified.operand()), 1);
    PlanNode plan = scope.internSubquery(bindRowSubquery(quantified.query(), operand.size()));
    List<Expression> columns = List.copyOf(plan.outputs());
    boolean notIn = quantified.all() && quantified.symbol().equals("<>");
    Expression test =
        requireBoolean(applyOperator(notIn ? "=" : quantified.symbol(), operand, columns));
    Expression any =
        new Expression.Subquery(
            Expression.SubqueryKind.ANY,
            plan,
            quantified.all() && !notIn ? new Not(test) : test,
            Type.BOOLEAN);
    return quantified.all() ? new Not(any) : any;
  }

  Expression bindQuantified(Expr.QuantifiedArray quantified) {
    Expression operand = scope.bind(quantified.operand());
    List<Expression> elements = ArrayOperands.bindElements(quantified.array(), scope);
    boolean all = quantified.all();
    if (elements == null) {
      if (!quantified.symbol().equals(all ? "<>" : "=")) {
        return testElements(operand, quantified);
      }
      Expression membership = ArrayCalls.resolveEqualsAny(operand, scope.bind(quantified.array()));
      return all ? new Not(membership) : membership;
    }
    if (elements.isEmpty()) {
      return all ? Expression.TRUE : Expression.FALSE;
    }
    if (quantified.symbol().equals(all ? "<>" : "=")) {
      Expression membership = testMembership(operand, elements);
      return all ? new Not(membership) : membership;
    }
    Expression shared = sharedOperands.share(operand, elements.size());
    List<Expression> tests =
        Lists.mapAll(
            elements,
            element ->
                requireBoolean(
                    FunctionCatalog.resolveOperator(
                        quantified.symbol(), List.of(shared, element))));
    return all ? Expressions.combineConjuncts(tests) : combineDisjuncts(tests);
  }

  /** Binds ANY or ALL over an array as over a subquery of its elements. */
  private Expression testElements(Expression operand, Expr.QuantifiedArray quantified) {
    ExpressionBinder.checkSubqueryAllowed(scope);
    Expression array =
        sharedOperands.share(
            ArrayCalls.resolveQuantifiedArray(operand, scope.bind(quantified.array())), 3);
    PlanNode plan =
        scope.internSubquery(
            Expansion.unnest(array).createPlan(PlanBuilders.ONE_ROW, false, scope.state()));
    Expression test =
        requireBoolean(
            FunctionCatalog.resolveOperator(
                quantified.symbol(),
                List.of(sharedOperands.share(operand, 1), plan.outputs().getFirst())));
    Expression any =
        new Expression.Subquery(
            Expression.SubqueryKind.ANY,
            plan,
            quantified.all() ? new Not(test) : test,
            Type.BOOLEAN);
    // The subquery defines the shared operands of array, so no expression outside it may use them.
    Expression outerArray =
        sharedOperands.isUsedBy(array)
            ? ArrayCalls.resolveQuantifiedArray(operand, scope.bind(quantified.array()))
            : array;
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                new Expression.IsNull(outerArray), PlanBuilders.createNull(Type.BOOLEAN))),
        quantified.all() ? new Not(any) : any);
  }

  private List<Expression> bindFields(Expr operand) {
    if (operand instanceof Expr.Row row && !row.elements().isEmpty()) {
      return scope.bindAll(row.elements());
    }
    return List.of(scope.bind(operand));
  }

  private PlanNode bindRowSubquery(Query query, int fieldCount) {
    PlanNode plan = ExpressionBinder.bindSubquery(query, scope);
    if (plan.outputs().size() != fieldCount) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR,
          "subquery has too %s columns",
          plan.outputs().size() > fieldCount ? "many" : "few");
    }
    return plan;
  }

  private List<Expression> shareFields(List<Expression> fields, int useCount) {
    return Lists.mapAll(fields, field -> sharedOperands.share(field, useCount));
  }

  private Expression testRange(
      List<Expression> operand, List<Expression> low, List<Expression> high) {
    return new Expression.And(
        List.of(applyOperator(">=", operand, low), applyOperator("<=", operand, high)));
  }

  /**
   * As in PostgreSQL, two or more elements without a column take their common type with the
   * operand, and each other element is compared by itself. One type for the whole list gives the
   * same result, except with floats, char(n), a literal beside several date and time types, and a
   * literal operand with a literal element.
   */
  private Expression testListMembership(Expression operand, List<Expression> elements) {
    List<Expression> operands = Lists.concatenate(List.of(operand), elements);
    if (!hasAmbiguousLiteral(operands)
        && operands.stream()
            .map(Expression::type)
            .noneMatch(
                type ->
                    type.equals(Type.REAL)
                        || BlankPadding.toStoredType(type).isBlankPadded()
                        || (type.equals(Type.DOUBLE) && !type.equals(operand.type())))) {
      return testMembership(operand, elements);
    }
    // Reports operands that cannot be compared.
    List<Expression> _ = Coercions.coerceComparisonOperands("=", operands);
    Expression shared = sharedOperands.share(operand, elements.size());
    List<Expression> constants = new ArrayList<>();
    List<Expression> tests = new ArrayList<>();
    for (Expression element : elements) {
      if (Expressions.containsMatch(element, Variable.class::isInstance)) {
        tests.add(testMembership(shared, List.of(element)));
      } else {
        constants.add(element);
      }
    }
    if (constants.size() > 1) {
      constants =
          Coercions.coerceToCommonType("IN", Lists.concatenate(List.of(shared), constants))
              .subList(1, constants.size() + 1);
    }
    if (!constants.isEmpty()) {
      tests.addFirst(testMembership(shared, constants));
    }
    return combineDisjuncts(tests);
  }

  /** The list of an undecided parameter keeps one type, which the parameter takes. */
  private boolean hasAmbiguousLiteral(List<Expression> operands) {
    if (scope.state().getRelations().isInInitialDialect() || isUndecided(operands.getFirst())) {
      return false;
    }
    long literalCount = operands.stream().filter(Coercions::isUntypedLiteral).count();
    if (literalCount > 1
        && Coercions.isUntypedLiteral(operands.getFirst())
        && operands.stream().noneMatch(ComparisonBinder::isUndecided)) {
      return true;
    }
    return literalCount > 0
        && operands.stream()
                .map(Expression::type)
                .filter(Coercions::isDateTime)
                .map(Type::kind)
                .distinct()
                .count()
            > 1;
  }

  private static boolean isUndecided(Expression operand) {
    return operand instanceof Expression.Parameter && operand.type().equals(Type.UNKNOWN);
  }

  private static Expression testMembership(Expression operand, List<Expression> elements) {
    if (elements.size() == 1) {
      return FunctionCatalog.resolveComparison(
          ComparisonOperator.EQUAL, operand, elements.getFirst());
    }
    List<Expression> operands =
        Coercions.coerceComparisonOperands("=", Lists.concatenate(List.of(operand), elements));
    return new Expression.InList(
        operands.getFirst(), List.copyOf(operands.subList(1, operands.size())));
  }

  private Expression applyOperator(String symbol, List<Expression> left, List<Expression> right) {
    if (left.size() == 1 && right.size() == 1) {
      return FunctionCatalog.resolveOperator(symbol, List.of(left.getFirst(), right.getFirst()));
    }
    return switch (symbol) {
      case "=" -> new Expression.And(compareFields(ComparisonOperator.EQUAL, left, right));
      case "<>" -> new Expression.Or(compareFields(ComparisonOperator.NOT_EQUAL, left, right));
      case "<", "<=" -> compareLexicographically(ComparisonOperator.LESS, symbol, left, right);
      case ">", ">=" -> compareLexicographically(ComparisonOperator.GREATER, symbol, left, right);
      default ->
          throw WharfException.format(
              SqlState.UNDEFINED_FUNCTION, "operator does not exist: record %s record", symbol);
    };
  }

  /** The first pair of fields that is not equal decides, and gives NULL if it has a NULL. */
  private Expression compareLexicographically(
      ComparisonOperator strict,
      String symbol,
      List<Expression> leftRow,
      List<Expression> rightRow) {
    if (leftRow.size() > MAX_ORDERED_FIELD_COUNT) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "rows compared with %s can have at most %d fields",
          symbol,
          MAX_ORDERED_FIELD_COUNT);
    }
    List<Expression> left = shareFields(leftRow, 2);
    List<Expression> right = shareFields(rightRow, 2);
    List<Expression> ordered = compareFields(strict, left, right);
    List<Expression> equal = compareFields(ComparisonOperator.EQUAL, left, right);
    Expression result =
        FunctionCatalog.resolveOperator(symbol, List.of(left.getLast(), right.getLast()));
    for (int index = left.size() - 2; index >= 0; index--) {
      result =
          new Expression.Or(
              List.of(ordered.get(index), new Expression.And(List.of(equal.get(index), result))));
    }
    return result;
  }

  private static List<Expression> compareFields(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size()) {
      throw left.size() == 1 || right.size() == 1
          ? new WharfException(
              SqlState.UNDEFINED_FUNCTION, "a row cannot be compared with a scalar")
          : new WharfException(
              SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    List<Expression> comparisons = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      comparisons.add(
          FunctionCatalog.resolveComparison(operator, left.get(index), right.get(index)));
    }
    return comparisons;
  }

  private static Expression combineDisjuncts(List<Expression> disjuncts) {
    return disjuncts.size() == 1 ? disjuncts.getFirst() : new Expression.Or(disjuncts);
  }

  private static Expression requireBoolean(Expression test) {
    if (!test.type().equals(Type.BOOLEAN)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "the operator of ANY or ALL must yield boolean, not %s",
          test.type());
    }
    return test;
  }
}
