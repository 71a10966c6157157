package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a large {@code count(DISTINCT x)} of few groups over the workers and their threads. Rows
 * are grouped by a range of x as well, and the counts of these disjoint ranges are added. Otherwise
 * one node would receive and merge every worker's set.
 */
final class DistinctSplitter {
  /** Fewer workers send small enough bitsets, unless the values are sparse. */
  private static final int MIN_WORKER_COUNT = 3;

  /** More groups spread over the workers by themselves. */
  private static final int MAX_GROUP_COUNT = 1000;

  /**
   * A range's set is a bitset of 8 KiB, or under two bytes a value, while x spans at most 2^26
   * values.
   */
  private static final int RANGE_BITS = 16;

  private static final int RANGE_COUNT = 1024;

  /** Sparse values may agree in any few bits, so their ranges are remainders by a prime. */
  private static final List<Integer> MODULI = List.of(61, 251, 1021);

  private static final int BYTES_PER_HASHED_VALUE = 16;
  private static final int MIN_RANGES_PER_WORKER = 8;
  private static final int MAX_PAIRS_PER_RANGE = 1 << 18;

  /** {@code total} is a FINAL step that reads the results of {@code byRange} as its states. */
  record Split(Aggregate byRange, Aggregate total) {}

  /** {@code input} adds {@code range}, a function of the counted value, to the aggregated rows. */
  record Ranges(PlanNode input, Variable range) {}

  private DistinctSplitter() {}

  /** Returns null if the sets are small, or if the results of a call cannot be combined. */
  static @Nullable Split trySplit(Aggregate aggregate, OptimizerContext context, int workerCount) {
    Ranges ranges =
        aggregate.calls().stream().allMatch(DistinctSplitter::hasResultAsState)
            ? findRanges(aggregate, context, workerCount)
            : null;
    return ranges == null ? null : splitByRanges(aggregate, ranges, context);
  }

  /** Returns the size of all sets of the distinct counts, once they are merged. */
  static double estimateSetBytes(Aggregate aggregate, CardinalityEstimator estimator) {
    double byteCount = 0;
    for (Variable argument : aggregate.listDistinctCountArguments()) {
      double hashedBytes =
          BYTES_PER_HASHED_VALUE
              * estimateGroupCount(
                  aggregate, concatenate(aggregate.keys(), List.of(argument)), estimator);
      double bitsetBytes =
          estimator.estimateRowCount(aggregate) * estimator.estimateValueSpan(argument) / Byte.SIZE;
      byteCount +=
          argument.type().isInteger() && bitsetBytes < hashedBytes ? bitsetBytes : hashedBytes;
    }
    return byteCount;
  }

  /** Returns null unless the aggregation counts one integer, whose sets are large. */
  static @Nullable Ranges findRanges(
      Aggregate aggregate, OptimizerContext context, int workerCount) {
    List<Variable> arguments = aggregate.listDistinctCountArguments();
    if (arguments.size() != 1 || !hasFewGroups(aggregate, context.getEstimator())) {
      return null;
    }
    Variable argument = arguments.getFirst();
    Type type = argument.type();
    if (type.kind() != TypeKind.INTEGER && type.kind() != TypeKind.BIGINT) {
      return null;
    }
    CardinalityEstimator estimator = context.getEstimator();
    double pairCount =
        estimateGroupCount(aggregate, concatenate(aggregate.keys(), List.of(argument)), estimator);
    double span = estimator.estimateValueSpan(argument);
    boolean isSparse = span > (long) RANGE_COUNT << RANGE_BITS;
    // A worker sends its values as a list, or as a bitset of all that occur.
    double gatheredBytes =
        Math.min(
            estimator.estimateRowCount(aggregate.input()) * Long.BYTES,
            workerCount * pairCount * (isSparse ? Long.BYTES : 1.0 / Byte.SIZE));
    if ((workerCount < MIN_WORKER_COUNT && !isSparse)
        || !FastPath.SPLIT_DISTINCT_COUNT.tryUse(gatheredBytes)) {
      return null;
    }
    Variable range = context.allocate(argument.name() + "_range", type);
    Expression highBits =
        new Call(
            ScalarFunction.SHIFT_RIGHT,
            List.of(argument, new Constant(Type.INTEGER, Value.of(RANGE_BITS))),
            type);
    Expression rangeIndex =
        new Call(
            isSparse ? ScalarFunction.MODULO : ScalarFunction.BIT_AND,
            List.of(
                highBits,
                new Constant(
                    type,
                    Value.of(isSparse ? chooseModulus(pairCount, workerCount) : RANGE_COUNT - 1))),
            type);
    List<Variable> inputs = aggregate.input().outputs();
    PlanNode input =
        new Project(
            aggregate.input(),
            concatenate(
                Plans.assignAll(inputs, inputs),
                Plans.assignAll(List.of(range), List.of(rangeIndex))));
    return new Ranges(input, range);
  }

  private static Split splitByRanges(Aggregate aggregate, Ranges ranges, OptimizerContext context) {
    List<AggregateCall> rangeCalls = new ArrayList<>();
    List<AggregateCall> totalCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable result = context.allocate(call.output().name() + "_of_range", call.output().type());
      rangeCalls.add(call.withOutput(result));
      totalCalls.add(
          new AggregateCall(
              call.output(),
              call.function(),
              List.of(result),
              call.argumentTypes(),
              false,
              null,
              List.of()));
    }
    Aggregate byRange =
        new Aggregate(
            ranges.input(),
            concatenate(aggregate.keys(), List.of(ranges.range())),
            rangeCalls,
            Step.SINGLE);
    return new Split(byRange, new Aggregate(byRange, aggregate.keys(), totalCalls, Step.FINAL));
  }

  /** Adopted files have no distinct counts of strings, so those are taken to be few. */
  static boolean hasFewGroups(Aggregate aggregate, CardinalityEstimator estimator) {
    double _ = estimator.estimateRowCount(aggregate.input());
    List<Variable> countedKeys =
        aggregate.keys().stream().filter(estimator::hasDistinctCount).toList();
    return estimateGroupCount(aggregate, countedKeys, estimator) <= MAX_GROUP_COUNT;
  }

  /** Fewer ranges give each set longer runs of values. */
  private static int chooseModulus(double pairCount, int workerCount) {
    double minCount =
        Math.max(MIN_RANGES_PER_WORKER * workerCount, pairCount / MAX_PAIRS_PER_RANGE);
    return MODULI.stream()
        .filter(modulus -> modulus >= minCount)
        .findFirst()
        .orElse(MODULI.getLast());
  }

  private static double estimateGroupCount(
      Aggregate aggregate, List<Variable> keys, CardinalityEstimator estimator) {
    return estimator.estimateRowCount(
        new Aggregate(aggregate.input(), keys, List.of(), Step.SINGLE));
  }

  private static boolean hasResultAsState(AggregateCall call) {
    Type stateType = call.function().getStateType(call.argumentTypes(), false);
    // A serialized state is a bytea, and the result of the same call may be one too.
    return stateType.kind() != TypeKind.BYTEA && stateType.equals(call.output().type());
  }
}
