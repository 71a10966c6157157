package io.wharf.exec.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.WharfException;
import io.wharf.exec.function.RowKernel;
import io.wharf.exec.pipeline.Batches;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.type.DateTimes;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random expressions on batches of every encoding, with arbitrary values under the NULL rows. */
class ExpressionCompilerTest {
  private static final EvaluationContext CONTEXT =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0);
  private static final List<Type> TYPES =
      List.of(
          Type.INTEGER,
          Type.BIGINT,
          Type.decimal(12, 2),
          Type.decimal(30, 4),
          Type.TEXT,
          Type.TEXT,
          Type.BOOLEAN);
  private static final List<Variable> INPUTS =
      IntStream.range(0, TYPES.size())
          .mapToObj(id -> new Variable(id, "c" + id, TYPES.get(id)))
          .toList();
  private static final List<Dictionary> DICTIONARIES =
      List.of(
          new Dictionary("abcab".getBytes(UTF_8), new int[] {0, 1, 2, 2, 3, 5}, 5),
          new Dictionary("bba1".getBytes(UTF_8), new int[] {0, 2, 3, 4}, 3));

  private final Random random = new Random(1);

  @Test
  void computesTheValuesErrorsAndBoundsOfARowInterpreter() {
    for (int i = 0; i < 3000; i++) {
      Expression expression =
          switch (i % 3) {
            case 0 -> generateNumber(3);
            case 1 -> generateText(3);
            default -> generatePredicate(3);
          };
      Evaluator evaluator = ExpressionCompiler.compile(expression, INPUTS, CONTEXT);
      RowFilter filter =
          i % 3 == 2 ? ExpressionCompiler.compileFilter(expression, INPUTS, CONTEXT) : null;
      for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
        assertAgreement(expression, evaluator, filter, generateBatch());
      }
    }
  }

  @Test
  void raisesNoErrorForADictionaryEntryThatNoRowUses() {
    int[] codes = new int[100];
    Arrays.fill(codes, 2);
    Variable text = INPUTS.get(4);
    Evaluator evaluator =
        ExpressionCompiler.compile(
            Coercions.coerce(text, Type.INTEGER, CastContext.EXPLICIT), List.of(text), CONTEXT);
    assertThat(
            evaluator
                .evaluate(new Batch(100, new DictionaryColumn(DICTIONARIES.get(1), codes, null)))
                .getValue(99))
        .isEqualTo(Value.of(1));
  }

  @Test
  void returnsTheBranchThatAllRowsSelectWithoutCopyingIt() {
    Expression selection =
        new Expression.Case(
            List.of(new Expression.When(Expression.TRUE, INPUTS.get(4))), INPUTS.get(5), Type.TEXT);
    Batch batch = generateBatch();
    assertThat(ExpressionCompiler.compile(selection, INPUTS, CONTEXT).evaluate(batch))
        .isSameAs(batch.getColumn(4));
  }

  @Test
  void convertsTimestampsOnBothSidesOfMidnightToTheirDates() {
    long[] timestamps =
        random
            .longs(100_000, DateTimes.MIN_DATE + 1, DateTimes.MAX_TIMESTAMP_DATE)
            .map(date -> date * DateTimes.MICROSECONDS_PER_DAY - random.nextInt(2))
            .toArray();
    Variable timestamp = new Variable(0, "timestamp", Type.TIMESTAMP);
    Evaluator evaluator =
        ExpressionCompiler.compile(
            Coercions.coerce(timestamp, Type.DATE, CastContext.EXPLICIT),
            List.of(timestamp),
            CONTEXT);
    LongColumn dates =
        (LongColumn)
            evaluator.evaluate(
                new Batch(timestamps.length, LongColumn.ofUnbounded(timestamps, null)));
    assertThat(dates.values())
        .isEqualTo(Arrays.stream(timestamps).map(DateTimes::getDate).toArray());
  }

  @Test
  void computesTimestampFunctionsLikeTheirRowKernels() {
    for (String zone : List.of("America/Sao_Paulo", "Australia/Lord_Howe")) {
      EvaluationContext context = new EvaluationContext(ZoneId.of(zone), DateOrder.UNSPECIFIED, 0);
      for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
        Variable timestamp = new Variable(0, "timestamp", type);
        for (String unit :
            "second minute hour day week month quarter year century dow doy isoyear epoch"
                .split(" ", -1)) {
          List<Expression> arguments =
              List.of(new Expression.Constant(Type.TEXT, Value.of(unit)), timestamp);
          assertRowKernelAgreement(
              FunctionCatalog.resolveFunction("extract", arguments), timestamp, context);
          assertRowKernelAgreement(
              FunctionCatalog.resolveFunction("date_part", arguments), timestamp, context);
          if (!unit.matches("do.|isoyear|epoch")) {
            assertRowKernelAgreement(
                FunctionCatalog.resolveFunction("date_trunc", arguments), timestamp, context);
          }
        }
        Expression interval =
            new Expression.Constant(
                Type.INTERVAL,
                new TextCodec(ZoneOffset.UTC, DateOrder.UNSPECIFIED)
                    .parse(Type.INTERVAL, "13 months -2 days 25 hours"));
        for (String operator : List.of("+", "-")) {
          assertRowKernelAgreement(
              FunctionCatalog.resolveOperator(operator, List.of(timestamp, interval)),
              timestamp,
              context);
        }
      }
    }
  }

  @Test
  void roundsInexactArithmeticAsItsExactEvaluationDoes() {
    List<Variable> inputs =
        List.of(
            new Variable(0, "a", Type.decimal(18, 2)),
            new Variable(1, "b", Type.decimal(12, 3)),
            new Variable(2, "c", Type.BIGINT));
    int comparedCount = 0;
    for (int trial = 0; trial < 1500; trial++) {
      int scale = random.nextInt(4);
      Expression rounding =
          new Expression.Call(
              ScalarFunction.ROUND,
              List.of(
                  generateArithmetic(inputs, 2 + trial % 4),
                  new Expression.Constant(Type.INTEGER, Value.of(scale))),
              Type.decimal(trial % 2 == 0 ? 38 : 17, scale));
      Evaluator evaluator = ExpressionCompiler.compile(rounding, inputs, CONTEXT);
      ColumnVector[] columns = new ColumnVector[inputs.size()];
      for (int i = 0; i < columns.length; i++) {
        // Small multiples of 5 give ties, and large neighbors cancel.
        long base = random.nextInt(4) == 0 ? 99_999_999_000L : 0;
        boolean[] nulls = new boolean[200];
        nulls[random.nextInt(nulls.length)] = true;
        long[] values = random.longs(200, trial % 9 == 0 ? -3 : 1, 40).toArray();
        Arrays.setAll(values, row -> base + 5 * values[row]);
        columns[i] = LongColumn.ofUnbounded(values, nulls);
      }
      Batch batch = new Batch(200, columns);
      List<Value> expected = new ArrayList<>();
      try {
        // A batch of one row is not estimated.
        for (int row = 0; row < batch.rowCount(); row++) {
          expected.add(evaluator.evaluate(Batches.slice(batch, row, row + 1)).getValue(0));
        }
      } catch (WharfException _) {
        assertThatThrownBy(() -> evaluator.evaluate(batch)).isInstanceOf(WharfException.class);
        continue;
      }
      assertThat(IntStream.range(0, 200).mapToObj(evaluator.evaluate(batch)::getValue).toList())
          .as(rounding::toString)
          .isEqualTo(expected);
      comparedCount++;
    }
    assertThat(comparedCount).isGreaterThan(700);
  }

  private Expression generateArithmetic(List<Variable> inputs, int operandCount) {
    if (operandCount == 1) {
      return inputs.get(random.nextInt(inputs.size()));
    }
    List<ScalarFunction> functions =
        List.of(
            ScalarFunction.ADD,
            ScalarFunction.SUBTRACT,
            ScalarFunction.MULTIPLY,
            ScalarFunction.DIVIDE);
    int leftCount = 1 + random.nextInt(operandCount - 1);
    return new Expression.Call(
        functions.get(random.nextInt(functions.size())),
        List.of(
            generateArithmetic(inputs, leftCount),
            generateArithmetic(inputs, operandCount - leftCount)),
        Type.DECFLOAT);
  }

  @Test
  void dividesDecimalsByConstantsLikeBigDecimal() {
    Variable dividend = new Variable(0, "dividend", Type.decimal(18, 2));
    for (int i = 0; i < 2000; i++) {
      long divisor =
          i % 4 == 0 ? 1L << random.nextInt(40) : 1 + (random.nextLong() >>> random.nextInt(6, 64));
      int divisorScale = random.nextInt(8);
      Expression quotient =
          FunctionCatalog.resolveOperator(
              "/",
              List.of(
                  dividend,
                  new Expression.Constant(Type.decimal(18, divisorScale), Value.of(divisor))));
      long limit = 1L << random.nextInt(55);
      // A smaller dividend would underflow.
      double minimum = divisor * Math.pow(10, -9 - divisorScale);
      long[] values =
          random
              .longs(10, -limit, limit)
              .map(value -> Math.abs((double) value) > minimum ? value : 0)
              .toArray();
      ColumnVector result =
          ExpressionCompiler.compile(quotient, List.of(dividend), CONTEXT)
              .evaluate(new Batch(values.length, LongColumn.ofUnbounded(values, null)));
      for (int row = 0; row < values.length; row++) {
        assertThat(Decimals.toBigDecimal(quotient.type(), result.getValue(row)))
            .isEqualTo(
                BigDecimal.valueOf(values[row], 2)
                    .divide(
                        BigDecimal.valueOf(divisor, divisorScale),
                        quotient.type().scale(),
                        RoundingMode.HALF_UP));
      }
    }
  }

  private void assertRowKernelAgreement(
      Expression expression, Variable timestamp, EvaluationContext context) {
    Expression.Call call = (Expression.Call) expression;
    Evaluator evaluator = ExpressionCompiler.compile(call, List.of(timestamp), context);
    for (long firstDate : new long[] {-720_000, -200, 17_000}) {
      long[] values =
          random
              .longs(
                  2000,
                  firstDate * DateTimes.MICROSECONDS_PER_DAY,
                  (firstDate + 1200) * DateTimes.MICROSECONDS_PER_DAY)
              .toArray();
      boolean[] nulls = new boolean[values.length];
      nulls[7] = true;
      values[7] = Long.MAX_VALUE;
      Batch batch = new Batch(values.length, LongColumn.ofUnbounded(values, nulls));
      ColumnVector expected =
          RowKernel.createForCall(call, context)
              .apply(
                  values.length,
                  call.arguments().stream()
                      .map(
                          argument ->
                              ExpressionCompiler.compile(argument, List.of(timestamp), context)
                                  .evaluate(batch))
                      .toArray(ColumnVector[]::new));
      assertThat(
              IntStream.range(0, values.length)
                  .mapToObj(evaluator.evaluate(batch)::getValue)
                  .toList())
          .as("%s in %s", call, context.timeZone())
          .isEqualTo(IntStream.range(0, values.length).mapToObj(expected::getValue).toList());
    }
  }

  private static void assertAgreement(
      Expression expression, Evaluator evaluator, RowFilter filter, Batch batch) {
    List<Object> expected = new ArrayList<>();
    try {
      for (int row = 0; row < batch.rowCount(); row++) {
        List<Object> values = new ArrayList<>();
        for (Variable input : INPUTS) {
          values.add(
              ReferenceInterpreter.toObject(
                  input.type(), batch.getColumn(input.id()).getValue(row)));
        }
        expected.add(new ReferenceInterpreter(values).evaluate(expression));
      }
    } catch (ArithmeticException _) {
      assertThatThrownBy(() -> evaluator.evaluate(batch), "%s", expression)
          .isInstanceOf(WharfException.class);
      return;
    }
    ColumnVector result;
    try {
      result = evaluator.evaluate(batch);
    } catch (RuntimeException e) {
      throw new AssertionError(expression.toString(), e);
    }
    List<Object> actual =
        IntStream.range(0, batch.rowCount())
            .mapToObj(row -> ReferenceInterpreter.toObject(expression.type(), result.getValue(row)))
            .toList();
    assertThat(actual).as(expression::toString).isEqualTo(expected);
    if (result instanceof LongColumn longs) {
      assertThat(
              IntStream.range(0, batch.rowCount())
                  .allMatch(
                      row ->
                          longs.isNull(row)
                              || (longs.minimum() <= longs.values()[row]
                                  && longs.values()[row] <= longs.maximum())))
          .as(expression::toString)
          .isTrue();
    }
    if (filter != null) {
      int[] rows = new int[batch.rowCount()];
      int count = filter.select(batch, rows);
      assertThat(Arrays.copyOf(rows, count))
          .isEqualTo(
              IntStream.range(0, rows.length)
                  .filter(row -> ReferenceInterpreter.hasValue(expected.get(row), BigDecimal.ONE))
                  .toArray());
    }
  }

  private Expression generateNumber(int depth) {
    Type type = TYPES.get(random.nextInt(4));
    return switch (random.nextInt(depth == 0 ? 3 : 10)) {
      case 0, 1 -> INPUTS.get(random.nextInt(4));
      case 2 -> generateNumericConstant(type);
      case 3, 4, 5 ->
          FunctionCatalog.resolveOperator(
              List.of("+", "-", "*", "/").get(random.nextInt(4)),
              List.of(generateNumber(depth - 1), generateNumber(depth - 1)));
      case 6 -> Coercions.coerce(generateNumber(depth - 1), type, CastContext.EXPLICIT);
      case 7 -> FunctionCatalog.resolveFunction("length", List.of(generateText(depth - 1)));
      default ->
          generateConditional(
              depth,
              random.nextBoolean()
                  ? this::generateNumber
                  : _ ->
                      random.nextBoolean()
                          ? INPUTS.getFirst()
                          : generateNumericConstant(Type.INTEGER));
    };
  }

  private Expression generateNumericConstant(Type type) {
    return Coercions.coerce(
        new Constant(
            Type.INTEGER, random.nextInt(8) == 0 ? Value.NULL : Value.of(random.nextInt(-3, 9))),
        type,
        CastContext.EXPLICIT);
  }

  private Expression generateText(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 7)) {
      case 0, 1 -> INPUTS.get(random.nextInt(4, 6));
      case 2 ->
          new Constant(
              Type.TEXT,
              List.of(Value.NULL, Value.of(""), Value.of("a"), Value.of("ab"))
                  .get(random.nextInt(4)));
      case 3 ->
          FunctionCatalog.resolveOperator(
              "||", List.of(generateText(depth - 1), generateText(depth - 1)));
      case 4 -> Coercions.coerce(generateNumber(depth - 1), Type.TEXT, CastContext.EXPLICIT);
      default -> generateConditional(depth, this::generateText);
    };
  }

  private Expression generateConditional(int depth, IntFunction<Expression> generator) {
    List<Expression> results =
        Coercions.coerceToCommonType(
            "CASE",
            List.of(
                generator.apply(depth - 1),
                generator.apply(depth - 1),
                generator.apply(depth - 1)));
    Type type = results.getFirst().type();
    return random.nextInt(3) == 0
        ? new Expression.Coalesce(results, type)
        : new Expression.Case(
            results.stream()
                .skip(1)
                .map(result -> new Expression.When(generatePredicate(depth - 1), result))
                .toList(),
            results.getFirst(),
            type);
  }

  private Expression generatePredicate(int depth) {
    IntFunction<Expression> generator =
        random.nextBoolean() ? this::generateNumber : this::generateText;
    int operandDepth = Math.max(depth - 1, 0);
    return switch (random.nextInt(depth == 0 ? 5 : 8)) {
      case 0 -> INPUTS.getLast();
      case 1, 2 ->
          FunctionCatalog.resolveComparison(
              ComparisonOperator.values()[random.nextInt(7)],
              generator.apply(operandDepth),
              generator.apply(operandDepth));
      case 3 -> new Expression.IsNull(generator.apply(operandDepth));
      case 4 -> generateInList(generator.apply(operandDepth));
      case 5 -> new Expression.Not(generatePredicate(depth - 1));
      case 6 ->
          new Expression.And(
              List.of(
                  generatePredicate(depth - 1),
                  generatePredicate(depth - 1),
                  generatePredicate(depth - 1)));
      default ->
          new Expression.Or(
              List.of(
                  generatePredicate(depth - 1),
                  generatePredicate(depth - 1),
                  generatePredicate(depth - 1)));
    };
  }

  private Expression generateInList(Expression operand) {
    Type type = operand.type();
    List<Expression> elements = new ArrayList<>();
    for (int i = random.nextInt(14); i >= 0; i--) {
      Value value =
          type.isString()
              ? Value.of("ab".substring(random.nextInt(3)))
              : type.isInteger()
                  ? Value.of(random.nextInt(9))
                  : Decimals.toValue(type, BigDecimal.valueOf(random.nextInt(9), type.scale()));
      elements.add(new Constant(type, random.nextInt(20) == 0 ? Value.NULL : value));
    }
    return new Expression.InList(operand, elements);
  }

  private Batch generateBatch() {
    int rowCount = List.of(1, 3, 40, 90).get(random.nextInt(4));
    return new Batch(
        rowCount,
        TYPES.stream().map(type -> generateColumn(type, rowCount)).toArray(ColumnVector[]::new));
  }

  private ColumnVector generateColumn(Type type, int rowCount) {
    boolean[] nulls = random.nextBoolean() ? null : new boolean[rowCount];
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nulls[row] = random.nextInt(4) == 0;
    }
    if (type.isString()) {
      Dictionary dictionary = DICTIONARIES.get(random.nextInt(2));
      DictionaryColumn column =
          new DictionaryColumn(
              dictionary, random.ints(rowCount, 0, dictionary.getSize()).toArray(), nulls);
      ColumnBuilder flat = new ColumnBuilder(type);
      flat.appendRange(column, 0, rowCount);
      return random.nextInt(3) == 0 ? flat.getView() : column;
    }
    long limit =
        type.equals(Type.BOOLEAN)
            ? 1
            : Math.min(
                List.of(0L, 2L, 8L, 1000L, Long.MAX_VALUE - 1).get(random.nextInt(5)),
                ExactVectors.getMaximum(type));
    long minimum = type.equals(Type.BOOLEAN) || random.nextBoolean() ? 0 : -limit;
    long[] values = random.longs(rowCount, minimum, limit + 1).toArray();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      values[row] = nulls[row] && random.nextBoolean() ? random.nextLong() : values[row];
    }
    if (type.getPhysicalType() == PhysicalType.INT128) {
      boolean wide = random.nextInt(4) == 0;
      return new Int128Column(
          Arrays.stream(values).map(low -> wide ? random.nextLong(-9, 9) : low >> 63).toArray(),
          values,
          nulls);
    }
    return random.nextBoolean()
        ? LongColumn.ofUnbounded(values, nulls)
        : new LongColumn(values, nulls, minimum, limit);
  }
}
