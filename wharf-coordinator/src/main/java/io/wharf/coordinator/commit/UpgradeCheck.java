package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.NodeTls;
import io.wharf.rpc.ReleaseProbe;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.LogFormat;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator from converting a store that an earlier release still serves. That release
 * takes an entry of a later format for an outage, and answers from its peers' reports.
 */
final class UpgradeCheck {
  private UpgradeCheck() {}

  /**
   * Throws F0000 if a logged coordinator runs an earlier release. Log formats 1 to 3 need the
   * reports of all coordinators, so the last committer stands for them.
   */
  static void requireEarlierReleaseStopped(CommitLog log, @Nullable NodeTls tls) {
    Snapshot snapshot = log.getLatest();
    if (snapshot.getFormat().version() == LogFormat.CURRENT_VERSION) {
      return;
    }
    Set<String> addresses = new TreeSet<>(snapshot.getCoordinators().active());
    addresses.add(snapshot.getCommitter());
    // The committer of a command-line tool has no address.
    addresses.removeIf(address -> !address.matches(".+:\\d+"));
    for (String address : addresses) {
      if (ReleaseProbe.isEarlierRelease(
          NodeAddress.parse(address), snapshot.getWarehouseId(), tls)) {
        throw WharfException.format(
            SqlState.CONFIG_FILE_ERROR,
            "cannot upgrade the store, because an earlier release still runs at the coordinator address %s: stop every node first",
            address);
      }
    }
  }
}
