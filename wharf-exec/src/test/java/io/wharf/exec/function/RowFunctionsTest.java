package io.wharf.exec.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Signature;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RowFunctionsTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");

  private final Random random = new Random(1);
  private final ConstantEvaluator evaluator =
      ExpressionCompiler.createConstantEvaluator(
          new EvaluationContext(ZONE, DateOrder.UNSPECIFIED, 0));
  private final TextCodec codec = new TextCodec(ZONE);

  @Test
  void implementsEverySignatureAndFailsOnlyWithASqlState() {
    for (ScalarFunction function : EnumSet.complementOf(EnumSet.of(ScalarFunction.PG_SLEEP))) {
      for (Signature signature : function.getSignatures()) {
        List<TypeKind> kinds = new ArrayList<>(signature.parameters());
        kinds.addAll(Collections.nCopies(signature.variadic() ? 2 : 0, TypeKind.DECIMAL));
        for (int i = 0; i < 60; i++) {
          List<Expression> arguments = kinds.stream().map(this::generateConstant).toList();
          assertValidOutcome(
              () -> {
                Call call =
                    (Call) FunctionCatalog.resolveFunction(function.getSqlName(), arguments);
                assertThat(call.function()).isEqualTo(function);
                return call;
              });
        }
      }
    }
  }

  @Test
  void endsSleepWhenTaskIsCanceled() {
    Call sleep =
        new Call(
            ScalarFunction.PG_SLEEP,
            List.of(new Constant(Type.DOUBLE, new Value.DoubleValue(30))),
            Type.TEXT);
    WharfException cancellation = new WharfException(SqlState.QUERY_CANCELED, "canceled");
    Runnable check =
        () -> {
          throw cancellation;
        };

    assertThatThrownBy(
            () -> CancellationScope.callWithCheck(check, () -> evaluator.evaluate(sleep)))
        .isSameAs(cancellation);
  }

  @Test
  void implementsEveryPermittedCast() {
    Set<TypeKind> kinds = EnumSet.complementOf(EnumSet.of(TypeKind.UNKNOWN, TypeKind.DECFLOAT));
    for (TypeKind source : kinds) {
      for (TypeKind target : kinds) {
        for (int i = 0; i < 20; i++) {
          assertValidOutcome(
              () ->
                  Coercions.coerce(
                      generateConstant(source),
                      generateConstant(target).type(),
                      CastContext.EXPLICIT));
        }
      }
    }
  }

  @Test
  void matchesLikePatternsAsARegularExpressionDoes() {
    for (int i = 0; i < 10_000; i++) {
      String text = generateText(List.of("a", "b", "é", "ab"), 14);
      String pattern = generateText(List.of("a", "b", "é", "%", "%", "_"), 7);
      Expression like =
          FunctionCatalog.resolveOperator(
              "~~",
              List.of(
                  new Constant(Type.TEXT, Value.of(text)),
                  new Constant(Type.TEXT, Value.of(pattern))));
      assertThat(evaluator.evaluate(like))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(Value.of(text.matches(pattern.replace("_", ".").replace("%", ".*"))));
    }
  }

  @Test
  void refusesARegularExpressionWithNestedLargeRepetitions() {
    Expression match =
        FunctionCatalog.resolveOperator(
            "~",
            List.of(
                new Constant(Type.TEXT, Value.of("a")),
                new Constant(Type.TEXT, Value.of("((a{999}){999}){999}"))));
    assertThatThrownBy(() -> evaluator.evaluate(match))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.INVALID_REGULAR_EXPRESSION);
  }

  /** A result must be a value of its type, which the text codec verifies. */
  private void assertValidOutcome(Supplier<Expression> supplier) {
    Expression expression = Expression.TRUE;
    Value value;
    try {
      expression = supplier.get();
      value = evaluator.evaluate(expression);
    } catch (WharfException e) {
      assertThat(e.getSqlState())
          .isNotIn(
              SqlState.UNDEFINED_FUNCTION, SqlState.AMBIGUOUS_FUNCTION, SqlState.INTERNAL_ERROR);
      return;
    } catch (RuntimeException e) {
      throw new AssertionError(expression.toString(), e);
    }
    if (!value.isNull()) {
      assertThat(codec.parse(expression.type(), codec.format(expression.type(), value)))
          .as("%s", expression)
          .isEqualTo(value);
    }
  }

  private String generateText(List<String> alphabet, int lengthBound) {
    return random
        .ints(random.nextInt(lengthBound), 0, alphabet.size())
        .mapToObj(alphabet::get)
        .collect(Collectors.joining());
  }

  private Expression generateConstant(TypeKind kind) {
    List<String> samples =
        List.of(
            (switch (kind) {
                  case BOOLEAN -> "t;f";
                  case SMALLINT -> "0;1;-1;32767;-32768";
                  case INTEGER -> "0;1;2;3;12;-1;2147483647;-2147483648";
                  case BIGINT -> "0;1;-1;9223372036854775807;-9223372036854775808";
                  case REAL -> "0;0.5;-2;3e38;NaN;Infinity";
                  case DOUBLE -> "0;0.5;-2;1e308;1e-300;NaN;Infinity";
                  case DECIMAL ->
                      "0;1;-2;2.50;-0.001;99999999999999999999999999999999999999;0.00000000000000000000000000000000000001";
                  case DATE -> "2026-01-31;4714-11-24 BC;5874897-12-31";
                  case TIME -> "00:00;10:20:30.5;24:00";
                  case TIMESTAMP, TIMESTAMPTZ -> "2026-03-08 02:30;4713-01-01 BC;294246-12-30";
                  case INTERVAL ->
                      "0;1 day;-1 mon 2 hours;15 min;2147483647 mons;-2147483648 days;2562047788 hours";
                  case UUID -> "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
                  case BYTEA -> ";\\x00ff;abc";
                  case UNKNOWN, VARCHAR, TEXT ->
                      ";a;é%;\\;(a)|b;day;epoch;century;utc;hex;i;2026-01-31;YYYY-MM-DD Dy TZ;FM990.09;%s%I";
                  case JSON, JSONB ->
                      "null;-1.50;\"a\";[];{}; [1, {\"a\": [true]}] ;{\"a\": {\"b c\": null}}";
                  case TEXT_ARRAY -> "{};{-1,a};{a,\"b c\",NULL};{\"\\\"\"}";
                  case INTEGER_ARRAY, DECIMAL_ARRAY -> "{1,-2};{2147483647}";
                  default -> "{};{NULL}";
                })
                .split(";", -1));
    String text = samples.get(random.nextInt(samples.size()));
    Type type = kind == TypeKind.DECIMAL ? Decimals.inferType(new BigDecimal(text)) : Type.of(kind);
    return new Constant(type, random.nextInt(20) == 0 ? Value.NULL : codec.parse(type, text));
  }
}
