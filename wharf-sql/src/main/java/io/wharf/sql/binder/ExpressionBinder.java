package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.InexactExpressionRewriter;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.SubqueryKind;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.text.TextCodec;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Binds scalar expressions. Comparisons and calls have their own binders. */
final class ExpressionBinder {
  private static final int MAX_LONG_LITERAL_LENGTH = 18;

  private ExpressionBinder() {}

  static Expression bind(Expr expression, Scope scope) {
    BindState state = scope.state();
    try {
      state.addDepth(1);
      Expression bound =
          state.getInt96Columns().adjustBinding(expression, bindNode(expression, scope));
      state.addDepth(-1);
      state.getParameters().inferFrom(bound);
      if (scope.calls() != null) {
        scope.calls().recordWritten(expression, bound);
      }
      StoredText text = state.findStoredText();
      if (text != null) {
        text.observeBinding(expression, bound);
      }
      return bound;
    } catch (WharfException e) {
      throw e.withPosition(expression.position());
    }
  }

  /** Binds an expression that refers to no column and has no subquery. */
  static Expression bindConstant(Expr expression, BindState state) {
    Expression bound = bind(expression, Scope.createRoot(state));
    if (Expressions.containsMatch(bound, Expression.Subquery.class::isInstance)) {
      throw Clause.CONSTANT.createMisplacedError(
          SqlState.FEATURE_NOT_SUPPORTED, "functions that read the catalog");
    }
    if (state.getSharedOperands().isUsedBy(bound)) {
      throw Clause.CONSTANT.createMisplacedError(
          SqlState.FEATURE_NOT_SUPPORTED, "repeated volatile operands");
    }
    return bound;
  }

