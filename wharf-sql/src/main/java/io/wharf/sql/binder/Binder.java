package io.wharf.sql.binder;

import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.type.Type;
import java.util.List;

/** Binds statements. */
public final class Binder {
  private Binder() {}

  public static BoundStatement bind(Statement statement, BindContext context) {
    return bind(statement, List.of(), context);
  }

  /**
   * Binds {@code statement} with {@code declaredTypes} for its first parameters. The types of the
   * others, and of those declared as {@link Type#UNKNOWN}, are inferred.
   */
  public static BoundStatement bind(
      Statement statement, List<Type> declaredTypes, BindContext context) {
    BoundStatement bound =
        bindStatement(statement, new BindState(context, new ParameterTypes(declaredTypes)));
    List<Type> types = bound.parameterTypes();
    return types.isEmpty() || types.equals(declaredTypes)
        ? bound
        : bindStatement(statement, new BindState(context, new ParameterTypes(types)));
  }

  static BoundStatement bindStatement(Statement statement, BindState state) {
    return switch (statement) {
      case Query query -> bindSelect(query, state);
      case DataChange change -> new DataChangeBinder(change, state).bind();
      case Definition definition -> new DefinitionBinder(state).bind(definition);
      case Command command -> new CommandBinder(state).bind(command);
      case SessionCommand command -> new BoundStatement.Session(command);
    };
  }

  static BoundStatement.Select bindSelect(Query query, BindState state) {
    BoundQuery bound = QueryBinder.bind(query, Scope.createRoot(state)).project(state);
    return new BoundStatement.Select(
        new LogicalStatement.Query(
            bound.plan(), NamedValue.getNames(bound.columns()), state.getNextVariableId()),
        state.getParameters().getTypes(),
        state.isReusable());
  }
}
