package io.wharf.tuning;

import java.util.concurrent.atomic.LongAdder;

/**
 * The code paths that are chosen by size or by repetition, each with its threshold and its count of
 * uses in this process. Thread-safe.
 *
 * <p>To add a path, add a constant and call {@link #tryUse} where the path is chosen. If further
 * conditions follow the size, call {@link #admits} and later {@link #recordUse}. The combination
 * test then lowers the threshold, compares results with the path on and off, and fails if it never
 * ran.
 *
 * <p>Invariant: no result depends on a threshold, even if it differs between nodes or changes
 * during a statement.
 */
public enum FastPath {
  /** Aggregates below a join, from this many input rows. */
  EAGER_AGGREGATION(Kind.OPTIONAL, 100_000),
  /** Replaces a window aggregate with a join, from this many rows in a partition. */
  WINDOW_AGGREGATE_JOIN(Kind.OPTIONAL, 8),
  /** Computes a total over groups from a second scan, from this many groups. */
  WINDOW_GROUP_TOTALS(Kind.OPTIONAL, 50_000),
  /** Finds the rows nearest to a correlated value by a range join. */
  AS_OF_JOIN(Kind.OPTIONAL, 0),
  /** Hashes a join on an OR of equalities, from this many rows for each equality. */
  DISJUNCTIVE_JOIN(Kind.OPTIONAL, 2),
  /** Aggregates once for all grouping sets, from this many rows in a group. */
  SHARED_GROUPING_SETS(Kind.OPTIONAL, 8),
  /** Drops the rows beyond a bounded rank before they are sorted. */
  RANK_LIMIT(Kind.OPTIONAL, 0),
  /** Filters a scan by the keys of a join, from this many scanned rows. */
  DYNAMIC_FILTER(Kind.OPTIONAL, 1_000_000),
  /** Computes the keys of a small build side while planning, in place of a key set. */
  PLANNED_KEY_FILTER(Kind.OPTIONAL, 0),
  /** Joins with a table that workers keep indexed, from this many statements since it changed. */
  KEPT_JOIN_TABLE(Kind.OPTIONAL, 3),
  /** Tests the values that a condition on several columns allows in one of them first. */
  IMPLIED_VALUE_LIST(Kind.OPTIONAL, 0),
  /** Groups by the argument of each DISTINCT call first, from this many input rows. */
  SEPARATE_DISTINCT_CALLS(Kind.OPTIONAL, 50_000),
  /** Merges the sets of a distinct count on many workers, from this many gathered bytes. */
  SPLIT_DISTINCT_COUNT(Kind.OPTIONAL, (4 << 20) + 1),
  /** Merges the threads' distinct sets in parallel, by group, from this many bytes in a thread. */
  PARTITIONED_SET_MERGE(Kind.OPTIONAL, 2 << 20),
  /** Finds the largest groups in two scans, from this many groups. */
  TOP_GROUPS(Kind.OPTIONAL, 50_000),
  /** Divides a scan by its table's buckets instead of shuffling its rows, from this many keys. */
  BUCKETED_SCAN(Kind.OPTIONAL, 100_000),
  /** Aggregates cached slices of files by bucket instead of shuffling, from this many keys. */
  BUCKET_SLICES(Kind.OPTIONAL, 16_384),
  /** Scans a few files without a bucket in every task, instead of shuffling their rows. */
  REPLICATED_RESIDUAL(Kind.OPTIONAL, 0),
  /**
   * Aggregates the sorted files of a bucket by ranges of its key, from this many rows in a file.
   */
  KEY_RANGE_AGGREGATION(Kind.OPTIONAL, 2048),
  /** Generates a series on all workers, from this many rows. */
  PARTITIONED_SERIES(Kind.OPTIONAL, 100_000),
  /** Writes new rows in the tasks that compute them, from this many rows. */
  UNSHUFFLED_WRITE(Kind.OPTIONAL, 1_000_000),
  /** Exchanges a build side instead of scanning it in each task, from this many scanned rows. */
  EXCHANGED_BUILD_SIDE(Kind.REQUIRED, 2_000_001),
  /** Shuffles both inputs of a join instead of broadcasting one, from this many build rows. */
  SHUFFLED_JOIN(Kind.REQUIRED, 100_001),
  /** Merges partial groups on workers instead of the coordinator, from this many groups. */
  SHUFFLED_AGGREGATION(Kind.REQUIRED, 100_001),
  /** Runs a stage on workers instead of the coordinator, from this many input bytes. */
  REMOTE_EXCHANGE(Kind.REQUIRED, (2 << 20) + 1),
  /** Makes a long task's fetches yield to short statements, from this many input bytes. */
  BULK_REPLY_WINDOW(Kind.OPTIONAL, 512 << 10),
  /** Streams a task's rows for the client instead of returning them, from this many bytes. */
  STREAMED_RESULT(Kind.REQUIRED, 1 << 20),
  /** Starts a stage's tasks through relays, from this many tasks. */
  TASK_RELAY(Kind.OPTIONAL, 33),
  /** Runs a node's short statements by their deadlines, instead of in turns. */
  DEADLINE_ORDER(Kind.OPTIONAL, 0),
  /** Probes an index that spans files, from this many files for each key. */
  SPANNING_INDEX(Kind.OPTIONAL, 4),
  /** Answers an aggregation from an incremental materialized view. */
  MATERIALIZED_VIEW(Kind.OPTIONAL, 0),
  /** Indexes the groups of a view's partition by a filtered key, from this many groups. */
  VIEW_KEY_INDEX(Kind.OPTIONAL, 128),
  /** Caches the groups that queries select from a view, with their deltas applied. */
  VIEW_SELECTION_CACHE(Kind.OPTIONAL, 0),
  /** Counts the aggregations of a table for automatic views, from this many rows in it. */
  AUTOMATIC_VIEW_TABLE(Kind.OPTIONAL, 10_000),
  /** Makes an automatic view of an aggregation, from this many reads of one partition. */
  AUTOMATIC_VIEW(Kind.OPTIONAL, 16),
  /** Loads a change's files into the caches before its commit, from this many changed rows. */
  CACHE_WARMING(Kind.OPTIONAL, 10_000),
  /** Proves a snapshot to be the newest by the coordinators' reports, not by a remote store. */
  REPORT_BARRIER(Kind.OPTIONAL, 0),
  /** Checks the log's tail beside the write of the next entry to a remote store. */
  CONCURRENT_TAIL_CHECK(Kind.OPTIONAL, 0),
  /** Delays an append for the clients of the previous one, from this many of its commits. */
  COMMIT_DELAY(Kind.OPTIONAL, 4),
  /** Reserves a write's read set, from this many scanned rows. */
  RESERVATION(Kind.REQUIRED, 1_000_000),
  /** Runs the executions of a driver's batch as one statement, from this many executions. */
  STATEMENT_BATCH(Kind.OPTIONAL, 2),
  /** Stores a key set instead of sending it, from this many keys in a stage. */
  STORED_KEY_SET(Kind.REQUIRED, 1 << 18),
  /** Holds a key set as a bitmap, from this many keys. */
  BITMAP_KEY_SET(Kind.OPTIONAL, 4096),
  /** Stores deletion vectors instead of logging them, from this many bytes. */
  STORED_DELETION_VECTOR(Kind.REQUIRED, (32 << 10) + 1),
  /** Logs the files of a small write instead of storing them. */
  INLINE_FILE(Kind.OPTIONAL, 0),
  /** Stores a table's files in parts beside the checkpoint, from this many bytes of descriptors. */
  CHECKPOINT_PART(Kind.REQUIRED, 256 << 10),
  /** Starts another page of a Parquet file, at this many rows. */
  PAGE_BREAK(Kind.REQUIRED, 8192),
  /** Starts another row group of a Parquet file, at this many rows. */
  ROW_GROUP_BREAK(Kind.REQUIRED, 1 << 20),
  /** Writes a bucket's rows to a file of their own, from this many rows. */
  BUCKETED_FILE(Kind.REQUIRED, 4096),
  /** Writes a key index beside a file, from this many rows. */
  KEY_INDEX(Kind.REQUIRED, 4096),
  /** Probes a file's key index, from this many of its rows for each key. */
  KEY_INDEX_PROBE(Kind.OPTIONAL, 1024),
  /** Builds and probes block filters, from this many rows in a segment. */
  BLOCK_FILTER(Kind.OPTIONAL, 8192),
  /** Skips the rows that cannot be among the first ones, or improve a minimum or maximum. */
  SCAN_THRESHOLD(Kind.OPTIONAL, 0),
  /** Reads the uncached columns of a top-N after its scan, from this many rows in its files. */
  DEFERRED_TOP_ROWS(Kind.OPTIONAL, 1 << 18),
  /** Stops testing most rows against a key set that removes few, from this many rows in a batch. */
  SAMPLED_KEY_SET(Kind.OPTIONAL, 256),
  /** Builds a join's table from its smaller input, from this many bytes of the planned one. */
  SWAPPED_JOIN(Kind.OPTIONAL, 1 << 20),
  /** Rounds inexact arithmetic from doubles where that is safe, from this many rows in a batch. */
  ESTIMATED_ROUNDING(Kind.OPTIONAL, 16),
  /** Keeps packed columns in memory. Without it, a scan behaves as if memory were full. */
  MEMORY_COLUMN(Kind.OPTIONAL, 0),
  /** Keeps packed columns on the local disk once memory is full, from this many bytes. */
  DISK_COLUMN(Kind.OPTIONAL, 8 << 10),
  /** Reads ranges of remote objects from the local disk. */
  DISK_RANGE(Kind.OPTIONAL, 0),
  /** Sends a slow store request again, from this many microseconds without an answer. */
  STORE_HEDGE(Kind.OPTIONAL, 10_000),
  /** Caches all columns of a tiny file together, decoded. */
  TINY_FILE(Kind.OPTIONAL, 0),
  /** Fetches small remote files concurrently, from this many. */
  OVERLAPPED_SMALL_FILES(Kind.OPTIONAL, 2),
  /** Scans the small files of a partition as one, from this many files. */
  FILE_BUNDLE(Kind.OPTIONAL, 8),
  /** Caches the partial aggregates of a file, from this many rows. */
  FILE_AGGREGATE_CACHE(Kind.OPTIONAL, 1024),
  /** Subtracts deleted rows from cached aggregates, from this many live rows for each. */
  AGGREGATE_SUBTRACTION(Kind.OPTIONAL, 8),
  /** Caches the join table of a replicated scan. */
  JOIN_TABLE_CACHE(Kind.OPTIONAL, 0),
  /** Packs a cached join table into a few bits for each key, from this many rows. */
  PACKED_JOIN_TABLE(Kind.OPTIONAL, 100_000),
  /** Packs a join table whose keys are far apart, from this many rows. */
  SPARSE_JOIN_TABLE(Kind.OPTIONAL, 2_000_001),
  /** Finds groups by dense codes, from this many rows in a batch. */
  DENSE_GROUPING(Kind.OPTIONAL, 16),
  /** Adds groups by their dense codes without hashing them, from this many codes. */
  UNHASHED_GROUPING(Kind.OPTIONAL, 1024),
  /** Finds groups by the code of their largest dictionary, from this many rows in a batch. */
  DEPENDENT_KEY_GROUPING(Kind.OPTIONAL, 16),
  /** Evaluates an expression once for each distinct input, from this many rows in a batch. */
  MEMOIZED_EXPRESSION(Kind.OPTIONAL, 16),
  /**
   * Shuffles a change's join by ranges of a key that clusters its target, from this many workers.
   */
  KEY_RANGE_EXCHANGE(Kind.OPTIONAL, 8),
  /** Reads new key sets and deletion vectors from other workers, from this many workers. */
  PEER_OBJECT_CACHE(Kind.OPTIONAL, 33);

