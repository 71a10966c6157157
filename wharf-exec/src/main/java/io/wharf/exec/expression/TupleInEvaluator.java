package io.wharf.exec.expression;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks rows up in a hash table of constant tuples, for the OR of ANDs that {@code (a, b) IN (...)}
 * stands for.
 */
final class TupleInEvaluator implements Evaluator {
  private static final int MIN_TUPLE_COUNT = 8;

  /** The tuples of non-null constants to which a disjunction compares {@code operands}. */
  record Tuples(List<Expression> operands, List<List<Value>> values) {}

  private final List<Type> types;
  private final List<Evaluator> operands;
  private final Batch tuples;
  private final long[] tupleHashes;

  /** A tuple's index plus one, or 0 for an empty slot. */
  private final int[] slots;

  private final ResultBuffers buffers = new ResultBuffers();

  TupleInEvaluator(Tuples list, List<Evaluator> operands) {
    this.types = Expressions.getTypes(list.operands());
    this.operands = operands;
    BatchBuilder builder = new BatchBuilder(types);
    list.values().stream().distinct().forEach(builder::appendValues);
    tuples = builder.getView();
    tupleHashes = new long[tuples.rowCount()];
    Hashing.hashRows(types, tuples, tupleHashes);
    slots = new int[Integer.highestOneBit(tupleHashes.length) * 8];
    for (int i = 0; i < tupleHashes.length; i++) {
      int slot = (int) tupleHashes[i] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = i + 1;
    }
  }

  /** Returns null unless {@code expression} is a long disjunction of such comparisons. */
  static @Nullable Tuples findTuples(Expression expression) {
    if (!(expression instanceof Expression.Or(var alternatives))
        || alternatives.size() < MIN_TUPLE_COUNT) {
      return null;
    }
    List<Expression> firstOperands = List.of();
    List<List<Value>> values = new ArrayList<>();
    for (Expression alternative : alternatives) {
      List<Expression> operands = new ArrayList<>();
      List<Value> tuple = new ArrayList<>();
      for (Expression conjunct : Expressions.splitConjuncts(alternative)) {
        if (!(conjunct
                instanceof
                Expression.Comparison(var operator, var operand, Expression.Constant constant))
            || operator != ComparisonOperator.EQUAL
            || constant.value().isNull()) {
          return null;
        }
        operands.add(operand);
        tuple.add(constant.value());
      }
      firstOperands = values.isEmpty() ? operands : firstOperands;
      if (operands.isEmpty() || !operands.equals(firstOperands)) {
        return null;
      }
      values.add(tuple);
    }
    return firstOperands.stream().allMatch(ExpressionTraits::isSpeculable)
        ? new Tuples(firstOperands, values)
        : null;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Batch keys =
        new Batch(
            rowCount,
            operands.stream().map(operand -> operand.evaluate(batch)).toArray(ColumnVector[]::new));
    // Each hash is replaced by its row's result.
    long[] mask = buffers.getLongs(rowCount);
    Hashing.hashRows(types, keys, mask);
    boolean[] nulls = buffers.getClearedNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      boolean hasNull = hasNull(keys, row);
      mask[row] = !hasNull && containsRow(keys, row, mask[row]) ? 1 : 0;
      for (int tuple = 0; hasNull && !nulls[row] && tuple < tuples.rowCount(); tuple++) {
        nulls[row] = matchesNonNullValues(keys, row, tuple);
      }
    }
    return Masks.toColumn(mask, nulls);
  }

  private static boolean hasNull(Batch keys, int row) {
    for (ColumnVector column : keys.columns()) {
      if (column.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  private boolean containsRow(Batch keys, int row, long hash) {
    for (int slot = (int) hash & (slots.length - 1);
        slots[slot] != 0;
        slot = (slot + 1) & (slots.length - 1)) {
      if (tupleHashes[slots[slot] - 1] == hash
          && matchesNonNullValues(keys, row, slots[slot] - 1)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesNonNullValues(Batch keys, int row, int tuple) {
    for (int i = 0; i < types.size(); i++) {
      ColumnVector column = keys.getColumn(i);
      if (!column.isNull(row)
          && Ordering.compareRows(types.get(i).kind(), column, row, tuples.getColumn(i), tuple)
              != 0) {
        return false;
      }
    }
    return true;
  }
}
