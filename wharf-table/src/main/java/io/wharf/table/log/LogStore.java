package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Environment;
import io.wharf.table.HeapSizes;
import io.wharf.table.Snapshot;
import io.wharf.table.SnapshotEditor;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.LogTimeCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The log's objects: entries, checkpoints and change manifests. Thread-safe.
 *
 * <p>Invariant: the filled slots are exactly 0 to the tail. A slot is never freed; an expired one
 * holds a stub, and a checkpoint at or after it exists. Entry 0 never expires. The stubs that
 * precede the first version of a restored warehouse are not stored.
 */
public final class LogStore {
  public static final String SLOT_PREFIX = "log/";
  public static final String CHECKPOINT_PREFIX = "checkpoints/";

  private static final int SEQUENCE_DIGITS = 20;
  private static final int PREFETCHED_MANIFESTS = 4;
  private static final int PREFETCHED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 1, Integer.MAX_VALUE);

  private final Environment environment;
  private final ObjectStore store;
  private final Snapshot genesis;
  private final long baseSequence;
  private final Cache<String, Change> manifests =
      Caffeine.newBuilder()
          .maximumWeight(PREFETCHED_BYTES)
          .<String, Change>weigher(
              (_, change) ->
                  Math.clamp(
                      HeapSizes.estimateChange(change),
                      PREFETCHED_BYTES / PREFETCHED_MANIFESTS,
                      PREFETCHED_BYTES))
          .executor(Runnable::run)
          .build();

  /** Opens the log, and creates a warehouse with the schema "public" if there is none. */
  LogStore(Environment environment) throws IOException {
    this.environment = environment;
    this.store = environment.store();
    if (store.get(getSlotName(0)) == null) {
      store.putIfAbsent(getSlotName(0), encodeFirstEntry(environment, environment.createId()));
    }
    byte[] bytes = store.getExisting(getSlotName(0));
    if (Envelope.BACKUP_MARKER.hasMagic(bytes) || Envelope.RESTORE_MARKER.hasMagic(bytes)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the store holds %s, not a warehouse: run 'wharf restore'",
          Envelope.BACKUP_MARKER.hasMagic(bytes) ? "a backup" : "an unfinished restore");
    }
    Stored.Entry firstEntry = parseEntry(0, bytes);
    baseSequence = firstEntry.getBaseSequence();
    UUID warehouseId = ValueCodec.decodeUuid(firstEntry.getWarehouseId());
    genesis = requireNonNull(applyEntry(Snapshot.createEmpty(warehouseId), bytes)).snapshot();
  }

  /** Starts a log at {@code snapshot}, in a store that no node can open yet. */
  public static void createLog(Environment environment, Snapshot snapshot) throws IOException {
    ObjectStore store = environment.store();
    for (ObjectStore.ObjectInfo checkpoint : store.list(CHECKPOINT_PREFIX)) {
      store.delete(checkpoint.name());
    }
    writeCheckpoint(store, snapshot);
    Stored.Entry.Builder entry =
        parseEntry(0, encodeFirstEntry(environment, snapshot.getWarehouseId())).toBuilder()
            .setBaseSequence(snapshot.getSequence());
    store.put(getSlotName(0), List.of(ByteBuffer.wrap(Envelope.ENTRY.wrap(entry.build()))));
  }

  private static byte[] encodeFirstEntry(Environment environment, UUID warehouseId) {
    EntryBuilder entry = new EntryBuilder(environment, Snapshot.createEmpty(warehouseId), "");
    entry.addStatement(
        new StatementSummary(environment.createId(), "CREATE SCHEMA", 0, null),
        List.of(new Change.CreateSchema("public")),
        ChangeCodec::encode);
    return entry.build().bytes();
  }

  public static String getSlotName(long sequence) {
    return SLOT_PREFIX + pad(sequence);
  }

  static String getCheckpointName(long sequence) {
    return CHECKPOINT_PREFIX + pad(sequence);
  }

  /** Returns the position of a checkpoint's entry, or of entry 0 if that one is not stored. */
  LogPosition getCheckpointPosition(long sequence) {
    return new LogPosition(genesis.getWarehouseId(), sequence <= baseSequence ? 0 : sequence, null);
  }

  /** Returns null if the slot is absent. */
  byte @Nullable [] readSlot(long sequence) throws IOException {
    return sequence > 0 && sequence <= baseSequence
        ? encodeStub(sequence)
        : store.get(getSlotName(sequence));
  }

  /** Reads {@code count} filled slots in parallel. */
  byte[][] readSlots(long first, int count) {
    byte[][] slots = new byte[count][];
    environment.runInParallel(
        IntStream.range(0, count).boxed().toList(),
        index -> slots[index] = readFilledSlot(first + index));
    return slots;
  }

  /** Applies the entry after {@code previous}. Returns null if {@code bytes} is a stub. */
  @Nullable AppliedEntry applyEntry(Snapshot previous, byte[] bytes) throws IOException {
    long sequence = previous.getSequence() + 1;
    Stored.Entry entry = parseEntry(sequence, bytes);
    requireWarehouse(
        getSlotName(sequence), ValueCodec.decodeUuid(entry.getWarehouseId()), previous);
    if (entry.getExpired()) {
      return null;
    }
    SnapshotEditor editor =
        SnapshotEditor.beginEntryAt(
            previous, LogTimeCodec.decodeReading(entry), entry.getCommitter());
    List<CommitRecord> commits = new ArrayList<>();
    List<String> manifestNames = new ArrayList<>();
    for (Stored.Statement statement : entry.getStatementsList()) {
      StatementSummary summary =
          new StatementSummary(
              ValueCodec.decodeUuid(statement.getId()),
              statement.getCommandTag(),
              statement.getRowCount(),
              IdempotencyCodec.decodeKey(statement));
      List<Change> changes = decodeChanges(statement, manifestNames);
      commits.add(
          statement.hasRefusal()
              ? editor.applyRefusal(
                  commits.size(),
                  summary,
                  new CommitOutcome.Aborted(
                      SqlState.valueOf(statement.getRefusal().getSqlState()),
                      statement.getRefusal().getMessage()))
              : editor.applyStatement(commits.size(), summary, changes));
    }
    return new AppliedEntry(editor.build(), commits, manifestNames, bytes);
  }

  /** Reads a manifest before its entry arrives, and keeps it until that entry is applied. */
  public void prefetchManifest(String name) throws IOException {
    manifests.put(name, readManifest(name));
  }

  /** Reads the changes of a committed entry without applying them; 72000 if it has expired. */
  LoggedChanges readChanges(long sequence) throws IOException {
    Stored.Entry entry = parseEntry(sequence, readFilledSlot(sequence));
    requireWarehouse(getSlotName(sequence), ValueCodec.decodeUuid(entry.getWarehouseId()), genesis);
    if (entry.getExpired()) {
      throw createExpiredError(sequence);
    }
    List<Change> changes = new ArrayList<>();
    List<String> manifestNames = new ArrayList<>();
    for (Stored.Statement statement : entry.getStatementsList()) {
      changes.addAll(decodeChanges(statement, manifestNames));
    }
    return new LoggedChanges(sequence, changes, manifestNames);
  }

  /** Also adds the names of the statement's manifests to {@code manifestNames}. */
  private List<Change> decodeChanges(Stored.Statement statement, List<String> manifestNames)
      throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Stored.Change change : statement.getChangesList()) {
      if (change.hasManifestName()) {
        manifestNames.add(change.getManifestName());
        Change prefetched = manifests.asMap().remove(change.getManifestName());
        changes.add(prefetched != null ? prefetched : readManifest(change.getManifestName()));
      } else if (!change.hasIdempotency()
          && !change.hasProposeCoordinators()
          && !change.hasActivateCoordinators()) {
        changes.add(ChangeCodec.decode(change));
      }
    }
    return changes;
  }

  private Change readManifest(String name) throws IOException {
    return ChangeCodec.decode(
        Envelope.MANIFEST.unwrap(name, store.getExisting(name), Stored.Change.parser()));
  }

  /** Applies the entries after {@code start} up to {@code endSequence}; 72000 if one expired. */
  public Snapshot replay(Snapshot start, long endSequence, Consumer<AppliedEntry> visitor)
      throws IOException {
    Snapshot snapshot = start;
    while (snapshot.getSequence() < endSequence) {
      long first = snapshot.getSequence() + 1;
      for (byte[] bytes :
          readSlots(first, (int) Math.min(Environment.PARALLEL_CALLS, endSequence - first + 1))) {
        AppliedEntry entry = applyEntry(snapshot, bytes);
        if (entry == null) {
          throw createExpiredError(snapshot.getSequence() + 1);
        }
        visitor.accept(entry);
        snapshot = entry.snapshot();
      }
    }
    return snapshot;
  }

  /** Rebuilds the snapshot at {@code sequence}, which must be committed. */
  public Snapshot loadSnapshot(long sequence) throws IOException {
    return loadSnapshot(loadCheckpoint(sequence), sequence);
  }

  /** Replays from {@code start}, or from a newer checkpoint if a collector expires the entries. */
  Snapshot loadSnapshot(Snapshot start, long sequence) throws IOException {
    try {
      return replay(start, sequence, _ -> {});
    } catch (NoSuchFileException | WharfException e) {
      Snapshot checkpoint = loadCheckpoint(sequence);
      if (checkpoint.getSequence() <= start.getSequence()) {
        throw e;
      }
      return loadSnapshot(checkpoint, sequence);
    }
  }

  /** Returns the newest checkpoint at or before {@code sequence}, or else the state at entry 0. */
  Snapshot loadCheckpoint(long sequence) throws IOException {
    Long newest = listCheckpoints().floor(sequence);
    if (newest == null) {
      return genesis;
    }
    String name = getCheckpointName(newest);
    byte[] bytes = store.get(name);
    if (bytes == null) {
      // A collector deleted it after the listing.
      return loadCheckpoint(sequence);
    }
    Snapshot snapshot = CheckpointCodec.decode(name, bytes);
    requireWarehouse(name, snapshot.getWarehouseId(), genesis);
    return snapshot;
  }

  public NavigableSet<Long> listCheckpoints() throws IOException {
    NavigableSet<Long> sequences = new TreeSet<>();
    for (ObjectStore.ObjectInfo object : store.list(CHECKPOINT_PREFIX)) {
      String suffix = object.name().substring(CHECKPOINT_PREFIX.length());
      if (suffix.length() == SEQUENCE_DIGITS && suffix.chars().allMatch(Character::isDigit)) {
        sequences.add(Long.parseLong(suffix));
      }
    }
    return sequences;
  }

  public void writeCheckpoint(Snapshot snapshot) throws IOException {
    writeCheckpoint(store, snapshot);
  }

  private static void writeCheckpoint(ObjectStore store, Snapshot snapshot) throws IOException {
    store.put(
        getCheckpointName(snapshot.getSequence()),
        List.of(ByteBuffer.wrap(CheckpointCodec.encode(snapshot))));
  }

  /**
   * Returns the last sequence in ({@code start}, {@code end}] whose running time is at most {@code
   * runningMillis}, or {@code start} if there is none.
   */
  public long findSequenceAtRunningTime(long runningMillis, long start, long end)
      throws IOException {
    return findLast(
        start, end, entry -> entry.getExpired() || entry.getRunningMillis() <= runningMillis);
  }

  /** Like {@link #findSequenceAtRunningTime}, in a range whose timestamps ascend. */
  long findSequenceAtTimestamp(long timestampMillis, long start, long end) throws IOException {
    return findLast(
        start, end, entry -> entry.getExpired() || entry.getTimestampMillis() <= timestampMillis);
  }

  /** Replaces entries 1 to {@code sequence}, which must have a checkpoint, by stubs. */
  public void expireEntries(long sequence) throws IOException {
    // An interrupted run leaves gaps only within its last group of parallel calls.
    long lastStub = findLast(0, sequence, Stored.Entry::getExpired);
    // The first new stub precedes all others, so that hasStubsAfter reads one slot.
    writeStubs(lastStub + 1, Math.min(lastStub + 1, sequence));
    writeStubs(lastStub - Environment.PARALLEL_CALLS, sequence);
  }

  /** Deletes the checkpoints before {@code sequence}, whose entries must have expired. */
  public void deleteCheckpointsBefore(long sequence) throws IOException {
    for (long checkpoint : listCheckpoints().headSet(sequence)) {
      store.delete(getCheckpointName(checkpoint));
    }
  }

  /** Returns whether {@link #expireEntries} has begun on the entries after {@code sequence}. */
  public boolean hasStubsAfter(long sequence) throws IOException {
    byte[] bytes = readSlot(sequence + 1);
    return bytes != null && isStub(sequence + 1, bytes);
  }

  private void writeStubs(long firstSequence, long lastSequence) {
    environment.runInParallel(
        LongStream.rangeClosed(Math.max(baseSequence + 1, firstSequence), lastSequence)
            .boxed()
            .toList(),
        slot ->
            store.put(getSlotName(slot), List.of(ByteBuffer.wrap(encodeStubOfStoredEntry(slot)))));
  }

  /** Writes the checkpoint at {@code sequence} unless it exists. */
  public void ensureCheckpoint(long sequence) throws IOException {
    if (!listCheckpoints().contains(sequence)) {
      writeCheckpoint(loadSnapshot(sequence));
    }
  }

  void forgetManifests() {
    manifests.invalidateAll();
  }

  static boolean isStub(long sequence, byte[] bytes) {
    return parseEntry(sequence, bytes).getExpired();
  }

  static WharfException createExpiredError(long sequence) {
    return WharfException.format(
        SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: log entry %d has expired", sequence);
  }

  private long findLast(long start, long end, Predicate<Stored.Entry> condition)
      throws IOException {
    while (start < end) {
      long middle = (start + end + 1) >>> 1;
      if (condition.test(parseEntry(middle, readFilledSlot(middle)))) {
        start = middle;
      } else {
        end = middle - 1;
      }
    }
    return start;
  }

  private byte[] encodeStub(long sequence) {
    return Envelope.ENTRY.wrap(createStub(sequence).build());
  }

  /** Keeps the entry's tokens, by which a node that was away tells its history from another. */
  private byte[] encodeStubOfStoredEntry(long sequence) throws IOException {
    Stored.Entry.Builder stub = createStub(sequence);
    byte[] bytes = readSlot(sequence);
    try {
      Stored.Entry entry =
          bytes == null ? Stored.Entry.getDefaultInstance() : parseEntry(sequence, bytes);
      if (entry.hasWriterToken()) {
        stub.setWriterToken(entry.getWriterToken());
      }
      if (entry.hasPreviousWriterToken()) {
        stub.setPreviousWriterToken(entry.getPreviousWriterToken());
      }
    } catch (WharfException e) {
      // A damaged entry expires too, since a checkpoint covers it.
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
    }
    return Envelope.ENTRY.wrap(stub.build());
  }

  private Stored.Entry.Builder createStub(long sequence) {
    return Stored.Entry.newBuilder()
        .setWarehouseId(ValueCodec.encodeUuid(genesis.getWarehouseId()))
        .setSequence(sequence)
        .setExpired(true);
  }

  private byte[] readFilledSlot(long sequence) throws IOException {
    byte[] bytes = readSlot(sequence);
    if (bytes == null) {
      throw new NoSuchFileException(getSlotName(sequence));
    }
    return bytes;
  }

  static Stored.Entry parseEntry(long sequence, byte[] bytes) {
    String name = getSlotName(sequence);
    Stored.Entry entry = Envelope.ENTRY.unwrap(name, bytes, Stored.Entry.parser());
    if (entry.getSequence() != sequence) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED, "object \"%s\" holds entry %d", name, entry.getSequence());
    }
    return entry;
  }

  private static void requireWarehouse(String objectName, UUID warehouseId, Snapshot expected) {
    if (!warehouseId.equals(expected.getWarehouseId())) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" belongs to warehouse %s, not %s",
          objectName,
          warehouseId,
          expected.getWarehouseId());
    }
  }

  /** Returns a name for {@code sequence} that sorts as the number does. */
  public static String pad(long sequence) {
    String digits = Long.toString(sequence);
    return "0".repeat(SEQUENCE_DIGITS - digits.length()) + digits;
  }
}
