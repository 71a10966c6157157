package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.ChunkDirectory.Chunk;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Writes key sets to the store as chunks, and reads them. Thread-safe. */
public final class KeySetStore {
  /** The unit in which scans read a set: 16 to 100 KiB. */
  public static final int SCANNED_CHUNK_KEYS = 1 << 14;

  /** A merge reads a narrow range of each of many runs, so their chunks are smaller. */
  public static final int MERGED_CHUNK_KEYS = 1 << 11;

  /** Among fewer random keys, one gap may be most of the range by chance. */
  private static final int MIN_DIVIDED_CHUNK_KEYS = 32;

  private static final int MAX_CONCURRENT_READS = 32;

  private final ObjectStore store;

  public KeySetStore(ObjectStore store) {
    this.store = store;
  }

  /** Returns {@code set} in a form that scans can probe: see {@link ChunkedKeys}. */
  public KeySet open(KeySet set, long memoryBytes) {
    return set.getKeys() instanceof ChunkDirectory directory
        ? set.withKeys(new ChunkedKeys(directory, this, memoryBytes))
        : set;
  }

  /** Stores the keys of {@code set} as one object of a table, and returns the stored set. */
  public KeySet write(KeySet set, int chunkKeyCount, long tableId, long startSequence) {
    long[] keys = set.getKeys().toArray();
    String name = ObjectNames.create(tableId, startSequence, ObjectNames.Kind.KEYS);
    List<Chunk> chunks = new ArrayList<>();
    List<ByteBuffer> parts = new ArrayList<>();
    long offset = 0;
    for (int start = 0, end; start < keys.length; start = end) {
      MorselScheduler.yieldIfPreempted();
      end = findChunkEnd(keys, start, chunkKeyCount);
      byte[] bytes = encodeChunk(keys, start, end);
      int checksum = computeChecksum(bytes, 0, bytes.length);
      chunks.add(
          new Chunk(name, offset, bytes.length, checksum, end - start, keys[start], keys[end - 1]));
      parts.add(ByteBuffer.wrap(bytes));
      offset += bytes.length;
    }
    return MorselScheduler.callBlocking(
        () -> {
          try {
            store.put(name, parts);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return set.withKeys(new ChunkDirectory(chunks));
        });
  }

  /**
   * A chunk ends early at a gap that is most of its range. The keys of other runs probably lie in
   * that gap, as when a task has read two files of a sorted table, and each of their merges would
   * read the chunk.
   */
  private static int findChunkEnd(long[] keys, int start, int chunkKeyCount) {
    int end = Math.min(keys.length, start + chunkKeyCount);
    long halfSpan = (keys[end - 1] - keys[start]) >>> 1;
    for (int i = start + 1; end - start >= MIN_DIVIDED_CHUNK_KEYS && i < end; i++) {
      if (Long.compareUnsigned(keys[i] - keys[i - 1], halfSpan) > 0) {
        return i;
      }
    }
    return end;
  }

  /** Returns in memory the union of the keys in [low, high] of one or more stored sets. */
  public KeySet mergeRange(List<KeySet> runs, long low, long high) {
    List<long[]> slices =
        readObjects(runs.stream().map(run -> run.getDirectory().selectChunks(low, high)).toList());
    List<KeySet> parts = new ArrayList<>();
    for (long[] keys : slices) {
      int start = ResidentKeys.findFirstAtLeast(keys, low);
      int end =
          high == Long.MAX_VALUE ? keys.length : ResidentKeys.findFirstAtLeast(keys, high + 1);
      parts.add(
          runs.get(parts.size()).withKeys(new ResidentKeys(Arrays.copyOfRange(keys, start, end))));
    }
    return KeySet.union(parts);
  }

  /** Returns the keys of consecutive chunks of one set. */
  long[] readChunks(List<Chunk> chunks) {
    List<List<Chunk>> groups = new ArrayList<>();
    for (int start = 0, end = 1; start < chunks.size(); end++) {
      if (end == chunks.size() || !isAdjacent(chunks.get(end - 1), chunks.get(end))) {
        groups.add(chunks.subList(start, end));
        start = end;
      }
    }
    if (groups.size() == 1) {
      return readAdjacentChunks(chunks);
    }
    long[] keys = new long[chunks.stream().mapToInt(Chunk::keyCount).sum()];
    int count = 0;
    for (long[] part : readObjects(groups)) {
      System.arraycopy(part, 0, keys, count, part.length);
      count += part.length;
    }
    return keys;
  }

  private static boolean isAdjacent(Chunk left, Chunk right) {
    return left.objectName().equals(right.objectName())
        && left.offset() + left.length() == right.offset();
  }

  /** Reads the groups of chunks concurrently. */
  private List<long[]> readObjects(List<List<Chunk>> groups) {
    return readConcurrently(groups, this::readChunks);
  }

  /**
   * Returns the results of {@code reader}, which waits for the store, in the order of its inputs.
   */
  static <I, T> List<T> readConcurrently(List<I> inputs, Function<I, T> reader) {
    Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
    return MorselScheduler.callBlocking(
        () -> {
          List<CompletableFuture<T>> reads = new ArrayList<>();
          for (I input : inputs) {
            permits.acquireUninterruptibly();
            reads.add(
                CompletableFuture.supplyAsync(
                        () -> reader.apply(input), CancellationScope::startThread)
                    .whenComplete((_, _) -> permits.release()));
          }
          return reads.stream().map(Completions::join).toList();
        });
  }

  private long[] readAdjacentChunks(List<Chunk> chunks) {
    Chunk first = chunks.getFirst();
    long[] keys = new long[chunks.stream().mapToInt(Chunk::keyCount).sum()];
    try {
      byte[] bytes =
          store.getRange(
              first.objectName(), first.offset(), chunks.stream().mapToInt(Chunk::length).sum());
      int count = 0;
      for (Chunk chunk : chunks) {
        int start = (int) (chunk.offset() - first.offset());
        if (computeChecksum(bytes, start, chunk.length()) != chunk.checksum()) {
          throw WharfException.format(
              SqlState.DATA_CORRUPTED,
              "key set %s has a wrong checksum at offset %d",
              chunk.objectName(),
              chunk.offset());
        }
        CodedInputStream input = CodedInputStream.newInstance(bytes, start, chunk.length());
        ResidentKeys.readDeltas(input, keys, count, count + chunk.keyCount());
        count += chunk.keyCount();
      }
    } catch (NoSuchFileException e) {
      throw new WharfException(
          SqlState.SNAPSHOT_TOO_OLD,
          "key set %s has been collected".formatted(first.objectName()),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return keys;
  }

  private static byte[] encodeChunk(long[] keys, int start, int end) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(2 * (end - start));
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      ResidentKeys.writeDeltas(output, keys, start, end);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
