package io.wharf.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unbound scalar expression. Negated predicates (NOT IN, NOT BETWEEN) are wrapped in Not. */
public sealed interface Expr {
  int position();

  /** The lexical class of a literal. */
  enum LiteralKind {
    NULL,
    BOOLEAN,
    NUMBER,
    STRING,
    /** {@code N'...'}. */
    NATIONAL_STRING
  }

  /** A constant. A number's text is decimal, without underscores, and may have a sign. */
  record Literal(LiteralKind kind, String text, int position) implements Expr {}

  /** {@code $number}. */
  record ParameterReference(int number, int position) implements Expr {}

  /** A column name after its qualifiers. */
  record ColumnReference(List<String> qualifiers, String name, int position) implements Expr {}

  /** {@code *} or {@code table.*}. */
  record Star(List<String> qualifiers, int position) implements Expr {}

  /** The keyword DEFAULT. */
  record Default(int position) implements Expr {}

  /** A prefix operator. */
  record Unary(String symbol, Expr operand, int position) implements Expr {}

  /** An infix operator. LIKE and its relatives have PostgreSQL's symbols, such as {@code ~~}. */
  record Binary(String symbol, Expr left, Expr right, int position) implements Expr {}

  /** A chain of AND if {@code conjunction}, else of OR. */
  record Logical(boolean conjunction, List<Expr> operands, int position) implements Expr {}

  /** NOT. */
  record Not(Expr operand, int position) implements Expr {}

  /** IS [NOT] NULL. For a row, the two are not each other's negation. */
  record NullTest(Expr operand, boolean negated, int position) implements Expr {}

  /** IS TRUE, IS FALSE or IS UNKNOWN, where {@code expected} is a boolean or NULL literal. */
  record BooleanTest(Expr operand, Literal expected, int position) implements Expr {}

  /** IS NOT DISTINCT FROM. */
  record NotDistinct(Expr left, Expr right, int position) implements Expr {}

  /** BETWEEN [SYMMETRIC]. */
  record Between(Expr operand, Expr low, Expr high, boolean symmetric, int position)
      implements Expr {}

  /** IN with a list of expressions. */
  record InList(Expr operand, List<Expr> elements, int position) implements Expr {}

  /** {@code operand symbol ANY|ALL (query)}; IN is {@code = ANY}. */
  record QuantifiedSubquery(Expr operand, String symbol, boolean all, Query query, int position)
      implements Expr {}

  /** {@code operand symbol ANY|ALL (array)}. */
  record QuantifiedArray(Expr operand, String symbol, boolean all, Expr array, int position)
      implements Expr {}

  /** {@code ARRAY[...]}. */
  record ArrayConstructor(List<Expr> elements, int position) implements Expr {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query, int position) implements Expr {}

  /** {@code array[subscript]}. */
  record Subscript(Expr array, Expr subscript, int position) implements Expr {}

  /** {@code (operand).name}. */
  record FieldSelection(Expr operand, String name, int position) implements Expr {}

  /** {@code ROW(...)}, or a parenthesized list of two or more expressions. */
  record Row(List<Expr> elements, int position) implements Expr {}

  /** A parenthesized query used as a value. */
  record ScalarSubquery(Query query, int position) implements Expr {}

  /** EXISTS. */
  record Exists(Query query, int position) implements Expr {}

  /** One branch of a {@link Case}. */
  record When(Expr condition, Expr result) {}

  /**
   * CASE.
   *
   * @param operand null for a searched CASE
   */
  record Case(@Nullable Expr operand, List<When> branches, Expr otherwise, int position)
      implements Expr {}

  /** CAST, {@code ::} or a typed literal. */
  record Cast(Expr operand, TypeName type, int position) implements Expr {}

  /** TRY_CAST, which is NULL where the conversion fails. */
  record TryCast(Expr operand, TypeName type, int position) implements Expr {}

  /**
   * A call, or a special syntax such as EXTRACT, under the name of PostgreSQL's function for it.
   *
   * @param databaseName null unless the name has three parts
   * @param star whether the argument list is {@code (*)}
   * @param orderBy the ORDER BY in the argument list, or in WITHIN GROUP if {@code withinGroup}
   * @param filter null without a FILTER clause
   * @param window null without an OVER clause
   */
  record FunctionCall(
      @Nullable String databaseName,
      String name,
      List<Expr> arguments,
      boolean star,
      boolean distinct,
      List<OrderItem> orderBy,
      boolean withinGroup,
      @Nullable Expr filter,
      @Nullable WindowSpecification window,
      boolean ignoresNulls,
      int position)
      implements Expr {
    public FunctionCall withArguments(List<Expr> newArguments) {
      return new FunctionCall(
          databaseName,
          name,
          newArguments,
          star,
          distinct,
          orderBy,
          withinGroup,
          filter,
          window,
          ignoresNulls,
          position);
    }

    /** Returns whether the call has none of the clauses of aggregates and window functions. */
    public boolean isScalar() {
      return !star && !distinct && orderBy.isEmpty() && filter == null && window == null;
    }

    public static FunctionCall ofScalar(String name, List<Expr> arguments, int position) {
      return new FunctionCall(
          null, name, arguments, false, false, List.of(), false, null, null, false, position);
    }
  }
}
