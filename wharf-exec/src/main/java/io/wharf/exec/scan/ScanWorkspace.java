package io.wharf.exec.scan;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.ColumnBuffers;
import io.wharf.exec.cache.RowMask;
import io.wharf.exec.cache.RowSelection;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that reading a morsel needs. A thread keeps them from scan to scan, so a task
 * allocates none.
 */
final class ScanWorkspace {
  /**
   * The buffers of further columns are not kept, since any number of threads may have a workspace.
   */
  static final int MAX_NARROW_COLUMN_COUNT = 64;

  private static final ThreadLocal<@Nullable ScanWorkspace> IDLE_WORKSPACE = new ThreadLocal<>();

  /** A virtual thread lives for one task, so those share their workspaces. */
  private static final BlockingQueue<ScanWorkspace> SHARED_WORKSPACES =
      new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

  final RowMask mask = new RowMask();
  final RowSelection selection = new RowSelection();
  final long[] matchWords = new long[CachedFile.MAX_SEGMENT_ROWS / Long.SIZE];
  final int[] selectedRows = new int[Batch.MAX_ROWS];
  final long[] hashes = new long[Batch.MAX_ROWS];
  private final List<ColumnBuffers> buffers = new ArrayList<>();

  /** Null until the morsel reads a column that is not in memory. */
  private @Nullable ColumnDecoders decoders;

  /** Returns a workspace that no other caller holds, even on this thread. */
  static ScanWorkspace acquire() {
    ScanWorkspace workspace;
    if (Thread.currentThread().isVirtual()) {
      workspace = SHARED_WORKSPACES.poll();
    } else {
      workspace = IDLE_WORKSPACE.get();
      IDLE_WORKSPACE.set(null);
    }
    return workspace != null ? workspace : new ScanWorkspace();
  }

  /**
   * Returns the workspace to its thread. Not called after a failure, which may leave it
   * inconsistent.
   */
  void release() {
    releaseDecoders();
    if (buffers.size() > MAX_NARROW_COLUMN_COUNT) {
      buffers.subList(MAX_NARROW_COLUMN_COUNT, buffers.size()).clear();
    }
    if (Thread.currentThread().isVirtual()) {
      boolean _ = SHARED_WORKSPACES.offer(this);
    } else {
      IDLE_WORKSPACE.set(this);
    }
  }

  /** No reader of the decoders may be used afterward. */
  void releaseDecoders() {
    if (decoders != null) {
      decoders.release();
      decoders = null;
    }
  }

  /** Like {@link #releaseDecoders}, but their buffers are not reused. */
  void discardDecoders() {
    decoders = null;
  }

  ColumnBuffers getBuffers(int columnIndex) {
    while (buffers.size() <= columnIndex) {
      buffers.add(new ColumnBuffers());
    }
    return buffers.get(columnIndex);
  }

  ColumnDecoders getDecoders() {
    if (decoders == null) {
      decoders = ColumnDecoders.acquire();
    }
    return decoders;
  }
}
