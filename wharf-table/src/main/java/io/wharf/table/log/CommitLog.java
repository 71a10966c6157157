package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.CommitRecord;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * One node's copy of the log's tail: the newest snapshot that it knows, and the commits that led to
 * it. Thread-safe.
 *
 * <p>Invariant: it holds only durable entries, and its sequence never decreases.
 */
public final class CommitLog {
  /** The stored size of the entries kept in memory. Older ones are read from the store. */
  public static final long DEFAULT_HISTORY_BYTES = 32 << 20;

  private static final int APPEND_ATTEMPTS = 3;
  private static final int RETAINED_ENTRY_OVERHEAD_BYTES = 256;
  private static final int REPLAY_STARTS_PER_HISTORY = 8;
  private static final int MAX_REPLAY_STARTS = 64;
  private static final int MAX_RECENT_SNAPSHOTS = 64;
  private static final int MANIFEST_WEIGHT_BYTES = 1 << 20;

  private record RetainedEntry(List<CommitRecord> commits, byte[] bytes, long weightBytes) {}

  private final Environment environment;
  private final LogStore logStore;
  private final long maxHistoryBytes;
  private final List<Consumer<AppliedEntry>> listeners = new CopyOnWriteArrayList<>();

  /** Consecutive entries that end at {@code latest}. Guarded by this, as is its weight. */
  private final NavigableMap<Long, RetainedEntry> history = new TreeMap<>();

  /** Snapshots spaced along a longer span than {@code history}, so that replay starts nearby. */
  private final NavigableMap<Long, Snapshot> replayStarts = new TreeMap<>();

  /** The snapshots just before {@code latest}, which share nearly all of its structure. */
  private final NavigableMap<Long, Snapshot> recentSnapshots = new TreeMap<>();

  private long bytesSinceReplayStart;
  private long historyBytes;
  private volatile Snapshot latest;

  private CommitLog(Environment environment, long maxHistoryBytes) throws IOException {
    this.environment = environment;
    this.maxHistoryBytes = maxHistoryBytes;
    logStore = new LogStore(environment);
    latest = logStore.loadCheckpoint(Long.MAX_VALUE);
  }

