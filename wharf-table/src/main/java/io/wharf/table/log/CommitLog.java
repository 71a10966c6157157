package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.table.Environment;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.Stored;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the log's tail: the newest snapshot that it knows, and the commits that led to
 * it. Thread-safe.
 *
 * <p>Invariant: it holds only durable entries, and its sequence never decreases.
 */
public final class CommitLog {
  /** The heap for past entries and snapshots. Older ones are read from the store. */
  public static final long DEFAULT_HISTORY_BYTES = HeapShare.LOG_HISTORY.getBytes();

  private static final int MIN_LARGE_SNAPSHOT_BYTES = 1 << 20;

  /** After this many single entries, a reader looks for groups of at least as many. */
  private static final int READS_PER_GROUP_PROBE = 8;

  /** Loading this many files from a checkpoint costs about as much as replaying one entry. */
  static final int FILES_PER_ENTRY = 10;

  private final Environment environment;
  private final LogStore logStore;
  private final LogSlots slots;
  private final EntryDecoder decoder;
  private final SlotWriter writer;
  private final LogClock clock;
  private final List<Consumer<AppliedEntry>> listeners = new CopyOnWriteArrayList<>();

  private final ReentrantLock largeReplayLock = new ReentrantLock();

  /** Keeps a push and a probe from decoding the same entry. Its holder makes no store request. */
  private final ReentrantLock smallReplayLock = new ReentrantLock();

  private final AtomicBoolean isReadingGroups = new AtomicBoolean();

  @GuardedBy("this")
  private final LogHistory history;

  private volatile Snapshot latest;

  /** The entry of {@link #latest}. It is set first, so it is never behind. */
  private volatile LogPosition position;

  /** Null unless the last {@link #verifyTail} failed with XX001. */
  private volatile @Nullable WharfException tailFailure;

  private CommitLog(Environment environment, long maxHistoryBytes) throws IOException {
    this.environment = environment;
    logStore = new LogStore(environment);
    slots = logStore.getSlots();
    decoder = logStore.getDecoder();
    latest = logStore.loadCheckpoint(Long.MAX_VALUE);
    slots.advanceTo(latest);
    position = slots.getCheckpointPosition(latest.getSequence());
    history = new LogHistory(latest, maxHistoryBytes);
    clock = new LogClock(environment, latest);
    writer = new SlotWriter(this, environment, slots);
  }

  /** Reads the log up to its tail, and creates the warehouse if there is none; XX001 at a gap. */
  public static CommitLog open(Environment environment, long maxHistoryBytes) throws IOException {
    LogContinuity.requireFirstSlotOrNoWarehouse(environment.store());
    CommitLog log = new CommitLog(environment, maxHistoryBytes);
    Snapshot tail = log.readToTail();
    LogContinuity.requireNoGap(environment.store(), SlotNames.of(tail), tail.getSequence() + 1);
    return log;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public LogClock getClock() {
    return clock;
  }

  public LogStore getLogStore() {
    return logStore;
  }

  /** Returns the newest snapshot that this node knows, which may be stale. */
  public Snapshot getLatest() {
    return latest;
  }

  /**
   * Spares this node the check of the log's floor after its requests to slots above the watermark.
   *
   * @param isAwaited accepts this node's newest snapshot only if no slot is freed before this node
   *     has applied a watermark at or above that slot
   */
  public void setFloorWaitsForNode(Predicate<Snapshot> isAwaited) {
    slots.setFloorCheckFilter(
        sequence -> {
          Snapshot known = latest;
          return sequence <= known.getWarehouseWatermark().snapshotSequence()
              || !isAwaited.test(known);
        });
  }

  public LogPosition getPosition() {
    return position;
  }

  /**
   * Throws XX001 unless the store still holds the newest entry that this node knows. A late PUT can
   * create that entry in a remote store that holds another warehouse, so entry 0 is checked too.
   */
  public void verifyTail() throws IOException {
    LogPosition expected = position;
    ObjectStore store = environment.store();
    try {
      CompletableFuture<Void> firstEntryCheck = startFirstEntryCheck();
      LogPosition stored = expected.requireStored(store);
      Environment.awaitAction(firstEntryCheck);
      tailFailure = null;
      synchronized (this) {
        if (expected.writerToken() == null && expected.equals(position)) {
          position = stored;
        }
      }
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.DATA_CORRUPTED) {
        tailFailure = e;
      }
      throw e;
    }
  }

