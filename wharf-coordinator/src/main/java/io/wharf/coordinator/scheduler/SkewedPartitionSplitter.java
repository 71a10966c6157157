package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.rpc.Membership;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a large share of an exchange among several tasks, each of which reads some of its
 * producers, where rows with equal keys need not meet. The probe side of a join is hashed only to
 * meet its build rows, which every slice reads. The input of a writer is hashed by partition only
 * so that files are large.
 */
final class SkewedPartitionSplitter {
  private static final long MIN_SLICE_BYTES = 16 << 20;

  private record SizedAssignment(SplitAssignment assignment, long byteCount) {}

  private SkewedPartitionSplitter() {}

  /** Returns {@code assignments} of an EXCHANGE stage, or finer ones if its keys are skewed. */
  static List<SplitAssignment> balance(
      Stage stage, List<SplitAssignment> assignments, List<Membership.Member> workers) {
    PlanNode.ExchangeInput input = findDivisibleInput(stage.fragment.root());
    if (input == null
        // The shares of an intermediate stage are slices already.
        || stage.twoLevelExchange != null
        || stage.fragment.destination() instanceof Fragment.ToPositionDeletes
        || assignments.isEmpty()
        || workers.isEmpty()) {
      return assignments;
    }
    int exchangeId = input.exchangeId();
    Stage producer = requireNonNull(stage.exchangeProducers.get(exchangeId));
    if (producer.isBroadcast(exchangeId)) {
      return assignments;
    }
    long sliceBytes =
        Math.max(
            MIN_SLICE_BYTES,
            producer.sumOutputBytes(exchangeId, 0, producer.bucketCount) / workers.size());
    // A writer's slices make smaller files, so it tolerates more skew.
    long roundingBytes = stage.fragment.writesTable() ? 0 : sliceBytes / 2;
    List<SizedAssignment> slices = new ArrayList<>();
    boolean isSkewed = false;
    for (SplitAssignment assignment : assignments) {
      long dividedBytes =
          producer.sumOutputBytes(exchangeId, assignment.firstBucket(), assignment.endBucket());
      long repeatedBytes =
          stage.sumInputBytes(assignment.firstBucket(), assignment.endBucket()) - dividedBytes;
      int sliceCount =
          Math.clamp(
              (dividedBytes + roundingBytes) / Math.max(sliceBytes, repeatedBytes),
              1,
              producer.initialTaskCount);
      isSkewed |= sliceCount > 1;
      for (int index = 0; index < sliceCount; index++) {
        int remainder = index;
        slices.add(
            new SizedAssignment(
                assignment.withSlice(
                    new SplitAssignment.Slice(
                        exchangeId, sliceCount, task -> task.index % sliceCount == remainder)),
                dividedBytes / sliceCount + repeatedBytes));
      }
    }
    return isSkewed ? assignWorkers(slices, workers) : assignments;
  }

  /**
   * Returns the exchange input of which any rows may go to any task, or null if an operator of
   * {@code node} needs rows with equal keys together.
   */
  static PlanNode.@Nullable ExchangeInput findDivisibleInput(PlanNode node) {
    boolean isDivisible =
        switch (node) {
          // Outside the coordinator, a Sort and a Limit only preselect rows.
          case PlanNode.Filter _,
              PlanNode.Project _,
              PlanNode.Expand _,
              PlanNode.Sort _,
              PlanNode.Limit _ ->
              true;
          case PlanNode.Aggregate aggregate -> aggregate.step() == PlanNode.Step.PARTIAL;
          case PlanNode.Window window -> window.rankLimit() > 0;
          // All slices must build the same table.
          case PlanNode.Join join ->
              !join.kind().tracksBuildMatches() && Plans.isRepeatable(join.right());
          case PlanNode.Scan _,
              PlanNode.ExternalInput _,
              PlanNode.Values _,
              PlanNode.Series _,
              PlanNode.Barrier _,
              PlanNode.TopKeys _,
              PlanNode.Recursion _,
              PlanNode.WorkingTable _,
              PlanNode.UnionAll _,
              PlanNode.CteReference _,
              PlanNode.ExchangeInput _ ->
              false;
        };
    if (isDivisible) {
      return findDivisibleInput(PlanNodes.getChildren(node).getFirst());
    }
    return node instanceof PlanNode.ExchangeInput input ? input : null;
  }

  /** Gives each slice, from the largest, to the worker that has the fewest bytes so far. */
  private static List<SplitAssignment> assignWorkers(
      List<SizedAssignment> slices, List<Membership.Member> workers) {
    slices.sort(Comparator.comparingLong(SizedAssignment::byteCount).reversed());
    long[] assignedBytes = new long[workers.size()];
    List<SplitAssignment> assignments = new ArrayList<>();
    for (SizedAssignment slice : slices) {
      if (slice.byteCount() == 0) {
        break;
      }
      int workerIndex = 0;
      for (int index = 1; index < assignedBytes.length; index++) {
        workerIndex = assignedBytes[index] < assignedBytes[workerIndex] ? index : workerIndex;
      }
      assignedBytes[workerIndex] += slice.byteCount();
      assignments.add(slice.assignment().withNode(workers.get(workerIndex).address()));
    }
    return assignments;
  }
}
