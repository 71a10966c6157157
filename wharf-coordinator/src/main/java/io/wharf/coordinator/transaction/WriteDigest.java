package io.wharf.coordinator.transaction;

import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.IdempotencyKey;

/**
 * Identifies the writes of a transaction so far.
 *
 * @param first the digest of the first write, by which another job is refused before it runs
 * @param all the chained digest of all writes and of the rows that the client sent
 * @param durableCount the number of durable writes
 * @param isIdempotent whether all writes are
 */
record WriteDigest(String first, String all, int durableCount, boolean isIdempotent) {
  static final WriteDigest EMPTY = new WriteDigest("", "", 0, true);

  WriteDigest addWrite(WriteIntent write) {
    String next = DigestBuilder.computeDigest(all, write.textDigest(), write.argumentDigest());
    return new WriteDigest(
        first.isEmpty() ? next : first,
        next,
        durableCount + (write.isDurable() ? 1 : 0),
        isIdempotent && write.isIdempotent());
  }

  WriteDigest addClientRows(String rowsDigest) {
    return new WriteDigest(
        first, DigestBuilder.computeDigest(all, rowsDigest), durableCount, isIdempotent);
  }

  /** Returns what the log stores. It is salted, so that equal writes under two keys differ. */
  String toStoredForm(String keyName) {
    return DigestBuilder.computeDigest(keyName, first) + DigestBuilder.computeDigest(keyName, all);
  }

  /** Returns whether further writes could make the transaction equal to that of {@code key}. */
  boolean mayMatch(IdempotencyKey key) {
    return key.digest().startsWith(DigestBuilder.computeDigest(key.name(), first));
  }
}
