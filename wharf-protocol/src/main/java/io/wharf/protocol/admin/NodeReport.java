package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.Map;

/** The resources of one node at one moment. Counters start with the node's process. */
public record NodeReport(
    String zone,
    long startMillis,
    boolean draining,
    int threadCount,
    Heap heap,
    Cpu cpu,
    Usage usage,
    long cacheLimitBytes,
    long queryMemoryLimitBytes,
    long spilledBytes,
    Map<StoreOperation, StoreCalls> storeCalls) {
  /** Asks a node for its report. */
  public record FetchNodeReport() implements Request<NodeReport> {}

  /**
   * The JVM's heap.
   *
   * @param afterCollectionBytes what the last collection of each generation left
   */
  public record Heap(long usedBytes, long afterCollectionBytes, long maxBytes) {}

  /**
   * The CPU time of the process.
   *
   * @param busyCores the CPU seconds that it used in the last second
   */
  public record Cpu(long totalNanos, double busyCores) {}

  /**
   * What caches and statements hold.
   *
   * @param taskCount the task attempts that run or hold output
   * @param systemTaskCount those of them that belong to no user's statement, such as compaction's
   */
  public record Usage(long cacheBytes, long queryMemoryBytes, int taskCount, int systemTaskCount) {}

  /** A class of calls to the object store. */
  public enum StoreOperation {
    READ,
    WRITE,
    LIST,
    DELETE
  }

  /** The ended calls of one {@link StoreOperation}. */
  public record StoreCalls(long callCount, long errorCount, long byteCount, long totalNanos) {}
}
