package io.wharf.table.model;

import io.wharf.storage.ObjectNames;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Archived idempotency keys, in immutable objects (parts) that each hold one range of the names'
 * hashes.
 *
 * @param id random
 * @param startSequence the snapshot at which its writer started, for garbage collection
 * @param lastSequence no key of the run was committed later
 * @param oldestMillis the running time at the commit of its oldest key
 * @param newestMillis the running time at the commit of its newest key
 * @param level the number of merges that its keys have passed
 * @param byteCount the estimated size of its keys
 * @param indexBytes the length of the index at the start of each part
 */
public record KeyRun(
    long id,
    long startSequence,
    long lastSequence,
    long oldestMillis,
    long newestMillis,
    int level,
    long keyCount,
    long byteCount,
    int partCount,
    int indexBytes) {
  /** No table has this id, so the warehouse's watermark applies to the parts. */
  public static final long TABLE_ID = 0;

  public String getPartName(int partIndex) {
    return formatPartName(id, startSequence, partIndex);
  }

  public static String formatPartName(long id, long startSequence, int partIndex) {
    return ObjectNames.format(TABLE_ID, startSequence, id, partIndex, ObjectNames.Kind.IDEMPOTENCY);
  }

  public List<String> listPartNames() {
    return IntStream.range(0, partCount).mapToObj(this::getPartName).toList();
  }
}
