package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;

/**
 * Binds ERASE. Its keys are evaluated once, and then both deleted and stored as tombstones, so the
 * two always agree.
 */
final class EraseBinder {
  private EraseBinder() {}

  static Field requireEraseKey(TableDefinition table) {
    Field field = TableKeys.findEraseKey(table);
    if (field == null) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "ERASE cannot use table \"%s\", because it has no erase_key",
          table.name());
    }
    return field;
  }

  static BoundStatement bind(Command.EraseLike erase, BindState state) {
    TableDefinition table = state.getRelations().resolveTable(erase.table());
    TableDefinition source = state.getRelations().resolveTable(erase.source());
    requireEraseKey(table);
    if (table.id() == source.id()) {
      requireNoMember(table);
    }
    return EraseSteps.bindRepetition(table, source, state.getContext().getCatalog());
  }

  static BoundStatement bind(Command.Erase erase, BindState state) {
    TableDefinition table = state.getRelations().resolveTable(erase.table());
    Field field = requireEraseKey(table);
    requireNoMember(table);
    PlanNode keys = bindDistinctKeys(erase.condition(), field, state);
    return new BoundStatement.Erase(
        table,
        new LogicalStatement.Query(keys, List.of(field.name()), state.getNextVariableId()),
        state.getParameters().getTypes());
  }

  private static void requireNoMember(TableDefinition table) {
    if (EraseDomains.isMember(table)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" is a member of erase domain \"%s\": use ERASE FROM DOMAIN",
          table.name(),
          EraseDomains.getDomainName(table));
    }
  }

  /** Returns the values of {@code field} that {@code condition} names, without NULL. */
  static PlanNode bindDistinctKeys(Expr condition, Field field, BindState state) {
    BoundQuery source =
        bindKeys(
            condition, field, Scope.createRoot(state).createChild(Namespace.EMPTY, Clause.VALUES));
    Projection projection = new Projection(source.plan(), state);
    Variable key =
        projection.append(
            field.name(), convertKey(source.columns().getFirst().value(), field, state));
    // Below a join, the filter would evaluate the key of rows that the subquery omits.
    PlanNode presentKeys =
        new PlanNode.Filter(
            new PlanNode.Barrier(projection.build()),
            new Expression.Not(new Expression.IsNull(key)));
    return PlanBuilders.removeDuplicates(presentKeys);
  }

  private static BoundQuery bindKeys(Expr condition, Field field, Scope scope) {
    return switch (condition) {
      case Expr.Binary(String symbol, Expr left, Expr right, _)
          when symbol.equals("=") && isKey(left, field) ->
          listKeys(List.of(scope.bind(right)), field, scope.state());
      case Expr.InList(Expr operand, List<Expr> elements, _) when isKey(operand, field) ->
          listKeys(scope.bindAll(elements), field, scope.state());
      case Expr.QuantifiedArray any
          when any.symbol().equals("=") && !any.all() && isKey(any.operand(), field) ->
          bindArray(any.array(), field, scope);
      case Expr.QuantifiedSubquery any
          when any.symbol().equals("=") && !any.all() && isKey(any.operand(), field) -> {
        BoundQuery query = QueryBinder.bind(any.query(), scope);
        if (query.columns().size() != 1) {
          throw new WharfException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        // A subquery's literal or parameter is a text, whose trailing spaces are significant.
        yield field.type().isBlankPadded() ? query.project(scope.state()) : query;
      }
      default ->
          throw WharfException.format(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "the condition of ERASE must be \"%s = value\", \"%s IN (values)\" or \"%s IN (subquery)\"",
                  field.name(),
                  field.name(),
                  field.name())
              .withPosition(condition.position());
    };
  }

  private static BoundQuery bindArray(Expr array, Field field, Scope scope) {
    List<Expression> elements = ArrayOperands.bindElements(array, scope);
    if (elements != null) {
      return listKeys(elements, field, scope.state());
    }
    if (array instanceof Expr.ParameterReference) {
      // As in a comparison, a parameter without a type is an array of the key's type.
      Expression keyArray =
          ArrayCalls.resolveQuantifiedArray(
              PlanBuilders.createNull(getKeyType(field)), scope.bind(array));
      scope.state().getParameters().inferFrom(keyArray);
      PlanNode keys =
          Expansion.unnest(keyArray).createPlan(PlanBuilders.ONE_ROW, false, scope.state());
      return new BoundQuery(keys, NamedValue.zip(List.of(field.name()), keys.outputs()));
    }
    FromBinder.Source source =
        new FromBinder(scope)
            .bindAll(
                List.of(
                    new FromItem.FunctionTable(
                        Expr.FunctionCall.ofScalar("unnest", List.of(array), array.position()),
                        false,
                        null,
                        List.of())));
    return new BoundQuery(source.plan(), source.namespace().columns());
  }

  private static boolean isKey(Expr operand, Field field) {
    return operand instanceof Expr.ColumnReference column
        && column.qualifiers().isEmpty()
        && column.name().equals(field.name());
  }

  private static BoundQuery listKeys(List<Expression> keys, Field field, BindState state) {
    List<List<Expression>> rows =
        Lists.mapAll(keys, value -> List.of(convertKey(value, field, state)));
    Variable key = state.allocateVariable(field.name(), getKeyType(field));
    return new BoundQuery(
        QueryBinder.createValues(rows, List.of(key), state),
        List.of(new NamedValue(field.name(), key)));
  }

  /**
   * A conversion that rounds, or that turns 007 into '7', would erase another key than the named
   * one.
   */
  private static Expression convertKey(Expression key, Field field, BindState state) {
    Type type = key.type();
    boolean isOtherCategory =
        field.type().isInteger() ? !type.isInteger() : field.type().isString() && !type.isString();
    if (isOtherCategory && type.kind() != TypeKind.UNKNOWN) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "erase key \"%s\" is of type %s but expression is of type %s",
          field.name(),
          field.type(),
          type);
    }
    // Such a value equals the key with any number of trailing spaces, which no tombstone can cover.
    if (field.type().kind() == TypeKind.VARCHAR
        && !field.type().isBlankPadded()
        && BlankPadding.toStoredType(type).isBlankPadded()) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "erase key \"%s\" is of type %s, whose trailing spaces a value of type %s ignores: cast the value to text to erase exactly that key",
          field.name(),
          field.type(),
          type);
    }
    return TargetColumns.convertValue(
        field.type().isBlankPadded() && type.equals(Type.TEXT)
            ? refusePaddedText(key, field, state)
            : key,
        new Field(
            field.id(),
            field.name(),
            getKeyType(field),
            true,
            null,
            Value.NULL,
            List.of(),
            List.of()),
        state);
  }

  /**
   * A text with trailing spaces equals a {@code char(n)} value in an IN list of several, but not
   * alone. Either guess could keep a customer or erase another, so it fails.
   */
  private static Expression refusePaddedText(Expression text, Field field, BindState state) {
    Expression shared = state.getSharedOperands().share(text, 3);
    Expression isPadded =
        FunctionCatalog.resolveOperator(
            "<>", List.of(FunctionCatalog.resolveFunction("rtrim", List.of(shared)), shared));
    Expression failure =
        new Expression.Fail(
            SqlState.INVALID_PARAMETER_VALUE,
            "erase key \"%s\" is of type %s, and a value of type text has trailing spaces: apply rtrim to it"
                .formatted(field.name(), field.type()),
            Type.TEXT);
    return PlanBuilders.createCase(List.of(new Expression.When(isPadded, failure)), shared);
  }

  /**
   * A string key has no length limit, because a conversion to varchar(n) truncates spaces. An
   * integer key may exceed its column's range, so that one list of keys serves all tables.
   */
  static Type getKeyType(Field field) {
    if (field.type().isBlankPadded()) {
      return Type.character(0);
    }
    return field.type().isString()
        ? Type.TEXT
        : field.type().isInteger() ? Type.BIGINT : field.type();
  }
}