  /** Returns the value of the operand of {@code construct}, which is needed for binding. */
  static Value evaluateConstant(Expr expression, Type type, String construct, BindState state) {
    Expression bound = state.coerce(bindConstant(expression, state), type, CastContext.IMPLICIT);
    if (Expressions.containsMatch(bound, Expression.Parameter.class::isInstance)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "parameters are not supported in %s", construct);
    }
    state.markSessionDependent();
    Value value =
        bound instanceof Constant constant
            ? constant.value()
            : state
                .getContext()
                .getConstantEvaluator()
                .evaluate(InexactExpressionRewriter.rewriteConstant(bound));
    if (value.isNull()) {
      throw WharfException.format(
          SqlState.NULL_VALUE_NOT_ALLOWED, "argument of %s must not be null", construct);
    }
    return value;
  }

  private static Expression bindNode(Expr expression, Scope scope) {
    return switch (expression) {
      case Expr.Literal literal -> bindLiteral(scope.state().resolveLiteral(literal), scope);
      case Expr.ColumnReference column -> scope.resolveColumn(column.qualifiers(), column.name());
      case Expr.ParameterReference parameter ->
          scope.state().getParameters().getParameter(parameter.number() - 1);
      case Expr.Binary binary -> new ComparisonBinder(scope).bindBinary(binary);
      case Expr.Unary unary ->
          FunctionCatalog.resolveOperator(unary.symbol(), List.of(scope.bind(unary.operand())));
      case Expr.FunctionCall call -> CallBinder.bind(call, scope);
      case Expr.Cast cast -> CatalogCalls.bindCast(cast, scope);
      case Expr.TryCast cast -> bindTryCast(cast, scope);
      case Expr.Logical logical -> bindLogical(logical, scope);
      case Expr.Not not -> new Expression.Not(scope.bindCondition(not.operand(), "NOT"));
      case Expr.BooleanTest test -> bindBooleanTest(test, scope);
      case Expr.NullTest test -> new ComparisonBinder(scope).bindNullTest(test);
      case Expr.NotDistinct test -> new ComparisonBinder(scope).bindNotDistinct(test);
      case Expr.Between between -> new ComparisonBinder(scope).bindBetween(between);
      case Expr.InList in -> new ComparisonBinder(scope).bindInList(in);
      case Expr.QuantifiedSubquery quantified ->
          new ComparisonBinder(scope).bindQuantified(quantified);
      case Expr.QuantifiedArray quantified ->
          new ComparisonBinder(scope).bindQuantified(quantified);
      case Expr.Case conditional -> bindCase(conditional, scope);
      case Expr.ScalarSubquery subquery ->
          createScalar(scope.internSubquery(bindSubquery(subquery.query(), scope)));
      case Expr.Exists exists ->
          new Expression.Subquery(
              SubqueryKind.EXISTS,
              scope.internSubquery(bindSubquery(exists.query(), scope)),
              null,
              Type.BOOLEAN);
      case Expr.Default _ ->
          throw new WharfException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case Expr.Star star
          when !star.qualifiers().isEmpty() && JsonBinder.findRecord(star, scope) == null ->
          scope.resolveTable(star.qualifiers()).columns().getFirst().value();
      case Expr.Row _, Expr.Star _ ->
          throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED, "row values are supported only in comparisons");
      case Expr.ArrayConstructor constructor -> ArrayBinder.bindConstructor(constructor, scope);
      case Expr.ArraySubquery subquery -> ArrayBinder.bindSubquery(subquery.query(), scope);
      case Expr.Subscript subscript -> ArrayBinder.bindSubscript(subscript, scope);
      case Expr.FieldSelection selection -> ArrayBinder.bindField(selection, scope);
    };
  }

  private static Expression bindTryCast(Expr.TryCast cast, Scope scope) {
    Expression bound = scope.bind(cast.operand());
    if (bound instanceof Constant constant && isConvertible(constant, cast.type(), scope.state())) {
      return TypeResolver.castTo(constant, cast.type());
    }
    return tryCast(scope.state().resolveUnknown(bound), cast.type(), scope.state());
  }

  /** Returns the cast of {@code operand}, which is NULL where it fails. */
  static Expression tryCast(Expression operand, TypeName type, BindState state) {
    return suppressFailures(
        TypeResolver.castTo(state.allocateVariable("operand", operand.type()), type), operand);
  }

  /** An ordinary cast takes its scale from a literal, and {@link StoredText} stores its value. */
  private static boolean isConvertible(Constant constant, TypeName type, BindState state) {
    try {
      Expression conversion = TypeResolver.castTo(constant, type);
      if (!(conversion instanceof Constant)) {
        state.markSessionDependent();
        var _ = state.getContext().getConstantEvaluator().evaluate(conversion);
      }
      return true;
    } catch (WharfException e) {
      if (!e.getSqlState().isDataException()) {
        throw e;
      }
      return false;
    }
  }

  /** Applies {@code conversion} to {@code operand}, whose own failures remain. */
  private static Expression suppressFailures(Expression conversion, Expression operand) {
    if (conversion instanceof Expression.Cast cast) {
      return new Expression.Call(
          ScalarFunction.TRY_CAST, List.of(suppressFailures(cast.operand(), operand)), cast.type());
    }
    if (!(conversion instanceof Variable)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "TRY_CAST from %s to %s is not supported: cast to text first",
          operand.type(),
          conversion.type());
    }
    return operand;
  }

  /** Returns a plan that outputs exactly the columns of {@code query}. */
  static PlanNode bindSubquery(Query query, Scope scope) {
    checkSubqueryAllowed(scope);
    return QueryBinder.bind(query, scope).project(scope.state()).plan();
  }

  static void checkSubqueryAllowed(Scope scope) {
    if (scope.clause() == Clause.CONSTANT || scope.clause() == Clause.FUNCTION) {
      throw scope.clause().createMisplacedError(SqlState.FEATURE_NOT_SUPPORTED, "subqueries");
    }
  }

  static Expression createScalar(PlanNode subquery) {
    List<Variable> outputs = subquery.outputs();
    if (outputs.size() != 1) {
      throw new WharfException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return new Expression.Subquery(SubqueryKind.SCALAR, subquery, null, outputs.getFirst().type());
  }

  private static Expression bindLiteral(Expr.Literal literal, Scope scope) {
    return switch (literal.kind()) {
      case NULL -> PlanBuilders.createNull(Type.UNKNOWN);
      case BOOLEAN -> literal.text().equals("true") ? Expression.TRUE : Expression.FALSE;
      case STRING -> new Constant(Type.UNKNOWN, Value.of(literal.text()));
      case NATIONAL_STRING -> bindNationalString(literal.text(), scope);
      case NUMBER -> bindNumber(literal.text());
    };
  }

  /** A stored default has no dialect version, so the literal remains untyped in a constant. */
  private static Expression bindNationalString(String text, Scope scope) {
    Expression literal = new Constant(Type.UNKNOWN, Value.of(text));
    return scope.clause() != Clause.CONSTANT && scope.state().getRelations().hasDialectVersion(2)
        ? Coercions.coerce(literal, Type.MIXED_CHARACTER, CastContext.EXPLICIT)
        : literal;
  }

  /** A whole number is the narrowest of integer, bigint and numeric that holds it. */
  private static Expression bindNumber(String text) {
    boolean whole = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
    if (whole
        && (text.length() <= MAX_LONG_LITERAL_LENGTH
            || new BigInteger(text).bitLength() < Long.SIZE)) {
      long value = Long.parseLong(text);
      return new Constant(value == (int) value ? Type.INTEGER : Type.BIGINT, Value.of(value));
    }
    BigDecimal value = TextCodec.parseNumeric(text);
    if (Math.max(value.scale(), 0) + Math.max((long) value.precision() - value.scale(), 0)
        > Type.MAX_DECIMAL_PRECISION) {
      // This cast raises 22003, unless a conversion to a float replaces it.
      return new Expression.Cast(
          new Constant(Type.TEXT, Value.of(text)), Decimals.PARSED_TYPE, true);
    }
    Type type = Decimals.inferType(value);
    return new Constant(type, Decimals.toValue(type, value));
  }

  private static Expression bindLogical(Expr.Logical logical, Scope scope) {
    String keyword = logical.conjunction() ? "AND" : "OR";
    List<Expression> operands =
        Lists.mapAll(logical.operands(), operand -> scope.bindCondition(operand, keyword));
    return logical.conjunction() ? new Expression.And(operands) : new Expression.Or(operands);
  }

  private static Expression bindBooleanTest(Expr.BooleanTest test, Scope scope) {
    String construct = "IS " + test.expected().text().toUpperCase(Locale.ROOT);
    Expression operand = scope.bindCondition(test.operand(), construct);
    return test.expected().kind() == Expr.LiteralKind.NULL
        ? new Expression.IsNull(operand)
        : new Expression.Comparison(
            ComparisonOperator.NOT_DISTINCT, operand, bindLiteral(test.expected(), scope));
  }

  private static Expression bindCase(Expr.Case conditional, Scope scope) {
    BindState state = scope.state();
    Expression operand = null;
    if (conditional.operand() != null) {
      Expression bound = state.resolveUnknown(scope.bind(conditional.operand()));
      operand = state.getSharedOperands().share(bound, conditional.branches().size());
    }
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (Expr.When branch : conditional.branches()) {
      conditions.add(
          operand == null
              ? scope.bindCondition(branch.condition(), "CASE/WHEN")
              : FunctionCatalog.resolveComparison(
                  ComparisonOperator.EQUAL, operand, scope.bind(branch.condition())));
      results.add(scope.bind(branch.result()));
    }
    // PostgreSQL gives the ELSE branch the most weight in choosing the type.
    results.addFirst(scope.bind(conditional.otherwise()));
    results = Coercions.coerceToCommonType("CASE", results);
    List<Expression.When> branches = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      branches.add(new Expression.When(conditions.get(index), results.get(index + 1)));
    }
    return PlanBuilders.createCase(branches, results.getFirst());
  }
}
