package io.wharf.worker;

import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.scan.KeySet;
import io.wharf.exec.scan.KeySetBuilder;
import io.wharf.exec.scan.KeySetStore;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.task.RunTask;
import io.wharf.sql.plan.Fragment;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One task's part of a key set. If the set may be stored, many keys go to the store as sorted runs,
 * so that neither the task's memory nor its reply grows with them. Thread-safe.
 */
final class KeySetOutput implements AutoCloseable {

  private static final int MIN_INLINE_KEYS = 1 << 10;

  private final Fragment.DynamicFilterSource source;
  private final RunTask task;
  private final KeySetStore store;
  private final KeySetBuilder builder;
  private final AtomicLong rowCount = new AtomicLong();
  private final Queue<byte[]> runs = new ConcurrentLinkedQueue<>();

  KeySetOutput(
      Fragment.DynamicFilterSource source, RunTask task, KeySetStore store, MemoryPool memoryPool) {
    this.source = source;
    this.task = task;
    this.store = store;
    this.builder =
        new KeySetBuilder(
            source.keys(),
            task.fragment().root().outputs(),
            memoryPool,
            source.isStorable() ? run -> storeRun(run, KeySetStore.MERGED_CHUNK_KEYS) : null);
  }

  /** Returns a sink for one thread. */
  BatchSink createSink() {
    return new StreamingSink(builder.createSink()) {
      @Override
      public boolean accept(Batch batch) {
        rowCount.addAndGet(batch.rowCount());
        return isAbandoned() || downstream.accept(batch);
      }
    };
  }

  private boolean isAbandoned() {
    return source.isSpeculative()
        && rowCount.get()
            > Fragment.DynamicFilterSource.MAX_SPECULATIVE_ROW_COUNT / task.taskCount();
  }

  /**
   * Returns serialized sets whose union is the task's keys, or none for a speculative set with too
   * many. Called after the sinks have finished.
   */
  List<byte[]> finish() {
    if (isAbandoned()) {
      return List.of();
    }
    KeySet remainder = builder.build();
    if (!source.isStorable()
        || remainder.getSize()
            <= Math.max(
                FastPath.STORED_KEY_SET.scaleLimit(MIN_INLINE_KEYS),
                FastPath.STORED_KEY_SET.getThreshold() / task.taskCount())) {
      runs.add(remainder.serializeForMessage());
    } else {
      FastPath.STORED_KEY_SET.recordUse();
      boolean isWholeSet = runs.isEmpty() && task.taskCount() == 1;
      storeRun(
          remainder, isWholeSet ? KeySetStore.SCANNED_CHUNK_KEYS : KeySetStore.MERGED_CHUNK_KEYS);
    }
    return List.copyOf(runs);
  }

  @Override
  public void close() {
    builder.close();
  }

  private void storeRun(KeySet run, int chunkKeyCount) {
    long startSequence = task.statement().startSequence();
    runs.add(store.write(run, chunkKeyCount, source.tableId(), startSequence).serialize());
  }
}
