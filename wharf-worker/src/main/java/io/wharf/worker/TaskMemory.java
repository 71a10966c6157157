package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.MemoryQuota;
import io.wharf.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/** Divides a node's operator memory among users and their tasks. Thread-safe. */
final class TaskMemory {
  private final MemoryPool nodePool;
  private final String taskName;

  /** The pools of a user's tasks keep the user's pool alive. */
  private final LoadingCache<MemoryQuota, MemoryPool> userPools;

  TaskMemory(MemoryPool nodePool, NodeAddress address) {
    this.nodePool = nodePool;
    this.taskName = "task on node " + address;
    this.userPools =
        Caffeine.newBuilder()
            .weakValues()
            .build(quota -> nodePool.createChild(quota.userName(), quota.limitBytes()));
  }

  /** No task may take all of the memory, so short queries still run beside one that spills. */
  MemoryPool createTaskPool(@Nullable MemoryQuota quota) {
    MemoryPool parent = quota == null ? nodePool : userPools.get(quota);
    return parent.createChild(
        quota == null
            ? taskName
            : "%s under the wharf.max_memory of role \"%s\"".formatted(taskName, quota.userName()),
        parent.getLimitBytes() * 3 / 4);
  }
}
