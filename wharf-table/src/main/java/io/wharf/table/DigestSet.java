package io.wharf.table;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A set of 128-bit digests, at about 17 bytes each. Immutable. */
record DigestSet(LongPairSet pairs) {
  static final DigestSet EMPTY = new DigestSet(LongPairSet.EMPTY);

  /** An edit of more than this fraction of the set is faster as a rebuild. */
  private static final int REBUILD_RATIO = 16;

  /** Returns the set of distinct digests whose high and low {@code halves} alternate. */
  static DigestSet ofHalves(LongStream halves) {
    return new DigestSet(LongPairSet.of(halves.toArray()));
  }

  int getSize() {
    return pairs.getSize();
  }

  boolean contains(UUID digest) {
    return pairs.contains(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
  }

  List<UUID> listDigests() {
    List<UUID> digests = new ArrayList<>(getSize());
    pairs.forEach((high, low) -> digests.add(new UUID(high, low)));
    return digests;
  }

  /** Returns, in ascending order, the digests that {@code other} lacks. */
  List<UUID> listDifference(DigestSet other) {
    return listDigests().stream().filter(digest -> !other.contains(digest)).sorted().toList();
  }

  void visitHalves(LongConsumer visitor) {
    pairs.forEach(
        (high, low) -> {
          visitor.accept(high);
          visitor.accept(low);
        });
  }

  /** Retains none of the objects of {@code digests}, which may be millions and may repeat. */
  DigestSet addAll(Collection<UUID> digests) {
    int absentCount = (int) digests.stream().filter(digest -> !contains(digest)).count();
    if (absentCount > getSize() / REBUILD_RATIO) {
      LongBuffer halves = LongBuffer.allocate(2 * (getSize() + absentCount));
      visitHalves(halves::put);
      for (UUID digest : digests) {
        if (!contains(digest)) {
          halves.put(digest.getMostSignificantBits()).put(digest.getLeastSignificantBits());
        }
      }
      return new DigestSet(LongPairSet.of(halves.array()));
    }
    LongPairSet next = pairs;
    for (UUID digest : digests) {
      next = next.plus(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
    }
    return new DigestSet(next);
  }

  DigestSet removeAll(Collection<UUID> digests) {
    LongPairSet next = pairs;
    for (UUID digest : digests) {
      next = next.minus(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
    }
    return new DigestSet(next);
  }
}
