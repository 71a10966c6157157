package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds {@code json_value} and {@code jsonb_path_query_first} for constant paths of member names
 * and subscripts. Where the lax mode would unwrap an array or wrap a value, the call fails instead.
 */
final class JsonPaths {
  private static final Pattern START = Pattern.compile("\\s*+(lax\\s++)?\\$");
  private static final Pattern STEP =
      Pattern.compile("\\.([A-Za-z_]\\w*+)|\\.\"([^\"\\\\]*+)\"|\\[(\\d{1,9})]");
  private static final int MAX_STEP_COUNT = 64;

  private JsonPaths() {}

  static boolean isCall(Expr.FunctionCall call) {
    return call.isScalar()
        && (call.name().equals("json_value")
            ? call.arguments().size() >= 2
            : call.name().equals("jsonb_path_query_first") && call.arguments().size() == 2);
  }

  static Expression bindCall(Expr.FunctionCall call, Scope scope) {
    BindState state = scope.state();
    Expr pathArgument = call.arguments().get(1);
    String path = pathArgument instanceof Expr.Literal literal ? literal.text().strip() : "";
    Matcher start = START.matcher(path);
    Matcher step = STEP.matcher(path);
    int offset = start.lookingAt() ? start.end() : -1;
    Expression value =
        state
            .getSharedOperands()
            .share(
                state.coerce(
                    scope.bind(call.arguments().getFirst()), Type.JSONB, CastContext.EXPLICIT),
                2 + path.length());
    List<Expression.When> branches = new ArrayList<>();
    for (;
        offset >= 0
            && branches.size() < MAX_STEP_COUNT
            && step.region(offset, path.length()).lookingAt();
        offset = step.end()) {
      boolean isSubscript = step.group(3) != null;
      Expression isArray = testType(value, "array");
      branches.add(
          new Expression.When(
              isSubscript ? new Expression.Not(isArray) : isArray,
              new Expression.Fail(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "JSON path \"%s\" applies %s to %s"
                      .formatted(
                          path,
                          step.group(),
                          isSubscript ? "a value that is no array" : "an array: add a subscript"),
                  Type.JSONB)));
      value =
          FunctionCatalog.resolveOperator(
              "->",
              List.of(
                  value,
                  isSubscript
                      ? PlanBuilders.createInteger(Integer.parseInt(step.group(3)))
                      : PlanBuilders.createText(step.group(step.group(1) != null ? 1 : 2))));
    }
    if (offset != path.length()) {
      throw new WharfException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a JSON path must be a literal of member names and subscripts, such as '$.stops[0].city'")
          .withPosition(pathArgument.position());
    }
    Expression found = PlanBuilders.createCase(branches, value);
    if (!call.name().equals("json_value")) {
      return found;
    }
    Expression isContainer =
        new Expression.Or(List.of(testType(found, "object"), testType(found, "array")));
    Expression text =
        selectUnless(
            isContainer,
            FunctionCatalog.resolveFunction(
                "jsonb_extract_path_text",
                List.of(
                    FunctionCatalog.resolveFunction("jsonb_build_array", List.of(found)),
                    PlanBuilders.createText("0"))));
    if (!(call.arguments().getLast() instanceof Expr.Cast returning)) {
      return text;
    }
    Type type = TypeResolver.resolveType(returning.type());
    if (type.isJson() && !type.isNested()) {
      return selectUnless(
          new Expression.IsNull(text), Coercions.coerce(found, type, CastContext.EXPLICIT));
    }
    Expression converted = ExpressionBinder.tryCast(text, returning.type(), state);
    if (!type.isString() || type.precision() == 0) {
      return converted;
    }
    // Unlike a cast, RETURNING may remove only trailing spaces.
    Expression length =
        FunctionCatalog.resolveFunction(
            "length", List.of(FunctionCatalog.resolveFunction("rtrim", List.of(text))));
    return selectUnless(
        PlanBuilders.compareWith(length, ComparisonOperator.GREATER, type.precision()), converted);
  }

  /** Returns NULL where {@code condition} holds, and else {@code value}. */
  private static Expression selectUnless(Expression condition, Expression value) {
    return PlanBuilders.createCase(
        List.of(new Expression.When(condition, PlanBuilders.createNull(value.type()))), value);
  }

  /** Returns the predicate that {@code json} has the JSON type {@code typeName}. */
  static Expression testType(Expression json, String typeName) {
    return KeyLookups.equate(
        new Expression.Call(ScalarFunction.JSON_TYPEOF, List.of(json), Type.TEXT),
        PlanBuilders.createText(typeName));
  }
}
