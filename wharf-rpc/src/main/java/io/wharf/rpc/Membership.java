package io.wharf.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.vector.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's failure detector, and its copy of the {@link Roster}. Workers announce
 * themselves, and the coordinator probes them. It has no thread: timers and replies drive it.
 * Thread-safe.
 *
 * <p>Invariant: timeouts are counted in timer ticks, so a stall of this node uses up one tick and
 * not a whole timeout. Otherwise a stalled coordinator would suspect all workers.
 */
public final class Membership implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
  private static final int TICKS_PER_SECOND = 10;
  private static final int MIN_PROBE_INTERVAL_TICKS = 2;
  private static final int MAX_PROBE_INTERVAL_TICKS = 8;
  private static final int PROBES_PER_TICK = 40;
  private static final int ADMISSION_RETRY_TICKS = TICKS_PER_SECOND / 2;
  private static final int SUSPICION_TICKS = TICKS_PER_SECOND;

  /** Longer than a reboot, so that a worker which returns finds its shards unchanged. */
  private static final int ABSENCE_TICKS = 5 * 60 * TICKS_PER_SECOND;

  private static final int FORGET_TICKS = 2 * ABSENCE_TICKS;

  /**
   * A worker's process. {@code incarnation} changes when it restarts. A {@code draining} one is
   * still reachable, but is left out of {@link #getReachableMembers}.
   *
   * @param cacheBytes the limit of its caches in memory
   */
  public record Member(
      NodeAddress address,
      long incarnation,
      String zone,
      int threadCount,
      long cacheBytes,
      boolean draining) {}

  /** A known worker, and whether it answers. */
  public record MemberStatus(Member member, boolean reachable) {}

  /**
   * How far a worker has copied its hot files to their other holders.
   *
   * @param rosterVersion the newest roster for which it has offered all of them
   * @param isComplete whether nearly all of its scans are of files that have such a copy
   */
  public record Replication(long rosterVersion, boolean isComplete) {}

  /** Decides whether a worker's process may get tasks. */
  public interface AdmissionCheck {
    /** Never blocks. A failure refuses the process, and false admits it until the next check. */
    CompletableFuture<Boolean> checkWorker(NodeAddress address);
  }

  /** Asks for {@link #hasEnoughWorkers}. */
  public record HasEnoughWorkers() implements Request<Boolean> {}

  record Announce(Roster.Entry process) implements Request<Acknowledgement> {}

  /** {@code roster} is null if the worker has reported {@code rosterVersion} before. */
  record Probe(NodeAddress coordinator, long rosterVersion, @Nullable Roster roster)
      implements Request<ProbeReply> {}

  /** {@code roster} is null unless it is newer than the coordinator's. */
  record ProbeReply(
      Member member, long rosterVersion, @Nullable Roster roster, Replication replication) {}

  private final Transport transport;
  private final Clock clock;

  /** Null if every worker is admitted. */
  private final @Nullable AdmissionCheck admissionCheck;

  private final Map<NodeAddress, WorkerState> workers = new ConcurrentHashMap<>();
  private volatile Roster roster = Roster.EMPTY;
  private volatile List<Member> reachableMembers = List.of();
  private volatile List<Member> responsiveMembers = List.of();
  private volatile boolean closed;

  @GuardedBy("this")
  private final SlowWorkerDetector slowWorkers = new SlowWorkerDetector();

  @GuardedBy("this")
  private long tick;

  public Membership(Transport transport, Clock clock) {
    this(transport, clock, null);
  }

  public Membership(Transport transport, Clock clock, @Nullable AdmissionCheck admissionCheck) {
    this.admissionCheck = admissionCheck;
    this.transport = transport;
    this.clock = clock;
    transport.registerNonBlocking(
        Announce.class,
        announce -> {
          createProbe(addWorker(announce.process())).ifPresent(Runnable::run);
          return Acknowledgement.INSTANCE;
        });
    transport.registerNonBlocking(HasEnoughWorkers.class, _ -> hasEnoughWorkers());

    clock.repeat(
        Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND),
        () -> {
          if (closed) {
            return false;
          }
          advanceTick().forEach(Runnable::run);
          return true;
        });
  }

  /**
   * Adds those of {@code candidates} that answer as workers. A worker announces itself only to the
   * coordinators that it was started with.
   */
  public void discoverWorkers(List<NodeAddress> candidates) {
    for (NodeAddress address : candidates) {
      if (!workers.containsKey(address)) {
        var _ =
            transport
                .call(address, new Probe(transport.getAddress(), roster.version(), null))
                .thenAccept(reply -> addWorker(toEntry(address, reply)));
      }
    }
  }

  public Roster getRoster() {
    return roster;
  }

  /** Returns the workers that answer and are not draining, in the order of their addresses. */
  public List<Member> getReachableMembers() {
    return reachableMembers;
  }

  /** Returns {@link #getReachableMembers} without the slow ones, unless there is no other. */
  public List<Member> getResponsiveMembers() {
    return responsiveMembers;
  }

  /**
   * Returns whether at least half of the roster, and at least one worker, serves and is not new.
   */
  public boolean hasEnoughWorkers() {
    long servingCount =
        workers.values().stream().filter(worker -> worker.isAvailable() && !worker.isNew()).count();
    return servingCount > 0 && 2 * servingCount >= roster.workers().size();
  }

  /** See {@link WorkerState#isSlow}. */
  public boolean isSlow(NodeAddress address) {
    WorkerState worker = workers.get(address);
    return worker != null && worker.isSlow();
  }

  public List<MemberStatus> getStatuses() {
    return workers.values().stream().map(WorkerState::getStatus).toList();
  }

  /** Returns null if no worker is known at {@code address}. */
  public @Nullable WorkerState findWorker(NodeAddress address) {
    return workers.get(address);
  }

  public boolean isReachable(NodeAddress address) {
    WorkerState worker = workers.get(address);
    return worker != null && !worker.suspected;
  }

  /** Suspects a worker whose connection has failed, until it answers a probe. */
  public synchronized void suspect(WorkerState worker) {
    if (!worker.suspected) {
      worker.suspected = true;
      recordChange(worker);
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private static Roster.Entry toEntry(NodeAddress address, ProbeReply reply) {
    return new Roster.Entry(address, reply.member().incarnation(), reply.member().zone());
  }

  private WorkerState addWorker(Roster.Entry process) {
    return workers.computeIfAbsent(process.address(), _ -> createWorker(process));
  }

  private WorkerState createWorker(Roster.Entry process) {
    WorkerState worker = new WorkerState(process);
    worker.isAdmitted = admissionCheck == null;
    worker.suspected = !worker.isAdmitted;
    return worker;
  }

  @GuardedBy("this")
  private void checkAdmissionIfDue(WorkerState worker) {
    if (admissionCheck != null && tick >= worker.admissionTick) {
      worker.admissionTick = Long.MAX_VALUE;
      var _ =
          admissionCheck
              .checkWorker(worker.getAddress())
              .whenCompleteAsync(
                  (isFinal, _) -> {
                    recordAdmission(worker, isFinal);
                    createProbe(worker).ifPresent(Runnable::run);
                  },
                  Thread::startVirtualThread);
    }
  }

  /** {@code isFinal} is null if the worker was refused. */
  private synchronized void recordAdmission(WorkerState worker, @Nullable Boolean isFinal) {
    worker.isAdmitted = isFinal != null;
    if (isFinal == null || !isFinal) {
      worker.admissionTick = tick + ADMISSION_RETRY_TICKS;
    }
  }

  /** Returns the probes to send, outside the lock. */
  private synchronized List<Runnable> advanceTick() {
    tick++;
    int intervalTicks =
        Math.clamp(
            workers.size() / PROBES_PER_TICK, MIN_PROBE_INTERVAL_TICKS, MAX_PROBE_INTERVAL_TICKS);
    long previousVersion = roster.version();
    updateRoster();
    List<Runnable> probes = new ArrayList<>();
    for (WorkerState worker : List.copyOf(workers.values())) {
      // A coordinator that reaches no worker is probably cut off, so that time is no absence.
      boolean countsTick =
          !reachableMembers.isEmpty() || worker.missedHeartbeatCount.get() < SUSPICION_TICKS;
      worker.advanceTick();
      int missedHeartbeatCount = worker.missedHeartbeatCount.addAndGet(countsTick ? 1 : 0);
      if (missedHeartbeatCount > FORGET_TICKS && !roster.workers().contains(worker.getProcess())) {
        workers.remove(worker.getAddress());
        continue;
      }
      if (worker.hasPendingProbe
          && Math.min(missedHeartbeatCount, tick - worker.probeTick) >= SUSPICION_TICKS) {
        worker.hasPendingProbe = false;
        suspect(worker);
      }
      // Each worker has its own phase, so that probes do not leave in bursts.
      if (roster.version() != previousVersion && workers.size() <= PROBES_PER_TICK) {
        createProbe(worker).ifPresent(probes::add);
      } else if (Math.floorMod(tick + worker.getProcess().incarnation(), intervalTicks) == 0
          || SlowWorkerDetector.needsFrequentProbes(worker)) {
        scheduleProbe(worker);
      }
    }
    slowWorkers.advanceTick(workers.values(), tick);
    updateResponsiveMembers();
    return probes;
  }

  /** The delay varies, so that probes also meet the pauses of a worker that stops every 100 ms. */
  @GuardedBy("this")
  private void scheduleProbe(WorkerState worker) {
    long hash = Hashing.mix(tick + worker.getProcess().incarnation());
    clock.schedule(
        Duration.ofMillis(Math.floorMod(hash, 1000 / TICKS_PER_SECOND)),
        () -> createProbe(worker).ifPresent(Runnable::run));
  }

  /** Returns nothing if {@code worker} has yet to answer the last probe. */
  private synchronized Optional<Runnable> createProbe(WorkerState worker) {
    if (worker.hasPendingProbe || closed) {
      return Optional.empty();
    }
    worker.hasPendingProbe = true;
    worker.probeTick = tick;
    long startNanos = clock.getNanos();
    worker.probeStartNanos = startNanos;
    Probe probe =
        new Probe(transport.getAddress(), roster.version(), hasRoster(worker) ? null : roster);
    return Optional.of(
        () -> {
          var _ =
              transport
                  .callNonBlocking(worker.getAddress(), probe)
                  .whenComplete((reply, _) -> handleOutcome(worker, startNanos, reply));
        });
  }

  private boolean isListedReachable(WorkerState worker) {
    return reachableMembers.stream()
        .anyMatch(member -> member.address().equals(worker.getAddress()));
  }

  private boolean hasRoster(WorkerState worker) {
    ProbeReply reply = worker.lastReply;
    return reply != null && reply.rosterVersion() == roster.version();
  }

  /** {@code reply} is null if the probe failed. */
  private synchronized void handleOutcome(
      WorkerState probed, long startNanos, @Nullable ProbeReply reply) {
    if (!probed.equals(workers.get(probed.getAddress()))) {
      return;
    }
    boolean isLatest = probed.probeStartNanos == startNanos;
    probed.hasPendingProbe &= !isLatest;
    if (reply == null) {
      if (isLatest) {
        suspect(probed);
      }
      return;
    }
    WorkerState worker = probed;
    if (reply.member().incarnation() != probed.getProcess().incarnation()) {
      probed.suspected = true;
      transport.discardConnections(probed.getAddress());
      worker = createWorker(toEntry(probed.getAddress(), reply));
      workers.put(worker.getAddress(), worker);
    }
    MemberStatus previous = worker.getStatus();
    if (isLatest && worker.lastReply != null) {
      slowWorkers.recordProbe(worker, clock.getNanos() - startNanos);
    }
    worker.answeredProbeNanos = startNanos;
    worker.lastReply = reply;
    worker.suspected = !worker.isAdmitted;
    if (worker.isAdmitted) {
      worker.recordReply();
    }
    checkAdmissionIfDue(worker);
    // A new process that is not admitted yet must also replace its predecessor as a member.
    if (worker.isAdmitted ? !previous.equals(worker.getStatus()) : isListedReachable(worker)) {
      recordChange(worker);
    }
    if (reply.roster() != null && reply.roster().version() > roster.version()) {
      reply.roster().workers().forEach(this::addWorker);
      roster = reply.roster();
    }
  }

  /**
   * Only a reply that was sent under the current roster changes a worker's entry. An older one
   * would undo what another coordinator has seen since.
   */
  @GuardedBy("this")
  private void updateRoster() {
    Map<NodeAddress, Roster.Entry> entries = new HashMap<>();
    roster.workers().forEach(entry -> entries.put(entry.address(), entry));
    for (WorkerState worker : workers.values()) {
      boolean isCurrent = !worker.suspected && hasRoster(worker);
      boolean isAbsent = worker.missedHeartbeatCount.get() > ABSENCE_TICKS;
      if (isAbsent || (isCurrent && worker.isDraining())) {
        if (entries.remove(worker.getAddress()) != null && isAbsent) {
          // Another coordinator may reach the worker and add it again.
          worker.missedHeartbeatCount.set(SUSPICION_TICKS);
        }
      } else if (isCurrent) {
        entries.put(worker.getAddress(), worker.getProcess());
      }
    }
    roster = roster.withWorkers(List.copyOf(entries.values()));
  }

  @GuardedBy("this")
  private void recordChange(WorkerState worker) {
    LOGGER.info(
        "worker {} is {}",
        worker,
        worker.suspected ? "unreachable" : worker.isDraining() ? "draining" : "reachable");
    reachableMembers =
        getStatuses().stream()
            .filter(status -> status.reachable() && !status.member().draining())
            .map(MemberStatus::member)
            .sorted(Comparator.comparing(Member::address))
            .toList();
    updateResponsiveMembers();
  }

  @GuardedBy("this")
  private void updateResponsiveMembers() {
    List<Member> members =
        reachableMembers.stream().filter(member -> !isSlow(member.address())).toList();
    responsiveMembers = members.isEmpty() ? reachableMembers : members;
  }
}
