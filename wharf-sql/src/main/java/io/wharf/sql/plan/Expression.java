package io.wharf.sql.plan;

import io.wharf.error.SqlState;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound scalar expression. Every conversion is an explicit {@link Cast}. */
public sealed interface Expression
    permits Variable,
        Expression.Constant,
        Expression.Parameter,
        Expression.Call,
        Expression.Cast,
        Expression.Condition,
        Expression.Case,
        Expression.Coalesce,
        Expression.Fail,
        Expression.Subquery {
  Constant TRUE = new Constant(Type.BOOLEAN, Value.TRUE);
  Constant FALSE = new Constant(Type.BOOLEAN, Value.FALSE);

  Type type();

  /** An expression that is always boolean. */
  sealed interface Condition extends Expression {
    @Override
    default Type type() {
      return Type.BOOLEAN;
    }
  }

  /** A literal, or a folded expression. */
  record Constant(Type type, Value value) implements Expression {}

  /** {@code $(index + 1)}. Replaced by a constant before optimization. */
  record Parameter(int index, Type type) implements Expression {}

  /** A function or an operator, with arguments as {@code FunctionCatalog} coerced them. */
  record Call(ScalarFunction function, List<Expression> arguments, Type type)
      implements Expression {}

  /**
   * A conversion. If {@code explicit}, a string that is too long is truncated instead of refused.
   */
  record Cast(Expression operand, Type type, boolean explicit) implements Expression {}

  /**
   * Compares operands of one representation: the same physical type and, for decimals, the same
   * scale.
   */
  record Comparison(ComparisonOperator operator, Expression left, Expression right)
      implements Condition {}

  /**
   * Three-valued conjunction. An operand is evaluated only for rows that earlier ones left
   * undecided.
   */
  record And(List<Expression> operands) implements Condition {}

  /**
   * Three-valued disjunction. An operand is evaluated only for rows that earlier ones left
   * undecided.
   */
  record Or(List<Expression> operands) implements Condition {}

  /** Three-valued negation. */
  record Not(Expression operand) implements Condition {}

  /** Never NULL. */
  record IsNull(Expression operand) implements Condition {}

  /** Three-valued {@code IN}, with elements in the representation of {@code operand}. */
  record InList(Expression operand, List<Expression> elements) implements Condition {}

  /** One branch of a {@link Case}. */
  record When(Expression condition, Expression result) {}

  /** A searched CASE. A branch is evaluated only for the rows that select it. */
  record Case(List<When> branches, Expression otherwise, Type type) implements Expression {}

  /** The first non-null operand. An operand is evaluated only for rows that are still NULL. */
  record Coalesce(List<Expression> operands, Type type) implements Expression {}

  /** Raises an error if it is evaluated for any row. */
  record Fail(SqlState sqlState, String message, Type type) implements Expression {}

  /**
   * A subquery, whose plan may refer to variables of enclosing queries. It occurs only in Filter
   * and Project nodes and join conditions, and the optimizer replaces it with a join.
   *
   * @param test for {@link SubqueryKind#ANY}, a predicate on the outer row and the plan's outputs;
   *     else null
   */
  record Subquery(SubqueryKind kind, PlanNode plan, @Nullable Expression test, Type type)
      implements Expression {}

  /** How a subquery's rows become a value. */
  enum SubqueryKind {
    /** The only column of the only row; NULL for no row; 21000 for several. */
    SCALAR,
    EXISTS,
    /** The three-valued disjunction of the test over all rows. */
    ANY
  }
}
