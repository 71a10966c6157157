package io.wharf.worker;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.WarehouseIds;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Fails a write to a store that no longer holds this node's warehouse, as after an unmount or a
 * restore into its location. Otherwise an acknowledged object would be in another place than the
 * log, or a collection would delete the other warehouse's objects.
 *
 * <p>A bucket cannot be unmounted and return, so there the log's check of its tail covers new
 * entries, whose names no other warehouse uses, and the table objects that they name.
 */
final class WarehouseCheckingStore extends ForwardingObjectStore {
  private static final String FIRST_ENTRY_NAME = SlotNames.FIRST_NAME;

  private final UUID warehouseId;
  private final String slotPrefix;
  private final boolean isRemote;

  /** A first log entry that has {@link #warehouseId}; null until one is read. */
  private volatile byte @Nullable [] firstEntry;

  WarehouseCheckingStore(ObjectStore store, UUID warehouseId, boolean isRemote) {
    super(store);
    this.isRemote = isRemote;
    this.warehouseId = warehouseId;
    slotPrefix = new SlotNames(warehouseId, 0).getWarehousePrefix();
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
    if (isRemote && (ObjectNames.parse(name) != null || name.startsWith(slotPrefix))) {
      super.put(name, parts);
      return;
    }
    requireWarehouse();
    super.put(name, parts);
    requireWarehouse();
  }

  @Override
  public boolean replaceIfEqual(String name, byte[] expected, byte[] content) throws IOException {
    requireWarehouse();
    return super.replaceIfEqual(name, expected, content);
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    if (isRemote && name.startsWith(slotPrefix)) {
      return super.putIfAbsent(name, content);
    }
    if (!isRemote) {
      requireWarehouse();
    }
    boolean isCreated = super.putIfAbsent(name, content);
    requireWarehouse();
    return isCreated;
  }

  @Override
  public void delete(String name) throws IOException {
    requireWarehouse();
    super.delete(name);
  }

  @Override
  public void deleteAll(List<String> names) throws IOException {
    requireWarehouse();
    forwardDeleteAll(names);
  }

  private void requireWarehouse() throws IOException {
    if (!isRemote && startsWithKnownEntry()) {
      return;
    }
    byte[] entry = get(FIRST_ENTRY_NAME);
    if (!warehouseId.equals(WarehouseIds.parseId(entry))) {
      throw new IOException(
          "the store no longer holds warehouse %s in object \"%s\""
              .formatted(warehouseId, FIRST_ENTRY_NAME));
    }
    firstEntry = entry;
  }

  /** Unlike {@link #get}, a range read does not sync the log's directory, which commits change. */
  private boolean startsWithKnownEntry() throws IOException {
    byte[] known = firstEntry;
    try {
      return known != null && Arrays.equals(known, getRange(FIRST_ENTRY_NAME, 0, known.length));
    } catch (NoSuchFileException | EOFException _) {
      return false;
    }
  }
}
