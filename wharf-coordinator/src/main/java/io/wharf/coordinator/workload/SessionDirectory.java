package io.wharf.coordinator.workload;

import io.wharf.coordinator.access.Authorizer;
import io.wharf.coordinator.monitoring.Peers;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.admin.SessionMessages;
import io.wharf.protocol.admin.SessionMessages.CancelSession;
import io.wharf.protocol.admin.SessionMessages.Description;
import io.wharf.protocol.admin.SessionMessages.ListSessions;
import io.wharf.protocol.admin.SessionMessages.SignalSession;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.RpcNode;
import io.wharf.table.model.Role;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The sessions of this coordinator, and the way to those of the others. Thread-safe.
 *
 * <p>Invariant: a process id's remainder is its coordinator's index in the sorted list, so no two
 * sessions of a cluster have the same one, unless the list changed between their logins and two
 * random numbers coincide.
 */
public final class SessionDirectory {
  /** What other threads may do to a session. */
  public interface Member {
    /** Returns "active", "queued", "idle" or "idle in transaction". */
    String getState();

    String getApplicationName();

    void cancel();

    /** Returns false if the statement {@code queryId} has ended. */
    boolean cancelStatement(long queryId);

    void terminate();
  }

  private record Entry(SessionMessages.Key key, Role user, long startMillis, Member member) {}

  private final NodeAddress address;
  private final Peers peers;
  private final Supplier<List<NodeAddress>> coordinators;
  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

  public SessionDirectory(RpcNode rpc, Supplier<List<NodeAddress>> coordinators) {
    this.address = rpc.getAddress();
    this.peers = new Peers(rpc, coordinators);
    this.coordinators = coordinators;
    rpc.register(CancelSession.class, request -> cancelLocally(request.key()));
    rpc.register(SignalSession.class, this::signalLocally);
    rpc.register(ListSessions.class, this::listLocally);
  }

  /** Returns a key that no registered session has. */
  public SessionMessages.Key createKey() {
    List<NodeAddress> listed = coordinators.get();
    int coordinatorCount = Math.max(1, listed.size());
    int coordinatorIndex = Math.max(0, listed.indexOf(address));
    while (true) {
      int processId =
          random.nextInt(1, Integer.MAX_VALUE / coordinatorCount) * coordinatorCount
              + coordinatorIndex;
      if (!entries.containsKey(processId)) {
        return new SessionMessages.Key(processId, random.nextInt());
      }
    }
  }

  /**
   * Adds a session, or throws 53300. It is counted after it is added, so concurrent logins may all
   * be refused, but never exceed the limit.
   */
  public void register(SessionMessages.Key key, Role role, Member member) {
    entries.put(key.processId(), new Entry(key, role, System.currentTimeMillis(), member));
    if (role.connectionLimit() != Role.UNLIMITED
        && !role.isAdministrator()
        && list(new ListSessions(null, role.id())).size() > role.connectionLimit()) {
      unregister(key);
      throw WharfException.format(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections for role \"%s\": its CONNECTION LIMIT is %d",
          role.name(),
          role.connectionLimit());
    }
  }

  public void unregister(SessionMessages.Key key) {
    entries.remove(key.processId());
  }

  /** Returns the sessions of the coordinators that answer. */
  public List<Description> listAll() {
    return list(new ListSessions(null, null));
  }

  /** Handles a cancel request of the protocol. Does nothing if no session has {@code key}. */
  public void cancel(SessionMessages.Key key) {
    if (!cancelLocally(key)) {
      var _ = peers.callCoordinators(new CancelSession(key));
    }
  }

  /**
   * Cancels a session's statement, or ends the session. Returns false if it was not found.
   *
   * @throws WharfException 42501 unless {@code user} may act as the session's role
   */
  public boolean signal(int processId, boolean terminates, Authorizer user) {
    return sendSignal(new SignalSession(processId, terminates, null), user);
  }

  /**
   * Like {@link #signal}, but cancels only the statement {@code queryId}, if it is still running.
   */
  public boolean cancelStatement(int processId, long queryId, Authorizer user) {
    return sendSignal(new SignalSession(processId, false, queryId), user);
  }

  private boolean sendSignal(SignalSession request, Authorizer user) {
    if (!user.role().isAdministrator()) {
      List<Description> targets = list(new ListSessions(request.processId(), null));
      if (targets.isEmpty()) {
        return false;
      }
      Role owner = user.getAccess().findRole(targets.getFirst().userName());
      if (owner == null
          || owner.id() != targets.getFirst().userId()
          || owner.isAdministrator()
          || !user.canActAs(owner.name())) {
        user.requireAdministrator("cancel or terminate the session of another user");
      }
    }
    return signalLocally(request) || peers.callCoordinators(request).containsValue(true);
  }

  private List<Description> list(ListSessions request) {
    return peers.callCoordinators(request).values().stream().flatMap(List::stream).toList();
  }

  private List<Description> listLocally(ListSessions request) {
    return entries.values().stream()
        .filter(
            entry -> request.processId() == null || request.processId() == entry.key.processId())
        .filter(entry -> request.userId() == null || request.userId() == entry.user.id())
        .map(
            entry ->
                new Description(
                    entry.key.processId(),
                    entry.user.id(),
                    entry.user.name(),
                    address.toString(),
                    entry.member.getApplicationName(),
                    entry.startMillis,
                    entry.member.getState()))
        .toList();
  }

  private boolean cancelLocally(SessionMessages.Key key) {
    Entry entry = entries.get(key.processId());
    return entry != null
        && entry.key.equals(key)
        && signalLocally(new SignalSession(key.processId(), false, null));
  }

  private boolean signalLocally(SignalSession request) {
    Entry entry = entries.get(request.processId());
    if (entry == null) {
      return false;
    }
    if (request.queryId() != null) {
      return entry.member.cancelStatement(request.queryId());
    }
    if (request.terminates()) {
      entry.member.terminate();
    } else {
      entry.member.cancel();
    }
    return true;
  }
}
