package io.wharf.rpc;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A worker's side of {@link Membership}: it announces the worker to the coordinators that do not
 * probe it, and keeps the newest roster, from which a restarted coordinator learns of the workers
 * that are down. Thread-safe.
 */
public final class MembershipAgent implements AutoCloseable {
  private static final Duration ANNOUNCE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_UNPROBED_ROUND_COUNT = 4;

  private final Transport transport;
  private final List<NodeAddress> coordinators;
  private final Roster.Entry process;
  private final AtomicReference<Roster> roster = new AtomicReference<>(Roster.EMPTY);
  private final Set<NodeAddress> recentProbers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger unprobedRoundCount = new AtomicInteger(MAX_UNPROBED_ROUND_COUNT);
  private volatile boolean closed;

  /** {@code incarnation} is a random number that identifies the process. */
  public MembershipAgent(
      Transport transport, List<NodeAddress> coordinators, long incarnation, String zone) {
    this.transport = transport;
    this.coordinators = coordinators;
    this.process = new Roster.Entry(transport.getAddress(), incarnation, zone);
  }

  /** Answers probes and announces the worker, until {@link #close}. The functions never block. */
  public void start(
      Clock clock,
      int threadCount,
      long cacheBytes,
      BooleanSupplier isDraining,
      Function<Roster, Membership.Replication> replication) {
    transport.registerNonBlocking(
        Membership.Probe.class,
        probe ->
            answerProbe(
                probe,
                new Membership.Member(
                    process.address(),
                    process.incarnation(),
                    process.zone(),
                    threadCount,
                    cacheBytes,
                    isDraining.getAsBoolean()),
                replication));
    announce();
    clock.repeat(ANNOUNCE_INTERVAL, this::announce);
  }

  public Roster getRoster() {
    return requireNonNull(roster.get());
  }

  /** Returns the configured coordinators, and any others that have probed the worker. */
  public List<NodeAddress> listCoordinators() {
    return Stream.concat(coordinators.stream(), recentProbers.stream()).distinct().toList();
  }

  /** Returns whether any coordinator has probed the worker in the last two seconds. */
  public boolean isProbed() {
    return unprobedRoundCount.get() < MAX_UNPROBED_ROUND_COUNT;
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Returns false once the agent is closed. */
  private boolean announce() {
    unprobedRoundCount.updateAndGet(count -> Math.min(count + 1, MAX_UNPROBED_ROUND_COUNT));
    for (NodeAddress coordinator : coordinators) {
      if (!closed && !recentProbers.remove(coordinator)) {
        transport.notify(coordinator, new Membership.Announce(process));
      }
    }
    return !closed;
  }

  private Membership.ProbeReply answerProbe(
      Membership.Probe probe,
      Membership.Member member,
      Function<Roster, Membership.Replication> replication) {
    unprobedRoundCount.set(0);
    recentProbers.add(probe.coordinator());
    Roster offered = probe.roster();
    if (offered != null) {
      Roster previous =
          roster.getAndUpdate(known -> offered.version() > known.version() ? offered : known);
      // The connections of a starting worker are all new.
      if (offered.version() > previous.version() && !previous.workers().isEmpty()) {
        Set<Roster.Entry> knownProcesses = Set.copyOf(previous.workers());
        offered.workers().stream()
            .filter(entry -> !knownProcesses.contains(entry))
            .forEach(entry -> transport.discardConnections(entry.address()));
      }
    }
    Roster newest = getRoster();
    return new Membership.ProbeReply(
        member,
        newest.version(),
        newest.version() > probe.rosterVersion() ? newest : null,
        replication.apply(newest));
  }
}