  private CompletableFuture<Void> startFirstEntryCheck() {
    ObjectStore store = environment.store();
    return store.isRemote()
        ? environment.startAction(
            new LogPosition(position.names(), 0, null), first -> first.requireStored(store))
        : CompletableFuture.completedFuture(null);
  }

  boolean hasLostTail() {
    return tailFailure != null;
  }

  /** Repeats the XX001 of the last {@link #verifyTail}, without a request to the store. */
  public void requireVerifiedTail() {
    WharfException failure = tailFailure;
    if (failure != null) {
      throw WharfException.format(SqlState.DATA_CORRUPTED, "%s", failure.getMessage());
    }
  }

  /**
   * Calls {@code listener} after each entry, in order and under a lock, so it must not block. After
   * a jump to a checkpoint it gets an entry with no commits and no bytes.
   */
  public void addListener(Consumer<AppliedEntry> listener) {
    listeners.add(listener);
  }

  /** Returns a snapshot with every entry that was durable before this call. */
  public Snapshot readToTail() throws IOException {
    return readUpTo(Long.MAX_VALUE);
  }

  /**
   * Like {@link #readToTail}, but throws XX001 if a remote store was emptied or replaced before
   * this call, because every slot is absent there. The check runs beside the reads. A local store
   * answers quickly, so there it throws if the newest entry is absent, as after a rollback.
   */
  public void probeTail() throws IOException {
    CompletableFuture<Void> firstEntryCheck = startFirstEntryCheck();
    readToTail();
    Environment.awaitAction(firstEntryCheck);
    if (!environment.store().isRemote() && !isNewestEntryStored()) {
      verifyTail();
    }
  }

  /**
   * Like {@link #probeTail} in a remote store, but throws 57P03 instead of reading a further entry.
   * A store may make the read of a slot wait for an unfinished write of it, which a listing omits.
   */
  public void probeTailByListing() throws IOException {
    requireVerifiedTail();
    CompletableFuture<Void> firstEntryCheck = startFirstEntryCheck();
    long nextSequence = latest.getSequence() + 1;
    boolean isAtTail = slots.isAbsentInListing(nextSequence);
    Environment.awaitAction(firstEntryCheck);
    if (!isAtTail) {
      throw WharfException.format(
          SqlState.CANNOT_CONNECT_NOW, "log entry %d exists, but was not read", nextSequence);
    }
  }

  /**
   * Reads a manifest ahead of its entry. An entry that arrives meanwhile waits for it, since two
   * decoded copies may not fit into the heap.
   */
  public void prefetchManifest(String name) throws IOException {
    largeReplayLock.lock();
    try {
      getLogStore().getDecoder().prefetchManifest(name);
    } finally {
      largeReplayLock.unlock();
    }
  }

