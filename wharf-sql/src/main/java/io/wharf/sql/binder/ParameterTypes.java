package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The declared and inferred types of a statement's parameters. The first conversion of a parameter
 * decides its type. Earlier references still have the type unknown, so a statement with inferred
 * types is bound a second time.
 */
final class ParameterTypes {
  private final List<Type> types;
  private final BitSet referenced = new BitSet();
  private final BitSet undecided = new BitSet();
  private List<Variable> columns = List.of();

  ParameterTypes(List<Type> declaredTypes) {
    this.types = new ArrayList<>(declaredTypes);
  }

  /** Makes each parameter a reference to the one of {@code newColumns} with its index. */
  void replaceWithColumns(List<Variable> newColumns) {
    columns = newColumns;
  }

  Expression getParameter(int index) {
    if (index < columns.size()) {
      return columns.get(index);
    }
    while (types.size() <= index) {
      types.add(Type.UNKNOWN);
    }
    referenced.set(index);
    undecided.set(index, types.get(index).kind() == TypeKind.UNKNOWN);
    return new Expression.Parameter(index, types.get(index));
  }

  /** Records the types that conversions in {@code expression} have given to parameters. */
  void inferFrom(Expression expression) {
    if (undecided.isEmpty()) {
      return;
    }
    if (expression instanceof Expression.Parameter(int index, Type type)
        && undecided.get(index)
        && type.kind() != TypeKind.UNKNOWN) {
      types.set(index, type);
      undecided.clear(index);
    }
    Expressions.getChildren(expression).forEach(this::inferFrom);
  }

  /**
   * Throws 42P08 if {@code value} is a parameter whose type another use has decided since it was
   * bound, and that type may lose part of a value of {@code target}.
   */
  void requireConsistentType(Expression value, Type target) {
    if (!(value instanceof Expression.Parameter(int index, Type type))
        || type.kind() != TypeKind.UNKNOWN
        || undecided.get(index)) {
      return;
    }
    Type decided = types.get(index);
    if (decided.kind() != target.kind()
        && !(decided.isString() && target.isString())
        && !(decided.isInteger() && target.isInteger())) {
      throw WharfException.format(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s",
          index + 1,
          decided.kind().getSqlName(),
          target.kind().getSqlName());
    }
  }

  /** Refuses parameters in a statement that cannot have any. */
  void checkUnused() {
    if (!referenced.isEmpty()) {
      throw WharfException.format(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", referenced.length());
    }
  }

  /** Returns the types so far. A parameter that was used but never converted is text. */
  List<Type> getTypes() {
    List<Type> resolved = new ArrayList<>(types);
    for (int index = 0; index < resolved.size(); index++) {
      if (resolved.get(index).kind() == TypeKind.UNKNOWN) {
        if (!referenced.get(index)) {
          throw WharfException.format(
              SqlState.INDETERMINATE_DATATYPE,
              "could not determine data type of parameter $%d",
              index + 1);
        }
        resolved.set(index, Type.TEXT);
      }
    }
    return List.copyOf(resolved);
  }
}
