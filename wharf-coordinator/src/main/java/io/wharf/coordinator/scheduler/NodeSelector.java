package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes on which one coordinator can run tasks. Thread-safe. */
final class NodeSelector {
  private static final int MAX_WORKERS_PER_TASK = 3;

  private final NodeAddress coordinator;
  private final Membership membership;
  private final Router router;

  NodeSelector(NodeAddress coordinator, Membership membership, Router router) {
    this.coordinator = coordinator;
    this.membership = membership;
    this.router = router;
  }

  NodeAddress getCoordinator() {
    return coordinator;
  }

  Router getRouter() {
    return router;
  }

  Roster getRoster() {
    return membership.getRoster();
  }

  WorkerGrid getGrid() {
    return new WorkerGrid(router.listWorkersOfServingZones());
  }

  /** Returns the workers that should get new tasks: those that answer, and are not slow. */
  List<Membership.Member> listWorkers() {
    return membership.getResponsiveMembers();
  }

  /** Returns the workers that answer, including the slow ones. */
  List<Membership.Member> listReachableWorkers() {
    return membership.getReachableMembers();
  }

  boolean isSlow(NodeAddress node) {
    return membership.isSlow(node);
  }

  /**
   * Returns at least {@code count} workers, if there are that many, without the slowest fifth. New
   * workers are left out, whatever the count, unless they exceed a fifth, and joining ones unless
   * they exceed half.
   */
  List<Membership.Member> listFastWorkers(int count) {
    List<Membership.Member> responsive = listWorkers();
    List<Membership.Member> joined =
        responsive.stream().filter(member -> !isJoining(member)).toList();
    List<Membership.Member> all = 2 * joined.size() >= responsive.size() ? joined : responsive;
    List<Membership.Member> established = all.stream().filter(member -> !isNew(member)).toList();
    List<Membership.Member> workers =
        established.size() >= all.size() - all.size() / 5 ? established : all;
    return workers.stream()
        .map(
            member -> {
              WorkerState worker = findWorker(member.address());
              return Map.entry(
                  member, worker == null ? Double.MAX_VALUE : worker.getRelativeCost());
            })
        .sorted(Map.Entry.comparingByValue())
        .limit(Math.max(count, workers.size() - workers.size() / 5))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isNew(Membership.Member member) {
    WorkerState worker = findWorker(member.address());
    return worker != null && worker.isNew();
  }

  private boolean isJoining(Membership.Member member) {
    WorkerState worker = findWorker(member.address());
    return worker != null && router.isJoining(worker);
  }

  /** Returns null for the coordinator, and for an unknown node. */
  @Nullable WorkerState findWorker(NodeAddress node) {
    return membership.findWorker(node);
  }

  boolean isReachable(NodeAddress node) {
    return node.equals(coordinator) || membership.isReachable(node);
  }

  /** Returns whether {@code node} takes new tasks, and is not slow. */
  boolean isAvailable(NodeAddress node) {
    WorkerState worker = membership.findWorker(node);
    return worker == null ? node.equals(coordinator) : worker.isAvailable() && !worker.isSlow();
  }

  /** Returns whether {@code task} is a scan on a node that does not hold its first file. */
  boolean isNonLocal(Task task) {
    Long placementId = task.findPlacementId();
    return placementId != null && !router.isHolder(placementId, task.getAssignment().node());
  }

  /** Returns the holder of a file, then other workers, and at last the coordinator. */
  NodeAddress chooseNode(long fileId, Set<NodeAddress> failedNodes) {
    WorkerState worker =
        mayTryAnotherWorker(failedNodes) ? router.findWorker(fileId, failedNodes) : null;
    return worker == null ? coordinator : worker.getAddress();
  }

  /** The failure of a worker that is down says nothing about the task. */
  private boolean mayTryAnotherWorker(Set<NodeAddress> failedNodes) {
    return failedNodes.size() < MAX_WORKERS_PER_TASK
        || failedNodes.stream().filter(this::isReachable).count() < MAX_WORKERS_PER_TASK;
  }

  /**
   * Returns {@code assignment} of {@code stage} on workers that are not {@code excluded}, or
   * nothing if no worker should try it. The files of a scan go to their holders, and so to several
   * workers.
   */
  List<SplitAssignment> moveAssignment(
      Stage stage, SplitAssignment assignment, Set<NodeAddress> excluded) {
    if (!mayTryAnotherWorker(excluded)) {
      return List.of();
    }
    if (stage.slicedFiles != null) {
      return stage.slicedFiles.divideBuckets(assignment, this, excluded);
    }
    if (!stage.bucketedScans.isEmpty()) {
      return BucketPlacement.divideBuckets(stage, assignment, router, excluded);
    }
    PlanNode.Scan scan = stage.partitionedScan;
    if (scan == null) {
      Stage producer = stage.findTwoLevelProducer();
      if (producer != null) {
        for (NodeAddress peer :
            requireNonNull(producer.twoLevelExchange)
                .listOtherReaders(producer, assignment.node())) {
          if (!excluded.contains(peer) && isAvailable(peer)) {
            return List.of(assignment.withNode(peer));
          }
        }
      }
      WorkerState worker =
          router.findReplacement(
              assignment.node(), 31L * assignment.node().hashCode() + stage.startNanos, excluded);
      return worker == null ? List.of() : List.of(assignment.withNode(worker.getAddress()));
    }
    List<SplitAssignment> assignments = new ArrayList<>();
    router
        .divideFiles(assignment.getFiles(scan), excluded)
        .forEach(
            (node, files) -> assignments.add(assignment.withNode(node).withFiles(scan, files)));
    return assignments;
  }
}
