package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.FileBundler;
import io.wharf.rpc.Clock;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Roster;
import io.wharf.rpc.ShardAssignment;
import io.wharf.rpc.WorkerState;
import io.wharf.storage.file.FileVersion;
import io.wharf.vector.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that scans each file, among the holders of the file's shard. Thread-safe.
 *
 * <p>Invariant: a shard moves to the holders of a new {@link ShardAssignment} only after its
 * available old holders have copied their hot files there. Suspicion and load change only which
 * holder is asked. The assignment is computed in the background, so a lookup is an array access.
 */
final class Router implements AutoCloseable {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(50);

  /** A worker keeps all of its files up to this multiple of the mean load. */
  private static final double MAX_RELATIVE_LOAD = 1.1;

  /** A second copy has seen fewer queries, and so has fewer cached partial results. */
  private static final double MOVED_FILE_COST = 1.4;

  /** The workers that cache a shard; null where there is none. */
  private record Holders(@Nullable WorkerState primary, @Nullable WorkerState secondary) {
    static final Holders NONE = new Holders(null, null);

    boolean contains(WorkerState worker) {
      return worker.equals(primary) || worker.equals(secondary);
    }
  }

  /** Describes the units of a scan, which are files or shards. An id's low bits are its shard. */
  private record Units<T>(
      ToLongFunction<T> id, ToLongFunction<T> rowCount, Predicate<T> isReplicated) {
    static final Units<FileVersion> FILES =
        new Units<>(
            version -> version.file().id(),
            version -> version.file().rowCount(),
            version -> !FileBundler.isSmall(version.file()));
  }

  /** The units of one scan that a worker is to read, and its load in rows. */
  private static final class Load<T> {
    final List<T> units = new ArrayList<>();
    double rowCount;
  }

  private final Membership membership;
  private final Executor executor;
  private final AtomicReferenceArray<Holders> holdersByShard =
      new AtomicReferenceArray<>(
          Collections.nCopies(ShardAssignment.SHARD_COUNT, Holders.NONE).toArray(Holders[]::new));
  private final AtomicBoolean isUpdating = new AtomicBoolean();
  private volatile boolean closed;

  /** The roster version to which all shards have moved. */
  private volatile long settledVersion;

  /** The workers that have yet to receive most of their shards. */
  private volatile Set<WorkerState> joiningWorkers = Set.of();

  /** Used only by the one running update. */
  private ShardAssignment assignment = new ShardAssignment(List.of());

  Router(Membership membership, Clock clock, Executor executor) {
    this.membership = membership;
    this.executor = executor;
    clock.repeat(UPDATE_INTERVAL, this::startUpdateIfNeeded);
  }

  /**
   * Divides {@code files} among the workers that are not {@code excluded}. Returns no share if
   * there is no such worker. A worker with more than its share of this scan and of other running
   * tasks leaves files to their second copies, if those are warm. So does one that is often a
   * straggler.
   */
  Map<NodeAddress, List<FileVersion>> divideFiles(
      List<FileVersion> files, Set<NodeAddress> excluded) {
    return divideUnits(files, Units.FILES, excluded);
  }

  /** Like {@link #divideFiles}, for whole shards. */
  Map<NodeAddress, List<Integer>> divideShards(
      List<Integer> shards, ToLongFunction<Integer> rowCount, Set<NodeAddress> excluded) {
    return divideUnits(shards, new Units<>(Integer::longValue, rowCount, _ -> true), excluded);
  }

  private <T> Map<NodeAddress, List<T>> divideUnits(
      List<T> all, Units<T> units, Set<NodeAddress> excluded) {
    Map<WorkerState, Load<T>> loads = groupByWorker(all, units, excluded);
    balanceLoads(loads, units, excluded);
    return toAssignments(loads);
  }

  /** Like {@link #divideFiles}, but whatever the load. */
  Map<NodeAddress, List<FileVersion>> groupByOwner(List<FileVersion> files) {
    return toAssignments(groupByWorker(files, Units.FILES, Set.of()));
  }

  /** Returns for each available worker the {@code files} of which it holds a copy. */
  Map<NodeAddress, List<FileVersion>> groupByHolder(List<FileVersion> files) {
    Map<NodeAddress, List<FileVersion>> assignments = groupByOwner(files);
    groupBySecondReplica(files)
        .forEach(
            (node, copies) ->
                assignments.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(copies));
    return assignments;
  }

  /** Returns what {@link #groupByHolder} adds to {@link #groupByOwner}. */
  Map<NodeAddress, List<FileVersion>> groupBySecondReplica(List<FileVersion> files) {
    Map<NodeAddress, List<FileVersion>> assignments = new LinkedHashMap<>();
    for (FileVersion version : files) {
      Holders holders = getHolders(version.file().id());
      WorkerState secondary = selectIfEligible(holders.secondary(), Set.of());
      if (secondary != null
          && !secondary.isSlow()
          && isResponsive(selectIfEligible(holders.primary(), Set.of()))) {
        assignments.computeIfAbsent(secondary.getAddress(), _ -> new ArrayList<>()).add(version);
      }
    }
    return assignments;
  }

