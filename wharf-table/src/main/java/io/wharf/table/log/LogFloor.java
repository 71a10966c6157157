package io.wharf.table.log;

import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.StoredMaintenance.FloorRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored sequence up to which a warehouse's slots are freed, apart from its flat ones. Whatever
 * such a slot holds, or lacks, it counts as a stub. Any number of processes may raise the floor.
 *
 * <p>Invariant: the floor never decreases, and a slot is deleted only after the floor has reached
 * it. So a floor below a slot shows that every earlier request to that slot was valid.
 */
final class LogFloor {
  private static final int SLOTS_PER_PROGRESS_WRITE = 20 * ObjectStore.MAX_DELETION_COUNT;

  private LogFloor() {}

  /** Returns 0 if no slot was ever freed. */
  static long readSequence(ObjectStore store, SlotNames names) throws IOException {
    return parseRecord(names, store.get(getName(names))).getSequence();
  }

  static boolean isFreed(ObjectStore store, SlotNames names, long sequence) throws IOException {
    return sequence > names.lastFlatSequence() && sequence <= readSequence(store, names);
  }

  /**
   * Raises the floor to {@code sequence}, and deletes the slots up to it, including those that an
   * interrupted call has left. The slots before {@code firstStoredSequence} are flat or were never
   * stored.
   */
  static void raiseTo(ObjectStore store, SlotNames names, long firstStoredSequence, long sequence)
      throws IOException {
    String name = getName(names);
    while (true) {
      byte[] bytes = store.get(name);
      FloorRecord floor = parseRecord(names, bytes);
      FloorRecord.Builder next = floor.toBuilder();
      if (floor.getSequence() < sequence) {
        next.setSequence(sequence);
      } else if (floor.getDeletedSequence() < floor.getSequence()) {
        long first = Math.max(firstStoredSequence, floor.getDeletedSequence() + 1);
        long last = Math.min(floor.getSequence(), first + SLOTS_PER_PROGRESS_WRITE - 1);
        deleteSlots(store, names, first, last);
        next.setDeletedSequence(last);
      } else {
        return;
      }
      byte[] content = Envelope.LOG_FLOOR.wrap(next.build());
      boolean _ =
          bytes == null
              ? store.putIfAbsent(name, content)
              : store.replaceIfEqual(name, bytes, content);
    }
  }

  /** Deletes what processes have written to freed slots just before their exit. */
  static void deleteLateWrites(Environment environment, SlotNames names) throws IOException {
    ObjectStore store = environment.store();
    long floor = readSequence(store, names);
    if (floor == 0) {
      return;
    }
    environment.runInParallel(
        store.isRemote()
            ? listPrefixesBefore(names, floor + 1)
            : List.of(names.getWarehousePrefix()),
        prefix -> {
          for (ObjectStore.ObjectInfo object : store.list(prefix)) {
            SlotNames.ParsedName slot = SlotNames.parse(object.name());
            if (slot != null && slot.sequence() <= floor) {
              store.delete(object.name());
            }
          }
        });
  }

  /** Returns the prefixes that cover exactly the slots before {@code sequence}. */
  private static List<String> listPrefixesBefore(SlotNames names, long sequence) {
    String digits = LogStore.pad(sequence);
    List<String> prefixes = new ArrayList<>();
    for (int length = 0; length < digits.length(); length++) {
      for (char digit = '0'; digit < digits.charAt(length); digit++) {
        prefixes.add(names.getWarehousePrefix() + digits.substring(0, length) + digit);
      }
    }
    return prefixes;
  }

  static String getName(SlotNames names) {
    return names.getWarehousePrefix() + "floor";
  }

  /** S3 counts each name against the write rate of the commits' prefix, so batches are serial. */
  private static void deleteSlots(ObjectStore store, SlotNames names, long first, long last)
      throws IOException {
    for (long start = first; start <= last; start += ObjectStore.MAX_DELETION_COUNT) {
      store.deleteAll(
          LongStream.rangeClosed(start, Math.min(last, start + ObjectStore.MAX_DELETION_COUNT - 1))
              .mapToObj(names::getName)
              .toList());
    }
  }

  private static FloorRecord parseRecord(SlotNames names, byte @Nullable [] bytes) {
    return bytes == null
        ? FloorRecord.getDefaultInstance()
        : Envelope.LOG_FLOOR.unwrap(getName(names), bytes, FloorRecord.parser());
  }
}
