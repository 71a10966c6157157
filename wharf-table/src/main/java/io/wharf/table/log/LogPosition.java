package io.wharf.table.log;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a durable log entry, and so is evidence that a store must hold it.
 *
 * @param writerToken distinguishes the entry from one that took its slot after a loss; null if the
 *     entry is known only from a checkpoint, or from an earlier release's stub
 */
public record LogPosition(SlotNames names, long sequence, @Nullable UUID writerToken) {
  static LogPosition of(SlotNames names, Stored.Entry entry) {
    return new LogPosition(
        new SlotNames(ValueCodec.decodeUuid(entry.getWarehouseId()), names.lastFlatSequence()),
        entry.getSequence(),
        entry.hasWriterToken() ? ValueCodec.decodeUuid(entry.getWriterToken()) : null);
  }

  public UUID warehouseId() {
    return names.warehouseId();
  }

  /**
   * Returns the position of the entry's slot, or throws XX001 if that is absent or differs, unless
   * it was freed.
   */
  public LogPosition requireStored(ObjectStore store) throws IOException {
    try {
      return readAndCompare(store);
    } catch (WharfException e) {
      if (e.getSqlState() == SqlState.DATA_CORRUPTED && LogFloor.isFreed(store, names, sequence)) {
        return this;
      }
      throw e;
    }
  }

  private LogPosition readAndCompare(ObjectStore store) throws IOException {
    byte[] bytes = store.get(names.getName(sequence));
    if (bytes == null) {
      throw createError("is missing");
    }
    LogPosition stored = of(names, names.parseEntry(sequence, bytes));
    if (!stored.warehouseId().equals(warehouseId())) {
      throw createError("belongs to warehouse " + stored.warehouseId());
    }
    if (hasOtherToken(stored.writerToken)) {
      throw createError("holds another entry");
    }
    return stored;
  }

  /** Throws XX001 if {@code next} was written after another entry in this slot. */
  void requireSuccessor(Stored.Entry next) {
    if (next.hasPreviousWriterToken()
        && hasOtherToken(ValueCodec.decodeUuid(next.getPreviousWriterToken()))) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" does not continue the entry that was read from \"%s\": the log was rolled back, or a lost entry was replaced",
          names.getName(sequence + 1),
          names.getName(sequence));
    }
  }

  private boolean hasOtherToken(@Nullable UUID token) {
    return writerToken != null && token != null && !writerToken.equals(token);
  }

  private WharfException createError(String problem) {
    return WharfException.format(
        SqlState.DATA_CORRUPTED,
        "object \"%s\" %s, but this node has read that entry of warehouse %s: the store has lost it, was rolled back or was replaced",
        names.getName(sequence),
        problem,
        warehouseId());
  }
}
