package io.wharf.exec.adopt;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ChunkVerifier;
import io.wharf.storage.parquet.ChunkVerifier.BatchCheck;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.storage.parquet.RowGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Reads the adopted columns of files once, so that later scans can rely on their statistics.
 * Thread-safe.
 */
final class ContentVerifier {
  /** A reader may buffer a whole column chunk, so few large files are read at once. */
  private static final int CONCURRENT_LARGE_FILE_COUNT = 2;

  /** A {@link RowDigest} takes eight bytes for each row, however well the file is compressed. */
  private static final int MAX_SMALL_FILE_ROW_COUNT = 1 << 16;

  private final Semaphore largeFilePermits = new Semaphore(CONCURRENT_LARGE_FILE_COUNT);
  private final Executor executor;
  private final TaskContext task;

  ContentVerifier(Executor executor, TaskContext task) {
    this.executor = executor;
    this.task = task;
  }

  void verifyColumns(
      RangeReader input,
      ParquetFooter footer,
      List<ParquetColumn> columns,
      Map<ParquetColumn, BatchCheck> checksByColumn) {
    boolean isLoaded = input instanceof RangeReader.LoadedObject;
    int permitCount = isLoaded && footer.getRowCount() <= MAX_SMALL_FILE_ROW_COUNT ? 0 : 1;
    ChunkVerifier verifier =
        new ChunkVerifier(
            isLoaded ? input : new BlockingReader(input),
            () -> {
              task.checkCanceled();
              MorselScheduler.yieldIfPreempted();
            });
    largeFilePermits.acquireUninterruptibly(permitCount);
    try {
      CompletableFuture.runAsync(
              () -> {
                for (RowGroup group : footer.getRowGroups()) {
                  columns.forEach(
                      column ->
                          verifier.verifyChunk(
                              group.getChunk(column),
                              checksByColumn.getOrDefault(column, BatchCheck.NONE)));
                }
              },
              executor)
          .join();
    } finally {
      largeFilePermits.release(permitCount);
    }
  }

  /** Releases the caller's CPU slot during each read. */
  private record BlockingReader(RangeReader input) implements RangeReader {
    @Override
    public String getName() {
      return input.getName();
    }

    @Override
    public long getSize() {
      return input.getSize();
    }

    @Override
    public void read(long offset, int length, byte[] target) {
      MorselScheduler.callBlocking(
          () -> {
            try {
              input.read(offset, length, target);
              return target;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }
}
