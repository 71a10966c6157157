package io.wharf.table.idempotency;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.model.DigestBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The format of one object of a key run: an index with a Bloom filter, and then blocks of keys by
 * hash range. An instance is a parsed index. Immutable and thread-safe.
 *
 * <p>Invariant: the index and each block have a checksum and name their object, so other bytes are
 * never taken for the absence of a key.
 */
public final class KeyPart {
  /** With {@link #PROBE_COUNT}, 0.05% of absent keys pass a filter. */
  private static final int FILTER_BITS_PER_KEY = 16;

  private static final int PROBE_COUNT = 11;
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int PART_BYTES = 2 << 20;

  /** Two independent hashes of a key's name. {@code position} is unsigned. */
  record Hash(long position, long probe) {
    static Hash of(String keyName) {
      ByteBuffer digest = ByteBuffer.wrap(DigestBuilder.computeBytes(keyName));
      return new Hash(digest.getLong(), digest.getLong());
    }

    int getPartIndex(int partCount) {
      return (int) Math.unsignedMultiplyHigh(position, partCount);
    }

    private int getBlockIndex(int partCount, int blockCount) {
      return (int) Math.unsignedMultiplyHigh(position * partCount, blockCount);
    }

    private int getFilterBit(int probeIndex, int wordCount) {
      return (int)
          Math.unsignedMultiplyHigh(
              probe + probeIndex * Long.rotateLeft(probe, Integer.SIZE),
              (long) wordCount * Long.SIZE);
    }
  }

  /** A stored key, with the hash of its name. */
  record Key(Hash hash, Stored.Checkpoint.Result stored) {
    static Key of(Stored.Checkpoint.Result stored) {
      return new Key(Hash.of(stored.getIdempotencyKey()), stored);
    }
  }

  /** The dimensions that all parts of a run share, so that their indexes have equal lengths. */
  record Layout(int partCount, int blockCount, int filterWordCount) {
    static Layout of(long keyCount, long byteCount) {
      long partCount = Math.ceilDiv(byteCount, PART_BYTES);
      return new Layout(
          Math.toIntExact(partCount),
          Math.toIntExact(Math.ceilDiv(byteCount, partCount * BLOCK_BYTES)),
          Math.toIntExact(Math.ceilDiv(keyCount * FILTER_BITS_PER_KEY, partCount * Long.SIZE)));
    }
  }

  /** The location of a block in its object. */
  record Block(int index, int offset, int length) {}

  private final long[] filterWords;

  /** The offset of each block, and then the object's length. */
  private final int[] blockOffsets;

  /** Parses the index at the start of {@code bytes}, or throws XX001. */
  KeyPart(String objectName, byte[] bytes) {
    int indexBytes = bytes.length < Integer.BYTES ? 0 : ByteBuffer.wrap(bytes).getInt();
    requireIntact(objectName, indexBytes >= Integer.BYTES && indexBytes <= bytes.length);
    Stored.KeyPartIndex index =
        Envelope.KEY_PART_INDEX.unwrap(
            objectName,
            Arrays.copyOfRange(bytes, Integer.BYTES, indexBytes),
            Stored.KeyPartIndex.parser());
    requireIntact(objectName, index.getObjectName().equals(objectName));
    filterWords = new long[index.getFilterWordsCount()];
    Arrays.setAll(filterWords, index::getFilterWords);
    blockOffsets = new int[index.getBlockLengthsCount() + 1];
    blockOffsets[0] = indexBytes;
    for (int block = 0; block < index.getBlockLengthsCount(); block++) {
      blockOffsets[block + 1] = blockOffsets[block] + index.getBlockLengths(block);
    }
  }

  /** Returns the content of an object with {@code keys}. Its first buffer is the index. */
  static List<ByteBuffer> encode(String objectName, Layout layout, List<Key> keys) {
    long[] filterWords = new long[layout.filterWordCount()];
    List<Stored.KeyBlock.Builder> blocks =
        Stream.generate(Stored.KeyBlock::newBuilder).limit(layout.blockCount()).toList();
    for (Key key : keys) {
      blocks
          .get(key.hash().getBlockIndex(layout.partCount(), layout.blockCount()))
          .addKeys(key.stored());
      for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
        int bit = key.hash().getFilterBit(probeIndex, filterWords.length);
        filterWords[bit / Long.SIZE] |= 1L << bit;
      }
    }
    Stored.KeyPartIndex.Builder index = Stored.KeyPartIndex.newBuilder().setObjectName(objectName);
    Arrays.stream(filterWords).forEach(index::addFilterWords);
    List<ByteBuffer> content = new ArrayList<>();
    for (Stored.KeyBlock.Builder block : blocks) {
      byte[] bytes =
          Envelope.KEY_BLOCK.wrap(block.setObjectName(objectName).setIndex(content.size()).build());
      index.addBlockLengths(bytes.length);
      content.add(ByteBuffer.wrap(bytes));
    }
    byte[] message = Envelope.KEY_PART_INDEX.wrap(index.build());
    int indexBytes = Integer.BYTES + message.length;
    content.addFirst(ByteBuffer.allocate(indexBytes).putInt(indexBytes).put(message).flip());
    return content;
  }

  /** Returns all keys of the object that holds {@code bytes}, or throws XX001. */
  public static List<Stored.Checkpoint.Result> decodeKeys(String objectName, byte[] bytes) {
    int[] offsets = new KeyPart(objectName, bytes).blockOffsets;
    requireIntact(objectName, offsets[offsets.length - 1] == bytes.length);
    List<Stored.Checkpoint.Result> keys = new ArrayList<>();
    for (int index = 0; index < offsets.length - 1; index++) {
      keys.addAll(
          decodeBlock(
              objectName, index, Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1])));
    }
    return keys;
  }

  static List<Stored.Checkpoint.Result> decodeBlock(String objectName, int index, byte[] bytes) {
    Stored.KeyBlock block = Envelope.KEY_BLOCK.unwrap(objectName, bytes, Stored.KeyBlock.parser());
    requireIntact(
        objectName, block.getObjectName().equals(objectName) && block.getIndex() == index);
    return block.getKeysList();
  }

  boolean mayContain(Hash hash) {
    for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
      int bit = hash.getFilterBit(probeIndex, filterWords.length);
      if ((filterWords[bit / Long.SIZE] & (1L << bit)) == 0) {
        return false;
      }
    }
    return true;
  }

  Block locateBlock(Hash hash, int partCount) {
    int index = hash.getBlockIndex(partCount, blockOffsets.length - 1);
    return new Block(index, blockOffsets[index], blockOffsets[index + 1] - blockOffsets[index]);
  }

  int getIndexBytes() {
    return blockOffsets[0];
  }

  private static void requireIntact(String objectName, boolean condition) {
    if (!condition) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" has a wrong length, or the content of another object",
          objectName);
    }
  }
}
