package io.wharf.coordinator.client;

import io.wharf.table.model.Role;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a protocol needs from a coordinator outside a session. Calls may block. Thread-safe. */
public interface SessionService {
  /** Returns the role of a client that is about to log in, or null if there is none. */
  @Nullable Role findRole(String name);

  /** Opens the session of an authenticated client. */
  ClientSession openSession(
      String user, Map<String, String> startupParameters, ClientChannel channel);

  /** Cancels the statement of the session that has this key, if any coordinator has one. */
  void cancelStatement(int processId, int cancelSecret);
}
