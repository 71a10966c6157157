package io.wharf.coordinator.transaction;

import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.model.TransactionDigest;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/**
 * Identifies the writes of a transaction so far.
 *
 * @param first the digest of the first write, by which another job is refused before it runs
 * @param all the chained digest of all writes and of the rows that the client sent
 * @param context the chained {@link WriteIntent#contextDigest}
 * @param targetIds the permanent tables that the writes changed or created
 * @param createdIds those that they created
 * @param durableCount the number of durable writes
 */
record WriteDigest(
    String first,
    String all,
    String context,
    PSet<Long> targetIds,
    PSet<Long> createdIds,
    int durableCount) {
  static final WriteDigest EMPTY =
      new WriteDigest("", "", "", HashTreePSet.empty(), HashTreePSet.empty(), 0);

  WriteDigest addWrite(WriteIntent write) {
    String next = DigestBuilder.computeDigest(all, write.textDigest(), write.argumentDigest());
    return new WriteDigest(
        first.isEmpty() ? next : first,
        next,
        DigestBuilder.computeDigest(context, write.contextDigest()),
        targetIds.plusAll(write.existingTargetIds()).plusAll(write.createdTargetIds()),
        createdIds.plusAll(write.createdTargetIds()),
        durableCount + (write.isDurable() ? 1 : 0));
  }

  WriteDigest addClientRows(String rowsDigest) {
    return new WriteDigest(
        first,
        DigestBuilder.computeDigest(all, rowsDigest),
        context,
        targetIds,
        createdIds,
        durableCount);
  }

  /** Returns what the log stores. It is salted, so that equal writes under two keys differ. */
  String toStoredForm(String keyName) {
    return TransactionDigest.of(
            DigestBuilder.computeDigest(keyName, first) + DigestBuilder.computeDigest(keyName, all),
            DigestBuilder.computeDigest(keyName, all, context),
            targetIds.minusAll(createdIds),
            createdIds)
        .encode();
  }

  /** Returns whether further writes could make the transaction equal to that of {@code key}. */
  boolean mayMatch(IdempotencyKey key) {
    return key.digest().startsWith(DigestBuilder.computeDigest(key.name(), first));
  }
}
