package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.StatementSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds snapshots from the log's checkpoints and entries, and stores checkpoints. Thread-safe.
 */
public final class LogStore {
  public static final String CHECKPOINT_PREFIX = "checkpoints/";

  private static final int SEQUENCE_DIGITS = 20;
  private final ObjectStore store;
  private final Snapshot genesis;
  private final LogSlots slots;
  private final EntryDecoder decoder;
  private final CheckpointParts parts;

  /** Opens the log, and creates a warehouse with the schema "public" if there is none. */
  LogStore(Environment environment) throws IOException {
    this.store = environment.store();
    parts = new CheckpointParts(environment);
    if (store.get(SlotNames.FIRST_NAME) == null) {
      store.putIfAbsent(
          SlotNames.FIRST_NAME, encodeFirstEntry(environment, environment.createId()));
    }
    byte[] bytes = store.getExisting(SlotNames.FIRST_NAME);
    if (Envelope.BACKUP_MARKER.hasMagic(bytes) || Envelope.RESTORE_MARKER.hasMagic(bytes)) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "the store holds %s, not a warehouse: run 'wharf restore'",
          Envelope.BACKUP_MARKER.hasMagic(bytes) ? "a backup" : "an unfinished restore");
    }
    Stored.Entry firstEntry = SlotNames.parseFirstEntry(bytes);
    Snapshot empty = Snapshot.createEmpty(ValueCodec.decodeUuid(firstEntry.getWarehouseId()));
    slots = new LogSlots(environment, SlotNames.of(empty), firstEntry.getBaseSequence());
    decoder = new EntryDecoder(store, slots);
    genesis = requireNonNull(decoder.applyEntry(empty, bytes)).snapshot();
  }

  public LogSlots getSlots() {
    return slots;
  }

  public EntryDecoder getDecoder() {
    return decoder;
  }

  /**
   * Starts a log at {@code snapshot} if the first slot still holds {@code marker}, and otherwise
   * throws 55000.
   *
   * <p>Invariant: a run that resumes after another has finished changes nothing that the other's
   * log needs. So a run first appends its warehouse id to the marker, after which no earlier run
   * can finish, and it replaces only what it has read before that. It appends its sequence too, and
   * no later run may start the log below it, where a delayed checkpoint would hide the log's own.
   */
  public static void createLog(Environment environment, Snapshot snapshot, byte[] marker)
      throws IOException {
    ObjectStore store = environment.store();
    String name = getCheckpointName(snapshot.getSequence());
    byte[] earlierCheckpoint = store.get(name);
    NavigableSet<Long> earlierSequences = listCheckpoints(store);
    long reachedSequence =
        Math.max(
            parseAppendedSequence(marker),
            earlierSequences.isEmpty() ? 0 : earlierSequences.last());
    if (reachedSequence > snapshot.getSequence()) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "an interrupted restore reached version %d, but this one only %d: repeat it with the same sources, or use an empty store",
          reachedSequence,
          snapshot.getSequence());
    }
    byte[] ownMarker =
        ByteString.copyFrom(marker)
            .concat(ValueCodec.encodeUuid(snapshot.getWarehouseId()).toByteString())
            .concat(ByteString.copyFromUtf8(pad(snapshot.getSequence())))
            .toByteArray();
    replaceForRestore(store, SlotNames.FIRST_NAME, marker, ownMarker);
    replaceForRestore(
        store,
        name,
        earlierCheckpoint,
        encodeCheckpoint(new CheckpointParts(environment), snapshot));
    Stored.Entry.Builder entry =
        SlotNames.parseFirstEntry(encodeFirstEntry(environment, snapshot.getWarehouseId()))
            .toBuilder()
            .setBaseSequence(snapshot.getSequence());
    replaceForRestore(store, SlotNames.FIRST_NAME, ownMarker, Envelope.ENTRY.wrap(entry.build()));
    store.deleteAll(
        earlierSequences.headSet(snapshot.getSequence()).stream()
            .map(LogStore::getCheckpointName)
            .toList());
  }

  /** Returns the sequence of the last run that has appended to {@code marker}, or else 0. */
  private static long parseAppendedSequence(byte[] marker) {
    String suffix =
        ByteString.copyFrom(marker)
            .substring(Math.max(0, marker.length - SEQUENCE_DIGITS))
            .toStringUtf8();
    return suffix.matches("\\d{" + SEQUENCE_DIGITS + "}") ? Long.parseLong(suffix) : 0;
  }

  /** {@code expected} is null for an absent object. */
  private static void replaceForRestore(
      ObjectStore store, String name, byte @Nullable [] expected, byte[] content)
      throws IOException {
    boolean isWritten =
        expected == null
            ? store.putIfAbsent(name, content)
            : store.replaceIfEqual(name, expected, content);
    if (!isWritten && !Arrays.equals(store.get(name), content)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another restore into the target has written \"%s\" meanwhile, so this one has stopped",
          name);
    }
  }

  private static byte[] encodeFirstEntry(Environment environment, UUID warehouseId) {
    EntryBuilder entry = new EntryBuilder(environment, Snapshot.createEmpty(warehouseId), "");
    entry.addStatement(
        new StatementSummary(environment.createId(), "CREATE SCHEMA", 0, null),
        List.of(new Change.CreateSchema("public")),
        ChangeCodec::encode);
    return entry.build().bytes();
  }

  static String getCheckpointName(long sequence) {
    return CHECKPOINT_PREFIX + pad(sequence);
  }

  /** Applies the entries after {@code start} up to {@code endSequence}; 72000 if one expired. */
  public Snapshot replay(Snapshot start, long endSequence, Consumer<AppliedEntry> visitor)
      throws IOException {
    Snapshot snapshot = start;
    while (snapshot.getSequence() < endSequence) {
      long first = snapshot.getSequence() + 1;
      for (byte[] bytes :
          slots.readSlots(
              first, (int) Math.min(Environment.PARALLEL_CALLS, endSequence - first + 1))) {
        AppliedEntry entry = decoder.applyEntry(snapshot, bytes);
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
    Snapshot snapshot;
    try {
      snapshot = parts.readSnapshot(name, bytes);
    } catch (NoSuchFileException e) {
      Stored.Checkpoint checkpoint =
          Envelope.CHECKPOINT.unwrap(name, bytes, Stored.Checkpoint.parser());
      if (!slots.withNamesOf(checkpoint).hasStubsAfter(newest)) {
        throw e;
      }
      // A collector has passed this checkpoint, and has written a later one.
      Long later = listCheckpoints().floor(sequence);
      if (later == null || later <= newest) {
        throw createExpiredError(newest + 1);
      }
      return loadCheckpoint(sequence);
    }
    slots.getNames().requireWarehouse(name, snapshot.getWarehouseId());
    return snapshot;
  }

  public NavigableSet<Long> listCheckpoints() throws IOException {
    return listCheckpoints(store);
  }

  private static NavigableSet<Long> listCheckpoints(ObjectStore store) throws IOException {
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
    store.put(
        getCheckpointName(snapshot.getSequence()),
        List.of(ByteBuffer.wrap(encodeCheckpoint(parts, snapshot))));
  }

  /** Also stores the parts that the checkpoint names. */
  private static byte[] encodeCheckpoint(CheckpointParts parts, Snapshot snapshot)
      throws IOException {
    return Envelope.CHECKPOINT.wrap(parts.writeParts(snapshot).build());
  }

  /**
   * Deletes the checkpoints before {@code sequence}, whose entries must have expired, and the parts
   * that only they can name. Returns whether there was such a part.
   */
  @CanIgnoreReturnValue
  public boolean deleteCheckpointsBefore(long sequence) throws IOException {
    store.deleteAll(
        listCheckpoints().headSet(sequence).stream().map(LogStore::getCheckpointName).toList());
    return parts.deleteObsoleteParts(
        sequence, getCheckpointName(sequence), () -> loadSnapshot(sequence));
  }

  /** Writes the checkpoint at {@code sequence} unless it exists. */
  public void ensureCheckpoint(long sequence) throws IOException {
    if (!listCheckpoints().contains(sequence)) {
      writeCheckpoint(loadSnapshot(sequence));
    }
  }

  static WharfException createExpiredError(long sequence) {
    return WharfException.format(
        SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: log entry %d has expired", sequence);
  }

  /** Returns a name for {@code sequence} that sorts as the number does. */
  public static String pad(long sequence) {
    String digits = Long.toString(sequence);
    return "0".repeat(SEQUENCE_DIGITS - digits.length()) + digits;
  }
}
