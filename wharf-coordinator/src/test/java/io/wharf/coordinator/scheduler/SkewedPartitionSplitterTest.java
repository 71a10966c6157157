package io.wharf.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  @Test
  void slicesCoverAllProducersAndNoneIsEmpty() {
    assertThat(SkewedPartitionSplitter.findSliceEnds(new long[] {0, 4, 10, 10, 6, 0, 1, 0}, 3))
        .containsExactly(3, 4, 8);
    assertThat(SkewedPartitionSplitter.findSliceEnds(new long[] {0, 90, 0, 10}, 4))
        .containsExactly(3, 4);
    assertThat(SkewedPartitionSplitter.findSliceEnds(new long[] {0, 0}, 2)).containsExactly(2);
  }

  private static PlanNode createJoin(PlanNode.JoinKind kind) {
    return new PlanNode.Join(
        kind, PROBE, BUILD, List.of(), Expression.TRUE, null, List.of(), List.of());
  }
}
