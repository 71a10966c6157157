package io.wharf.rpc;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The workers that own data. It changes when one joins, restarts, drains or has been absent for a
 * long time, and never because of a missed probe. Any coordinator may publish the next version, and
 * probes carry the highest one to all nodes. It is a hint for placement: no result depends on it.
 *
 * @param version a counter in the high half, and a hash of {@code workers} in the low half, which
 *     orders the versions that two coordinators publish concurrently. The counter counts every
 *     join, so a restarted coordinator that has heard only from new workers cannot supersede the
 *     roster.
 * @param workers in the order of their addresses
 */
public record Roster(long version, List<Roster.Entry> workers) {
  public static final Roster EMPTY = new Roster(0, List.of());

  /**
   * A worker's process.
   *
   * @param incarnation changes when it restarts, and loses its caches
   * @param zone names the machines that may fail together with it; empty if it has none
   */
  public record Entry(NodeAddress address, long incarnation, String zone) {
    /** Returns whether this is {@code other}'s address, or both declare one zone. */
    public boolean mayFailWith(Entry other) {
      return address.equals(other.address) || (!zone.isEmpty() && zone.equals(other.zone));
    }
  }

  public List<NodeAddress> listAddresses() {
    return workers.stream().map(Entry::address).toList();
  }

  /** Returns this roster if it has {@code newWorkers}, and otherwise its successor with them. */
  Roster withWorkers(List<Entry> newWorkers) {
    List<Entry> sorted = newWorkers.stream().sorted(Comparator.comparing(Entry::address)).toList();
    if (sorted.equals(workers)) {
      return this;
    }
    long joinCount = sorted.stream().filter(Predicate.not(Set.copyOf(workers)::contains)).count();
    long counter = (version >>> Integer.SIZE) + Math.max(1, joinCount);
    return new Roster(
        (counter << Integer.SIZE) | Integer.toUnsignedLong(sorted.hashCode()), sorted);
  }
}
