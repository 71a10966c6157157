package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The locations of keys that are in the store. It reads nothing, so it cannot test a value: see
 * {@link ChunkedKeys}.
 *
 * <p>Invariant: the chunks ascend, and their ranges are disjoint.
 */
final class ChunkDirectory implements SortedKeys {
  /**
   * Consecutive keys, which are {@code length} bytes of deltas with a CRC-32C of {@code checksum}.
   */
  record Chunk(
      String objectName,
      long offset,
      int length,
      int checksum,
      int keyCount,
      long firstKey,
      long lastKey) {}

  private final List<Chunk> chunks;
  private final long[] lastKeys;
  private final long keyCount;

  ChunkDirectory(List<Chunk> chunks) {
    if (!areDisjoint(chunks)) {
      throw new IllegalArgumentException("the chunks of a key set overlap or do not ascend");
    }
    this.chunks = List.copyOf(chunks);
    this.lastKeys = chunks.stream().mapToLong(Chunk::lastKey).toArray();
    this.keyCount = chunks.stream().mapToLong(Chunk::keyCount).sum();
  }

  /** Returns whether each of {@code chunks} starts above the end of the previous one. */
  static boolean areDisjoint(List<Chunk> chunks) {
    for (int i = 1; i < chunks.size(); i++) {
      if (chunks.get(i).firstKey() <= chunks.get(i - 1).lastKey()) {
        return false;
      }
    }
    return true;
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  List<String> listObjectNames() {
    return chunks.stream().map(Chunk::objectName).distinct().toList();
  }

  /** Returns the index of the first chunk that ends at or above {@code key}, or the chunk count. */
  int findChunk(long key) {
    return ResidentKeys.findFirstAtLeast(lastKeys, key);
  }

  /** Returns the chunks whose ranges overlap [low, high]. */
  List<Chunk> selectChunks(long low, long high) {
    int start = findChunk(low);
    int end = Math.max(start, findChunk(high));
    return chunks.subList(
        start, end < chunks.size() && chunks.get(end).firstKey() <= high ? end + 1 : end);
  }

  @Override
  public long getCount() {
    return keyCount;
  }

  @Override
  public List<Domain.Range> listRanges(int maxRangeCount) {
    List<Domain.Range> ranges = new ArrayList<>();
    int stride = Math.ceilDiv(chunks.size(), maxRangeCount);
    for (int i = 0; i < chunks.size(); i += stride) {
      ranges.add(
          Domain.Range.between(
              Value.of(chunks.get(i).firstKey()),
              Value.of(lastKeys[Math.min(lastKeys.length, i + stride) - 1])));
    }
    return ranges;
  }

  @Override
  public boolean mayContainBetween(long low, long high) {
    int index = findChunk(low);
    return index < chunks.size() && chunks.get(index).firstKey() <= high;
  }

  @Override
  public int selectContained(long[] values, int count, int[] selectedRows, boolean exact) {
    throw new IllegalStateException("a stored key set must be opened before it is probed");
  }

  @Override
  public long[] toArray() {
    throw new IllegalStateException("a stored key set must be opened before it is read");
  }

  void write(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(chunks.size());
    String objectName = "";
    long previousKey = 0;
    for (Chunk chunk : chunks) {
      output.writeStringNoTag(chunk.objectName().equals(objectName) ? "" : chunk.objectName());
      output.writeUInt64NoTag(chunk.offset());
      output.writeUInt32NoTag(chunk.length());
      output.writeFixed32NoTag(chunk.checksum());
      output.writeUInt32NoTag(chunk.keyCount());
      output.writeUInt64NoTag(chunk.firstKey() - previousKey);
      output.writeUInt64NoTag(chunk.lastKey() - chunk.firstKey());
      objectName = chunk.objectName();
      previousKey = chunk.lastKey();
    }
  }

  static ChunkDirectory read(CodedInputStream input) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    String objectName = "";
    long lastKey = 0;
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      String changedName = input.readString();
      objectName = changedName.isEmpty() ? objectName : changedName;
      long offset = input.readUInt64();
      int length = input.readUInt32();
      int checksum = input.readFixed32();
      int keyCount = input.readUInt32();
      long firstKey = lastKey + input.readUInt64();
      lastKey = firstKey + input.readUInt64();
      chunks.add(new Chunk(objectName, offset, length, checksum, keyCount, firstKey, lastKey));
    }
    return new ChunkDirectory(chunks);
  }
}
