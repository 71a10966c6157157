package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.commit.CommitMessages.RenewReservations;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Transport;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableKind;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Logs, renews and expires reservations. Renewals are not logged: every coordinator hears them, and
 * releases a reservation that it has not heard of for {@link #EXPIRY_TICKS} ticks. Only an admitted
 * coordinator does so, because renewals go to no other.
 */
final class PredicateLockManager {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final int EXPIRY_TICKS = 10;

  /** The total idle time after which a reservation that concerns an erase domain is not renewed. */
  private static final int MAX_IDLE_TICKS = 20;

  private final CommitLog log;
  private final Transport transport;
  private final Clock clock;
  private final LogFollower follower;
  private final CommitRouter router;
  private final ReservationWaiters waiters;
  private final Predicate<Snapshot> isAdmitted;
  private final Set<UUID> renewedOwnerIds = ConcurrentHashMap.newKeySet();

  /** The owners that were active since the last tick, which may have missed a short statement. */
  private final Set<UUID> recentOwnerIds = ConcurrentHashMap.newKeySet();

  private final Map<UUID, Integer> ticksSinceRenewal = new ConcurrentHashMap<>();
  private final Map<UUID, Integer> idleTicks = new ConcurrentHashMap<>();

  /** By owner, the total idle time during which its reservation is still renewed. */
  private final Map<UUID, Long> heldIdleTicks = new ConcurrentHashMap<>();

  private final Map<UUID, BooleanSupplier> stallChecks = new ConcurrentHashMap<>();

  PredicateLockManager(
      CommitLog log,
      CommitRuntime runtime,
      LogFollower follower,
      CommitRouter router,
      ReservationWaiters waiters,
      Predicate<Snapshot> isAdmitted) {
    this.isAdmitted = isAdmitted;
    this.log = log;
    this.transport = runtime.transport();
    this.clock = runtime.clock();
    this.follower = follower;
    this.router = router;
    this.waiters = waiters;
  }

  ReservationLease reserve(
      Reservation reservation,
      Set<Long> contendedTableIds,
      Duration lockTimeout,
      Runnable cancellationCheck) {
    UUID ownerId = reservation.ownerId();
    setRenewed(ownerId, true);
    try {
      Reservation logged = log.getLatest().findReservation(ownerId);
      if (logged == null || !logged.covers(reservation)) {
        router.commit(
            CommitRequest.of(
                log.getLatest().getSequence(), "RESERVE", new Change.Reserve(reservation)));
      }
      Deadline deadline = Deadline.after(clock, lockTimeout);
      // The overlap is only probable, so a timeout is no error: the commit checks rows.
      UUID predecessorId = findPredecessor(reservation, contendedTableIds);
      while (predecessorId != null
          && waiters.awaitEnd(predecessorId, deadline, cancellationCheck)) {
        predecessorId = findPredecessor(reservation, contendedTableIds);
      }
      return new ReservationLease(this, ownerId);
    } catch (WharfException e) {
      release(ownerId);
      throw e.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? new WharfException(SqlState.IO_ERROR, "cannot log a reservation: " + e.getMessage(), e)
          : e;
    }
  }

  void setRenewed(UUID ownerId, boolean renewed) {
    if (renewed) {
      renewedOwnerIds.add(ownerId);
    } else if (renewedOwnerIds.remove(ownerId)) {
      recentOwnerIds.add(ownerId);
    }
  }

  /** Removes the owner's check if {@code isStalled} is null. */
  void setStallCheck(UUID ownerId, @Nullable BooleanSupplier isStalled) {
    stallChecks.compute(ownerId, (_, _) -> isStalled);
  }

  void setIdleTimeout(UUID ownerId, Duration timeout) {
    heldIdleTicks.compute(
        ownerId, (_, _) -> timeout.isZero() ? null : timeout.dividedBy(TICK_INTERVAL));
  }

  void release(UUID ownerId) {
    heldIdleTicks.remove(ownerId);
    renewedOwnerIds.remove(ownerId);
    router.releaseReservation(ownerId);
  }

  Acknowledgement handleRenewal(RenewReservations renewal) {
    renewal.ownerIds().forEach(ticksSinceRenewal::remove);
    return Acknowledgement.INSTANCE;
  }

  void renewAndExpire() {
    Snapshot known = log.getLatest();
    Set<UUID> activeOwnerIds = new HashSet<>(recentOwnerIds);
    recentOwnerIds.removeAll(activeOwnerIds);
    activeOwnerIds.addAll(renewedOwnerIds);
    activeOwnerIds.removeIf(
        ownerId -> stallChecks.getOrDefault(ownerId, () -> false).getAsBoolean());
    activeOwnerIds.removeAll(countIdleTicks(known));
    heldIdleTicks.forEach(
        (ownerId, tickCount) -> {
          if (idleTicks.getOrDefault(ownerId, 0) < tickCount) {
            activeOwnerIds.add(ownerId);
          }
        });
    RenewReservations renewal = new RenewReservations(List.copyOf(activeOwnerIds));
    if (!renewal.ownerIds().isEmpty()) {
      handleRenewal(renewal);
      follower.getPeers(known).forEach(peer -> transport.notify(NodeAddress.parse(peer), renewal));
    }
    Set<UUID> liveOwnerIds =
        known.getReservations().stream().map(Reservation::ownerId).collect(Collectors.toSet());
    ticksSinceRenewal.keySet().retainAll(liveOwnerIds);
    idleTicks.keySet().retainAll(liveOwnerIds);
    if (!isAdmitted.test(known)) {
      ticksSinceRenewal.clear();
      return;
    }
    for (UUID ownerId : liveOwnerIds) {
      if (ticksSinceRenewal.merge(ownerId, 1, Integer::sum) % EXPIRY_TICKS == 0) {
        release(ownerId);
      }
    }
  }

  /**
   * Returns the owners that have reached {@link #MAX_IDLE_TICKS}. Otherwise, one user's occasional
   * statements could block the erasures of all members of a domain.
   */
  private Set<UUID> countIdleTicks(Snapshot snapshot) {
    Set<UUID> exhaustedOwnerIds = new HashSet<>();
    for (Reservation reservation : snapshot.getReservations()) {
      UUID ownerId = reservation.ownerId();
      boolean isIdle =
          !renewedOwnerIds.contains(ownerId)
              || stallChecks.getOrDefault(ownerId, () -> false).getAsBoolean();
      if (idleTicks.merge(ownerId, isIdle ? 1 : 0, Integer::sum) >= MAX_IDLE_TICKS
          && concernsDomain(reservation, snapshot)) {
        exhaustedOwnerIds.add(ownerId);
      }
    }
    return exhaustedOwnerIds;
  }

  private static boolean concernsDomain(Reservation reservation, Snapshot snapshot) {
    return reservation.reads().stream()
        .flatMap(
            read -> Stream.of(read.tableId(), TableKind.KEY_TOMBSTONES.getOwnerId(read.tableId())))
        .map(snapshot::findTable)
        .anyMatch(
            table ->
                table != null
                    && (EraseDomains.isDomainOrMember(table.getDefinition())
                        || TableKind.of(table.getDefinition()) == TableKind.ERASURE_REQUESTS));
  }

  /**
   * Returns the owner of the youngest older reservation on the same keys, or with a target among
   * {@code contendedTableIds}, or null if none.
   */
  private @Nullable UUID findPredecessor(Reservation reservation, Set<Long> contendedTableIds) {
    boolean isOlder = false;
    for (Reservation other : log.getLatest().getReservations().reversed()) {
      if (isOlder
          && (reservation.shouldQueueBehind(other)
              || !Collections.disjoint(contendedTableIds, other.targetTableIds()))) {
        return other.ownerId();
      }
      isOlder |= other.ownerId().equals(reservation.ownerId());
    }
    return null;
  }
}
