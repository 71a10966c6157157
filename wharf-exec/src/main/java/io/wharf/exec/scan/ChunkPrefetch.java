package io.wharf.exec.scan;

import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.StoreThrottle;
import io.wharf.storage.RangeReader;
import io.wharf.storage.parquet.ByteRange;
import io.wharf.storage.parquet.ColumnChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * A reader of a remote file that fetches some pages of one column chunk in the background. So the
 * columns of a segment arrive in parallel, and while the first ones are decoded. Thread-safe.
 */
final class ChunkPrefetch implements RangeReader {
  /** Pages beyond this size are read on demand, which bounds the memory of a prefetch. */
  static final int MAX_BYTES = 8 << 20;

  private record Part(ByteRange range, CompletableFuture<byte[]> content) {}

  private final RangeReader input;

  /** Replaced by {@link #releaseBuffers}, since a reused column reader keeps its last input. */
  private volatile CompletableFuture<List<Part>> parts;

  /** Starts to fetch what decoding rows [startRow, endRow) of the row group needs. */
  ChunkPrefetch(RangeReader input, ColumnChunk chunk, int startRow, int endRow) {
    this.input = input;
    this.parts =
        CompletableFuture.supplyAsync(
            () ->
                chunk.locateRows(input, startRow, endRow).stream()
                    .filter(range -> range.getLength() <= MAX_BYTES)
                    .map(range -> startFetch(input, range))
                    .toList(),
            StoreThrottle::startThread);
  }

  private static Part startFetch(RangeReader input, ByteRange range) {
    Supplier<byte[]> fetch =
        () -> {
          byte[] content = new byte[(int) range.getLength()];
          try {
            input.read(range.startOffset(), content.length, content);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return content;
        };
    return new Part(range, CompletableFuture.supplyAsync(fetch, StoreThrottle::startThread));
  }

  @Override
  public String getName() {
    return input.getName();
  }

  @Override
  public long getSize() {
    return input.getSize();
  }

  /**
   * Waits until the chunk's page locations are known, so that a decoder does not fetch them too.
   */
  void awaitLocations() {
    List<Part> _ = awaitResult(parts);
  }

  @Override
  public void read(long offset, int length, byte[] target) throws IOException {
    for (Part part : awaitResult(parts)) {
      ByteRange range = part.range();
      if (offset >= range.startOffset() && offset + length <= range.endOffset()) {
        System.arraycopy(
            awaitResult(part.content()), (int) (offset - range.startOffset()), target, 0, length);
        return;
      }
    }
    input.read(offset, length, target);
  }

  @Override
  public long getReadAheadLimit(long offset) {
    for (Part part : awaitResult(parts)) {
      if (offset >= part.range().startOffset() && offset < part.range().endOffset()) {
        return part.range().endOffset();
      }
    }
    return getSize();
  }

  void releaseBuffers() {
    parts = CompletableFuture.completedFuture(List.of());
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.isDone() ? future.join() : MorselScheduler.callBlocking(future::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
