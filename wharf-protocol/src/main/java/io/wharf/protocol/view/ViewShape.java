package io.wharf.protocol.view;

import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The canonical form of an aggregation over a table and its joins with small tables. Its
 * expressions refer only to columns, whose variables do not depend on the statement.
 *
 * @param conjuncts what a joined row must satisfy, in the order of evaluation
 * @param conventions null if no expression depends on the time zone or date order
 */
public record ViewShape(
    Table table,
    List<Join> joins,
    List<Expression> conjuncts,
    List<Expression> keys,
    List<Call> calls,
    EvaluationContext.@Nullable Conventions conventions) {
  /** A column's variable has its field id in this many low bits, and its table's index above. */
  private static final int FIELD_ID_BITS = 24;

  /** A table, and the fields that the shape may read. */
  public record Table(long id, List<Field> fields) {}

  /**
   * A join that keeps or drops each probe row by itself.
   *
   * @param condition true in an inner join, whose condition is among the shape's conjuncts
   */
  public record Join(
      PlanNode.JoinKind kind, Table table, List<JoinKey> keys, Expression condition) {
    /** Ignores which other fields of the joined table are read. */
    public boolean matchesSameRows(Join other) {
      return kind == other.kind
          && table.id == other.table.id
          && keys.equals(other.keys)
          && condition.equals(other.condition);
    }
  }

  public record JoinKey(Expression left, Expression right, boolean nullsEqual) {}

  /** {@code filter} is null if the call aggregates all rows. */
  public record Call(
      AggregateFunction function,
      List<Expression> arguments,
      List<Type> argumentTypes,
      boolean distinct,
      @Nullable Expression filter) {
    public boolean countsRows() {
      return function == AggregateFunction.COUNT && arguments.isEmpty() && filter == null;
    }
  }

  /** {@code tableIndex} is 0 for the aggregated table, and counts the joins from 1. */
  public static Variable createColumn(int tableIndex, Field field) {
    return new Variable(tableIndex << FIELD_ID_BITS | field.id(), "column", field.type());
  }

  public static int getTableIndex(Variable column) {
    return column.id() >> FIELD_ID_BITS;
  }

  /** Returns whether {@code expression} reads the table {@code tableIndex}, and no other. */
  public static boolean readsOnly(Expression expression, int tableIndex) {
    Set<Variable> columns = Expressions.collectVariables(expression);
    return !columns.isEmpty()
        && columns.stream().allMatch(column -> getTableIndex(column) == tableIndex);
  }

  public List<Table> listTables() {
    return Lists.concatenate(List.of(table), Lists.mapAll(joins, Join::table));
  }

  public List<Expression> listExpressions() {
    List<Expression> expressions = new ArrayList<>(conjuncts);
    expressions.addAll(keys);
    for (Join join : joins) {
      expressions.add(join.condition);
      join.keys.forEach(key -> expressions.addAll(List.of(key.left, key.right)));
    }
    for (Call call : calls) {
      expressions.addAll(call.arguments);
      if (call.filter != null) {
        expressions.add(call.filter);
      }
    }
    return expressions;
  }
}
