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

  private static final Pattern CHECKPOINT_NAME =
      Pattern.compile(LogStore.CHECKPOINT_PREFIX + "00\\d{18}");

  private LogContinuity() {}

  /** Throws XX001 if slot 0 is absent from a store that holds objects of a warehouse. */
  static void requireFirstSlotOrNoWarehouse(ObjectStore store) throws IOException {
    if (store.get(SlotNames.FIRST_NAME) != null) {
      return;
    }
    for (String prefix :
        List.of(LogStore.CHECKPOINT_PREFIX, SlotNames.PREFIX, ObjectNames.DATA_PREFIX)) {
      for (ObjectStore.ObjectInfo object : store.list(prefix)) {
        if (isNumbered(object.name()) || ObjectNames.parse(object.name()) != null) {
          if (store.get(SlotNames.FIRST_NAME) == null) {
            throw createGapError(SlotNames.FIRST_NAME, object.name());
          }
          return;
        }
      }
    }
  }

  /**
   * Throws XX001 if slot {@code sequence} is absent, but a later slot or checkpoint exists. Returns
   * the highest sequence that it has listed, or {@code sequence - 1}.
   */
  static long requireNoGap(ObjectStore store, SlotNames slotNames, long sequence)
      throws IOException {
    long highestSequence = sequence - 1;
    List<String> prefixes =
        List.of(SlotNames.PREFIX, slotNames.getWarehousePrefix(), LogStore.CHECKPOINT_PREFIX);
    for (String prefix :
        prefixes.subList(sequence <= slotNames.lastFlatSequence() ? 0 : 1, prefixes.size())) {
      List<String> names =
          store.listAfter(prefix, prefix + LogStore.pad(highestSequence)).stream()
              .map(ObjectStore.ObjectInfo::name)
              .filter(name -> isNumbered(name) && name.indexOf('/', prefix.length()) < 0)
              .toList();
      if (!names.isEmpty()) {
        String name = slotNames.getName(sequence);
        if (store.get(name) == null && !LogFloor.isFreed(store, slotNames, sequence)) {
          throw createGapError(name, names.getFirst());
        }
        highestSequence = Long.parseLong(names.getLast().substring(prefix.length()));
      }
    }
    return highestSequence;
  }

  private static WharfException createGapError(String name, String laterName) {
    return WharfException.format(
        SqlState.DATA_CORRUPTED,
        "object \"%s\" is missing, but the later object \"%s\" exists: put the log entry back, or restore a backup into an empty store",
        name,
        laterName);
  }

  private static boolean isNumbered(String name) {
    return SlotNames.parse(name) != null || CHECKPOINT_NAME.matcher(name).matches();
  }
}
