package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads, searches and expires the log's slots. Thread-safe.
 *
 * <p>Invariant: the filled slots are exactly 0 to the tail. An expired one holds a stub, and a
 * checkpoint at or after it exists. Entry 0 never expires. The stubs up to the {@link LogFloor},
 * and those that precede the first version of a restored warehouse, are not stored.
 */
public final class LogSlots {
  /** The leading digits of a warehouse id, which precede its first hyphen. */
  private static final int DISTINGUISHING_DIGITS = 8;

  private final Environment environment;
  private final ObjectStore store;
  private final long baseSequence;

  /** Right for the slots up to the one after the newest snapshot of the {@link CommitLog}. */
  private volatile SlotNames names;

  /** The highest floor that this node has read. */
  private final AtomicLong knownFloor = new AtomicLong();

  /** The highest sequence for which this node has completed {@link #expireEntries}. */
  private final AtomicLong expiredSequence = new AtomicLong();

  /** Accepts the slots that may have been freed by now. */
  private volatile LongPredicate floorCheckFilter = _ -> true;

  LogSlots(Environment environment, SlotNames names, long baseSequence) {
    this.environment = environment;
    this.store = environment.store();
    this.names = names;
    this.baseSequence = baseSequence;
  }

  public SlotNames getNames() {
    return names;
  }

  /** Must precede any use of the slot after {@code tail}, which is durable. */
  void advanceTo(Snapshot tail) {
    names = SlotNames.of(tail);
  }

  /** Returns 0, or the first version of a restored warehouse. */
  public long getBaseSequence() {
    return baseSequence;
  }

  /**
   * Returns a reader of the slot after {@code checkpoint}, which this node may not have reached.
   */
  LogSlots withNamesOf(Stored.Checkpoint checkpoint) {
    long lastFlatSequence =
        checkpoint.getFormatVersion() > 0 ? checkpoint.getLastFlatSequence() : Long.MAX_VALUE;
    return new LogSlots(
        environment, new SlotNames(names.warehouseId(), lastFlatSequence), baseSequence);
  }

  /** Returns the position of a checkpoint's entry, or of entry 0 if that one is not stored. */
  LogPosition getCheckpointPosition(long sequence) {
    return new LogPosition(names, sequence <= baseSequence ? 0 : sequence, null);
  }

  void setFloorCheckFilter(LongPredicate filter) {
    floorCheckFilter = filter;
  }

  /** Returns null if the slot is absent. */
  byte @Nullable [] readSlot(long sequence) throws IOException {
    byte[] bytes = getSlotObject(sequence);
    refreshFloor(sequence);
    return resolveSlot(sequence, bytes);
  }

  /** Returns whether {@link #readSlot} would return null, by a listing instead of a read. */
  boolean isAbsentInListing(long sequence) throws IOException {
    boolean isListed = !store.list(names.getName(sequence)).isEmpty();
    refreshFloor(sequence);
    return !isListed && !isImplicitStub(sequence);
  }

  /** Reads {@code count} filled slots in parallel. */
  byte[][] readSlots(long first, int count) {
    AtomicReferenceArray<byte @Nullable []> objects = new AtomicReferenceArray<>(count);
    environment.runInParallel(
        IntStream.range(0, count).boxed().toList(),
        index -> objects.set(index, getSlotObject(first + index)));
    byte[][] slots = new byte[count][];
    try {
      refreshFloor(Math.max(first, Math.min(first + count - 2, names.lastFlatSequence()) + 1));
      for (int index = 0; index < count; index++) {
        slots[index] = requireFilled(first + index, resolveSlot(first + index, objects.get(index)));
      }
    } catch (IOException e) {
      throw WharfException.from(e);
    }
    return slots;
  }

  /**
   * Returns the content of a slot in which this node has just created {@code entry}. That is a stub
   * if the slot had been freed, or has been since.
   */
  byte[] confirmWrite(long sequence, byte[] entry) throws IOException {
    refreshFloor(sequence);
    if (!isKnownFreed(sequence)) {
      return entry;
    }
    store.delete(names.getName(sequence));
    return encodeStub(sequence);
  }

  /**
   * Deletes the stubs up to {@code sequence}. No process may be able to use one of these slots
   * without a check of the floor: see {@link CommitLog#setFloorWaitsForNode}.
   */
  public void freeSlots(long sequence) throws IOException {
    long lastStub = findLast(0, sequence, Stored.Entry::getExpired);
    long lastKeptSequence = Math.max(baseSequence, names.lastFlatSequence());
    if (lastStub > lastKeptSequence) {
      LogFloor.raiseTo(store, names, lastKeptSequence + 1, lastStub);
      knownFloor.accumulateAndGet(lastStub, Math::max);
    }
  }

