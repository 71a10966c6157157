package io.wharf.server.protocol;

import io.wharf.coordinator.session.ClientChannel;
import io.wharf.coordinator.session.ClientSession;
import java.util.Map;

/** Opens the session of an authenticated client. */
@FunctionalInterface
public interface SessionFactory {
  ClientSession openSession(
      String user, Map<String, String> startupParameters, ClientChannel channel);
}
