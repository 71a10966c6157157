package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.schema.KeyedHash;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tombstones that omit rows from a cursor's result. Confined to the session's thread. */
final class ErasedKeyFilter {
  private static final int BYTES_PER_HASH = 96;

  /** The hashes under {@code secret} of the erased values of one result column. */
  private record KeyFilter(int columnIndex, String secret, KeyedHash hasher, Set<Value> hashes) {}

  private final List<KeyFilter> filters = new ArrayList<>();

  /** Null while there is no hash. */
  private @Nullable MemoryAccount memory;

  /** Charges the new {@code hashes} to {@code channel}. */
  void addHashes(int columnIndex, String secret, List<Value> hashes, ClientChannel channel) {
    KeyFilter filter =
        filters.stream()
            .filter(known -> known.columnIndex() == columnIndex && known.secret().equals(secret))
            .findFirst()
            .orElse(null);
    if (filter == null) {
      filter = new KeyFilter(columnIndex, secret, new KeyedHash(secret), new HashSet<>());
      filters.add(filter);
    }
    if (memory == null) {
      memory = new MemoryAccount(channel);
    }
    Set<Value> knownHashes = filter.hashes();
    memory.addBytes(
        BYTES_PER_HASH * hashes.stream().filter(hash -> !knownHashes.contains(hash)).count());
    knownHashes.addAll(hashes);
  }

  boolean isErased(Batch batch, int row) {
    for (int index = 0; index < filters.size(); index++) {
      KeyFilter filter = filters.get(index);
      Value key = batch.getColumn(filter.columnIndex()).getValue(row);
      if (!key.isNull() && filter.hashes().contains(filter.hasher().hashKey(key))) {
        return true;
      }
    }
    return false;
  }

  /** Removes all hashes, and releases their memory. */
  void clear() {
    filters.clear();
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
