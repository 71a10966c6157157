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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads, searches and expires the log's slots. Thread-safe.
 *
 * <p>Invariant: the filled slots are exactly 0 to the tail. A slot is never freed; an expired one
 * holds a stub, and a checkpoint at or after it exists. Entry 0 never expires. The stubs that
 * precede the first version of a restored warehouse are not stored.
 */
public final class LogSlots {
  /** The leading digits of a warehouse id, which precede its first hyphen. */
  private static final int DISTINGUISHING_DIGITS = 8;

  private final Environment environment;
  private final ObjectStore store;
  private final long baseSequence;

  /** Right for the slots up to the one after the newest snapshot of the {@link CommitLog}. */
  private volatile SlotNames names;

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

  /** Returns the position of a checkpoint's entry, or of entry 0 if that one is not stored. */
  LogPosition getCheckpointPosition(long sequence) {
    return new LogPosition(names, sequence <= baseSequence ? 0 : sequence, null);
  }

  /** Returns null if the slot is absent. */
  byte @Nullable [] readSlot(long sequence) throws IOException {
    return sequence > 0 && sequence <= baseSequence
        ? encodeStub(sequence)
        : store.get(names.getName(sequence));
  }

  /** Reads {@code count} filled slots in parallel. */
  byte[][] readSlots(long first, int count) {
    byte[][] slots = new byte[count][];
    environment.runInParallel(
        IntStream.range(0, count).boxed().toList(),
        index -> slots[index] = readFilledSlot(first + index));
    return slots;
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

  /** Returns whether {@link #expireEntries} has begun on the entries after {@code sequence}. */
  public boolean hasStubsAfter(long sequence) throws IOException {
    byte[] bytes = readSlot(sequence + 1);
    return bytes != null && names.parseEntry(sequence + 1, bytes).getExpired();
  }

  /**
   * Deletes the entries that coordinators of a replaced warehouse have written since the restore of
   * this one. They may hold its rows. It lists only the prefixes that exclude this warehouse's id.
   */
  void deleteForeignSlots() {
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
    byte[] bytes = readSlot(sequence);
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
    byte[] bytes = readSlot(sequence);
    if (bytes == null) {
      throw new NoSuchFileException(names.getName(sequence));
    }
    return bytes;
  }
}
