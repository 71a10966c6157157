package io.wharf.bench.history;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * A table that stores one list of write ids under each key. In all but {@link #ENTRIES}, a list has
 * a fixed set of rows: row 0 holds its text, and every row holds its digest, so a lost, doubled or
 * stale row shows in the sums.
 */
enum ListTable {
  INDEXED(
      20_000,
      3,
      "sorted_by = 'list_key', index_columns = 'list_key', target_file_rows = 10000, spanning_index_min_files = 4"),
  PARTITIONED(20_000, 2, "partitioning = 'row_index'"),
  /**
   * One row for each element, whose index comes from counting the others: a phantom repeats an
   * index.
   */
  ENTRIES(20_000, 0, "sorted_by = 'list_key'"),
  /** A list has no row until the first {@code INSERT ... ON CONFLICT} of its key. */
  UPSERTED(20_000, 1, "unique_key = 'list_key', partitioning = 'bucket(list_key, 4)'"),
  /** Large enough for statements to run on several workers. */
  BULK(2, 150_000, "sorted_by = 'row_index', target_file_rows = 40000");

  private static final int DIGEST_MULTIPLIER = 31;
  private static final int DIGEST_MODULUS = 1_000_003;

  final int keyCount;
  final int rowsPerKey;
  private final String options;

  ListTable(int keyCount, int rowsPerKey, String options) {
    this.keyCount = keyCount;
    this.rowsPerKey = rowsPerKey;
    this.options = options;
  }

  String getName() {
    return "history_" + name().toLowerCase(Locale.ROOT);
  }

  void create(RecordingSession session) throws SQLException {
    session.replaceTable(
        getName(),
        "(list_key bigint, row_index bigint, ids text, digest bigint) WITH (" + options + ")");
    if (startsWithoutRows()) {
      return;
    }
    session.execute(
        "INSERT INTO %s SELECT k, r, '', 0 FROM generate_series(0, %d) keys (k), generate_series(0, %d) indexes (r)"
            .formatted(getName(), keyCount - 1, rowsPerKey - 1));
  }

  boolean startsWithoutRows() {
    return this == ENTRIES || this == UPSERTED;
  }

  /** Returns a query with one row per key: the table, the key, the list, and four sums. */
  String formatRead(String predicate) {
    String columns = this == ENTRIES ? "string_agg(ids, ' ' ORDER BY row_index)" : "max(ids)";
    return "SELECT '%s', list_key, %s, count(*), sum(row_index), sum(digest), sum(digest * row_index) FROM %s%%1$s WHERE %s GROUP BY list_key"
        .formatted(name(), columns, getName(), predicate);
  }

  /** Returns the four sums of {@link #formatRead} for a key whose rows all hold {@code ids}. */
  List<String> getExpectedSums(int[] ids) {
    long rowCount = this == ENTRIES ? ids.length : rowsPerKey;
    long digest = this == ENTRIES ? 0 : Arrays.stream(ids).reduce(0, ListTable::advanceDigest);
    long indexSum = rowCount * (rowCount - 1) / 2;
    return LongStream.of(rowCount, indexSum, digest * rowCount, digest * indexSum)
        .mapToObj(Long::toString)
        .toList();
  }

  /** Returns a statement that appends {@code writeId} to one list. */
  String formatAppend(int key, int writeId) {
    return this == ENTRIES
        ? "INSERT INTO %1$s SELECT %2$d, count(*), '%3$d', 0 FROM %1$s WHERE list_key = %2$d"
            .formatted(getName(), key, writeId)
        : "UPDATE %s SET %s WHERE list_key = %d"
            .formatted(getName(), formatAssignments(writeId), key);
  }

  /** Returns an append to {@link #UPSERTED}. The arguments are SQL expressions. */
  static String formatUpsert(String key, String writeId) {
    return "INSERT INTO %s AS t VALUES (%s, 0, ' ' || %s, %3$s %% %5$d) ON CONFLICT (list_key) DO UPDATE SET ids = t.ids || excluded.ids, digest = (t.digest * %d + excluded.digest) %% %d"
        .formatted(UPSERTED.getName(), key, writeId, DIGEST_MULTIPLIER, DIGEST_MODULUS);
  }

  long getAppendRowCount() {
    return Math.max(1, rowsPerKey);
  }

  static String formatAssignments(int writeId) {
    return "ids = CASE WHEN row_index = 0 THEN ids || ' %1$d' ELSE '' END, digest = (digest * %2$d + %1$d) %% %3$d"
        .formatted(writeId, DIGEST_MULTIPLIER, DIGEST_MODULUS);
  }

  static int advanceDigest(int digest, int writeId) {
    return (int) (((long) digest * DIGEST_MULTIPLIER + writeId) % DIGEST_MODULUS);
  }
}
