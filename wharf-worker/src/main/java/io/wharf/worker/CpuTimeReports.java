package io.wharf.worker;

import io.wharf.exec.morsel.CpuAccount;
import io.wharf.protocol.admin.TakeCpuTimes;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The CPU time of users' plans that their coordinators have yet to fetch. It includes that of
 * canceled, failed and hedged tasks, which send no reply. Thread-safe.
 */
final class CpuTimeReports {
  /** Further plans of one coordinator go unreported until it asks. */
  private static final int MAX_PLAN_COUNT = 65_536;

  /** Invariant: a counter is in its coordinator's queue while it is not zero. */
  private record Counter(UUID planId, AtomicLong nanos) {}

  private final Map<NodeAddress, BlockingQueue<Counter>> queues = new ConcurrentHashMap<>();

  CpuTimeReports(RpcNode rpc) {
    rpc.register(TakeCpuTimes.class, request -> takeTimes(request.coordinator()));
  }

  /** Returns the consumer of the CPU nanoseconds of {@code statement}. */
  LongConsumer createRecorder(StatementContext statement) {
    if (statement.userName().equals(CpuAccount.SYSTEM_USER)) {
      return _ -> {};
    }
    BlockingQueue<Counter> queue = getQueue(statement.coordinator());
    Counter counter = new Counter(statement.statementId(), new AtomicLong());
    return nanos -> {
      if (nanos > 0 && counter.nanos().getAndAdd(nanos) == 0 && !queue.offer(counter)) {
        counter.nanos().set(0);
      }
    };
  }

  private Map<UUID, Long> takeTimes(NodeAddress coordinator) {
    List<Counter> counters = new ArrayList<>();
    getQueue(coordinator).drainTo(counters);
    Map<UUID, Long> nanosByPlanId = new HashMap<>();
    counters.forEach(
        counter -> nanosByPlanId.merge(counter.planId(), counter.nanos().getAndSet(0), Long::sum));
    return nanosByPlanId;
  }

  private BlockingQueue<Counter> getQueue(NodeAddress coordinator) {
    return queues.computeIfAbsent(coordinator, _ -> new LinkedBlockingQueue<>(MAX_PLAN_COUNT));
  }
}
