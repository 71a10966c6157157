package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;

/** Binds the entries of one FROM clause. */
final class FromBinder {
  /** The rows of one or more entries, and the names of their columns. */
  record Source(PlanNode plan, Namespace namespace) {}

  private final Scope outer;
  private final BindState state;

  FromBinder(Scope outer) {
    this.outer = outer;
    this.state = outer.state();
  }

  /** Returns the cross product of {@code items}, which is one row if there are none. */
  Source bindAll(List<FromItem> items) {
    if (items.isEmpty()) {
      return new Source(PlanBuilders.ONE_ROW, Namespace.EMPTY);
    }
    state.addDepth(items.size());
    Source product = bindItem(items.getFirst(), Namespace.EMPTY);
    for (FromItem item : items.subList(1, items.size())) {
      Source next = bindItem(item, product.namespace);
      product =
          new Source(
              PlanBuilders.createJoin(JoinKind.INNER, product.plan, next.plan, Expression.TRUE),
              product.namespace.combineWith(next.namespace));
      state.addColumns(product.namespace);
    }
    state.addDepth(-items.size());
    return product;
  }

  /** Binds {@code item}, where LATERAL subqueries and functions can use {@code lateralNames}. */
  private Source bindItem(FromItem item, Namespace lateralNames) {
    state.addDepth(1);
    state.addRelations(1);
    Source source =
        switch (item) {
          case FromItem.Named named -> RelationBinder.bind(named, outer);
          case FromItem.Sampled sample -> SampleBinder.bind(sample, outer);
          case FromItem.Files files -> FilesBinder.bind(files, state);
          case FromItem.Joined join -> bindJoin(join, lateralNames);
          case FromItem.FunctionTable function ->
              bindFunction(function, outer.createChild(lateralNames, Clause.FROM));
          case FromItem.Derived derived -> {
            Scope scope = derived.lateral() ? outer.createChild(lateralNames, Clause.FROM) : outer;
            BoundQuery query = QueryBinder.bind(derived.query(), scope).project(state);
            yield new Source(query.plan(), Namespace.of(query.columns(), derived.alias()));
          }
        };
    state.addDepth(-1);
    state.addColumns(source.namespace);
    return source;
  }

