package io.wharf.table.log;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the id of the warehouse in a store. A restore gives the warehouse a new one. */
public final class WarehouseIds {
  private WarehouseIds() {}

  /** Returns null if {@code store} is empty, or holds a backup or an unfinished restore. */
  public static @Nullable UUID findId(ObjectStore store) throws IOException {
    return parseId(store.get(SlotNames.FIRST_NAME));
  }

  /** Like {@link #findId}, for the content of the first log slot, which is null if it is absent. */
  public static @Nullable UUID parseId(byte @Nullable [] bytes) {
    return bytes == null
            || Envelope.BACKUP_MARKER.hasMagic(bytes)
            || Envelope.RESTORE_MARKER.hasMagic(bytes)
        ? null
        : ValueCodec.decodeUuid(SlotNames.parseFirstEntry(bytes).getWarehouseId());
  }

  /** Creates a warehouse first if the store is empty. */
  public static UUID getOrCreateId(Environment environment) throws IOException {
    LogContinuity.requireFirstSlotOrNoWarehouse(environment.store());
    LogStore _ = new LogStore(environment);
    return requireNonNull(findId(environment.store()));
  }
}
