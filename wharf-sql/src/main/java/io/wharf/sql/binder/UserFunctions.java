package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.SelectItem;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.FunctionParser;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds CREATE FUNCTION, DROP FUNCTION and the calls of such functions, which are inlined. A
 * function is stored as a view, and so has a view's owner, schema, transactions and backups.
 *
 * <p>Invariant: a body has no subquery, so it reads no table with anybody's privileges.
 */
final class UserFunctions {
  private UserFunctions() {}

  static BoundStatement bindCreate(Definition.CreateFunction create, BindState state) {
    String schemaName = state.getRelations().resolveCreationSchema(create.name(), false);
    // The temporary schema is searched first, so its functions would hide all others.
    if (TableDefinition.isTemporarySchema(schemaName)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "a temporary function is not supported");
    }
    List<SelectItem> parameters = listParameters(parseSelect(create.queryText()));
    DefinitionBinder.checkDistinctNames(Lists.mapAll(parameters, ColumnNames::deriveName));
    ViewDefinition written =
        new ViewDefinition(
            schemaName,
            ViewDefinition.formatFunctionName(create.name().name(), parameters.size()),
            ViewDefinition.FUNCTION_COLUMN_NAMES,
            create.queryText(),
            null,
            ViewDefinition.CURRENT_DIALECT_VERSION,
            null);
    Catalog.Relation existing =
        state.getContext().getCatalog().findRelation(schemaName, written.name());
    if (existing != null
        && !(create.orReplace()
            && existing instanceof Catalog.View(ViewDefinition view)
            && view.isFunction())) {
      throw WharfException.format(
          SqlState.DUPLICATE_FUNCTION,
          "function \"%s\" already exists with %d parameters, and functions of one name must differ in that number",
          create.name(),
          parameters.size());
    }
    List<Expression> arguments =
        Lists.mapAll(
            parameters,
            parameter ->
                state.allocateVariable(
                    "argument", TypeResolver.resolveParameterType(getType(parameter))));
    state.allowUnsetSettings();
    Expression _ =
        inlineBody(written, arguments, create.name().position(), Scope.createRoot(state));
    ViewDefinition function =
        create.hasQuotedBody()
            ? StoredDefinitions.resolveQuotedFunction(written, state.getContext())
            : StoredDefinitions.resolveView(written, state.getContext());
    if (existing instanceof Catalog.View(ViewDefinition replaced)) {
      state.getAccess().requireOwner(replaced);
      if (!describeSignature(replaced).equals(describeSignature(function))) {
        throw WharfException.format(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "cannot change the parameter types or the result type of function \"%s\": use DROP FUNCTION first",
            create.name());
      }
    }
    return new BoundStatement.CreateView(function, existing != null);
  }

  static BoundStatement bindDrop(Definition.DropFunction drop, BindState state) {
    List<ViewDefinition> functions =
        drop.parameterTypes() != null
            ? findBySignature(drop.name(), drop.parameterTypes(), state)
            : IntStream.rangeClosed(0, FunctionParser.MAX_PARAMETER_COUNT)
                .boxed()
                .flatMap(count -> Stream.ofNullable(findFunction(drop.name(), count, state)))
                .toList();
    if (functions.size() > 1) {
      throw WharfException.format(
          SqlState.AMBIGUOUS_FUNCTION,
          "function name \"%s\" is not unique: list its parameter types",
          drop.name());
    }
    if (functions.isEmpty() && !drop.ifExists()) {
      throw WharfException.format(
          SqlState.UNDEFINED_FUNCTION,
          "function \"%s\" does not exist%s",
          drop.name(),
          drop.parameterTypes() == null ? "" : " with these parameter types");
    }
    return functions.isEmpty()
        ? new BoundStatement.NoOperation("DROP FUNCTION")
        : new BoundStatement.DropViews(functions);
  }

  /** Returns the first function of the search path that has {@code parameterTypes}, or none. */
  private static List<ViewDefinition> findBySignature(
      QualifiedName name, List<TypeName> parameterTypes, BindState state) {
    return state.getRelations().getCandidateSchemas(name).stream()
        .flatMap(
            schemaName ->
                Stream.ofNullable(
                    findFunction(
                        new QualifiedName(null, schemaName, name.name(), name.position()),
                        parameterTypes.size(),
                        state)))
        .filter(
            function ->
                describeSignature(function)
                    .subList(0, parameterTypes.size())
                    .equals(Lists.mapAll(parameterTypes, TypeResolver::resolveParameterType)))
        .limit(1)
        .toList();
  }

  /** Returns null if no function accepts the {@code arguments} of {@code call}. */
  static @Nullable Expression tryInline(
      Expr.FunctionCall call, List<Expression> arguments, Scope scope) {
    BindState state = scope.state();
    int separator = call.name().indexOf('.');
    ViewDefinition function =
        findFunction(
            new QualifiedName(
                null,
                separator < 0 ? null : call.name().substring(0, separator),
                call.name().substring(separator + 1),
                call.position()),
            arguments.size(),
            state);
    if (function == null) {
      return null;
    }
    state.getAccess().requireSchemaUsage(function.schemaName());
    state.addViewText(function.queryText());
    state.markFunctionInlined();
    List<Expression> values = new ArrayList<>();
    for (SelectItem parameter : listParameters(parseSelect(function.queryText()))) {
      Expression argument = arguments.get(values.size());
      if (!Coercions.canCoerce(
          argument.type(), TypeResolver.resolveType(getType(parameter)), CastContext.IMPLICIT)) {
        return null;
      }
      Type type = TypeResolver.resolveParameterType(getType(parameter));
      Expression value =
          type.equals(BlankPadding.MIXED_ARRAY)
              ? Coercions.coerce(argument, type, CastContext.EXPLICIT)
              : TypeResolver.castTo(argument, getType(parameter));
      state.getParameters().inferFrom(value);
      values.add(state.getSharedOperands().share(value, 1));
    }
    return retainUnusedArguments(inlineBody(function, values, call.position(), scope), values);
  }

  /**
   * Adds the {@code arguments} that {@code body} ignores in a branch that the optimizer removes, so
   * that GROUP BY checks and matches them, and an aggregate finds its query by them.
   */
  private static Expression retainUnusedArguments(Expression body, List<Expression> arguments) {
    List<Expression> conjuncts = new ArrayList<>(List.of(Expression.FALSE));
    for (Expression argument : arguments) {
      if (Expressions.containsMatch(
              argument, part -> part instanceof Variable || part instanceof Expression.Subquery)
          && !Expressions.containsMatch(body, argument::equals)) {
        conjuncts.add(new Expression.IsNull(argument));
      }
    }
    return conjuncts.size() == 1
        ? body
        : PlanBuilders.createCase(
            List.of(
                new Expression.When(
                    new Expression.And(conjuncts), PlanBuilders.createNull(body.type()))),
            body);
  }

  private static @Nullable ViewDefinition findFunction(
      QualifiedName name, int parameterCount, BindState state) {
    RelationResolver.Match match =
        state
            .getRelations()
            .findRelation(
                new QualifiedName(
                    name.databaseName(),
                    name.schemaName(),
                    ViewDefinition.formatFunctionName(name.name(), parameterCount),
                    name.position()),
                state.getContext().getCatalog());
    return match != null
            && match.relation() instanceof Catalog.View(ViewDefinition view)
            && view.isFunction()
        ? view
        : null;
  }

  /** An error in the body is reported at {@code position}. */
  private static Expression inlineBody(
      ViewDefinition function, List<Expression> arguments, int position, Scope caller) {
    BindState state = caller.state();
    Query.Select select = parseSelect(function.queryText());
    FromItem.Derived row = (FromItem.Derived) select.from().getFirst();
    // As in PostgreSQL, the caller's grouping keys match the expressions of the body.
    Scope scope =
        new Scope(
            state,
            /* parent= */ null,
            Namespace.of(
                NamedValue.zip(
                    Lists.mapAll(listParameters(select), ColumnNames::deriveName), arguments),
                row.alias()),
            Clause.FUNCTION,
            caller.calls(),
            /* commonTables= */ Map.of(),
            /* mergeAction= */ null);
    try {
      RelationResolver relations = state.getRelations();
      Expression body =
          relations.bindWithoutRecording(
              () ->
                  relations.bindViewQuery(
                      function.schemaName(),
                      new ViewSources(function),
                      () -> scope.bind(select.items().getFirst().expression())));
      state.getSharedOperands().countRepeatedTree(body, 1);
      return body;
    } catch (WharfException e) {
      String prefix =
          e.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX
              ? ""
              : "in function \"%s\": ".formatted(function.name());
      throw new WharfException(e.getSqlState(), prefix + e.getMessage(), e).withPosition(position);
    }
  }

  /** Returns the types of the parameters, and then that of the result. */
  private static List<Type> describeSignature(ViewDefinition function) {
    Query.Select select = parseSelect(function.queryText());
    Expr result = select.items().getFirst().expression();
    Expr.Cast cast =
        (Expr.Cast)
            (result instanceof Expr.Case strict ? strict.branches().getFirst().result() : result);
    return Stream.concat(
            listParameters(select).stream().map(UserFunctions::getType), Stream.of(cast.type()))
        .map(TypeResolver::resolveParameterType)
        .toList();
  }

  private static Query.Select parseSelect(String queryText) {
    return (Query.Select) Parser.parseQuery(queryText).body();
  }

  private static List<SelectItem> listParameters(Query.Select select) {
    return ((Query.Select) ((FromItem.Derived) select.from().getFirst()).query().body()).items();
  }

  private static TypeName getType(SelectItem parameter) {
    return ((Expr.Cast) parameter.expression()).type();
  }
}
