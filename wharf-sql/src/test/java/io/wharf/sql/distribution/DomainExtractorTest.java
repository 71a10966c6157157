package io.wharf.sql.distribution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.type.Value.DoubleValue;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Checks domains against the predicates that they come from. */
class DomainExtractorTest {
  private static final Variable COLUMN = new Variable(0, "x", Type.INTEGER);
  private static final int VALUE_COUNT = 8;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ExpressionInterpreter interpreter = new ExpressionInterpreter((_, _) -> List.of());

  @Test
  void containsExactlyTheValuesThatSatisfyPredicateOnOneColumn() {
    for (int iteration = 0; iteration < 2000; iteration++) {
      Expression predicate = generatePredicate(3);
      Domain domain = requireNonNull(DomainExtractor.extract(predicate).get(COLUMN));

      assertThat(domain.nullAllowed())
          .as(predicate::toString)
          .isEqualTo(interpreter.isTrue(predicate, Map.of(COLUMN, Value.NULL)));
      for (int number = -1; number <= VALUE_COUNT; number++) {
        Value value = Value.of(number);
        assertThat(domain.overlaps(value, value))
            .as(predicate::toString)
            .isEqualTo(interpreter.isTrue(predicate, Map.of(COLUMN, value)));
      }
    }
  }

  @Test
  void prunesFileWithNanOnlyIfNanFailsThePredicate() {
    Variable column = new Variable(0, "x", Type.DOUBLE);
    Value five = new DoubleValue(5);
    ColumnStatistics fiveAndNan = new ColumnStatistics(1, five, five, 0, 1, null);
    Predicate<ComparisonOperator> keepsFile =
        operator ->
            requireNonNull(
                    DomainExtractor.extract(
                            new Comparison(operator, column, new Constant(Type.DOUBLE, five)))
                        .get(column))
                .mayOverlap(fiveAndNan, 2);

    assertThat(keepsFile)
        .accepts(ComparisonOperator.NOT_EQUAL, ComparisonOperator.GREATER)
        .rejects(ComparisonOperator.LESS);
  }

  private Expression generatePredicate(int depth) {
    ComparisonOperator operator =
        ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
    return switch (random.nextInt(depth == 0 ? 6 : 14)) {
      case 0 -> new Comparison(operator, COLUMN, generateConstant());
      case 1 -> new Comparison(operator, generateConstant(), COLUMN);
      case 2 -> new IsNull(COLUMN);
      case 3 -> new Not(new IsNull(COLUMN));
      case 4 ->
          new InList(
              COLUMN,
              List.of(
                  generateConstant(), new Constant(Type.INTEGER, Value.NULL), generateConstant()));
      case 5 -> new Not(new InList(COLUMN, List.of(generateConstant(), generateConstant())));
      case 6, 7, 8, 9 ->
          new And(List.of(generatePredicate(depth - 1), generatePredicate(depth - 1)));
      default -> new Or(List.of(generatePredicate(depth - 1), generatePredicate(depth - 1)));
    };
  }

  private Constant generateConstant() {
    return new Constant(Type.INTEGER, Value.of(random.nextInt(VALUE_COUNT)));
  }
}