  /** Reads the log up to its tail, and creates the warehouse if there is none. */
  public static CommitLog open(Environment environment, long maxHistoryBytes) throws IOException {
    CommitLog log = new CommitLog(environment, maxHistoryBytes);
    log.readFullGroups();
    log.readToTail();
    return log;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public LogStore getLogStore() {
    return logStore;
  }

  /** Returns the newest snapshot that this node knows, which may be stale. */
  public Snapshot getLatest() {
    return latest;
  }

  /**
   * Calls {@code listener} after each entry, in order and under a lock, so it must not block. After
   * a jump to a checkpoint it gets an entry with no commits and no bytes.
   */
  public void addListener(Consumer<AppliedEntry> listener) {
    listeners.add(listener);
  }

  /** Reads entries until a slot is absent, which proves that the result is fresh. */
  public Snapshot readToTail() throws IOException {
    return readUpTo(Long.MAX_VALUE);
  }

  /** Reads entries until {@code sequence} is applied or a slot is absent. */
  public Snapshot readUpTo(long sequence) throws IOException {
    while (latest.getSequence() < sequence) {
      long next = latest.getSequence() + 1;
      byte[] bytes = logStore.readSlot(next);
      if (bytes == null) {
        break;
      }
      acceptEntry(next, bytes);
    }
    return latest;
  }

  /** Applies a durable entry if it is the next one, and otherwise ignores it. */
  public void acceptEntry(long sequence, byte[] bytes) throws IOException {
    Snapshot previous = latest;
    if (sequence != previous.getSequence() + 1) {
      return;
    }
    AppliedEntry entry = logStore.applyEntry(previous, bytes);
    if (entry != null) {
      install(entry);
      return;
    }
    Snapshot checkpoint = logStore.loadCheckpoint(Long.MAX_VALUE);
    if (checkpoint.getSequence() < sequence) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "log entry %d has expired, but no checkpoint covers it",
          sequence);
    }
    install(new AppliedEntry(checkpoint, List.of(), List.of(), new byte[0]));
  }

  /**
   * Writes {@code entry} to its slot. That write is the commit point.
   *
   * @return false if another entry won the slot
   * @throws IOException if the outcome is unknown
   * @throws WharfException 53100 if the store is full; the entry was not written then
   */
  public boolean append(AppliedEntry entry) throws IOException {
    long sequence = entry.snapshot().getSequence();
    IOException failure = null;
    byte[] winner = null;
    for (int attempt = 0; attempt < APPEND_ATTEMPTS && winner == null; attempt++) {
      try {
        // A collision may be with an earlier attempt of this write, so the slot's content decides.
        winner =
            environment.store().putIfAbsent(LogStore.getSlotName(sequence), entry.bytes())
                ? entry.bytes()
                : logStore.readSlot(sequence);
      } catch (IOException e) {
        failure = e;
      } catch (WharfException e) {
        if (failure == null) {
          throw e;
        }
      }
    }
    if (winner == null) {
      throw new IOException("log entry %d could not be written: %s".formatted(sequence, failure));
    }
    if (Arrays.equals(winner, entry.bytes())) {
      install(entry);
      return true;
    }
    acceptEntry(sequence, winner);
    if (LogStore.isStub(sequence, winner)) {
      throw new IOException("log entry %d expired before its writer read it".formatted(sequence));
    }
    return false;
  }

  /** Returns the statements of entries (start, end], which must be applied; 72000 if expired. */
  public List<CommitRecord> readCommits(long start, long end) throws IOException {
    List<CommitRecord> retained = new ArrayList<>();
    if (start >= end) {
      return retained;
    }
    long storedEnd;
    synchronized (this) {
      storedEnd = history.isEmpty() ? end : Math.min(end, history.firstKey() - 1);
      for (RetainedEntry entry : history.subMap(start, false, end, true).values()) {
        retained.addAll(entry.commits());
      }
    }
    if (storedEnd <= start) {
      return retained;
    }
    List<CommitRecord> commits = new ArrayList<>();
    logStore.replay(rebuildSnapshot(start), storedEnd, entry -> commits.addAll(entry.commits()));
    commits.addAll(retained);
    return commits;
  }

  /** Returns whether the commits after {@code sequence} are all in memory. */
  public synchronized boolean hasCommitsAfter(long sequence) {
    return sequence >= latest.getSequence() || history.containsKey(sequence + 1);
  }

  /** Drops the entries up to {@code sequence}, and older snapshots, from memory. */
  public synchronized void forgetHistory(long sequence) {
    while (!history.isEmpty() && history.firstKey() <= sequence) {
      historyBytes -= history.pollFirstEntry().getValue().weightBytes();
    }
    replayStarts.headMap(sequence).clear();
    logStore.forgetManifests();
  }

  /** Returns the statements that are still in memory, oldest first. */
  public synchronized List<CommitRecord> getRecentCommits() {
    return history.values().stream().flatMap(entry -> entry.commits().stream()).toList();
  }

  /** Returns the stored entries that follow {@code sequence}, if they are still in memory. */
  public synchronized List<byte[]> getEntriesAfter(long sequence, int maxCount) {
    return history.containsKey(sequence + 1)
        ? history.subMap(sequence + 1, sequence + 1 + maxCount).values().stream()
            .map(RetainedEntry::bytes)
            .toList()
        : List.of();
  }

  /** Returns the snapshot at {@code sequence}; 72000 if it has expired. */
  public Snapshot loadSnapshot(long sequence) throws IOException {
    Snapshot newest = readUpTo(sequence);
    if (sequence < 0 || sequence > newest.getSequence()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d does not exist: the newest version is %d",
          sequence,
          newest.getSequence());
    }
    if (sequence < newest.getWarehouseFence().snapshotSequence()) {
      throw LogStore.createExpiredError(sequence);
    }
    return sequence == newest.getSequence() ? newest : rebuildSnapshot(sequence);
  }

  /** Returns the last known snapshot that was committed by {@code time}; 72000 if there is none. */
  public Snapshot loadSnapshot(Instant time) throws IOException {
    Snapshot newest = latest;
    long oldestSequence = newest.getWarehouseFence().snapshotSequence();
    Snapshot snapshot =
        loadSnapshot(
            logStore.findSequenceAt(time.toEpochMilli(), oldestSequence, newest.getSequence()));
    if (snapshot.getTimestampMillis() > time.toEpochMilli()) {
      throw WharfException.format(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot too old: %s precedes the oldest retained version, from %s",
          time,
          Instant.ofEpochMilli(snapshot.getTimestampMillis()));
    }
    return snapshot;
  }

  /**
   * Reads entries in parallel groups, so that a restart does not pay the store's latency for each.
   */
  private void readFullGroups() throws IOException {
    while (logStore.readSlot(latest.getSequence() + Environment.PARALLEL_CALLS) != null) {
      long sequence = latest.getSequence();
      for (byte[] bytes : logStore.readSlots(sequence + 1, Environment.PARALLEL_CALLS)) {
        acceptEntry(++sequence, bytes);
      }
    }
  }

  /** Uses the entries in memory where it can, so that recent versions need no store. */
  private Snapshot rebuildSnapshot(long sequence) throws IOException {
    Map.Entry<Long, Snapshot> start;
    List<byte[]> entries;
    synchronized (this) {
      Snapshot recent = recentSnapshots.get(sequence);
      if (recent != null) {
        return recent;
      }
      start = replayStarts.floorEntry(sequence);
      entries =
          start == null
              ? List.of()
              : getEntriesAfter(start.getKey(), Math.toIntExact(sequence - start.getKey()));
    }
    if (start == null) {
      return logStore.loadSnapshot(sequence);
    }
    Snapshot snapshot = start.getValue();
    try {
      for (byte[] bytes : entries) {
        snapshot = requireNonNull(logStore.applyEntry(snapshot, bytes)).snapshot();
      }
    } catch (NoSuchFileException _) {
      // A collector has deleted an entry's manifest, so the rest comes from a checkpoint.
    }
    return logStore.loadSnapshot(snapshot, sequence);
  }

  private synchronized void install(AppliedEntry entry) {
    long sequence = entry.snapshot().getSequence();
    if (sequence <= latest.getSequence()) {
      return;
    }
    if (entry.bytes().length == 0) {
      history.clear();
      replayStarts.clear();
      historyBytes = 0;
    } else {
      long weightBytes =
          RETAINED_ENTRY_OVERHEAD_BYTES
              + entry.bytes().length
              + (long) MANIFEST_WEIGHT_BYTES * entry.manifestNames().size();
      history.put(sequence, new RetainedEntry(entry.commits(), entry.bytes(), weightBytes));
      historyBytes += weightBytes;
      bytesSinceReplayStart += weightBytes;
      if (replayStarts.isEmpty()) {
        replayStarts.put(latest.getSequence(), latest);
      }
      if (bytesSinceReplayStart > maxHistoryBytes / REPLAY_STARTS_PER_HISTORY) {
        bytesSinceReplayStart = 0;
        replayStarts.put(sequence, entry.snapshot());
        if (replayStarts.size() > MAX_REPLAY_STARTS) {
          replayStarts.pollFirstEntry();
        }
      }
      while (historyBytes > maxHistoryBytes && history.size() > 1) {
        historyBytes -= history.pollFirstEntry().getValue().weightBytes();
      }
    }
    recentSnapshots.put(latest.getSequence(), latest);
    recentSnapshots.headMap(sequence - MAX_RECENT_SNAPSHOTS).clear();
    latest = entry.snapshot();
    listeners.forEach(listener -> listener.accept(entry));
  }
}
