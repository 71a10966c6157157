package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.sql.resolution.JsonCalls;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;

/** Binds {@code json_to_record} and {@code json_to_recordset}, and their forms for jsonb. */
final class JsonRecords {
  private JsonRecords() {}

  static boolean isCall(Expr.FunctionCall call) {
    return call.name().matches("jsonb?_to_record(set)?") && call.arguments().size() == 1;
  }

  static FromBinder.Source bind(FromItem.FunctionTable function, Scope scope) {
    Expr.FunctionCall call = function.call();
    FromItem.Alias alias = function.alias();
    if (!isCall(call)
        || alias == null
        || function.columnTypes().isEmpty()
        || function.hasOrdinality()) {
      throw WharfException.format(
              SqlState.SYNTAX_ERROR,
              isCall(call)
                  ? "%s needs a column definition list, as in AS x (a integer), and takes no WITH ORDINALITY"
                  : "%s takes no column definition list",
              call.name())
          .withPosition(call.position());
    }
    DefinitionBinder.checkDistinctNames(alias.columnNames());
    BindState state = scope.state();
    String prefix = call.name().substring(0, call.name().indexOf('_'));
    Projection arguments = new Projection(PlanBuilders.ONE_ROW, state);
    Expression object;
    PlanNode objects;
    if (call.name().endsWith("set")) {
      Expansion elements =
          Expansion.bind(
              Expr.FunctionCall.ofScalar(
                  prefix + "_array_elements", call.arguments(), call.position()),
              scope,
              argument ->
                  argument instanceof Expression.Constant ? argument : arguments.define(argument));
      objects = elements.createPlan(arguments.build(), false, state);
      object = objects.outputs().getFirst();
    } else {
      object =
          arguments.define(
              scope.bindArgument(
                  call.arguments().getFirst(), JsonCalls.getJsonType(call.name()), call.name()));
      objects = arguments.build();
    }
    Expression checked =
        PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    new Expression.Not(JsonPaths.testType(object, "object")),
                    new Expression.Fail(
                        SqlState.INVALID_PARAMETER_VALUE,
                        call.name() + " needs a JSON object for each row",
                        object.type()))),
            object);
    Projection columns = new Projection(objects, state);
    List<NamedValue> values = new ArrayList<>();
    for (TypeName typeName : function.columnTypes()) {
      String name = alias.columnNames().get(values.size());
      values.add(
          new NamedValue(name, columns.append(name, convertMember(checked, name, typeName))));
    }
    return new FromBinder.Source(columns.build(), Namespace.of(values, alias));
  }

  private static Expression convertMember(Expression object, String name, TypeName typeName) {
    Type type = TypeResolver.resolveType(typeName);
    List<Expression> operands = List.of(object, PlanBuilders.createText(name));
    if (!type.isJson() && !type.isArray()) {
      Expression text = FunctionCatalog.resolveOperator("->>", operands);
      return type.isString()
          ? Coercions.coerce(text, type, CastContext.ASSIGNMENT)
          : TypeResolver.castTo(text, typeName);
    }
    Expression member = FunctionCatalog.resolveOperator("->", operands);
    return TypeResolver.castTo(
        PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    JsonPaths.testType(member, "null"), PlanBuilders.createNull(member.type()))),
            member),
        typeName);
  }
}
