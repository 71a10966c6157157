package io.wharf.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.WharfException;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.sql.binder.AccessPolicy;
import io.wharf.sql.binder.BindContext;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.text.DateOrder;
import io.wharf.text.TextCodec;
import io.wharf.type.Decimals;
import io.wharf.type.Value;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Compares each line of postgres-results.txt, {@code expression ==> result}, with Wharf's result.
 */
class PostgresResultsTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");
  private static final String SEPARATOR = " ==>";

  /** A call that matches no built-in function is looked up here. */
  private static final Catalog EMPTY_CATALOG =
      (Catalog)
          Proxy.newProxyInstance(
              Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, _, _) -> null);

  /** The expressions read no session state. */
  private static final BindContext NO_SESSION =
      (BindContext)
          Proxy.newProxyInstance(
              BindContext.class.getClassLoader(),
              new Class<?>[] {BindContext.class},
              (_, method, _) ->
                  switch (method.getName()) {
                    case "getAccessPolicy" -> AccessPolicy.UNRESTRICTED;
                    case "findPreparedConventions", "requireViewMemory" -> null;
                    case "getCatalog" -> EMPTY_CATALOG;
                    case "getSearchPath" -> List.of();
                    case "getTemporarySchemaName" -> "pg_temp_1";
                    default -> throw new UnsupportedOperationException(method.getName());
                  });

  @Test
  void givesTheTextOrSqlStateThatPostgresGives() throws IOException {
    List<String> lines;
    try (InputStream input = getClass().getResourceAsStream("postgres-results.txt")) {
      lines =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.contains(SEPARATOR))
              .toList();
    }
    List<String> differences = new ArrayList<>();
    for (String line : lines) {
      int index = line.indexOf(SEPARATOR);
      String expected = line.substring(index + SEPARATOR.length()).strip();
      String actual = evaluate(line.substring(0, index), expected);
      if (!actual.equals(expected)) {
        differences.add(line + ", but Wharf gives " + actual + "\n");
      }
    }
    assertThat(lines).isNotEmpty();
    assertThat(differences).isEmpty();
  }

  private static String evaluate(String sql, String expected) {
    try {
      BoundStatement.Select select =
          (BoundStatement.Select) Binder.bind(Parser.parse("SELECT " + sql).getFirst(), NO_SESSION);
      PlanNode.Project project = (PlanNode.Project) select.query().root();
      while (project.input() instanceof PlanNode.Project input) {
        project = input;
      }
      Expression expression = project.assignments().getFirst().expression();
      Value value =
          ExpressionCompiler.createConstantEvaluator(
                  new EvaluationContext(ZONE, DateOrder.UNSPECIFIED, 1_769_854_830_000_000L))
              .evaluate(expression);
      if (value.isNull()) {
        return "NULL";
      }
      String text = new TextCodec(ZONE).format(expression.type(), value);
      return expression.type().scale() == Decimals.DEFAULT_TYPE.scale()
              && agreesInCommonDigits(text, expected)
          ? expected
          : text;
    } catch (WharfException e) {
      return "ERROR " + e.getSqlState().getCode();
    }
  }

  /** PostgreSQL chooses the scale of an inexact numeric from its value, and Wharf from its type. */
  private static boolean agreesInCommonDigits(String actual, String expected) {
    if (expected.startsWith("ERROR")) {
      return false;
    }
    int scale = Math.min(new BigDecimal(actual).scale(), new BigDecimal(expected).scale());
    return new BigDecimal(actual)
            .setScale(scale, RoundingMode.HALF_UP)
            .compareTo(new BigDecimal(expected).setScale(scale, RoundingMode.HALF_UP))
        == 0;
  }
}
