package io.wharf.exec.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A list that is not found has batches of one row if it is long, and is parsed for each batch. */
class IndexedListsTest {
  private static final Variable DOCUMENT = new Variable(0, "document", Type.JSONB);
  private static final Variable BOUND = new Variable(1, "bound", Type.INTEGER);
  private static final Variable SUBSCRIPT = new Variable(2, "subscript", Type.INTEGER);
  private static final Variable ELEMENT = new Variable(3, "element", Type.JSONB);
  private static final Expression LOOKUP =
      new Expression.Call(ScalarFunction.JSON_VALUE_AT, List.of(DOCUMENT, SUBSCRIPT), Type.JSONB);
  private static final PlanNode SERIES =
      new PlanNode.Series(
          new PlanNode.Values(List.of(), List.of(DOCUMENT, BOUND)),
          BOUND,
          BOUND,
          BOUND,
          SUBSCRIPT,
          /* partitioned= */ false,
          /* ordered= */ false);

  @Test
  void findsListBelowProjectionThatPassesItOn() {
    PlanNode input =
        new PlanNode.Filter(
            Plans.selectColumns(SERIES, List.of(DOCUMENT, SUBSCRIPT)),
            new Expression.IsNull(LOOKUP));

    assertThat(IndexedLists.findColumns(projectElement(input))).containsExactly(DOCUMENT);
  }

  @Test
  void omitsListThatProjectionCopies() {
    PlanNode input =
        new PlanNode.Project(
            SERIES,
            List.of(
                new Assignment(DOCUMENT, DOCUMENT),
                new Assignment(SUBSCRIPT, SUBSCRIPT),
                new Assignment(new Variable(4, "copy", Type.JSONB), DOCUMENT)));

    assertThat(IndexedLists.findColumns(projectElement(input))).isEmpty();
  }

  private static PlanNode.Project projectElement(PlanNode input) {
    return new PlanNode.Project(input, List.of(new Assignment(ELEMENT, LOOKUP)));
  }
}
