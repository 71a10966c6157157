package io.wharf.memory;

/**
 * The limits that follow from the size of the heap.
 *
 * <p>Invariant: no other class divides the heap. The options {@code --cache-percent} and {@code
 * --query-memory-percent} add two more shares.
 */
public enum HeapShare {
  PERMANENT_FILES(Category.METADATA, 8, 8L << 30),
  TEMPORARY_FILES(Category.METADATA, 8, 256L << 20),
  DEFINITIONS(Category.METADATA, 16, 256L << 20),
  TEMPORARY_DEFINITIONS(Category.METADATA, 32, 128L << 20),
  DROPPED_TABLES(Category.METADATA, 16, 512L << 20),
  INLINE_FILES(Category.METADATA, 64, 64L << 20),

  /** The newest log entries, which concurrent writers are validated against. */
  LOG_ENTRIES(Category.METADATA, 8),

  /** The statements that the history tables have yet to get, queued and encoded. */
  QUERY_HISTORY(Category.METADATA, 32, 512L << 20),

  LOG_HISTORY(Category.CACHE, 8, 128L << 20),
  DELETED_POSITIONS(Category.EXPENDABLE_CACHE, 16, 256L << 20),
  IDEMPOTENCY_KEYS(Category.EXPENDABLE_CACHE, 10),
  SYNTAX_TREES(Category.EXPENDABLE_CACHE, 16),
  VIEW_SEGMENTS(Category.EXPENDABLE_CACHE, 8),

  /** The part of {@link #VIEW_SEGMENTS} that stays when the heap is full, for the small views. */
  RETAINED_VIEW_SEGMENTS(Category.CACHE, 32),
  VIEW_DELTAS(Category.CACHE, 16),
  FILE_DIRECTORY(Category.CACHE, 12),
  SENT_FILES(Category.EXPENDABLE_CACHE, 32),

  /** The pages of the files whose bucket slices other workers are fetching. */
  DIVIDED_FILES(Category.EXPENDABLE_CACHE, 32),
  CLIENTS(Category.STATEMENTS, 4),
  PIPELINED_MESSAGES(Category.STATEMENTS, 16),
  LONG_PLANS(Category.STATEMENTS, 4),
  ORDINARY_PLANS(Category.STATEMENTS, 8),
  VIEW_PLANS(Category.STATEMENTS, 8),
  EARLIER_WRITE_PLANS(Category.STATEMENTS, 8),
  PAST_VERSIONS(Category.STATEMENTS, 4),
  TABLE_DIFFERENCES(Category.STATEMENTS, 4),
  KEY_SET_UNIONS(Category.STATEMENTS, 8),
  TASK_REPLIES(Category.STATEMENTS, 4),
  PREFETCHED_MANIFESTS(Category.STATEMENTS, 16),
  PARQUET_DECODERS(Category.STATEMENTS, 2),

  STATEMENT_FILES(Category.SINGLE_OBJECT, 8, 1280L << 20),
  REJECTED_ROWS(Category.SINGLE_OBJECT, 4),
  MERGED_KEY_SET(Category.SINGLE_OBJECT, 2),
  STORED_KEY_SET(Category.SINGLE_OBJECT, 16),

  /** The estimated sets of distinct values that one task may hold without being able to spill. */
  DISTINCT_SETS(Category.SINGLE_OBJECT, 8),
  PREFETCHED_CHUNKS(Category.SINGLE_OBJECT, 64, 64L << 20),

  /** A backup or a restore has a process of its own. */
  BACKUP_CHUNKS(Category.SINGLE_OBJECT, 3);

  /** For thresholds and counts that scale with the heap, but hold no part of it. */
  public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** How the holder of a share reacts to its limit. */
  enum Category {
    /** A coordinator cannot give it up, so the limit refuses or drops additions. */
    METADATA,
    /** The limit evicts entries. */
    CACHE,
    /** {@link HeapGuard} also empties it when the heap is full. */
    EXPENDABLE_CACHE,
    /** Running statements and connections wait, or fail with 53200: see {@link HeapBudget}. */
    STATEMENTS,
    /** It bounds one object, and not their sum. */
    SINGLE_OBJECT
  }

  final Category category;
  private final int heapDivisor;
  private final long maxBytes;

  HeapShare(Category category, int heapDivisor) {
    this(category, heapDivisor, Long.MAX_VALUE);
  }

  HeapShare(Category category, int heapDivisor, long maxBytes) {
    this.category = category;
    this.heapDivisor = heapDivisor;
    this.maxBytes = maxBytes;
  }

  /** Returns the limit in this process. */
  public long getBytes() {
    return computeBytes(HEAP_BYTES);
  }

  /** Returns the limit in a heap of {@code heapBytes}. */
  public long computeBytes(long heapBytes) {
    return Math.min(heapBytes / heapDivisor, maxBytes);
  }
}
