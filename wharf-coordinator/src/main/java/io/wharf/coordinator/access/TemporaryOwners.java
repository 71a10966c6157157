package io.wharf.coordinator.access;

import io.wharf.table.Snapshot;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The owners of one session's temporary tables. They are not in the log, where they would prevent a
 * DROP ROLE. Thread-safe.
 */
public final class TemporaryOwners {
  private final String loginName;

  /** Only for the tables that were created under SET ROLE. */
  private final Map<Long, String> namesByTableId = new ConcurrentHashMap<>();

  TemporaryOwners(String loginName) {
    this.loginName = loginName;
  }

  String getOwnerName(long tableId) {
    return namesByTableId.getOrDefault(tableId, loginName);
  }

  void recordOwner(long tableId, String roleName) {
    if (!roleName.equals(loginName)) {
      namesByTableId.put(tableId, roleName);
    }
  }

  /** {@code snapshot} must have all tables that the session can still use. */
  void removeDroppedTables(Snapshot snapshot) {
    namesByTableId.keySet().removeIf(tableId -> snapshot.findTable(tableId) == null);
  }
}
