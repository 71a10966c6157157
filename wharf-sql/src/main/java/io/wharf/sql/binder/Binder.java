package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
    boolean isPlannable =
        statement instanceof Query
            || statement instanceof DataChange
            || statement instanceof Command.ModifyingWith;
    return bind(
        statement,
        declaredTypes,
        context,
        /* explained= */ false,
        isPlannable ? context.findPreparedConventions() : null);
  }

  /**
   * As in PostgreSQL, the literals of a prepared statement keep the values that they had in {@code
   * preparedConventions}, which is null for other statements.
   */
  static BoundStatement bind(
      Statement statement,
      List<Type> declaredTypes,
      BindContext context,
      boolean explained,
      @Nullable Conventions preparedConventions) {
    Map<Expr.Literal, String> literalTexts =
        preparedConventions == null || preparedConventions.equals(context.getConventions())
            ? Map.of()
            : evaluateLiterals(statement, declaredTypes, context, preparedConventions);
    Function<List<Type>, BindState> stateFactory =
        parameterTypes -> {
          BindState state = new BindState(context, new ParameterTypes(parameterTypes));
          state.setExplained(explained);
          state.setLiteralTexts(literalTexts);
          return state;
        };
    BindState firstPass = stateFactory.apply(declaredTypes);
    BoundStatement bound = bindStatement(statement, firstPass);
    List<Type> types = bound.parameterTypes();
    Set<String> shiftedNames = firstPass.getInt96Columns().findShiftedNames(bound, context);
    if ((types.isEmpty() || types.equals(declaredTypes))
        && !firstPass.needsRowPresence()
        && shiftedNames.isEmpty()) {
      return bound;
    }
    for (Predicate<String> omitsZone :
        List.<Predicate<String>>of(shiftedNames::contains, _ -> true)) {
      BindState laterPass = stateFactory.apply(types);
      if (firstPass.needsRowPresence()) {
        laterPass.requireRowPresence();
      }
      Int96Columns columns = laterPass.getInt96Columns();
      columns.omitZone(omitsZone, firstPass.getInt96Columns());
      BoundStatement rebound = columns.restoreInstants(bindStatement(statement, laterPass));
      if (columns.findShiftedNames(rebound, context).isEmpty()) {
        return rebound;
      }
    }
    throw Int96Columns.createAmbiguityError();
  }

  private static Map<Expr.Literal, String> evaluateLiterals(
      Statement statement, List<Type> declaredTypes, BindContext context, Conventions conventions) {
    BindState state = new BindState(context, new ParameterTypes(declaredTypes));
    StoredText text =
        state.startStoredText(new TextCodec(conventions.timeZone(), conventions.dateOrder()));
    BoundStatement _ = bindStatement(statement, state);
    return text.getEvaluatedTexts();
  }

  public static List<ResultColumn> describeView(ViewDefinition view, BindContext context) {
    try (ViewDescriptionPermit permit = new ViewDescriptionPermit()) {
      BindState state = BindState.createForDefinition(context);
      state.setViewMemoryCheck(permit::requireTextLength);
      return Lists.mapAll(
          RelationBinder.bindView(view, 0, state).columns(),
          column -> new ResultColumn(column.name(), column.value().type()));
    }
  }

  /**
   * Returns no columns if {@code view} no longer binds. A cancellation or a lack of memory is
   * thrown.
   */
  public static List<ResultColumn> describeViewIfValid(ViewDefinition view, BindContext context) {
    try {
      return describeView(view, context);
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.QUERY_CANCELED || e.getSqlState() == SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      return List.of();
    }
  }

  /** Returns the schemas in which an unqualified relation name is looked up, in order. */
  public static List<String> listSearchedSchemas(BindContext context) {
    return new RelationResolver(context).listSearchedSchemas();
  }

  static BoundStatement bindStatement(Statement statement, BindState state) {
    return switch (statement) {
      case Query query -> bindQuery(query, state);
      case DataChange change -> new DataChangeBinder(change, state).bind();
      case Definition definition -> new DefinitionBinder(state).bind(definition);
      case Command command -> new CommandBinder(state).bind(command);
      case AccessCommand command -> AccessCommandBinder.bind(command, state);
      case SessionCommand command -> new BoundStatement.Session(command);
    };
  }

  /**
   * {@code set_config} changes the session, so it is a statement: the last item of a SELECT. A
   * later item would have to see the new value.
   */
  private static BoundStatement bindQuery(Query query, BindState state) {
    if (!(query.body() instanceof Query.Select select
        && !select.items().isEmpty()
        && select.items().getLast().expression() instanceof Expr.FunctionCall call
        && call.name().equals("set_config")
        && call.arguments().size() == 3)) {
      BoundStatement signal = SignalBinder.findStatement(query, state);
      return signal != null ? signal : bindSelect(query, state);
    }
    List<SelectItem> arguments = new ArrayList<>();
    for (String typeName : List.of("text", "text", "bool")) {
      arguments.add(
          new SelectItem(
              new Expr.Cast(
                  call.arguments().get(arguments.size()),
                  new TypeName(typeName, List.of(), false, call.position(), List.of()),
                  call.position()),
              null));
    }
    return new BoundStatement.SetConfig(
        bindWithItems(
            query,
            select,
            Lists.concatenate(select.items().subList(0, select.items().size() - 1), arguments),
            state),
        ColumnNames.deriveName(select.items().getLast()));
  }

  /** Binds {@code query}, whose body is {@code select}, with another select list. */
  static BoundStatement.Select bindWithItems(
      Query query, Query.Select select, List<SelectItem> items, BindState state) {
    Query.Select body =
        new Query.Select(
            select.distinct(),
            select.distinctOn(),
            items,
            select.from(),
            select.where(),
            select.groupBy(),
            select.having(),
            select.windows(),
            select.qualify());
    return bindSelect(
        new Query(
            query.with(), body, query.orderBy(), query.limit(), query.withTies(), query.offset()),
        state);
  }

  static BoundStatement.Select bindSelect(Query query, BindState state) {
    return bindSelect(query, Scope.createRoot(state));
  }

  static BoundStatement.Select bindSelect(Query query, Scope outer) {
    BindState state = outer.state();
    BoundQuery rows = QueryBinder.bind(query, outer);
    List<NamedValue> columns =
        Lists.mapAll(
            rows.columns(),
            column ->
                new NamedValue(
                    column.name(), CatalogCalls.convertResultColumn(column.value(), state)));
    BoundQuery bound = new BoundQuery(rows.plan(), columns).project(state);
    return new BoundStatement.Select(
        new LogicalStatement.Query(
            bound.plan(), NamedValue.getNames(bound.columns()), state.getNextVariableId()),
        state.getParameters().getTypes(),
        state.isReusable());
  }
}
