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

  /**
   * Starts to fetch what decoding rows [startRow, endRow) of the row group needs.
   *
   * @param fetchesChunk whether the row group's other segments will probably need the rest of the
   *     chunk, which then comes with the same request
   */
  ChunkPrefetch(
      RangeReader input, ColumnChunk chunk, int startRow, int endRow, boolean fetchesChunk) {
    this.input = input;
    CompletableFuture<?> chunkFetch =
        fetchesChunk && chunk.getCompressedBytes() <= MAX_BYTES
            ? CompletableFuture.allOf(
                chunk.listRanges().stream()
                    .map(range -> startPrefetch(input, range))
                    .toArray(CompletableFuture<?>[]::new))
            : CompletableFuture.completedFuture(true);
    this.parts =
        CompletableFuture.supplyAsync(
            () ->
                chunk.locateRows(input, startRow, endRow).stream()
                    .filter(range -> range.getLength() <= MAX_BYTES)
                    .map(range -> startFetch(input, range, chunkFetch))
                    .toList(),
            StoreThrottle::startThread);
  }

  private static CompletableFuture<Void> startPrefetch(RangeReader input, ByteRange range) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            input.prefetch(range.startOffset(), (int) range.getLength());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        StoreThrottle::startThread);
  }

  private static Part startFetch(
      RangeReader input, ByteRange range, CompletableFuture<?> chunkFetch) {
    Supplier<byte[]> fetch =
        () -> {
          // If the chunk has not arrived, the read fetches the range itself.
          boolean _ = chunkFetch.handle((_, _) -> true).join();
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