  private enum Kind {
    /** The path only saves time. */
    OPTIONAL,
    /** Large inputs need the path, so its threshold can only be lowered. */
    REQUIRED
  }

  /** The threshold that no size reaches. */
  private static final long OFF = Long.MAX_VALUE;

  private final Kind kind;
  private final long defaultThreshold;

  @SuppressWarnings("ImmutableEnumChecker") // The counters and thresholds belong to the process.
  private final LongAdder useCount = new LongAdder();

  @SuppressWarnings("ImmutableEnumChecker")
  private volatile long threshold;

  FastPath(Kind kind, long defaultThreshold) {
    this.kind = kind;
    this.defaultThreshold = defaultThreshold;
    this.threshold = defaultThreshold;
  }

  /** Returns whether the path is on, and {@code size} reaches its threshold. */
  public boolean admits(double size) {
    long minSize = threshold;
    return minSize != OFF && size >= minSize;
  }

  public boolean admits(long size) {
    return admits((double) size);
  }

  public boolean isEnabled() {
    return threshold != OFF;
  }

  /** Returns {@link #admits}, and counts a use if that is true. */
  public boolean tryUse(double size) {
    return recordUseIf(admits(size));
  }

  public boolean tryUse(long size) {
    return tryUse((double) size);
  }

  /** Returns {@link #isEnabled}, and counts a use if that is true. */
  public boolean tryUse() {
    return recordUseIf(isEnabled());
  }

  public void recordUse() {
    useCount.increment();
  }

  /** Returns {@code isUsed}. */
  public boolean recordUseIf(boolean isUsed) {
    if (isUsed) {
      recordUse();
    }
    return isUsed;
  }

  /** Returns another size limit of the same path, lowered by the same factor as its threshold. */
  public long scaleLimit(long defaultLimit) {
    long minSize = threshold;
    return minSize >= defaultThreshold ? defaultLimit : defaultLimit * minSize / defaultThreshold;
  }

  public long getUseCount() {
    return useCount.sum();
  }

  public long getDefaultThreshold() {
    return defaultThreshold;
  }

  public long getThreshold() {
    return threshold;
  }

  /** A path that large inputs need keeps its default instead of a greater {@code minSize}. */
  public void setThreshold(long minSize) {
    if (minSize < Math.min(1, defaultThreshold)) {
      throw new IllegalArgumentException(
          "the threshold of fast path %s must be positive, but is %d".formatted(this, minSize));
    }
    threshold = kind == Kind.REQUIRED ? Math.min(minSize, defaultThreshold) : minSize;
  }

  /** A path that large inputs need returns to its default threshold instead. */
  public void disable() {
    setThreshold(OFF);
  }
}
