package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a large share of an exchange among several tasks, each of which reads some of its
 * producers, where rows with equal keys need not meet. The probe side of a join is hashed only to
 * meet its build rows, which every slice reads. The input of a writer is hashed by partition only
 * so that files are large.
 */
final class SkewedPartitionSplitter {
  private static final long MIN_SLICE_BYTES = 16 << 20;

  /** {@code holder} has most of the bytes, and is null if no node has. */
  private record SizedAssignment(
      SplitAssignment assignment, long byteCount, @Nullable NodeAddress holder) {}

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
    List<SizedAssignment> slices = new ArrayList<>();
    boolean isSkewed = false;
    for (SplitAssignment assignment : assignments) {
      long dividedBytes =
          producer.sumOutputBytes(exchangeId, assignment.firstBucket(), assignment.endBucket());
      long repeatedBytes =
          stage.sumInputBytes(assignment.firstBucket(), assignment.endBucket()) - dividedBytes;
      long targetBytes = Math.max(sliceBytes, repeatedBytes);
      int sliceCount =
          Math.clamp((dividedBytes + sliceBytes / 2) / targetBytes, 1, producer.initialTaskCount);
      // A writer's slices make smaller files, so it tolerates more skew.
      if (stage.fragment.writesTable() && dividedBytes < 2 * targetBytes) {
        sliceCount = 1;
      }
      isSkewed |= sliceCount > 1;
      slices.addAll(sliceProducers(assignment, producer, exchangeId, sliceCount, repeatedBytes));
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

  /**
   * Divides {@code assignment} by ranges of the producers' indexes, into at most {@code sliceCount}
   * slices of similar size. After a RANGE exchange, a few producers have nearly all of its bytes.
   */
  private static List<SizedAssignment> sliceProducers(
      SplitAssignment assignment,
      Stage producer,
      int exchangeId,
      int sliceCount,
      long repeatedBytes) {
    long[] bytesByIndex = new long[producer.initialTaskCount];
    Map<Integer, NodeAddress> nodesByIndex = new HashMap<>();
    for (Task task : producer.tasks) {
      long[] offsets = task.getOutput(exchangeId).byteOffsets();
      bytesByIndex[task.index] +=
          producer.getOutputOffset(offsets, assignment.endBucket())
              - producer.getOutputOffset(offsets, assignment.firstBucket());
      nodesByIndex.put(task.index, task.getResult().node());
    }
    List<Integer> ends = findSliceEnds(bytesByIndex, sliceCount);
    List<SizedAssignment> slices = new ArrayList<>();
    for (int end : ends) {
      int start = slices.isEmpty() ? 0 : ends.get(slices.size() - 1);
      long byteCount = Arrays.stream(bytesByIndex, start, end).sum();
      slices.add(
          new SizedAssignment(
              assignment.withSlice(
                  new SplitAssignment.Slice(
                      exchangeId, ends.size(), task -> task.index >= start && task.index < end)),
              byteCount + repeatedBytes,
              IntStream.range(start, end)
                  .filter(index -> bytesByIndex[index] > (byteCount + repeatedBytes) / 2)
                  .mapToObj(nodesByIndex::get)
                  .findFirst()
                  .orElse(null)));
    }
    return slices;
  }

  /**
   * Returns the ends of at most {@code sliceCount} adjacent ranges that cover {@code byteCounts},
   * and have similar sums. No sum is 0, unless there is only one.
   */
  static List<Integer> findSliceEnds(long[] byteCounts, int sliceCount) {
    double totalBytes = (double) Arrays.stream(byteCounts).sum();
    List<Integer> ends = new ArrayList<>();
    long earlierBytes = 0;
    int lastSlice = 0;
    for (int index = 0; index < byteCounts.length; index++) {
      if (byteCounts[index] > 0) {
        int slice = (int) (sliceCount * (earlierBytes + byteCounts[index] / 2.0) / totalBytes);
        if (earlierBytes > 0 && slice > lastSlice) {
          ends.add(index);
        }
        lastSlice = slice;
        earlierBytes += byteCounts[index];
      }
    }
    ends.add(byteCounts.length);
    return ends;
  }

  /**
   * Gives each slice, from the largest, to the worker that holds most of it, unless that one has
   * its share already. The others then go to the worker that has the fewest bytes so far.
   */
  private static List<SplitAssignment> assignWorkers(
      List<SizedAssignment> slices, List<Membership.Member> workers) {
    slices.removeIf(slice -> slice.byteCount() == 0);
    slices.sort(Comparator.comparingLong(SizedAssignment::byteCount).reversed());
    long meanBytes = slices.stream().mapToLong(SizedAssignment::byteCount).sum() / workers.size();
    Map<NodeAddress, Long> bytesByWorker = new LinkedHashMap<>();
    workers.forEach(worker -> bytesByWorker.put(worker.address(), 0L));
    List<SplitAssignment> assignments = new ArrayList<>();
    List<SizedAssignment> remoteSlices = new ArrayList<>();
    for (SizedAssignment slice : slices) {
      NodeAddress holder = slice.holder();
      Long assignedBytes = bytesByWorker.get(holder);
      if (holder != null
          && assignedBytes != null
          && (assignedBytes == 0 || assignedBytes + slice.byteCount() <= meanBytes)) {
        bytesByWorker.put(holder, assignedBytes + slice.byteCount());
        assignments.add(slice.assignment().withNode(holder));
      } else {
        remoteSlices.add(slice);
      }
    }
    for (SizedAssignment slice : remoteSlices) {
      NodeAddress worker =
          Collections.min(bytesByWorker.entrySet(), Map.Entry.comparingByValue()).getKey();
      bytesByWorker.merge(worker, slice.byteCount(), Long::sum);
      assignments.add(slice.assignment().withNode(worker));
    }
    return assignments;
  }
}
