package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import io.wharf.type.Value;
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
      value =
          arguments.getFirst() instanceof Constant
              ? getSetting(arguments, state.getContext())
              : CatalogCalls.call("pg_setting", arguments.getFirst(), state);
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
          List.of(state.getContext().getTemporarySchemaName(), RelationResolver.CATALOG_SCHEMA);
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

  private static Expression getSetting(List<Expression> arguments, BindContext context) {
    if (!(arguments.getFirst() instanceof Constant(_, Value.BytesValue name))
        || !(arguments.getLast() instanceof Constant last)) {
      throw createNonConstantError("current_setting");
    }
    String value = context.findSetting(name.toString().toLowerCase(Locale.ROOT));
    if (value != null) {
      return PlanBuilders.createText(value);
    }
    if (arguments.size() == 2
        && Coercions.coerce(last, Type.BOOLEAN, CastContext.IMPLICIT).equals(Expression.TRUE)) {
      return PlanBuilders.createNull(Type.TEXT);
    }
    throw WharfException.format(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name);
  }

  private static WharfException createNonConstantError(String functionName) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED, "the arguments of %s must be literals", functionName);
  }
}
