package io.wharf.coordinator.system;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.binder.BindContext;
import io.wharf.table.Snapshot;
import java.util.List;
import java.util.Map;

/** What the system tables can see of the statement that reads them. */
public interface SessionView extends BindContext {
  Snapshot getSnapshot();

  @Override
  Authorizer getAccessPolicy();

  /** Returns whether the user may do and see everything. */
  default boolean isAdministrator() {
    return getAccessPolicy().role().isAdministrator();
  }

  /** Tells the client about the statement's result. */
  void sendNotice(String message);

  /** Returns the values of the session's settings, by name. */
  Map<String, String> listSettings();

  /** Returns the rows that the session's last COPY FROM skipped. */
  List<RejectedRow> listRejectedRows();

  /** Returns the session's open cursors. */
  List<SessionCommand.DeclareCursor> listCursors();
}
