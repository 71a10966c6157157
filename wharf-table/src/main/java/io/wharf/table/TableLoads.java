package io.wharf.table;

/**
 * Where the rows of one table have come from since its last TRUNCATE.
 *
 * @param digests of the files that count as adopted by it
 * @param hasWrittenRows whether a row may have come from anywhere but those files
 * @param likeSourceId the table that it was created LIKE and whose files it can still take, or 0
 */
record TableLoads(DigestSet digests, boolean hasWrittenRows, long likeSourceId) {
  static final TableLoads EMPTY = new TableLoads(DigestSet.EMPTY, false, 0);
}
