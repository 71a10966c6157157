package io.wharf.table.model;

import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.UUID;
import java.util.stream.Stream;

/** An immutable list that takes 16 bytes for each digest, where one of objects takes 36. */
public final class PackedDigests extends AbstractList<UUID> implements RandomAccess {
  private final long[] halves;

  public PackedDigests(List<UUID> digests) {
    this(digests.size(), digests.stream());
  }

  /** {@code digests} must have {@code digestCount} elements. */
  PackedDigests(int digestCount, Stream<UUID> digests) {
    LongBuffer buffer = LongBuffer.allocate(2 * digestCount);
    digests.forEachOrdered(
        digest ->
            buffer.put(digest.getMostSignificantBits()).put(digest.getLeastSignificantBits()));
    halves = buffer.array();
  }

  @Override
  public UUID get(int index) {
    return new UUID(halves[2 * index], halves[2 * index + 1]);
  }

  @Override
  public int size() {
    return halves.length / 2;
  }
}
