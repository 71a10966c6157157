package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.optimizer.InexactExpressionRewriter;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules for changing a column without rewriting the files that hold it. */
final class ColumnEvolution {
  private ColumnEvolution() {}

  /**
   * Returns the type of {@code change}, or throws 0A000 if it could change a value of {@code
   * field}.
   */
  static Type resolveWiderType(Field field, Definition.SetType change) {
    Type type = TypeResolver.resolveType(change.type());
    Expr source =
        change.conversion() instanceof Expr.Cast cast
                && TypeResolver.resolveType(cast.type()).equals(type)
            ? cast.operand()
            : change.conversion();
    if (source != null
        && !(source instanceof Expr.ColumnReference column
            && column.qualifiers().isEmpty()
            && column.name().equals(field.name()))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "USING can only cast column \"%s\" to its new type: change its values with UPDATE",
          field.name());
    }
    if (!isWidening(field.type(), type)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot change column \"%s\" from type %s to %s without rewriting it: add a new column and fill it with UPDATE",
          field.name(),
          field.type(),
          type);
    }
    return type;
  }

  /**
   * Returns the default of {@code field} once it has {@code type}, or null if it has none. A quoted
   * literal was read as a real, and keeps that value.
   */
  static @Nullable String widenDefault(Field field, Type type) {
    String text = field.defaultExpression();
    return text != null
            && field.type().equals(Type.REAL)
            && type.equals(Type.DOUBLE)
            && Parser.parseExpressions(text).getFirst() instanceof Expr.Literal literal
            && literal.kind() == Expr.LiteralKind.STRING
        ? text + "::real"
        : text;
  }

  static boolean isWidening(Type source, Type target) {
    if (source.equals(target)) {
      return true;
    }
    if (source.isInteger()) {
      return target.isInteger() && source.kind().compareTo(target.kind()) < 0;
    }
    if (source.isString()) {
      return target.isString()
          && !source.isBlankPadded()
          && !target.isBlankPadded()
          && (target.precision() == 0
              || (source.precision() > 0 && source.precision() <= target.precision()));
    }
    if (source.isRounded()) {
      return source.kind() == target.kind()
          && !source.isArray()
          && (!target.isRounded() || source.precision() <= target.precision());
    }
    if (source.kind() == TypeKind.DECIMAL) {
      return target.kind() == TypeKind.DECIMAL
          && source.isUnconstrained() == target.isUnconstrained()
          && source.scale() == target.scale()
          && source.precision() <= target.precision();
    }
    return source.kind() == TypeKind.REAL && target.kind() == TypeKind.DOUBLE;
  }

  /**
   * Returns the value that the added {@code field} has in existing rows. Iceberg must be able to
   * state it.
   */
  static Value evaluateInitialDefault(Field field, Expr defaultValue, BindState state) {
    Expression bound =
        TargetColumns.convertValue(
            ExpressionBinder.bindConstant(defaultValue, state), field, state);
    if (Expressions.containsMatch(
        bound, node -> node instanceof Expression.Call call && call.function().isVolatile())) {
      throw createDefaultError(field, "is volatile");
    }
    state.markSessionDependent();
    Value value =
        bound instanceof Expression.Constant constant
            ? constant.value()
            : state
                .getContext()
                .getConstantEvaluator()
                .evaluate(InexactExpressionRewriter.rewriteConstant(bound));
    if (field.type().isNested() && !value.isNull()) {
      throw createDefaultError(field, "is an array, a row or a map");
    }
    if (value instanceof Value.DoubleValue(double number) && !Double.isFinite(number)) {
      throw createDefaultError(field, "is not finite");
    }
    return value;
  }

  private static WharfException createDefaultError(Field field, String cause) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the default of added column \"%s\" %s: add the column without it, then use SET DEFAULT and UPDATE",
        field.name(),
        cause);
  }

  /**
   * Returns the NOT NULL fields of {@code table} that may be NULL in the rows of {@code previous}.
   */
  static List<Field> listUncheckedFields(TableDefinition previous, TableDefinition table) {
    return table.fields().stream()
        .filter(field -> !field.nullable())
        .filter(
            field ->
                field.id() > previous.lastFieldId()
                    ? field.initialDefault().isNull()
                    : previous.getField(field.id()).nullable())
        .toList();
  }
}
