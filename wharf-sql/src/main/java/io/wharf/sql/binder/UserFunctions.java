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
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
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
                state.allocateVariable("argument", TypeResolver.resolveType(getType(parameter))));
    Expression _ = inlineBody(written, arguments, create.name().position(), state);
    ViewDefinition function = StoredDefinitions.resolveView(written, state.getContext());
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
        IntStream.rangeClosed(0, FunctionParser.MAX_PARAMETER_COUNT)
            .filter(count -> drop.parameterCount() == null || drop.parameterCount() == count)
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
          SqlState.UNDEFINED_FUNCTION, "function \"%s\" does not exist", drop.name());
    }
    return functions.isEmpty()
        ? new BoundStatement.NoOperation("DROP FUNCTION")
        : new BoundStatement.DropViews(functions);
  }

  /** Returns null if no function accepts the {@code arguments} of {@code call}. */
  static @Nullable Expression tryInline(
      Expr.FunctionCall call, List<Expression> arguments, BindState state) {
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
      Expression value = TypeResolver.castTo(argument, getType(parameter));
      state.getParameters().inferFrom(value);
      values.add(state.getSharedOperands().share(value, 1));
    }
    return inlineBody(function, values, call.position(), state);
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
      ViewDefinition function, List<Expression> arguments, int position, BindState state) {
    Query.Select select = parseSelect(function.queryText());
    FromItem.Derived row = (FromItem.Derived) select.from().getFirst();
    Scope scope =
        Scope.createRoot(state)
            .createChild(
                Namespace.of(
                    NamedValue.zip(
                        Lists.mapAll(listParameters(select), ColumnNames::deriveName), arguments),
                    row.alias()),
                Clause.FUNCTION);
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

  private static List<TypeKind> describeSignature(ViewDefinition function) {
    Query.Select select = parseSelect(function.queryText());
    Expr result = select.items().getFirst().expression();
    Expr.Cast cast =
        (Expr.Cast)
            (result instanceof Expr.Case strict ? strict.branches().getFirst().result() : result);
    return Stream.concat(
            listParameters(select).stream().map(UserFunctions::getType), Stream.of(cast.type()))
        .map(type -> TypeResolver.resolveType(type).kind())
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
