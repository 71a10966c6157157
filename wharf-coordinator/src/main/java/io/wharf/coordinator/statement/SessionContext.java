package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.SessionUser;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.history.SessionHistory;
import io.wharf.coordinator.settings.Settings;
import io.wharf.coordinator.transaction.TransactionController;

/** The parts of a session that its statements use. */
public record SessionContext(
    int processId,
    SessionUser user,
    TransactionController transactions,
    SessionObjects objects,
    ClientChannel channel,
    SessionHistory history) {
  Settings getSettings() {
    return transactions.getSettings();
  }
}
