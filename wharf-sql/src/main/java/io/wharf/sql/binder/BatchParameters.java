package io.wharf.sql.binder;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of several executions, converted to common types. Drivers give a NULL any type,
 * and a numeric has the precision and scale of its value.
 *
 * @param varyingIndexes the parameters that had another type in some execution
 */
record BatchParameters(List<Type> types, Set<Integer> varyingIndexes, List<List<Constant>> rows) {
  /** Returns null if a parameter has values without a common type. */
  static @Nullable BatchParameters unifyTypes(List<List<Constant>> executions) {
    List<Type> types = new ArrayList<>();
    Set<Integer> varyingIndexes = new HashSet<>();
    int parameterCount = executions.getFirst().size();
    if (executions.stream().anyMatch(parameters -> parameters.size() != parameterCount)) {
      return null;
    }
    for (int index = 0; index < parameterCount; index++) {
      Type firstType = executions.getFirst().get(index).type();
      Type common = null;
      for (List<Constant> parameters : executions) {
        Constant parameter = parameters.get(index);
        if (!parameter.type().equals(firstType)) {
          varyingIndexes.add(index);
        }
        if (!parameter.value().isNull()) {
          common = common == null ? parameter.type() : findCommonType(common, parameter.type());
          if (common == null) {
            return null;
          }
        }
      }
      types.add(common == null ? firstType : common);
    }
    return new BatchParameters(
        types,
        varyingIndexes,
        varyingIndexes.isEmpty()
            ? executions
            : Lists.mapAll(executions, parameters -> convertRow(parameters, types)));
  }

  private static @Nullable Type findCommonType(Type first, Type second) {
    if (first.equals(second)) {
      return first;
    }
    if (first.kind() != TypeKind.DECIMAL || second.kind() != TypeKind.DECIMAL) {
      return null;
    }
    int integerDigits =
        Math.max(first.precision() - first.scale(), second.precision() - second.scale());
    int scale = Math.max(first.scale(), second.scale());
    return integerDigits + scale <= Type.MAX_DECIMAL_PRECISION
        ? Decimals.createType(integerDigits, scale)
        : null;
  }

  private static List<Constant> convertRow(List<Constant> parameters, List<Type> types) {
    List<Constant> converted = new ArrayList<>(parameters.size());
    for (Constant parameter : parameters) {
      Type type = types.get(converted.size());
      Value value = parameter.value();
      if (!value.isNull() && parameter.type().scale() != type.scale()) {
        value = Decimals.toValue(type, Decimals.toBigDecimal(parameter.type(), value));
      }
      converted.add(new Constant(type, value));
    }
    return converted;
  }

  /**
   * Returns whether {@code expression} has the value that it would have with the original types of
   * the {@code varying} columns: if it only stores, compares, adds or subtracts them.
   */
  static boolean ignoresTypes(Expression expression, Set<Variable> varying) {
    if (!Expressions.containsMatch(expression, varying::contains)) {
      return true;
    }
    boolean isExact =
        switch (expression) {
          case Variable _, Expression.Condition _ -> true;
          case Expression.Cast cast ->
              cast.operand().type().kind() != TypeKind.DECIMAL
                  || cast.type().getPhysicalType() != PhysicalType.BYTES;
          case Expression.Call call ->
              call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT;
          case Constant _,
              Expression.Parameter _,
              Expression.Case _,
              Expression.Coalesce _,
              Expression.Fail _,
              Expression.Subquery _ ->
              false;
        };
    return isExact
        && Expressions.getChildren(expression).stream()
            .allMatch(child -> ignoresTypes(child, varying));
  }
}
