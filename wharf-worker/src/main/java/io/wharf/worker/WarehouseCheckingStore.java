package io.wharf.worker;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * Fails a write to a directory that no longer holds this node's warehouse, as after an unmount or a
 * restore into its path. Otherwise an acknowledged object would be in another place than the log.
 */
final class WarehouseCheckingStore extends ForwardingObjectStore {
  private final UUID warehouseId;

  WarehouseCheckingStore(ObjectStore directory, UUID warehouseId) {
    super(directory);
    this.warehouseId = warehouseId;
  }

  @Override
  public void put(String name, List<ByteBuffer> parts) throws IOException {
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
    requireWarehouse();
    boolean isCreated = super.putIfAbsent(name, content);
    requireWarehouse();
    return isCreated;
  }

  @Override
  public void delete(String name) throws IOException {
    requireWarehouse();
    super.delete(name);
  }

  private void requireWarehouse() throws IOException {
    if (!warehouseId.equals(WarehouseIds.findId(this))) {
      throw new IOException("the store's directory no longer holds warehouse " + warehouseId);
    }
  }
}
