package io.wharf.exec.join;

import java.math.BigInteger;

/**
 * The layout of one hash table of a {@link SparseIndex}. A bucket is one word of equal slots, which
 * fill from the low end. A slot holds a row id plus one, above the bits of the hash that the
 * bucket's index does not determine (the remainder). Immutable.
 *
 * <p>Hashes have {@code hashBits} bits, at the high end of a long. Invariant: a bucket and a
 * remainder identify one hash, so a match is exact, and {@link #restoreHash} needs no key.
 */
final class SparseLevel {
  /** Leaves a slot room for the ids of {@link io.wharf.vector.Batch#MAX_ROWS} rows. */
  private static final int MIN_BUCKET_COUNT = 1 << 12;

  private static final int MAX_BUCKET_COUNT = 1 << 30;
  private static final int MAX_SLOT_COUNT = 8;

  /** Higher loads save a tenth of the memory, but send a fifth of the probes to the next level. */
  private static final double KEYS_PER_SLOT = 0.8;

  /** At least this share of the keys overflows at one slot for each bucket, by Poisson's law. */
  private static final double SINGLE_SLOT_OVERFLOW = 0.31;

  private static final long MULTIPLIER_STEP = 0xd1342543de82ef95L;

  final int bucketCount;
  final int slotCount;
  final int slotBits;
  final int remainderBits;

  /** Each level permutes the hashes differently, so that colliding keys separate. */
  final long multiplier;

  private final long inverseMultiplier;
  private final int hashBits;
  private final long expectedKeyCount;

  /** The lowest bit of each slot. */
  private final long slotStarts;

  private final long idStarts;
  private final long allRemainders;
  private final int lastSlotShift;
  private final long remainderMask;
  private final long idMask;

  private SparseLevel(int hashBits, long expectedKeyCount, int slotCount, long multiplier) {
    this.hashBits = hashBits;
    this.expectedKeyCount = expectedKeyCount;
    this.slotCount = slotCount;
    this.multiplier = multiplier;
    inverseMultiplier =
        BigInteger.valueOf(multiplier).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
    bucketCount =
        Math.clamp(
            (long) ((double) expectedKeyCount / (KEYS_PER_SLOT * slotCount)),
            MIN_BUCKET_COUNT,
            MAX_BUCKET_COUNT);
    long prefixesPerBucket = Math.ceilDiv(1L << Integer.SIZE, bucketCount);
    remainderBits = hashBits - Integer.SIZE + countBits(prefixesPerBucket - 1);
    slotBits = Long.SIZE / slotCount;
    remainderMask = (1L << remainderBits) - 1;
    idMask = (1L << Math.clamp(slotBits - remainderBits, 0, Integer.SIZE - 1)) - 1;
    long starts = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      starts |= 1L << (slot * slotBits);
    }
    slotStarts = starts;
    idStarts = starts << remainderBits;
    allRemainders = starts * remainderMask;
    lastSlotShift = (slotCount - 1) * slotBits;
  }

  /** Returns the smallest layout for ids below {@code idLimit}. {@code hashBits} is 32 to 64. */
  static SparseLevel createFirst(int hashBits, long expectedKeyCount, int idLimit) {
    return create(hashBits, expectedKeyCount, idLimit, MULTIPLIER_STEP);
  }

  /** Returns the layout for the keys whose buckets in this level are full. */
  SparseLevel createNext(int idLimit) {
    double overflow = SINGLE_SLOT_OVERFLOW / Math.sqrt(slotCount);
    return create(
        hashBits,
        (long) (overflow * (double) expectedKeyCount),
        idLimit,
        multiplier * MULTIPLIER_STEP);
  }

  private static SparseLevel create(
      int hashBits, long expectedKeyCount, int idLimit, long multiplier) {
    for (int slotCount = MAX_SLOT_COUNT; slotCount > 0; slotCount--) {
      SparseLevel level = new SparseLevel(hashBits, expectedKeyCount, slotCount, multiplier);
      if (level.admitsIds(idLimit)) {
        return level;
      }
    }
    throw new IllegalArgumentException(
        "idLimit %d does not fit beside a hash of %d bits".formatted(idLimit, hashBits));
  }

  static int countBits(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  boolean admitsIds(int idLimit) {
    return Math.max(1, idLimit) <= idMask;
  }

  boolean hasMinimumSize() {
    return bucketCount == MIN_BUCKET_COUNT;
  }

  long getByteCount() {
    return (long) Long.BYTES * bucketCount;
  }

  /** {@code levelHash} is a hash times {@link #multiplier}, here and in the methods below. */
  int getBucket(long levelHash) {
    return (int) (((levelHash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE);
  }

  /** Clears all of {@code bucket} but the id of {@code levelHash}, so 0 means that it is absent. */
  long selectMatch(long bucket, long levelHash) {
    long differences = (bucket ^ (getRemainder(levelHash) * slotStarts)) & allRemainders;
    // The sum carries into the lowest bit of the id exactly where a remainder differs.
    long matches = ~(differences + allRemainders) & idStarts;
    return bucket & (matches * idMask);
  }

  /** Returns the id plus one in a result of {@link #selectMatch}, or 0 if nothing matched. */
  long extractId(long match) {
    // The product has the sum of all slots in the last one.
    return ((match * slotStarts) >>> (lastSlotShift + remainderBits)) & idMask;
  }

  /** Returns a negative number if {@code bucket} has no free slot, and otherwise 0. */
  long getFullSign(long bucket) {
    long lastSlot = bucket >>> lastSlotShift;
    return lastSlot | -lastSlot;
  }

  /** Returns {@code bucket}, which is not full, with one more slot filled. */
  long addSlot(long bucket, long levelHash, int id) {
    return (bucket << slotBits) | ((id + 1L) << remainderBits) | getRemainder(levelHash);
  }

  /** Returns {@link BuildPages#NO_ROW} for an empty slot. */
  int getId(long bucket, int slot) {
    return (int) ((bucket >>> (slot * slotBits + remainderBits)) & idMask) - 1;
  }

  /** Returns the hash of a filled slot, without this level's {@link #multiplier}. */
  long restoreHash(int bucketIndex, long bucket, int slot) {
    long firstPrefix = Math.ceilDiv((long) bucketIndex << Integer.SIZE, bucketCount);
    long first = firstPrefix << (hashBits - Integer.SIZE);
    long value = first + (((bucket >>> (slot * slotBits)) - first) & remainderMask);
    return (value << (Long.SIZE - hashBits)) * inverseMultiplier;
  }

  private long getRemainder(long levelHash) {
    return (levelHash >>> (Long.SIZE - hashBits)) & remainderMask;
  }
}
