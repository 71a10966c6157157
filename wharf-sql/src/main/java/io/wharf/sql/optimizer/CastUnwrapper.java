package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Variable;
import io.wharf.type.DecimalFloat;
import io.wharf.type.Intervals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.Value.LongValue;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes casts around the operands of comparisons, so that scans see {@code column op constant}.
 */
final class CastUnwrapper {
  private static final int MAX_EXACT_DOUBLE_DIGITS = 15;
  private static final long MAX_TIMESTAMP_DAYS = 100_000_000;

  private final UnaryOperator<Expression> constantEvaluator;

  /**
   * {@code constantEvaluator} evaluates an expression without variables to a Constant or a Fail.
   */
  CastUnwrapper(UnaryOperator<Expression> constantEvaluator) {
    this.constantEvaluator = constantEvaluator;
  }

  /**
   * Returns whether {@code cast} cannot fail and is strictly increasing, except that a date which
   * the time zone skips starts at the same instant as the next one.
   */
  static boolean isWidening(Cast cast) {
    Type source = cast.operand().type();
    Type target = cast.type();
    if (isExact(source) && isExact(target)) {
      return target.scale() >= source.scale()
          && getIntegerDigits(target) >= getIntegerDigits(source)
          && !(target.isInteger()
              && !source.isInteger()
              && getIntegerDigits(target) == getIntegerDigits(source));
    }
    return switch (target.kind()) {
      case DOUBLE ->
          source.kind() == TypeKind.REAL
              || (isExact(source)
                  && getIntegerDigits(source) + source.scale() <= MAX_EXACT_DOUBLE_DIGITS);
      case DECFLOAT ->
          isExact(source) && getIntegerDigits(source) + source.scale() <= DecimalFloat.PRECISION;
      case TIMESTAMP, TIMESTAMPTZ -> source.kind() == TypeKind.DATE;
      case TEXT, VARCHAR -> source.isString() && target.holdsAnyString();
      default -> false;
    };
  }

  /** Returns whether {@code cast} leaves the bits of every value unchanged. */
  static boolean preservesRepresentation(Cast cast) {
    Type source = cast.operand().type();
    return source.getPhysicalType() == cast.type().getPhysicalType()
        && source.scale() == cast.type().scale()
        && source.kind() != TypeKind.DATE
        && isWidening(cast);
  }

  /** Returns {@code operand} without the casts that a comparison does not need. */
  static Expression stripCasts(Expression operand) {
    return operand instanceof Cast cast && preservesRepresentation(cast)
        ? stripCasts(cast.operand())
        : operand;
  }

  /**
   * Returns an equivalent of {@code cast operator constant} without the cast, or null if none is
   * known.
   */
  @Nullable Expression unwrapComparison(ComparisonOperator operator, Cast cast, Constant constant) {
    Expression operand = cast.operand();
    if (operator == ComparisonOperator.NOT_DISTINCT || isVolatile(operand)) {
      return null;
    }
    if (operand instanceof Variable
        && operand.type().kind() == TypeKind.TIMESTAMP
        && cast.type().kind() == TypeKind.DATE) {
      return compareWithDay(operator, operand, ((LongValue) constant.value()).value());
    }
    Neighbor neighbor = findNeighbor(cast, constant);
    if (neighbor == null) {
      return null;
    }
    if (neighbor.order() == 0) {
      return new Comparison(operator, operand, neighbor.constant());
    }
    boolean below = neighbor.order() < 0;
    ComparisonOperator adjusted =
        switch (operator) {
          case LESS, LESS_OR_EQUAL ->
              below ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.LESS;
          case GREATER, GREATER_OR_EQUAL ->
              below ? ComparisonOperator.GREATER : ComparisonOperator.GREATER_OR_EQUAL;
          case EQUAL, NOT_EQUAL, NOT_DISTINCT -> null;
        };
    if (adjusted != null) {
      return new Comparison(adjusted, operand, neighbor.constant());
    }
    Expression falseUnlessNull =
        new And(List.of(new IsNull(operand), ExpressionSimplifier.UNKNOWN));
    return operator == ComparisonOperator.EQUAL ? falseUnlessNull : new Not(falseUnlessNull);
  }