  private boolean isNewestEntryStored() throws IOException {
    LogPosition newest = position;
    try {
      environment.store().readRange(newest.names().getName(newest.sequence()), 0, 1, new byte[1]);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Reads entries until {@code sequence} is applied, or all entries before a slot that was absent
   * during this call. That slot may be filled by then: a reader that needed the next slot to be
   * absent would never return beside a committer that is as fast.
   */
  public Snapshot readUpTo(long sequence) throws IOException {
    requireVerifiedTail();
    SlotNames names;
    // The absence of a flat name proves nothing once an entry has changed the later slots' names.
    do {
      names = slots.getNames();
      readEntries(sequence);
    } while (!names.equals(slots.getNames()));
    return latest;
  }

  private void readEntries(long sequence) throws IOException {
    long lastReadSequence = -1;
    long maxSequence = sequence;
    for (int readCount = 1; latest.getSequence() < maxSequence; readCount++) {
      long next = latest.getSequence() + 1;
      long probeMillis = environment.monotonicMillis().getAsLong();
      byte[] bytes = slots.readSlot(next);
      if (bytes == null) {
        clock.recordTailProbe(probeMillis);
        break;
      }
      if (lastReadSequence != next - 1) {
        requirePredecessor(next);
      }
      lastReadSequence = next;
      acceptEntry(next, bytes);
      // A caller that names a sequence knows how far it is behind.
      if (readCount % READS_PER_GROUP_PROBE == 0 || sequence < Long.MAX_VALUE) {
        maxSequence = readFullGroups(maxSequence);
      }
    }
  }

  /**
   * In a remote store, an entry may have been written after the loss of its predecessor. Nobody may
   * build on it then. A checkpoint stands in for its own entry.
   */
  private void requirePredecessor(long sequence) throws IOException {
    LogPosition known = position;
    if (environment.store().isRemote()
        && known.sequence() == sequence - 1
        && known.writerToken() != null) {
      verifyTail();
    }
  }

  /** Applies a durable entry if it is the next one, and otherwise ignores it. */
  public void acceptEntry(long sequence, byte[] bytes) throws IOException {
    tryReplayEntry(sequence, bytes);
  }

  /**
   * Returns false if the entry was collected, so that a checkpoint was loaded instead. While a
   * large entry is applied, more and more probes reach it, and they must not each load a copy.
   */
  private boolean tryReplayEntry(long sequence, byte[] bytes) throws IOException {
    if (sequence != latest.getSequence() + 1) {
      return true;
    }
    if (bytes.length >= LargeEntries.MIN_BYTES) {
      largeReplayLock.lock();
      try {
        return sequence != latest.getSequence() + 1
            || replayIfNext(slots.getNames().parseEntry(sequence, bytes), bytes);
      } finally {
        largeReplayLock.unlock();
      }
    }
    Stored.Entry stored = slots.getNames().parseEntry(sequence, bytes);
    boolean isLarge = needsLargeObject(stored);
    if (!isLarge && stored.getExpired()) {
      return replayIfNext(stored, bytes);
    }
    ReentrantLock lock = isLarge ? largeReplayLock : smallReplayLock;
    lock.lock();
    try {
      return replayIfNext(stored, bytes);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns whether the replay of {@code entry} loads a manifest or, probably, a large checkpoint.
   */
  private boolean needsLargeObject(Stored.Entry entry) {
    return (entry.getExpired()
            && HeapSizes.estimateFileMetadata(latest) >= MIN_LARGE_SNAPSHOT_BYTES)
        || entry.getStatementsList().stream()
            .flatMap(statement -> statement.getChangesList().stream())
            .anyMatch(Stored.Change::hasManifestName);
  }

  private boolean replayIfNext(Stored.Entry stored, byte[] bytes) throws IOException {
    long sequence = stored.getSequence();
    Snapshot previous = latest;
    if (sequence != previous.getSequence() + 1) {
      return true;
    }
    requireVerifiedTail();
    LogPosition previousPosition = position;
    if (previousPosition.sequence() == previous.getSequence()) {
      previousPosition.requireSuccessor(stored);
    }
    NoSuchFileException missingManifest = null;
    try {
      AppliedEntry entry = decoder.applyEntry(previous, stored, bytes);
      if (entry != null) {
        install(entry);
        return true;
      }
    } catch (NoSuchFileException e) {
      missingManifest = e;
    }
    Snapshot checkpoint = logStore.loadCheckpoint(Long.MAX_VALUE);
    if (checkpoint.getSequence() < sequence) {
      if (missingManifest != null) {
        throw missingManifest;
      }
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "log entry %d has expired, but no checkpoint covers it",
          sequence);
    }
    install(new AppliedEntry(checkpoint, List.of(), List.of(), new byte[0]));
    return false;
  }

  /**
   * Writes {@code entry} to its slot. That write is the commit point.
   *
   * @return false if another entry won the slot
   * @throws IOException if the outcome is unknown
   * @throws WharfException 53100 if the store is full, so that the entry was not written, or XX001
   *     if it has lost the previous entry
   */
  public boolean append(AppliedEntry entry) throws IOException {
    long sequence = entry.snapshot().getSequence();
    byte[] winner = writer.writeSlot(entry);
    if (Arrays.equals(winner, entry.bytes())) {
      install(entry);
      return true;
    }
    SlotNames names = slots.getNames();
    Stored.Entry stored = names.parseEntry(sequence, winner);
    if (!tryReplayEntry(sequence, winner) || stored.getExpired()) {
      throw new IOException("log entry %d expired before its writer read it".formatted(sequence));
    }
    // A purge may have redacted this entry since an earlier attempt wrote it.
    return LogPosition.of(names, stored)
        .equals(LogPosition.of(names, names.parseEntry(sequence, entry.bytes())));
  }

  /** Returns the statements of entries (start, end], which must be applied; 72000 if expired. */
  public List<CommitRecord> readCommits(long start, long end) throws IOException {
    List<CommitRecord> commits = new ArrayList<>();
    visitCommits(start, end, commits::add);
    return commits;
  }

  /** Like {@link #readCommits}, but retains none of the statements that it reads from the store. */
  public void visitCommits(long start, long end, Consumer<CommitRecord> visitor)
      throws IOException {
    if (start >= end) {
      return;
    }
    List<CommitRecord> retained;
    long storedEnd;
    synchronized (this) {
      storedEnd = Math.min(end, history.getFirstSequence() - 1);
      retained = history.getCommits(start, end);
    }
    if (storedEnd > start) {
      logStore.replay(rebuildSnapshot(start), storedEnd, entry -> entry.commits().forEach(visitor));
    }
    retained.forEach(visitor);
  }

  /** Returns the changes of a committed entry, from memory if possible; 72000 if it has expired. */
  public LoggedChanges readChanges(long sequence) throws IOException {
    LoggedChanges retained;
    synchronized (this) {
      retained = history.findChanges(sequence);
    }
    return retained != null ? retained : decoder.readChanges(sequence);
  }

  /**
   * Applies the first {@code maxCommitCount} commits of the entry after {@code previous}. Throws
   * 72000 if that entry has expired.
   */
  public AppliedEntry replayCommits(Snapshot previous, int maxCommitCount) throws IOException {
    return decoder.replayCommits(previous, maxCommitCount);
  }

  /**
   * Returns the files that Wharf wrote for the table's statements in the entries {@code sequences}.
   */
  public List<DataFile> readWrittenFiles(long tableId, List<Long> sequences) {
    Map<Long, DataFile> filesById = new ConcurrentSkipListMap<>();
    environment.runInParallel(
        sequences,
        sequence -> {
          for (Change change : readChanges(sequence).changes()) {
            if (change instanceof Change.WriteRows write && write.tableId() == tableId) {
              write.addedFiles().stream()
                  .filter(file -> file.adoption() == null)
                  .forEach(file -> filesById.put(file.id(), file));
            }
          }
        });
    return List.copyOf(filesById.values());
  }

  /** Returns the decoded size of the entries that this node has applied since it started. */
  synchronized long getAppliedBytes() {
    return history.getAppliedBytes();
  }

  /** Returns whether the commits after {@code sequence} are all in memory. */
  public synchronized boolean hasCommitsAfter(long sequence) {
    return sequence >= latest.getSequence() || history.hasEntry(sequence + 1);
  }

  /**
   * Drops the entries up to {@code sequence}, and older snapshots, from memory. {@link
   * #getRecentCommits} keeps the statements of the tables that {@code isSparedTable} accepts.
   */
  public synchronized void forgetHistory(long sequence, LongPredicate isSparedTable) {
    history.removeUpTo(sequence, latest, isSparedTable);
    decoder.forgetManifests();
  }

  /** Returns the statements that are still in memory, oldest first. */
  public synchronized List<CommitRecord> getRecentCommits() {
    return history.listCommits(latest.getWarehouseWatermark().snapshotSequence());
  }

  /** Returns the stored entries that follow {@code sequence}, if they are still in memory. */
  public synchronized List<byte[]> getEntriesAfter(long sequence, int maxCount) {
    return history.getEntriesAfter(sequence, maxCount);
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
    if (sequence < newest.getWarehouseWatermark().snapshotSequence()) {
      throw LogStore.createExpiredError(sequence);
    }
    return sequence == newest.getSequence() ? newest : rebuildSnapshot(sequence);
  }

  /** Returns the last known snapshot that was committed by {@code time}; 72000 if there is none. */
  public Snapshot loadSnapshot(Instant time) throws IOException {
    return requireCommittedBy(loadSnapshot(findSequenceAt(time)), time);
  }

  /**
   * Returns the last known sequence that was committed by {@code time}, or the oldest retained.
   * Throws 72000 if {@code time} precedes a clock step.
   */
  public long findSequenceAt(Instant time) throws IOException {
    Snapshot newest = latest;
    requireKnownTime(newest, time);
    return slots.findSequenceAtTimestamp(
        time.toEpochMilli(),
        Math.max(
            newest.getTime().floor().sequence(), newest.getWarehouseWatermark().snapshotSequence()),
        newest.getSequence());
  }

  /** Throws 72000 if a clock step hides which version up to {@code newest} had {@code time}. */
  public void requireKnownTime(Snapshot newest, Instant time) {
    clock.requireSteadyClock(time);
    newest.getTime().requireAboveFloor(newest.getSequence(), time);
  }

  /** Returns {@code snapshot}, that of {@link #findSequenceAt}, or throws 72000. */
  public static Snapshot requireCommittedBy(Snapshot snapshot, Instant time) {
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
   * Reads entries up to {@code maxSequence} in parallel groups. One at a time, a node that was
   * stopped or paused would read them hardly faster than the committer writes new ones.
   *
   * <p>One thread does so at a time, since each would fetch the same entries. The others go on with
   * single entries, so a stalled group blocks none of them.
   *
   * @return {@code maxSequence}, or the sequence before the lowest slot that was absent
   */
  private long readFullGroups(long maxSequence) throws IOException {
    if (!isReadingGroups.compareAndSet(false, true)) {
      return maxSequence;
    }
    long lastSequence = maxSequence;
    try {
      for (int groupSize = Environment.PARALLEL_CALLS; groupSize >= READS_PER_GROUP_PROBE; ) {
        long sequence = latest.getSequence();
        long groupEnd = sequence + groupSize;
        if (groupEnd > lastSequence) {
          groupSize /= 2;
        } else if (slots.readSlot(groupEnd) == null) {
          lastSequence = groupEnd - 1;
        } else {
          for (byte[] bytes : slots.readSlots(sequence + 1, groupSize)) {
            acceptEntry(++sequence, bytes);
          }
        }
      }
      return lastSequence;
    } catch (WharfException e) {
      // Callers expect the same exception from a failed group as from a failed single read.
      if (e.getSqlState() == SqlState.IO_ERROR && e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    } finally {
      isReadingGroups.set(false);
    }
  }

  /** Uses the entries in memory where it can, so that recent versions need no store. */
  private Snapshot rebuildSnapshot(long sequence) throws IOException {
    Snapshot snapshot;
    List<byte[]> entries;
    synchronized (this) {
      snapshot = history.findReplayStart(sequence);
      entries =
          snapshot == null
              ? List.of()
              : getEntriesAfter(
                  snapshot.getSequence(), Math.toIntExact(sequence - snapshot.getSequence()));
    }
    if (snapshot == null || (entries.isEmpty() && hasCloserCheckpoint(snapshot, sequence))) {
      return logStore.loadSnapshot(sequence);
    }
    try {
      for (byte[] bytes : entries) {
        snapshot = requireNonNull(decoder.applyEntry(snapshot, bytes)).snapshot();
      }
    } catch (NoSuchFileException _) {
      // A collector has deleted an entry's manifest, so the rest comes from a checkpoint.
    }
    return logStore.loadSnapshot(snapshot, sequence);
  }

  /** Returns whether a checkpoint leads to {@code sequence} at less cost than {@code start}. */
  private boolean hasCloserCheckpoint(Snapshot start, long sequence) throws IOException {
    long fileCount = start.getTables().stream().mapToLong(TableState::getFileCount).sum();
    long breakEven = start.getSequence() + Environment.PARALLEL_CALLS + fileCount / FILES_PER_ENTRY;
    return breakEven < sequence
        && !logStore.listCheckpoints().subSet(breakEven, false, sequence, true).isEmpty();
  }

  private synchronized void install(AppliedEntry entry) {
    long sequence = entry.snapshot().getSequence();
    if (sequence <= latest.getSequence()) {
      return;
    }
    slots.advanceTo(entry.snapshot());
    if (entry.bytes().length == 0) {
      history.removeUpTo(sequence, entry.snapshot(), _ -> false);
      position = slots.getCheckpointPosition(sequence);
    } else {
      history.addEntry(latest, entry);
      SlotNames names = slots.getNames();
      position = LogPosition.of(names, names.parseEntry(sequence, entry.bytes()));
    }
    clock.advanceTo(entry.snapshot());
    latest = entry.snapshot();
    listeners.forEach(listener -> listener.accept(entry));
  }
}