  /** The only column is named after the alias, or else the function. */
  private Source bindFunction(FromItem.FunctionTable function, Scope scope) {
    Expr.FunctionCall call = function.call();
    CallBinder.checkDatabase(call, scope);
    if (!function.columnTypes().isEmpty() || JsonRecords.isCall(call)) {
      return JsonRecords.bind(function, scope);
    }
    if (call.name().equals("pg_get_keywords") && call.arguments().isEmpty()) {
      return listKeywords(function);
    }
    if (call.name().equals(HistoryBinder.CHANGES_FUNCTION_NAME)) {
      BoundQuery changes =
          state
              .getRelations()
              .selectVisibleColumns(
                  call.position(),
                  call.name(),
                  null,
                  state
                      .getRelations()
                      .bindWithoutRecording(() -> HistoryBinder.bindChanges(call, state)));
      return new Source(
          changes.plan(), Namespace.of(null, call.name(), changes.columns(), function.alias()));
    }
    String name = function.alias() == null ? call.name() : function.alias().name();
    if (Expansion.isExpansion(call)) {
      return bindExpansion(function, name, scope);
    }
    if (function.hasOrdinality()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED, "WITH ORDINALITY is not supported for %s", call.name());
    }
    Variable value;
    PlanNode plan;
    if (call.name().equals(SeriesCall.FUNCTION_NAME)) {
      SeriesCall series = SeriesCall.bind(call, scope);
      value = state.allocateVariable(name, series.start().type());
      plan = series.createPlan(PlanBuilders.ONE_ROW, value, state);

    } else {
      Projection projection = new Projection(PlanBuilders.ONE_ROW, state);
      value = projection.append(name, scope.bind(call));
      plan = projection.build();
    }
    return new Source(
        plan, Namespace.ofFunction(name, List.of(new NamedValue(name, value)), function.alias()));
  }

  private Source bindExpansion(FromItem.FunctionTable function, String name, Scope scope) {
    Projection arguments = new Projection(PlanBuilders.ONE_ROW, state);
    Expansion expansion =
        Expansion.bind(
            function.call(),
            scope,
            argument ->
                state.getSharedOperands().needsInput(argument)
                    ? arguments.define(argument)
                    : state.getSharedOperands().share(argument, 3));
    PlanNode plan = expansion.createPlan(arguments.build(), function.hasOrdinality(), state);
    List<String> columnNames =
        Lists.concatenate(expansion.listColumnNames(function.call(), name), List.of("ordinality"));
    return new Source(
        plan,
        Namespace.ofFunction(name, NamedValue.zip(columnNames, plan.outputs()), function.alias()));
  }

  private Source listKeywords(FromItem.FunctionTable function) {
    Variable word = state.allocateVariable("word", Type.TEXT);
    List<List<Expression>> rows =
        Lists.mapAll(
            Keywords.listReservedWords(), keyword -> List.of(PlanBuilders.createText(keyword)));
    return new Source(
        new PlanNode.Values(rows, List.of(word)),
        Namespace.of(
            null, function.call().name(), List.of(new NamedValue("word", word)), function.alias()));
  }

  private Source bindJoin(FromItem.Joined join, Namespace lateralNames) {
    Source left = bindItem(join.left(), lateralNames);
    boolean leftIsVisible = join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT;
    Source right =
        bindItem(
            join.right(), leftIsVisible ? lateralNames.combineWith(left.namespace) : lateralNames);
    if (!leftIsVisible) {
      left = makeNullable(left);
    }
    if (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL) {
      right = makeNullable(right);
    }
    Namespace names = left.namespace.combineWith(right.namespace);
    List<Expression> conjuncts = new ArrayList<>();
    if (join.condition() != null) {
      conjuncts.add(
          outer.createChild(names, Clause.JOIN).bindCondition(join.condition(), "JOIN/ON"));
    }
    List<String> usingNames = getUsingNames(join, left.namespace, right.namespace);
    List<NamedValue> columns = new ArrayList<>();
    for (String name : usingNames) {
      Expression leftValue = resolveUsingColumn(name, left.namespace, "left");
      Expression rightValue = resolveUsingColumn(name, right.namespace, "right");
      List<Expression> values =
          Coercions.coerceToCommonType("JOIN/USING", List.of(leftValue, rightValue));
      conjuncts.add(
          FunctionCatalog.resolveComparison(ComparisonOperator.EQUAL, leftValue, rightValue));
      columns.add(
          new NamedValue(name, mergeUsingColumn(join.kind(), values.getFirst(), values.getLast())));
    }
    names.columns().stream()
        .filter(column -> !usingNames.contains(column.name()))
        .forEach(columns::add);
    return new Source(
        PlanBuilders.createJoin(
            join.kind(), left.plan, right.plan, Expressions.combineConjuncts(conjuncts), state),
        join.alias() == null
            ? new Namespace(names.tables(), columns)
            : Namespace.of(columns, join.alias()));
  }

  /** Returns {@code source} as the side of an outer join that may have no row. */
  private Source makeNullable(Source source) {
    if (!state.needsRowPresence()) {
      return new Source(source.plan, source.namespace.toNullable(Expression.TRUE));
    }
    Projection projection = Projection.extend(source.plan, state);
    Variable presence = projection.append("*", Expression.TRUE);
    return new Source(projection.build(), source.namespace.toNullable(presence));
  }

  private static List<String> getUsingNames(FromItem.Joined join, Namespace left, Namespace right) {
    if (join.natural()) {
      List<String> names = NamedValue.getNames(left.columns());
      names.retainAll(NamedValue.getNames(right.columns()));
      return names;
    }
    DefinitionBinder.checkDistinctNames(join.usingColumns());
    return join.usingColumns();
  }

  private static Expression resolveUsingColumn(String name, Namespace namespace, String side) {
    Expression value = NamedValue.find(namespace.columns(), name);
    if (value == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table",
          name,
          side);
    }
    return value;
  }

  /** The result is NULL when both inputs are, so it stays valid above an enclosing outer join. */
  private static Expression mergeUsingColumn(JoinKind kind, Expression left, Expression right) {
    return switch (kind) {
      case FULL -> new Expression.Coalesce(List.of(left, right), left.type());
      case RIGHT -> right;
      case INNER -> left instanceof Expression.Cast && right instanceof Variable ? right : left;
      default -> left;
    };
  }
}
