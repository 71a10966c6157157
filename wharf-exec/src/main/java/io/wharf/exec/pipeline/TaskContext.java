package io.wharf.exec.pipeline;

import io.wharf.exec.spill.SpillQuota;
import io.wharf.memory.MemoryPool;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.RoundTripCounter;
import io.wharf.vector.BatchSource;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What the operators of one task attempt need from their node. Thread-safe. */
public interface TaskContext {
  EvaluationContext getEvaluationContext();

  /** Returns the rows of a Scan, ExternalInput or ExchangeInput that belong to this task. */
  BatchSource openSource(PlanNode leaf);

  /** Returns whether aggregations may use and store the partial results of files. */
  default boolean usesResultCache() {
    return false;
  }

  /**
   * Returns whether the statement writes rows or position deletes, and so seldom reads its input
   * again.
   */
  default boolean modifiesRows() {
    return false;
  }

  /** Returns whether the buffer of rows for the client is full. */
  default boolean isWaitingForClient() {
    return false;
  }

  /** Returns null unless the statement is an EXPLAIN ANALYZE. */
  default @Nullable OperatorProfiler getProfiler() {
    return null;
  }

  /** Adds to the counts of the partitions that spilled joins have to join, and have joined. */
  default void recordJoinPartitions(int addedCount, int finishedCount) {}

  default RoundTripCounter getRoundTrips() {
    return new RoundTripCounter();
  }

  int getTaskIndex();

  int getTaskCount();

  /** Returns the statement's pool on this node. */
  MemoryPool getMemoryPool();

  /** Returns an existing directory for spill files. Whoever creates a file deletes it. */
  Path getSpillDirectory();

  /** Returns the limit on the spill files of the statement on this node. */
  default SpillQuota getSpillQuota() {
    return SpillQuota.UNLIMITED;
  }

  /**
   * Throws 57014 if the task was canceled. Called at least once for each morsel and in long loops.
   */
  void checkCanceled();
}
