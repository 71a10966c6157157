package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that list or signal another coordinator's sessions. */
public final class SessionMessages {
  private SessionMessages() {}

  /** What identifies a session to a cancel request. */
  public record Key(int processId, int cancelSecret) {}

  /** A row of {@code system.sessions}. */
  public record Description(
      int processId,
      long userId,
      String userName,
      String coordinator,
      String applicationName,
      long startMillis,
      String state) {}

  public record CancelSession(Key key) implements Request<Boolean> {}

  /** {@code queryId} is the only statement to cancel, or null for whichever is running. */
  public record SignalSession(int processId, boolean terminates, @Nullable Long queryId)
      implements Request<Boolean> {}

  /** Each component is null to match any session. */
  public record ListSessions(@Nullable Integer processId, @Nullable Long userId)
      implements Request<List<Description>> {}
}
