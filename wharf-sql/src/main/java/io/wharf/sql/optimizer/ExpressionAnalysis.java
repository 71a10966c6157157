package io.wharf.sql.optimizer;

import static io.wharf.sql.plan.Expressions.collectVariables;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Properties of expressions that decide where the optimizer may move them. */
public final class ExpressionAnalysis {
  private static final Set<ScalarFunction> TOTAL_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.STARTS_WITH,
          ScalarFunction.LOWER,
          ScalarFunction.UPPER,
          ScalarFunction.LENGTH,
          ScalarFunction.GREATEST,
          ScalarFunction.LEAST,
          ScalarFunction.CONCATENATE,
          ScalarFunction.CONCAT,
          ScalarFunction.MD5,
          ScalarFunction.BTRIM,
          ScalarFunction.LTRIM,
          ScalarFunction.RTRIM,
          ScalarFunction.LEFT,
          ScalarFunction.RIGHT,
          ScalarFunction.STRPOS,
          ScalarFunction.SORT_KEY,
          ScalarFunction.JSON_TYPEOF,
          ScalarFunction.JSONB_CONTAINS,
          ScalarFunction.JSONB_EXISTS,
          ScalarFunction.ARRAY_CONTAINS,
          ScalarFunction.ARRAY_OVERLAPS);

  private static final Set<ScalarFunction> JSON_LOOKUPS =
      EnumSet.of(
          ScalarFunction.JSON_MEMBER,
          ScalarFunction.JSON_MEMBER_TEXT,
          ScalarFunction.JSON_PATH,
          ScalarFunction.JSON_PATH_TEXT);
  private static final Set<ScalarFunction> DIVISIONS =
      EnumSet.of(ScalarFunction.DIVIDE, ScalarFunction.MODULO, ScalarFunction.DIV);

  private static final Set<ScalarFunction> PARTIAL_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.POWER,
          ScalarFunction.SQRT,
          ScalarFunction.EXP,
          ScalarFunction.LN,
          ScalarFunction.LOG10,
          ScalarFunction.LOG,
          ScalarFunction.ASIN,
          ScalarFunction.ACOS,
          ScalarFunction.WIDTH_BUCKET,
          ScalarFunction.CHR,
          ScalarFunction.DECODE,
          ScalarFunction.MAKE_DATE,
          ScalarFunction.MAKE_TIME,
          ScalarFunction.MAKE_TIMESTAMP,
          ScalarFunction.MAKE_TIMESTAMPTZ,
          ScalarFunction.TO_DATE,
          ScalarFunction.TO_TIMESTAMP,
          ScalarFunction.PARSE_IDENT,
          ScalarFunction.JSON_ARRAY_LENGTH,
          ScalarFunction.JSON_OBJECT_SIZE,
          ScalarFunction.JSON_BUILD_OBJECT,
          ScalarFunction.JSONB_CAST,
          ScalarFunction.JSONB_DELETE,
          ScalarFunction.JSONB_DELETE_PATH,
          ScalarFunction.JSONB_SET,
          ScalarFunction.JSONB_INSERT);

  /** They decode an operand into a buffer that is larger than the operand. */
  private static final Set<ScalarFunction> DECODING_PREDICATES =
      EnumSet.of(
          ScalarFunction.ILIKE, ScalarFunction.ARRAY_CONTAINS, ScalarFunction.ARRAY_OVERLAPS);

  /** Far below every size limit, also once the argument is compiled as a pattern or a path. */
  private static final int MAX_LEAKPROOF_ARGUMENT_BYTES = 1024;

  private ExpressionAnalysis() {}

  public static boolean isVolatile(Expression expression) {
    return Expressions.containsMatch(
        expression, node -> node instanceof Call call && call.function().isVolatile());
  }

  /** Returns whether some row could make {@code expression} raise an error. */
  public static boolean mayFail(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            switch (node) {
              case Call call ->
                  !TOTAL_FUNCTIONS.contains(call.function())
                      && !isValidLike(call)
                      && !fitsResultType(call)
                      && !isJsonbLookup(call);
              case Cast cast -> !cast.type().equals(Type.TEXT) && !CastUnwrapper.isWidening(cast);
              case Fail _, Subquery _ -> true;
              case Variable _,
                  Constant _,
                  Expression.Parameter _,
                  Expression.Condition _,
                  Case _,
                  Expression.Coalesce _ ->
                  false;
            });
  }

  /**
   * The type of a decimal sum or product has room for every result, unless 38 digits limited it.
   */
  private static boolean fitsResultType(Call call) {
    return (call.function() == ScalarFunction.ADD
            || call.function() == ScalarFunction.SUBTRACT
            || call.function() == ScalarFunction.MULTIPLY)
        && call.type().kind() == TypeKind.DECIMAL
        && call.type().variant() == Type.Variant.DECLARED
        && call.type().precision() < Type.MAX_DECIMAL_PRECISION;
  }

  /** In a json, unlike a jsonb, a string may have an escape that no text can hold. */
  private static boolean isJsonbLookup(Call call) {
    return JSON_LOOKUPS.contains(call.function())
        && call.arguments().getFirst().type().kind() == TypeKind.JSONB;
  }

  private static boolean isValidLike(Call call) {

    return (call.function() == ScalarFunction.LIKE || call.function() == ScalarFunction.ILIKE)
        && call.arguments().getLast() instanceof Constant pattern
        && !pattern.value().toString().endsWith("\\");
  }

  /**
   * Returns whether {@code expression} fails for no row. Beyond {@link #mayFail}, that excludes the
   * size limits of values and buffers, and the range of a timestamp.
   */
  static boolean isLeakproof(Expression expression) {
    return !mayFail(expression)
        && !Expressions.containsMatch(expression, ExpressionAnalysis::mayExceedLimit);
  }

  private static boolean mayExceedLimit(Expression node) {
    boolean hasVariableLength = node.type().getPhysicalType() == PhysicalType.BYTES;
    if (node instanceof Call call) {
      return (hasVariableLength && !isJsonbLookup(call))
          || DECODING_PREDICATES.contains(call.function())
          || call.arguments().stream()
              .anyMatch(
                  argument ->
                      argument instanceof Constant(_, Value.BytesValue(byte[] bytes))
                          && bytes.length > MAX_LEAKPROOF_ARGUMENT_BYTES);
    }
    if (node instanceof Cast cast) {
      return cast.operand().type().kind() == TypeKind.DATE
          || (hasVariableLength && !CastUnwrapper.preservesRepresentation(cast));
    }
    return hasVariableLength && (node instanceof Case || node instanceof Expression.Coalesce);
  }

  /**
   * Returns whether {@code expression} is undefined for ordinary values, as a division or a cast
   * from text is. It implies {@link #mayFail}, which also covers an overflow. The optimizer gives
   * up a hash key or a join order only to protect a partial expression.
   */
  static boolean isPartial(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            switch (node) {
              case Call call when DIVISIONS.contains(call.function()) ->
                  !(call.arguments().getLast() instanceof Constant divisor)
                      || divisor.value().equals(Value.of(0));
              case Call call -> PARTIAL_FUNCTIONS.contains(call.function());
              case Cast cast ->
                  (cast.operand().type().isString()
                          || cast.type().isInteger()
                          || !cast.type().members().isEmpty())
                      && !cast.type().isString()
                      && !CastUnwrapper.isWidening(cast);
              case Variable _,
                  Constant _,
                  Expression.Parameter _,
                  Expression.Condition _,
                  Case _,
                  Expression.Coalesce _,
                  Fail _,
                  Subquery _ ->
                  node instanceof Fail;
            });
  }

  /** Returns whether {@code expression} may differ for equal values, such as 0 and -0. */
  static boolean distinguishesEqualValues(Expression expression) {
    if (expression instanceof Variable variable) {
      return variable.type().hasUnequalEquivalents();
    }
    boolean onlyCompares =
        expression instanceof Comparison
            || expression instanceof InList
            || expression instanceof IsNull;
    return Expressions.getChildren(expression).stream()
        .anyMatch(
            child ->
                !(onlyCompares && child instanceof Variable) && distinguishesEqualValues(child));
  }

  /**
   * Returns whether {@code conjunct}, a filter on {@code input}, could be the key of a join in it.
   */
  static boolean mayBeJoinKey(Expression conjunct, PlanNode input) {
    return conjunct instanceof Comparison comparison
        && findEquality(comparison, collectVariables(comparison.left())) != null
        && PlanNodes.containsMatch(input, Join.class::isInstance);
  }

  /** Returns {@code value} where {@code guard} is true. Elsewhere it is NULL, and not evaluated. */
  static Expression addGuard(Expression guard, Expression value) {
    return guard.equals(Expression.TRUE)
        ? value
        : new Case(
            List.of(new When(guard, value)), new Constant(value.type(), Value.NULL), value.type());
  }

  static boolean containsSubquery(Expression expression) {
    return Expressions.containsMatch(expression, Subquery.class::isInstance);
  }

  /** Returns whether evaluating {@code expression} again costs nothing. */
  static boolean isTrivial(Expression expression) {
    return expression instanceof Variable || expression instanceof Constant;
  }

  static boolean usesAny(Expression expression, Collection<Variable> variables) {
    return Expressions.containsMatch(
        expression, node -> node instanceof Variable variable && variables.contains(variable));
  }

  public static boolean usesOnly(Expression expression, Collection<Variable> variables) {
    return !Expressions.containsMatch(
        expression, node -> node instanceof Variable variable && !variables.contains(variable));
  }

  static int countNodes(Expression expression) {
    int count = 1;
    for (Expression child : Expressions.getChildren(expression)) {
      count += countNodes(child);
    }
    return count;
  }

  public static Expression substitute(
      Expression expression, Map<Variable, ? extends Expression> replacements) {
    if (expression instanceof Variable variable) {
      Expression replacement = replacements.get(variable);
      return replacement == null ? variable : replacement;
    }
    return Expressions.mapChildren(expression, child -> substitute(child, replacements));
  }

  /** Returns whether {@code predicate} cannot be true when all of {@code variables} are NULL. */
  static boolean rejectsNulls(Expression predicate, Set<Variable> variables) {
    return switch (predicate) {
      case And(var operands) ->
          operands.stream().anyMatch(operand -> rejectsNulls(operand, variables));
      case Or(var operands) ->
          operands.stream().allMatch(operand -> rejectsNulls(operand, variables));
      case Not(IsNull(var operand)) -> propagatesNull(operand, variables);
      case Variable _,
          Constant _,
          Expression.Parameter _,
          Call _,
          Cast _,
          Expression.Condition _,
          Case _,
          Expression.Coalesce _,
          Fail _,
          Subquery _ ->
          propagatesNull(predicate, variables);
    };
  }

  private static boolean propagatesNull(Expression expression, Set<Variable> variables) {
    return switch (expression) {
      case Variable variable -> variables.contains(variable);
      case Constant constant -> constant.value().isNull();
      case Cast cast -> propagatesNull(cast.operand(), variables);
      case Not not -> propagatesNull(not.operand(), variables);
      case InList in -> propagatesNull(in.operand(), variables);
      case Call call ->
          call.function().isStrict()
              && call.arguments().stream()
                  .anyMatch(argument -> propagatesNull(argument, variables));
      case Comparison(var operator, var left, var right) ->
          operator != ComparisonOperator.NOT_DISTINCT
              && (propagatesNull(left, variables) || propagatesNull(right, variables));
      case Case searched ->
          propagatesNull(searched.otherwise(), variables)
              && searched.branches().stream()
                  .allMatch(
                      branch ->
                          rejectsNulls(branch.condition(), variables)
                              || propagatesNull(branch.result(), variables));
      case Expression.Parameter _,
          Expression.Condition _,
          Expression.Coalesce _,
          Fail _,
          Subquery _ ->
          false;
    };
  }

  /**
   * Returns {@code predicate} as an equality whose left operand uses only {@code leftVariables} and
   * whose right operand uses none of them, or null if it is not one. Both operands use a variable.
   */
  static @Nullable Comparison findEquality(
      Expression predicate, Collection<Variable> leftVariables) {
    if (!(predicate instanceof Comparison(var operator, var first, var second))
        || (operator != ComparisonOperator.EQUAL && operator != ComparisonOperator.NOT_DISTINCT)
        || isVolatile(predicate)) {
      return null;
    }
    boolean inOrder = usesAny(first, leftVariables);
    Expression left = inOrder ? first : second;
    Expression right = inOrder ? second : first;
    return usesAny(left, leftVariables)
            && usesOnly(left, leftVariables)
            && !usesAny(right, leftVariables)
            && !collectVariables(right).isEmpty()
        ? new Comparison(operator, left, right)
        : null;
  }
}