  /**
   * Returns the first available holder of a file that is not {@code excluded}, a slow one last, or
   * else a stable choice among the other workers, or else null.
   */
  @Nullable WorkerState findWorker(long fileId, Set<NodeAddress> excluded) {
    Holders holders = getHolders(fileId);
    WorkerState worker = findHolder(fileId, excluded);
    if (worker == null && holders.primary() != null) {
      // The holder's successor process is as cold as any other worker, and will get the shard.
      worker = selectIfEligible(membership.findWorker(holders.primary().getAddress()), excluded);
    }
    return worker != null ? worker : findSubstitute(ShardAssignment.getShard(fileId), excluded);
  }

  /** Like {@link #findWorker}, but returns null instead of a worker that is not a holder. */
  @Nullable WorkerState findHolder(long fileId, Set<NodeAddress> excluded) {
    Holders holders = getHolders(fileId);
    WorkerState primary = selectIfEligible(holders.primary(), excluded);
    if (isResponsive(primary)) {
      return primary;
    }
    WorkerState secondary = selectIfEligible(holders.secondary(), excluded);
    return primary == null || isResponsive(secondary) ? secondary : primary;
  }

  /**
   * Returns whether {@code worker} has yet to receive most of its shards. It is then loading their
   * files, and has compiled little of the engine.
   */
  boolean isJoining(WorkerState worker) {
    return joiningWorkers.contains(worker);
  }

  /**
   * Returns the roster without the zones in which most workers are down or joining, unless no other
   * remains. The result changes once for each loss and each return of a zone.
   */
  List<NodeAddress> listWorkersOfServingZones() {
    Roster roster = membership.getRoster();
    Map<String, Integer> majorities = new HashMap<>();
    for (Roster.Entry entry : roster.workers()) {
      WorkerState worker = membership.findWorker(entry.address());
      boolean serves =
          worker != null
              && worker.isAvailable()
              && !isJoining(worker)
              && worker.getProcess().equals(entry);
      majorities.merge(entry.zone(), serves ? 1 : -1, Integer::sum);
    }
    List<NodeAddress> addresses =
        roster.workers().stream()
            .filter(entry -> majorities.getOrDefault(entry.zone(), 0) >= 0)
            .map(Roster.Entry::address)
            .toList();
    return addresses.isEmpty() ? roster.listAddresses() : addresses;
  }

  boolean isHolder(long fileId, NodeAddress node) {
    Holders holders = getHolders(fileId);
    return hasAddress(holders.primary(), node) || hasAddress(holders.secondary(), node);
  }

  /**
   * Returns an available worker that is not {@code excluded}, or null if there is none. The choice
   * for {@code key} changes only if that worker becomes unavailable, or the roster changes.
   */
  @Nullable WorkerState findSubstitute(long key, Set<NodeAddress> excluded) {
    WorkerState worker =
        findSubstitute(key, excluded, other -> !other.isSlow() && !isJoining(other));
    return worker != null ? worker : findSubstitute(key, excluded, _ -> true);
  }

  /** Like {@link #findSubstitute}, but outside the zone of {@code node} if possible. */
  @Nullable WorkerState findReplacement(NodeAddress node, long key, Set<NodeAddress> excluded) {
    WorkerState replaced = membership.findWorker(node);
    WorkerState worker =
        replaced == null
            ? null
            : findSubstitute(
                key,
                excluded,
                other ->
                    !other.isSlow()
                        && !isJoining(other)
                        && !other.getProcess().mayFailWith(replaced.getProcess()));
    return worker != null ? worker : findSubstitute(key, excluded);
  }

  private static boolean isResponsive(@Nullable WorkerState worker) {
    return worker != null && !worker.isSlow();
  }

  private @Nullable WorkerState findSubstitute(
      long key, Set<NodeAddress> excluded, Predicate<WorkerState> filter) {
    List<Membership.Member> reachable = membership.getReachableMembers();
    List<Roster.Entry> roster = membership.getRoster().workers();
    long hash = Hashing.mix(key + 1);
    for (int probe = 0; probe < roster.size() + reachable.size(); probe++) {
      NodeAddress address =
          probe < roster.size()
              ? roster.get(Hashing.toBucket(Hashing.mix(hash + probe), roster.size())).address()
              : reachable.get(Math.floorMod(hash + probe, reachable.size())).address();
      WorkerState worker = selectIfEligible(membership.findWorker(address), excluded);
      if (worker != null && filter.test(worker)) {
        return worker;
      }
    }
    return null;
  }

  @Override
  public void close() {
    closed = true;
  }

  private Holders getHolders(long fileId) {
    return holdersByShard.getAcquire(ShardAssignment.getShard(fileId));
  }

  private static boolean hasAddress(@Nullable WorkerState worker, NodeAddress address) {
    return worker != null && worker.getAddress().equals(address);
  }

  private static @Nullable WorkerState selectIfEligible(
      @Nullable WorkerState worker, Set<NodeAddress> excluded) {
    return worker != null
            && worker.isAvailable()
            && (excluded.isEmpty() || !excluded.contains(worker.getAddress()))
        ? worker
        : null;
  }

