package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Distinguishes a slot that was never written from one that the store has lost, by the objects that
 * can only follow it. Each check lists first and reads the slot last, so a concurrent commit
 * passes.
 */
final class LogContinuity {

  private static final Pattern NUMBERED_NAME =
      Pattern.compile(
          "(%s|%s)00\\d{18}".formatted(LogStore.SLOT_PREFIX, LogStore.CHECKPOINT_PREFIX));

  private LogContinuity() {}

  /** Throws XX001 if slot 0 is absent from a store that holds objects of a warehouse. */
  static void requireFirstSlotOrNoWarehouse(ObjectStore store) throws IOException {
    if (store.get(LogStore.getSlotName(0)) != null) {
      return;
    }
    for (String prefix :
        List.of(LogStore.CHECKPOINT_PREFIX, LogStore.SLOT_PREFIX, ObjectNames.DATA_PREFIX)) {
      for (ObjectStore.ObjectInfo object : store.list(prefix)) {
        if (isNumbered(object.name()) || ObjectNames.parse(object.name()) != null) {
          requireSlot(store, 0, object.name());
          return;
        }
      }
    }
  }

  /**
   * Throws XX001 if slot {@code sequence} is absent, but a later slot or checkpoint exists. Returns
   * the highest sequence that it has listed, or {@code sequence - 1}.
   */
  static long requireNoGap(ObjectStore store, long sequence) throws IOException {
    long highestSequence = sequence - 1;
    for (String prefix : List.of(LogStore.SLOT_PREFIX, LogStore.CHECKPOINT_PREFIX)) {
      List<String> names =
          store.listAfter(prefix, prefix + LogStore.pad(highestSequence)).stream()
              .map(ObjectStore.ObjectInfo::name)
              .filter(LogContinuity::isNumbered)
              .toList();
      if (!names.isEmpty()) {
        requireSlot(store, sequence, names.getFirst());
        highestSequence = Long.parseLong(names.getLast().substring(prefix.length()));
      }
    }
    return highestSequence;
  }

  private static void requireSlot(ObjectStore store, long sequence, String laterName)
      throws IOException {
    if (store.get(LogStore.getSlotName(sequence)) == null) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" is missing, but the later object \"%s\" exists: put the log entry back, or restore a backup into an empty store",
          LogStore.getSlotName(sequence),
          laterName);
    }
  }

  private static boolean isNumbered(String name) {
    return NUMBERED_NAME.matcher(name).matches();
  }
}
