package io.wharf.coordinator.client;

import java.util.Map;

/** What a protocol needs from a coordinator outside a session. Calls may block. Thread-safe. */
public interface SessionService extends LoginService {

  /** Opens the session of an authenticated client. */
  ClientSession openSession(
      String user, Map<String, String> startupParameters, ClientChannel channel);

  /** Cancels the statement of the session that has this key, if any coordinator has one. */
  void cancelStatement(int processId, int cancelSecret);
}
