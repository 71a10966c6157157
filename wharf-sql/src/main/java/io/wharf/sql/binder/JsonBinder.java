package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ResolvedSignature;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.JsonCalls;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the JSON aggregates, and the rows that JSON functions take as arguments. */
final class JsonBinder {
  private static final Set<String> AGGREGATE_NAMES = Set.of("json_agg", "json_object_agg");
  private static final Set<String> CONSTRUCTOR_NAMES =
      Set.of("to_json", "row_to_json", "json_build_array", "json_build_object");

  private JsonBinder() {}

  static boolean isAggregate(Expr.FunctionCall call) {
    return AGGREGATE_NAMES.contains(JsonCalls.getJsonName(call.name()));
  }

  static boolean isConstructor(Expr.FunctionCall call) {
    return CONSTRUCTOR_NAMES.contains(JsonCalls.getJsonName(call.name()));
  }

  /** Binds the arguments of a constructor or an aggregate. A row becomes a json object. */
  static List<Expression> bindArguments(Expr.FunctionCall call, Scope scope) {
    return Lists.mapAll(call.arguments(), argument -> bindArgument(argument, scope));
  }

  private static Expression bindArgument(Expr argument, Scope scope) {
    if (argument instanceof Expr.Row row) {
      List<NamedValue> fields = new ArrayList<>();
      row.elements()
          .forEach(
              element ->
                  fields.add(
                      new NamedValue("f" + (fields.size() + 1), bindArgument(element, scope))));
      return convertFields(fields, scope);
    }
    Namespace.Table table = findRecord(argument, scope);
    return table == null ? CatalogCalls.bindDisplayed(argument, scope) : convertRow(table, scope);
  }

  /** Returns null unless {@code argument} is the name of a FROM entry that stands for its rows. */
  static Namespace.@Nullable Table findRecord(Expr argument, Scope scope) {
    Namespace.Table table = null;
    if (argument instanceof Expr.Star star && !star.qualifiers().isEmpty()) {
      table = scope.resolveTable(star.qualifiers());
    } else if (argument instanceof Expr.ColumnReference column && column.qualifiers().isEmpty()) {
      table = scope.findTableAsValue(column.name());
    }
    return table == null || table.rowValue() instanceof Namespace.OnlyColumn ? null : table;
  }

  private static Expression convertRow(Namespace.Table table, Scope scope) {
    return guardAbsentRow(table, convertFields(table.columns(), scope), scope);
  }

  /** Returns {@code value}, or NULL in the rows that an outer join adds for {@code table}. */
  static Expression guardAbsentRow(Namespace.Table table, Expression value, Scope scope) {
    if (!(table.rowValue() instanceof Namespace.NullableRow(Expression presence))) {
      return value;
    }
    scope.state().requireRowPresence();
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                new Expression.IsNull(presence), PlanBuilders.createNull(value.type()))),
        value);
  }

  private static Expression convertFields(List<NamedValue> fields, Scope scope) {
    List<Expression> arguments = new ArrayList<>();
    for (NamedValue field : fields) {
      arguments.add(PlanBuilders.createText(field.name()));
      arguments.add(
          scope
              .state()
              .resolveUnknown(scope.state().getAccess().checkColumn(field.requireValue())));
    }
    return new Expression.Call(ScalarFunction.ROW_TO_JSON, arguments, Type.JSON);
  }

  /** Binds the call to a {@code string_agg} of the members' texts. */
  static Expression bindAggregate(Expr.FunctionCall call, Scope scope) {
    boolean isObject = call.name().endsWith("object_agg");
    if (call.arguments().size() != (isObject ? 2 : 1)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s takes %s",
          call.name(),
          isObject ? "a key and a value" : "one argument");
    }
    Scope inputScope = AggregateBinder.getInputScope(call, scope);
    List<Expression> arguments =
        Lists.mapAll(bindArguments(call, inputScope), scope.state()::resolveUnknown);
    BoundAggregate inputs =
        AggregateBinder.bindClauses(
                AggregateFunction.STRING_AGG,
                call,
                arguments,
                types -> new ResolvedSignature(types, Type.TEXT),
                inputScope)
            .mapInputs(input -> call.distinct() ? BlankPadding.removePadding(input) : input)
            .shareDistinctArguments(scope.state());
    Expr first = call.arguments().getFirst();
    boolean breaksLines =
        arguments.getFirst().type().isArray()
            || first instanceof Expr.Row
            || findRecord(first, scope) != null;
    Expression member =
        isObject
            ? formatEntry(inputs)
            : new Expression.Coalesce(
                List.of(
                    Coercions.coerce(
                        JsonCalls.convertToJson(inputs.arguments().getFirst()),
                        Type.TEXT,
                        CastContext.EXPLICIT),
                    PlanBuilders.createText("null")),
                Type.TEXT);
    Expression members =
        AggregateBinder.addCall(
            inputs.toStringAggregate(member, breaksLines ? ", \n " : ", "), call, scope);
    return PlanBuilders.encloseText(
        isObject ? "{ " : "[", members, isObject ? " }" : "]", JsonCalls.getJsonType(call.name()));
  }

  /** A NULL key is an error only in the rows that pass the filter. */
  private static Expression formatEntry(BoundAggregate inputs) {
    Expression entry = JsonCalls.buildObject(inputs.arguments(), Type.TEXT);
    return inputs.filter() == null ? entry : AggregateBinder.guardInput(entry, inputs.filter());
  }
}
