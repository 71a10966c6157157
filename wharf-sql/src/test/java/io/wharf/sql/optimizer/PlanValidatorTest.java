package io.wharf.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanValidatorTest {
  private static final Variable ID = new Variable(0, "id", Type.INTEGER);
  private static final Variable NAME = new Variable(1, "name", Type.TEXT);
  private static final PlanNode IDS = Plans.createEmpty(List.of(ID));
  private static final PlanNode NAMES = Plans.createEmpty(List.of(NAME));

  @Test
  void rejectsVariableThatNoInputProvides() {
    assertRejected(new Filter(IDS, new IsNull(NAME)), "no input provides");
    assertRejected(new Sort(IDS, List.of(new SortKey(NAME, false, false))), "no input provides");
    assertRejected(
        Plans.createJoin(JoinKind.SEMI, NAMES, IDS, Expression.TRUE).withOutputs(List.of(ID)),
        "no input provides");
  }

  @Test
  void rejectsAmbiguousJoinColumn() {
    assertRejected(Plans.createJoin(JoinKind.SEMI, IDS, IDS, Expression.TRUE), "both inputs");
  }

  @Test
  void rejectsMismatchedRepresentations() {
    assertRejected(new Project(NAMES, List.of(new Assignment(ID, NAME))), "without a cast");
    assertRejected(new UnionAll(List.of(NAMES), List.of(ID)), "without a cast");
  }

  @Test
  void rejectsRemainingParameter() {
    assertRejected(new Filter(IDS, new Parameter(0, Type.BOOLEAN)), "parameter");
  }

  @Test
  void rejectsChangedOutputs() {
    assertRejected(NAMES, "its outputs are");
  }

  private static void assertRejected(PlanNode plan, String expectedViolation) {
    assertThatThrownBy(() -> PlanValidator.validate("FaultyPass", plan, List.of(ID)))
        .isInstanceOfSatisfying(
            WharfException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INTERNAL_ERROR))
        .hasMessageContainingAll("FaultyPass", expectedViolation);
  }
}
