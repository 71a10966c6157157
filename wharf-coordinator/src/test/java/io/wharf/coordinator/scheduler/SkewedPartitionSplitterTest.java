package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SkewedPartitionSplitterTest {
  private static final PlanNode PROBE = new PlanNode.ExchangeInput(0, List.of());
  private static final PlanNode BUILD = new PlanNode.ExchangeInput(1, List.of());

  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI"})
  void dividesProbeSideOfJoin(PlanNode.JoinKind kind) {
    assertThat(SkewedPartitionSplitter.findDivisibleInput(createJoin(kind))).isEqualTo(PROBE);
  }

  /** Each slice would emit build rows according to its own probe rows alone. */
  @ParameterizedTest
  @EnumSource(names = {"RIGHT", "FULL", "RIGHT_SEMI", "RIGHT_ANTI"})
  void dividesNoInputOfJoinThatTracksBuildMatches(PlanNode.JoinKind kind) {
    assertThat(SkewedPartitionSplitter.findDivisibleInput(createJoin(kind))).isNull();
  }

  private static PlanNode createJoin(PlanNode.JoinKind kind) {
    return new PlanNode.Join(
        kind, PROBE, BUILD, List.of(), Expression.TRUE, null, List.of(), List.of());
  }
}
