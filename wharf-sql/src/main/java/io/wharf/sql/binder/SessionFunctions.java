package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.CastContext;
import io.wharf.text.ArrayText;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Binds the functions that describe the session to constants. */
final class SessionFunctions {
  private SessionFunctions() {}

  /** Returns null if no session function has this name and argument count. */
  static @Nullable Expression findValue(String name, List<Expression> arguments, BindState state) {
    Expression value = null;
    if (arguments.isEmpty()) {
      value = findSessionProperty(name, state);
    } else if (name.equals("current_setting") && arguments.size() <= 2) {
      value = bindSetting(arguments, state);
    } else if (name.equals("current_schemas")) {
      value = ArrayCalls.construct(bindCurrentSchemas(arguments, state));
    }
    if (value != null) {
      state.markSessionDependent();
    }
    return value;
  }

  /** Returns the elements of {@code current_schemas(include_implicit)}. */
  private static List<Expression> bindCurrentSchemas(List<Expression> arguments, BindState state) {
    List<String> schemas = state.getRelations().getExistingSchemas();
    if (arguments.equals(List.of(Expression.TRUE))) {
      List<String> implicitSchemas =
          new ArrayList<>(
              List.of(
                  state.getContext().getTemporarySchemaName(), RelationResolver.CATALOG_SCHEMA));
      implicitSchemas.removeAll(schemas);
      schemas = Lists.concatenate(implicitSchemas, schemas);
    } else if (!arguments.equals(List.of(Expression.FALSE))) {
      throw createNonConstantError("current_schemas");
    }
    return Lists.mapAll(schemas, PlanBuilders::createText);
  }

  private static @Nullable Expression findSessionProperty(String name, BindState state) {
    BindContext context = state.getContext();
    return switch (name) {
      case "current_user", "current_role", "user" -> PlanBuilders.createText(context.getUserName());
      case "session_user" -> PlanBuilders.createText(context.getSessionUserName());
      case "current_database", "current_catalog" ->
          PlanBuilders.createText(context.getDatabaseName());
      case "version" -> PlanBuilders.createText(context.getVersionText());
      case "pg_backend_pid" -> PlanBuilders.createInteger(context.getBackendProcessId());
      case "statement_timestamp" ->
          new Constant(Type.TIMESTAMPTZ, Value.of(context.getStatementMicroseconds()));
      // A session cannot take an advisory lock, so none is left to release.
      case "pg_advisory_unlock_all" -> PlanBuilders.createText("");
      case "pg_is_in_recovery" -> Expression.FALSE;
      case "current_schema" -> {
        List<String> schemas = state.getRelations().getExistingSchemas();
        yield schemas.isEmpty()
            ? PlanBuilders.createNull(Type.TEXT)
            : PlanBuilders.createText(schemas.getFirst());
      }
      default -> null;
    };
  }

  private static Expression bindSetting(List<Expression> arguments, BindState state) {
    BindContext context = state.getContext();
    Expression name = state.coerce(arguments.getFirst(), Type.TEXT, CastContext.IMPLICIT);
    Expression missingOk =
        arguments.size() == 1
            ? Expression.FALSE
            : state.coerce(arguments.getLast(), Type.BOOLEAN, CastContext.IMPLICIT);
    if (!(name instanceof Constant(_, Value.BytesValue literal))
        || !(missingOk instanceof Constant(_, Value.LongValue _))) {
      SharedOperands operands = state.getSharedOperands();
      return createSettingLookup(operands.share(name, 2), operands.share(missingOk, 3), context);
    }
    String value = context.findSetting(literal.toString().toLowerCase(Locale.ROOT));
    if (value != null) {
      return PlanBuilders.createText(value);
    }
    // A definition is stored by another session than those that define its settings.
    if (missingOk.equals(Expression.TRUE) || !state.requiresSettings()) {
      return PlanBuilders.createNull(Type.TEXT);
    }
    throw WharfException.format(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", literal);
  }

  /** Looks {@code name} up in a constant array of the names of all settings. */
  private static Expression createSettingLookup(
      Expression name, Expression missingOk, BindContext context) {
    List<String> names = context.listSettingNames();
    Type arrayType = Type.TEXT.getArrayType();
    Expression index =
        new Call(
            ScalarFunction.ARRAY_POSITION,
            List.of(
                new Constant(arrayType, Value.of(ArrayText.format(names))),
                ArrayCalls.construct(
                    List.of(new Call(ScalarFunction.LOWER, List.of(name), Type.TEXT)))),
            Type.INTEGER);
    Expression values =
        new Constant(
            arrayType,
            Value.of(ArrayText.format(names.stream().map(context::findSetting).toList())));
    Expression returnsNull =
        new Expression.Or(
            List.of(new Expression.IsNull(name), new Expression.IsNull(missingOk), missingOk));
    Expression nullText = PlanBuilders.createNull(Type.TEXT);
    Expression fallback =
        PlanBuilders.createCase(
            List.of(new Expression.When(returnsNull, nullText)),
            new Expression.Fail(
                SqlState.UNDEFINED_OBJECT,
                "unrecognized configuration parameter in the argument of current_setting",
                Type.TEXT));
    return PlanBuilders.createCase(
        List.of(new Expression.When(new Expression.IsNull(missingOk), nullText)),
        new Expression.Coalesce(
            List.of(ArrayCalls.getElement(values, index), fallback), Type.TEXT));
  }

  private static WharfException createNonConstantError(String functionName) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED, "the arguments of %s must be literals", functionName);
  }
}
