package io.wharf.table.model;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.UUID;

/** An immutable list that takes 16 bytes for each digest, where one of objects takes 36. */
final class PackedDigests extends AbstractList<UUID> implements RandomAccess {
  private final long[] halves;

  PackedDigests(List<UUID> digests) {
    halves = new long[2 * digests.size()];
    int index = 0;
    for (UUID digest : digests) {
      halves[index++] = digest.getMostSignificantBits();
      halves[index++] = digest.getLeastSignificantBits();
    }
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