  private byte @Nullable [] getSlotObject(long sequence) throws IOException {
    return isImplicitStub(sequence) ? null : store.get(names.getName(sequence));
  }

  /** Follows a request to slot {@code sequence}, which is valid only if the floor is below it. */
  private void refreshFloor(long sequence) throws IOException {
    if (sequence > names.lastFlatSequence() && floorCheckFilter.test(sequence)) {
      knownFloor.accumulateAndGet(LogFloor.readSequence(store, names), Math::max);
    }
  }

  /** A late write may have filled a freed slot again. */
  private byte @Nullable [] resolveSlot(long sequence, byte @Nullable [] bytes) {
    return isImplicitStub(sequence) ? encodeStub(sequence) : bytes;
  }

  private boolean isImplicitStub(long sequence) {
    return (sequence > 0 && sequence <= baseSequence) || isKnownFreed(sequence);
  }

  private boolean isKnownFreed(long sequence) {
    return sequence > names.lastFlatSequence() && sequence <= knownFloor.get();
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
    long completedSequence = expiredSequence.get();
    if (sequence <= completedSequence) {
      return;
    }
    // An interrupted run leaves gaps only within its last group of parallel calls.
    long lastStub = findLast(completedSequence, sequence, Stored.Entry::getExpired);
    // The first new stub precedes all others, so that hasStubsAfter reads one slot.
    writeStubs(lastStub + 1, Math.min(lastStub + 1, sequence));
    writeStubs(Math.max(completedSequence + 1, lastStub - Environment.PARALLEL_CALLS), sequence);
    expiredSequence.accumulateAndGet(sequence, Math::max);
  }

  /** Returns whether {@link #expireEntries} has begun on the entries after {@code sequence}. */
  public boolean hasStubsAfter(long sequence) throws IOException {
    byte[] bytes = readSlot(sequence + 1);
    return bytes != null && names.parseEntry(sequence + 1, bytes).getExpired();
  }

  /** Deletes the entries that are no part of the log, and whose rows no purge would redact. */
  void deleteLateSlots() throws IOException {
    deleteForeignSlots();
    LogFloor.deleteLateWrites(environment, names);
  }

  /**
   * Deletes the entries that coordinators of a replaced warehouse have written since the restore of
   * this one. They may hold its rows. It lists only the prefixes that exclude this warehouse's id.
   */
  private void deleteForeignSlots() {
    if (baseSequence == 0 || !store.isRemote()) {
      return;
    }
    String ownId = names.warehouseId().toString();
    List<String> prefixes = new ArrayList<>();
    for (int length = 0; length < DISTINGUISHING_DIGITS; length++) {
      for (int digit = 0; digit < 16; digit++) {
        String start = ownId.substring(0, length) + Character.forDigit(digit, 16);
        if (!ownId.startsWith(start)) {
          prefixes.add(SlotNames.PREFIX + start);
        }
      }
    }
    environment.runInParallel(
        prefixes,
        prefix -> {
          for (ObjectStore.ObjectInfo object : store.list(prefix)) {
            SlotNames.ParsedName slot = SlotNames.parse(object.name());
            if (slot != null && slot.warehouseId() != null) {
              store.delete(object.name());
            }
          }
        });
  }

  private void writeStubs(long firstSequence, long lastSequence) {
    environment.runInParallel(
        LongStream.rangeClosed(Math.max(baseSequence + 1, firstSequence), lastSequence)
            .filter(slot -> !isKnownFreed(slot))
            .boxed()
            .toList(),
        slot ->
            store.put(
                names.getName(slot), List.of(ByteBuffer.wrap(encodeStubOfStoredEntry(slot)))));
  }

  private long findLast(long start, long end, Predicate<Stored.Entry> condition)
      throws IOException {
    while (start < end) {
      long middle = (start + end + 1) >>> 1;
      if (condition.test(names.parseEntry(middle, readFilledSlot(middle)))) {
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
    byte[] bytes = getSlotObject(sequence);
    try {
      Stored.Entry entry =
          bytes == null ? Stored.Entry.getDefaultInstance() : names.parseEntry(sequence, bytes);
      stub.setFormatVersion(entry.getFormatVersion());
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
        .setWarehouseId(ValueCodec.encodeUuid(names.warehouseId()))
        .setSequence(sequence)
        .setExpired(true);
  }

  byte[] readFilledSlot(long sequence) throws IOException {
    return requireFilled(sequence, readSlot(sequence));
  }

  private byte[] requireFilled(long sequence, byte @Nullable [] bytes) throws NoSuchFileException {
    if (bytes == null) {
      throw new NoSuchFileException(names.getName(sequence));
    }
    return bytes;
  }
}