  private <T> Map<WorkerState, Load<T>> groupByWorker(
      List<T> all, Units<T> units, Set<NodeAddress> excluded) {
    Map<WorkerState, Load<T>> loads = new LinkedHashMap<>();
    for (T unit : all) {
      WorkerState worker = findWorker(units.id.applyAsLong(unit), excluded);
      if (worker == null) {
        return new LinkedHashMap<>();
      }
      Load<T> load = loads.computeIfAbsent(worker, _ -> new Load<>());
      load.units.add(unit);
      load.rowCount += units.rowCount.applyAsLong(unit);
    }
    return loads;
  }

  private static <T> Map<NodeAddress, List<T>> toAssignments(Map<WorkerState, Load<T>> loads) {
    Map<NodeAddress, List<T>> assignments = new LinkedHashMap<>();
    loads.forEach(
        (worker, load) -> {
          if (!load.units.isEmpty()) {
            assignments.put(worker.getAddress(), load.units);
          }
        });
    return assignments;
  }

  private <T> void balanceLoads(
      Map<WorkerState, Load<T>> loads, Units<T> units, Set<NodeAddress> excluded) {
    // A running task is taken to be half done, and as large as one of this scan.
    double rowsPerRunningTask = computeMeanRowCount(loads) / 2;
    loads.forEach(
        (worker, load) -> load.rowCount += rowsPerRunningTask * worker.getRunningTaskCount());
    double maxRowCount = MAX_RELATIVE_LOAD * 2 * rowsPerRunningTask;
    for (WorkerState worker : List.copyOf(loads.keySet())) {
      Load<T> load = requireNonNull(loads.get(worker));
      double cost = worker.getRelativeCost();
      if (cost * load.rowCount <= maxRowCount || !worker.hasWarmReplicas()) {
        continue;
      }
      load.units.removeIf(
          unit -> {
            WorkerState secondary =
                selectIfEligible(getHolders(units.id.applyAsLong(unit)).secondary(), excluded);
            long rowCount = units.rowCount.applyAsLong(unit);
            if (secondary == null
                || secondary.equals(worker)
                || secondary.isSlow()
                || cost * load.rowCount <= maxRowCount
                || !units.isReplicated.test(unit)) {
              return false;
            }
            Load<T> other = loads.get(secondary);
            if (other == null) {
              other = new Load<>();
              other.rowCount = rowsPerRunningTask * secondary.getRunningTaskCount();
              loads.put(secondary, other);
            }
            if (secondary.getRelativeCost() * (other.rowCount + MOVED_FILE_COST * rowCount)
                >= cost * load.rowCount) {
              return false;
            }
            other.units.add(unit);
            other.rowCount += rowCount;
            load.rowCount -= rowCount;
            return true;
          });
    }
  }

  private static <T> double computeMeanRowCount(Map<WorkerState, Load<T>> loads) {
    return loads.values().stream().mapToDouble(load -> load.rowCount).average().orElse(0);
  }

  private boolean startUpdateIfNeeded() {
    if (!closed
        && membership.getRoster().version() != settledVersion
        && isUpdating.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            try {
              moveShards(membership.getRoster());
            } finally {
              isUpdating.set(false);
            }
          });
    }
    return !closed;
  }

  private void moveShards(Roster roster) {
    if (!assignment.matches(roster)) {
      assignment = new ShardAssignment(roster.workers());
    }
    boolean isSettled = true;
    Map<NodeAddress, WorkerState> workers = new HashMap<>();
    for (Roster.Entry process : roster.workers()) {
      WorkerState worker = membership.findWorker(process.address());
      if (worker != null && worker.getProcess().equals(process)) {
        workers.put(process.address(), worker);
      } else {
        isSettled = false;
      }
    }
    // By worker, the shards that it holds minus those that it awaits.
    Map<WorkerState, Integer> shardBalances = new HashMap<>();
    for (int shard = 0; shard < ShardAssignment.SHARD_COUNT; shard++) {
      List<NodeAddress> addresses = assignment.listHolders(shard);
      Holders target =
          new Holders(
              addresses.isEmpty() ? null : workers.get(addresses.get(0)),
              addresses.size() < 2 ? null : workers.get(addresses.get(1)));
      Holders current = holdersByShard.get(shard);
      if (hasHandedOver(current.primary(), roster) && hasHandedOver(current.secondary(), roster)) {
        holdersByShard.set(shard, target);
      } else {
        isSettled &= current.equals(target);
      }
      WorkerState owner = target.primary();
      if (owner != null) {
        shardBalances.merge(
            owner, holdersByShard.get(shard).contains(owner) ? 1 : -1, Integer::sum);
      }
    }
    shardBalances.values().removeIf(balance -> balance >= 0);
    joiningWorkers = Set.copyOf(shardBalances.keySet());
    if (isSettled) {
      settledVersion = roster.version();
    }
  }

  private static boolean hasHandedOver(@Nullable WorkerState holder, Roster roster) {
    return holder == null
        || !holder.isAvailable()
        || holder.getReplicatedVersion() >= roster.version();
  }
}
