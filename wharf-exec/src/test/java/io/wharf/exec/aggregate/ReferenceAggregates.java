package io.wharf.exec.aggregate;

import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes aggregates from boxed rows, by their definitions. */
public final class ReferenceAggregates {
  private ReferenceAggregates() {}

  public static AggregateCall createCall(
      PlanFixture fixture,
      AggregateFunction function,
      List<Variable> arguments,
      boolean distinct,
      @Nullable Variable filter,
      List<SortKey> ordering) {
    List<Type> types = Expressions.getTypes(arguments);
    Variable output = fixture.allocate(function.resolve(types).resultType());
    return new AggregateCall(output, function, arguments, types, distinct, filter, ordering);
  }

  public static Value compute(AggregateCall call, List<Variable> columns, List<List<Value>> rows) {
    int filter = call.filter() == null ? -1 : columns.indexOf(call.filter());
    int argument = call.arguments().isEmpty() ? -1 : columns.indexOf(call.arguments().getFirst());
    List<Value> values =
        rows.stream()
            .filter(row -> filter < 0 || row.get(filter).equals(Value.TRUE))
            .sorted(RandomRows.createComparator(SortColumn.resolve(call.ordering(), columns)))
            .map(row -> argument < 0 ? Value.TRUE : row.get(argument))
            .filter(value -> !value.isNull())
            .toList();
    if (call.distinct()) {
      values = RandomRows.normalize(values).stream().distinct().toList();
    }
    if (call.function() == AggregateFunction.COUNT) {
      return Value.of(values.size());
    }
    return values.isEmpty() ? Value.NULL : computeNonEmpty(call, values);
  }

  /** A delimiter is assumed to be the value itself, and a fraction to be 0.5. */
  private static Value computeNonEmpty(AggregateCall call, List<Value> values) {
    Type type = call.argumentTypes().getFirst();
    Type resultType = call.output().type();
    Comparator<Value> order = (left, right) -> Ordering.compare(type, left, right);
    return switch (call.function()) {
      case MIN, BOOL_AND -> Collections.min(values, order);
      case MAX, BOOL_OR -> Collections.max(values, order);
      case BIT_XOR ->
          Value.of(
              values.stream()
                  .mapToLong(value -> ((Value.LongValue) value).value())
                  .reduce(0, (left, right) -> left ^ right));
      case SUM ->
          resultType.isInteger()
              ? Value.of(sum(type, values).longValueExact())
              : Decimals.toValue(resultType, sum(type, values));
      case AVG ->
          Decimals.toValue(
              resultType,
              sum(type, values)
                  .divide(
                      BigDecimal.valueOf(values.size()), resultType.scale(), RoundingMode.HALF_UP));
      case STRING_AGG ->
          Value.of(
              values.getFirst()
                  + values.stream()
                      .skip(1)
                      .map(value -> value.toString().repeat(2))
                      .collect(Collectors.joining()));
      case MODE ->
          Collections.max(
                  values.stream()
                      .collect(
                          Collectors.groupingBy(v -> v, LinkedHashMap::new, Collectors.counting()))
                      .entrySet(),
                  Map.Entry.comparingByValue())
              .getKey();
      default -> throw new IllegalArgumentException(call.function() + " has no reference");
    };
  }

  private static BigDecimal sum(Type type, List<Value> values) {
    return values.stream()
        .map(value -> Decimals.toBigDecimal(type, value))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
