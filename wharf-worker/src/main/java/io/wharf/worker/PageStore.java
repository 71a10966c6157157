package io.wharf.worker;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.spill.SpillFile;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.FetchPages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * The exchange output of one attempt: in memory while the pool allows, then in a file. Thread-safe.
 */
final class PageStore implements AutoCloseable {
  private sealed interface Page {}

  private record InMemory(byte[] bytes) implements Page {}

  private record Spilled(SpillFile file, SpillFile.Block block, long checksum) implements Page {}

  private record BucketId(int exchangeId, int bucket) {}

  private static final class Bucket {
    final List<Page> pages = new ArrayList<>();
    long byteCount;
  }

  private final MemoryReservation memory;
  private final SpillFile spillFile;
  private final Map<BucketId, Bucket> buckets = new HashMap<>();
  private final Map<Integer, List<Page>> pagesByExchangeId = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private boolean closed;

  PageStore(MemoryPool pool, SpillFile spillFile) {
    this.memory = pool.createReservation();
    this.spillFile = spillFile;
  }

  synchronized void addPage(int exchangeId, int bucketIndex, byte[] bytes) {
    if (closed) {
      throw new CancellationException();
    }
    Bucket bucket = getBucket(exchangeId, bucketIndex);
    bucket.pages.add(
        memory.tryResize(memory.getBytes() + bytes.length) ? new InMemory(bytes) : spill(bytes));
    bucket.byteCount += bytes.length;
  }

  /**
   * Numbers and describes the pages of a finished exchange. The result holds them if they total at
   * most {@code inlineBytes}.
   */
  synchronized ExchangeOutput describe(int exchangeId, int bucketCount, int inlineBytes) {
    int[] pageOffsets = new int[bucketCount + 1];
    long[] byteOffsets = new long[bucketCount + 1];
    List<Page> pages = new ArrayList<>();
    for (int index = 0; index < bucketCount; index++) {
      Bucket bucket = getBucket(exchangeId, index);
      pages.addAll(bucket.pages);
      pageOffsets[index + 1] = pages.size();
      byteOffsets[index + 1] = byteOffsets[index] + bucket.byteCount;
    }
    pagesByExchangeId.put(exchangeId, pages);
    return new ExchangeOutput(
        pageOffsets,
        byteOffsets,
        byteOffsets[bucketCount] <= inlineBytes ? load(pages) : List.of());
  }

  List<byte[]> readPages(FetchPages request) {
    return load(
        requireNonNull(pagesByExchangeId.get(request.exchangeId()))
            .subList(request.firstPage(), request.endPage()));
  }

  @Override
  public synchronized void close() {
    closed = true;
    memory.close();
    spillFile.close();
  }

  private Bucket getBucket(int exchangeId, int bucketIndex) {
    return buckets.computeIfAbsent(new BucketId(exchangeId, bucketIndex), _ -> new Bucket());
  }

  private Page spill(byte[] bytes) {
    return new Spilled(
        spillFile, spillFile.appendBytes(ByteBuffer.wrap(bytes)), computeChecksum(bytes));
  }

  private static List<byte[]> load(List<Page> pages) {
    List<byte[]> loaded = new ArrayList<>(pages.size());
    for (Page page : pages) {
      loaded.add(
          switch (page) {
            case InMemory(byte[] bytes) -> bytes;
            case Spilled spilled -> readSpilled(spilled);
          });
    }
    return loaded;
  }

  private static byte[] readSpilled(Spilled page) {
    byte[] bytes = page.file().readBytes(page.block());
    if (computeChecksum(bytes) != page.checksum()) {
      throw WharfException.format(
          SqlState.IO_ERROR,
          "exchange spill file has a wrong checksum at offset %d",
          page.block().offset());
    }
    return bytes;
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
