package io.wharf.coordinator.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.wharf.rpc.NodeAddress;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The links between {@link SimulatedProcess}es. As with TCP, a partition delays messages until it
 * heals, so a request may arrive long after its call has failed.
 */
public final class SimulatedNetwork {
  private static final long MIN_LATENCY_NANOS = MILLISECONDS.toNanos(1);
  private static final long MEAN_JITTER_NANOS = MICROSECONDS.toNanos(300);

  private record Partition(BiPredicate<NodeAddress, NodeAddress> blocksLink, long endNanos) {}

  private final EventLoop loop;
  private final Map<NodeAddress, SimulatedProcess> processes = new LinkedHashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private double lossProbability;
  private double delayProbability;

  public SimulatedNetwork(EventLoop loop) {
    this.loop = loop;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Starts a process at {@code address}. An earlier one can still call, but gets no new call. */
  public SimulatedProcess startProcess(NodeAddress address) {
    SimulatedProcess process = new SimulatedProcess(this, address);
    processes.put(address, process);
    return process;
  }

  /** Sets the probabilities that a message is lost, which fails its call, or is delayed. */
  public void setMessageFaults(double newLossProbability, double newDelayProbability) {
    lossProbability = newLossProbability;
    delayProbability = newDelayProbability;
  }

  /** Blocks the messages whose sender and receiver satisfy {@code blocksLink}. */
  public void addPartition(BiPredicate<NodeAddress, NodeAddress> blocksLink, long durationNanos) {
    Partition partition = new Partition(blocksLink, loop.getNanos() + durationNanos);
    partitions.add(partition);
    loop.schedule(durationNanos, () -> partitions.remove(partition));
  }

  /** Blocks one or both directions between {@code node} and either all nodes or half of them. */
  public void addRandomPartition(NodeAddress node, long durationNanos) {
    int directions = loop.getRandom().nextInt(1, 4);
    long salt = loop.getRandom().nextLong();
    Predicate<NodeAddress> isPeer =
        loop.drawBoolean(0.5) ? _ -> true : peer -> Hashing.mix(salt + peer.hashCode()) < 0;
    loop.countEvent(directions == 3 ? "Partition" : "OneWayPartition");
    addPartition(
        (sender, receiver) ->
            ((directions & 1) != 0 && sender.equals(node) && isPeer.test(receiver))
                || ((directions & 2) != 0 && receiver.equals(node) && isPeer.test(sender)),
        durationNanos);
  }

  /** Returns the last process at {@code address}, or null if none has started. */
  SimulatedProcess findProcess(NodeAddress address) {
    return processes.get(address);
  }

  /** Returns the time until the link from {@code sender} to {@code receiver} heals, or 0. */
  long getBlockedNanos(NodeAddress sender, NodeAddress receiver) {
    long blockedNanos = 0;
    for (Partition partition : partitions) {
      if (!sender.equals(receiver) && partition.blocksLink().test(sender, receiver)) {
        blockedNanos = Math.max(blockedNanos, partition.endNanos() - loop.getNanos());
      }
    }
    return blockedNanos;
  }

  long drawTransitNanos(NodeAddress sender, NodeAddress receiver) {
    return getBlockedNanos(sender, receiver)
        + MIN_LATENCY_NANOS
        + (long) (MEAN_JITTER_NANOS * loop.getRandom().nextExponential())
        + (loop.drawBoolean(delayProbability)
            ? loop.drawNanos(MIN_LATENCY_NANOS, SECONDS.toNanos(5))
            : 0);
  }

  boolean drawLoss() {
    return loop.drawBoolean(lossProbability);
  }
}