  /**
   * Returns an equivalent of {@code cast IN (elements)} without the cast, or null if none is known.
   */
  @Nullable Expression unwrapInList(Cast cast, List<Expression> elements) {
    List<Expression> narrowed = new ArrayList<>();
    for (Expression element : elements) {
      Neighbor neighbor =
          element instanceof Constant constant && !constant.value().isNull()
              ? findNeighbor(cast, constant)
              : null;
      if (neighbor == null) {
        return null;
      }
      if (neighbor.order() == 0) {
        narrowed.add(neighbor.constant());
      }
    }
    return narrowed.isEmpty() ? null : new InList(cast.operand(), narrowed);
  }

  /**
   * A value of a cast's source type such that no other lies between it and a given constant.
   *
   * @param order the sign of this value minus that constant
   */
  private record Neighbor(Constant constant, int order) {}

  /**
   * Returns null if {@code cast} does not preserve the order, or {@code constant} is outside its
   * source type.
   */
  private @Nullable Neighbor findNeighbor(Cast cast, Constant constant) {
    // The constant has the representation of the cast's type, but may have a wider type.
    if ((isWidening(cast) || hasFixedOffsetNear(cast, constant))
        && constantEvaluator.apply(new Cast(constant, cast.operand().type(), true))
            instanceof Constant narrowed
        && constantEvaluator.apply(new Cast(narrowed, cast.type(), true))
            instanceof Constant restored
        && isOnlyDateNear(cast, narrowed, constant)) {
      return new Neighbor(
          narrowed, Ordering.compare(cast.type(), restored.value(), constant.value()));
    }
    return null;
  }

  /**
   * For a cast from date to timestamptz, returns whether {@code instant} lies strictly between the
   * starts of the days before and after {@code date}.
   */
  private boolean isOnlyDateNear(Cast cast, Constant date, Constant instant) {
    if (cast.operand().type().kind() != TypeKind.DATE
        || cast.type().kind() != TypeKind.TIMESTAMPTZ) {
      return true;
    }
    for (int direction = -1; direction <= 1; direction += 2) {
      Constant adjacent =
          new Constant(date.type(), Value.of(((LongValue) date.value()).value() + direction));
      if (!(constantEvaluator.apply(new Cast(adjacent, cast.type(), true))
              instanceof Constant start)
          || Integer.signum(Ordering.compare(cast.type(), start.value(), instant.value()))
              != direction) {
        return false;
      }
    }
    return true;
  }

  /**
   * A cast from timestamp to timestamptz preserves the order except near a change of the zone's
   * offset.
   */
  private boolean hasFixedOffsetNear(Cast cast, Constant constant) {
    if (cast.operand().type().kind() != TypeKind.TIMESTAMP
        || !cast.type().equals(Type.TIMESTAMPTZ)) {
      return false;
    }
    Set<Long> offsets = new HashSet<>();
    for (int days = -2; days <= 2; days += 2) {
      long instant = ((LongValue) constant.value()).value() + days * Intervals.MICROSECONDS_PER_DAY;
      if (!(constantEvaluator.apply(
              new Cast(new Constant(Type.TIMESTAMPTZ, Value.of(instant)), Type.TIMESTAMP, true))
          instanceof Constant(var _, LongValue(long local)))) {
        return false;
      }
      offsets.add(local - instant);
    }
    return offsets.size() == 1;
  }

  private static @Nullable Expression compareWithDay(
      ComparisonOperator operator, Expression timestamp, long day) {
    if (day < -MAX_TIMESTAMP_DAYS || day > MAX_TIMESTAMP_DAYS) {
      return null;
    }
    Constant start = new Constant(Type.TIMESTAMP, Value.of(day * Intervals.MICROSECONDS_PER_DAY));
    Constant end =
        new Constant(Type.TIMESTAMP, Value.of((day + 1) * Intervals.MICROSECONDS_PER_DAY));
    return switch (operator) {
      case LESS, GREATER_OR_EQUAL -> new Comparison(operator, timestamp, start);
      case LESS_OR_EQUAL -> new Comparison(ComparisonOperator.LESS, timestamp, end);
      case GREATER -> new Comparison(ComparisonOperator.GREATER_OR_EQUAL, timestamp, end);
      case EQUAL ->
          new And(
              List.of(
                  new Comparison(ComparisonOperator.GREATER_OR_EQUAL, timestamp, start),
                  new Comparison(ComparisonOperator.LESS, timestamp, end)));
      case NOT_EQUAL, NOT_DISTINCT -> null;
    };
  }

  static boolean isExact(Type type) {
    return type.isInteger() || type.kind() == TypeKind.DECIMAL;
  }

  private static int getIntegerDigits(Type type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }
}
