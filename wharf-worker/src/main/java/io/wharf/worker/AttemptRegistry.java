package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.AttemptId;
import io.wharf.protocol.task.FetchScanProgress;
import io.wharf.protocol.task.FindEndedStatements;
import io.wharf.protocol.task.FindIdleStatements;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.Polling;
import io.wharf.rpc.RpcNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attempts on this node that run or hold output. It releases those whose coordinator no longer
 * needs them.
 */
final class AttemptRegistry implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptRegistry.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_FAILED_CHECK_COUNT = 3;
  private static final long IDLE_CHECK_TIMEOUT_MILLIS = 1000;

  private final RpcNode rpc;
  private final Map<AttemptId, Attempt> attempts = new ConcurrentHashMap<>();
  private final Map<NodeAddress, Integer> failedCheckCounts = new HashMap<>();
  private final PeriodicTask checks;

  /** A release can overtake its attempt's request, which may also have to wait before it starts. */
  private final Cache<AttemptId, Boolean> earlyReleases =
      Caffeine.newBuilder()
          .expireAfterWrite(CHECK_INTERVAL.multipliedBy(2))
          .executor(Runnable::run)
          .build();

  private volatile boolean refusesAttempts;
  private final LongAdder startedCount = new LongAdder();

  AttemptRegistry(RpcNode rpc) {
    this(rpc, CHECK_INTERVAL);
  }

  AttemptRegistry(RpcNode rpc, Duration checkInterval) {
    this.rpc = rpc;
    this.checks =
        PeriodicTask.start("attempt expiry", checkInterval, this::releaseAbandonedAttempts);
  }

  void add(AttemptId id, Attempt attempt) {
    startedCount.increment();

    // In this order, either drain() sees the attempt or the attempt sees the refusal.
    attempts.put(id, attempt);
    if (earlyReleases.getIfPresent(id) != null) {
      release(id);
    }
    if (refusesAttempts) {
      release(id);
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW, "node %s is draining", rpc.getAddress());
    }
  }

  /** Refuses new attempts, and returns the number that are still needed after {@code timeout}. */
  int drain(Duration timeout) throws InterruptedException {
    refusesAttempts = true;
    return Polling.waitUntil(timeout, () -> countNeededAttempts() == 0) ? 0 : countNeededAttempts();
  }

  /** An idle cursor may never fetch again. If it does, its coordinator repeats the lost tasks. */
  private int countNeededAttempts() {
    List<Attempt> remaining = listAttempts();
    if (!remaining.stream().allMatch(Attempt::isIdle)) {
      return remaining.size();
    }
    Set<UUID> idleIds = new HashSet<>();
    groupStatementIds(remaining)
        .forEach(
            (coordinator, ids) ->
                idleIds.addAll(
                    rpc.call(coordinator, new FindIdleStatements(ids))
                        .orTimeout(IDLE_CHECK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> List.of())
                        .join()));
    return (int)
        remaining.stream()
            .filter(attempt -> !idleIds.contains(attempt.getStatement().statementId()))
            .count();
  }

  private static Map<NodeAddress, List<UUID>> groupStatementIds(List<Attempt> attempts) {
    return attempts.stream()
        .map(Attempt::getStatement)
        .collect(
            Collectors.groupingBy(
                StatementContext::coordinator,
                Collectors.mapping(StatementContext::statementId, Collectors.toList())));
  }

  Attempt get(AttemptId id) {
    Attempt attempt = attempts.get(id);
    if (attempt == null) {
      throw WharfException.format(
          SqlState.IO_ERROR,
          "node %s no longer holds attempt %d of statement %s",
          rpc.getAddress(),
          id.number(),
          id.statementId());
    }
    return attempt;
  }

  List<Attempt> listAttempts() {
    return List.copyOf(attempts.values());
  }

  boolean isCanceledBeforeStart(AttemptId id) {
    return earlyReleases.getIfPresent(id) != null;
  }

  int countAttempts(String userName) {
    return (int)
        attempts.values().stream()
            .filter(attempt -> attempt.getStatement().userName().equals(userName))
            .count();
  }

  TaskActivity getActivity() {
    return new TaskActivity(startedCount.sum(), attempts.size());
  }

  int getAttemptCount() {
    return attempts.size();
  }

  List<FetchScanProgress.Progress> listProgress(FetchScanProgress request) {
    List<FetchScanProgress.Progress> progress = new ArrayList<>();
    for (AttemptId id : request.attempts()) {
      Attempt attempt = attempts.get(id);
      if (attempt != null) {
        progress.add(
            new FetchScanProgress.Progress(
                id, attempt.getScanStatistics().scannedRowCount(), attempt.estimateProgress()));
      }
    }
    return progress;
  }

  /** Releases an attempt that may not have started yet. It never blocks. */
  void cancel(AttemptId id) {
    // In this order, either add() sees the early release or this sees the attempt.
    Attempt known = attempts.get(id);
    if (known == null || known.mayRestart()) {
      earlyReleases.put(id, true);
    }
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      attempt.cancel();
      Thread.startVirtualThread(() -> release(id));
    }
  }

  void release(AttemptId id) {
    Attempt attempt = attempts.remove(id);
    if (attempt != null) {
      attempt.release();
    }
  }

  @Override
  public void close() {
    checks.close();
    attempts.keySet().forEach(this::release);
  }

  private void releaseAbandonedAttempts() {
    Map<NodeAddress, List<UUID>> statementIds = groupStatementIds(listAttempts());
    failedCheckCounts.keySet().retainAll(statementIds.keySet());
    Set<UUID> ended = new HashSet<>();
    statementIds.forEach(
        (coordinator, ids) -> {
          try {
            ended.addAll(rpc.call(coordinator, new FindEndedStatements(ids)).join());
            failedCheckCounts.remove(coordinator);
          } catch (CompletionException e) {
            if (failedCheckCounts.merge(coordinator, 1, Integer::sum) >= MAX_FAILED_CHECK_COUNT) {
              LOGGER.warn(
                  "releasing the attempts of {} statements of coordinator {}, which does not answer: {}",
                  ids.size(),
                  coordinator,
                  e.getMessage());
              ended.addAll(ids);
            }
          }
        });
    attempts.keySet().stream()
        .filter(id -> ended.contains(id.statementId()))
        .forEach(this::release);
  }
}
