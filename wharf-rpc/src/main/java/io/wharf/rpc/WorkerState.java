package io.wharf.rpc;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows of one worker's process. A restart replaces the object, so whatever is
 * derived from the process's caches ends with it. Thread-safe: {@link Membership} changes it under
 * its lock, and any thread reads it.
 */
public final class WorkerState {
  /** The weight of one task in {@link #lateness}. */
  private static final double LATENESS_WEIGHT = 0.03;

  /** A worker that is avoided gets no task, so its lateness halves in about 20 s of ticks. */
  private static final double LATENESS_DECAY = 0.9965;

  /** A worker whose tasks are all late counts as this much slower. */
  private static final double MAX_EXTRA_COST = 5;

  /** Ten seconds. */
  private static final int NEW_WORKER_TICKS = 100;

  private final Roster.Entry process;
  private final AtomicInteger ageTicks = new AtomicInteger();

  /** The recent fraction of its tasks that were stragglers. A race only loses a sample. */
  private volatile double lateness;

  private final AtomicInteger runningTaskCount = new AtomicInteger();

  /** Null until the worker has answered a probe. */
  volatile Membership.@Nullable ProbeReply lastReply;

  volatile boolean suspected;

  /** The detector's ticks since the last reply of any kind. */
  final AtomicInteger missedHeartbeatCount = new AtomicInteger();

  /** The tick at which the last probe was sent, and whether that is unanswered. */
  long probeTick;

  long probeStartNanos;
  boolean hasPendingProbe;

  /** When the last probe that it has answered was sent. */
  volatile long answeredProbeNanos;

  /** The state of the {@link SlowWorkerDetector}. */
  long probeDurationNanos;

  double delayScore;
  boolean hasPersistentDelay;
  volatile boolean slow;

  /** Whether the process may get tasks, and the tick of its next admission check. */
  boolean isAdmitted;

  long admissionTick;

  WorkerState(Roster.Entry process) {
    this.process = process;
  }

  public NodeAddress getAddress() {
    return process.address();
  }

  public Roster.Entry getProcess() {
    return process;
  }

  /** Returns whether the worker answers much later than others, so that work should avoid it. */
  public boolean isSlow() {
    return slow;
  }

  /** Returns whether the process has answered a probe that was sent after {@code nanos}. */
  public boolean wasAliveAfter(long nanos) {
    return lastReply != null && answeredProbeNanos - nanos > 0;
  }

  /** Returns whether the worker is probably still compiling, and connecting to its peers. */
  public boolean isNew() {
    return ageTicks.get() < NEW_WORKER_TICKS;
  }

  /** Returns whether the worker should get new tasks. */
  public boolean isAvailable() {
    return !suspected && !isDraining();
  }

  /** Returns the roster version whose holders have received this worker's hot files. */
  public long getReplicatedVersion() {
    Membership.ProbeReply reply = lastReply;
    return reply == null ? 0 : reply.replication().rosterVersion();
  }

  /** Returns whether nearly all that this worker scans is also in another worker's cache. */
  public boolean hasWarmReplicas() {
    Membership.ProbeReply reply = lastReply;
    return reply != null && reply.replication().isComplete();
  }

  /** Returns the tasks of this coordinator that the worker has not answered. */
  public int getRunningTaskCount() {
    return runningTaskCount.get();
  }

  public void addRunningTasks(int count) {
    runningTaskCount.addAndGet(count);
  }

  /** Returns 1 for a worker that is never a straggler, and more for a slow or disturbed one. */
  public double getRelativeCost() {
    return 1 + MAX_EXTRA_COST * (slow ? 1 : lateness);
  }

  /** Records whether a task took much longer than the others of its stage. */
  public void recordTask(boolean wasLate) {
    double previous = lateness;
    lateness = previous + LATENESS_WEIGHT * ((wasLate ? 1 : 0) - previous);
  }

  void advanceTick() {
    ageTicks.updateAndGet(ticks -> Math.min(ticks + 1, NEW_WORKER_TICKS));
    double previous = lateness;
    lateness = previous * LATENESS_DECAY;
  }

  /** Records a reply to any request, which shows as well as a probe that the worker is alive. */
  public void recordReply() {
    missedHeartbeatCount.set(0);
  }

  @Override
  public String toString() {
    return getAddress().toString();
  }

  boolean isDraining() {
    Membership.ProbeReply reply = lastReply;
    return reply != null && reply.member().draining();
  }

  Membership.MemberStatus getStatus() {
    Membership.ProbeReply reply = lastReply;
    return reply == null
        ? new Membership.MemberStatus(
            new Membership.Member(getAddress(), process.incarnation(), process.zone(), 0, 0, false),
            false)
        : new Membership.MemberStatus(reply.member(), !suspected);
  }
}
