package io.wharf.exec.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanKeysTest {
  @Test
  void excludesArrayCastsWhoseElementsMayBeRelativeDates() {
    assertThat(PlanKeys.isReproducible(createCastPlan(Type.DATE))).isFalse();
    assertThat(PlanKeys.isReproducible(createCastPlan(Type.INTEGER))).isTrue();
  }

  private static PlanNode createCastPlan(Type elementType) {
    Variable texts = new Variable(0, "texts", Type.TEXT.getArrayType());
    return new PlanNode.Filter(
        new PlanNode.Values(List.of(), List.of(texts)),
        new Expression.IsNull(new Expression.Cast(texts, elementType.getArrayType(), true)));
  }
}
