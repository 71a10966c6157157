package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Binds what a statement stores in the columns of one table. A row has one value for each field.
 */
final class TargetColumns {
  /** A default of this length costs about as much as the word DEFAULT, which is charged as text. */
  private static final int MAX_UNCHARGED_DEFAULT_LENGTH = 32;

  private static final int BYTES_PER_LITERAL_CHARACTER = 6;
  private static final int BYTES_PER_EXPRESSION_CHARACTER = 40;

  private final TableDefinition table;
  private final BindState state;
  private final Map<Field, Expr> defaultsByField = new HashMap<>();

  TargetColumns(TableDefinition table, BindState state) {
    this.table = table;
    this.state = state;
  }

  /** Converts {@code value} for storing it in {@code field}. */
  static Expression convertValue(Expression value, Field field, BindState state) {
    state.getParameters().requireConsistentType(value, field.type());
    if (!Coercions.canCoerce(value.type(), field.type(), CastContext.ASSIGNMENT)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s",
          field.name(),
          field.type().kind().getSqlName(),
          value.type().kind().getSqlName());
    }
    // A plain numeric refuses to round supplied digits, but a quotient has no last digit.
    boolean isConvertedFloat =
        value instanceof Expression.Cast cast
            && cast.operand().type().getPhysicalType() == PhysicalType.DOUBLE;
    Expression rounded =
        field.type().isUnconstrained() && value.type().isInexact() && !isConvertedFloat
            ? state.coerce(
                value, field.type().withVariant(Type.Variant.INEXACT), CastContext.ASSIGNMENT)
            : value;
    return state
        .getInt96Columns()
        .markStored(
            LiteralConversions.fold(state.coerce(rounded, field.type(), CastContext.ASSIGNMENT)));
  }

  /** Returns the fields of a column list, which stands for all fields if it is empty. */
  List<Field> resolveFields(List<String> columnNames) {
    List<Field> fields = Lists.mapAll(columnNames, table::resolveField);
    DefinitionBinder.checkDistinctNames(columnNames);
    return fields.isEmpty() ? table.fields() : fields;
  }

  /** Returns the fields that the {@code valueCount} values of an inserted row go to. */
  List<Field> resolveInsertFields(List<String> columnNames, int valueCount) {
    List<Field> fields = resolveFields(columnNames);
    if (valueCount > fields.size()) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < columnNames.size()) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    state.getAccess().requireColumns(table, Privilege.INSERT, fields.subList(0, valueCount));
    return fields.subList(0, valueCount);
  }

  /**
   * Binds {@code values}, which may be DEFAULT, for the corresponding {@code fields}. All are bound
   * before any is converted, so that no column decides the type of another one's parameter.
   */
  List<Expression> bindValues(List<Expr> values, List<Field> fields, Scope scope) {
    List<Expression> bound = bindUnconvertedValues(values, fields, scope);
    for (int index = 0; index < bound.size(); index++) {
      try {
        if (!(values.get(index) instanceof Expr.Default)) {
          bound.set(index, convertValue(bound.get(index), fields.get(index), state));
        }
      } catch (WharfException e) {
        throw e.withPosition(values.get(index).position());
      }
    }
    return bound;
  }

  private List<Expression> bindUnconvertedValues(
      List<Expr> values, List<Field> fields, Scope scope) {
    List<Expression> bound = new ArrayList<>(values.size());
    for (Expr value : values) {
      bound.add(
          value instanceof Expr.Default
              ? bindDefault(fields.get(bound.size()))
              : scope.bind(value));
    }
    return bound;
  }

  /** Returns the row with {@code values} in {@code fields}, and defaults in the other fields. */
  List<Expression> completeRow(List<Field> fields, List<? extends Expression> values) {
    return Lists.mapAll(
        table.fields(),
        field -> {
          int index = fields.indexOf(field);
          return index < 0 ? bindDefault(field) : convertValue(values.get(index), field, state);
        });
  }

  /** Returns {@code oldRow} changed by a SET list. */
  List<Expression> bindAssignments(
      List<DataChange.SetClause> clauses, List<Expression> oldRow, Scope scope) {
    List<Expression> row = new ArrayList<>(oldRow);
    Map<Field, Integer> positionsByField = new LinkedHashMap<>();
    for (DataChange.SetClause clause : clauses) {
      List<Field> fields = Lists.mapAll(clause.columnNames(), table::resolveField);
      state.getAccess().requireColumns(table, Privilege.UPDATE, fields);
      List<Expression> values = bindAssignedValues(clause, fields, scope);
      for (int index = 0; index < fields.size(); index++) {
        Field field = fields.get(index);
        if (positionsByField.put(field, clause.value().position()) != null) {
          throw WharfException.format(
              SqlState.SYNTAX_ERROR, "multiple assignments to same column \"%s\"", field.name());
        }
        row.set(table.fields().indexOf(field), values.get(index));
      }
    }
    // As in bindValues, no conversion precedes the binding of another value.
    positionsByField.forEach(
        (field, position) -> {
          int index = table.fields().indexOf(field);
          try {
            row.set(index, convertValue(row.get(index), field, state));
          } catch (WharfException e) {
            throw e.withPosition(position);
          }
        });
    return row;
  }

  private List<Expression> bindAssignedValues(
      DataChange.SetClause clause, List<Field> fields, Scope scope) {
    if (!clause.parenthesized()) {
      return bindUnconvertedValues(List.of(clause.value()), fields, scope);
    }
    if (clause.value() instanceof Expr.Row row) {
      if (row.elements().stream().anyMatch(Expr.Star.class::isInstance)) {
        throw new WharfException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "* is not supported in the ROW() of a multiple-column UPDATE item");
      }
      checkValueCount(row.elements().size(), fields);
      return bindUnconvertedValues(row.elements(), fields, scope);
    }
    if (clause.value() instanceof Expr.ScalarSubquery subquery) {
      PlanNode plan = ExpressionBinder.bindSubquery(subquery.query(), scope);
      checkValueCount(plan.outputs().size(), fields);
      return state.getSharedOperands().shareRow(plan);
    }
    throw new WharfException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression");
  }

  private static void checkValueCount(int valueCount, List<Field> fields) {
    if (valueCount != fields.size()) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
  }

  private Expression bindDefault(Field field) {
    String text = field.defaultExpression();
    if (text == null) {
      return PlanBuilders.createNull(field.type());
    }
    Expr expression =
        defaultsByField.computeIfAbsent(
            field,
            _ ->
                Parser.parseExpressions(
                        StoredDefinitions.migrateDefault(text, field, state.getContext()))
                    .getFirst());
    Expression value = convertValue(ExpressionBinder.bindConstant(expression, state), field, state);
    long bytesPerCharacter =
        value instanceof Expression.Constant
            ? BYTES_PER_LITERAL_CHARACTER
            : BYTES_PER_EXPRESSION_CHARACTER;
    state
        .getContext()
        .reservePlanMemory(
            bytesPerCharacter * Math.max(0, text.length() - MAX_UNCHARGED_DEFAULT_LENGTH));
    return value;
  }
}
